package replication

import (
	"errors"
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/testcluster"
)

// readAfterFreeze cuts a shard's leader off and stops its raw clock, by the given switch, as if its
// machine had been frozen. Another node then updates a row. It returns an error if the old leader,
// which has heard nothing since, still answers with the old value.
func readAfterFreeze(t *testing.T, stopClock string) error {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 3, Shards: 1})
	first := c.Node(1).Connect()
	first.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
	var leader int
	testcluster.Eventually(t, "the shard to have a leader", func() error {
		return first.QueryRow(t.Context(), "SELECT leader FROM ledgerline.shards WHERE leader > 0").Scan(&leader)
	})
	frozen := c.Node(leader)
	reader, writer := frozen.Connect(), c.Node(leader%3+1).Connect()
	const read = "SELECT v FROM t WHERE id = 1"
	reader.Do(read)
	reader.Do("SET statement_timeout = '1s'")

	frozen.SetFault("replica.frozen", true)
	for _, peer := range []int{leader%3 + 1, (leader+1)%3 + 1} {
		frozen.SetFault(fmt.Sprint("cut-from/", peer), true)
		frozen.SetFault(fmt.Sprint("cut-to/", peer), true)
	}
	frozen.SetFault(stopClock, true)
	frozen.SetFault("cut-etcd", true)
	testcluster.Eventually(t, "an update without the frozen node", func() error { return writer.Try("UPDATE t SET v = 1 WHERE id = 1") })

	if rows, err := reader.TryRows(read); err == nil && rows[0] == "0" {
		return errors.New("a read that began after the update shows the old value")
	}
	return nil
}

func TestASuspendedLeaderServesNoStaleRead(t *testing.T) {
	if err := readAfterFreeze(t, "clock.suspended"); err != nil {
		t.Error(err)
	}
}

func TestALeaderWhoseClocksAllStoppedServesNoStaleRead(t *testing.T) {
	if err := readAfterFreeze(t, "clock.stopped"); err != nil {
		t.Error(err)
	}
}

// A gateway wakes in the past, and gets a read before it has heard from anyone. The leader that it then
// reaches is healthy, and would serve any old timestamp.
func TestAGatewayWhoseClocksAllStoppedTakesNoStaleSnapshot(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 3, Shards: 1})
	first := c.Node(1).Connect()
	first.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
	var leader int
	testcluster.Eventually(t, "the shard to have a leader", func() error {
		return first.QueryRow(t.Context(), "SELECT leader FROM ledgerline.shards WHERE leader > 0").Scan(&leader)
	})
	frozen := c.Node(leader%3 + 1)
	reader, catalogReader, writer := frozen.Connect(), frozen.Connect(), c.Node(leader).Connect()
	const read, readCatalog = "SELECT 1 / v FROM t WHERE id = 1", "SELECT count(*) FROM pg_tables"
	reader.Fails(pgerr.DivisionByZero, read)
	catalogReader.Do(readCatalog)
	catalogReader.Do("SET statement_timeout = '1s'")
	freeze := func(on bool) {
		for _, peer := range []int{leader, (leader+1)%3 + 1} {
			frozen.SetFault(fmt.Sprint("cut-from/", peer), on)
			frozen.SetFault(fmt.Sprint("cut-to/", peer), on)
		}
		frozen.SetFault("clock.stopped", on)
		frozen.SetFault("cut-etcd", on)
	}
	freeze(true)
	testcluster.Eventually(t, "an update without the frozen node", func() error { return writer.Try("UPDATE t SET v = 1 WHERE id = 1") })
	if catalogReader.Try(readCatalog) == nil {
		t.Error("the node has read its catalog, though it cannot know that it still has a lease")
	}

	begun := func() int { return frozen.Point("table.statement").Hits() + frozen.Point("lease.unconfirmed").Hits() }
	before := begun()
	result := reader.Go(read)
	testcluster.Eventually(t, "the read to begin", func() error {
		if begun() == before && len(result) == 0 {
			return errors.New("not yet")
		}
		return nil
	})
	freeze(false)
	if err := <-result; err != nil && testcluster.Code(err) != pgerr.CannotConnectNow {
		t.Errorf("a read that began after the update: %v", err)
	}
	testcluster.Eventually(t, "the node to serve again", func() error { return reader.Try(read) })
}

// With etcd to confirm its schema, the last node that is left still shows an operator what has happened.
func TestANodeThatReachesOnlyEtcdServesSystemViews(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Flags: []string{"--etcd", "http://" + controltest.Start(t).Address}})
	c.Node(2).Kill()
	c.Node(3).Kill()
	conn := c.Node(1).Connect()
	testcluster.Eventually(t, "a list of the nodes", func() error { return conn.Try("SELECT * FROM ledgerline.nodes") })
}
