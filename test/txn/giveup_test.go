package txn

import (
	"errors"
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// A migration's commit is given up while its prepare is on its way. That must not land under the next holder of its lock.
func TestACancelledCommitOfDDLKeepsItsAdvisoryLockUntilItCannotLand(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	first, next := c.Node(1).Connect(), c.Node(2).Connect()
	next.Do("CREATE TABLE migrations (version int PRIMARY KEY); INSERT INTO migrations VALUES (1)")
	c.Node(1).SetFault("node.cannot-lead", true)
	testcluster.Eventually(t, "another node to lead", func() error {
		if next.Int("SELECT coalesce(max(leader), 0) FROM ledgerline.shards") < 2 {
			return errors.New("none does")
		}
		return nil
	})
	first.Do("BEGIN; SELECT pg_advisory_xact_lock(7); CREATE TABLE t (id int PRIMARY KEY); INSERT INTO migrations VALUES (2)")

	for _, n := range c.Nodes[1:] {
		n.Point("shard.before-prepare").Hold()
	}
	done := first.Go("COMMIT")
	var leader *testcluster.Node
	testcluster.Eventually(t, "the prepare to arrive", func() error {
		for _, leader = range c.Nodes[1:] {
			if leader.Point("shard.before-prepare").Held() > 0 {
				return nil
			}
		}
		return errors.New("it has not")
	})
	for _, n := range c.Nodes { // the job's objection at the gate is later still
		n.Point("change.table").Hold()
	}
	next.Do(fmt.Sprintf("SELECT pg_cancel_backend(%d)", first.PgConn().PID()))
	next.Do("SELECT pg_advisory_lock(7)")
	t.Log(<-done)
	before := next.Int("SELECT count(*) FROM migrations")

	answered := leader.Point("shard.after-prepare")
	hits := answered.Hits()
	for _, n := range c.Nodes[1:] {
		n.Point("shard.before-prepare").Release()
	}
	answered.AwaitHits(hits + 1)
	for _, n := range c.Nodes {
		n.Point("change.table").Release()
	}
	if after := next.Int("SELECT count(*) FROM migrations"); after != before {
		t.Errorf("the holder of the lock saw %d migrations, and then %d", before, after)
	}
}
