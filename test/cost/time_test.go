package cost

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/tier"
)

const (
	answeredCalls  = "ledgerline_transport_sent_replies_total"
	answeredProbes = "ledgerline_clock_answered_probes_total"
)

// One read at a time shares no round, so this is the most that one costs: its own call, one to each of three
// members, and one to a relay. A round calls no node twice, so the busiest answers the reads' calls, and one more for each.
func TestAReadByKeyMakesFewCallsInAClusterOfAnySize(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, size := range []struct {
		nodes  int
		relays bool
		calls  float64
	}{{3, false, 1.2}, {9, false, 4.2}, {20, true, 5.2}} {
		t.Run(fmt.Sprint(size.nodes, " nodes"), func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Nodes: size.nodes, Shards: size.nodes})
			for _, n := range c.Nodes {
				n.SetFault("clock.relays", size.relays)
			}
			conn := c.Node(size.nodes).Connect()
			conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int)")
			conn.Do("INSERT INTO t SELECT i, 0 FROM generate_series(0, $1::int) i", rows)
			testcluster.Eventually(t, "few calls", func() error {
				before := answeredByNode(t, c)
				spent := spentOn(t, c, func() {
					for id := range rows {
						conn.Do("SELECT v FROM t WHERE id = $1", id)
					}
				})
				busiest := 0.0
				for i, after := range answeredByNode(t, c) {
					busiest = max(busiest, (after-before[i])/rows)
				}
				calls := (spent.calls() + spent.confirmations()) / rows
				if calls > size.calls || busiest == 0 || busiest > 2 || size.relays != (spent[relayed] > 0) {
					return fmt.Errorf("a read made %.2f calls, %.2f to a relay, and the busiest node answered %.2f", calls, spent[relayed]/rows, busiest)
				}
				return nil
			})
		})
	}
}

func answeredByNode(t *testing.T, c *testcluster.Cluster) (answered []float64) {
	for _, n := range c.Nodes {
		metrics, err := scrape.Metrics(t.Context(), n.HTTP)
		if err != nil {
			t.Fatal(err)
		}
		answered = append(answered, metrics[answeredCalls]-metrics[answeredProbes]) // an idle cluster has probes too
	}
	return answered
}
