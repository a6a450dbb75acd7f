package clock

import (
	"testing"
	"time"

	"ledgerline/internal/base"
)

// check does what a read on one node does, whose shard's leader is another. It reports whether the snapshot stands.
func (s *handSet) check(reader, leader base.NodeID, seen base.Timestamp) (snapshot base.Timestamp, covered bool) {
	c, k := s.clocks[reader], new(Check)
	if !c.BeginCheck(k) {
		s.t.Fatal("no check")
	}
	now, _ := c.Now()
	if k.TakesVoteOf(leader) {
		k.TakeVote(s.clocks[leader].EndVote(s.clocks[leader].BeginVote(), seen))
	}
	covered, err := k.Covers(s.t.Context(), now.Latest)
	if err != nil { // a node that was cut off may still suspect the others
		return s.check(reader, leader, seen)
	}
	return now.Latest, covered
}

func TestACheckPassesNoSnapshotBelowATimeThatHasPassed(t *testing.T) {
	for name, nodes := range map[string]int{"by a vote": 3, "by a round": 5} {
		t.Run(name, func(t *testing.T) {
			s := startHandSet(t, nodes)
			for _, behind := range []base.NodeID{1, 2} { // the one that has missed the raise
				s.network.Isolate(behind, true)
				passed := s.pass(3)
				s.network.Isolate(behind, false)
				s.setBack(time.Minute, 1, 2)
				if snapshot, covered := s.check(1, 2, 0); covered && snapshot <= passed {
					t.Errorf("a snapshot that is %v behind stands", passed.Sub(snapshot))
				}
				if now, _ := s.clocks[1].Now(); now.Latest <= passed {
					t.Errorf("the next snapshot is %v behind", passed.Sub(now.Latest))
				}
			}
		})
	}
}

// Node 3 has had no part in the read, and learns of the version from the reader alone.
func TestAVotePassesTheVersionThatItsReplyShows(t *testing.T) {
	s := startHandSet(t, 3)
	now, _ := s.clocks[2].Now()
	seen := now.Earliest - 1
	if _, covered := s.check(1, 2, seen); !covered || !s.clocks[1].HasPassed(seen) {
		t.Fatalf("covered: %v", covered)
	}
	s.stop(2)
	s.setBack(time.Minute, 3)
	s.awaitConfirmed(seen, 3)
}

func TestASealedMemberDoesNotVote(t *testing.T) {
	s := startHandSet(t, 3)
	s.stop(1, 3) // so that no epoch can follow
	c := s.clocks[2]
	c.answerSeal(t.Context(), 1, &sealRequest{c.view.Load().number, c.register.process})
	if vote := c.EndVote(c.BeginVote(), trueTime()); vote != (Vote{}) {
		t.Errorf("got %+v", vote)
	}
}
