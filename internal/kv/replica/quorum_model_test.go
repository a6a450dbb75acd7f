//go:build !race

package replica

import (
	"cmp"
	"math/bits"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base"
	"ledgerline/internal/tools/modelcheck"
	"ledgerline/internal/tools/tier"
)

// The model is of one Raft group and its voter record. Each node has a log and a term
// of its own. Leaders are elected and deposed, overwrite each other's uncommitted
// entries, crash before their last entry is on disk, and change the voters as they
// like, as if by any stale map. A write to the record may land long after it was sent.
//
// In every state, each node in turn loses its whole disk, and each set of its peers
// responds. The shipped recoveryQuorum says whether it may start. It reads nothing from
// the disk, so this covers every old copy too. A node that the record does not name may
// have been erased, so for such a node any one peer has an old disk as well. An election
// is one step, and so are a recovery's read of the record and its responses.
//
// One node may shun another, and excuse it at any time after its third voter has vouched. What the two
// had stored for each other before still counts toward a commit.

const (
	modelNodes   = 4
	modelEntries = 9

	minLogTooLow      = "a replica starts with a minimum log position below a committed entry"
	termTooLow        = "a replica starts with a term below that of a leader which it has supported"
	candidateUnheard  = "a replica starts without the response of a node that could win with its forgotten vote"
	minLogUnreachable = "after a crash of all nodes, no candidate reaches the minimum log position"
)

// A nodeSet has a bit for each node, from node 1 up.
type nodeSet uint8

func only(node int) nodeSet         { return 1 << node }
func (s nodeSet) has(node int) bool { return s&only(node) != 0 }
func (s nodeSet) size() int         { return bits.OnesCount8(uint8(s)) }

func (s nodeSet) isMajorityOf(voters nodeSet) bool { return (s & voters).size() > voters.size()/2 }

var listOf = func() (lists [1 << modelNodes][]base.NodeID) {
	for set := range lists {
		for node := range modelNodes {
			if nodeSet(set).has(node) {
				lists[set] = append(lists[set], base.NodeID(node+1))
			}
		}
	}
	return lists
}()

type modelEntry struct {
	term   uint8
	voters nodeSet // after it
}

type modelNode struct {
	log               [modelEntries + 1]modelEntry // the first is the founding, at index 1
	end, commit, term uint8

	quorum   nodeSet // the voters that it counts while it leads, and else none
	recorded nodeSet // what it has written to the record in this term
	pending  nodeSet // what it is writing
	barrier  uint8   // the index that must be committed before that write is sent
}

func (n *modelNode) id(index uint8) entryID { return entryID{uint64(index), uint64(n.log[index].term)} }

// voters returns those that the node knows to be committed.
func (n *modelNode) voters() nodeSet { return n.log[n.commit].voters }

func (n *modelNode) stepDown(term uint8) {
	if n.quorum != 0 && n.commit < n.barrier {
		n.pending = 0 // it was never sent
	}
	n.term, n.quorum, n.recorded, n.barrier = term, 0, 0, 0
}

type history struct {
	nodes     [modelNodes]modelNode
	record    nodeSet
	committed modelEntry // the latest, and its index
	index     uint8
	copied    [2]uint8 // the index and term of the latest that was committed by two nodes or more

	entries, elections uint8 // so far
	written, crashed   bool

	shun modelShun
}

type modelShun struct {
	by, peer, third    nodeSet // one node each
	term, end, endTerm uint8   // of the first, when it began
	excused            bool
}

func (s *history) separates(a, b int) bool { return only(a)|only(b) == s.shun.by|s.shun.peer }

// shun has a node take its next step toward excusing a peer.
func (m groupModel) shun(s history, node int, visit func(string, history)) {
	n := &s.nodes[node]
	if others := n.voters() &^ only(node); s.shun.by == 0 && n.voters().size() == 3 && others.size() == 2 {
		for _, id := range listOf[others] {
			peer := only(int(id) - 1)
			s.shun = modelShun{only(node), peer, others &^ peer, n.term, n.end, n.log[n.end].term, false}
			visit("a node shuns a peer", s)
		}
	} else if was := s.shun; was.by.has(node) && !was.excused {
		third := &s.nodes[listOf[was.third][0]-1]
		asked := logState{term: uint64(was.term), end: entryID{uint64(was.end), uint64(was.endTerm)}}
		if m.noVouching || (logState{term: uint64(third.term), end: third.id(third.end)}).covers(asked) {
			s.shun = modelShun{by: was.by, peer: was.peer, excused: true}
			visit(excusal, s)
		}
	}
}

const excusal = "a node excuses a peer"

type groupModel struct {
	founders           nodeSet
	fewest, most       int // voters
	entries, elections uint8
	shuns              bool

	// The parts of the rule to do without.
	noRecord, noBarrier, noVersion, noOwnWrite bool
	earlyPromotion, wholeLogs, earlyRemoval    bool
	anyResponse, noVouching, noDropping        bool
}

func (m groupModel) explore() modelcheck.Result {
	founding := modelEntry{1, m.founders}
	s := history{record: m.founders, committed: founding, index: 1}
	for _, id := range listOf[m.founders] {
		s.nodes[id-1] = modelNode{log: [modelEntries + 1]modelEntry{1: founding}, end: 1, commit: 1, term: 1}
	}
	s.nodes[0].quorum = m.founders
	return modelcheck.All(m, s)
}

func (m groupModel) Next(s history, visit func(string, history)) {
	for node := range modelNodes {
		n := s.nodes[node]
		if n.pending != 0 && n.commit >= n.barrier {
			m.land(s, node, visit)
		}
		if m.shuns {
			m.shun(s, node, visit)
		}
		if n.quorum == 0 {
			m.elect(s, node, visit)
			continue
		}
		s.commit(node, visit)
		if next := s; n.quorum != n.voters() {
			next.nodes[node].quorum = n.voters()
			if m.shuns && !n.voters().has(node) { // only shunning relies on Raft's StepDownOnRemoval
				next.nodes[node].stepDown(n.term)
			}
			visit("the leader applies a change", next)
		}
		if next := s; n.end > n.commit && !s.crashed && m.elections > 0 {
			crashed := &next.nodes[node]
			crashed.stepDown(n.term)
			crashed.log[n.end], crashed.end, next.crashed = modelEntry{}, n.end-1, true
			visit("the leader crashes and loses an entry", next)
		}
		if next := s; !s.written {
			next.written = true
			m.propose(next, node, n.log[n.end].voters, "a write", visit)
		}
		if n.log[n.commit].term == n.term && n.log[n.end].voters == n.quorum && n.voters() == n.quorum && n.pending == 0 {
			m.reconcile(s, node, visit)
		}
	}
}

// reconcile is for a leader that has no change under way. Nodes that have never had a
// replica are alike, and so are the followers at first.
func (m groupModel) reconcile(s history, leader int, visit func(string, history)) {
	n := s.nodes[leader]
	voters := n.quorum
	change := func(after nodeSet, event string) {
		named := voters | after
		if n.recorded == named || m.noRecord || m.noOwnWrite && s.record == named {
			m.propose(s, leader, after, event, visit)
		} else {
			m.beginWrite(s, leader, named, visit)
		}
	}
	if voters.size() < m.most {
		change(voters|(voters+1), "a promotion")
	}
	if followers := voters &^ only(leader); voters.size() > m.fewest {
		for _, id := range listOf[followers] {
			if s.elections > 0 || s.index > 3 || int(id) == m.founders.size() {
				change(voters&^only(int(id)-1), "a removal")
			}
		}
	}
	if s.record != voters {
		m.beginWrite(s, leader, voters, visit)
	}
}

func (m groupModel) beginWrite(s history, leader int, nodes nodeSet, visit func(string, history)) {
	n := &s.nodes[leader]
	n.recorded, n.pending = 0, nodes
	if m.noBarrier {
		visit("a write to the record is sent", s)
		return
	}
	n.barrier = n.end + 1
	m.propose(s, leader, n.quorum, "a barrier", visit)
}

// land has a write reach the record. All others that are under way will now fail.
func (m groupModel) land(s history, node int, visit func(string, history)) {
	n, event := &s.nodes[node], "a deposed leader's write lands"
	s.record = n.pending
	if n.quorum != 0 {
		n.recorded, event = n.pending, "the record is written"
	}
	for other := range modelNodes {
		if other == node || !m.noVersion {
			s.nodes[other].pending, s.nodes[other].barrier = 0, 0
		}
	}
	visit(event, s)
}

// propose appends an entry, and has any of the members take the leader's log.
func (m groupModel) propose(s history, leader int, voters nodeSet, event string, visit func(string, history)) {
	if s.entries == m.entries {
		return
	}
	s.entries++
	n := &s.nodes[leader]
	members := n.quorum | voters | n.recorded
	n.end++
	n.log[n.end] = modelEntry{n.term, voters}
	var able nodeSet
	for node := range modelNodes {
		if members.has(node) && node != leader && s.nodes[node].term <= n.term && !m.drops(n, node) && !m.withholds(n, node) &&
			(m.noDropping || !s.separates(leader, node)) {
			able |= only(node)
		}
	}
	for takers := range able + 1 {
		if takers&^able != 0 {
			continue
		}
		next := s
		for _, id := range listOf[takers] {
			f := &next.nodes[id-1]
			f.stepDown(n.term)
			f.log, f.end, f.commit = n.log, n.end, max(f.commit, n.commit)
		}
		visit(event, next)
	}
}

// drops reports whether a node would drop a leader's append of its uncommitted entries.
func (m groupModel) drops(leader *modelNode, node int) bool {
	if m.earlyPromotion || leader.voters().has(node) || !leader.log[leader.end].voters.has(node) {
		return false
	}
	data, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(node + 1))})
	promotion := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Index: new(uint64(leader.end)), Data: data}
	return promotesTooEarly(base.NodeID(node+1), listOf[leader.voters()], &message{commit: uint64(leader.commit), entries: []*raftpb.Entry{promotion}})
}

// withholds reports whether a leader would keep its log from a node that it has removed, or is removing.
func (m groupModel) withholds(leader *modelNode, node int) bool {
	index := leader.end
	for index > 0 && !leader.log[index].voters.has(node) {
		index--
	}
	if m.earlyRemoval || index == 0 || index == leader.end {
		return false
	}
	data, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(node + 1))})
	removal := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Index: new(uint64(index + 1)), Data: data}
	before := &appliedState{entryID: leader.id(index), voters: listOf[leader.log[index].voters]}
	return removesTooEarly(base.NodeID(node+1), before, &message{entries: []*raftpb.Entry{removal}})
}

// commit has a leader commit an entry of its term that a majority holds. It then tells
// all the nodes that hold it, or none.
func (s history) commit(leader int, visit func(string, history)) {
	n := s.nodes[leader]
	for index := n.commit + 1; index <= n.end; index++ {
		var holders nodeSet
		for node := range modelNodes {
			if s.nodes[node].log[index] == n.log[index] {
				holders |= only(node)
			}
		}
		if n.log[index].term != n.term || !holders.isMajorityOf(n.quorum) {
			continue
		}
		next := s
		next.nodes[leader].commit = index
		if index > s.index {
			next.committed, next.index = n.log[index], index
		}
		if index > s.copied[0] && n.quorum.size() > 1 {
			next.copied = [2]uint8{index, n.term}
		}
		visit("a commit", next)
		if n.log[index].voters != n.voters() {
			for _, id := range listOf[holders] {
				if f := &next.nodes[id-1]; f.term == n.term {
					f.commit = max(f.commit, index)
				}
			}
			visit("a commit that the followers hear of", next)
		}
	}
}

// supporters returns the nodes that would hear a candidate, and vote for it by its log.
func (s *history) supporters(candidate int) (nodes nodeSet) {
	c := &s.nodes[candidate]
	for node := range modelNodes {
		if n := &s.nodes[node]; !c.id(c.end).before(n.id(n.end)) && !s.separates(candidate, node) {
			nodes |= only(node)
		}
	}
	return nodes
}

func (m groupModel) elect(s history, candidate int, visit func(string, history)) {
	voters := s.nodes[candidate].voters()
	if s.elections == m.elections {
		return
	}
	s.elections++
	able := s.supporters(candidate) & voters
	for votes := range able + 1 {
		if votes&^able != 0 || !votes.has(candidate) || votes.size() != voters.size()/2+1 {
			continue
		}
		next := s
		for _, id := range listOf[votes] {
			next.nodes[id-1].stepDown(1 + s.elections)
		}
		n := &next.nodes[candidate]
		n.quorum = voters
		m.propose(next, candidate, n.log[n.end].voters, "an election", visit)
	}
}

func (m groupModel) response(s *history, node int) recoveryResponse {
	n := &s.nodes[node]
	members := appliedState{entryID: n.id(n.commit), voters: listOf[n.voters()]}
	r := recoveryResponse{term: uint64(n.term), logEnd: logEndForResponse(base.NodeID(node+1), n.id(n.end), members)}
	if m.wholeLogs {
		r.logEnd = n.id(n.end)
	}
	return r
}

func (m groupModel) Broken(s history) string {
	var responses [modelNodes]recoveryResponse
	for node := range modelNodes {
		responses[node] = m.response(&s, node)
	}
	var removed nodeSet
	q := recoveryQuorum{voters: listOf[s.record], responses: map[base.NodeID]recoveryResponse{}}
	q.removed = func(id base.NodeID) bool { return removed.has(int(id) - 1) }
	q.excused = func() base.NodeID {
		if !s.shun.excused || !s.shun.by.has(int(q.self)-1) {
			return 0
		}
		return listOf[s.shun.peer][0]
	}
	// An operator may remove the nodes that are outside a group of full size.
	removals := []nodeSet{0}
	if outside := s.record &^ s.committed.voters; outside != 0 && s.committed.voters.size() >= 3 {
		removals = append(removals, outside)
	}
	for heard := range nodeSet(1 << modelNodes) {
		clear(q.responses)
		for _, id := range listOf[heard] {
			q.responses[id] = responses[id-1]
		}
		for _, removed = range removals {
			for self := range modelNodes {
				q.self = base.NodeID(self + 1)
				if (heard | removed).has(self) || heard&removed != 0 || len(q.awaited()) > 0 {
					continue
				}
				if broken := cmp.Or(s.judge(q, heard|removed), m.brokenByOldPeer(&s, q, heard)); broken != "" {
					return broken
				}
			}
		}
	}
	removed = 0
	if _, minLog := q.highest(); !s.reaches(minLog) {
		return minLogUnreachable
	}
	return ""
}

// brokenByOldPeer has each peer in turn respond from a disk as old as the shard, before
// it has heard from its own peers. A response that is not accepted is as good as none.
func (m groupModel) brokenByOldPeer(s *history, q recoveryQuorum, heard nodeSet) (broken string) {
	old := recoveryResponse{term: 1, logEnd: entryID{1, 1}, recovering: true}
	if s.record.has(int(q.self)-1) || !q.accepts(old) && !m.anyResponse {
		return ""
	}
	for _, id := range listOf[heard] {
		current := q.responses[id]
		q.responses[id] = old
		broken = cmp.Or(broken, s.judge(q, heard))
		q.responses[id] = current
	}
	return broken
}

// judge returns what would be wrong with starting now.
func (s *history) judge(q recoveryQuorum, accounted nodeSet) string {
	self := int(q.self) - 1
	term, minLog := q.highest()
	if minLog.before(entryID{uint64(s.copied[0]), uint64(s.copied[1])}) {
		return minLogTooLow
	}
	for node := range modelNodes {
		n := &s.nodes[node]
		switch votes := s.supporters(node); {
		case node == self || accounted.has(node):
		case n.quorum != 0 && n.term <= s.nodes[self].term && uint64(n.term) > term:
			return termTooLow
		case n.voters().has(node) && (votes & n.voters()).has(self) && votes.isMajorityOf(n.voters()):
			return candidateUnheard
		}
	}
	return ""
}

func (s *history) reaches(minLog entryID) bool {
	for node := range modelNodes {
		if n := &s.nodes[node]; n.voters().has(node) && !n.id(n.end).before(minLog) {
			return true
		}
	}
	return false
}

var (
	oneMove         = groupModel{founders: 0b111, fewest: 3, most: 4, entries: 5, elections: 1}
	twoMoves        = groupModel{founders: 0b111, fewest: 3, most: 4, entries: 7}
	growing         = groupModel{founders: 0b1, fewest: 3, most: 3, entries: 6, elections: 1}
	shunningAlone   = groupModel{founders: 0b111, fewest: 3, most: 3, entries: 3, elections: 2, shuns: true}
	shunningInAMove = groupModel{founders: 0b111, fewest: 3, most: 4, entries: 4, shuns: true}
	shrinking       = groupModel{founders: 0b111, fewest: 2, most: 2, entries: 5, elections: 1}
)

func TestOneLostDiskIsSafeWhileTheVotersChange(t *testing.T) {
	tier.Long(t)
	const lateWrite, lostEntry = "a deposed leader's write lands", "the leader crashes and loses an entry"
	for name, c := range map[string]struct {
		groupModel
		events []string
	}{
		"a move and an election":   {oneMove, []string{"a promotion", "a removal", lateWrite, lostEntry}},
		"shunning and elections":   {shunningAlone, []string{excusal, lostEntry}},
		"shunning and a move":      {shunningInAMove, []string{excusal, "a removal"}},
		"two moves":                {twoMoves, []string{"a promotion", "a removal"}},
		"from one voter to three":  {growing, []string{"a promotion", lateWrite, lostEntry}},
		"from three voters to two": {shrinking, []string{"a removal", lateWrite, lostEntry}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.explore().ExpectSafe(t, c.events...)
		})
	}
}

func TestEachPartOfTheVoterRuleIsNeeded(t *testing.T) {
	tier.Long(t)
	for name, c := range map[string]struct {
		groupModel
		without func(*groupModel)
		broken  string
	}{
		"the record before the change":       {oneMove, func(m *groupModel) { m.noRecord = true }, candidateUnheard},
		"the third voter's word":             {shunningAlone, func(m *groupModel) { m.noVouching = true }, termTooLow},
		"dropping a shunned peer's messages": {shunningAlone, func(m *groupModel) { m.noDropping = true }, minLogTooLow},
		"the barrier":                        {oneMove, func(m *groupModel) { m.noBarrier = true }, candidateUnheard},
		"the record's version":               {oneMove, func(m *groupModel) { m.noVersion = true }, candidateUnheard},
		"the leader's own write":             {oneMove, func(m *groupModel) { m.noOwnWrite = true }, candidateUnheard},
		"the wait for recovered peers":       {oneMove, func(m *groupModel) { m.anyResponse = true }, minLogTooLow},
		"a learner's wait for the commit":    {growing, func(m *groupModel) { m.earlyPromotion = true }, minLogTooLow},
		"a learner's silence about its tail": {oneMove, func(m *groupModel) { m.wholeLogs = true }, minLogUnreachable},
		"a removal kept from the leaver":     {shrinking, func(m *groupModel) { m.earlyRemoval = true }, minLogTooLow},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.without(&c.groupModel)
			c.explore().ExpectBroken(t, c.broken)
		})
	}
}
