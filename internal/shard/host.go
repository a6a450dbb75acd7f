package shard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/pulse"
	"ledgerline/internal/replica"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// Config is what a Host needs.
type Config struct {
	Store      *store.Store
	Transport  *transport.Transport
	Clock      *clock.Clock
	Programs   Programs
	CacheBytes int64  // for rows that were used lately
	ScratchDir string // on the store's file system; emptied at start
	// Elsewhere, unless nil, names a node to try for a shard that has no replica here,
	// or 0. A gateway whose map is stale may know of none that has.
	Elsewhere func(store.ShardID) transport.NodeID
}

// A Host serves the shard replicas of one node.
type Host struct {
	store     *store.Store
	transport *transport.Transport
	clock     *clock.Clock
	programs  Programs
	elsewhere func(store.ShardID) transport.NodeID

	machines     sync.Map // store.ShardID to *machine
	latestLimits atomic.Pointer[Limits]
	cacheBytes   int64
	marks        writeMarks
	leading      atomic.Int64 // how many shards
	inheritances chan struct{}
	scratchDir   string
	scratchFiles atomic.Uint64
}

// NewHost returns a Host that answers on the transport. It has replicas as
// package replica asks for them, through NewMachine.
func NewHost(cfg Config) (*Host, error) {
	if err := errors.Join(os.RemoveAll(cfg.ScratchDir), os.MkdirAll(cfg.ScratchDir, 0o700)); err != nil {
		return nil, err
	}
	h := &Host{
		store: cfg.Store, transport: cfg.Transport, clock: cfg.Clock, programs: cfg.Programs, elsewhere: cfg.Elsewhere,
		cacheBytes: cfg.CacheBytes, marks: newWriteMarks(cfg.CacheBytes / 16), scratchDir: cfg.ScratchDir,
		inheritances: make(chan struct{}, 1),
	}
	h.SetLimits(Limits{})
	h.handleRequests()
	return h, nil
}

// NewMachine loads the state machine of a group from the store.
func (h *Host) NewMachine(group *replica.Group) (replica.Machine, error) {
	m := &machine{
		host: h, group: group, id: group.ID(),
		prepares: map[ID]*prepare{}, reads: map[store.IndexID]*IndexReport{},
	}
	if err := m.load(); err != nil {
		return nil, fmt.Errorf("load shard %d: %w", m.id, err)
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.workers.Go(m.collectLoop)
	h.machines.Store(m.id, m)
	return m, nil
}

// Run renews the leases of the shards that this node leads, until ctx ends.
// It renews them together, so that they share their messages and one fsync.
func (h *Host) Run(ctx context.Context) {
	for range pulse.Every(ctx, renewalPeriod) {
		var pins, locks, attempts int
		h.eachLeader(func(l *leader) {
			l.renewIfWanted()
			pins, locks, attempts = pins+len(l.pins()), locks+len(l.locks.byKey), attempts+len(l.claims)
		})
		pinsHeld.Set(float64(pins))
		locksHeld.Set(float64(locks))
		attemptsOpen.Set(float64(attempts))
	}
}

// SetLimits tells the shards what they may collect and forget.
func (h *Host) SetLimits(limits Limits) { h.latestLimits.Store(&limits) }

// cacheShare returns the size of one leader's cache, which its locations can address.
func (h *Host) cacheShare() int {
	return int(min(h.cacheBytes/max(1, h.leading.Load()), math.MaxInt32))
}

func (h *Host) limits() Limits { return *h.latestLimits.Load() }

// Lingering returns, for each shard that this node leads, the prepares and
// locks that are older than the given ages.
func (h *Host) Lingering(prepareAge, lockAge time.Duration) map[store.ShardID]Lingering {
	all := map[store.ShardID]Lingering{}
	h.eachLeader(func(l *leader) {
		if found := l.lingering(prepareAge, lockAge); len(found.Prepares)+len(found.LockHolders)+len(found.Inherited) > 0 {
			all[l.id] = found
		}
	})
	return all
}

// Inheritances tells when a leader has begun with prepares or locks. Their
// gateways may have sent the outcome to its predecessor.
func (h *Host) Inheritances() <-chan struct{} { return h.inheritances }

// AwaitsOutcome reports whether this node leads a shard that has yet to hear how an attempt ended.
func (h *Host) AwaitsOutcome(shard store.ShardID, attempt ID) (awaits bool) {
	if m := h.machine(shard); m != nil {
		m.ifLeader(func(l *leader) {
			c := l.claimOf(attempt)
			awaits = c != nil && c.committed == 0
		})
	}
	return awaits
}

func (h *Host) eachLeader(visit func(*leader)) {
	for _, m := range h.machines.Range {
		m.(*machine).ifLeader(visit)
	}
}

func (m *machine) ifLeader(visit func(*leader)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.leader != nil {
		visit(m.leader)
	}
}

func (h *Host) machine(shard store.ShardID) *machine {
	m, _ := h.machines.Load(shard)
	found, _ := m.(*machine)
	return found
}

// enter returns this node's replica of a shard, or nil. The caller must call
// its workers.Done.
func (h *Host) enter(shard store.ShardID) *machine {
	if m := h.machine(shard); m != nil && m.enter() {
		return m
	}
	return nil
}
