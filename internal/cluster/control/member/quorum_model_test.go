//go:build !race

package member

import (
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/tools/modelcheck"
	"ledgerline/internal/tools/tier"
)

// The model is of one term of etcd, which node 0 leads. The leader logs changes of
// membership and then a write. Each entry reaches each disk, the leader's included, at a
// time of its own, and so does the news of its commit. The leader counts a quorum by the
// membership that it has applied, which may be behind what it has committed.
//
// In every state all nodes crash, with databases that have applied none of the log. Each
// node in turn returns with every older disk or an empty one, and hears from each set of
// the others. The shipped applyLog, discovery.add and discovery.minLog then give it a minimum log position. That
// or its own log must reach the last committed entry, so that it votes for no log without it.
// Elections and competing terms are in term_model_test.go.

const (
	modelNodes   = 5
	modelEntries = 4
	// modelBase is the index at which the first membership holds.
	modelBase = 10

	lostEntry   = "a member may vote for a log that lacks a committed entry"
	unreachable = "no voter's log reaches the minimum log position"
)

// A modelEntry with the action noChange is a write.
type modelEntry struct{ action, node int8 }

// A modelDisk has a prefix of the log, and knows a shorter one to be committed.
type modelDisk struct{ length, commit int8 }

type modelState struct {
	log                     [modelEntries]modelEntry
	length, commit, applied int8
	disks                   [modelNodes]modelDisk
}

type etcdModel struct {
	nodes, voters, entries int
	learner                bool // the first membership has one
	// shrinksToTwo lets the leader remove one of three voters.
	shrinksToTwo bool
	// eagerLearner lets a learner store entries that are not committed.
	eagerLearner bool
	// weaken, if set, alters what a member has heard before the rule sees it.
	weaken func(h *discovery)
	// databaseOnly takes each membership from the database, and not from the log.
	databaseOnly bool

	judged map[recovery]string
}

// A recovery is all that decides whether one node's restart is safe.
type recovery struct {
	state       modelState
	self, heard int
}

func modelMember(node int) memberInfo {
	return memberInfo{Address: string(rune('A' + node)), ID: uint64(node + 1)}
}

func (e modelEntry) change() change {
	m := change{action(e.action), modelMember(int(e.node))}
	m.member.Learner = m.action == addMember
	return m
}

// membershipAt returns the membership after a number of entries.
func (m etcdModel) membershipAt(s modelState, entries int8) membership {
	r := membership{Index: modelBase}
	for node := range m.voters {
		r.Members = append(r.Members, modelMember(node))
	}
	if m.learner {
		r = r.after(modelEntry{int8(addMember), int8(m.voters)}.change())
	}
	for _, e := range s.log[:entries] {
		r = r.after(e.change())
	}
	return r
}

func (m etcdModel) Next(s modelState, visit func(string, modelState)) {
	current := m.membershipAt(s, s.applied)
	m.propose(s, current, visit)
	for _, member := range current.Members {
		node := int8(member.ID - 1)
		own, _ := m.membershipAt(s, s.disks[node].commit).find(member.Address)
		last := s.length
		if (own.ID == 0 || own.Learner) && !m.eagerLearner {
			entries := make([]*raftpb.Entry, s.length)
			last = int8(committedEntries(&raftpb.Message{Index: new(uint64(modelBase)), Commit: new(modelBase + uint64(s.commit)), Entries: entries}))
		}
		for length := s.disks[node].length; length <= last; length++ {
			next := s
			next.disks[node] = modelDisk{length, min(length, s.commit)}
			visit(fmt.Sprintf("%s stores %d entries", member.Address, length), next)
		}
	}
	holders := slices.DeleteFunc(current.voters(), func(v memberInfo) bool { return s.disks[v.ID-1].length <= s.commit })
	if next := s; len(holders) > len(current.voters())/2 {
		next.commit++
		visit(fmt.Sprintf("%d voters commit entry %d", len(current.voters()), next.commit), next)
	}
	if next := s; s.applied < s.commit {
		next.applied++
		visit("the leader applies an entry", next)
	}
}

func (m etcdModel) propose(s modelState, current membership, visit func(string, modelState)) {
	if int(s.length) == m.entries || s.length > 0 && s.log[s.length-1].action == int8(noChange) {
		return
	}
	log := func(event string, a action, node int) {
		next := s
		next.log[s.length] = modelEntry{int8(a), int8(node)}
		next.length++
		visit("the leader "+event, next)
	}
	log("logs a write", noChange, 0)
	if s.applied < s.length {
		return
	}
	for node := 1; node < m.nodes; node++ {
		member, listed := current.find(modelMember(node).Address)
		if node >= len(m.membershipAt(s, 0).Members) && !slices.Contains(s.log[:], modelEntry{int8(addMember), int8(node)}) && len(current.voters()) == len(current.Members) {
			log("adds "+modelMember(node).Address, addMember, node)
		}
		if member.Learner {
			log("promotes "+member.Address, promoteMember, node)
		}
		// The first voters are alike, so removing any of them is as good as removing B.
		spare := len(current.voters()) > 3 || len(current.voters()) == 3 && m.shrinksToTwo
		if member.Learner || listed && spare && (node == 1 || node >= m.voters) {
			log("removes "+member.Address, removeMember, node)
		}
	}
}

// statusOf returns what a node with a disk reports after a crash.
func (m etcdModel) statusOf(s modelState, node int, disk modelDisk) status {
	state := status{Address: modelMember(node).Address}
	if disk.length < 0 {
		return state
	}
	state.ID, state.Cluster, state.Membership, state.Log = modelMember(node).ID, 7, m.membershipAt(s, 0), position{1, modelBase + uint64(disk.length)}
	tail := logTail{commit: modelBase + uint64(disk.commit)}
	for i, e := range s.log[:disk.length] {
		tail.changes = append(tail.changes, loggedChange{e.change(), modelBase + uint64(i) + 1})
	}
	if !m.databaseOnly {
		state.applyLog(tail)
	}
	return state
}

func (m etcdModel) Broken(s modelState) string {
	for self := range m.nodes {
		for heard := range 1 << m.nodes {
			if heard>>self&1 == 1 {
				continue
			}
			r := recovery{modelState{log: s.log, commit: s.commit}, self, heard}
			for node := range m.nodes {
				if node == self || heard>>node&1 == 1 {
					r.state.disks[node] = s.disks[node]
				}
			}
			broken, done := m.judged[r]
			if !done {
				broken = m.judge(r)
				m.judged[r] = broken
			}
			if broken != "" {
				return broken
			}
		}
	}
	return ""
}

func (m etcdModel) judge(r recovery) string {
	var others []status
	for node := range m.nodes {
		if r.heard>>node&1 == 1 {
			others = append(others, m.statusOf(r.state, node, r.state.disks[node]))
		}
	}
	actual := r.state.disks[r.self]
	disks := []modelDisk{actual, {length: -1}}
	for length := range actual.length + 1 {
		// A disk that has an entry knows of the commit of the change before it, unless it is a write.
		for commit := max(0, length-2); commit <= min(length, actual.commit); commit++ {
			if commit >= length-1 || r.state.log[length-1].action == int8(noChange) {
				disks = append(disks, modelDisk{length, commit})
			}
		}
	}
	for _, disk := range disks {
		own := m.statusOf(r.state, r.self, disk)
		h := discovery{self: own, newest: own}
		h.add(others)
		if member, listed := h.newest.Membership.find(own.Address); !listed || member.Learner {
			continue // it does not start
		}
		if m.weaken != nil {
			m.weaken(&h)
		}
		minLog, found := h.minLog(false)
		reaches := func(s status) bool { return s.Log.compare(minLog) >= 0 }
		switch {
		case !found:
		case max(minLog.Index, own.Log.Index) < modelBase+uint64(r.state.commit):
			return lostEntry
		case !reaches(own) && !slices.ContainsFunc(h.answersFrom(h.newest.Membership.voters()), reaches):
			return unreachable
		}
	}
	return ""
}

func (m etcdModel) explore() modelcheck.Result {
	m.judged = map[recovery]string{}
	return modelcheck.All(m, modelState{})
}

func TestModelTheMinimumLogCoversEveryCommittedEntry(t *testing.T) {
	tier.Long(t)
	for _, m := range []etcdModel{
		{nodes: 4, voters: 2, entries: 4},
		{nodes: 4, voters: 2, entries: 4, learner: true},
		{nodes: 4, voters: 3, entries: 4},
		{nodes: 5, voters: 4, entries: 2, learner: true},
		{nodes: 5, voters: 5, entries: 2},
	} {
		t.Run(fmt.Sprintf("%d voters of %d nodes, learner %v", m.voters, m.nodes, m.learner), func(t *testing.T) {
			t.Parallel()
			events := []string{fmt.Sprintf("%d voters commit entry %d", m.voters, m.entries)}
			if m.voters > 2 || m.learner { // otherwise the log is too short to reach four voters and go on
				events = append(events, "the leader removes B")
			}
			m.explore().ExpectSafe(t, events...)
		})
	}
}

func TestModelEachPartOfTheRuleIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		model  etcdModel
		broken string
	}{
		"the membership comes from the database": {etcdModel{databaseOnly: true}, lostEntry},
		"a learner stores what is not committed": {etcdModel{eagerLearner: true}, lostEntry},
		"three voters become two":                {etcdModel{shrinksToTwo: true}, lostEntry},
		"a silent learner is not awaited": {etcdModel{weaken: func(h *discovery) {
			for _, address := range h.silentAmong(addresses(h.newest.Membership.Members)) {
				if member, _ := h.newest.Membership.find(address); member.Learner {
					h.others = append(h.others, status{Address: address})
				}
			}
		}}, lostEntry},
	} {
		t.Run(name, func(t *testing.T) {
			c.model.nodes, c.model.voters, c.model.entries = 3, 2, 3
			if c.model.shrinksToTwo {
				c.model.voters = 3
			}
			c.model.explore().ExpectBroken(t, c.broken)
		})
	}
}
