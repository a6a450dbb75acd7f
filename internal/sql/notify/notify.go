// Package notify carries the notifications of NOTIFY to the sessions that LISTEN, on all nodes.
//
// After a transaction has committed, its node writes its notifications to a key of its own in etcd, together with
// all others that are waiting. A node that has had a listener watches those keys.
//
// Each write also names the channels of the node's commits that are under way, and a deadline for them, which the
// shards enforce. A commit begins only once etcd has that [Intent].
//
// Invariants:
//
//   - All listeners get notifications in the order of their commits (order.go), and none twice.
//   - A listener gets each that etcd has taken since its LISTEN, or it is disconnected.
//   - If a node misses its deadline, or cannot learn a commit's outcome, those channels' listeners are disconnected
//     after the deadline.
package notify

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
)

const (
	prefix = "notifications/"

	// clusterRate bounds the bytes that all nodes together write in a second, since etcd keeps minutes of history.
	clusterRate   = 1 << 20
	maxBatchBytes = 128 << 10
	// writeBytes is what a write adds to that history, beside its notifications.
	writeBytes = 200

	// patience is how long a client waits for etcd. After a commit, its notifications then stay queued.
	patience   = 5 * time.Second
	retryPause = 100 * time.Millisecond
)

// A Channel is a name in one database.
type Channel struct {
	Database uint32
	Name     string
}

// A Notification is immutable once it is published.
type Notification struct {
	Channel
	Payload string
	PID     int32          // of the session that sent it
	At      base.Timestamp `json:",omitzero"` // of its commit, since wire.V8
}

// Bytes returns about how much memory it takes.
func (n *Notification) Bytes() int { return 96 + len(n.Name) + len(n.Payload) }

// A batch is one write to etcd.
type batch struct {
	position
	promise
	Items []*Notification
	Lost  []Channel `json:",omitempty"` // of commits whose outcome is unknown

	closes  []func() // one for each intent that ends with it
	bytes   int
	written chan struct{}
}

// A position tells a batch from a repetition of its write.
type position struct{ Process, Serial uint64 }

// Plane is the control plane.
type Plane interface {
	Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error)
	Txn(ctx context.Context) clientv3.Txn
	Watch(ctx context.Context, prefix string, apply func(control.Update))
	Self() base.NodeID
	Size() int
	Version() wire.Version
}

// A Hub serves one node.
type Hub struct {
	plane  Plane
	clock  *clock.Clock
	budget int // bytes for the batches that wait, and as many for what listeners have yet to take

	wanted, queued chan struct{} // each holds one signal
	watching       chan struct{} // closed once the watch has begun

	revision int64 // of this node's key, as far as Run knows

	mu           sync.Mutex
	last         position // that this node has given out
	queue        []*batch
	queueBytes   int
	seen         map[string]position // by key; nil until the watch has begun
	advanced     chan struct{}       // closed and replaced when seen or promises change
	listeners    map[Channel]map[*Listener]bool
	backlogged   map[*Listener]bool
	backlogBytes int

	open           map[Channel]map[*Intent]bool // this node's
	idleFloor      base.Timestamp               // the last floor that an intent had which was not pinned
	abandoned      []*Intent
	taken, stored  uint64         // the last batch that has left the queue, and the last that etcd has
	deadline       base.Timestamp // no later batch has an earlier one
	storedDeadline base.Timestamp
	wrote          chan struct{}      // closed and replaced when stored changes
	promises       map[uint64]promise // by process, if it has open channels
}

// NewHub returns one that keeps about so many bytes at most.
func NewHub(plane Plane, clock *clock.Clock, bytes int) *Hub {
	return &Hub{
		plane: plane, budget: bytes / 2, last: position{Process: rand.Uint64()}, listeners: map[Channel]map[*Listener]bool{},
		clock: clock, open: map[Channel]map[*Intent]bool{}, wrote: make(chan struct{}), promises: map[uint64]promise{},
		backlogged: map[*Listener]bool{},
		wanted:     make(chan struct{}, 1), queued: make(chan struct{}, 1), watching: make(chan struct{}), advanced: make(chan struct{}),
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// await reports whether a channel has yielded before ctx has ended.
func await(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}

func (h *Hub) key() string { return fmt.Sprint(prefix, h.plane.Self()) }

// Run sends and receives until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	defer async.Spawn(func(ctx context.Context) {
		if await(ctx, h.wanted) {
			h.plane.Watch(ctx, prefix, h.receive)
		}
	})()
	defer async.Spawn(h.keepTime)()
	if !await(ctx, h.queued) || !retry(ctx, func() bool { return h.inherit(ctx) == nil }) {
		return
	}
	limiter := rate.NewLimiter(clusterRate, 8*maxBatchBytes) // JSON takes up to six bytes for one
	var now clock.Interval
	readClock := func() bool {
		var err error
		now, err = h.clock.Now()
		return err == nil
	}
	for retry(ctx, readClock) {
		b := h.next(now, h.plane.Version() >= wire.V8)
		if b == nil {
			await(ctx, h.queued)
			continue
		}
		value, _ := json.Marshal(b) // it has only plain fields
		limiter.SetLimit(clusterRate / rate.Limit(max(h.plane.Size(), 1)))
		if limiter.WaitN(ctx, len(value)+writeBytes) == nil && retry(ctx, func() bool { return h.write(ctx, string(value)) }) {
			h.noteStored(b)
		}
		close(b.written)
	}
}

// retry reports whether try has succeeded before ctx has ended.
func retry(ctx context.Context, try func() bool) bool {
	for ; ctx.Err() == nil; async.Sleep(ctx, retryPause) {
		if try() {
			return true
		}
	}
	return false
}

// next returns the batch to write, or nil. ordered says that all nodes go by timestamps and floors.
func (h *Hub) next(now clock.Interval, ordered bool) *batch {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.queue) == 0 {
		return nil
	}
	b := h.queue[0]
	h.queue, h.queueBytes = slices.Delete(h.queue, 0, 1), h.queueBytes-b.bytes
	for _, end := range b.closes {
		end()
	}
	h.taken, h.deadline, h.idleFloor = b.Serial, max(h.deadline, now.Latest.Add(term)), max(h.idleFloor, now.Earliest)
	b.Deadline = h.deadline
	for channel, intents := range h.open {
		b.Open = append(b.Open, channel)
		if ordered {
			b.Floors = append(b.Floors, h.floorOf(intents))
		}
	}
	return b
}

// write is conditional, so that one that arrives late cannot replace a newer promise.
func (h *Hub) write(ctx context.Context, value string) bool {
	key := h.key()
	unchanged := clientv3.Compare(clientv3.ModRevision(key), "=", h.revision)
	reply, err := h.plane.Txn(ctx).If(unchanged).Then(clientv3.OpPut(key, value)).Else(clientv3.OpGet(key)).Commit()
	if err != nil {
		return false
	}
	if reply.Succeeded {
		h.revision = reply.Header.Revision
		return true
	}
	h.revision = 0
	for _, kv := range reply.Responses[0].GetResponseRange().Kvs {
		h.revision = kv.ModRevision
	}
	return false
}

func (h *Hub) noteStored(b *batch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stored, h.storedDeadline = b.Serial, b.Deadline
	close(h.wrote)
	h.wrote = make(chan struct{})
}

// CheckRoom comes before a transaction may notify, since nothing can be refused after its commit.
func (h *Hub) CheckRoom() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.queueBytes > h.budget {
		return pgerr.New(pgerr.ProgramLimitExceeded, "too many notifications in the NOTIFY queue")
	}
	return nil
}

// Publish sends those of a transaction that has committed at a time, which is 0 if it has written nothing. It returns
// once this node's listeners have them, and the session's own, which may be nil, can be sent them.
func (i *Intent) Publish(ctx context.Context, items []*Notification, committed base.Timestamp, own *Listener) {
	h := i.hub
	var at base.Timestamp
	if h.plane.Version() >= wire.V8 {
		at = i.stamp(ctx, committed)
	}
	for _, n := range items {
		n.At = at
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	b := h.enqueue(items, i)
	for next := b.written; next != nil && await(ctx, next); {
		h.mu.Lock()
		next = h.advanced
		if h.seen == nil || h.seen[h.key()].covers(b.position) && (own == nil || own.due() >= own.placeFor(at)) {
			next = nil
		}
		h.mu.Unlock()
	}
}

func (p position) covers(other position) bool {
	return p.Process == other.Process && p.Serial >= other.Serial
}

// enqueue ends an intent. It returns the batch that has the last item.
func (h *Hub) enqueue(items []*Notification, ended *Intent) *batch {
	h.mu.Lock()
	defer h.mu.Unlock()
	b := h.tail(0)
	for _, n := range items {
		b = h.tail(n.Bytes())
		b.Items, b.bytes, h.queueBytes = append(b.Items, n), b.bytes+n.Bytes(), h.queueBytes+n.Bytes()
	}
	b.closes = append(b.closes, ended.close)
	return b
}

// tail returns the last batch of the queue, and adds one unless that has room for so many bytes.
func (h *Hub) tail(bytes int) *batch {
	if len(h.queue) == 0 || h.queue[len(h.queue)-1].bytes+bytes > maxBatchBytes {
		h.last.Serial++
		h.queue = append(h.queue, &batch{position: h.last, written: make(chan struct{})})
		signal(h.queued)
	}
	return h.queue[len(h.queue)-1]
}

// Watch comes before a LISTEN. From its return on, the node receives all that is published.
func (h *Hub) Watch(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*patience, pgerr.New(pgerr.CannotConnectNow, "cannot LISTEN while the cluster's control plane is unavailable"))
	defer cancel()
	signal(h.wanted)
	if await(ctx, h.watching) {
		return nil
	}
	return context.Cause(ctx)
}

var errMissed = pgerr.New(pgerr.AdminShutdown, "terminating connection because it may have missed notifications")

func (h *Hub) receive(update control.Update) {
	h.mu.Lock()
	defer h.mu.Unlock()
	first := h.seen == nil
	if first {
		h.seen = map[string]position{}
		close(h.watching)
	}
	for _, change := range update.Changes {
		var b batch
		if json.Unmarshal(change.Value, &b) != nil || h.seen[change.Key].covers(b.position) {
			continue
		}
		h.seen[change.Key] = b.position
		delete(h.promises, b.Process)
		if len(b.Open) > 0 && !(first && h.hasPassed(b.Deadline)) {
			h.promises[b.Process] = b.promise
		}
		switch {
		case first:
		case update.Reset: // etcd no longer has the history
			h.eachListener(func(l *Listener) { l.disconnect(errMissed) })
		default:
			h.distribute(b.Items)
			h.disconnect(b.Lost)
		}
	}
	h.wakeListeners()
}
