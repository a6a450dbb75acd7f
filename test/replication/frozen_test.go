package replication

import (
	"errors"
	"fmt"
	"testing"

	"ledgerline/internal/tools/knownbug"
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

// The bug shows if the clock is stopped within the 400 ms of the leader's read lease.
func TestKnownBugALeaderWhoseClocksAllStoppedServesAStaleRead(t *testing.T) {
	knownbug.Intermittent(t, readAfterFreeze(t, "clock.stopped"))
}
