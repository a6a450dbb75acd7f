package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/ticker"
	"ledgerline/internal/kv/replica/loadbalance"
	"ledgerline/internal/kv/replica/snapstream"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/raftlog"
	"ledgerline/internal/storage/store"
)

const (
	// tickInterval is Raft's unit of time, and the gap between heartbeats.
	tickInterval = 100 * time.Millisecond
	// Raft starts an election after electionTicks without a leader, plus a random delay of up to as many.
	// The failure detector usually starts one much sooner: see election.go.
	electionTicks = 10

	defaultMaxLogBytes  = 32 << 20
	defaultBacklogBytes = 128 << 20

	// Config.BacklogBytes divided by these bounds the log's cache, and the unacknowledged bytes that one
	// group may have in flight to one follower.
	cacheDivisor    = 8
	inflightDivisor = 16
)

// Placement says where replicas belong. Its methods must not block.
type Placement interface {
	// ShardIDs returns how many IDs have been given to shards. It only rises.
	ShardIDs() int
	// Unfounded returns the new shards whose founders may create their replicas: see lifetime.go.
	Unfounded() []base.ShardID
	// Gone reports whether a shard has ended for good, so that its replicas are to stop.
	Gone(base.ShardID) bool
	// Successors returns the live shards that have taken over from one that was split, or none if it was not.
	Successors(base.ShardID) []base.ShardID
	// Replicas returns the nodes that should host a shard, the preferred leader first. The shard's leader
	// changes the group's membership to match.
	Replicas(base.ShardID) []base.NodeID
	// HasOnlyCopy reports whether a node has a shard that has reached no other.
	HasOnlyCopy(base.NodeID, base.ShardID) bool
	// Founders returns a shard's initial voters. The result never changes.
	Founders(base.ShardID) []base.NodeID
	// Removed reports whether an operator has declared a node gone for good.
	Removed(base.NodeID) bool
}

// Config has a Host's dependencies and settings.
type Config struct {
	Dir        string // for the log, and for incoming snapshots
	FS         vfs.FS // the store's; nil for the real one
	Store      *store.Store
	Transport  *transport.Transport
	Placement  Placement
	DiskEpochs DiskEpochStore
	Voters     VoterStore
	Witness    *Witness

	// NewMachine makes a group's Machine from what the store holds.
	NewMachine func(*Group) (Machine, error)
	// Fit reports, without blocking, whether this node can serve. While it cannot, it transfers its
	// leaderships to peers that can.
	Fit func() bool
	// Declines, if set, reports without blocking whether a fit node should not be handed one shard's leadership yet.
	Declines func(base.ShardID) bool
	// Full reports, without blocking, whether the disk is down to its reserve.
	// That too makes the node unfit.
	Full func() bool
	// Usage is called every few seconds, for load-based leadership transfer.
	Usage func() Usage
	// TrustDisk means that the operator accepts the loss of whatever this disk lacks. Replicas then wait
	// only briefly for a recovery quorum.
	TrustDisk bool
	// Shun has the node shun peers that stay silent: see shun.go.
	Shun bool
	// AnnounceLoss, if set, must succeed before TrustDisk, or a node's removal, lets a replica go on without
	// writes that its shard may have acknowledged. It must need no shard.
	AnnounceLoss func(context.Context) error
	// PeersRestarted, if set, is told of a shard whose other replicas are recovering together, before they
	// get this one's response. They may all be on old disks. It must not block.
	PeersRestarted func(base.ShardID)
	// ForgetBuilt, if set, deletes a shard's VoterRecord.Built. It tries only once.
	ForgetBuilt func(context.Context, base.ShardID) error
	// MaxLogBytes is the size at which the log is truncated; 0 for the default.
	MaxLogBytes int64
	// BacklogBytes bounds a group's entries that are not applied yet, and the part
	// of the whole log that is not on disk yet; 0 for the default.
	BacklogBytes int64
	// MoveRate bounds the bytes per second of snapshots for new replicas, sent and received together.
	// With 0 they are not throttled.
	MoveRate int64
}

// A Host runs all the replicas of one node.
type Host struct {
	config Config
	self   base.NodeID
	log    *raftlog.Log
	groups atomic.Pointer[[]*Group] // by shard, or nil; copied on write
	peers  *peerSet

	shunning atomic.Pointer[shunning]

	proposers     groupList
	callbacks     callbackQueue
	commitLatency commitLatency
	logProgress   broadcast // a write has ended, or a tick has passed

	leaderChanges atomic.Int64 // how often a replica has gained or lost leadership
	busyShard     atomic.Pointer[base.ShardID]
	advertised    atomic.Pointer[loadbalance.Load]

	ticks      atomic.Int64  // since the start
	hosted     atomic.Int64  // how many groups are not dormant
	quiescent  atomic.Int64  // see Quiescent
	lastFit    atomic.Int64  // the last tick at which the node was fit
	stopping   atomic.Bool   // Resign has been called
	stalled    atomic.Bool   // its disk is slow or hung
	catchingUp atomic.Int64  // how many groups have a catchUp that is not stuck
	receivedAt atomic.Int64  // the last tick at which an incoming snapshot made progress
	announced  atomic.Bool   // Config.AnnounceLoss has succeeded
	lossDue    chan struct{} // a replica waits for that
	logFull    chan struct{}
	failed     chan error
	sends      chan struct{} // a semaphore for outgoing snapshots
	receives   chan struct{} // and one for incoming snapshots

	recordCalls chan struct{} // a semaphore for calls to Config.Voters

	moveBytes *rate.Limiter // nil without a Config.MoveRate

	ctx    context.Context
	cancel context.CancelFunc
	mu     sync.Mutex // serializes additions to groups and tasks
	tasks  sync.WaitGroup
}

// Open starts the replicas that are on disk or, at a node's first start, creates those
// of which it is a founder. It stops trying to reach Config.DiskEpochs when ctx ends.
func Open(ctx context.Context, config Config) (*Host, error) {
	config.FS = cmp.Or(config.FS, disk.FS)
	config.MaxLogBytes = cmp.Or(config.MaxLogBytes, defaultMaxLogBytes)
	config.BacklogBytes = cmp.Or(config.BacklogBytes, defaultBacklogBytes)
	h := &Host{
		config:   config,
		self:     config.Transport.Self(),
		lossDue:  make(chan struct{}, 1),
		logFull:  make(chan struct{}, 1),
		failed:   make(chan error, 1),
		sends:    make(chan struct{}, maxSnapshots),
		receives: make(chan struct{}, maxSnapshots),

		recordCalls: make(chan struct{}, maxRecordCalls),
		moveBytes:   snapstream.NewLimiter(config.MoveRate),
		peers:       newPeerSet(config.Transport),
	}
	h.groups.Store(new([]*Group))
	h.shunning.Store(new(shunning))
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
	vouchMethod.Handle(config.Transport, h.serveVouch)
	h.flush()
	h.spawn(h.keepShunning)
	h.spawn(h.keepTicking)
	h.spawn(h.keepCheckingLeaders)
	h.spawn(h.keepReclaiming)
	h.spawn(h.keepAdvancingEpoch)
	h.spawn(h.keepBalancingLoad)
	h.spawn(h.announceLoss)
	config.Witness.serve(h)
	return h, nil
}

// Close stops all replicas. The store and Config.DiskEpochs must still be open.
func (h *Host) Close() error {
	recovered := h.Recovered() && h.hasBuilds()
	h.stop()
	if recovered {
		h.recordCleanShutdown()
	}
	return h.log.Close()
}

func (h *Host) stop() {
	h.mu.Lock()
	h.cancel()
	h.mu.Unlock()
	h.eachGroup(func(g *Group) { g.halt(stopped) })
	h.callbacks.deliver()
	h.tasks.Wait()
}

// Failed delivers the error after which the host cannot go on. The process
// should then exit, or if the error is raftlog.ErrCorrupt or ErrSuperseded, start again.
func (h *Host) Failed() <-chan error { return h.failed }

func (h *Host) fail(err error) {
	select {
	case h.failed <- err:
	default:
	}
}

// Group returns this node's replica of a shard, or nil if it has none.
func (h *Host) Group(shard base.ShardID) *Group {
	if g := h.find(shard); g != nil && g.hosted.Load() {
		return g
	}
	return nil
}

// find returns a shard's group, which may be dormant, or nil.
func (h *Host) find(shard base.ShardID) *Group {
	if groups := *h.groups.Load(); int(shard) < len(groups) {
		return groups[shard]
	}
	return nil
}

// shards yields the shards that are not gone.
func (h *Host) shards(yield func(base.ShardID) bool) {
	for shard := range base.ShardID(h.config.Placement.ShardIDs()) {
		if !h.config.Placement.Gone(shard) && !yield(shard) {
			return
		}
	}
}

// group returns a shard's group, making a dormant one if need be. It returns
// nil if there is no such shard, or the host is closing.
func (h *Host) group(shard base.ShardID) *Group {
	if g := h.find(shard); g != nil || int(shard) >= h.config.Placement.ShardIDs() || h.config.Placement.Gone(shard) {
		return g
	}
	return h.addGroup(shard)
}

// addGroup is like group, for a shard that may be gone.
func (h *Host) addGroup(shard base.ShardID) *Group {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.find(shard) == nil && h.ctx.Err() == nil {
		groups := make([]*Group, h.config.Placement.ShardIDs())
		copy(groups, *h.groups.Load())
		groups[shard] = newGroup(h, shard)
		h.groups.Store(&groups)
		h.tasks.Go(groups[shard].keepApplying)
	}
	return h.find(shard)
}

// eachGroup visits every group with its lock held.
func (h *Host) eachGroup(visit func(*Group)) {
	for _, g := range *h.groups.Load() {
		if g != nil {
			g.mu.Lock()
			visit(g)
			g.mu.Unlock()
		}
	}
}

// addTask registers a task that Close must wait for. It returns false if the host is closing.
func (h *Host) addTask() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ctx.Err() != nil {
		return false
	}
	h.tasks.Add(1)
	return true
}

func (h *Host) spawn(task func()) {
	if h.addTask() {
		go func() {
			defer h.tasks.Done()
			task()
		}()
	}
}

// keepTicking ticks all groups at once, so that their heartbeats share a frame. A stalled process misses
// ticks, and so does not mistake its own stall for its leader's failure.
func (h *Host) keepTicking() {
	stalls, slow := stallDetector{end: h.log.End()}, false
	var applies storeWatch
	for range ticker.Every(h.ctx, tickInterval) {
		h.logProgress.notify()
		if fault.On("replica.frozen") {
			continue
		}
		now := h.ticks.Add(1)
		logKeepsUp, storeKeepsUp := stalls.keepsUp(h.log.Synced(), h.log.End(), now), applies.keepsUp(h.config.Store.Commits(), now)
		h.stalled.Store(!logKeepsUp || !storeKeepsUp)
		h.comparePeers(&stalls, now)
		slow = h.config.Transport.Slow() || slow && now < stalls.bulkUntil // nobody is judged during a bulk load
		if slow {                                                          // that verdict has taken seconds already
			h.lastFit.Store(min(h.lastFit.Load(), now-steadyTicks))
		} else if !h.stalled.Load() && h.config.Fit() && !h.config.Full() {
			h.lastFit.Store(now)
		}
		h.foundShards()
		h.proposeQueued()
		h.tickGroups(now)
		h.callbacks.deliver()
		h.peers.tick(now)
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

// onLogSynced releases the messages that waited for a batch of the log to become durable.
func (h *Host) onLogSynced(groups []raftlog.GroupID) {
	h.logProgress.notify()
	for _, id := range groups {
		g := h.find(base.ShardID(id))
		if g == nil { // the log of a shard that is gone was dropped at the start
			continue
		}
		g.mu.Lock()
		g.advance()
		g.mu.Unlock()
	}
	if h.log.Delay() == 0 { // so that the next write's entries share a frame with these acknowledgements
		h.proposeQueued()
	}
	h.flush()
}

// beforeLogWrite adds the queued commands to the log's open batch, and sends them.
func (h *Host) beforeLogWrite() {
	h.proposeQueued()
	h.flush()
}

func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// withGroup visits a shard's group with its lock held.
func (h *Host) withGroup(shard base.ShardID, visit func(*Group)) {
	if g := h.group(shard); g != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		visit(g)
	}
}

// receive handles a batch, on the goroutine that reads its connection.
func (h *Host) receive(from base.NodeID, b *batch) {
	if fault.On("replica.frozen") {
		return
	}
	p := h.peers.get(from)
	p.heardAt.Store(h.ticks.Load())
	if slices.ContainsFunc(b.messages, func(m message) bool { return m.kind == raftpb.MsgAppResp && !m.reject }) {
		p.ackedAt.Store(h.ticks.Load())
	}
	p.receive(b, h.dispatch)
	if h.writeIsSlow() {
		h.proposeQueued()
	}
	h.flush()
}

// dispatch gives the parts of a batch to their groups.
func (h *Host) dispatch(from base.NodeID, b *batch) {
	// Recovery responses come last, because the Raft messages in the same batch may be older.
	for i := range b.messages {
		h.withGroup(b.messages[i].shard, func(g *Group) { g.deliver(from, &b.messages[i]) })
	}
	for _, q := range b.requests {
		h.withGroup(q.shard, func(g *Group) {
			g.unquiesce()
			g.respond(from, q)
		})
	}
	for _, r := range b.responses {
		h.withGroup(r.shard, func(g *Group) { g.handleResponse(from, r) })
	}
}

// flush runs the commit callbacks that are due, and sends the urgent messages. The
// caller must hold no group's lock.
func (h *Host) flush() {
	h.callbacks.deliver()
	h.peers.flush()
}
