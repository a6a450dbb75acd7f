//go:build !race

package replica

import (
	"math/bits"
	"testing"

	"ledgerline/internal/explore"
	"ledgerline/internal/transport"
)

// The model is of a shard's history: who has logged what, and knows what to be
// committed, as the members change. In every state of it, each node comes back with
// each older disk, and each set of its peers answers. The shipped hearing judges.
// Terms and elections are left to Raft, and the leader is anybody. So there is one
// log, and an entry is committed in the step that makes it.

const (
	modelNodes   = 4
	modelEntries = 7

	floorTooLow   = "a replica starts with a floor below a committed entry that it acknowledged"
	voterNotHeard = "a voter starts without the report of another, who may be leading"
)

// A nodeSet has a bit for each node, from node 1 up.
type nodeSet uint8

func (s nodeSet) has(node int) bool { return s&(1<<node) != 0 }
func (s nodeSet) size() int         { return bits.OnesCount8(uint8(s)) }

var listOf = func() (lists [1 << modelNodes][]transport.NodeID) {
	for set := range lists {
		for node := range modelNodes {
			if nodeSet(set).has(node) {
				lists[set] = append(lists[set], transport.NodeID(node+1))
			}
		}
	}
	return lists
}()

// A modelDisk has indexes into the one log.
type modelDisk struct{ end, commit, parted uint8 }

type history struct {
	voters       [modelEntries + 1]nodeSet // after each entry; the first is the founding
	end          uint8
	disks        [modelNodes]modelDisk
	acknowledged [modelNodes]uint8
	wanted       nodeSet
	leaving      nodeSet
	goal         nodeSet // the leader's, which is wanted unless its map is stale
	removed      nodeSet
	moves        uint8
	written      bool
}

type moves struct {
	founders nodeSet
	// What may go wrong besides.
	staleMaps   bool // a leader moves the shard where the map does not say
	lostLeavers bool // a node that has left loses its disk, or is removed
	// The parts of the rule to do without.
	noNotes, noLeaving, noLogged bool
}

func (m moves) explore() explore.Result {
	s := history{end: 1, wanted: m.founders, goal: m.founders}
	s.voters[1] = m.founders
	for _, node := range listOf[m.founders] {
		s.disks[node-1] = modelDisk{end: 1, commit: 1}
	}
	return explore.All(m, s)
}

func (m moves) Next(s history, visit func(string, history)) {
	m.editMap(s, visit)
	s.lead(visit)
	for node := range modelNodes {
		next, disk, name := s, s.disks[node], string(rune('1'+node))
		switch {
		case (s.voters[s.end] | s.goal).has(node):
		case disk.end > 0:
			if next.disks[node] = (modelDisk{parted: s.end}); m.noNotes {
				next.disks[node].parted = 0
			}
			visit(name+" is erased", next)
		case disk.parted > 0 && m.lostLeavers:
			next.disks[node] = modelDisk{}
			visit(name+" loses its disk", next)
			if next.removed |= 1 << node; !(s.wanted | s.leaving).has(node) {
				visit(name+" is removed", next)
			}
		}
	}
}

// editMap starts a move, whether or not the last has ended. Nodes that have never had
// a replica are alike, and so are the founders at first.
func (m moves) editMap(s history, visit func(string, history)) {
	if next := s; s.voters[s.end] == s.wanted {
		next.leaving = 0
		visit("the move is seen to have ended", next)
	}
	if s.moves == 2 {
		return
	}
	s.moves++
	to := ^s.goal & (s.goal + 1)
	for _, from := range listOf[s.goal] {
		goal := s.goal | to
		if s.goal.size() == 3 {
			goal &^= 1 << (from - 1)
		}
		if goal&s.removed != 0 || s.moves == 1 && int(from) != s.goal.size() {
			continue
		}
		next := s
		if next.goal = goal; m.staleMaps {
			visit("the leader follows a stale map", next)
			continue
		}
		next.wanted, next.leaving = goal, (s.leaving|s.wanted)&^goal
		visit("the map changes", next)
	}
}

// lead has the next entry reach any nodes that include a majority.
func (s history) lead(visit func(string, history)) {
	before, event := s.voters[s.end], "a write"
	after, needed := before, nodeSet(0)
	switch arriving := s.goal &^ before; {
	case s.end == modelEntries:
		return
	case arriving != 0:
		needed = arriving & -arriving
		after, event = before|needed, "a promotion"
	case before != s.goal:
		leaving := before &^ s.goal
		after, event = before&^(leaving&-leaving), "a removal"
	case s.written || s.end == 1:
		return
	default:
		s.written = true
	}
	for _, node := range listOf[needed] { // a learner is promoted once it has caught up
		s.disks[node-1].end, s.disks[node-1].commit = s.end, s.end
	}
	s.end++
	s.voters[s.end] = after
	for holders := range nodeSet(1 << modelNodes) {
		if holders&^(before|needed) != 0 || (holders&before).size() <= before.size()/2 {
			continue
		}
		for _, commit := range []uint8{s.end - 1, s.end} {
			next := s
			for _, node := range listOf[holders] {
				next.disks[node-1].end, next.disks[node-1].commit = s.end, commit
				if before.has(int(node)-1) && before.size() > 1 { // what a lone voter loses is lost
					next.acknowledged[node-1] = s.end
				}
			}
			visit(event, next)
		}
	}
}

func (m moves) report(s *history, disk modelDisk) report {
	at := func(index uint8) appliedState {
		return appliedState{entryID: entryID{uint64(index), min(uint64(index), 1)}, voters: listOf[s.voters[index]]}
	}
	r := report{logEnd: at(disk.end).entryID, members: at(max(disk.commit, disk.parted)), amnesic: disk.end == 0}
	if !m.noLogged {
		r.logged = at(disk.end)
	}
	return r
}

func (m moves) Broken(s history) string {
	h := hearing{mapped: listOf[s.wanted|s.leaving], reports: map[transport.NodeID]report{}}
	if m.noLeaving {
		h.mapped = listOf[s.wanted]
	}
	h.removed = func(node transport.NodeID) bool { return s.removed.has(int(node) - 1) }
	for self := range modelNodes {
		h.self = transport.NodeID(self + 1)
		for heard := range nodeSet(1 << modelNodes) {
			if (heard | s.removed).has(self) || heard&s.removed != 0 {
				continue
			}
			if broken := m.brokenByOldDisk(&s, h, heard); broken != "" {
				return broken
			}
		}
	}
	return ""
}

// brokenByOldDisk gives one node an empty disk, or an old one that passes for current:
// one that is known to be old only waits for more. That node is the one that asks, or
// any, if the one that asks has been erased, and has its note or is wanted again.
func (m moves) brokenByOldDisk(s *history, h hearing, heard nodeSet) string {
	self, suspects := int(h.self)-1, nodeSet(1)<<(h.self-1)
	if s.disks[self].end == 0 && s.acknowledged[self] > 0 && (s.disks[self].parted > 0 || s.wanted.has(self)) {
		suspects |= heard
	}
	for _, suspect := range listOf[suspects] {
		disks := s.disks
		for end := range max(s.acknowledged[suspect-1], s.disks[suspect-1].end) + 1 {
			disks[suspect-1] = modelDisk{end: end, commit: min(end, max(end, 2)-1)}
			clear(h.reports)
			for _, node := range listOf[heard] {
				h.reports[node] = m.report(s, disks[node-1])
			}
			h.own = m.report(s, disks[self])
			if broken := s.judge(h, heard, disks[self].end); broken != "" && len(h.awaited()) == 0 {
				return broken
			}
		}
	}
	return ""
}

// judge returns what would be wrong with starting now.
func (s *history) judge(h hearing, heard nodeSet, end uint8) string {
	self, voters := int(h.self)-1, s.voters[s.end]
	if voters.has(self) && voters&^heard != 1<<self {
		return voterNotHeard
	}
	if _, floor := h.highest(); max(uint8(floor.index), end) < s.acknowledged[self] {
		return floorTooLow
	}
	return ""
}

const three nodeSet = 0b111

func TestAnOldDiskIsSafeThroughTwoMoves(t *testing.T) {
	for name, m := range map[string]moves{
		"nodes that left are lost": {founders: three, lostLeavers: true},
		"maps are stale":           {founders: three, staleMaps: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.explore().ExpectSafe(t, "3 is erased", "4 is erased", "a write")
		})
	}
	moves{founders: 1}.explore().ExpectSafe(t, "a promotion", "a write")
}

func TestEachPartOfTheHearingIsNeeded(t *testing.T) {
	moves{founders: three, staleMaps: true, noNotes: true}.explore().ExpectBroken(t, voterNotHeard)
	moves{founders: three, lostLeavers: true, noLeaving: true}.explore().ExpectBroken(t, voterNotHeard)
	moves{founders: three, noLogged: true}.explore().ExpectBroken(t, voterNotHeard)
}

// This is the assumption in docs/GUARANTEES.md.
func TestAStaleMapCannotStandInForALostNote(t *testing.T) {
	moves{founders: three, staleMaps: true, lostLeavers: true}.explore().ExpectBroken(t, voterNotHeard)
}
