package replica

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
)

// Raft's own election timeout must be long, because it is random and has to separate the candidates.
// So a follower does not wait for it. It campaigns as soon as the transport's failure detector suspects
// the leader's node. A campaign begins with a pre-vote, which a follower that still hears the leader
// ignores, so a leader is replaced only when a majority suspects it. A wrong suspicion costs an
// election, and has no bearing on safety.
//
// The followers of a failed leader thus campaign at nearly the same moment. If each granted the other's
// pre-vote, both would become candidates and vote for themselves, and that split vote would cost a whole
// election timeout. So they agree on one: the one with the longer log or, if the logs are equal, the one
// that the placement lists first. The balancer varies that order, to spread a failed node's shards.

// maxContests bounds the pre-votes that a replica contests in one campaign, in case it cannot win itself.
const maxContests = 3

// An election is a replica's state between leaders. The group's lock guards it.
type election struct {
	contests int
	changed  chan struct{} // closed at the next change; nil unless somebody waits
}

// noteChange is called when the replica's role or its leader changes, and when its Machine learns of that.
func (e *election) noteChange() {
	if e.changed != nil {
		close(e.changed)
	}
	*e = election{}
}

// keepCheckingLeaders starts the elections that a new suspicion calls for, without waiting for a tick.
func (h *Host) keepCheckingLeaders() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-h.config.Transport.Suspicions():
		}
		if fault.On("replica.frozen") {
			continue
		}
		h.eachGroup((*Group).checkLeader)
		h.flush()
	}
}

// AwaitLeader returns once this replica knows a leader that seems able to serve, or when ctx ends.
func (g *Group) AwaitLeader(ctx context.Context) {
	for changed := g.leaderInDoubt(); changed != nil; changed = g.leaderInDoubt() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// leaderInDoubt returns nil if the leader seems able to serve, and otherwise a channel that is closed
// at the next change.
func (g *Group) leaderInDoubt() <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	if leader := g.Leader(); g.leading() || leader != 0 && leader != g.host.self && !g.host.config.Transport.Misses(leader) {
		return nil
	}
	if g.election.changed == nil {
		g.election.changed = make(chan struct{})
	}
	return g.election.changed
}

// The methods below need g.mu.

// campaign starts with a pre-vote, which does not disturb a live leader. Raft
// ignores it on a replica that is no voter.
func (g *Group) campaign() {
	if !g.isStaleSoleVoter() {
		_ = g.node.Campaign()
	}
}

// countsTick reports whether Raft is told of a tick. While the failure detector allows a longer silence,
// a follower that has a leader skips ticks, so that Raft's own election timeout grows by as much.
func (g *Group) countsTick(now int64) bool {
	stretch := 1 + int64(g.host.config.Transport.ExtraSilence()/(electionTicks*tickInterval))
	return now%stretch == 0 || g.role != raft.StateFollower || g.Leader() == 0
}

// assumeHeartbeats stands in for the heartbeats, or the answers to them, that wait behind a long frame from
// some nodes. On a slow network a large entry would otherwise depose its own leader, at every try. They
// carry no commit index, and only put off elections.
func (g *Group) assumeHeartbeats(from []base.NodeID) {
	for _, node := range from {
		switch {
		case g.phase != running:
		case g.role == raft.StateLeader:
			g.input.deliver(g.node, node, g.host.self, &message{kind: raftpb.MsgHeartbeatResp, term: g.state.Term})
		case g.Leader() == node:
			g.deliver(node, &message{kind: raftpb.MsgHeartbeat, term: g.state.Term})
		}
	}
}

// checkLeader makes a follower campaign if its leader's node is suspected.
func (g *Group) checkLeader() {
	leader := g.Leader()
	if g.role != raft.StateFollower || leader == 0 || !g.host.config.Transport.Suspects(leader) {
		return
	}
	if fault.On("replica.long-election-timeout") {
		return
	}
	_ = g.node.ForgetLeader() // so that it grants pre-votes even if it may not campaign
	g.campaign()
	g.advance()
}

// contests reports whether the replica drops a rival's request for a pre-vote, because it is the better
// candidate itself. It then repeats its own request, which the rival may have ignored before.
func (g *Group) contests(rival base.NodeID, request *message) bool {
	g.checkLeader()
	if g.role != raft.StatePreCandidate || request.term != g.state.Term+1 || g.election.contests == maxContests {
		return false
	}
	own, theirs := g.logEnd(), request.logEnd()
	if own.before(theirs) || own == theirs && g.rank(rival) < g.rank(g.host.self) {
		return false
	}
	g.election.contests++
	g.campaign()
	g.advance()
	return true
}

// rank orders the candidates by the placement, and those that it does not list by their IDs.
func (g *Group) rank(node base.NodeID) int {
	wanted := g.host.config.Placement.Replicas(g.shard)
	if i := slices.Index(wanted, node); i >= 0 {
		return i
	}
	return len(wanted) + int(node)
}
