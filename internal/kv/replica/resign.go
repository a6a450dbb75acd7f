package replica

import (
	"slices"
	"time"

	"ledgerline/internal/base"
)

const (
	// For the last lastResortTime before its deadline, a stopping node takes any successor that answers.
	// That allows for a transfer that fails twice.
	lastResortTime = 3 * time.Second
	resignPoll     = 5 * time.Millisecond
	// electedTicks is how long this node waits to hear from a successor as the new leader.
	electedTicks = 5
	// minWaitTicks is how long it waits although no peer says that it can lead. What a peer has said may be
	// a few ticks old, and a busy or newly started one is unable for a moment.
	minWaitTicks = 6
)

// Resign transfers this node's leaderships, so that stopping it costs no election and no row locks. It returns
// once they have moved, or at the deadline. It does not wait for a shard that has no able peer and halts
// without this node anyway, as when all are stopping. The node should be unfit by then, or leaderships may come back.
func (h *Host) Resign(deadline time.Time) {
	h.stopping.Store(true)
	transferredAt := map[*Group]int64{} // at which tick
	began := h.ticks.Load()
	for ; time.Now().Before(deadline); time.Sleep(resignPoll) {
		now, waiting := h.ticks.Load(), false
		h.eachGroup(func(g *Group) {
			at, tried := transferredAt[g]
			if g.Leader() != h.self {
				waiting = waiting || tried && g.Leader() == 0 && now-at <= electedTicks
				return
			}
			to, staying := g.leadership.successorOnStop(now), g.leadership.stayingVoters(now)
			goesOn := len(staying) > len(g.applied.voters)/2
			if to == 0 && goesOn && time.Until(deadline) < lastResortTime {
				to = g.leadership.lastResort(staying, now)
			}
			if to != 0 && g.leading() && (!tried || now-at > electionTicks) {
				g.leadership.transferTo(to, now)
				transferredAt[g] = now
			}
			waiting = waiting || goesOn || g.leadership.mayFindSuccessor(now) || len(g.applied.voters) > 1 && now-began <= minWaitTicks
		})
		if !waiting {
			return
		}
	}
}

// successorOnStop returns the voter that should lead once this node has gone, or 0.
func (l *leadership) successorOnStop(now int64) base.NodeID {
	g := l.group
	return l.firstAble(slices.Concat(g.host.config.Placement.Replicas(g.shard), g.applied.voters), now)
}

// stayingVoters returns the other voters that seem to be up, if only slowly, and are neither stopping nor full.
func (l *leadership) stayingVoters(now int64) []base.NodeID {
	g := l.group
	return slices.DeleteFunc(slices.Clone(g.applied.voters), func(node base.NodeID) bool {
		follower := l.followers[node]
		return node == g.host.self || follower.stopping || follower.full || now-max(follower.heard, l.began) > goneTicks
	})
}

// lastResort returns one of the given voters that answers, or 0. An election would choose among them too, and
// lose the row locks. If none says that it can lead they take turns, since a transfer to one may keep failing.
func (l *leadership) lastResort(voters []base.NodeID, now int64) base.NodeID {
	present := slices.DeleteFunc(slices.Clone(voters), func(node base.NodeID) bool { return !l.present(node, now) })
	if len(present) == 0 {
		return 0
	}
	if i := slices.IndexFunc(present, func(node base.NodeID) bool { return l.followers[node].able }); i >= 0 {
		return present[i]
	}
	return present[int(now/electionTicks)%len(present)]
}

// mayFindSuccessor reports whether another voter says that it can lead, or has had no
// time to say so in this term.
func (l *leadership) mayFindSuccessor(now int64) bool {
	return slices.ContainsFunc(l.group.applied.voters, func(node base.NodeID) bool {
		if !l.present(node, now) {
			return node != l.group.host.self && now-l.began <= silentTicks
		}
		return l.followers[node].able
	})
}
