package table

import "time"

// Shards refuse a write that arrives after the end of the schema lease that it carries,
// and renewing the lease does not extend a write in flight. So a commit that takes longer
// than the lease period can succeed only under a longer lease.
const (
	// leaseGrowth is the margin over the time that the last attempt took. It also
	// limits how fast the duration grows, since that time may include a pause.
	leaseGrowth = 4
	// maxLeaseDuration bounds how long a node that dies in a commit can delay index changes.
	maxLeaseDuration = 10 * time.Minute
	// largeCommitBytes is the size from which a commit's own work may explain an overrun.
	largeCommitBytes = 1 << 20
)

// lengthenLease chooses the lease duration for the next attempt, after the last was refused
// for a stale lease. A small commit first tries once more under the node's lease: the
// likely cause is a pause or an election, and the many commits that one delays should not
// all call etcd.
func (c *commit) lengthenLease() {
	c.overruns++
	if c.overruns == 1 && c.buffer.Payload() < largeCommitBytes {
		return
	}
	took := min(time.Since(c.heldSince), max(c.leaseDuration, c.db.leases.Period()))
	c.leaseDuration = min(max(c.leaseDuration, leaseGrowth*took), maxLeaseDuration)
}
