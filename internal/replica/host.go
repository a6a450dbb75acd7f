package replica

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"ledgerline/internal/disk"
	"ledgerline/internal/fault"
	"ledgerline/internal/pulse"
	"ledgerline/internal/raftlog"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

const (
	// tickInterval is Raft's unit of time, and the gap between heartbeats.
	tickInterval = 100 * time.Millisecond
	// electionTicks of silence, and up to as many again, start an election.
	electionTicks = 10

	defaultMaxLogBytes  = 32 << 20
	defaultBacklogBytes = 128 << 20

	// Of Config.BacklogBytes, these parts are for the log's cache, and for what
	// one group has sent to one follower without an acknowledgement.
	cacheDivisor    = 8
	inflightDivisor = 16
)

// Placement says where replicas belong. Its methods must not block.
type Placement interface {
	Shards() int
	// Replicas returns the nodes that should host a shard, the preferred
	// leader first. The shard's leader steers its membership toward them.
	Replicas(store.ShardID) []transport.NodeID
	// Leaving returns the other nodes that may still be members.
	Leaving(store.ShardID) []transport.NodeID
	// Founders returns the nodes that a shard began on. It never changes.
	Founders(store.ShardID) []transport.NodeID
	// Removed reports whether an operator has declared a node gone for good.
	Removed(transport.NodeID) bool
}

// Config is what a Host is made of.
type Config struct {
	Dir       string // for the log, and for snapshots on their way in
	FS        vfs.FS // the store's; nil for the real one
	Store     *store.Store
	Transport *transport.Transport
	Placement Placement
	Stamps    Stamps

	// NewMachine makes a group's Machine from what the store holds.
	NewMachine func(*Group) (Machine, error)
	// Fit reports, without blocking, whether this node can serve. While it
	// cannot, it hands the shards that it leads to peers that can.
	Fit func() bool
	// Full reports, without blocking, whether the disk is down to its reserve.
	// That too makes the node unfit.
	Full func() bool
	// Usage is called every few seconds. A node that is much busier than a peer
	// lends it the lead of a shard.
	Usage func() Usage
	// TrustDisk is the operator's word that whatever this disk lacks may be
	// lost. Replicas then wait for their peers only briefly.
	TrustDisk bool
	// MaxLogBytes is the size at which the log is cut back; 0 for the default.
	MaxLogBytes int64
	// BacklogBytes bounds a group's entries that are not applied yet, and the part
	// of the whole log that is not on disk yet; 0 for the default.
	BacklogBytes int64
	// MoveRate bounds the bytes a second of the snapshots for new replicas, sent
	// and received together. With 0 they are not held back at all.
	MoveRate int64
}

// A Host runs all the replicas of one node.
type Host struct {
	config Config
	self   transport.NodeID
	run    uint64 // rises with each start of this node
	log    *raftlog.Log
	groups []atomic.Pointer[Group] // by shard; set at most once
	peers  atomic.Pointer[[]*peer] // copied on write

	receipts tray

	leadChanges atomic.Int64 // how often a replica has gained or lost the lead
	toldLoad    atomic.Pointer[load]

	ticks      atomic.Int64 // since the start
	lastFit    atomic.Int64 // the last tick at which the node was fit
	stalled    atomic.Bool  // its disk is slow or hung
	catchingUp atomic.Int64 // how many groups have a catchUp
	logFull    chan struct{}
	failed     chan error
	sends      chan struct{} // a token for each snapshot on its way out
	receives   chan struct{} // and on its way in

	moveBytes *rate.Limiter // nil without a Config.MoveRate

	ctx    context.Context
	cancel context.CancelFunc
	mu     sync.Mutex // serializes additions to groups, peers and tasks
	tasks  sync.WaitGroup
}

// Open starts the replicas that are on disk or, at a node's first start, those
// that it founds. It gives up on reaching Config.Stamps when ctx ends.
func Open(ctx context.Context, config Config) (*Host, error) {
	config.FS = cmp.Or(config.FS, disk.FS)
	config.MaxLogBytes = cmp.Or(config.MaxLogBytes, defaultMaxLogBytes)
	config.BacklogBytes = cmp.Or(config.BacklogBytes, defaultBacklogBytes)
	h := &Host{
		config:   config,
		self:     config.Transport.Self(),
		groups:   make([]atomic.Pointer[Group], config.Placement.Shards()),
		logFull:  make(chan struct{}, 1),
		failed:   make(chan error, 1),
		sends:    make(chan struct{}, maxSnapshots),
		receives: make(chan struct{}, maxSnapshots),
	}
	h.moveBytes = newMoveLimiter(config.MoveRate)
	h.peers.Store(new([]*peer))
	h.ctx, h.cancel = context.WithCancel(context.Background())
	if err := h.boot(ctx); err != nil {
		h.stop()
		if h.log != nil {
			err = errors.Join(err, h.log.Close())
		}
		return nil, err
	}
	batches.Handle(config.Transport, h.receive)
	snapshots.Handle(config.Transport, h.receiveSnapshot)
	h.flush()
	h.spawn(h.keepTicking)
	h.spawn(h.keepReclaiming)
	h.spawn(h.keepStamping)
	h.spawn(h.keepLending)
	return h, nil
}

// Close stops all replicas. The store and Config.Stamps must still be open.
func (h *Host) Close() error {
	recovered := h.Recovered()
	h.stop()
	if recovered {
		h.seal()
	}
	return h.log.Close()
}

func (h *Host) stop() {
	h.mu.Lock()
	h.cancel()
	h.mu.Unlock()
	h.eachGroup(func(g *Group) { g.halt(stopped) })
	h.receipts.deliver()
	h.tasks.Wait()
}

// Failed delivers the error after which the host cannot go on. The process
// should then exit, or if the error is raftlog.ErrCorrupt, start again.
func (h *Host) Failed() <-chan error { return h.failed }

func (h *Host) fail(err error) {
	select {
	case h.failed <- err:
	default:
	}
}

// Group returns this node's replica of a shard, or nil if it has none.
func (h *Host) Group(shard store.ShardID) *Group {
	if int(shard) < len(h.groups) {
		if g := h.groups[shard].Load(); g != nil && g.hosted.Load() {
			return g
		}
	}
	return nil
}

// group returns a shard's group, making a dormant one if need be. It returns
// nil if there is no such shard, or the host is closing.
func (h *Host) group(shard store.ShardID) *Group {
	if int(shard) >= len(h.groups) {
		return nil
	}
	if g := h.groups[shard].Load(); g != nil {
		return g
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.groups[shard].Load() == nil && h.ctx.Err() == nil {
		g := &Group{host: h, shard: shard, log: h.log.Group(raftlog.GroupID(shard)), wake: make(chan struct{}, 1)}
		h.groups[shard].Store(g)
		h.tasks.Go(g.keepApplying)
	}
	return h.groups[shard].Load()
}

// eachGroup visits every group with its lock held.
func (h *Host) eachGroup(visit func(*Group)) {
	for i := range h.groups {
		if g := h.groups[i].Load(); g != nil {
			g.mu.Lock()
			visit(g)
			g.mu.Unlock()
		}
	}
}

// enter counts a task that Close must wait for, unless the host is closing.
func (h *Host) enter() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ctx.Err() != nil {
		return false
	}
	h.tasks.Add(1)
	return true
}

func (h *Host) spawn(task func()) {
	if h.enter() {
		go func() {
			defer h.tasks.Done()
			task()
		}()
	}
}

// keepTicking moves time on for all groups at once, so that their heartbeats
// share a frame. A stalled process misses ticks, and so does not mistake its
// own stall for its leader's.
func (h *Host) keepTicking() {
	stalls := stallWatch{end: h.log.End()}
	for range pulse.Every(h.ctx, tickInterval) {
		if fault.On("replica.frozen") {
			continue
		}
		now := h.ticks.Add(1)
		h.stalled.Store(!stalls.keepsUp(h.log.Synced(), h.log.End(), now))
		if !h.stalled.Load() && h.config.Fit() && !h.config.Full() {
			h.lastFit.Store(now)
		}
		h.eachGroup(func(g *Group) { g.tick(now) })
		h.receipts.deliver()
		for _, p := range *h.peers.Load() {
			p.flush()
		}
		if h.log.Size() > h.config.MaxLogBytes {
			signal(h.logFull)
		}
	}
}

// backlogged reports whether a group with so many bytes to apply, or else the
// log, is over its bound.
func (h *Host) backlogged(unapplied int64) bool {
	return max(unapplied, int64(h.log.End()-h.log.Durable())) > h.config.BacklogBytes
}

// synced lets go of the messages that waited for a batch of the log.
func (h *Host) synced(groups []raftlog.GroupID) {
	for _, id := range groups {
		g := h.groups[id].Load()
		g.mu.Lock()
		g.advance()
		g.mu.Unlock()
	}
	for _, p := range *h.peers.Load() {
		if p.holds[bySync].Load() {
			p.flush()
		}
	}
	h.flush()
}

func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
