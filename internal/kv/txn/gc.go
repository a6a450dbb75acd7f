package txn

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/net/transport"
)

var retentionSeconds = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "ledgerline_retention_seconds", Help: "How long old versions of rows, and dropped tables and indexes, are kept."})

const (
	limitsKey         = "limits"
	gcCoordinatorRole = "gc-coordinator"

	// The GC limits advance four times in a retention period, within these bounds. A
	// large cluster stretches the upper one, since etcd sends each update to every node.
	minGCPeriod, maxGCPeriod = 100 * time.Millisecond, 5 * time.Second
)

// An OldestSlot returns the oldest position of a change feed that is to be kept under a policy, or 0.
type OldestSlot func(_ context.Context, now base.Timestamp, _ Policy) (base.Timestamp, error)

// RunGCCoordinator follows the cluster's GC limits on this node until ctx ends: the safe
// point for MVCC versions, and the time before which records of attempts may be deleted.
// It also campaigns to be the one node that computes them. oldestSnapshot returns the
// oldest snapshot that is open on any node, or 0.
//
// Correctness does not depend on the safe point being right: a read below it gets an
// error.
func (db *DB) RunGCCoordinator(ctx context.Context, plane *control.Plane, oldestSnapshot func(context.Context) (base.Timestamp, error), oldestSlot OldestSlot) {
	retention := plane.Cluster().Retention
	retentionSeconds.Set(retention.Seconds())
	proposeMethod.Handle(db.transport, db.answerProposal)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() {
		plane.Watch(ctx, limitsKey, func(update control.Update) {
			for _, change := range update.Changes {
				var limits shard.GCLimits
				if change.Key == periodKey {
					period, _ := strconv.ParseInt(string(change.Value), 10, 64)
					retentionSeconds.Set(time.Duration(period).Seconds())
				} else if change.Key == limitsKey && wire.Unmarshal(change.Value, &limits) == nil && !fault.On("txn.deaf-limits") {
					db.host.SetGCLimits(limits)
					db.safePoint.Store(max(db.safePoint.Load(), int64(limits.SafePoint)))
					db.resolvedBefore.Store(max(db.resolvedBefore.Load(), int64(limits.ResolvedBefore)))
					db.snapshots.decided.Store(change.Revision)
				}
			}
		})
	})
	period := min(max(retention/4, minGCPeriod), plane.ScaleInterval(maxGCPeriod))
	plane.Lead(ctx, gcCoordinatorRole, func(ctx context.Context, term control.Term) {
		proposer := proposer{db: db, plane: plane}
		for async.Sleep(ctx, period) {
			limits, err := db.computeLimits(ctx, plane, oldestSnapshot, oldestSlot)
			if err == nil {
				limits.SafePoint, err = proposer.propose(ctx, limits.SafePoint)
			}
			if err == nil {
				limits.SafePoint, err = Retention{db, plane}.settle(ctx, limits.SafePoint)
			}
			if err == nil {
				fault.Reach("txn.gc-asked")
				_, err = plane.Txn(ctx).If(term.Guard()).Then(clientv3.OpPut(limitsKey, string(wire.Marshal(&limits)))).Commit()
			}
			if err != nil && ctx.Err() == nil {
				slog.Warn("cannot advance the GC safe point", "error", err)
			}
			fault.Reach("txn.gc-published")
		}
	})
}

func (db *DB) computeLimits(ctx context.Context, plane *control.Plane, oldestSnapshot func(context.Context) (base.Timestamp, error), oldestSlot OldestSlot) (shard.GCLimits, error) {
	now, err := db.clock.Now()
	if err != nil {
		return shard.GCLimits{}, err
	}
	policy, err := Retention{db, plane}.Policy(ctx)
	if err != nil {
		return shard.GCLimits{}, err
	}
	limits := shard.GCLimits{SafePoint: policy.From, ResolvedBefore: math.MaxInt64}
	if oldest, err := oldestSnapshot(ctx); err != nil {
		return shard.GCLimits{}, err
	} else if oldest != 0 {
		limits.SafePoint = min(limits.SafePoint, oldest)
	}
	if oldest, err := oldestSlot(ctx, now.Earliest, policy); err != nil {
		return shard.GCLimits{}, err
	} else if oldest != 0 {
		limits.SafePoint = min(limits.SafePoint, oldest)
	}
	// A retained snapshot is imported before it is released, so this must precede the proposal.
	retained, _, err := Retention{db, plane}.read(ctx, now.Earliest)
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

// Vacuum has each replica delete the versions of some indexes that are below its GC safe point, and free their
// space. It passes over a node that cannot be reached.
func (db *DB) Vacuum(ctx context.Context, indexes []base.IndexID) error {
	shards := map[base.NodeID][]base.ShardID{}
	for _, id := range db.Layout().Live() {
		for _, node := range db.Replicas(id) {
			shards[node] = append(shards[node], id)
		}
	}
	var calls errgroup.Group
	for node, ids := range shards {
		calls.Go(func() error {
			_, err := shard.VacuumMethod.Call(ctx, db.transport, node, &shard.VacuumRequest{Shards: ids, Indexes: indexes})
			if errors.Is(err, transport.ErrNotSent) || errors.Is(err, transport.ErrNoHandler) || errors.Is(err, transport.ErrLost) {
				return context.Cause(ctx)
			}
			return err
		})
	}
	return calls.Wait()
}
