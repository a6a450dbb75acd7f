package change

import (
	"context"
	"errors"

	"ledgerline/internal/backfill"
	"ledgerline/internal/catalog"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/shard"
)

// chooseSnapshot divides the table's history in two: every write above the
// snapshot maintains the index, and every write that did not is below it.
//
// The snapshot is recorded before any shard hears of it. So a deposed owner can
// pin only a snapshot that the job has had, and never one above its present one.
func (r *run) chooseSnapshot(ctx context.Context, j job) (err error) {
	if err := r.settle(ctx, j.Version, &r.waiting); err != nil {
		return err
	}
	r.laps.end("settle")
	fault.Reach("change.settled")
	if j.Snapshot, err = r.fence(ctx, r.allShards(), j.Version, &r.waiting); err != nil {
		return err
	}
	r.laps.end("fence")
	fault.Reach("change.fenced")
	return r.save(ctx, j)
}

func (r *run) backfill(ctx context.Context, j job) error {
	t, ix, err := r.definition(ctx, j)
	if err != nil {
		return err
	}
	_, err = r.onShards(ctx, errand{Step: shard.Pin, Shards: r.allShards(), Index: j.Index, Snapshot: j.Snapshot}, &r.waiting, "pin the snapshot")
	if pgerr.Is(err, pgerr.SnapshotTooOld) {
		// Some shard was never pinned, so nothing has been built on this snapshot.
		j.Snapshot = 0
		return r.save(ctx, j)
	} else if err != nil {
		return err
	}
	r.laps.end("pin")
	fault.Reach("change.pinned")

	profile, err := r.Backfill.Build(ctx, backfill.Build{
		Table: t, Index: ix, Snapshot: j.Snapshot, Rows: j.Rows,
		Steering: func() backfill.Steering {
			j := r.current()
			return backfill.Steering{Paused: j.Paused, FullPace: j.FullPace}
		},
		Report: func(progress backfill.Progress) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.built = progress
		},
	})
	r.laps.end("build", "["+profile+"]")
	r.mu.Lock()
	r.built.WaitingFor = ""
	rows := r.built.RowsTotal
	r.mu.Unlock()
	if cause, final := errors.AsType[*pgerr.Error](err); final {
		return r.fail(ctx, cause)
	} else if err != nil {
		return err
	}
	fault.Reach("change.built")
	return r.insist(ctx, func(j job) error {
		j.Rows = rows
		return r.propose(ctx, j)
	})
}

// publish makes a backfilled index readable.
func (r *run) publish(ctx context.Context, j job) error {
	t, ix, err := r.definition(ctx, j)
	if err != nil {
		return err
	}
	// No owner will backfill again, so the pin can go. In a rollback it goes
	// with the index's keys.
	if _, err := r.onShards(ctx, errand{Step: shard.Unpin, Shards: r.allShards(), Index: j.Index}, &r.waiting, "release the snapshot"); err != nil {
		return err
	}
	r.laps.end("unpin")
	if ix.Unique {
		return prove(ctx, &candidate{run: r, table: t, index: ix, version: j.Version}, r.allShards())
	}
	fault.Reach("change.publishing")
	return r.propose(ctx, j)
}

func (r *run) definition(ctx context.Context, j job) (*catalog.Table, *catalog.Index, error) {
	schema, err := r.Leases.Newest(ctx)
	if err != nil {
		return nil, nil, err
	}
	t, ix := schema.IndexByID(j.Index)
	if ix == nil || ix.State != j.State {
		return nil, nil, errStale
	}
	return t, ix, nil
}
