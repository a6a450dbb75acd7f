package backfill

import (
	"testing"

	"ledgerline/internal/tools/testcluster/traffic"
)

// The last nodes of a phase are polled beside their relays, whether they finish their tasks or lose them.
func TestTheTailOfAPhaseBypassesTheRelays(t *testing.T) {
	c, conn := startLarge(t, 8, 8) // so every node has a relay
	c.setFault("relay.always", true)

	c.hold("backfill.ingested") // such a load is not raced, so the phase must come to its tail
	job := detach(conn)
	last := c.awaitHeld("backfill.ingested")
	before := c.hits("backfill.follow")
	for _, n := range c.Nodes {
		if n != last {
			n.Point("backfill.ingested").Release()
		}
	}
	c.eventually("the last node to be followed", func() bool { return c.hits("backfill.follow") > before })
	c.release("backfill.ingested")
	c.awaitJob(conn, job, "done")
	conn.Do("DROP INDEX by_buyer")

	slow := c.Nodes[4]
	c.hold("backfill.scan")
	loads := slow.Point("backfill.load").Hits()
	job = detach(conn)
	slow.Point("backfill.scan").AwaitHeld()
	for _, n := range c.Nodes {
		if n != slow {
			n.Point("backfill.scan").Release()
		}
	}
	c.awaitJob(conn, job, "done")
	if more := slow.Point("backfill.load").Hits() - loads; more > 0 {
		t.Errorf("the slow node was given %d loads", more)
	}
	slow.Point("backfill.scan").Release()
	traffic.CheckIndex(t, conn, "by_buyer", byBuyer)
	c.auditLeaks()
}
