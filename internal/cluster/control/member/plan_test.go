package member

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// parseView reads one word for each node, such as "a1v": its zone, its name, and any of
// v for a voter, d if it is down, x if that has lasted, and l if it is leaving. The first leads.
func parseView(words string) clusterView {
	s := clusterView{up: map[string]bool{}, caughtUp: true}
	for word := range strings.FieldsSeq(words) {
		n := Node{Zone: word[:1], Address: word[1:2], Live: !strings.Contains(word[2:], "d"), Leaving: strings.Contains(word[2:], "l")}
		n.absent = strings.Contains(word[2:], "x")
		s.nodes, s.up[n.Address] = append(s.nodes, n), n.Live
		if strings.Contains(word[2:], "v") {
			s.membership.Members = append(s.membership.Members, memberInfo{Address: n.Address})
		}
	}
	s.leader = s.nodes[0].Address
	return s
}

// applyChanges makes every change, and returns them.
func applyChanges(s *clusterView, after func()) (changes []string) {
	for len(changes) < 20 {
		next := s.next()
		i := slices.Index(s.membership.Members, next.member)
		switch next.action {
		case noChange:
			return changes
		case addMember:
			s.membership.Members = append(s.membership.Members, next.member)
		case promoteMember:
			s.membership.Members[i].Learner = false
		case removeMember:
			s.membership.Members = slices.Delete(s.membership.Members, i, i+1)
		}
		changes = append(changes, string(" ?+-"[next.action])+next.member.Address)
		after()
	}
	return changes
}

func TestPlannedChanges(t *testing.T) {
	for name, c := range map[string]struct{ parseView, want string }{
		"two nodes both vote":                {"a1v a2", "?2 +2"},
		"three grow to three":                {"a1v a2 a3", "?2 +2 ?3 +3"},
		"four stay at three":                 {"a1v a2v a3v a4", ""},
		"five grow to five":                  {"a1v a2v a3v a4 a5", "?4 +4 ?5 +5"},
		"but not while one is down":          {"a1v a2v a3vd a4 a5", "?4"},
		"a restart changes nothing":          {"a1v a2v a3vd a4", ""},
		"the dead go after their successor":  {"a1v a2v a3vdl a4", "?4 +4 -3"},
		"and so do the drained":              {"a1v a2v a3vl a4", "?4 +4 -3"},
		"the lost zone is preferred":         {"a1v b2v c3vdl a4d a5dl b6l c7", "?7 +7 -3"},
		"of equals, the emptiest zone":       {"a1v a2v b3v b4v c5vdl a6 b7 c8", "?8 +8 -5"},
		"with no successor three stay three": {"a1v a2v a3vdl", ""},
		"three spread over the zones":        {"a1v a2v b3v c4", "?4 +4 -2"},
		"and so do five":                     {"a1v a2v a3v b4v b5v b6 c7 c8", "?7 +7 -2"},
		"but only while all are up":          {"a1v a2v a3v b4v b5vd c7", ""},
		"a difference of one is even":        {"a1v a2v b3v b4v c5v c6", ""},
		"one absent voter stays":             {"a1v a2v b3v b4v c5vdx a6", ""},
		"of two, one is replaced":            {"a1v a2v b3v c4vdx c5vdx a6 b7", "?7 +7 -4"},
		"if a node is free":                  {"a1v a2v b3v c4vdx c5vdx", ""},
		"and five become three":              {"a1v b2v b3v c4v c5vdl", "-5 -2"},
	} {
		s := parseView(c.parseView)
		if got := strings.Join(applyChanges(&s, func() {}), " "); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// This tries every state of up to six nodes in which etcd has a leader.
func TestNoChangeRisksTheMajority(t *testing.T) {
	for _, zones := range []string{"aaaaaa", "aaabbc"} {
		tryEveryState(t, zones)
	}
}

func tryEveryState(t *testing.T, zones string) {
	states := []string{"", "d", "l", "v", "vd", "vdx", "vl", "vdl"}
	var try func(words string, count int)
	try = func(words string, count int) {
		for _, state := range states {
			if count < 6 {
				try(fmt.Sprintf("%s %c%d%s", words, zones[count], count+1, state), count+1)
			}
		}
		s := parseView(words)
		spare := func() int { // how many more may fail
			voters := s.membership.voters()
			return len(slices.DeleteFunc(slices.Clone(voters), s.down)) - len(voters)/2 - 1
		}
		least, fewestVoters := min(spare(), 1), min(len(s.membership.voters()), 3)
		if least < 0 {
			return
		}
		if settled, next := s.settled(), s.next(); settled != (next.action == noChange) {
			t.Errorf("%s: settled is %v, and the next change %v", words, settled, next)
		}
		changes := applyChanges(&s, func() {
			if spare() < least || len(s.membership.voters()) < fewestVoters {
				t.Errorf("%s: on the way, the members are %v", words, s.membership.Members)
			}
		})
		if len(changes) == 20 {
			t.Errorf("%s: the changes never end: %v", words, changes)
		}
	}
	try("a1v", 1)
	try("a1vl", 1)
}
