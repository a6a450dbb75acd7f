package membership

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// holdAfterPromotion has a fourth node replace the dead third, and holds etcd's leader just after the promotion.
// No other member removes the dead one either, if it is elected meanwhile.
func holdAfterPromotion(t *testing.T) (c *testcluster.Cluster, leader *testcluster.Node) {
	t.Parallel()
	c, _ = start(t, testcluster.Options{Shards: 1})
	add(c, c.Node(1))
	c.Points("member.promoted").Hold()
	c.Points("member.removing-voter").Hold()
	c.Node(3).Kill()
	rest := running(c)
	tell(t, c.Node(1), "SELECT ledgerline.remove_node(3)")
	testcluster.Eventually(t, "the promotion", func() error {
		for _, leader = range rest {
			if leader.Point("member.promoted").Held() > 0 {
				return nil
			}
		}
		return os.ErrNotExist
	})
	return c, leader
}

// A probe of a silent member takes half a second, and no other member may restart in that time.
func TestADeadVoterIsRemovedWithoutAnotherProbe(t *testing.T) {
	c, leader := holdAfterPromotion(t)
	leader.Point("member.probing").Hold()
	for _, n := range running(c) {
		n.Point("member.removing-voter").Release()
		n.Point("member.promoted").Release()
	}
	awaitVoters(t, c, running(c)...)
}

// The restarted voter cannot rule out that it has committed entries with the dead one alone, and forgotten them.
func TestKnownBugAVoterThatRestartsJustAfterAPromotionWaitsForTheDeadOne(t *testing.T) {
	c, leader := holdAfterPromotion(t)
	voter := c.Nodes[slices.IndexFunc(c.Nodes, func(n *testcluster.Node) bool { return n != leader })]
	voter.Kill()
	leader.Kill() // so that it proposes nothing more
	voter.Start()
	leader.Start()
	bug := errors.New("the live members wait for a node that has been removed")
	for deadline := time.Now().Add(8 * time.Second); bug != nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if conn, err := voter.Dial(t.Context()); err == nil {
			bug = conn.Close(t.Context())
		}
	}
	knownbug.Expect(t, bug)
	c.Node(3).Start() // with every node back, no operator is needed
	voter.AwaitServing()
}

// etcd's own start asks for the members, and then each of them for its version, which takes 6 s if one is paused.
// A busy machine may be as slow, so the test counts the questions of the first rejoin, and one fast rejoin will do.
func TestAPausedMemberDoesNotDelayOneThatRejoins(t *testing.T) {
	t.Parallel()
	const limit = 4 * time.Second
	c, l := start(t, testcluster.Options{Nodes: 5, Shards: 1})
	awaitVoters(t, c, c.Nodes...)
	questions := func() (count int) {
		for _, n := range c.Nodes[:3] {
			count += n.Point("member.asked-for-members").Hits()
		}
		return count
	}
	before := questions()
	paused, rejoining := c.Node(5), c.Node(4)
	paused.Pause()
	rejoin := func() time.Duration {
		rejoining.Kill()
		rejoining.Start()
		rejoining.AwaitServing()
		rejoining.Point("member.starting").AwaitHits(1)
		began := time.Now()
		holder(t, []*testcluster.Node{rejoining}, etcdVoter)
		return time.Since(began)
	}
	took := rejoin()
	if asked, starts := questions()-before, rejoining.Point("member.starting").Hits(); asked != 0 || starts != 1 {
		t.Errorf("the member asked for the others %d times, in %d starts", asked, starts)
	}
	testcluster.Eventually(t, "a rejoin that does not wait for the paused member", func() error {
		if took > limit {
			took = rejoin()
		}
		if took > limit {
			return fmt.Errorf("it took %v", took)
		}
		return nil
	})
	l.write(rejoining)
	paused.Resume()
	awaitVoters(t, c, c.Nodes...)
}

// A member that is given its log knows no peer yet that could tell it of its removal. If it ran on, it could never be added again.
func TestAMemberThatIsRemovedWhileItRejoinsCanBeAddedAgain(t *testing.T) {
	t.Parallel()
	c, _ := start(t, testcluster.Options{Nodes: 5, Shards: 1})
	spare := add(c, c.Node(1))
	paused, rejoining := c.Node(5), c.Node(4)
	rejoining.Kill()
	paused.Pause()
	for _, n := range c.Nodes[:3] {
		n.Point("member.transferred").Hold()
	}
	rejoining.Start()
	rejoining.AwaitServing()
	starting := rejoining.Point("member.starting")
	starting.Hold()
	for _, n := range c.Nodes[:3] {
		n.Point("member.transferred").Release()
	}
	starting.AwaitHeld()
	paused.Resume()
	tell(t, c.Node(1), "SELECT ledgerline.drain_node(4)")
	awaitVoters(t, c, c.Node(1), c.Node(2), c.Node(3), paused, spare)
	starting.Release()
	tell(t, c.Node(1), "SELECT ledgerline.undrain_node(4)")
	tell(t, c.Node(1), "SELECT ledgerline.drain_node($1)", spare.ID)
	awaitVoters(t, c, c.Nodes[:5]...)
}
