package change

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/gate"
)

// The gate of a unique index in its last round may hold doubts (gate/doubt.go), and must not close before they are settled:
//
//  1. The gate is sealed, so every later write is checked, or fails the build.
//  2. Each doubted value's shard finishes the commits that it has begun. One may have been checked before the doubter came.
//  3. If two entries then have the value, a failure is committed at the gate.
//
// A duplicate that has been removed by then fails nothing, so the index is not readable at any earlier snapshot.

// closeGates is Gate.Close for a gate, together with those that the job has left open.
func (r *run) closeGates(ctx context.Context, j job, index base.IndexID, round uint8) (gate.State, error) {
	g, inLastRound := r.gates(j, index), slices.Clone(j.LeftOpen)
	if round == gate.LastRound {
		inLastRound = append(inLastRound, index)
	}
	if len(inLastRound) > 0 {
		if state, err := g.Read(ctx, round); err != nil || state != (gate.State{}) {
			return state, err
		}
		schema, err := r.Leases.Newest(ctx)
		if err == nil {
			err = r.settleDoubts(ctx, schema, inLastRound)
		}
		if err != nil {
			return gate.State{}, err
		}
	}
	return g.Close(ctx, round)
}

// settleStagedDoubts is settleDoubts for the gates that a block is to close.
func (js *Jobs) settleStagedDoubts(ctx context.Context, private *catalog.Schema) error {
	for {
		err := js.settleDoubts(ctx, private.Published(), private.StagedGates())
		if _, refused := errors.AsType[*txn.Refusal](err); !refused && !errors.Is(err, txn.ErrRetired) {
			return err
		}
		if !async.Sleep(ctx, minRetryDelay) { // for a newer lease or shard map
			return context.Cause(ctx)
		}
	}
}

// settleDoubts settles those of some gates that belong to unique indexes. Writes of one value wait for each other once a
// gate is sealed. So it makes a first pass before that, which waits for a slow commit while that delays no writer.
func (js *Jobs) settleDoubts(ctx context.Context, schema *catalog.Schema, gates []base.IndexID) error {
	for _, sealing := range [...]bool{false, true} {
		for _, id := range gates {
			if _, ix := schema.IndexByID(id); ix == nil || !ix.Unique {
				continue
			}
			if err := js.checkDoubts(ctx, js.gate(id), sealing); errors.Is(err, errDoubtConfirmed) {
				return nil
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

var errDoubtConfirmed = errors.New("the gate has a failure")

func (js *Jobs) checkDoubts(ctx context.Context, g gate.Gate, sealing bool) (err error) {
	var sealed base.Timestamp
	if sealing {
		if sealed, err = g.Seal(ctx); err != nil {
			return err
		}
	}
	return g.EachDoubted(ctx, sealed, func(values []txn.Key) error {
		snapshot, err := js.awaitCommitsOf(ctx, values)
		if err != nil {
			return err
		}
		duplicate, err := js.duplicateAmong(ctx, values, snapshot)
		if duplicate == nil {
			return err
		}
		if err := g.Fail(ctx, *duplicate); err != nil {
			return err
		}
		return errDoubtConfirmed
	})
}

// awaitCommitsOf waits for the commits in flight on the shards of some values. It returns a time that is above them, and has passed.
func (js *Jobs) awaitCommitsOf(ctx context.Context, values []txn.Key) (base.Timestamp, error) {
	var shards []base.ShardID
	for _, value := range values {
		if !slices.Contains(shards, value.Shard) {
			shards = append(shards, value.Shard)
		}
	}
	fault.Reach("change.awaiting-doubted")
	fences := contain.NewGroup()
	highest := make([]base.Timestamp, len(shards))
	for i, id := range shards {
		fences.Go(func() (err error) {
			for {
				// This fence refuses no version. It gives up on a commit that takes many seconds, as on a shard without a leader.
				highest[i], err = js.Txns.Fence(ctx, id, 0)
				if !pgerr.Is(err, pgerr.CannotConnectNow) || !async.Sleep(ctx, minRetryDelay) {
					return err
				}
			}
		})
	}
	if err := fences.Wait(); err != nil {
		return 0, err
	}
	now, err := js.Clock.Now()
	if err != nil {
		return 0, err
	}
	above := max(slices.Max(highest), now.Latest)
	return above, js.Clock.WaitPast(ctx, above)
}

// duplicateAmong returns two entries that have one of the values, or nil.
func (js *Jobs) duplicateAmong(ctx context.Context, values []txn.Key, snapshot base.Timestamp) (*gate.Failure, error) {
	t := js.Txns.Begin(txn.RepeatableRead)
	defer t.Rollback()
	t.SetSnapshot(snapshot)
	scans := make([]txn.Scan, len(values))
	for i, value := range values {
		span := shardapi.PrefixSpan(value.Index, value.Bytes)
		scans[i] = txn.Scan{Shard: value.Shard, Index: span.Index, Start: span.Start, End: span.Limit(), MaxEntries: 2}
	}
	pages, err := t.Scan(ctx, scans)
	if err != nil {
		return nil, err
	}
	for i, page := range pages {
		entries := page.Entries
		for len(entries) < 2 && page.Resume != nil {
			scans[i].Start = page.Resume
			next, err := t.Scan(ctx, scans[i:i+1])
			if err != nil {
				return nil, err
			}
			page, entries = next[0], slices.Concat(entries, next[0].Entries)
		}
		if len(entries) > 1 {
			return &gate.Failure{First: entries[0].Key, Second: entries[1].Key}, nil
		}
	}
	return nil, nil
}
