package shard

import (
	"context"
	"fmt"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
)

// An IndexOp is something that an index job asks of a shard. Each is safe to repeat.
type IndexOp uint8

const (
	// Fence refuses writes of older schema versions from now on, and waits for every intent that
	// is in flight.
	Fence IndexOp = iota
	// Pin logs that nothing more will commit at or below a snapshot. It holds the GC safe point
	// there, and lets SSTs with the snapshot's timestamp be ingested.
	Pin
	// MarkIngested logs an SST set that the leader holds. From then on the set is as durable as
	// any committed write.
	MarkIngested
	// Unpin ends the pin, and the ingests, for good.
	Unpin
	// Remove makes an index unreadable, and lets GC delete its keys.
	Remove
	// OpenSideLog makes the shard remember which rows change, until the index's pin ends. It comes
	// before Pin, and waits for every intent that is in flight.
	OpenSideLog
	// ExpireSearches refuses Unchanged expectations that are older than a snapshot, and waits for
	// every intent that is in flight. See reference.go.
	ExpireSearches
)

func (l *leader) runIndexOp(ctx context.Context, req *IndexOpRequest) (*IndexOpReply, error) {
	if l.isClosed() {
		return nil, errNotLeader
	}
	var err error
	reply := new(IndexOpReply)
	switch req.Op {
	case Fence:
		err = l.raiseFence(ctx, req.Version)
	case OpenSideLog:
		err = l.openSideLog(ctx, req.Index)
	case ExpireSearches:
		err = l.expireSearches(ctx, req.Snapshot)
	case Pin:
		reply.Refused, err = l.pin(ctx, req)
	case MarkIngested:
		reply.Refused, err = l.markIngested(ctx, req)
	case Unpin:
		err = l.unpin(ctx, req.Index)
	case Remove:
		err = l.proposeAndWait(ctx, &command{Index: &indexTransition{req.Index, indexState{Phase: removed}}})
	default:
		err = fmt.Errorf("unknown job step %d", req.Op)
	}
	reply.Highest = l.highest
	if err == errWaitTimeout && (req.Op == OpenSideLog || req.Op == Pin || req.Op == Fence) && l.group.OutOfSpace() {
		err = errDiskFull // the log waits for space: a build gives up, and other jobs ask again
	}
	return reply, err
}

func (l *leader) raiseFence(ctx context.Context, version uint64) error {
	l.fence = max(l.fence, version)
	if err := l.proposeAndWait(ctx, &command{Fence: version}); err != nil {
		return err
	}
	// Intents that are still being checked count too: one may have looked for a duplicate just
	// before the SST set that holds it was ingested.
	return l.awaitIntents(ctx, func(*intent) bool { return true })
}

// pin puts its entry after every write at or below the snapshot, outcomes
// included, so a follower that has applied it can scan without the leader.
func (l *leader) pin(ctx context.Context, req *IndexOpRequest) (refused bool, err error) {
	l.highest = max(l.highest, req.Snapshot)
	if err := l.awaitIntents(ctx, func(in *intent) bool { return in.couldCommitBy(req.Snapshot) }); err != nil {
		return false, err
	}
	if err := l.proposeAndWait(ctx, &command{Index: &indexTransition{req.Index, indexState{pinned, req.Snapshot}}}); err != nil {
		return false, err
	}
	if l.state.isPinned(req.Index, req.Snapshot) {
		return false, nil
	}
	if l.state.indexes[req.Index].Phase <= pinned && req.Snapshot < l.state.SafePoint {
		return false, ErrSnapshotTooOld(req.Snapshot)
	}
	return true, nil
}

// maxMarking bounds the builds that log their SST sets on a shard at once. Each reads the store,
// which keeps files open beyond its share of the descriptors.
const maxMarking = 2

func (l *leader) markIngested(ctx context.Context, req *IndexOpRequest) (refused bool, err error) {
	var hasTurn bool
	err = l.runUnlocking(func() error {
		waiting, cancel := context.WithTimeoutCause(ctx, maxWait, errWaitTimeout)
		defer cancel()
		err := l.ingester.marking.Acquire(waiting, 1)
		hasTurn = err == nil
		if hasTurn {
			fault.Reach("shard.marking")
		} else {
			fault.Reach("shard.marking-put-off")
		}
		return err
	})
	if hasTurn {
		defer l.ingester.marking.Release(1)
	}
	if err != nil {
		return false, err
	}
	p := sstSet{Index: req.Index, Snapshot: l.state.indexes[req.Index].Snapshot}
	return l.logSSTSet(ctx, sideload{sstSet: p})
}

// logSSTSet refuses a set that this replica does not hold, or has no more use for.
func (l *leader) logSSTSet(ctx context.Context, set sideload) (refused bool, err error) {
	var held bool
	err = l.runUnlocking(func() (err error) {
		held, err = l.ingester.holdsDurably(set.sstSet)
		return err
	})
	if err != nil || !held || !l.state.takes(set.Index, set.Snapshot) {
		return true, err
	}
	if err := l.proposeAndWait(ctx, &command{SSTSet: &set.sstSet, Part: set.part}); err != nil || len(l.group.Voters()) > 1 {
		return false, err
	}
	// The last record of the store's manifest passes for torn if it is damaged. The log can make up
	// for a flush, but only a peer could for the ingest.
	return false, l.runUnlocking(l.host.store.Flush)
}

// unpin has the receipt for the build stored, and waits for the read leases of earlier leaders to end. One of them may lack the SST
// set and still serve reads under its lease, so the index must become readable only later.
func (l *leader) unpin(ctx context.Context, index base.IndexID) error {
	if err := l.proposeAndWait(ctx, &command{Index: &indexTransition{index, indexState{Phase: unpinned}}}); err != nil {
		return err
	}
	highest := l.highest
	return l.runUnlocking(func() error {
		if err := l.keepReceipt(ctx); err != nil {
			return err
		}
		return l.host.clock.WaitPast(ctx, highest)
	})
}

// keepReceipt has the present position of the log stored away from the shard's disks.
func (l *leader) keepReceipt(ctx context.Context) error {
	if l.host.keepBuilt == nil {
		return nil
	}
	return l.host.keepBuilt(ctx, l.id, l.group.Receipt())
}

// awaitPin returns once this replica has applied a pin that is still in force.
func (m *machine) awaitPin(ctx context.Context, id base.IndexID, snapshot base.Timestamp) error {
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
		if err := m.awaitChange(ctx, changed); err != nil {
			return err
		}
	}
}

// awaitChange waits for an event that applying the log brings about, and keeps a follower from putting that off.
func (m *machine) awaitChange(ctx context.Context, changed <-chan struct{}) error {
	defer m.group.ApplyEagerly()()
	select {
	case <-changed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
