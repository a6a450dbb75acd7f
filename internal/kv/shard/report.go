package shard

import (
	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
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
		Name: "ledgerline_shard_attempts", Help: "Write intents (commit attempts in flight) on shards led by this node.",
	})
	cacheLookups = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_shard_row_cache_lookups_total", Help: "Point reads that hit or missed the row cache, on shards led by this node.",
	}, []string{"result"})
	cacheHits, cacheMisses = cacheLookups.WithLabelValues("hit"), cacheLookups.WithLabelValues("miss")

	headLookups = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_shard_row_cache_scans_total", Help: "Scans of a prefix whose first entries were or were not in the row cache, on shards led by this node.",
	}, []string{"result"})
	headHits, headMisses = headLookups.WithLabelValues("hit"), headLookups.WithLabelValues("miss")

	cacheBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_shard_row_cache_bytes", Help: "Memory in the row caches of the shards led by this node.",
	})

	logEntries = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_shard_log_entries_total", Help: "Entries proposed by shards led by this node.",
	}, []string{"kind"})
	prepareEntries, renewalEntries = logEntries.WithLabelValues("prepare"), logEntries.WithLabelValues("renewal")
	otherEntries                   = logEntries.WithLabelValues("other")

	idleRenewals = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_shard_idle_renewals_total", Help: "Renewals that unused shards led by this node logged only to pass on new GC limits.",
	})
	dependentAttempts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_shard_dependent_attempts_total", Help: "Attempts that were logged on top of an undecided prepare, on shards led by this node.",
	})
	cascadingAborts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_shard_cascading_aborts_total", Help: "Attempts that aborted because one that they depended on did, on shards led by this node.",
	})
	bulkFiles = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_shard_bulk_files_total", Help: "SSTs that this node has ingested directly from large commits.",
	})
	compactionPauses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_shard_bulk_pause_seconds_total", Help: "Time for which large commits were held back so that compactions could catch up.",
	})
	versionsCollected = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_shard_versions_collected_total", Help: "MVCC versions that this node has garbage-collected.",
	})
)

// A ReportRequest asks a shard's leader about itself and some of its indexes.
type ReportRequest struct {
	Shard   base.ShardID
	Indexes []base.IndexID
}

// Wire implements wire.Message.
func (r *ReportRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Slice(c, &r.Indexes, wire.Uint)
}

// A Report describes a shard. Sizes are those of the leader's files, which
// lack the most recent writes. Measuring them goes through every file of the node, and the GC
// coordinator asks for reports all the time. So only a request that names an index gets sizes.
type Report struct {
	shardapi.Redirect
	Node      base.NodeID // the leader
	Replicas  []base.NodeID
	Bytes     uint64
	Indexes   []IndexReport // as asked for
	Locks     int
	Attempts  int // write intents
	SafePoint base.Timestamp

	// ResolvedBefore is the shard's contribution to GCLimits.ResolvedBefore.
	ResolvedBefore base.Timestamp
	Split          string // how its split is going, for people
}

// Wire implements wire.Message.
func (r *Report) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	wire.Uint(c, &r.Node)
	wire.Slice(c, &r.Replicas, wire.Uint)
	wire.Uint(c, &r.Bytes)
	wire.Messages(c, &r.Indexes)
	wire.Int(c, &r.Locks)
	wire.Int(c, &r.Attempts)
	wire.Int(c, &r.SafePoint)
	wire.Int(c, &r.ResolvedBefore)
	if c.Since(wire.V3, r.Split != "") {
		c.String(&r.Split)
	}
}

// An IndexReport describes one shard's part of an index.
type IndexReport struct {
	Bytes    uint64
	Reads    uint64 // requests that the present leader has served since Host.TakeReads
	LastRead base.Timestamp
}

// Wire implements wire.Message.
func (r *IndexReport) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Bytes)
	wire.Uint(c, &r.Reads)
	wire.Int(c, &r.LastRead)
}

func (l *leader) countRead(index base.IndexID, at base.Timestamp) {
	use := l.reads[index]
	if use == nil {
		use = new(IndexReport)
		l.reads[index] = use
	}
	use.Reads++
	use.LastRead = max(use.LastRead, at)
}

// TakeReads passes on the counts of all this node's replicas, which then count from zero.
func (h *Host) TakeReads(take func(base.IndexID, IndexReport)) {
	for _, value := range h.machines.Range {
		m := value.(*machine)
		m.mu.Lock()
		for index, use := range m.reads {
			take(index, *use)
		}
		clear(m.reads)
		m.mu.Unlock()
	}
}

func (l *leader) reportUnlocking(req *ReportRequest) (*Report, error) {
	if l.sealed { // its ResolvedBefore no longer speaks for its range
		return nil, errNotLeader
	}
	r := &Report{
		Split: l.splitText, Node: l.host.transport.Self(), Indexes: make([]IndexReport, len(req.Indexes)),
		Locks: l.locks.Len(), Attempts: l.intents.len(), SafePoint: l.state.SafePoint, ResolvedBefore: l.resolvedBefore,
	}
	if l.isHeld() { // its partners must keep the outcomes that they will be asked for
		r.ResolvedBefore = 0
	}
	for i, index := range req.Indexes {
		if use := l.reads[index]; use != nil {
			r.Indexes[i] = *use
		}
	}
	return r, l.runUnlocking(func() (err error) {
		r.Replicas = l.group.Members()
		for i, index := range req.Indexes {
			if index == store.GateIndex { // which has next to nothing, and is named only to get the shard's size
				continue
			}
			if r.Indexes[i].Bytes, err = l.host.store.FileBytes(store.IndexSpan(l.id, index)); err != nil {
				return err
			}
		}
		if len(req.Indexes) > 0 {
			r.Bytes, err = l.host.store.ShardBytes(l.id)
		}
		return err
	})
}

// counter returns the metric that counts log entries of the command's kind.
func (cmd *command) counter() prometheus.Counter {
	switch {
	case cmd.Logged != nil:
		return prepareEntries
	case cmd.Renewal != nil:
		return renewalEntries
	}
	return otherEntries
}
