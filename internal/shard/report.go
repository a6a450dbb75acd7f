package shard

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

var (
	refusals = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_shard_refusals_total", Help: "Attempts to commit that shards led by this node refused.",
	}, []string{"reason"})
	pinsHeld = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_shard_pins", Help: "Snapshots that index builds have pinned on shards led by this node.",
	})
	lockWaiters = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_shard_lock_waiters", Help: "Requests that wait for a lock, on shards led by this node.",
	})
	locksHeld = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_shard_locks", Help: "Locks on rows and unique values, on shards led by this node.",
	})
	attemptsOpen = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_shard_attempts", Help: "Attempts to commit that are unresolved on shards led by this node.",
	})
	cacheLookups = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_shard_row_cache_lookups_total", Help: "Reads by key at shards led by this node.",
	}, []string{"result"})
	cacheHits, cacheMisses = cacheLookups.WithLabelValues("hit"), cacheLookups.WithLabelValues("miss")

	logEntries = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_shard_log_entries_total", Help: "Entries proposed by shards led by this node.",
	}, []string{"kind"})
	voteEntries, renewalEntries = logEntries.WithLabelValues("vote"), logEntries.WithLabelValues("renewal")
	otherEntries                = logEntries.WithLabelValues("other")

	bulkFiles = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_shard_bulk_files_total", Help: "Files that this node has made straight from large commits.",
	})
	depthPauses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_shard_bulk_pause_seconds_total", Help: "Time for which large commits were held back so that compactions could catch up.",
	})
	versionsCollected = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_shard_versions_collected_total", Help: "Old versions that this node has deleted.",
	})
)

// A ReportRequest asks a shard's leader about itself and some of its indexes.
type ReportRequest struct {
	Shard   store.ShardID
	Indexes []store.IndexID
}

// Wire implements wire.Message.
func (r *ReportRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Slice(c, &r.Indexes, wire.Uint)
}

// A Report describes a shard. Sizes are those of the leader's files, which
// lack the most recent writes.
type Report struct {
	Redirect
	Node     transport.NodeID // the leader
	Replicas []transport.NodeID
	Bytes    uint64
	Indexes  []IndexReport // as asked for
	Pins     []store.IndexID
	Locks    int
	Attempts int // in flight
	Horizon  clock.Timestamp

	// ResolvedBefore is the shard's part of Limits.Resolved.
	ResolvedBefore clock.Timestamp
}

// Wire implements wire.Message.
func (r *Report) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	wire.Uint(c, &r.Node)
	wire.Slice(c, &r.Replicas, wire.Uint)
	wire.Uint(c, &r.Bytes)
	wire.Messages(c, &r.Indexes)
	wire.Slice(c, &r.Pins, wire.Uint)
	wire.Int(c, &r.Locks)
	wire.Int(c, &r.Attempts)
	wire.Int(c, &r.Horizon)
	wire.Int(c, &r.ResolvedBefore)
}

// An IndexReport describes one shard's part of an index.
type IndexReport struct {
	Bytes    uint64
	Reads    uint64 // requests that the present leader has served since it started
	LastRead clock.Timestamp
	Pieces   []uint32 // that the leader holds, while the index is pinned
}

// Wire implements wire.Message.
func (r *IndexReport) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Bytes)
	wire.Uint(c, &r.Reads)
	wire.Int(c, &r.LastRead)
	wire.Slice(c, &r.Pieces, wire.Uint)
}

func (l *leader) countRead(index store.IndexID, at clock.Timestamp) {
	use := l.reads[index]
	if use == nil {
		use = new(IndexReport)
		l.reads[index] = use
	}
	use.Reads++
	use.LastRead = max(use.LastRead, at)
}

func (l *leader) pins() (indexes []store.IndexID) {
	for index, status := range l.state.indexes {
		if status.Phase == pinned {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (l *leader) report(_ context.Context, req *ReportRequest) (*Report, error) {
	s := l.state
	r := &Report{
		Node: l.host.transport.Self(), Indexes: make([]IndexReport, len(req.Indexes)), Pins: l.pins(),
		Locks: len(l.locks.byKey), Attempts: len(l.claims), Horizon: s.Horizon, ResolvedBefore: l.resolvedBefore,
	}
	for i, index := range req.Indexes {
		if use := l.reads[index]; use != nil {
			r.Indexes[i] = *use
		}
	}
	return r, l.unlocked(func() (err error) {
		r.Replicas = l.group.Members()
		for i, index := range req.Indexes {
			if r.Indexes[i].Bytes, err = l.host.store.FileBytes(store.IndexSpan(l.id, index)); err != nil {
				return err
			}
			if r.Indexes[i].Pieces, err = l.pieces(index, s.indexes[index].Snapshot); err != nil {
				return err
			}
		}
		r.Bytes, err = l.host.store.FileBytes(store.ShardSpan(l.id))
		return err
	})
}

// counter returns the count of log entries that the command adds to.
func (cmd *command) counter() prometheus.Counter {
	switch {
	case cmd.Record != nil:
		return voteEntries
	case cmd.Renewal != nil:
		return renewalEntries
	}
	return otherEntries
}
