package system

import (
	"context"
	"strings"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func (c Cluster) jobsView() *plan.Source {
	return &plan.Source{
		Name: "ledgerline.jobs",
		Columns: columns(`id bigint, statement text, index_name text, status text, index_state text, rows_done bigint,
			rows_total bigint, seconds_left float, waiting_for text, error text, started_at timestamptz, finished_at timestamptz, profile text, pace text,
			rows_changed bigint`),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			jobs, err := c.Jobs.List(env.Context)
			onWall := c.wallClock(env)
			for _, job := range jobs {
				secondsLeft := datum.Null
				if job.SecondsLeft >= 0 {
					secondsLeft = datum.NewFloat(job.SecondsLeft)
				}
				rows = append(rows, row{
					integer(job.ID), text(job.Statement), orNull(schemaOf(env).Label(sessionOf(env).Path(), catalog.Name{Namespace: job.Namespace, Local: job.IndexName}), text), text(job.Status), orNull(job.IndexState, text),
					integer(job.RowsDone), integer(job.RowsTotal), secondsLeft, orNull(job.WaitingFor, text), orNull(job.Error, func(*pgerr.Error) datum.Datum { return errorText(job) }),
					orNull(job.StartedAt, onWall), orNull(job.FinishedAt, onWall), orNull(job.Profile, text), orNull(job.Pace, text),
					orNull(job.RowsChanged, func(rows *int64) datum.Datum { return integer(*rows) }),
				})
			}
			return rows, err
		},
	}
}

var shardStates = map[backfill.ShardProgress]string{backfill.ShardWorking: "working", backfill.ShardDelayed: "delayed", backfill.ShardDone: "done"}

// jobShardsView has a row for each shard of each build that is in its backfill.
func (c Cluster) jobShardsView() *plan.Source {
	return &plan.Source{
		Name: "ledgerline.job_shards", Columns: columns("job_id bigint, shard int, phase text, state text"),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			jobs, err := c.Jobs.List(env.Context)
			for _, job := range jobs {
				for shard, state := range []byte(job.Shards) {
					if state := backfill.ShardProgress(state); state != backfill.NoShard {
						rows = append(rows, row{integer(job.ID), integer(shard), text(job.Task), text(shardStates[state])})
					}
				}
			}
			return rows, err
		},
	}
}

func errorText(job change.Report) datum.Datum {
	err := job.Error
	message := err.Message + " (SQLSTATE " + string(err.Code) + ")"
	if err.Detail != "" {
		message += ": " + err.Detail
	}
	if job.RowsChanged != nil && job.FinishedAt != 0 {
		message = strings.TrimSuffix(message, ".") + ". " + change.DescribeChanged(*job.RowsChanged)
	}
	return text(message)
}

// progressView has PostgreSQL's columns. A job belongs to no process, and waits for no lockers.
func (c Cluster) progressView() *plan.Source {
	return &plan.Source{
		Name: "pg_stat_progress_create_index",
		Columns: columns(`pid int, datid oid, datname name, relid oid, index_relid oid, command text, phase text,
			lockers_total bigint, lockers_done bigint, current_locker_pid bigint, blocks_total bigint, blocks_done bigint,
			tuples_total bigint, tuples_done bigint, partitions_total bigint, partitions_done bigint`),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			jobs, err := c.Jobs.List(env.Context)
			zero := integer(0)
			for _, job := range jobs {
				if job.Building {
					database := schemaOf(env).HomeOf(&catalog.Table{Namespace: job.Namespace}).Database
					rows = append(rows, row{
						integer(job.ID), databaseID(env, database), text(database), integer(job.Table), integer(job.Index),
						text("CREATE INDEX CONCURRENTLY"), text(job.Phase), zero, zero, zero, zero, zero,
						integer(job.RowsTotal), integer(job.RowsDone), zero, zero,
					})
				}
			}
			return rows, err
		},
	}
}

func jobID(arg datum.Datum) change.JobID { return change.JobID(arg.Int()) }

// jobOf returns the job in a call's first argument. It begins that job, if the transaction has postponed it.
func jobOf(env *expr.Env, args expr.Args) (change.JobID, error) {
	id := jobID(args.At(0))
	return id, sessionOf(env).BeginJob(env.Context, id)
}

// jobFunctions returns the functions that act on a job. Each fails if it cannot;
// wait_job fails as the job's statement would have, had it not been detached.
func (c Cluster) jobFunctions() []*expr.Func {
	onJob := func(name string, do func(context.Context, change.JobID) error) *expr.Func {
		return volatileFunction("ledgerline."+name, datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			id, err := jobOf(env, args)
			if err != nil {
				return datum.Null, err
			}
			return datum.NewBool(true), do(env.Context, id)
		}, datum.Int8)
	}
	return []*expr.Func{
		onJob("pause_job", c.Jobs.Pause),
		onJob("resume_job", c.Jobs.Resume),
		onJob("cancel_job", c.Jobs.Cancel),
		volatileFunction("ledgerline.wait_job", datum.Text, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			id, err := jobOf(env, args)
			if err != nil {
				return datum.Null, err
			}
			return text("done"), sessionOf(env).AdvisoryLocks().WaitForJob(env.Context,
				func(ctx context.Context) error { return c.Jobs.Wait(ctx, id) },
				func(ctx context.Context) base.IndexID { return c.Jobs.LockedIndex(ctx, id) })
		}, datum.Int8),
		volatileFunction("ledgerline.split_shards", datum.Int8, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			id, err := sessionOf(env).SplitShards(env.Context, int(args.At(0).Int()))
			return integer(id), err
		}, datum.Int4),
		volatileFunction("ledgerline.run_in_batches", datum.Int8, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			id, err := sessionOf(env).RunInBatches(env.Context, args.At(0).Text())
			return integer(id), err
		}, datum.Text),
		volatileFunction("ledgerline.set_pace", datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			id, err := jobOf(env, args)
			if err != nil {
				return datum.Null, err
			}
			return datum.NewBool(true), c.Jobs.SetPace(env.Context, id, args.At(1).Text())
		}, datum.Int8, datum.Text),
	}
}

func (c Cluster) duplicates() *plan.Source {
	return &plan.Source{
		Name: "ledgerline.duplicates", Args: []datum.Type{datum.Int8.Type()},
		Columns: columns("value text, primary_key text"),
		Rows: func(env *expr.Env, args row) (rows []row, err error) {
			duplicates, err := c.Jobs.Duplicates(env.Context, jobID(args[0]))
			for _, duplicate := range duplicates {
				rows = append(rows, row{text(duplicate.Value), text(duplicate.PrimaryKey)})
			}
			return rows, err
		},
	}
}
