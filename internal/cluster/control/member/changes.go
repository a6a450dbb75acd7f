package member

import (
	"encoding/json"
	"slices"

	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A logTail is what a member's log says of the membership since its last snapshot.
// etcd's database can be several changes behind that. The commit index is at most one
// behind, because a leader proposes a change only after it has applied the last, and
// sends its commit index with every entry.
type logTail struct {
	snapshot, commit     uint64
	storedCommit         uint64 // beyond commit only if the log has lost entries
	changes              []loggedChange
	learner              bool     // the snapshot has this member as a learner
	voterIDs, learnerIDs []uint64 // as of the snapshot
}

// A loggedChange is a membership change with the index of its log entry.
type loggedChange struct {
	change
	index uint64
}

func decodeChange(entry *raftpb.Entry) (loggedChange, error) {
	var decoded raftpb.ConfChange
	if err := proto.Unmarshal(entry.GetData(), &decoded); err != nil {
		return loggedChange{}, err
	}
	c := loggedChange{change{member: memberInfo{ID: decoded.GetNodeId()}}, entry.GetIndex()}
	switch decoded.GetType() {
	case raftpb.ConfChangeRemoveNode:
		c.action = removeMember
	case raftpb.ConfChangeAddNode, raftpb.ConfChangeAddLearnerNode:
		var added etcdmember.ConfigChangeContext
		if err := json.Unmarshal(decoded.GetContext(), &added); err != nil {
			return loggedChange{}, err
		}
		c.action, c.member.Address, c.member.Learner = addMember, addressOf(&added.Member), added.IsLearner
		if added.IsPromote {
			c.action = promoteMember
		}
	}
	return c, nil
}

// removed returns the members whose removal the log shows as committed.
func (t logTail) removed() (ids []uint64) {
	for _, c := range t.changes {
		if c.action == removeMember && c.index <= t.commit {
			ids = append(ids, c.member.ID)
		}
	}
	return ids
}

// isSnapshotOf reports whether some members are exactly those of the log's snapshot. An ID never
// changes its address, so they are then the membership at the snapshot's index.
func (t logTail) isSnapshotOf(members []memberInfo) bool {
	differs := func(m memberInfo) bool {
		if m.Learner {
			return !slices.Contains(t.learnerIDs, m.ID)
		}
		return !slices.Contains(t.voterIDs, m.ID)
	}
	return len(members) == len(t.voterIDs)+len(t.learnerIDs) && !slices.ContainsFunc(members, differs)
}

// applyLog brings the status's membership up to the last change that the log shows as committed, and
// returns the commit index. That can be beyond the stored one, because a member that is the only voter
// commits an entry by storing it.
func (s *status) applyLog(tail logTail) (commit uint64) {
	applied, commit := s.Membership.Index, tail.commit
	if applied < tail.snapshot {
		// A learner is never restarted, so nobody may wait for it to finish the installation.
		promoted := slices.ContainsFunc(tail.changes, func(c loggedChange) bool { return c.action == promoteMember && c.index <= commit })
		s.Installing = !tail.learner || promoted
		return commit
	}
	s.Installing = false
	if applied == 0 && commit > 0 {
		s.Membership.Members = nil // they were unconfirmed
	}
	for _, c := range tail.changes {
		if c.member.ID == s.ID {
			c.member.Address = s.Address // as in newMembership
		}
		if c.index <= applied {
			continue
		}
		if c.action == promoteMember && s.isSoleVoter() {
			commit = max(commit, c.index)
		}
		if c.index <= commit {
			s.Membership = s.Membership.after(c.change)
		}
	}
	s.Membership.Index = max(applied, commit)
	return commit
}

// after returns the membership after a change. Like etcd, it ignores a change that would add a second
// member at an address, or a second learner.
func (r membership) after(m change) membership {
	r.Members = slices.Clone(r.Members)
	i := slices.IndexFunc(r.Members, func(s memberInfo) bool { return s.ID == m.member.ID })
	_, taken := r.find(m.member.Address)
	switch {
	case m.action == removeMember && i >= 0:
		r.Members = slices.Delete(r.Members, i, i+1)
	case m.action == promoteMember && i >= 0:
		r.Members[i].Learner = false
	case m.action == addMember && i < 0 && !taken && (!m.member.Learner || len(r.voters()) == len(r.Members)):
		r.Members = append(r.Members, m.member)
		slices.SortFunc(r.Members, memberInfo.compare)
	}
	return r
}
