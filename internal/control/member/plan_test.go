package member

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// scene reads one word for each node, such as "a1v": its zone, its name, and any of
// v for a voter, d if it is down, and l if it is leaving. The first leads.
func scene(words string) situation {
	s := situation{up: map[string]bool{}, caughtUp: true}
	for word := range strings.FieldsSeq(words) {
		n := Node{Zone: word[:1], Address: word[1:2], Live: !strings.Contains(word[2:], "d"), Leaving: strings.Contains(word[2:], "l")}
		s.nodes, s.up[n.Address] = append(s.nodes, n), n.Live
		if strings.Contains(word[2:], "v") {
			s.roster.Seats = append(s.roster.Seats, seat{Address: n.Address})
		}
	}
	s.leader = s.nodes[0].Address
	return s
}

// play makes every move, and returns them.
func play(s *situation, after func()) (moves []string) {
	for len(moves) < 20 {
		next := s.next()
		i := slices.Index(s.roster.Seats, next.seat)
		switch next.action {
		case stay:
			return moves
		case enlist:
			s.roster.Seats = append(s.roster.Seats, next.seat)
		case promote:
			s.roster.Seats[i].Learner = false
		case dismiss:
			s.roster.Seats = slices.Delete(s.roster.Seats, i, i+1)
		}
		moves = append(moves, string(" ?+-"[next.action])+next.seat.Address)
		after()
	}
	return moves
}

func TestMoves(t *testing.T) {
	for name, c := range map[string]struct{ scene, want string }{
		"two nodes keep one member":          {"a1v a2", ""},
		"three grow to three":                {"a1v a2 a3", "?2 +2 ?3 +3"},
		"four stay at three":                 {"a1v a2v a3v a4", ""},
		"five grow to five":                  {"a1v a2v a3v a4 a5", "?4 +4 ?5 +5"},
		"but not while one is down":          {"a1v a2v a3vd a4 a5", "?4"},
		"a restart changes nothing":          {"a1v a2v a3vd a4", ""},
		"the dead go before their successor": {"a1v a2v a3vdl a4", "?4 -3 +4"},
		"the drained after":                  {"a1v a2v a3vl a4", "?4 +4 -3"},
		"the lost zone is preferred":         {"a1v b2v c3vdl a4d a5dl b6l c7", "?7 -3 +7"},
		"of equals, the emptiest zone":       {"a1v a2v b3v b4v c5vdl a6 b7 c8", "?8 -5 +8"},
		"with no successor three stay three": {"a1v a2v a3vdl", ""},
		"and five become three":              {"a1v b2v b3v c4v c5vdl", "-5 -2"},
	} {
		s := scene(c.scene)
		if got := strings.Join(play(&s, func() {}), " "); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// This tries every state of up to six nodes in which etcd has a leader.
func TestNoMoveRisksTheMajority(t *testing.T) {
	states := []string{"", "d", "l", "v", "vd", "vl", "vdl"}
	var try func(words string, count int)
	try = func(words string, count int) {
		for _, state := range states {
			if count < 6 {
				try(fmt.Sprintf("%s a%d%s", words, count+1, state), count+1)
			}
		}
		s := scene(words)
		spare := func() int { // how many more may fail
			voters := s.roster.voters()
			return len(slices.DeleteFunc(slices.Clone(voters), s.down)) - len(voters)/2 - 1
		}
		least, several := min(spare(), 1), len(s.roster.voters()) > 1
		if least < 0 {
			return
		}
		if settled, next := s.settled(), s.next(); settled != (next.action == stay) {
			t.Errorf("%s: settled is %v, and the next move %v", words, settled, next)
		}
		moves := play(&s, func() {
			if spare() < least || several && len(s.roster.voters()) == 1 {
				t.Errorf("%s: on the way, the seats are %v", words, s.roster.Seats)
			}
		})
		if len(moves) == 20 {
			t.Errorf("%s: the moves never end: %v", words, moves)
		}
	}
	try("a1v", 1)
	try("a1vl", 1)
}
