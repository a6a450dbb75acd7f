package undo

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// Cluster time skips ahead by seconds when most nodes restart at once. When all do, a switch makes that two hours.
func TestAMomentStaysTheSameWhenClusterTimeSkips(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Flags: []string{"--retention", "1h"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, cents int); INSERT INTO orders VALUES (1, 100)")
	moments := map[string]string{}
	for round := range 2 {
		conn.Do("SELECT pg_sleep(1)")
		moments[conn.Text("SELECT now()::text")] = conn.Text("SELECT cents FROM orders")
		conn.Do("SELECT pg_sleep(1)")
		conn.Do("UPDATE orders SET cents = cents - 1")

		var crashed []*testcluster.Node
		for _, n := range c.Nodes {
			if round == 1 || n.Metric(`ledgerline_role{role="timekeeper"}`) == 0 {
				crashed = append(crashed, n)
			}
		}
		for _, n := range crashed {
			n.Kill()
		}
		for _, n := range crashed {
			n.StartWith("clock.wall-ahead")
		}
		for _, n := range crashed {
			n.AwaitReady()
		}
		conn = crashed[0].Connect()
		for at, cents := range moments {
			conn.Do(fmt.Sprintf("SELECT ledgerline.copy_as_of('orders', '%s', 'then1')", at))
			conn.Do(fmt.Sprintf("SELECT ledgerline.copy_at('orders', ledgerline.timestamp_at('%s'), 'then2')", at))
			expect(t, conn, "SELECT a.cents, b.cents FROM then1 a, then2 b", cents+"|"+cents)
			conn.Do("DROP TABLE then1, then2")
		}
	}
	expect(t, conn, "SELECT ledgerline.snapshot() / 1e9 - extract(epoch FROM now()) > 3600", "t")
	expect(t, conn, "SELECT max(finished_at) < clock_timestamp() + '1 min' FROM ledgerline.jobs", "t")
}
