package balance

import (
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

const (
	rows         = 600
	movesForLoad = "ledgerline_replica_load_based_transfers_total"
)

// The machine's real load is unpredictable, so fault switches set the load that each node reports.
func TestABusyNodeTransfersLeadershipAndGetsItBack(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 3, Faults: []string{"node.idle"}})
	conn, busy := c.Node(2).Connect(), c.Node(1)
	traffic.Load(conn, rows)
	awaitLeaders := func(what string, want func(leaders []string) bool) {
		testcluster.Eventually(t, what, func() error {
			for id := range 30 { // so that even on a slow machine the shards have enough load for a leadership transfer
				_ = conn.Try("SELECT * FROM orders WHERE id = $1", id)
			}
			if leaders := conn.Rows("SELECT leader FROM ledgerline.shards ORDER BY id"); !want(leaders) {
				return fmt.Errorf("the leaders are %v", leaders)
			}
			return nil
		})
	}
	allPreferred := func(leaders []string) bool { return slices.Equal(leaders, []string{"1", "2", "3"}) }
	awaitLeaders("every shard at its preferred leader", allPreferred)
	load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes})

	busy.SetFault("node.busy", true)
	awaitLeaders("a load-based transfer", func(leaders []string) bool { return busy.Metric(movesForLoad) > 0 && leaders[0] != "1" })
	busy.SetFault("node.busy", false)
	awaitLeaders("the transfer back", allPreferred)
	load.Stop(conn)
	if c.Node(2).Metric(movesForLoad)+c.Node(3).Metric(movesForLoad) == 0 {
		t.Error("leadership was transferred back without regard to load")
	}
}

// More statements wait for one row than a gateway on two cores lets run at a time.
func TestALockQueueForOneRowHoldsUpNoOther(t *testing.T) {
	const waiters = 300
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	holder, neighbour := c.Node(1).Connect(), c.Node(2).Connect()
	traffic.Load(holder, rows)
	holder.Do("CREATE INDEX ON orders (buyer)")
	holder.Do("BEGIN")
	holder.Do("UPDATE orders SET buyer = 0, code = 0 WHERE id = 1")
	var queue []<-chan error
	for i := range waiters { // alternately a pushed-down update, and one that changes an index entry
		queue = append(queue, c.Node(2).Connect().Go([]string{
			"UPDATE orders SET code = code + 1 WHERE id = 1", "UPDATE orders SET buyer = buyer + 1 WHERE id = 1",
		}[i%2]))
	}
	for id := 2; id < 50; id++ {
		neighbour.Do("UPDATE orders SET buyer = buyer + 1 WHERE id = $1", id)
		if got := neighbour.Int("SELECT code FROM orders WHERE id = 1"); got != 1 {
			t.Fatalf("the locked row has code %d", got)
		}
	}
	holder.Do("COMMIT")
	for _, done := range queue {
		if err := <-done; err != nil {
			t.Error(err)
		}
	}
	if got, want := neighbour.Text("SELECT buyer || ' ' || code FROM orders WHERE id = 1"), fmt.Sprint(waiters/2, waiters/2); got != want {
		t.Errorf("buyer and code are %s, want %s", got, want)
	}
}
