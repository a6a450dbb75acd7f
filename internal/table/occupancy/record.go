package occupancy

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/gate"
)

var extensions = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_table_occupancy_writes_total", Help: "Times that this node has added buckets to the record of an index that is routed by range."})

const (
	// A writer covers minMargin buckets on each side of its own. A scan for the latest entries has to look at
	// those, so with the 16 shards that it may ask it has five buckets of entries left.
	minMargin, maxMargin codec.Bucket = 3, 1 << 48
	// If a node has to extend a record again within hastyInterval and hastyEntries, the buckets are far too narrow for the keys.
	// It then doubles its margin, so that such a mistake slows scans to what they cost without range routing, and does not slow writes.
	hastyInterval, hastyEntries = 250 * time.Millisecond, 256
	// maxTries bounds the conflicts with other nodes' extensions, each of which may have made this one needless.
	maxTries = 64
)

// A Record is one node's access to the record of one index, with a copy of it.
type Record struct {
	txns  *txn.DB
	clock *clock.Clock
	index base.IndexID

	known   atomic.Pointer[version]
	entries atomic.Int64 // written through this node since its last extension

	turn     chan struct{} // held by the one commit of the node that extends the record; guards what follows
	margin   codec.Bucket
	extended time.Time
}

type version struct {
	Set
	time base.Timestamp
}

// NewRecord returns a Record that has read nothing yet.
func NewRecord(txns *txn.DB, clock *clock.Clock, index base.IndexID) *Record {
	r := &Record{txns: txns, clock: clock, index: index, turn: make(chan struct{}, 1), margin: minMargin}
	r.known.Store(new(version))
	return r
}

func (r *Record) key() txn.Key { return gate.Gate{Txns: r.txns, Index: r.index}.OccupancyKey() }

// Known returns the node's copy, which may lack the newest buckets.
func (r *Record) Known() Set { return r.known.Load().Set }

// Read returns the record at a snapshot. It is no part of the caller's transaction, which would
// otherwise fail its validation whenever the record grew, even by its own writes.
func (r *Record) Read(ctx context.Context, snapshot base.Timestamp) (Set, error) {
	t := r.txns.Begin(txn.ReadCommitted)
	defer t.Rollback()
	t.SetSnapshot(snapshot)
	v, err := r.read(ctx, t)
	return v.Set, err
}

func (r *Record) read(ctx context.Context, t *txn.Txn) (version, error) {
	entries, err := t.Get(ctx, nil, []txn.Key{r.key()})
	if err != nil || entries[0].Time == 0 {
		return version{}, err
	}
	v := &version{time: entries[0].Time}
	if known := r.known.Load(); known.time == v.time {
		return *known, nil
	}
	if err := wire.Unmarshal(entries[0].Value, &v.Set); err != nil {
		return version{}, err
	}
	r.remember(v)
	return *v, nil
}

func (r *Record) remember(v *version) {
	for known := r.known.Load(); known.time < v.time && !r.known.CompareAndSwap(known, v); {
		known = r.known.Load()
	}
}

// Cover returns once the record covers some runs, which have so many entries. It writes under the caller's schema lease, so a
// dropped index's record cannot come back. The error is a txn.Refusal only if that lease is stale.
//
// A writer that comes near the end of what is covered extends that, unless another is doing so already. So the others do not wait.
func (r *Record) Cover(ctx context.Context, lease txn.SchemaLease, runs []Run, entries int) error {
	r.entries.Add(int64(entries))
	switch known := r.Known(); {
	case fault.On("table.skip-occupancy"), known.coversAround(runs):
		return nil
	case known.Covers(runs...):
		select {
		case r.turn <- struct{}{}:
			defer func() { <-r.turn }()
			_ = r.tryToExtend(ctx, lease, runs) // a later writer tries again
		default:
		}
		return nil
	}
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
		return r.extend(ctx, lease, runs)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s Set) coversAround(runs []Run) bool {
	for _, r := range runs {
		if !s.Covers(r.Widen(1)) {
			return false
		}
	}
	return true
}

func (r *Record) extend(ctx context.Context, lease txn.SchemaLease, runs []Run) error {
	for range maxTries {
		if r.Known().Covers(runs...) {
			return nil
		}
		err := r.tryToExtend(ctx, lease, runs)
		refusal, refused := errors.AsType[*txn.Refusal](err)
		// An unknown outcome here says nothing of the caller's own transaction, and the next read settles it.
		again := refused && refusal.Reason != txn.StaleLease || pgerr.Is(err, pgerr.CompletionUnknown) || pgerr.Is(err, pgerr.SerializationFailure)
		if !again {
			return err
		}
	}
	return pgerr.New(pgerr.CannotConnectNow, "could not record a new range of an index in %d attempts", maxTries)
}

func (r *Record) tryToExtend(ctx context.Context, lease txn.SchemaLease, runs []Run) error {
	now, err := r.clock.Now()
	if err != nil {
		return err
	}
	t := r.txns.Begin(txn.ReadCommitted)
	defer t.Rollback()
	t.SetSnapshot(now.Latest)
	stored, err := r.read(ctx, t)
	if err != nil || stored.coversAround(runs) {
		return err
	}
	margin := r.nextMargin()
	wider := make([]Run, len(runs))
	for i, run := range runs {
		wider[i] = run.Widen(margin)
	}
	next := &version{Set: stored.With(wider...)}
	write := txn.Write{Key: r.key(), Op: txn.Put, Value: wire.Marshal(&next.Set), Expect: stored.time}
	if stored.time == 0 {
		write.Expect = txn.Absent
	}
	fault.Reach("table.extending-occupancy")
	if next.time, err = t.Commit(ctx, txn.Batch{Lease: lease, Writes: []txn.Write{write}}); err != nil {
		return err
	}
	r.remember(next)
	r.margin, r.extended = margin, time.Now()
	r.entries.Store(0)
	extensions.Inc()
	return nil
}

func (r *Record) nextMargin() codec.Bucket {
	if time.Since(r.extended) < hastyInterval && r.entries.Load() < hastyEntries {
		return min(2*r.margin, maxMargin)
	}
	return max(r.margin/2, minMargin)
}
