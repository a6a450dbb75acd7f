package change

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/gate"
)

// A backfilled index is validated and published so that:
//
//   - No write is refused by an index that does not become readable.
//   - No build fails for a row that was not committed.
//   - No readable index lacks a row's entry, or holds a duplicate.
//
// Until it is backfilled, writes treat a unique index as a plain one. From then
// on the shards check them, and the job goes through rounds. In each, it waits
// until every write is checked, scans for the duplicates that were there before,
// and tries to close the index's gate. A write that the check stops commits with
// an objection (package gate), which keeps the gate open. Once the gate is closed
// the index is certain to become readable, and may refuse writes.
//
// In the first rounds a check never waits. A write that meets an entry with its
// value, even one that is only prepared, requests a rescan, and the job starts
// the next round. That could go on for ever without any duplicate. So in
// gate.LastRound a write objects only with a duplicate that fails the build. If it meets a
// prepared write, it leaves a doubt, which the job settles (doubts.go). Only between that and the
// closing does a check wait for prepared writes of its value, as it will once the index is readable.
// A write that has waited for a second goes on without its entries, and the build starts again.

// validate does the scan of one round.
func (r *run) validate(ctx context.Context, j job) error {
	t, ix, err := r.definition(ctx, j)
	if err != nil {
		return err
	}
	// No owner will backfill again, so the pin can go. In a rollback it goes with the index's keys.
	// But the scan is far cheaper while the pin keeps the side logs.
	var snapshot base.Timestamp
	if ix.Unique && !ix.KeepsDuplicates {
		var pairs []backfill.DuplicatePair
		snapshot, pairs, err = r.findDuplicates(ctx, j, t, ix)
		if cause, ok := errors.AsType[*pgerr.Error](err); ok && cause.Code == pgerr.DiskFull {
			return r.fail(ctx, cause)
		} else if err != nil {
			return err
		}
		if len(pairs) > 0 {
			return r.failForDuplicates(ctx, t, ix, pairs)
		}
	}
	if err := r.unpin(ctx, j); err != nil {
		return err
	}
	if ix.Ranged() {
		if err := r.Tables.CoverIndex(ctx, t, ix.ID); err != nil {
			return err
		}
		r.times.end("occupancy")
	}
	fault.Reach("change.publishing")
	return r.retryWithLatest(ctx, func(j job) error {
		j.Closing, j.ReadableAt = true, snapshot // an older snapshot may show duplicates
		return r.save(ctx, j)
	})
}

func (r *run) unpin(ctx context.Context, j job) error {
	defer r.times.end("unpin")
	_, err := r.onShards(ctx, shardCommand{Op: shard.Unpin, Index: j.Index}, &r.waiting, "release the snapshot")
	return err
}

// findDuplicates scans at a snapshot above every write that this round has not
// checked. Those include writes that were checked when a shard may have
// lacked some entries.
func (r *run) findDuplicates(ctx context.Context, j job, t *catalog.Table, ix *catalog.Index) (base.Timestamp, []backfill.DuplicatePair, error) {
	if err := r.settle(ctx, j.Version, &r.waiting); err != nil {
		return 0, nil, err
	}
	snapshot, err := r.fence(ctx, j.Version, &r.waiting)
	if err != nil {
		return 0, nil, err
	}
	var known *backfill.Uniqueness
	if j.SideLog {
		known = &backfill.Uniqueness{Snapshot: j.Snapshot, Except: j.Duplicated}
	}
	pairs, err := r.searchForDuplicates(ctx, t, ix, snapshot, known)
	r.times.end("unique")
	return snapshot, pairs, err
}

// closeGate tries to close the gate, and moves the job on by the result. An
// earlier owner may have closed it already, or may still be trying to.
func (r *run) closeGate(ctx context.Context, j job) error {
	if j.State != catalog.Backfilled {
		invariant.Violated("job %d would close the gate of an index that is %s", j.ID, j.State)
	}
	if slices.Contains(j.LeftOpen, j.Index) {
		fault.Reach("change.closed")
		return r.propose(ctx, j)
	}
	r.waiting.setText("writes that object to the new index")
	defer r.waiting.set(nil)
	state, err := r.closeGates(ctx, j, j.Index, j.Round)
	switch {
	case err != nil:
		return err
	case state.Failure != nil:
		return r.failForObjection(ctx, state)
	case state.Closed:
		fault.Reach("change.closed")
	case state.Rescan && j.Round >= gate.LastRound:
		invariant.Violated("a write has requested a rescan in the last round of job %d", j.ID)
	case state.Rescan:
		j.asBuild().beginNextRound()
	default:
		return errStale
	}
	return r.propose(ctx, j)
}

// watchGate fails a build as soon as a write's objection proves that it must fail, so that neither
// the backfill nor the writers go on working for it. It returns when ctx ends.
func (r *run) watchGate(ctx context.Context) {
	for async.Sleep(ctx, reportInterval) {
		j := r.current()
		if j.Kind != createIndex || !j.started() || j.State == catalog.Readable || j.Error != nil {
			continue
		}
		fault.Reach("change.watching-gate")
		// After an error, the next turn tries again.
		if state, err := r.gates(j, j.Index).Read(ctx, j.Round); err == nil && state.Failure != nil {
			_ = r.failForObjection(ctx, state)
		}
	}
}

// gates returns a gate, together with those that the job has left open.
func (r *run) gates(j job, index base.IndexID) gate.Gate {
	g := r.gate(index)
	g.With = slices.DeleteFunc(slices.Clone(j.LeftOpen), func(open base.IndexID) bool { return open == index })
	return g
}

func (r *run) failForObjection(ctx context.Context, state gate.State) error {
	failure := state.Failure
	if failure.Error != nil {
		return r.failBuild(ctx, state.Failed, failure.Error)
	}
	schema, err := r.Leases.Newest(ctx)
	if err != nil {
		return err
	}
	t, ix := schema.IndexByID(state.Failed)
	if ix == nil {
		return errStale
	}
	return r.failForDuplicates(ctx, t, ix, []backfill.DuplicatePair{{First: failure.First, Second: failure.Second}})
}
