package cost

import (
	"fmt"
	"math"
	"testing"
	"time"

	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/testcluster"
)

// stepCounts are what a schema step costs, each with the most that an idle node spends in a second.
var stepCounts = map[string]float64{
	"grpc_server_started_total":                 20,
	"etcd_network_client_grpc_sent_bytes_total": 4000,
}

const (
	openFiles = "process_open_fds"
	steps     = 20
)

// spentOnSteps returns what some schema steps cost for each node, and how long they took.
func spentOnSteps(t *testing.T, c *testcluster.Cluster) (counts, time.Duration) {
	conn, began := c.Node(1).Connect(), time.Now()
	spent := spentOn(t, c, func() {
		for step := range steps {
			conn.Do(fmt.Sprintf("CREATE TABLE t%d_%d (id int PRIMARY KEY)", began.UnixNano(), step))
		}
	})
	for name := range spent {
		spent[name] /= float64(len(c.Nodes))
	}
	return spent, time.Since(began)
}

// fewestFiles counts, on the node that has fewest, what are mostly connections.
func fewestFiles(t *testing.T, c *testcluster.Cluster) float64 {
	fewest := math.Inf(1)
	for _, n := range c.Nodes {
		metrics, err := scrape.Metrics(t.Context(), n.HTTP)
		if err != nil {
			t.Fatal(err)
		}
		fewest = min(fewest, metrics[openFiles])
	}
	return fewest
}

// Whatever grew as the square of the nodes would be three times as much for each
// node of the larger cluster.
func TestANodeCostsNoMoreInALargerCluster(t *testing.T) {
	t.Parallel()
	var small counts
	var smallFiles float64
	measured := t.Run("5 nodes", func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Nodes: 5, Shards: 5})
		small, _ = spentOnSteps(t, c)
		smallFiles = fewestFiles(t, c)
	})
	if !measured || small == nil {
		return
	}
	t.Run("15 nodes", func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Nodes: 15, Shards: 15})
		testcluster.Eventually(t, "a round that costs each node no more", func() error {
			large, took := spentOnSteps(t, c)
			for name, anyway := range stepCounts {
				if allowed := small[name] + anyway*took.Seconds(); large[name] == 0 || large[name] > allowed {
					return fmt.Errorf("%s rose by %.0f for each node, and by %.0f in the small cluster", name, large[name], small[name])
				}
			}
			return nil
		})
		// A node that spoke to all the others would have ten or twenty more.
		if files := fewestFiles(t, c); files > smallFiles+8 {
			t.Errorf("every node has %.0f files open or more, against %.0f in the small cluster", files, smallFiles)
		}
	})
}

// An idle shard lets its lease lapse. It must take it again for the next request.
func TestAnUnusedShardStopsRenewingAndStillServes(t *testing.T) {
	t.Parallel()
	const (
		shards       = 4
		gcPeriod     = 5 * time.Second
		idleRenewals = "ledgerline_shard_idle_renewals_total"
	)
	c := testcluster.Start(t, testcluster.Options{Shards: shards})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY)")
	conn.Do("INSERT INTO t SELECT generate_series(1, 20)")
	testcluster.Eventually(t, "a lease's span without a renewal", func() error {
		began := time.Now()
		spent := spentOn(t, c, func() { time.Sleep(2 * time.Second) })
		// Each shard logs each move of the GC limits, and on a busy machine no window falls between two.
		moves := math.Ceil(float64(time.Since(began)) / float64(gcPeriod))
		if forLimits := spent[idleRenewals]; spent[renewals] > forLimits || forLimits > moves*shards {
			return fmt.Errorf("%.0f renewals, of which %.0f passed on GC limits", spent[renewals], forLimits)
		}
		return nil
	})
	conn.Do("DELETE FROM t WHERE id > 10")
	if count := conn.Int("SELECT count(*) FROM t"); count != 10 {
		t.Errorf("%d rows are left", count)
	}
}
