package routines

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestATriggersWritesShareTheFateOfTheirRowWhenANodeDies(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	admin := c.Node(1).Connect()
	admin.Do(counted + "; " + addTrigger + "; " + addTally)
	var ids, commits atomic.Int64
	var stopped atomic.Bool
	var writers sync.WaitGroup
	stop := func() {
		stopped.Store(true)
		writers.Wait()
	}
	defer stop()
	for i := range 6 {
		conn := c.Nodes[i%3].Connect()
		writers.Go(func() {
			for !stopped.Load() && !conn.IsClosed() {
				if conn.Try("INSERT INTO t VALUES ($1, 1), ($1 + 1, 1)", ids.Add(2)) == nil {
					commits.Add(1)
				}
			}
		})
	}
	progress := func() {
		enough := commits.Load() + 30
		testcluster.Eventually(t, "more commits", func() error {
			if commits.Load() < enough {
				return errors.New("too few")
			}
			return nil
		})
	}
	for _, node := range c.Nodes[1:] {
		progress()
		node.Kill()
		progress()
		node.Restart()
	}
	stop()
	gives(t, admin, `SELECT count(*) - (SELECT n FROM total), count(*) - count(DISTINCT t.id), count(*) - count(log.id)
		FROM (SELECT id FROM t WHERE n = 1) t FULL JOIN log USING (id)`, "0|0|0")
	if rows := admin.Int("SELECT count(*) FROM log"); rows < 2*commits.Load() {
		t.Errorf("%d commits have left %d rows", commits.Load(), rows)
	}
}
