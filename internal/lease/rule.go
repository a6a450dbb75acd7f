// Package lease decides which version of the catalog a node may use. Start
// with rule.go.
//
// A node leases a version until a cluster time, and serves nothing without a
// lease. Three guards keep every write within one version of every other, even
// if a node pauses at the worst moment:
//
//  1. Grant, here. Only the current version can be leased or renewed, and
//     version v+2 is published only when no lease on v is left.
//  2. Deadline, in package shard. A write carries the end of its lease, and the
//     shard refuses to commit it later. A check on the node would not do: a
//     pause can follow any check.
//  3. Fence, in package shard. A write carries its version, and before a job
//     relies on old writers being gone it tells the shards to refuse them. This
//     stops a request that is still on its way when its lease is released.
//
// A read needs no guard at the shard. Its timestamp lies inside the lease that
// it planned under, so its plan is right for that timestamp however long it runs.
package lease

import (
	"ledgerline/internal/clock"
	"ledgerline/internal/transport"
)

// A Record is a lease as etcd holds it.
type Record struct {
	Node    transport.NodeID
	Version uint64
	End     clock.Timestamp
	// OldestSnapshot is at or below every snapshot that the node has open or
	// will take. It rides here so that a dead node stops holding back garbage
	// collection when its lease runs out.
	OldestSnapshot clock.Timestamp
}

// No node knows the time exactly, so each judges a lease by the end of its
// interval that is safe for it. The holder stops early and the others wait late.

// Usable reports whether the holder of a lease may still use it.
func Usable(end clock.Timestamp, now clock.Interval) bool { return now.Latest < end }

// Expired reports whether the others may forget a lease.
func (r Record) Expired(now clock.Interval) bool { return now.Earliest > r.End }

// Delays reports whether r keeps the cluster from having settled on version.
// The next version may be published once no record delays the current one. No
// record can begin to delay it after that, since it is the only one on offer.
func (r Record) Delays(version uint64, now clock.Interval) bool {
	return r.Version < version && !r.Expired(now)
}

// Releasable reports whether a node that has moved on may give a lease back
// early. It must have no commit or plan under way on it, and whatever commits
// next, anywhere, must fall above every timestamp that it read at.
func Releasable(holds int64, lastRead clock.Timestamp, now clock.Interval) bool {
	return holds == 0 && now.Earliest > lastRead
}
