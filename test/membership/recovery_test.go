package membership

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// An etcdLog is what a node tells other members about its etcd member's log.
type etcdLog struct {
	Term       uint64
	Membership struct {
		Members []struct {
			Address string
			Learner bool
		}
	}
	Log struct{ Term, Index uint64 }
}

func readEtcdLog(t *testing.T, n *testcluster.Node) (log etcdLog) {
	t.Helper()
	testcluster.Eventually(t, "the state of etcd's log", func() error {
		response, err := http.Get(n.HTTP + "/etcd/log")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(&log)
	})
	return log
}

// The trap: with two voters left, the removed one and the leader may have committed an
// entry that only the leader's disk then has.
func TestTrapADeadEtcdMemberIsRemovedOnlyAfterItsSuccessorVotes(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Shards: 1})
	leader := c.Node(1)
	makeEtcdLeader(t, c, leader)
	successor := add(c, leader)
	removing, promoted := leader.Point("member.removing"), leader.Point("member.promoted")
	removing.Hold()
	c.Node(3).Kill()
	tell(t, leader, "SELECT ledgerline.remove_node(3)")
	removing.AwaitHeld()
	if promoted.Hits() == 0 {
		t.Fatal("etcd is about to have two voters")
	}
	removing.Release()
	awaitVoters(t, c, leader, c.Node(2), successor)
	l.write(successor)
}

// The trap: all crash in the middle of a promotion, and the learner has entries that a
// voter lacks. They may have been committed, and the learner cannot be elected.
func TestTrapALearnerIsNeverAheadOfWhatIsCommitted(t *testing.T) {
	t.Parallel()
	c, l, voters, learner := holdSecondPromotion(t)
	leader, follower := voters[0], voters[1]
	follower.Kill()
	leader.Point("member.promoting").Release()
	testcluster.Eventually(t, "the leader to give up", func() error {
		if leader.Metric(etcdLeader) == 1 {
			return errors.New("it leads")
		}
		return nil
	})
	logged, learned := readEtcdLog(t, leader).Log.Index, readEtcdLog(t, learner).Log.Index
	if learned >= logged {
		t.Errorf("the learner has stored entry %d, and the leader's uncommitted entries end at %d", learned, logged)
	}
	leader.Kill()
	learner.Kill()
	for _, n := range c.Nodes {
		n.Start()
	}
	for _, n := range c.Nodes {
		n.AwaitReady()
	}
	awaitVoters(t, c, c.Nodes...)
	l.write(learner)
}

// The trap: a member that has restarted may have forgotten an election, or a vote. It must not
// follow the leader of any term that began before, nor vote in one. Raft refuses both once the
// member's term is later. Its peers' terms must be too, or a silent leader could add their
// acknowledgments to the ones that the member has forgotten.
func TestTrapARestartedEtcdMemberLeavesEveryEarlierTermBehind(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Nodes: 5, Shards: 1})
	makeEtcdLeader(t, c, c.Node(5))
	earlier := readEtcdLog(t, c.Node(5)).Term + 1 // a candidate may have reached it unheard
	survivors, restarted := c.Nodes[:2], c.Nodes[2:4]
	for _, n := range c.Nodes[2:] {
		n.Kill()
	}
	survivors[0].Pause() // nobody hears from enough others to start until the points are set
	for _, n := range restarted {
		n.Start()
		readEtcdLog(t, n)
		n.Point("member.starting").Hold()
		n.Point("member.min-log-known").Hold()
	}
	survivors[0].Resume()
	var first *testcluster.Node
	testcluster.Eventually(t, "a member to start", func() error {
		i := slices.IndexFunc(restarted, func(n *testcluster.Node) bool { return n.Point("member.starting").Held() > 0 })
		if i < 0 {
			return os.ErrNotExist
		}
		first = restarted[i]
		return nil
	})
	first.Point("member.starting").Release()
	first.Point("member.min-log-known").AwaitHeld()
	for _, n := range c.Nodes[:4] {
		testcluster.Eventually(t, "a later term", func() error {
			if term := readEtcdLog(t, n).Term; term <= earlier {
				return fmt.Errorf("node %d is in term %d", n.ID, term)
			}
			return nil
		})
	}
	for _, n := range restarted {
		n.Point("member.starting").Release()
		n.Point("member.min-log-known").Release()
	}
	c.Node(5).Restart()
	l.write(first)
}
