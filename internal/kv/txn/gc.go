package txn

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/shard"
)

const (
	limitsKey         = "limits"
	gcCoordinatorRole = "gc-coordinator"

	// The GC limits advance four times in a retention period, within these bounds. A
	// large cluster stretches the upper one, since etcd sends each update to every node.
	minGCPeriod, maxGCPeriod = 100 * time.Millisecond, 5 * time.Second
)

// RunGCCoordinator follows the cluster's GC limits on this node until ctx ends: the safe
// point for MVCC versions, and the time before which records of attempts may be deleted.
// It also campaigns to be the one node that computes them. oldestSnapshot returns the
// oldest snapshot that is open on any node, or 0.
//
// Correctness does not depend on the safe point being right: a read below it gets an
// error.
func (db *DB) RunGCCoordinator(ctx context.Context, plane *control.Plane, oldestSnapshot func(context.Context) (base.Timestamp, error)) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() {
		plane.Watch(ctx, limitsKey, func(update control.Update) {
			for _, change := range update.Changes {
				var limits shard.GCLimits
				if wire.Unmarshal(change.Value, &limits) == nil {
					db.host.SetGCLimits(limits)
					db.safePoint.Store(max(db.safePoint.Load(), int64(limits.SafePoint)))
					db.resolvedBefore.Store(max(db.resolvedBefore.Load(), int64(limits.ResolvedBefore)))
				}
			}
		})
	})
	retention := plane.Cluster().Retention
	period := min(max(retention/4, minGCPeriod), plane.ScaleInterval(maxGCPeriod))
	plane.Lead(ctx, gcCoordinatorRole, func(ctx context.Context, term control.Term) {
		for async.Sleep(ctx, period) {
			limits, err := db.computeLimits(ctx, plane, oldestSnapshot)
			if err == nil {
				_, err = plane.Txn(ctx).If(term.Guard()).Then(clientv3.OpPut(limitsKey, string(wire.Marshal(&limits)))).Commit()
			}
			if err != nil && ctx.Err() == nil {
				slog.Warn("cannot advance the GC safe point", "error", err)
			}
		}
	})
}

func (db *DB) computeLimits(ctx context.Context, plane *control.Plane, oldestSnapshot func(context.Context) (base.Timestamp, error)) (shard.GCLimits, error) {
	now, err := db.clock.Now()
	if err != nil {
		return shard.GCLimits{}, err
	}
	limits := shard.GCLimits{SafePoint: now.Earliest.Add(-plane.Cluster().Retention), ResolvedBefore: math.MaxInt64}
	if oldest, err := oldestSnapshot(ctx); err != nil {
		return shard.GCLimits{}, err
	} else if oldest != 0 {
		limits.SafePoint = min(limits.SafePoint, oldest)
	}
	// A snapshot is retained while it is still open, so reading in this order cannot miss it.
	retained, err := Retention{db, plane}.read(ctx, now.Earliest)
	if err != nil {
		return shard.GCLimits{}, err
	}
	for snapshot := range retained {
		limits.SafePoint = min(limits.SafePoint, snapshot)
	}
	ctx, cancel := context.WithTimeout(ctx, maxGCPeriod)
	defer cancel()
	for _, report := range db.Statuses(ctx) {
		if report == nil { // it may hold a prepare of any age
			limits.ResolvedBefore = 0
			break
		}
		limits.ResolvedBefore = min(limits.ResolvedBefore, report.ResolvedBefore)
	}
	return limits, nil
}

// SafePoint returns the GC safe point, below which snapshots are no longer retained.
func (db *DB) SafePoint() base.Timestamp { return base.Timestamp(db.safePoint.Load()) }

// ResolvedBefore returns a timestamp such that no shard has, or will accept, an unresolved attempt made before it.
func (db *DB) ResolvedBefore() base.Timestamp { return base.Timestamp(db.resolvedBefore.Load()) }
