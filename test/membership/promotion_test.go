package membership

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// holdSecondPromotion grows a cluster of one until etcd has two voters, of which the first
// leads, and a learner that it is about to promote.
func holdSecondPromotion(t *testing.T) (c *testcluster.Cluster, l *ledger, voters []*testcluster.Node, learner *testcluster.Node) {
	c, l = start(t, testcluster.Options{Nodes: 1, Shards: 1})
	founder, second := c.Node(1), c.AddSecond()
	makeEtcdLeader(t, c, founder)
	promoting := founder.Point("member.promoting")
	promoting.Hold()
	learner = add(c, founder)
	promoting.AwaitHeld()
	return c, l, []*testcluster.Node{founder, second}, learner
}

// The trap: both voters' disks show a learner. One of them may have acknowledged its
// promotion just before a crash, and the other may be an old copy. Then the learner
// has the only copy of what it committed with the second.
func TestTrapEtcdsVotersWaitForALearnerThatMayHaveBeenPromoted(t *testing.T) {
	t.Parallel()
	c, l, voters, learner := holdSecondPromotion(t)
	awaitVoters(t, c, voters...)
	l.write(c.Node(1))
	for _, n := range running(c) {
		n.Kill()
	}
	for _, n := range voters {
		n.Start()
	}
	testcluster.Eventually(t, "the voters to wait", func() error {
		if voters[0].Serves() {
			t.Fatal("they went on without the learner")
		}
		if !strings.Contains(voters[0].Log(), "silent=["+learner.Address()+"]") {
			return os.ErrNotExist
		}
		return nil
	})
	learner.Restart()
	l.write(learner)
}

// The trap: a sole voter drops the Raft traffic of a node that is no member, so etcd never tells the learner of its removal.
func TestTrapALearnerThatIsRemovedWhileItStallsIsAddedAgain(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Nodes: 1, Shards: 1})
	founder := c.Node(1)
	second := c.Add(founder)
	awaitStatus := func(text string) {
		testcluster.Eventually(t, "a status with "+text, func() error {
			status, err := second.Request(http.MethodGet, "/etcd/status", testcluster.WaitTimeout)
			if err == nil && !strings.Contains(string(status), text) {
				return os.ErrNotExist
			}
			return err
		})
	}
	second.Start()
	awaitStatus(second.Address())
	starting, probing := second.Point("member.starting-learner"), founder.Point("member.probing")
	starting.Hold()
	founder.Argv = append(founder.Argv, "--join", second.Address())
	founder.Restart()
	starting.AwaitHeld()
	probing.Hold()
	starting.Release()
	awaitStatus(`"CaughtUp":true`)

	second.Pause()
	probing.Release()
	awaitLog(t, founder, "does not answer")
	second.Resume()
	second.AwaitReady()
	l.check(second)
}
