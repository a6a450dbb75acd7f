package sql

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/tier"
)

func TestSerialIDsRiseAcrossNodes(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	conns := []*testcluster.Conn{c.Node(1).Connect(), c.Node(2).Connect(), c.Node(3).Connect()}
	inserts := []string{"VALUES (0)", "VALUES (0), (0), (0)", "SELECT generate_series(1, 100)", "VALUES (0), (0)"}
	// A call is given up if its server is suspected, or outlasts its lease, and its values are then lost. The ids must rise even so.
	const servingLease = 1500 * time.Millisecond
	testcluster.Eventually(t, "a sequence without gaps", func() error {
		conns[0].Do("DROP TABLE IF EXISTS t; CREATE TABLE t (id serial PRIMARY KEY, v int)")
		for i := range 24 {
			began := time.Now()
			if rose := conns[i%3].Rows("INSERT INTO t (v) " + inserts[i%4] + " RETURNING id > (SELECT max(id) FROM t)"); slices.Contains(rose, "f") {
				t.Fatalf("insert %d got an id below an earlier one", i)
			}
			if got := conns[(i+1)%3].Text("SELECT max(id) - count(*), max(id) - (SELECT last_value FROM t_id_seq) FROM t"); got != "0|0" {
				err := fmt.Errorf("after insert %d, the gaps and the distance from last_value are %s", i, got)
				suspects := func(n *testcluster.Node) bool { return n.Metric("ledgerline_transport_suspicions_total") > 0 }
				if time.Since(began) < servingLease && !slices.ContainsFunc(c.Nodes, suspects) {
					t.Fatal(err)
				}
				return err
			}
		}
		return nil
	})

	// A job's values come from the same block, and so do those after a setval on any node.
	conns[1].Do("ALTER TABLE t ADD n serial")
	if got := conns[2].Text("INSERT INTO t DEFAULT VALUES RETURNING n > (SELECT max(n) FROM t)"); got != "t" {
		t.Error("a new row's number is below one that the job gave")
	}
	conns[2].Do("SELECT setval('t_id_seq', 5000)")
	last := int64(5000)
	rises := func(conn *testcluster.Conn, when string) {
		t.Helper()
		var id int64
		testcluster.Eventually(t, "an insert", func() error {
			return conn.QueryRow(t.Context(), "INSERT INTO t DEFAULT VALUES RETURNING id").Scan(&id)
		})
		if id <= last {
			t.Fatalf("%s, the id %d follows %d", when, id, last)
		}
		last = id
	}
	rises(conns[1], "after setval")

	// The server is frozen with its clock, so it wakes with a block, and with a lease that seems to hold.
	server := c.Node(1)
	rises(conns[0], "on the server")
	server.SetFault("clock.stopped", true)
	server.Pause()
	rises(conns[1], "while the server is frozen")
	server.Resume()
	server.SetFault("clock.stopped", false)
	rises(conns[0], "on the server that has woken")
	rises(conns[2], "on a node that still knows the old server")

	c.Node(2).Restart()
	rises(conns[2], "after the new server's restart")
	rises(c.Node(2).Connect(), "on that server")
}

// Under format 5, each node had a block of its own.
func TestSerialIDsRiseOnceEveryNodeIsUpgraded(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: "32c6bd69"})
	c.Node(1).Connect().Do("CREATE TABLE t (id serial PRIMARY KEY)")
	const insert = "INSERT INTO t DEFAULT VALUES RETURNING id > (SELECT max(id) FROM t)"
	for _, n := range slices.Backward(c.Nodes) {
		n.Connect().Do(insert)
	}
	for _, n := range c.Nodes {
		n.Kill()
		n.Upgrade()
		n.Start()
	}
	for _, n := range c.Nodes {
		n.AwaitReady()
	}
	c.AwaitNewest()
	for i := range 9 {
		if got := c.Nodes[i%3].Connect().Text(insert); got != "t" {
			t.Errorf("insert %d got an id below an earlier one", i)
		}
	}
}
