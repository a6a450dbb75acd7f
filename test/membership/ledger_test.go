package membership

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const (
	etcdLeader = "etcd_server_is_leader"
	timekeeper = "ledgerline_clock_timekeeper"
)

// A ledger makes tables, each with one row. That takes etcd, the elected owner
// of jobs, the clock and the shards, and leaves something to check afterwards.
type ledger struct {
	t       *testing.T
	entries int
}

// write makes the next table through a node, and retries until that works.
func (l *ledger) write(n *testcluster.Node) {
	l.t.Helper()
	l.entries++
	c := n.Connect()
	l.retry(c, fmt.Sprintf("CREATE TABLE IF NOT EXISTS entry%d (n int PRIMARY KEY)", l.entries))
	l.retry(c, fmt.Sprintf("INSERT INTO entry%d VALUES (%[1]d) ON CONFLICT DO NOTHING", l.entries))
	l.check(n)
}

// check fails unless a node shows all that was written. If time had run
// backwards there, it would not.
func (l *ledger) check(n *testcluster.Node) {
	l.t.Helper()
	c := n.Connect()
	for i := 1; i <= l.entries; i++ {
		var got int
		l.retry(c, fmt.Sprint("SELECT n FROM entry", i), &got)
		if got != i {
			l.t.Fatalf("node %d shows %d in table %d", n.ID, got, i)
		}
	}
}

// checkLacksLastTable checks that a node serves the database as it was before the last write.
func (l *ledger) checkLacksLastTable(n *testcluster.Node) {
	l.t.Helper()
	var tables int
	l.retry(n.Connect(), fmt.Sprintf("SELECT count(*) FROM pg_tables WHERE tablename = 'entry%d'", l.entries), &tables)
	if tables != 0 {
		l.t.Errorf("node %d has a table that none of the running disks can hold", n.ID)
	}
}

// retry runs a statement until it gets an answer other than "not now".
func (l *ledger) retry(c *testcluster.Conn, sql string, results ...any) {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), testcluster.WaitTimeout)
	defer cancel()
	for {
		var err error
		if len(results) == 0 {
			_, err = c.Exec(ctx, sql)
		} else {
			err = c.QueryRow(ctx, sql).Scan(results...)
		}
		if code := testcluster.Code(err); err == nil {
			return
		} else if code != pgerr.CannotConnectNow && code != pgerr.CompletionUnknown {
			l.t.Fatalf("%s: %v", sql, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func start(t *testing.T, options testcluster.Options) (*testcluster.Cluster, *ledger) {
	t.Helper()
	// Each table made after a node has failed waits out that node's lease.
	options.Flags = append(options.Flags, "--lease", "4s")
	c, l := testcluster.Start(t, options), &ledger{t: t}
	l.write(c.Nodes[0])
	return c, l
}

// holder waits for a node at which a metric is 1.
func holder(t *testing.T, nodes []*testcluster.Node, metric string) (found *testcluster.Node) {
	t.Helper()
	testcluster.Eventually(t, metric, func() error {
		for _, found = range nodes {
			if found.Metric(metric) == 1 {
				return nil
			}
		}
		return errors.New("it is 0 everywhere")
	})
	return found
}

// awaitMembers waits until the etcd member of each node has a leader.
func awaitMembers(t *testing.T, nodes []*testcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		holder(t, []*testcluster.Node{n}, "etcd_server_has_leader")
	}
}

// makeEtcdLeader hands the leadership of etcd to a node.
func makeEtcdLeader(t *testing.T, c *testcluster.Cluster, n *testcluster.Node) {
	t.Helper()
	awaitMembers(t, c.Nodes)
	for leader := holder(t, c.Nodes, etcdLeader); leader != n; leader = holder(t, c.Nodes, etcdLeader) {
		if response, err := http.Post(fmt.Sprintf("%s/etcd/transfer-leadership?to=%s", leader.HTTP, n.Address()), "", nil); err == nil {
			response.Body.Close()
		}
	}
}

// after returns the node whose ID follows n's.
func after(c *testcluster.Cluster, n *testcluster.Node) *testcluster.Node {
	return c.Nodes[n.ID%len(c.Nodes)]
}
