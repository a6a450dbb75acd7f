package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base"
)

// A recoveryQuorum decides when a replica that may have lost data has heard from enough peers. It uses
// nothing from that replica's disk, whose list of members may be as old as the rest. It relies on the
// shard's voter record (see voters.go), which names every node that may vote.
//
// A replica that the record names must hear from all the others in it. Any of them may hold the only
// other copy of a committed entry, or be a leader or a candidate that still counts an acknowledgement or
// a vote which the replica has forgotten.
//
// A replica that the record does not name is part of no majority that can still decide anything. It only
// has to learn enough to refuse a stale candidate, and a majority of the record tells it that. So a new
// replica can replace a dead node. But it may have been a voter once and then been erased, which does not
// count as a disk failure. One node of that majority may therefore have an old disk as well, so only
// peers that have finished their own recovery count.
//
// A replica need not hear from a peer that its node has excused (see shun.go), if all the rest are running. One
// that has crashed too may have lost an entry which it had not synced, and which the other two had committed.
// One that has itself started by an excuse counts as running only once it has caught up.
//
// quorum_model_test.go checks this against every history of a small group.
type recoveryQuorum struct {
	self      base.NodeID
	lostData  bool          // the replica knows that it has lost data
	voters    []base.NodeID // by the voter record, as read since the recovery began
	responses map[base.NodeID]recoveryResponse
	removed   func(base.NodeID) bool // by an operator, and it does not answer
	excused   func() base.NodeID     // 0 for none
}

// accepts reports whether a response may be added to the others.
func (q recoveryQuorum) accepts(r recoveryResponse) bool {
	return !r.recovering || slices.Contains(q.voters, q.self)
}

// awaited returns the nodes whose responses are missing, or none if enough have come.
// Nobody waits for a node that an operator has removed.
func (q recoveryQuorum) awaited() (missing []base.NodeID) {
	named, intact := slices.Contains(q.voters, q.self), 0
	if named && len(q.voters) == 1 && q.lostData {
		return q.voters // the only copy is known to be incomplete
	}
	for _, node := range without(q.voters, q.self) {
		switch r, heard := q.responses[node]; {
		case q.removed(node):
		case heard && !r.lostData:
			intact++
		case !heard || q.lostData:
			missing = append(missing, node)
		}
	}
	if !named && intact > len(q.voters)/2 || named && q.isExcused(missing) {
		return nil
	}
	return missing
}

func (q recoveryQuorum) isExcused(missing []base.NodeID) bool {
	inDoubt := func(node base.NodeID) bool { return q.responses[node].recovering || q.removed(node) }
	return len(missing) == 1 && missing[0] == q.excused() && len(q.voters) >= 3 && !slices.ContainsFunc(q.voters, inDoubt)
}

// removedHolders returns the nodes that an operator has removed, and that may have had the only other copy
// of entries which the replica has lost.
func (q recoveryQuorum) removedHolders() (nodes []base.NodeID) {
	if !q.lostData || !slices.Contains(q.voters, q.self) {
		return nil
	}
	for _, node := range without(q.voters, q.self) {
		if q.removed(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// highest returns the highest term in the responses, and the most up-to-date log of
// a node in the record. It leaves out that of a removed node, which no candidate might
// ever reach.
func (q recoveryQuorum) highest() (term uint64, logEnd entryID) {
	for node, r := range q.responses {
		term = max(term, r.term)
		if logEnd.before(r.logEnd) && slices.Contains(q.voters, node) && !q.removed(node) {
			logEnd = r.logEnd
		}
	}
	return term, logEnd
}

// logEndForResponse returns how much of its log a node reports, given the latest
// members that it knows to be committed. A node that is no voter cannot stand for
// election, so it reports only what is committed: an entry that it alone had would
// make the others refuse every candidate.
func logEndForResponse(self base.NodeID, logEnd entryID, members appliedState) entryID {
	if slices.Contains(members.voters, self) {
		return logEnd
	}
	return members.entryID
}

// Raft changes the voters when it applies the change, so the node that joins or
// leaves could acknowledge entries as a voter while it believes that it is none, and
// would not report them. If three or more other nodes vote, two of them have each such
// entry as well. With fewer, the two functions below keep that from happening.
const enoughOtherVoters = 3

// promotesTooEarly reports whether an append would give a learner in a small group
// its own promotion before that is committed. The learner drops it, and the leader
// sends it again. So by the time its acknowledgements count, it knows that it votes.
func promotesTooEarly(self base.NodeID, voters []base.NodeID, m *message) bool {
	return m.changes(raftpb.ConfChangeAddNode, self, m.commit) && len(without(voters, self)) < enoughOtherVoters
}

// removesTooEarly reports whether an append would give one of three voters its own
// removal, which the leader has yet to apply. The leader does not send it, and the two
// that stay commit it. So the node believes that it votes for as long as it is counted.
//
// The removal of one of two voters needs that voter's acknowledgement. It leaves a
// shard with a single copy, which nothing protects against the loss of its disk.
func removesTooEarly(to base.NodeID, applied *appliedState, m *message) bool {
	return m.changes(raftpb.ConfChangeRemoveNode, to, applied.index) && len(without(applied.voters, to)) == enoughOtherVoters-1
}

// changes reports whether a message has a given change of members after an index.
func (m *message) changes(kind raftpb.ConfChangeType, node base.NodeID, after uint64) bool {
	return slices.ContainsFunc(m.entries, func(e *raftpb.Entry) bool {
		if e.GetType() != raftpb.EntryConfChange || e.GetIndex() <= after {
			return false
		}
		change := &raftpb.ConfChange{}
		err := proto.Unmarshal(e.GetData(), change)
		return err == nil && change.GetType() == kind && change.GetNodeId() == uint64(node)
	})
}
