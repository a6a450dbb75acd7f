package balance

import (
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/testcluster"
	"ledgerline/internal/testcluster/traffic"
)

const (
	rows         = 600
	movesForLoad = "ledgerline_replica_moves_for_load_total"
)

// The machine's real load is anyone's guess, so the nodes are told theirs.
func TestABusyNodeLendsALeadAndGetsItBack(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 3, Faults: []string{"node.idle", "replica.patient"}})
	conn, busy := c.Node(2).Connect(), c.Node(1)
	traffic.Load(conn, rows)
	awaitLeaders := func(what string, want func(leaders []string) bool) {
		testcluster.Eventually(t, what, func() error {
			for id := range 30 { // so that even on a slow machine the leads are worth moving
				_ = conn.Try("SELECT * FROM orders WHERE id = $1", id)
			}
			if leaders := conn.Rows("SELECT leader FROM ledgerline.shards ORDER BY id"); !want(leaders) {
				return fmt.Errorf("the leaders are %v", leaders)
			}
			return nil
		})
	}
	atHome := func(leaders []string) bool { return slices.Equal(leaders, []string{"1", "2", "3"}) }
	awaitLeaders("every lead at home", atHome)
	load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes})

	// A borrower that is starved of time for a while gives the lead up for that.
	const maxLoans = 4
	for loans := 0; c.Node(2).Metric(movesForLoad)+c.Node(3).Metric(movesForLoad) == 0; loans++ {
		if loans == maxLoans {
			t.Fatal("the borrower gives the lead back without regard to load")
		}
		busy.SetFault("node.busy", true)
		awaitLeaders("a loan", func(leaders []string) bool { return leaders[0] != "1" })
		busy.SetFault("node.busy", false)
		awaitLeaders("its return", atHome)
	}
	load.Stop(conn)
}

// More statements wait for one row than a gateway on two cores lets run at a time.
func TestALineForOneRowHoldsUpNoOther(t *testing.T) {
	const waiters = 300
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Faults: []string{"replica.patient"}})
	holder, neighbour := c.Node(1).Connect(), c.Node(2).Connect()
	traffic.Load(holder, rows)
	holder.Do("CREATE INDEX ON orders (buyer)")
	holder.Do("BEGIN")
	holder.Do("UPDATE orders SET buyer = 0, code = 0 WHERE id = 1")
	var line []<-chan error
	for i := range waiters { // by turns a rewrite, and one that changes an index entry
		line = append(line, c.Node(2).Connect().Go([]string{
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
	for _, done := range line {
		if err := <-done; err != nil {
			t.Error(err)
		}
	}
	if got, want := neighbour.Text("SELECT buyer || ' ' || code FROM orders WHERE id = 1"), fmt.Sprint(waiters/2, waiters/2); got != want {
		t.Errorf("buyer and code are %s, want %s", got, want)
	}
}
