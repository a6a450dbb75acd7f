package membership

import (
	"errors"
	"testing"

	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/testcluster"
)

// etcd grows from three voters to four, and commits a table without the member that
// has missed the change. That member and one with an old disk are then a majority
// of the three voters that they know of, though neither has the table.
func TestTrapAnOldDiskElectsNoMemberThatMissedAChangeOfMembers(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Shards: 1})
	leader, forgetful, lagging := c.Node(1), c.Node(2), c.Node(3)
	old := forgetful.CopyDisk()
	makeEtcdLeader(t, c, leader)
	promoting, promoted := leader.Point("member.promoting"), leader.Point("member.promoted")
	promoting.Hold()
	promoted.Hold()
	newcomers := []*testcluster.Node{add(c, leader), add(c, leader)}
	promoting.AwaitHeld()
	lagging.Kill()
	promoting.Release()
	promoted.AwaitHeld()
	l.write(leader)

	// The two hear from all the others before they start, and from none afterwards.
	leader.Pause()
	for _, n := range append(newcomers, forgetful) {
		n.Kill()
	}
	forgetful.RestoreDisk(old)
	stale := []*testcluster.Node{forgetful, lagging}
	for _, n := range stale {
		n.Start()
		testcluster.Eventually(t, "its port to open", func() error {
			_, err := scrape.Metrics(t.Context(), n.HTTP)
			return err
		})
		n.Point("member.starting").Hold()
	}
	leader.Resume()
	for _, n := range newcomers {
		n.Start()
	}
	for _, n := range stale {
		n.Point("member.starting").AwaitHeld()
	}
	current := append(newcomers, leader)
	for _, n := range current {
		n.Pause()
	}
	for _, n := range stale {
		n.Point("member.starting").Release()
	}
	testcluster.Eventually(t, "elections", func() error {
		if forgetful.Metric(etcdLeader)+lagging.Metric(etcdLeader) > 0 {
			t.Error("a member that lacks the table leads etcd")
		} else if forgetful.Point("member.vote-withheld").Hits() < 3 {
			return errors.New("too few were tried")
		}
		return nil
	})

	for _, n := range current {
		n.Resume()
	}
	promoted.Release()
	for _, n := range stale {
		n.AwaitServing()
		l.check(n)
	}
	l.write(forgetful)
}

// Two members that lack a table run, and have heard where the log of the third ends. The third
// has the table, and is kept from starting. Raft alone would elect one of the two, so each
// must refuse its vote to a candidate below its minimum log position.
func TestTrapAKnownMinimumLogPositionRefusesACandidateBelowIt(t *testing.T) {
	t.Parallel()
	c, l := forgetATable(t)
	holder, stale := c.Node(1), c.Nodes[1:]
	holder.Start()
	testcluster.Eventually(t, "its port to open", func() error {
		_, err := scrape.Metrics(t.Context(), holder.HTTP)
		return err
	})
	holder.Point("member.starting").Hold()
	for _, n := range stale {
		n.Start()
	}
	awaitHits := func(n *testcluster.Node, point string, more int) {
		want := n.Point(point).Hits() + more
		testcluster.Eventually(t, point, func() error {
			if stale[0].Metric(etcdLeader)+stale[1].Metric(etcdLeader) > 0 {
				t.Fatal("a member that lacks the table leads etcd")
			}
			if n.Point(point).Hits() < want {
				return errors.New("it was reached too seldom")
			}
			return nil
		})
	}
	holder.Point("member.starting").AwaitHeld()
	for _, n := range stale {
		testcluster.Eventually(t, "a minimum log position", func() error {
			if _, err := scrape.Metrics(t.Context(), n.HTTP); err != nil || n.Point("member.min-log-known").Hits() > 0 {
				return err
			}
			return errors.New("it is not known yet")
		})
	}
	for _, n := range stale {
		awaitHits(n, "member.vote-withheld", 3)
	}

	holder.Point("member.starting").Release()
	for _, n := range c.Nodes {
		n.AwaitReady()
		l.retry(n.Connect(), "SELECT * FROM fragile")
	}
}
