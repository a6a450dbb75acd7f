package transport

import (
	"context"
	"errors"
	"runtime"
	"sync"

	"ledgerline/internal/wire"
)

const (
	// maxQueuedBytes bounds what waits behind a connection's current write,
	// give or take one message. Past it calls and replies wait.
	maxQueuedBytes = 32 << 20
	// One-way messages cannot wait, and are dropped. They have further room, or
	// large calls that keep the queue full would cost a leader its heartbeats.
	maxOneWayBytes = 2 * maxQueuedBytes
	// A batch of crowdedFrames shows that frames come faster than they leave.
	crowdedFrames = 3
	// maxKeptBytes bounds a write buffer that is kept for reuse.
	maxKeptBytes = 1 << 20
)

var errQueueFull = errors.New("the queue to the peer is full")

// An outbox collects a connection's outgoing frames for its one writer.
type outbox struct {
	ctx     context.Context // the connection's
	wake    chan struct{}
	crowded bool // the last batch was; only the writer uses it

	mu      sync.Mutex
	queued  []byte        // room for a stamp, then frames; or empty
	frames  int           // in queued
	drained chan struct{} // closed when queued is taken; nil unless someone waits
	taken   uint64        // how many batches the writer has taken
}

func newOutbox(ctx context.Context) *outbox {
	return &outbox{ctx: ctx, wake: make(chan struct{}, 1)}
}

// offer queues a frame if there is room, and returns the number of its batch.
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
	if len(b.queued) == 0 {
		b.queued = append(b.queued, make([]byte, headerBytes)...)
		select {
		case b.wake <- struct{}{}:
		default:
		}
	}
	b.frames++
	b.queued, err = appendFrame(b.queued, h, m)
	return b.taken + 1, err
}

// put is offer, but waits for room.
func (b *outbox) put(ctx context.Context, h header, m wire.Message) (batch uint64, err error) {
	for {
		if batch, err = b.offer(h, m); err != errQueueFull {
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

// mayHaveLeft reports whether the writer took a batch. Once the connection's
// context has ended the answer is final.
func (b *outbox) mayHaveLeft(batch uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return batch <= b.taken
}

// take exchanges an empty buffer for the queued frames.
func (b *outbox) take(spare []byte) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ctx.Err() != nil {
		b.queued = nil
		return nil, context.Cause(b.ctx)
	}
	frames := b.queued
	b.queued = spare
	b.taken++
	b.crowded, b.frames = b.frames >= crowdedFrames, 0
	if b.drained != nil {
		close(b.drained)
		b.drained = nil
	}
	return frames, nil
}

// writeBatches empties b into l until the connection ends.
func (t *Transport) writeBatches(b *outbox, l *link) error {
	var spare []byte
	for {
		select {
		case <-b.wake:
		case <-b.ctx.Done():
		}
		// When the cores are short, letting whoever is ready add their frames
		// first saves system calls. Otherwise it only wakes another thread.
		if b.crowded {
			runtime.Gosched()
		}
		frames, err := b.take(spare)
		if err != nil {
			return err
		}
		stamp := header{kind: kindStamp}
		if c := t.clock.Load(); c != nil {
			stamp.number = uint64((*c).Stamp())
		}
		stamp.put(frames, 0)
		if _, err := l.Write(frames); err != nil {
			return err
		}
		if spare = frames[:0]; cap(spare) > maxKeptBytes {
			spare = nil
		}
	}
}
