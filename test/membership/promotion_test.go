package membership

import (
	"os"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// holdSecondPromotion grows a cluster of one until etcd has two voters, of which the first
// leads, and a learner that it is about to promote. Only growth leads to two voters.
func holdSecondPromotion(t *testing.T) (c *testcluster.Cluster, l *ledger, voters []*testcluster.Node, learner *testcluster.Node) {
	c, l = start(t, testcluster.Options{Nodes: 1, Shards: 1})
	founder := c.Node(1)
	promoting, promoted := founder.Point("member.promoting"), founder.Point("member.promoted")
	promoted.Hold()
	second, learner := add(c, founder), add(c, founder)
	promoted.AwaitHeld()
	promoting.Hold()
	promoted.Release()
	promoting.AwaitHeld()
	for _, member := range readEtcdLog(t, founder).Membership.Members {
		if member.Learner && member.Address == second.Address() {
			return c, l, []*testcluster.Node{founder, learner}, second
		}
	}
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
