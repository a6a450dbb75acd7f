package txn

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
)

const (
	// retainedPrefix is followed by a snapshot. The key's value is the time until which it is retained.
	retainedPrefix = "retained/"

	maxRetained          = 64
	maxRetentionDuration = 7 * 24 * time.Hour
)

// Retention keeps a snapshot readable for a time, whether or not a transaction has it open. An open
// one would not do for a backup, whose snapshot must outlast any node and the backup's own process.
type Retention struct {
	DB    *DB
	Plane *control.Plane
}

// Retain keeps the GC safe point at or below a snapshot for a duration from now. A duration of zero
// releases it. It fails with 72000 if it comes too late.
func (r Retention) Retain(ctx context.Context, snapshot base.Timestamp, duration time.Duration) error {
	key := fmt.Sprint(retainedPrefix, int64(snapshot))
	now, err := r.DB.clock.Now()
	switch {
	case err != nil:
		return err
	case duration == 0:
		_, err := r.Plane.Delete(ctx, key)
		return err
	case duration < 0 || duration > maxRetentionDuration:
		return pgerr.New(pgerr.InvalidParameterValue, "a snapshot can be retained for at most %v", maxRetentionDuration)
	case snapshot <= 0 || snapshot < r.DB.SafePoint():
		return pgerr.New(pgerr.SnapshotTooOld, "the snapshot is no longer retained")
	}
	retained, _, err := r.read(ctx, now.Earliest)
	if err != nil {
		return err
	}
	if !retained[snapshot] && len(retained) >= maxRetained {
		return pgerr.New(pgerr.ProgramLimitExceeded, "at most %d snapshots can be retained", maxRetained)
	}
	if _, err := r.Plane.Put(ctx, key, fmt.Sprint(int64(now.Latest.Add(duration)))); err != nil {
		return err
	}
	err = r.DB.ConfirmImport(ctx, snapshot)
	if pgerr.Is(err, pgerr.SnapshotTooOld) {
		_, _ = r.Plane.Delete(ctx, key) // or else it holds the safe point until it expires
	}
	return err
}

// settle lowers a safe point to the retained snapshots, and forgets the skips before the result. A snapshot is
// retained while it is still open, so none is missed if the open ones have been looked at before.
func (r Retention) settle(ctx context.Context, safePoint base.Timestamp) (base.Timestamp, error) {
	now, err := r.DB.clock.Now()
	if err != nil {
		return 0, err
	}
	retained, skips, err := r.read(ctx, now.Earliest)
	if err != nil {
		return 0, err
	}
	for snapshot := range retained {
		safePoint = min(safePoint, snapshot)
	}
	return safePoint, skips.Forget(ctx, r.Plane, safePoint)
}

// read returns the snapshots that are retained at a time, and deletes the records of the others.
// It also returns the skips of cluster time, which it has not counted.
func (r Retention) read(ctx context.Context, now base.Timestamp) (map[base.Timestamp]bool, clock.Skips, error) {
	skips, err := clock.LoadSkips(ctx, r.Plane)
	if err != nil {
		return nil, nil, err
	}
	reply, err := r.Plane.Get(ctx, retainedPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, nil, err
	}
	retained := map[base.Timestamp]bool{}
	for _, kv := range reply.Kvs {
		key := string(kv.Key)
		snapshot, _ := strconv.ParseInt(strings.TrimPrefix(key, retainedPrefix), 10, 64)
		if until, _ := strconv.ParseInt(string(kv.Value), 10, 64); base.Timestamp(until).Add(skips.Since(kv.ModRevision)) > now {
			retained[base.Timestamp(snapshot)] = true
			continue
		}
		unrenewed := clientv3.Compare(clientv3.ModRevision(key), "=", kv.ModRevision)
		if _, err := r.Plane.Txn(ctx).If(unrenewed).Then(clientv3.OpDelete(key)).Commit(); err != nil {
			return nil, nil, err
		}
	}
	return retained, skips, nil
}
