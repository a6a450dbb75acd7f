package change

import (
	"context"
	"errors"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/jobs/catchup"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/catalog"
)

// chooseSnapshot picks the backfill's snapshot, such that every write above it is in a side log
// or, if the job uses none, maintains the index.
//
// The owner saves the snapshot in the job's record before it asks any shard to pin it. A shard
// replaces its pin by any higher one, so a deposed owner that pinned a higher snapshot would end
// the pin that its successor builds on. Saving first prevents that: a deposed owner's save fails,
// so its late requests can carry only the job's present snapshot or an earlier one.
func (r *run) chooseSnapshot(ctx context.Context, j job) (err error) {
	if err := r.awaitSplits(ctx); err != nil {
		return err
	}
	if j.SideLog {
		j.Snapshot, err = r.openSideLogs(ctx, j.Index, &r.waiting)
		r.times.end("side logs")
		fault.Reach("change.logging")
	} else {
		j.Snapshot, err = r.fenceAtWriteOnly(ctx, j)
	}
	if err != nil {
		return r.failIfDiskFull(ctx, err)
	}
	r.freshSnapshot = j.Snapshot
	return r.save(ctx, j)
}

// failIfDiskFull fails a build if a shard has had no space to log its step. It returns any other error, and the step is tried again.
func (r *run) failIfDiskFull(ctx context.Context, err error) error {
	if cause, ok := errors.AsType[*pgerr.Error](err); ok && cause.Code == pgerr.DiskFull {
		return r.fail(ctx, cause)
	}
	return err
}

// fenceAtWriteOnly returns a timestamp such that every write above it maintains the index.
func (r *run) fenceAtWriteOnly(ctx context.Context, j job) (base.Timestamp, error) {
	if err := r.settle(ctx, j.Version, &r.waiting); err != nil {
		return 0, err
	}
	r.times.end("settle")
	fault.Reach("change.settled")
	fence, err := r.fence(ctx, j.Version, &r.waiting)
	if err != nil {
		return 0, err
	}
	r.times.end("fence")
	fault.Reach("change.fenced")
	return fence, nil
}

func (r *run) backfill(ctx context.Context, j job) error {
	t, ix, err := r.definition(ctx, j)
	if err != nil {
		return err
	}
	_, err = r.onShards(ctx, shardCommand{Op: shard.Pin, Index: j.Index, Snapshot: j.Snapshot}, &r.waiting, "pin the snapshot")
	if pgerr.Is(err, pgerr.SnapshotTooOld) {
		// Some shard was never pinned, so nothing has been built on this snapshot.
		j.Snapshot = 0
		return r.save(ctx, j)
	} else if err != nil {
		return r.failIfDiskFull(ctx, err)
	}
	r.times.end("pin")
	fault.Reach("change.pinned")

	reading, stopReading := context.WithCancel(ctx)
	if j.SideLog {
		r.beside(reading, func(reading context.Context) {
			r.readAhead(reading, catchup.Pass{Table: t, Index: ix.ID, Snapshot: j.Snapshot, After: j.Snapshot})
		})
	}
	fresh := r.freshSnapshot == j.Snapshot
	r.freshSnapshot = 0
	built, err := r.Backfill.Build(ctx, backfill.Build{
		Table: t, Index: ix, Snapshot: j.Snapshot, Rows: j.Rows, Fresh: fresh,
		Together: func() int { return r.buildsOn(j.Table) },
		Controls: func() backfill.Controls {
			j := r.current()
			return backfill.Controls{Paused: j.Paused, FullPace: j.FullPace}
		},
		Report: func(progress backfill.Progress) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.built = progress
		},
	})
	stopReading()
	r.times.end("build", "["+built.Profile+"]")
	r.mu.Lock()
	r.built.WaitingFor = ""
	rows := r.built.RowsTotal
	r.mu.Unlock()
	if cause, permanent := errors.AsType[*pgerr.Error](err); permanent {
		// Two rows with one new primary key fail the verification, but the write that made them has said why.
		if len(j.LeftOpen) > 0 {
			if state, err := r.gates(j, j.Index).Read(ctx, j.Round); err == nil && state.Failure != nil {
				return r.failForObjection(ctx, state)
			}
		}
		return r.fail(ctx, cause)
	} else if err != nil {
		return err
	}
	fault.Reach("change.built")
	return r.retryWithLatest(ctx, func(j job) error {
		j.Rows = rows
		if !j.SideLog {
			return r.propose(ctx, j)
		}
		j.CaughtUp, j.Duplicated = j.Snapshot, built.Duplicated
		return r.save(ctx, j)
	})
}

// buildsOn counts the builds on a table that are in their backfill, or on their way to it.
func (o *owner) buildsOn(table catalog.TableID) (builds int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.runs {
		if j := r.current(); j.Kind == createIndex && j.Table == table && j.Error == nil && !j.Paused && j.State <= j.backfillState() && j.CaughtUp == 0 {
			builds++
		}
	}
	return builds
}

func (r *run) definition(ctx context.Context, j job) (*catalog.Table, *catalog.Index, error) {
	if schema := r.Leases.Latest(); schema.Version == j.Version {
		return j.indexIn(schema)
	}
	schema, err := r.Leases.Newest(ctx)
	if err != nil {
		return nil, nil, err
	}
	return j.indexIn(schema)
}
