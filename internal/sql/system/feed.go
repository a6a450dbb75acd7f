package system

import (
	"cmp"
	"encoding/json"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/history"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/replication"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// ChangeFeed implements pgcatalog.Storage.
func (c Cluster) ChangeFeed() *feed.Service { return c.Feed }

func checkReplication(env *expr.Env) error {
	return sessionOf(env).User().Role(schemaOf(env)).CheckReplication()
}

func (c Cluster) createSlot() *plan.Source {
	return &plan.Source{
		Name: "pg_create_logical_replication_slot", Args: []datum.Type{datum.Text.Type(), datum.Text.Type()}, Columns: columns("slot_name name, lsn text"),
		Rows: func(env *expr.Env, args row) ([]row, error) {
			if err := cmp.Or(checkReplication(env), replication.CheckPlugin(args[1].Text())); err != nil {
				return nil, err
			}
			database, err := replication.DatabaseOf(schemaOf(env), sessionOf(env).Path())
			if err != nil {
				return nil, err
			}
			claim, err := c.Feed.CreateSlot(env.Context, args[0].Text(), database.ID, false, uint32(sessionOf(env).PID()))
			if err != nil {
				return nil, err
			}
			claim.Release()
			return []row{{text(claim.Name), text(replication.After(claim.Confirmed).String())}}, nil
		},
	}
}

func (c Cluster) feedFunctions() []*expr.Func {
	return []*expr.Func{
		volatileFunction("pg_drop_replication_slot", datum.Void, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			if err := checkReplication(env); err != nil {
				return datum.Null, err
			}
			return text(""), c.Feed.DropSlot(env.Context, args.At(0).Text(), false)
		}, datum.Text),
		// These are for incremental backups.
		volatileFunction("ledgerline.hold_changes", datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			return datum.NewBool(true), c.Feed.Hold(env.Context, args.At(0).Text(), catalog.MainDatabase, base.Timestamp(args.At(1).Int()))
		}, datum.Text, datum.Int8),
		volatileFunction("ledgerline.mark_backup", datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			return datum.NewBool(true), history.MarkBackup(env.Context, c.Plane, base.Timestamp(args.At(0).Int()))
		}, datum.Int8),
		volatileFunction("ledgerline.has_backup", datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			has, err := history.HasBackup(env.Context, c.Plane, base.Timestamp(args.At(0).Int()))
			return datum.NewBool(has), err
		}, datum.Int8),
		volatileFunction("ledgerline.unaltered_through", datum.Int8, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			present, err := c.Leases.Newest(env.Context)
			if err != nil {
				return datum.Null, err
			}
			through, err := history.Unaltered(env.Context, c.Plane, present, base.Timestamp(args.At(0).Int()))
			if err != nil || through == 0 {
				return datum.Null, err
			}
			return integer(through), nil
		}, datum.Int8),
		volatileFunction("ledgerline.same_columns_since", datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			same, err := history.SameColumns(env.Context, c.Plane, schemaOf(env).Published(), base.Timestamp(args.At(0).Int()))
			return datum.NewBool(same), err
		}, datum.Int8),
		volatileFunction("ledgerline.partial_commits_since", datum.Text, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			present, err := c.Leases.Newest(env.Context)
			if err != nil {
				return datum.Null, err
			}
			return asJSON(history.PartialCommits(env.Context, c.Plane, present, base.Timestamp(args.At(0).Int())))
		}, datum.Int8),
		volatileFunction("ledgerline.definition_changes_since", datum.Text, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			present, err := c.Leases.Newest(env.Context)
			if err != nil {
				return datum.Null, err
			}
			records, err := history.FormersSince(env.Context, c.Plane, base.Timestamp(args.At(0).Int()))
			return asJSON(records.Atomic(present).Changes(), err)
		}, datum.Int8),
		volatileFunction("ledgerline.last_changes_since", datum.Text, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			return asJSON(history.LastChanges(env.Context, c.Plane, base.Timestamp(args.At(0).Int())))
		}, datum.Int8),
		volatileFunction("ledgerline.last_cold_start", datum.Int8, func(env *expr.Env, _ expr.Args) (datum.Datum, error) {
			at, err := clock.LastColdStart(env.Context, c.Plane)
			return integer(at), err
		}),
		volatileFunction("ledgerline.losses", datum.Int8, func(env *expr.Env, _ expr.Args) (datum.Datum, error) {
			return integer(schemaOf(env).Losses()), nil
		}),
		volatileFunction("ledgerline.shape", datum.Text, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			return text(history.Shape(schemaOf(env).Table(findName(env, args.At(0).Text())))), nil
		}, datum.Text),
		volatileFunction("ledgerline.shapes_at", datum.Text, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			present, err := c.Leases.Newest(env.Context)
			if err != nil {
				return datum.Null, err
			}
			return asJSON(history.ShapesAt(env.Context, c.Plane, present, base.Timestamp(args.At(0).Int())))
		}, datum.Int8),
		volatileFunction("pg_current_wal_lsn", datum.Text, func(env *expr.Env, _ expr.Args) (datum.Datum, error) {
			position, err := replication.Current(env.Context, c.Feed)
			return text(position.String()), err
		}),
	}
}

func asJSON[T any](plain T, err error) (datum.Datum, error) {
	encoded, _ := json.Marshal(plain) // it has only numbers and strings
	return text(string(encoded)), err
}
