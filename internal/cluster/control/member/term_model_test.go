//go:build !race

package member

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/tools/modelcheck"
	"ledgerline/internal/tools/tier"
)

// This model is of elections among five voters, A to E. Either A leads the first term and B
// may stand against it, or there is no leader and both may stand. Every leader logs one entry. A
// request may reach each member at any later time, and its sender keeps counting the answers
// that it has, as after a pause.
//
// At any moment E restarts with an empty disk, and hears from all but one of the others. The
// shipped newTerm, minLog and electsBelow decide what it then does. The membership is fixed;
// quorum_model_test.go changes it.

const (
	termNodes = 5
	forgetful = termNodes - 1
	proposers = 2

	twoLeaders    = "a term has two leaders"
	leaderLacksIt = "a leader lacks an entry that an earlier term committed"
)

type termNode struct {
	term uint16
	vote int8  // 1 + the member for which it has voted in that term
	log  uint8 // a bit for each proposer whose entry it has
}

// A candidacy is one member's attempt to lead, and then its time as leader.
type candidacy struct {
	term        uint16 // 0 if it has not stood
	log         uint8  // as it stood
	votes, acks uint8  // a bit for each member
}

func isMajority(members uint8) bool { return bits.OnesCount8(members) > termNodes/2 }

// count adds a member to a set. All majorities are alike, which keeps the states few.
func count(members uint8, node int) uint8 {
	members |= 1 << node
	if isMajority(members) {
		return 1<<termNodes - 1
	}
	return members
}

type termState struct {
	nodes       [termNodes]termNode
	candidacies [proposers]candidacy

	restarted bool
	newTerm   uint16
	unasked   uint8 // the members whose logs E has yet to hear of
	minLog    position
}

func (s termState) isolated() bool { return s.unasked != 0 }

func (s termState) end(log uint8) (end position) {
	for i, c := range s.candidacies {
		if log>>i&1 == 1 {
			end = position{max(end.Term, uint64(c.term)), end.Index + 1}
		}
	}
	return end
}

func (s *termState) enter(node int, term uint16) {
	if term > s.nodes[node].term {
		s.nodes[node].term, s.nodes[node].vote = term, 0
	}
}

// discovery returns what E has if some members answer now.
func (s termState) discovery(answering uint8) discovery {
	h := discovery{self: status{Address: modelMember(forgetful).Address}}
	for node, n := range s.nodes {
		h.newest.Membership.Members = append(h.newest.Membership.Members, modelMember(node))
		if answering>>node&1 == 1 {
			h.others = append(h.others, status{Address: modelMember(node).Address, Term: uint64(n.term), Log: s.end(n.log)})
		}
	}
	return h
}

type termModel struct {
	led bool // A leads the first term
	// newTerm, if set, replaces the shipped choice.
	newTerm func(discovery) uint64
	// othersKeepTheirTerms lets a member report its log without entering the new term.
	othersKeepTheirTerms bool
}

func (m termModel) Next(s termState, visit func(string, termState)) {
	m.restart(s, visit)
	for i, c := range s.candidacies {
		name := modelMember(i).Address
		if c.term == 0 {
			// It may have heard of E's term.
			for _, heard := range []uint16{0, s.nodes[forgetful].term} {
				next, term := s, max(heard, s.nodes[i].term)+1
				next.nodes[i].term, next.nodes[i].vote = term, int8(i+1)
				next.candidacies[i] = candidacy{term: term, log: s.nodes[i].log, votes: 1 << i}
				visit(fmt.Sprintf("%s stands in term %d", name, term), next)
			}
			continue
		}
		for node, n := range s.nodes {
			if n.term > c.term || s.nodes[i].term != c.term || node == forgetful && s.isolated() {
				continue
			}
			next, end := s, s.end(c.log)
			next.enter(node, c.term)
			request := &raftpb.Message{Type: raftpb.MsgVote.Enum(), LogTerm: &end.Term, Index: &end.Index}
			switch {
			case isMajority(c.votes) && n.log>>i&1 == 1:
			case isMajority(c.votes):
				next.nodes[node].log = c.log | 1<<i
				next.candidacies[i].acks = count(c.acks, node)
				visit(fmt.Sprintf("%s stores the entry of %s", modelMember(node).Address, name), next)
			case node == forgetful && electsBelow(request, s.minLog):
			case next.nodes[node].vote == 0 && end.compare(s.end(n.log)) >= 0:
				next.nodes[node].vote = int8(i + 1)
				next.candidacies[i].votes = count(c.votes, node)
				visit(fmt.Sprintf("%s votes for %s", modelMember(node).Address, name), next)
			}
		}
	}
}

func (m termModel) restart(s termState, visit func(string, termState)) {
	for node := range forgetful {
		next := s
		switch {
		case !s.restarted:
			next.restarted, next.nodes[forgetful], next.unasked = true, termNode{}, (1<<forgetful-1)&^(1<<node)
			next.newTerm = uint16(s.discovery(next.unasked).newTerm())
			if m.newTerm != nil {
				next.newTerm = uint16(m.newTerm(s.discovery(next.unasked)))
			}
			next.enter(forgetful, next.newTerm)
			visit("E restarts, and chooses a term without hearing from "+modelMember(node).Address, next)
		case s.unasked>>node&1 == 1:
			if !m.othersKeepTheirTerms {
				next.enter(node, s.newTerm)
			}
			next.unasked &^= 1 << node
			reported, _ := s.discovery(1 << node).minLog(false)
			next.minLog = slices.MaxFunc([]position{s.minLog, reported}, position.compare)
			visit(modelMember(node).Address+" reports its log", next)
		}
	}
}

func (termModel) Broken(s termState) string {
	for i, earlier := range s.candidacies {
		for j, later := range s.candidacies {
			switch {
			case i == j || !isMajority(earlier.votes) || !isMajority(later.votes):
			case earlier.term == later.term:
				return twoLeaders
			case earlier.term < later.term && isMajority(earlier.acks) && later.log>>i&1 == 0:
				return leaderLacksIt
			}
		}
	}
	return ""
}

func (m termModel) explore() modelcheck.Result {
	var first termState
	for node := range first.nodes {
		first.nodes[node] = termNode{term: 1, vote: 1}
	}
	if m.led {
		first.candidacies[0] = candidacy{term: 1, votes: 1<<termNodes - 1}
	}
	return modelcheck.All(m, first)
}

func TestModelANewTermVoidsWhatAMemberHasForgotten(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, led := range []bool{true, false} {
		termModel{led: led}.explore().ExpectSafe(t, "B stands in term 1002", "E stores the entry of B", "A reports its log")
	}
}

func TestModelEachPartOfTheNewTermIsNeeded(t *testing.T) {
	none := func(discovery) uint64 { return 0 }
	highest := func(h discovery) uint64 { return h.newTerm() - termMargin }
	for name, c := range map[string]struct {
		model  termModel
		broken string
	}{
		"no new term: it follows a deposed leader":                       {termModel{led: true, newTerm: none}, leaderLacksIt},
		"the highest term that it hears of: it votes twice":              {termModel{newTerm: highest}, twoLeaders},
		"the others keep their terms: a forgotten acknowledgment counts": {termModel{led: true, othersKeepTheirTerms: true}, leaderLacksIt},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.model.explore().ExpectBroken(t, c.broken)
		})
	}
}
