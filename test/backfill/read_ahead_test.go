package backfill

import (
	"testing"

	"ledgerline/internal/tools/testcluster/traffic"
)

// Some writes are read ahead during the backfill, and others come after it. One node loses what it holds.
func TestWritesThatWereReadAheadReachTheIndex(t *testing.T) {
	const shards = 6
	c, conn := start(t, shards)
	c.hold("backfill.between-phases")
	c.hold("change.built")
	job := detach(conn)
	victim := c.other(c.awaitHeld("backfill.between-phases"))
	conn = c.other(victim).Connect()
	for _, statement := range []string{"UPDATE orders SET buyer = buyer + 1 WHERE id < 100", "DELETE FROM orders WHERE id BETWEEN 80 AND 150"} {
		conn.Do(statement)
		// The round that is under way may have begun too early, and so may the next, by the clock's uncertainty.
		enough := c.hits("catchup.read-ahead") + 3*shards
		c.eventually("the side logs to be read ahead", func() bool { return c.hits("catchup.read-ahead") >= enough })
	}
	c.release("backfill.between-phases")
	c.awaitHeld("change.built")
	conn.Do("UPDATE orders SET buyer = buyer + 1 WHERE id BETWEEN 50 AND 200")
	if victim.Point("catchup.read-ahead").Hits() > c.hits("catchup.read-ahead")/2 { // it may be the only one that holds any
		victim = c.other(victim)
	}
	victim.Kill()
	c.release("change.built")

	conn = c.other(victim).Connect()
	c.awaitJob(conn, job, "done")
	if c.hits("catchup.held-write") == 0 {
		t.Error("nothing that was read ahead has been used")
	}
	traffic.CheckIndex(t, conn, "by_buyer", byBuyer)
}
