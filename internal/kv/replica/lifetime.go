package replica

import (
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/raftlog"
)

// Splits make shards after the cluster was founded, and end others.
//
// A founder cannot know that it has not created its replica of a new shard before, on a disk that it has
// lost since. So it creates the replica in the state in which every shard begins, and treats that as it would
// an old copy of its disk: it recovers before it votes. It does not count as having lost data, or the
// founders would wait for each other for ever. That is safe because it happens only while the placement lists
// the shard as unfounded, and nothing of value is stored in the shard until it no longer does. This node has
// read the placement since it started, so whatever it has forgotten was acknowledged before then.
//
// The placement may be newer than every disk, so its word that a parent is gone does not prove that any node
// has the children. Such a replica stops, but keeps its data and its log until Erase is called. If the
// operator accepts the loss of the children, the parent is revived to fill them again (package split).

// foundShards creates this node's replicas of the new shards.
func (h *Host) foundShards() {
	for _, shard := range h.config.Placement.Unfounded() {
		if slices.Contains(h.config.Placement.Founders(shard), h.self) {
			h.withGroup(shard, (*Group).found)
		}
	}
}

// isYetToFound reports whether this node is a founder of a new shard, and has not durably created its replica. Until it
// has, it answers no recovery request. Otherwise the others would go on with one copy too few. It needs g.mu.
func (g *Group) isYetToFound() bool {
	placement := g.host.config.Placement
	return g.host.log.Durable() < g.foundedAt || g.applied.blank() && g.phase != running &&
		slices.Contains(placement.Unfounded(), g.shard) && slices.Contains(placement.Founders(g.shard), g.host.self)
}

// found needs g.mu.
func (g *Group) found() {
	if !g.applied.blank() || g.phase != dormant && g.phase != recovering {
		return
	}
	g.create(g.host.config.Placement.Founders(g.shard), func() {
		g.foundedAt = g.log.End()
		g.beginRecovery(false, 0)
	})
}

// create gives a blank replica its initial state, and then calls resume. It needs g.mu.
func (g *Group) create(voters []base.NodeID, resume func()) {
	g.startRebuild(func() error {
		fault.Reach("replica.founding")
		if err := g.host.storeInitialState(g.shard, voters); err != nil {
			return err
		}
		return g.host.config.Store.Flush()
	}, func() {
		g.state = raftlog.State{Term: max(g.state.Term, g.applied.term), Vote: g.state.Vote, Commit: g.applied.index}
		g.log.Reset(g.state, g.applied.index, g.applied.term)
		resume()
	})
}

func (h *Host) storeInitialState(shard base.ShardID, voters []base.NodeID) error {
	return h.config.Store.Set(appliedKey(shard), wire.Marshal(new(initialState(voters))), pebble.NoSync)
}

// stopIfGone stops the replica of a shard that has ended, and erases it if it can have nothing of value. It needs g.mu.
func (g *Group) stopIfGone() {
	switch {
	case g.phase != running && g.phase != recovering || !g.isGone():
	case g.host.mustKeep(g.shard, g.applied):
		g.startRebuild(func() error { return nil }, func() { g.enterPhase(dormant) })
	default:
		g.eraseLeftOver()
	}
}

// eraseLeftOver needs g.mu.
func (g *Group) eraseLeftOver() {
	slog.Info("erasing a replica that a split has left over", "shard", g.shard)
	g.startRebuild(func() error { return g.host.erase(g.shard) }, g.becomeDormant)
}

// mustKeep reports whether a replica of a shard that is gone may have the last copy of some rows. That of
// an abandoned child never has: they came from its parent, which goes on.
func (h *Host) mustKeep(shard base.ShardID, applied appliedState) bool {
	return !applied.blank() && len(h.config.Placement.Successors(shard)) > 0
}

// HasData reports whether this node's disk has a replica of a shard, even one that has stopped.
func (h *Host) HasData(shard base.ShardID) bool {
	g := h.find(shard)
	if g == nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.applied.blank()
}

// Erase takes the next step toward erasing this node's replica of a parent that is gone. The caller must
// know that all its successors have good copies.
func (h *Host) Erase(shard base.ShardID) {
	h.withGroup(shard, func(g *Group) {
		g.revived = false
		if g.phase == dormant && !g.applied.blank() && g.isGone() {
			g.eraseLeftOver()
		}
	})
}

// Revive has this node's replica of a parent take part in Raft again, even if it is blank, until Erase
// is called. The loss of some successor must have been announced.
func (h *Host) Revive(shard base.ShardID) {
	if len(h.config.Placement.Successors(shard)) == 0 || h.addGroup(shard) == nil {
		return
	}
	h.withGroup(shard, func(g *Group) {
		g.revived = true
		if g.phase == dormant {
			g.beginRecovery(g.applied.blank(), h.trustTicks())
		} else if g.phase == running {
			g.dropRemovedVoters()
		}
	})
}

// dropRemovedVoters lets a revived parent elect a leader though most of its voters have been removed. Those
// can elect nobody, and the loss of what only they had has been announced. It needs g.mu.
func (g *Group) dropRemovedVoters() {
	left := slices.DeleteFunc(slices.Clone(g.applied.voters), g.host.config.Placement.Removed)
	mayBeOutdated := g.Leader() != 0 || g.applied.index < g.state.Commit || g.recovery.isBelowMinLog(g.logEnd())
	if mayBeOutdated || !slices.Contains(left, g.host.self) || len(left) > len(g.applied.voters)/2 {
		return
	}
	g.startRebuild(func() error { return nil }, func() {
		g.applied.voters = left
		g.alignLog()
		g.start()
	})
}

// Revived reports whether Revive has been called, and Erase has not since.
func (h *Host) Revived(shard base.ShardID) (revived bool) {
	if h.find(shard) != nil {
		h.withGroup(shard, func(g *Group) { revived = g.revived })
	}
	return revived
}

// Refound creates a replica in the state in which every shard begins, if this one is a blank voter that has
// ended its recovery. The caller must know that no node has a replica, and that the loss has been announced.
func (h *Host) Refound(shard base.ShardID) {
	h.withGroup(shard, func(g *Group) {
		if g.phase == running && g.applied.blank() && g.recovery != nil && slices.Contains(g.recovery.voters, h.self) {
			g.create(g.recovery.voters, g.start)
		}
	})
}

// hasLeft reports whether the shard is gone, and this replica has stopped taking part in it. It then stays
// silent. If it answered a recovery request as a blank replica, a peer whose placement is stale could go on
// without the entries that it once had. It needs g.mu.
func (g *Group) hasLeft() bool { return g.phase != running && g.isGone() }

// isGone needs g.mu.
func (g *Group) isGone() bool { return !g.revived && g.host.config.Placement.Gone(g.shard) }

func (h *Host) erase(shard base.ShardID) error {
	return h.config.Store.Replace(h.ctx, span(shard), nil)
}

// eraseAtStart removes what the disk still has of a shard that is gone.
func (h *Host) eraseAtStart(shard base.ShardID) error {
	log := h.log.Group(raftlog.GroupID(shard))
	if _, logged := log.State(); logged {
		log.Drop()
	}
	if empty, err := h.config.Store.IsEmpty(span(shard).Start, span(shard).End); err != nil || empty {
		return err
	}
	return h.erase(shard)
}
