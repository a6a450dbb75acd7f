package cli

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/testcluster"
)

// Both causes show on a machine of any speed. Those that take a rate or a comparison are tested in package vitals.
func TestStatusNamesAHotRowAndANodeThatWasSilent(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Faults: []string{"replica.long-election-timeout"}})
	c.Node(1).Connect().Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (7, 0)")

	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 12 {
		conn := c.Node(2).Connect()
		writers.Go(func() {
			for ctx.Err() == nil { // a failure only leaves the row cooler
				_ = conn.Try("SELECT n FROM t WHERE id = 7 FOR UPDATE; SELECT pg_sleep(0.1)")
			}
		})
	}
	awaitStatus(t, c.Node(1).DSN, 0, "the key (id)=(7) of t is hot", "STATEMENTS/S")
	stop()
	writers.Wait()

	testcluster.Eventually(t, "status to name node 3", func() error {
		c.Node(3).Pause()
		time.Sleep(2 * time.Second)
		c.Node(3).Resume()
		status := admin.Diagnose(t.Context(), []string{c.Node(1).DSN})
		named := slices.ContainsFunc(status.Vitals, func(v admin.Vitals) bool {
			return v.Node == 3 && v.Stalled > 0 && (v.Suspected == "silent node" || v.Suspected == "stalling node")
		})
		if longest := c.Node(3).Metric("ledgerline_longest_stall_seconds"); !named || longest < 1 {
			return fmt.Errorf("its longest stall is %v s, and status has %+v", longest, status.Vitals)
		}
		return nil
	})
}
