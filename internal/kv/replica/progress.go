package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"ledgerline/internal/base"
)

// maxUsefulSnapshots allows a learner one snapshot that fails, one that log truncation overtakes, and one
// more. Further snapshots do not count as progress.
const maxUsefulSnapshots = 3

// lateVoterTicks is how long a move waits for a voter that lacks its last change, and is not needed for a majority.
const lateVoterTicks = 50

// CatchUpProgress is a leader's report to the balancer on a replica move.
type CatchUpProgress struct {
	// Settled says that the members are exactly the nodes asked about, that all are voters, that no
	// membership change is under way, that a majority of them has stored the last, and that the voter record agrees.
	Settled bool
	// Stalled is how long a learner has failed to catch up. Time spent sending it a snapshot does not
	// count, because a large shard may take arbitrarily long. Nor does time in which it has caught up, and
	// its promotion waits for the voter record.
	Stalled time.Duration
}

// CatchUpProgress reports on a shard's move to the given nodes. It returns the zero value if this node
// does not lead the shard.
func (h *Host) CatchUpProgress(shard base.ShardID, nodes []base.NodeID) (progress CatchUpProgress) {
	g := h.Group(shard)
	if g == nil {
		return progress
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case !g.leading() || g.applied.index < g.leadership.changeIndex:
	case len(g.applied.learners) == 0:
		voters := union(g.applied.voters)
		progress.Settled = slices.Equal(voters, union(nodes)) && slices.Equal(voters, g.leadership.record.Nodes) &&
			g.appliedIsReplicated() && !g.leadership.awaitsChangeStored(h.ticks.Load())
	case slices.Contains(nodes, g.applied.learners[0]):
		progress.Stalled = time.Duration(h.ticks.Load()-g.leadership.progressAt) * tickInterval
	}
	return progress
}

// appliedIsReplicated reports whether most of the present voters have stored the entries that the leader has applied.
// The voters before a change commit it, so a sole voter has the only copy of a second one's promotion at first.
func (g *Group) appliedIsReplicated() bool {
	stored := 0
	g.node.WithProgress(func(_ uint64, kind raft.ProgressType, p tracker.Progress) {
		if kind == raft.ProgressTypePeer && p.Match >= g.applied.index {
			stored++
		}
	})
	return stored > len(g.applied.voters)/2
}

// awaitsChangeStored reports whether a voter has yet to store a recent change of membership. Until a third voter has its promotion
// it cannot stand, and the second, which may not know of the commit, needs the first one's vote.
func (l *leadership) awaitsChangeStored(now int64) (awaits bool) {
	l.group.node.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) {
		awaits = awaits || p.Match < l.changeIndex
	})
	return awaits && now-l.changedAt < lateVoterTicks
}

// noteLearnerProgress is called at each tick of a leader.
func (l *leadership) noteLearnerProgress(now int64) {
	g := l.group
	copying := func(node base.NodeID) bool { return g.snapshotsTo[node] && l.snapshots <= maxUsefulSnapshots }
	blameless := func(node base.NodeID) bool { return copying(node) || l.keepsUp(node, now) }
	if len(g.applied.learners) == 0 || slices.ContainsFunc(g.applied.learners, blameless) {
		l.progressAt = now
	}
}
