package shard

import (
	"context"
	"fmt"

	"ledgerline/internal/clock"
	"ledgerline/internal/replica"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// A Step is something that an index job asks of a shard. Each is safe to repeat.
type Step uint8

const (
	// Fence refuses writes of older schema versions from now on, and waits
	// for every attempt that was let in before.
	Fence Step = iota
	// Pin logs that nothing more will commit at or below a snapshot, keeps
	// history from there on, and lets entries stamped with it be ingested.
	Pin
	// MarkIngested logs that a majority of the voters hold a piece.
	MarkIngested
	// Unpin ends the pin, and the ingests, for good.
	Unpin
	// Remove gives up an index's keys.
	Remove
)

func (l *leader) step(ctx context.Context, req *StepRequest) (*StepReply, error) {
	var err error
	reply := new(StepReply)
	switch req.Step {
	case Fence:
		err = l.raiseFence(ctx, req.Version)
	case Pin:
		reply.Refused, err = l.pin(ctx, req)
	case MarkIngested:
		reply.Refused, err = l.markIngested(ctx, req)
	case Unpin:
		err = l.unpin(ctx, req.Index)
	case Remove:
		err = l.log(ctx, &command{Index: &indexStep{req.Index, indexState{Phase: removed}}})
	default:
		err = fmt.Errorf("unknown job step %d", req.Step)
	}
	reply.High = l.high
	return reply, err
}

func (l *leader) raiseFence(ctx context.Context, version uint64) error {
	l.fence = max(l.fence, version)
	if err := l.log(ctx, &command{Fence: version}); err != nil {
		return err
	}
	// Claims that are still being checked count too: one may have looked for
	// a duplicate just before the piece that holds it was ingested.
	return l.outwait(ctx, func(*claim) bool { return true })
}

// pin puts its entry after every write at or below the snapshot, outcomes
// included, so a follower that has applied it can scan without the leader.
func (l *leader) pin(ctx context.Context, req *StepRequest) (refused bool, err error) {
	l.high = max(l.high, req.Snapshot)
	if err := l.outwait(ctx, func(c *claim) bool { return c.couldCommitBy(req.Snapshot) }); err != nil {
		return false, err
	}
	if err := l.log(ctx, &command{Index: &indexStep{req.Index, indexState{pinned, req.Snapshot}}}); err != nil {
		return false, err
	}
	if l.state.isPinned(req.Index, req.Snapshot) {
		return false, nil
	}
	if l.state.indexes[req.Index].Phase <= pinned && req.Snapshot < l.state.Horizon {
		return false, ErrSnapshotTooOld(req.Snapshot)
	}
	return true, nil
}

func (l *leader) markIngested(ctx context.Context, req *StepRequest) (refused bool, err error) {
	p := piece{Index: req.Index, Snapshot: l.state.indexes[req.Index].Snapshot, Number: req.Piece}
	// The caller's word may be old. A node that has been away since has erased its copy.
	var holders []transport.NodeID
	lastChange, silence := l.group.LastChange(), false
	if err := l.unlocked(func() error {
		holders, silence = l.host.Holders(ctx, l.id, p.Index, p.Snapshot, p.Number, req.Holders)
		return ctx.Err()
	}); err != nil {
		return false, err
	}
	// Replicas that lack the piece will wait for it, so somebody must have it.
	if held, err := l.holds(p); err != nil || !held || !l.state.isPinned(p.Index, p.Snapshot) {
		return true, err
	}
	done := make(chan struct{})
	propose := func(term uint64, data []byte) error { return l.group.ProposeHeld(term, data, holders, lastChange) }
	switch err := l.proposeBy(propose, &command{Piece: &p}, func() { close(done) }); {
	case err == replica.ErrTooFewHolders && silence:
		return false, errNotLeader // which has the caller try again
	case err == replica.ErrTooFewHolders:
		return true, nil
	case err != nil:
		return false, err
	}
	return false, l.await(ctx, done, maxWait)
}

// unpin outwaits the leases of earlier leaders. One of them may lack the piece
// and still serve reads up to its ceiling, so the index must be readable only
// from a later time.
func (l *leader) unpin(ctx context.Context, index store.IndexID) error {
	if err := l.log(ctx, &command{Index: &indexStep{index, indexState{Phase: closed}}}); err != nil {
		return err
	}
	high := l.high
	return l.unlocked(func() error { return l.host.clock.WaitPast(ctx, high) })
}

// awaitPin returns once this replica has applied a pin that is still in force.
func (m *machine) awaitPin(ctx context.Context, id store.IndexID, snapshot clock.Timestamp) error {
	for {
		m.mu.Lock()
		index, changed, gone := m.state.indexes[id], m.changed.next(), m.closed
		m.mu.Unlock()
		switch {
		case gone:
			return ErrNoReplica
		case index == indexState{pinned, snapshot}:
			return nil
		case index.Phase > pinned || index.Snapshot > snapshot:
			return ErrNotPinned
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
