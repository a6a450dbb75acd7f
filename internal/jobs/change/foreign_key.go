package change

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/catalog"
)

// A foreign key is added to a live table much as a unique index is validated (validate.go):
//
//  1. One version has commits take notice of the key. Those that violate it object at a gate.
//  2. The job fences out the commits of earlier versions. Those left no reference marks, so it also
//     has the shards refuse the searches for children that they may have overtaken.
//  3. It scans the table for orphans. Any later one comes with an objection.
//  4. It closes the gate, unless there is an objection. From then on the key refuses writes and runs
//     its actions, and the job can no longer be cancelled.
//
// VALIDATE CONSTRAINT needs no gate, since a key that is NOT VALID already refuses writes.

// maxKeyScans is how many shards are scanned for orphans at once.
const maxKeyScans = 8

// claimParents makes a transaction conflict with the job if it has changed one of the new keys' parents
// without knowing of them. A key that is validated needs no protection of its parent at the end.
func (j alterJob) claimParents(e *catalog.Edit, old *catalog.Table, a *catalog.Alteration) {
	allValidated := !slices.ContainsFunc(a.Target.ForeignKeys, func(fk catalog.ForeignKey) bool {
		return old.ForeignKey(fk.ID) == nil && !slices.Contains(a.References, fk.ID)
	})
	j.Changes = slices.Clone(j.Changes)
	for i, c := range j.Changes {
		if c.Touch && c.Needs&catalog.Protected != 0 {
			e.Install(c, 0, new(catalog.Garbage))
		}
		if allValidated {
			j.Changes[i].Needs &^= catalog.Protected
		}
	}
}

// addsUnvalidatedKey reports whether a change gives a table that others write a key that is NOT VALID.
func addsUnvalidatedKey(s *catalog.Schema, c catalog.Change) bool {
	old := s.TableByID(c.ID)
	return old != nil && c.New != nil && slices.ContainsFunc(c.New.ForeignKeys, func(fk catalog.ForeignKey) bool {
		return fk.State == catalog.NotValid && old.ForeignKey(fk.ID) == nil
	})
}

// enforceKeys returns once no commit can leave an orphan unnoticed, under the keys of a settled version.
func (r *run) enforceKeys(ctx context.Context, version uint64) error {
	unmarked, err := r.fence(ctx, version, &r.waiting)
	if err != nil {
		return err
	}
	if fault.On("change.keep-searches") {
		return nil
	}
	last, err := r.aboveEarlierCommits(ctx, shardCommand{Op: shard.ExpireSearches, Snapshot: unmarked}, &r.waiting)
	if err != nil {
		return err
	}
	return r.Clock.WaitPast(ctx, last)
}

// validateReferences looks for rows that violate the alteration's foreign keys, and closes their gate.
func (r *run) validateReferences(ctx context.Context, j job) error {
	t, err := r.alteredTable(ctx, j)
	if err != nil {
		return err
	}
	if !j.Closing {
		return r.scanForOrphans(ctx, j, t)
	}
	last := t.Alteration.Gate
	if last == 0 && len(j.LeftOpen) > 0 {
		last = j.LeftOpen[0]
	}
	if last != 0 && j.Holder == 0 { // a block's gates close with its commit
		switch state, err := r.closeGates(ctx, j, last, 0); {
		case err != nil:
			return err
		case state.Failure != nil && state.Failure.Error != nil: // which may be at the keys' gate, and not at an index's
			return r.fail(ctx, state.Failure.Error)
		case state.Failure != nil:
			return r.failForObjection(ctx, state)
		case !state.Closed:
			return errStale
		}
	}
	fault.Reach("change.validated")
	j.Phase = building
	return r.save(ctx, j)
}

func (r *run) scanForOrphans(ctx context.Context, j job, t *catalog.Table) error {
	if err := r.enforceKeys(ctx, j.Version); err != nil {
		return err
	}
	if err := r.Leases.AwaitVersion(ctx, j.Version); err != nil {
		return err
	}
	for _, key := range t.Alteration.References {
		if err := r.scanKey(ctx, t, key); err != nil {
			return r.failForRows(ctx, err)
		}
	}
	r.times.end("validate")
	fault.Reach("change.keys-scanned")
	return r.retryWithLatest(ctx, func(j job) error {
		j.Closing, j.Scanned = true, nil
		return r.save(ctx, j)
	})
}

// scanKey validates one foreign key, shard by shard. It records the shards that it has done, and passes
// over those that are recorded already. They need no second scan, since any later orphan comes with an objection.
func (r *run) scanKey(ctx context.Context, t *catalog.Table, key base.IndexID) error {
	layout, scanned := r.Txns.Layout(), r.current().Scanned[key]
	left := slices.DeleteFunc(slices.Clone(layout.Live()), func(id base.ShardID) bool { return scanned.covers(layout.Range(id)) })
	if len(left) == 0 {
		return nil
	}
	slices.SortFunc(left, layout.Compare) // so that the ranges join, and the record stays small
	fault.Reach("change.scanning-keys")
	done := make(chan hashspace.Range, len(left))
	var recording sync.WaitGroup
	recording.Go(func() { _ = contain.Do(func() { r.recordScanned(ctx, key, done) }) }) // the records only save a later owner work
	defer recording.Wait()
	defer close(done)

	group, scanning := contain.WithContext(ctx)
	group.SetLimit(maxKeyScans)
	count := r.countRows(scanning, "validating a foreign key", 0)
	for _, id := range left {
		group.Go(func() error {
			fault.Reach("change.scanning-shard")
			paced := r.Backfill.NewPacedWorker()
			err := r.Tables.ValidateReference(scanning, t, key, layout.Range(id), func(rows int) error {
				paced.Yield(r.current().FullPace)
				return count(rows)
			})
			if err == nil {
				done <- layout.Range(id)
			}
			return err
		})
	}
	return group.Wait()
}

// recordScanned adds ranges to the job's record until the channel is closed. One write takes all that are waiting.
func (r *run) recordScanned(ctx context.Context, key base.IndexID, done <-chan hashspace.Range) {
	scanned := r.current().Scanned[key]
	for hashes := range done {
		scanned = scanned.with(hashes)
		if len(done) > 0 {
			continue
		}
		_ = r.retryWithLatest(ctx, func(j job) error { // it fails only if the step is over
			all := map[base.IndexID]hashRanges{}
			maps.Copy(all, j.Scanned)
			all[key], j.Scanned = scanned, all
			return r.save(ctx, j)
		})
		fault.Reach("change.scan-recorded")
	}
}

// hashRanges is a set of hashes. Its ranges are in order, and no two touch.
type hashRanges []hashspace.Range

func (set hashRanges) covers(hashes hashspace.Range) bool {
	return slices.ContainsFunc(set, func(r hashspace.Range) bool { return r.Contains(hashes.First) && r.Contains(hashes.Last) })
}

func (set hashRanges) with(hashes hashspace.Range) (joined hashRanges) {
	all := append(slices.Clone(set), hashes)
	slices.SortFunc(all, func(a, b hashspace.Range) int { return cmp.Compare(a.First, b.First) })
	for _, next := range all {
		if n := len(joined) - 1; n >= 0 && (next.First <= joined[n].Last || next.First-1 == joined[n].Last) {
			joined[n].Last = max(joined[n].Last, next.Last)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// checkUnreferenced refuses to drop an index that a foreign key depends on.
func checkUnreferenced(s *catalog.Schema, t *catalog.Table, ix *catalog.Index) error {
	for _, r := range s.Dependents(t.ID) {
		if r.DependsOn(t, ix) {
			return pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop index %s because other objects depend on it", ix.Name).
				WithDetail("constraint %s on table %s depends on index %s", r.Name, r.Child.Name, ix.Name).
				WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
		}
	}
	return nil
}
