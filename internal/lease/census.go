package lease

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/clock"
	"ledgerline/internal/control"
	"ledgerline/internal/fault"
)

const (
	// recountInterval is the fallback for a release that the watch fails to report.
	recountInterval = 500 * time.Millisecond
	// restPerRecord spaces out the counts while many leases are left. One for each
	// release would cost etcd the square of their number.
	restPerRecord = 25 * time.Microsecond
)

// Records returns the cluster's unexpired leases, by version.
func (h *Holder) Records(ctx context.Context) ([]Record, error) {
	records, now, err := h.read(ctx, clientv3.GetPrefixRangeEnd(prefix))
	return slices.DeleteFunc(records, func(r Record) bool { return r.Expired(now) || r.Version == Knocking }), err
}

// OldestSnapshot returns a timestamp at or below every snapshot that a node
// with a lease has open or will take.
func (h *Holder) OldestSnapshot(ctx context.Context) (clock.Timestamp, error) {
	records, err := h.Records(ctx)
	if err != nil {
		return 0, err
	}
	if len(records) == 0 {
		return 0, errNoLease
	}
	oldest := records[0].OldestSnapshot
	for _, r := range records {
		oldest = min(oldest, r.OldestSnapshot)
	}
	return oldest, nil
}

// read returns the leases with keys below end, and a time from before it read
// them. A lease that had expired by then had not been renewed either.
func (h *Holder) read(ctx context.Context, end string) ([]Record, clock.Interval, error) {
	now, err := h.clock.Now()
	if err != nil {
		return nil, now, err
	}
	reply, err := h.plane.Get(ctx, prefix, clientv3.WithRange(end))
	if err != nil {
		return nil, now, err
	}
	records := make([]Record, len(reply.Kvs))
	for i, kv := range reply.Kvs {
		if records[i], err = parseRecord(kv.Key, kv.Value); err != nil {
			return nil, now, err
		}
	}
	return records, now, nil
}

// A Census tells the publisher of versions when the cluster has settled on one.
// It decides by linearizable reads alone, and watches only to know when to read.
type Census struct {
	holder  *Holder
	removed bell
	settled atomic.Int64 // a version that no lease can delay any more
	running sync.WaitGroup
}

// Census begins a census, which lasts until ctx ends.
func (h *Holder) Census(ctx context.Context) *Census {
	c := &Census{holder: h}
	c.running.Go(func() {
		h.plane.Watch(ctx, prefix, func(control.Update) {
			if !fault.On("lease.deaf-census") {
				c.removed.Ring()
			}
		})
	})
	return c
}

// Wait returns once the census has ended.
func (c *Census) Wait() { c.running.Wait() }

// AwaitSettled waits until no lease below version is left. The version must
// have been published. Meanwhile it tells waiting whose leases remain.
func (c *Census) AwaitSettled(ctx context.Context, version uint64, waiting func([]Record)) error {
	for uint64(c.settled.Load()) < version && !fault.On("lease.no-grant-guard") {
		removed := c.removed.Next()
		records, now, err := c.holder.read(ctx, versionPrefix(version))
		if err != nil {
			return err
		}
		delaying := slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return !r.Delays(version, now) })
		if len(delaying) == 0 {
			raise(&c.settled, int64(version))
			return c.sweep(ctx, version, records)
		}
		waiting(delaying)
		patience := recountInterval
		for _, r := range delaying {
			patience = min(patience, time.Duration(r.End-now.Earliest)+time.Millisecond)
		}
		control.Sleep(ctx, restPerRecord*time.Duration(len(delaying)-1))
		select {
		case <-removed:
		case <-time.After(patience):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// sweep removes the records that dead nodes have left below a settled version.
func (c *Census) sweep(ctx context.Context, version uint64, expired []Record) error {
	if len(expired) == 0 {
		return nil
	}
	_, err := c.holder.plane.Delete(ctx, prefix, clientv3.WithRange(versionPrefix(version)))
	return err
}
