package shard

import (
	"bytes"
	"context"
	"slices"

	"ledgerline/internal/store"
)

// rewrite reads a row, runs a program on it and commits the result, in one
// call and one round. It builds on the row's writes that are still in flight,
// so a hot row is limited by the time to run the program, not to replicate.
func (l *leader) rewrite(ctx context.Context, req *RewriteRequest, p *poll) (*VoteReply, error) {
	if err := l.awaitLease(ctx, req.ID.Time); err != nil {
		return asReply(nil, err)
	}
	row := Under(req.Key.Index, req.Key.Bytes)
	defer l.locks.release(req.ID)
	if holder, err := l.acquire(ctx, row, waiter{txn: req.ID, since: req.ID.Time, brief: true}, true); err != nil {
		return nil, err
	} else if holder != req.ID {
		return asReply(nil, &Refusal{Reason: Locked, Key: req.Key})
	}
	c := newClaim(&Attempt{ID: req.ID, Txn: req.ID, Lease: req.Lease, Writes: Pack(Write{Key: req.Key, Expect: Absent})})
	if err := l.stakeOnTop(ctx, c); err != nil {
		return asReply(nil, err)
	}

	old, base, err := l.latest(row)
	var rewritten Rewritten
	if err == nil {
		err = l.unlocked(func() (err error) {
			rewritten, err = l.host.programs.Rewrite(req.Program, req.Key.Bytes, old.Value, old.Live)
			return err
		})
	}
	if err == nil && rewritten.Op != Check {
		w := Write{Key: req.Key, Op: rewritten.Op, Value: rewritten.Value, Expect: Absent}
		if old.Live {
			w.Expect = old.Time // true already, but it tells the collector what is hidden
		}
		c.Writes = Pack(w)
		return asReply(l.proposeVote(c, rewritten.Result, p))
	}

	// Nothing is written, so this was a read, and may tell only of what is durable.
	l.end(c)
	l.locks.release(req.ID)
	l.high = max(l.high, req.ID.Time)
	if err := l.outwait(ctx, func(other *claim) bool { return other == base }); err != nil {
		return nil, err
	}
	if err != nil {
		return asReply(nil, err)
	}
	return &VoteReply{Vote: Vote{Status: Aborted, Time: old.Time, Result: rewritten.Result}}, nil
}

// stakeOnTop is stake for a claim that builds on those that are settled.
func (l *leader) stakeOnTop(ctx context.Context, c *claim) error {
	return l.stake(ctx, c, func(other *claim) bool { return !other.settled() && c.mustWaitFor(other) })
}

// latest returns the last version of a row, with its claim if it is proposed but
// not yet stored.
func (l *leader) latest(row Span) (store.Version, *claim, error) {
	for _, c := range slices.Backward(l.claims) {
		if !c.settled() || !c.changes.overlaps(row) {
			continue
		}
		for w := range c.Writes.All() {
			if w.Index == row.Index && bytes.Equal(w.Bytes, row.Start) {
				return store.Version{Value: w.Value, Time: c.time, Live: w.Op == Put}, c, nil
			}
		}
	}
	stored, err := l.newest(row)
	return stored, nil, err
}
