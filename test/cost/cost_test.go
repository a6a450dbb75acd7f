package cost

import (
	"context"
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/testcluster"
)

const (
	rows = 100

	allMessages = "ledgerline_transport_sent_messages_total"
	allEntries  = "ledgerline_shard_log_entries_total"
	raftFrames  = allMessages + `{method="raft"}`
	raises      = allMessages + `{method="clock.raise"}`
	relayed     = allMessages + `{method="clock.relay"}`
	renewals    = allEntries + `{kind="renewal"}`
	logSyncs    = "ledgerline_raftlog_sync_seconds"
)

// counts are metrics, summed over a cluster's nodes.
type counts map[string]float64

// spentOn returns how much each count rose during work.
func spentOn(t *testing.T, c *testcluster.Cluster, work func()) counts {
	spent := counts{}
	add := func(sign float64) {
		for _, n := range c.Nodes {
			metrics, err := scrape.Metrics(context.Background(), n.HTTP)
			if err != nil {
				t.Fatal(err)
			}
			for name, value := range metrics {
				spent[name] += sign * value
			}
		}
	}
	add(-1)
	work()
	add(+1)
	return spent
}

// calls counts every message between nodes but Raft's, confirmations of the time, and
// those that an idle cluster sends too.
func (c counts) calls() float64 {
	idle := c[allMessages+`{method="clock.probe"}`] + c[allMessages+`{method="shard.report"}`] + c[allMessages+`{method="txn.propose-safe-point"}`]
	return c[allMessages] - c[raftFrames] - c.confirmations() - idle
}

func (c counts) confirmations() float64 { return c[raises] + c[relayed] }

// takesRounds reports whether statements took so many rounds of the time quorum each. Of three nodes a round asks
// one, and more if the answer is late. One more round each would make at least one more message each.
func (c counts) takesRounds(rounds float64) bool { return c.confirmations() < (rounds+1)*rows }

func (c counts) entries() float64 { return c[allEntries] - c[renewals] }

// A change of leader can raise a count, but nothing can lower one. So a single round within
// the bounds shows what a statement costs, and these tests retry until they get one.

func TestAStatementOnOneRowCostsOneCall(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int)")
	for id := range rows {
		conn.Do("INSERT INTO t VALUES ($1, 0)", id)
	}
	used := 0
	for _, statement := range []struct {
		sql             string
		newRows         bool
		entries, rounds float64
	}{
		{sql: "SELECT v FROM t WHERE id = $1"},
		{sql: "UPDATE t SET v = v + 1 WHERE id = $1", entries: rows, rounds: 1},
		{sql: "INSERT INTO t VALUES ($1, 0)", newRows: true, entries: rows, rounds: 1},
	} {
		testcluster.Eventually(t, "one call for each "+statement.sql, func() error {
			first := 0
			if statement.newRows {
				used += rows
				first = used
			}
			spent := spentOn(t, c, func() {
				for id := range rows {
					conn.Do(statement.sql, first+id)
				}
			})
			// A row whose shard this node leads costs no call at all.
			if spent.calls() == 0 || spent.calls() > rows || spent.entries() != statement.entries {
				return fmt.Errorf("%d statements made %v calls and %v log entries", rows, spent.calls(), spent.entries())
			}
			if !spent.takesRounds(statement.rounds) {
				return fmt.Errorf("%d statements asked for the time %v times", rows, spent.confirmations())
			}
			return nil
		})
	}
}

func TestAnUpdateThroughAnIndexLocksItsRowWithoutReadingIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, name int UNIQUE, v int)")
	conn.Do("INSERT INTO t SELECT i, -i, 0 FROM generate_series(1, $1::int) i", rows)
	testcluster.Eventually(t, "locks, and no reads of rows", func() error {
		spent := spentOn(t, c, func() {
			for id := 1; id <= rows; id++ {
				conn.Do("UPDATE t SET v = v + 1 WHERE name = $1", -id)
			}
		})
		if locks, gets := spent[allMessages+`{method="shard.lock"}`], spent[allMessages+`{method="shard.get"}`]; locks == 0 || gets > 0 {
			return fmt.Errorf("%d statements asked for %v locks and %v rows", rows, locks, gets)
		}
		return nil
	})
}

func TestAnIdleClusterSendsRaftFramesByPeer(t *testing.T) {
	t.Parallel()
	const (
		nodes, shards = 3, 192
		// A node sends a peer a frame at each tick, ten a second. By shard, the
		// renewals of leases alone would be 128.
		maxFramesPerSecond = 30
		window             = 2 * time.Second
	)
	c := testcluster.Start(t, testcluster.Options{Nodes: nodes, Shards: shards})
	testcluster.Eventually(t, "few frames", func() error {
		began := time.Now()
		spent := spentOn(t, c, func() { time.Sleep(window) })
		rate := spent[raftFrames] / time.Since(began).Seconds() / (nodes * (nodes - 1))
		t.Logf("%.0f frames a second from each node to each peer, with %v renewals", rate, spent[renewals])
		if spent[renewals] < shards || rate > maxFramesPerSecond {
			return fmt.Errorf("%.0f frames a second, with %v renewals", rate, spent[renewals])
		}
		return nil
	})
}
