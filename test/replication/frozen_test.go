package replication

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/tier"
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

// The snapshot is further ahead of the frozen node's clock than any healthy node's could be.
func TestANodeThatWasFrozenTakesNoSnapshotForOneInTheFuture(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c, frozen := testcluster.Start(t, testcluster.Options{Nodes: 3, Shards: 1}), []int{3}
	exporter, importer := c.Node(1).Connect(), c.Node(3).Connect()
	importer.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL statement_timeout = '1s'")
	cutOff(c, frozen, frozen, true)
	setFault(c, frozen, "clock.stopped", true)
	setFault(c, frozen, "cut-etcd", true)
	time.Sleep(clock.MaxLead + time.Second)
	var snapshot string
	testcluster.Eventually(t, "a snapshot", func() error {
		return exporter.QueryRow(t.Context(), "SELECT pg_export_snapshot()").Scan(&snapshot)
	})
	if err := importer.Try("SET TRANSACTION SNAPSHOT '" + snapshot + "'"); testcluster.Code(err) == pgerr.InvalidParameterValue {
		t.Error(err)
	}
}

// A shard's leader and a gateway wake together, and reach each other and etcd, but no third node.
func TestTwoMachinesThatWereFrozenTogetherServeNoStaleRead(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1, Flags: []string{"--etcd", "http://" + controltest.Start(t).Address}})
	first := c.Node(1).Connect()
	first.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
	var leader int
	var replicas []int
	testcluster.Eventually(t, "the shard to have a leader", func() error {
		return first.QueryRow(t.Context(), "SELECT leader, replicas FROM ledgerline.shards WHERE leader > 0 AND cardinality(replicas) = 3").Scan(&leader, &replicas)
	})
	gateway := 1
	for slices.Contains(replicas, gateway) {
		gateway++
	}
	others := slices.DeleteFunc(replicas, func(id int) bool { return id == leader })
	reader, writer := c.Node(gateway).Connect(), c.Node(others[0]).Connect()
	const read = "SELECT v FROM t WHERE id = 1"
	reader.Do(read)
	reader.Do("SET statement_timeout = '3s'")

	frozen := []int{leader, gateway}
	setFault(c, frozen, "replica.frozen", true)
	cutOff(c, frozen, frozen, true)
	setFault(c, frozen, "clock.stopped", true)
	setFault(c, frozen, "cut-etcd", true)
	testcluster.Eventually(t, "a timekeeper that is not frozen", func() error {
		if !slices.ContainsFunc(others, func(id int) bool { return c.Node(id).Metric("ledgerline_clock_timekeeper") == 1 }) {
			return errors.New("there is none")
		}
		return nil
	})
	writeWhileFrozen(t, c, frozen, func() error { return writer.Try("UPDATE t SET v = 1 WHERE id = 1") })
	setFault(c, frozen, "cut-etcd", false)

	if rows, err := reader.TryRows(read); err == nil && rows[0] == "0" {
		t.Error("a read that began after the update shows the old value")
	}
}

// Three nodes of five wake together. The other two have a majority of the shard, and have gone on.
func TestMostMachinesThatWereFrozenTogetherServeNoStaleRead(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 5, Shards: 2, Flags: []string{"--etcd", "http://" + controltest.Start(t).Address}})
	first := c.Node(1).Connect()
	first.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, 0 FROM generate_series(0, 29) i")
	testcluster.Eventually(t, "the replicas to be spread", func() error {
		return first.QueryRow(t.Context(), "SELECT 1 FROM ledgerline.nodes HAVING max(replicas) - min(replicas) <= 1 AND max(moving) = 0").Scan(new(int))
	})
	var leader int
	var replicas []int
	testcluster.Eventually(t, "a shard to have a leader", func() error {
		return first.QueryRow(t.Context(), "SELECT leader, replicas FROM ledgerline.shards WHERE leader > 0 AND cardinality(replicas) = 3 LIMIT 1").Scan(&leader, &replicas)
	})
	others := slices.DeleteFunc(replicas, func(id int) bool { return id == leader })
	reader, writer := c.Node(leader).Connect(), c.Node(others[0]).Connect()
	writer.Do("SET statement_timeout = '1s'")
	rest := slices.DeleteFunc([]int{1, 2, 3, 4, 5}, func(id int) bool { return id == leader || slices.Contains(others, id) })
	frozen := append([]int{leader}, rest...)
	freezeTogether(c, reader, frozen...)
	row := 0
	writeWhileFrozen(t, c, frozen, func() error {
		row = (row + 1) % 30
		return writer.Try("UPDATE t SET v = 1 WHERE id = $1", row)
	})

	if rows, err := reader.TryRows(fmt.Sprint("SELECT v FROM t WHERE id = ", row)); err == nil && rows[0] == "0" {
		t.Error("a read that began after the update shows the old value")
	}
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

// startWithSpare starts four nodes with one shard, and returns its leader, its followers and the fourth node.
func startWithSpare(t *testing.T) (c *testcluster.Cluster, leader int, followers []int, spare int) {
	t.Parallel()
	c = testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1, Flags: []string{"--etcd", "http://" + controltest.Start(t).Address}})
	first := c.Node(1).Connect()
	first.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
	testcluster.Eventually(t, "the shard to have a leader", func() error {
		return first.QueryRow(t.Context(), "SELECT leader, replicas FROM ledgerline.shards WHERE leader > 0 AND cardinality(replicas) = 3").Scan(&leader, &followers)
	})
	for spare = 1; slices.Contains(followers, spare); {
		spare++
	}
	return c, leader, slices.DeleteFunc(followers, func(id int) bool { return id == leader }), spare
}

func setFault(c *testcluster.Cluster, nodes []int, name string, on bool) {
	for _, id := range nodes {
		c.Node(id).SetFault(name, on)
	}
}

// cutOff lets some nodes reach only a group that they are in, or ends that.
func cutOff(c *testcluster.Cluster, nodes, group []int, on bool) {
	for peer := 1; peer <= len(c.Nodes); peer++ {
		if !slices.Contains(group, peer) {
			setFault(c, nodes, fmt.Sprint("cut-from/", peer), on)
			setFault(c, nodes, fmt.Sprint("cut-to/", peer), on)
		}
	}
}

// freezeTogether stops the clocks of some nodes, and lets them reach only each other.
func freezeTogether(c *testcluster.Cluster, reader *testcluster.Conn, frozen ...int) {
	setFault(c, frozen, "clock.very-wide", true) // or they would notice that their clocks stop one after the other
	reader.Do("SELECT * FROM t")                 // so that the shard has a lease
	reader.Do("SET statement_timeout = '3s'")
	setFault(c, frozen, "replica.frozen", true)
	cutOff(c, frozen, frozen, true)
	setFault(c, frozen, "clock.stopped", true)
	setFault(c, frozen, "cut-etcd", true)
}

// timeMembers returns the members of the time quorum.
func timeMembers(c *testcluster.Cluster) (members []int) {
	for id := 1; id <= len(c.Nodes); id++ {
		if c.Node(id).Metric("ledgerline_clock_member") == 1 {
			members = append(members, id)
		}
	}
	return members
}

// writeWhileFrozen returns once a write has been acknowledged. That must be without the frozen nodes, unless they are most
// of the time quorum. Then the write has longer than a schema lease to succeed without them. If it does not,
// all but the first, the shard's old leader, hear from the others until it has, with their clocks and replicas still stopped.
func writeWhileFrozen(t *testing.T, c *testcluster.Cluster, frozen []int, write func() error) {
	t.Helper()
	members := timeMembers(c)
	if running := slices.DeleteFunc(slices.Clone(members), func(id int) bool { return slices.Contains(frozen, id) }); 2*len(running) <= len(members) {
		reached := make(chan struct{})
		reach := time.AfterFunc(15*time.Second, func() {
			defer close(reached)
			cutOff(c, frozen[1:], frozen, false)
		})
		defer func() {
			if !reach.Stop() {
				<-reached
				cutOff(c, frozen[1:], frozen, true)
			}
		}()
	}
	testcluster.Eventually(t, "a write while some nodes are frozen", write)
}

// The frozen nodes are a majority of the only shard, but the others need no shard to change the catalog.
func TestAFrozenMajorityMissesNoChangeOfTheCatalog(t *testing.T) {
	c, leader, followers, spare := startWithSpare(t)
	reader, writer := c.Node(leader).Connect(), c.Node(spare).Connect()
	freezeTogether(c, reader, leader, followers[0])
	writeWhileFrozen(t, c, []int{leader, followers[0]}, func() error { return writer.Try("CREATE TABLE IF NOT EXISTS u (id int PRIMARY KEY)") })

	if rows, err := reader.TryRows("SELECT count(*) FROM pg_tables WHERE tablename = 'u'"); err == nil && rows[0] == "0" {
		t.Error("a read that began after CREATE TABLE does not show the table")
	}
}

// A gateway has not heard that its replica has moved, so it takes itself and the leader for a majority.
func TestAFrozenGatewayWithAnOldShardMapServesNoStaleRead(t *testing.T) {
	c, leader, followers, spare := startWithSpare(t)
	gateway := followers[0]
	reader, writer := c.Node(gateway).Connect(), c.Node(spare).Connect()
	const read = "SELECT v FROM t WHERE id = 1"
	reader.Do(read)
	c.Node(gateway).SetFault("placement.stale", true)
	writer.Do("SELECT ledgerline.drain_node($1)", gateway)
	testcluster.Eventually(t, "the replica to move", func() error {
		return writer.QueryRow(t.Context(), "SELECT 1 FROM ledgerline.nodes HAVING max(moving) = 0 AND sum(replicas) FILTER (WHERE id = $1) = 0", gateway).Scan(new(int))
	})
	freezeTogether(c, reader, leader, gateway)
	writeWhileFrozen(t, c, []int{leader, gateway}, func() error { return writer.Try("UPDATE t SET v = 1 WHERE id = 1") })

	if rows, err := reader.TryRows(read); err == nil && rows[0] == "0" {
		t.Error("a read that began after the update shows the old value")
	}
}
