package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/wire"
)

const (
	// maxQueuedBytes bounds what waits behind a connection's current write,
	// give or take one message. Past it calls and replies wait.
	maxQueuedBytes = 32 << 20
	// One-way messages cannot wait, and are dropped. Their limit is higher, or large calls that
	// keep the queue full would make a Raft leader lose its heartbeats.
	maxOneWayBytes = 2 * maxQueuedBytes
	// maxKeptBytes bounds a write buffer that is kept for reuse.
	maxKeptBytes = 1 << 20
	// maxLinger is how long a frame waits for another to share its write.
	maxLinger = time.Millisecond
)

var errQueueFull = errors.New("the queue to the peer is full")

// An Urgent message is a request or a reply that other transactions may be waiting behind, such as one of
// a lock's holder. If Urgent reports true it is not delayed to share a write, and nor are the frames before it.
type Urgent interface{ Urgent() bool }

func isUrgent(m wire.Message) bool {
	u, ok := m.(Urgent)
	return ok && u.Urgent()
}

// A departure says how a frame leaves its outbox.
type departure uint8

const (
	byWriter departure = iota // one of the connection's writers is woken for it
	withNext                  // it waits for another frame, up to maxLinger
)

// An outbox collects a connection's outgoing frames, which are written in batches.
// Senders never wait for the socket, so they may hold locks.
type outbox struct {
	ctx    context.Context      // the connection's
	link   atomic.Pointer[link] // nil until the writers run
	wake   chan struct{}        // tells the ordinary writer that queued is no longer empty
	urgent chan struct{}        // tells the other writer that it has an Urgent frame

	patience *patience

	writing sync.Mutex // held from the taking of a batch to the end of its write, which keeps the order
	spare   []byte     // the buffer of the last batch
	stalled bool       // the socket has taken only a part of that batch

	mu      sync.Mutex
	queued  []byte        // a header for the sender's timestamp, then frames; or empty
	woken   bool          // the ordinary writer has been told of them
	hurried bool          // one of them is Urgent
	corked  bool          // the connection's reader will see to them
	linger  *time.Timer   // runs while they all leave withNext
	lingers bool          // it is running
	drained chan struct{} // closed when queued is taken; nil unless someone waits
	taken   uint64        // how many batches have been taken for writing
}

func newOutbox(ctx context.Context, p *patience) *outbox {
	return &outbox{ctx: ctx, wake: make(chan struct{}, 1), urgent: make(chan struct{}, 1), patience: p}
}

// offer is enqueue for a frame that leaves byWriter.
func (b *outbox) offer(h header, m wire.Message) (batch uint64, err error) {
	return b.enqueue(h, m, byWriter)
}

// enqueue queues a frame unless the queue is full, and returns the number of its batch.
// It never blocks.
func (b *outbox) enqueue(h header, m wire.Message, how departure) (batch uint64, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	limit := maxQueuedBytes
	if h.kind == kindOneWay {
		limit = maxOneWayBytes
	}
	// Frames without a message are few, and a cancellation must not be lost.
	if m != nil && len(b.queued) > limit {
		return 0, errQueueFull
	}
	b.hurried = b.hurried || isUrgent(m)
	if how == byWriter && !b.corked {
		b.wakeWriter()
	} else if how == withNext && len(b.queued) == 0 {
		b.startLingering()
	}
	if len(b.queued) == 0 {
		b.queued = append(b.queued, make([]byte, headerBytes)...)
	}
	before := len(b.queued)
	b.queued, err = appendFrame(b.queued, h, m)
	b.patience.noteMessage(len(b.queued) - before)
	return b.taken + 1, err
}

// wakeWriter is called with mu held.
func (b *outbox) wakeWriter() {
	if b.hurried {
		notify(b.urgent)
	} else if !b.woken {
		b.woken = true
		notify(b.wake)
	}
}

// startLingering is called with mu held.
func (b *outbox) startLingering() {
	b.lingers = true
	if b.linger == nil {
		b.linger = time.AfterFunc(maxLinger, b.flush)
	} else {
		b.linger.Reset(maxLinger)
	}
}

// cork keeps frames from waking a writer until uncork is called, which must be soon. It
// reports false, and does nothing, if the peer is slow to take what is queued.
func (b *outbox) cork() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.queued) > maxKeptBytes {
		return false
	}
	b.corked = true
	return true
}

// uncork writes what has been queued, unless that is to wait for the node's other writes.
func (b *outbox) uncork() {
	l := b.link.Load()
	b.mu.Lock()
	b.corked = false
	now := len(b.queued) > 0
	if now && !b.hurried && (l == nil || l.t.coalescer.interval() > 0) {
		now = false
		b.wakeWriter()
	}
	b.mu.Unlock()
	if now {
		b.flush()
	}
}

func notify(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// put is offer, but waits while the queue is full.
func (b *outbox) put(ctx context.Context, h header, m wire.Message) (batch uint64, err error) {
	for {
		batch, err = b.offer(h, m)
		if err != errQueueFull {
			return batch, err
		}
		select {
		case <-b.whenDrained():
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		case <-b.ctx.Done():
			return 0, notSent(context.Cause(b.ctx))
		}
	}
}

func (b *outbox) whenDrained() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.queued) == 0 {
		already := make(chan struct{})
		close(already)
		return already
	}
	if b.drained == nil {
		b.drained = make(chan struct{})
	}
	return b.drained
}

// mayHaveLeft reports whether a batch was taken for writing. The connection must have ended, or a
// call could fail with ErrNotSent and still be sent afterwards.
func (b *outbox) mayHaveLeft(batch uint64) bool {
	if b.ctx.Err() == nil {
		invariant.Violated("a call was failed while its connection could still send it")
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return batch <= b.taken
}

// signal sends a frame that has no message.
func (b *outbox) signal(h header) { b.offer(h, nil) }

func (b *outbox) length() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.queued)
}

// take returns the queued batch, and queues later frames in spare. Once the connection has ended it
// takes nothing, which mayHaveLeft relies on.
func (b *outbox) take(spare []byte) (batch []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ctx.Err() != nil || len(b.queued) == 0 {
		return nil
	}
	batch, b.queued = b.queued, spare[:0]
	b.taken++
	if b.lingers {
		b.linger.Stop()
	}
	b.woken, b.hurried, b.lingers = false, false, false
	if b.drained != nil {
		close(b.drained)
		b.drained = nil
	}
	return batch
}
