package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/ticker"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/shard/heat"
	"ledgerline/internal/kv/shard/rowcache"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/storage/store"
)

// Config is what a Host needs.
type Config struct {
	Store      *store.Store
	Transport  *transport.Transport
	Clock      *clock.Clock
	Pushdowns  Pushdowns
	CacheBytes int64  // what the row caches of all the shards that the node leads may borrow of the store's memory
	ScratchDir string // on the store's file system; emptied at start
	// Retention is the cluster's retention period. It sets only how often obsolete records are deleted.
	Retention time.Duration
	// LeasePeriod is the length of a node's schema lease. If it is 0, only each attempt's own lease is enforced.
	LeasePeriod time.Duration
	// Elsewhere, if not nil, names a node to try for a shard that has no replica here, or
	// returns 0. A gateway with a stale shard map may know of no node that has one.
	Elsewhere func(base.ShardID) base.NodeID
	// IsChild, if not nil, reports whether a split has made a shard. The answer must be the same on every node.
	IsChild func(base.ShardID) bool
	// KeepBuilt, if not nil, stores a shard's receipt for the end of a build somewhere other than on its replicas' disks.
	KeepBuilt func(context.Context, base.ShardID, replica.Receipt) error
	// AdmitsDeletion, if not nil, reports whether a full disk can still take a deletion of so many bytes.
	AdmitsDeletion func(bytes uint64) bool
}

// A Host serves the shard replicas of one node.
type Host struct {
	store     *store.Store
	transport *transport.Transport
	clock     *clock.Clock
	pushdowns Pushdowns
	elsewhere func(base.ShardID) base.NodeID
	isChild   func(base.ShardID) bool
	keepBuilt func(context.Context, base.ShardID, replica.Receipt) error

	admitsDeletion func(bytes uint64) bool

	dependencyTimeout atomic.Int64 // a time.Duration
	leasePeriod       time.Duration

	machines     sync.Map // base.ShardID to *machine
	leaders      sync.Map // those of them that lead
	discarded    sync.Map // has each store.Part that was given to DiscardRemoved
	held         sync.Map // has each base.ShardID that is on Hold
	offered      sync.Map // a Part's ID to its *offer
	hasDiscarded atomic.Bool
	latestLimits atomic.Pointer[GCLimits]
	trimPeriod   time.Duration
	cachePool    *rowcache.Pool
	loadBuffer   chan *loadBuffer
	leading      atomic.Int64 // how many shards
	leasesInUse  atomic.Int64 // as of the last renewal period
	takeovers    chan struct{}
	scratchDir   string
	scratchFiles atomic.Uint64
	discards     discardMeter
}

// NewHost returns a Host that answers on the transport. It has no replicas until package replica
// calls NewMachine.
func NewHost(cfg Config) (*Host, error) {
	if err := errors.Join(os.RemoveAll(cfg.ScratchDir), os.MkdirAll(cfg.ScratchDir, 0o700)); err != nil {
		return nil, err
	}
	h := &Host{
		store: cfg.Store, transport: cfg.Transport, clock: cfg.Clock, pushdowns: cfg.Pushdowns, elsewhere: cfg.Elsewhere,
		isChild: cfg.IsChild, keepBuilt: cfg.KeepBuilt, admitsDeletion: cfg.AdmitsDeletion, scratchDir: cfg.ScratchDir, leasePeriod: cfg.LeasePeriod,
		cachePool: rowcache.NewPool(cfg.CacheBytes, cfg.Store.LendMemory), loadBuffer: make(chan *loadBuffer, 1),
		trimPeriod: min(max(cfg.Retention, minTrimPeriod), maxTrimPeriod),
		takeovers:  make(chan struct{}, 1),
	}
	h.loadBuffer <- new(loadBuffer)
	h.SetGCLimits(GCLimits{})
	h.SetDependencyTimeout(0)
	h.handleRequests()
	return h, nil
}

// NewMachine loads the state machine of a group from the store.
func (h *Host) NewMachine(group *replica.Group) (replica.Machine, error) {
	m, err := loadMachine(h, group, group.ID())
	if err != nil {
		return nil, fmt.Errorf("load shard %d: %w", group.ID(), err)
	}
	m.workers.Go(m.collectLoop)
	h.machines.Store(m.id, m)
	return m, nil
}

// Run renews the read leases of the shards that this node leads, until ctx ends. It renews them
// together, so that they share their messages and one fsync.
func (h *Host) Run(ctx context.Context) {
	for range ticker.Every(ctx, renewalPeriod) {
		var pins, locks, attempts, inUse int
		var hot []HotKey
		var group *replica.Group // any one, since Flush sends the messages of all
		now := time.Now()
		h.discards.with(func(m *heat.Meter) { m.Age(now) })
		h.eachLeader(func(l *leader) {
			l.renewIfWanted()
			if l.isInUse() {
				inUse++
			}
			group = l.group
			l.locks.Age(renewalPeriod)
			l.traffic.age(now)
			l.cache.Trim()
			l.hits = 0
			l.locks.DropAbsent(h.suspectsGateway)
			hot = append(hot, l.hotKeys()...)
			pins, locks, attempts = pins+l.state.pins, locks+l.locks.Len(), attempts+l.intents.len()
		})
		if group != nil {
			group.Flush()
		}
		h.leasesInUse.Store(int64(inUse))
		exportHotKeys(hot)
		cacheBytes.Set(float64(h.cachePool.Bytes()))
		pinsHeld.Set(float64(pins))
		locksHeld.Set(float64(locks))
		attemptsOpen.Set(float64(attempts))
	}
}

// SetGCLimits tells the shards what they may collect and forget.
func (h *Host) SetGCLimits(limits GCLimits) { h.latestLimits.Store(&limits) }

// SetDependencyTimeout sets how long an attempt may wait for those that it is built on. 0 stands for the default.
func (h *Host) SetDependencyTimeout(timeout time.Duration) {
	h.dependencyTimeout.Store(int64(cmp.Or(timeout, maxWait/2)))
}

func (h *Host) limits() GCLimits { return *h.latestLimits.Load() }

// Lifetime returns a context that ends before this node's replica of a shard is
// removed, or replaced by a snapshot.
func (h *Host) Lifetime(shard base.ShardID) (lifetime context.Context, err error) {
	err = h.withReplica(shard, func(m *machine) error { lifetime = m.ctx; return nil })
	return lifetime, err
}

// Scrub reads all of this node's replica of a shard, and returns the first error.
func (h *Host) Scrub(shard base.ShardID) error {
	return h.withReplica(shard, func(m *machine) error { return h.store.Scrub(m.ctx, shard) })
}

// withReplica calls use with this node's replica of a shard, which cannot be closed meanwhile.
func (h *Host) withReplica(shard base.ShardID, use func(*machine) error) error {
	found, _ := h.machines.Load(shard)
	m, _ := found.(*machine)
	if m == nil || !m.enter() {
		return ErrNoReplica
	}
	defer m.workers.Done()
	return use(m)
}

// ifLeader calls visit with the shard's mutex held, if this node leads it. The store may be
// closed at any time, so visit must not use it.
func (h *Host) ifLeader(shard base.ShardID, visit func(*leader)) {
	if m, ok := h.machines.Load(shard); ok {
		m.(*machine).ifLeader(visit)
	}
}

func (h *Host) eachLeader(visit func(*leader)) {
	for _, m := range h.leaders.Range {
		m.(*machine).ifLeader(visit)
	}
}
