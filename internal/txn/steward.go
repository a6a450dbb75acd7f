package txn

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/clock"
	"ledgerline/internal/control"
	"ledgerline/internal/shard"
	"ledgerline/internal/wire"
)

const (
	limitsKey   = "limits"
	stewardRole = "steward"

	// The limits move four times in a retention period, within these bounds.
	// A large cluster spaces the upper one, as each move is news for every node.
	minStewardPeriod, maxStewardPeriod = 100 * time.Millisecond, 5 * time.Second
)

// Steward keeps this node told of what may be collected and forgotten, and
// stands for the role of working that out, until ctx ends. oldestSnapshot
// returns the oldest that is open on any node, or 0.
//
// Nothing depends on the horizon for a right answer. A snapshot that it
// overtakes gets an error.
func (db *DB) Steward(ctx context.Context, plane *control.Plane, oldestSnapshot func(context.Context) (clock.Timestamp, error)) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() {
		plane.Watch(ctx, limitsKey, func(update control.Update) {
			for _, change := range update.Changes {
				var limits shard.Limits
				if wire.Unmarshal(change.Value, &limits) == nil {
					db.host.SetLimits(limits)
					db.horizon.Store(max(db.horizon.Load(), int64(limits.Horizon)))
				}
			}
		})
	})
	retention := plane.Cluster().Retention
	period := min(max(retention/4, minStewardPeriod), plane.Spaced(maxStewardPeriod))
	plane.Lead(ctx, stewardRole, func(ctx context.Context, term control.Term) {
		for control.Sleep(ctx, period) {
			limits, err := db.surveyLimits(ctx, retention, oldestSnapshot)
			if err == nil {
				_, err = plane.Txn(ctx).If(term.Guard()).Then(clientv3.OpPut(limitsKey, string(wire.Marshal(&limits)))).Commit()
			}
			if err != nil && ctx.Err() == nil {
				slog.Warn("cannot advance the horizon", "error", err)
			}
		}
	})
}

func (db *DB) surveyLimits(ctx context.Context, retention time.Duration, oldestSnapshot func(context.Context) (clock.Timestamp, error)) (shard.Limits, error) {
	now, err := db.clock.Now()
	if err != nil {
		return shard.Limits{}, err
	}
	limits := shard.Limits{Horizon: now.Earliest.Add(-retention), Resolved: math.MaxInt64}
	if oldest, err := oldestSnapshot(ctx); err != nil {
		return shard.Limits{}, err
	} else if oldest != 0 {
		limits.Horizon = min(limits.Horizon, oldest)
	}
	ctx, cancel := context.WithTimeout(ctx, maxStewardPeriod)
	defer cancel()
	for _, report := range db.Statuses(ctx) {
		if report == nil { // it may hold a prepare of any age
			limits.Resolved = 0
			break
		}
		limits.Resolved = min(limits.Resolved, report.ResolvedBefore)
	}
	return limits, nil
}

// Horizon returns the time before which snapshots are no longer retained.
func (db *DB) Horizon() clock.Timestamp { return clock.Timestamp(db.horizon.Load()) }
