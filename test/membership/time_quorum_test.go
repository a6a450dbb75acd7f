package membership

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// The third node votes in etcd and has its replicas, but the time quorum is still the other two.
func TestATimeQuorumOfTwoTakesInTheThirdNodeAfterALoss(t *testing.T) {
	for lost := 1; lost <= 2; lost++ {
		t.Run(fmt.Sprint("node ", lost), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
			c.Node(1).Connect().Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
			c.AddSecond()
			awaitVoters(t, c, c.Nodes...)
			for _, n := range c.Nodes {
				n.Point("clock.following").Hold()
			}
			add(c, c.Node(1)).Point("clock.following").Hold()
			for _, n := range c.Nodes {
				testcluster.Eventually(t, "three voters", func() error { return knowsVoters(n, c.Nodes...) })
			}
			awaitCopies(t, c)
			conn := c.Node(3).Connect()
			c.Node(lost).Kill()
			for _, n := range running(c) {
				n.Point("clock.following").Release()
			}
			testcluster.Eventually(t, "a write", func() error { return conn.Try("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING") })
			if rows := conn.Int("SELECT count(*) FROM t"); rows != 2 {
				t.Errorf("the table has %d rows", rows)
			}
		})
	}
}

func TestKnownBugTheTimeQuorumTakesInASecondNodeLate(t *testing.T) {
	t.Parallel()
	const late = "clock.keep-members"
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Faults: []string{late}})
	founder := c.Node(1)
	founder.Connect().Do("CREATE TABLE t (id int PRIMARY KEY)")
	testcluster.Eventually(t, "a time quorum that is recorded", func() error {
		if founder.Metric("ledgerline_clock_epoch") == 0 {
			return errors.New("there is none")
		}
		return nil
	})
	addLate := func() *testcluster.Node { // from its start, as it may become the timekeeper at once
		n := c.Add(founder)
		n.Argv = slices.Concat([]string{"/usr/bin/env", fault.Variable + "=" + late}, n.Argv)
		n.Start()
		return n
	}
	second := addLate()
	founder.Argv = append(founder.Argv, "--join", second.Address())
	founder.Restart()
	second.AwaitReady()
	addLate().AwaitReady()
	for _, n := range c.Nodes {
		testcluster.Eventually(t, "three voters", func() error { return knowsVoters(n, c.Nodes...) })
	}
	awaitCopies(t, c)
	conn := second.Connect()
	founder.Kill()
	for _, n := range running(c) {
		n.SetFault(late, false)
	}
	err := conn.Try("SELECT count(*) FROM t")
	if err != nil && testcluster.Code(err) != pgerr.CannotConnectNow {
		t.Fatal(err)
	}
	knownbug.Expect(t, err)
}
