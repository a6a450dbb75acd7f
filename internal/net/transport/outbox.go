package transport

import (
	"context"
	"errors"
	"runtime"
	"sync"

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
)

var errQueueFull = errors.New("the queue to the peer is full")

// An Urgent message is a request or a reply that other transactions may be waiting behind, such as one of
// a lock's holder. If Urgent reports true it is not delayed to share a write, and nor are the frames before it.
type Urgent interface{ Urgent() bool }

// An outbox collects a connection's outgoing frames, which are written in batches.
// Senders never touch the socket, so they may hold locks.
type outbox struct {
	ctx    context.Context // the connection's
	wake   chan struct{}   // tells the ordinary writer that queued is no longer empty
	urgent chan struct{}   // tells the other writer that it has an Urgent frame

	patience *patience

	writing sync.Mutex // held from the taking of a batch to the end of its write, which keeps the order
	spare   []byte     // the buffer of the last batch

	mu      sync.Mutex
	queued  []byte        // a header for the sender's timestamp, then frames; or empty
	drained chan struct{} // closed when queued is taken; nil unless someone waits
	taken   uint64        // how many batches have been taken for writing
}

func newOutbox(ctx context.Context, p *patience) *outbox {
	return &outbox{ctx: ctx, wake: make(chan struct{}, 1), urgent: make(chan struct{}, 1), patience: p}
}

// offer queues a frame unless the queue is full, and returns the number of its batch.
// It never blocks.
func (b *outbox) offer(h header, m wire.Message) (batch uint64, err error) {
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
	if u, ok := m.(Urgent); ok && u.Urgent() {
		notify(b.urgent)
	} else if len(b.queued) == 0 {
		notify(b.wake)
	}
	if len(b.queued) == 0 {
		b.queued = append(b.queued, make([]byte, headerBytes)...)
	}
	before := len(b.queued)
	b.queued, err = appendFrame(b.queued, h, m)
	b.patience.noteMessage(len(b.queued) - before)
	return b.taken + 1, err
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
	if b.drained != nil {
		close(b.drained)
		b.drained = nil
	}
	return batch
}

// write runs the connection's two writers, and returns when the connection ends. The ordinary one lets
// frames gather, which saves system calls. On a busy node it then waits at the back of the run queue,
// where nothing can hurry it. So another writes the batch at once when an Urgent frame joins it.
func (b *outbox) write(l *link) error {
	var urgent sync.WaitGroup
	defer urgent.Wait()
	urgent.Go(func() { _ = b.writeWhen(l, b.urgent, func() {}) }) // its failure closes l, and so ends the other
	return b.writeWhen(l, b.wake, func() {
		if !l.t.coalescer.await() {
			runtime.Gosched()
		}
	})
}

// writeWhen writes a batch for each signal, after calling gather. It closes the link when it returns.
func (b *outbox) writeWhen(l *link, signals <-chan struct{}, gather func()) error {
	defer l.Close()
	for {
		select {
		case <-signals:
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		}
		gather()
		if err := b.writeBatch(l); err != nil {
			return err
		}
	}
}

func (b *outbox) writeBatch(l *link) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	batch := b.take(b.spare)
	if batch == nil {
		return nil
	}
	b.spare = batch
	if cap(batch) > maxKeptBytes {
		b.spare = nil
	}
	l.t.putTimestamp(batch)
	_, err := l.Write(batch)
	return err
}
