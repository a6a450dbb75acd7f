// Package lease implements F1's schema leases, which decide which version of the
// catalog a node may use. Start with rule.go.
//
// A node leases a version until a cluster time, and serves nothing without a
// lease. The invariant is that at most two adjacent versions are in use for writes,
// even if a node pauses at the worst moment. Three guards keep it:
//
//  1. Grant, here. Only the current version can be leased or renewed, and
//     version v+2 is published only when no lease on v is left. Each has expired, or
//     its node has released it (release.go).
//  2. Deadline, in package shard. A write carries the end of its lease, and the
//     shard refuses to commit it later. A check on the node would not do: a
//     pause can follow any check.
//  3. Fence, in package shard. A write carries its version, and before a job
//     relies on old writers being gone it tells the shards to refuse them. This
//     stops a request that is still on its way when its lease is released.
//
// The guards do not depend on how long a lease is. A commit that has outlasted
// the node's lease takes a longer one of its own, under the same rule (commit_lease.go).
// The shards hold it to the end of both (shard/nodelease.go).
//
// A read needs no guard at the shard. Its timestamp lies inside the lease that
// it planned under, so its plan is right for that timestamp however long it runs.
package lease

import (
	"ledgerline/internal/base"
	"ledgerline/internal/cluster/clock"
)

// A Record is a lease as etcd holds it.
type Record struct {
	Node    base.NodeID
	Version uint64
	End     base.Timestamp
	// OldestSnapshot is at or below every snapshot that the node has open or will take.
	// It is part of the lease so that a dead node stops holding back garbage collection
	// when its lease expires.
	OldestSnapshot base.Timestamp

	process uint64 // as in its key
}

// The holder judges its lease by the late end of its uncertainty interval. The others wait until the lease's end has
// passed at the time quorum, which puts the holder's next statement beyond it, whatever its clock says.

// Usable reports whether the holder of a lease may still use it.
func Usable(end base.Timestamp, now clock.Interval) bool { return now.Latest < end }

// Expired reports whether the others may forget a lease, given a time that has passed.
func (r Record) Expired(passed base.Timestamp) bool { return r.End <= passed }

// Delays reports whether r is a live lease on something older than version. The cluster
// has settled on the current version, and the next may be published, once no record
// delays it. None can begin to afterwards, since only the current version is granted.
func (r Record) Delays(version uint64, passed base.Timestamp) bool {
	return r.Version < version && !r.Expired(passed)
}

// Releasable reports whether a node that has moved to a newer version may give a lease
// back early. No commit or statement may hold it, and every later commit, on any node,
// must get a timestamp above those that the node read at.
func Releasable(holds int64, lastReadHasPassed bool) bool { return holds == 0 && lastReadHasPassed }
