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
	// The connection then counts as crowded for crowdedBatches. A direct write
	// takes a frame as it comes, so it would seldom find out that they still do.
	crowdedFrames  = 3
	crowdedBatches = 32
	// maxDirectWrites bounds how long a sender goes on writing for others.
	maxDirectWrites = 2
	// maxKeptBytes bounds a write buffer that is kept for reuse.
	maxKeptBytes = 1 << 20
)

var errQueueFull = errors.New("the queue to the peer is full")

// An outbox collects a connection's outgoing frames, and writes them in batches.
//
// Waking a goroutine costs more than a write. So whoever flushes does the write,
// if that takes no waiting. The connection's writer goroutine does the rest: a
// batch that the socket has no room for, one-way messages, and all the batches
// of a crowded connection.
type outbox struct {
	ctx  context.Context // the connection's
	wake chan []byte     // passes the turn to the writer, with what is left of a batch

	mu      sync.Mutex
	link    *link         // nil until the writer has started
	writing bool          // someone has the turn, and keeps it until nothing is queued
	crowded int           // for so many more batches
	queued  []byte        // room for an opening, then frames; or empty
	spare   []byte        // the last batch, whose buffer takes the next but one
	frames  int           // in queued
	repairs bool          // one of them makes up for lost datagrams, and must not be one
	drained chan struct{} // closed when queued is taken; nil unless someone waits
	taken   uint64        // how many batches have been
}

// newOutbox returns an outbox whose writer has the turn, and has yet to start.
func newOutbox(ctx context.Context) *outbox {
	return &outbox{ctx: ctx, wake: make(chan []byte, 1), writing: true}
}

// offer queues a frame if there is room, and returns the number of its batch.
// The frame leaves once someone has flushed.
func (b *outbox) offer(h header, m wire.Message) (number uint64, err error) {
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
		b.queued = append(b.queued, make([]byte, openingBytes)...)
	}
	if b.queued, err = appendFrame(b.queued, h, m); err == nil {
		b.frames++
		b.repairs = b.repairs || h.kind == kindPing || h.kind == kindPong || h.kind == kindMissed
	}
	return b.taken + 1, err
}

// put is offer, but waits for room.
func (b *outbox) put(ctx context.Context, h header, m wire.Message) (number uint64, err error) {
	for {
		if number, err = b.offer(h, m); err != errQueueFull {
			return number, err
		}
		b.flush()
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

// mayHaveLeft reports whether the batch of that number was taken. Once the connection's
// context has ended the answer is final.
func (b *outbox) mayHaveLeft(number uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return number <= b.taken
}

// signal sends a frame that has no message.
func (b *outbox) signal(h header) {
	b.offer(h, nil)
	b.flush()
}

// flushSoon has the writer send what is queued. It is for senders who hold
// locks, and so must not spend a system call: a hot row's next update waits for them.
func (b *outbox) flushSoon() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rouse()
}

// rouse gives the writer the turn, if nobody has it and there is something to
// write. The caller holds mu.
func (b *outbox) rouse() {
	if !b.writing && len(b.queued) > 0 {
		b.writing = true
		b.wake <- nil
	}
}

// flush sees to it that what is queued leaves. It never blocks.
func (b *outbox) flush() {
	b.mu.Lock()
	if b.writing || b.crowded > 0 {
		b.rouse()
		b.mu.Unlock()
		return
	}
	b.writing = true
	for range maxDirectWrites {
		next := b.take()
		b.mu.Unlock()
		if next.bytes == nil {
			return
		}
		bytes := b.link.dispatch(next)
		if n := b.link.TryWrite(bytes); n < len(bytes) {
			b.wake <- bytes[n:]
			return
		}
		b.mu.Lock()
	}
	b.writing = false
	b.rouse()
	b.mu.Unlock()
}

// take returns the next batch to whoever has the turn and holds mu. If there is
// none it returns one without bytes, and the turn is over.
func (b *outbox) take() batch {
	if cap(b.spare) > maxKeptBytes {
		b.spare = nil
	}
	if b.ctx.Err() != nil {
		b.queued = nil
	}
	if len(b.queued) == 0 {
		b.writing = false
		return batch{}
	}
	b.queued, b.spare = b.spare[:0], b.queued
	b.taken++
	if b.crowded = max(b.crowded-1, 0); b.frames >= crowdedFrames {
		b.crowded = crowdedBatches
	}
	next := batch{bytes: b.spare, frames: b.frames, repairs: b.repairs}
	b.frames, b.repairs = 0, false
	if b.drained != nil {
		close(b.drained)
		b.drained = nil
	}
	return next
}

// write is the connection's writer. It returns when the connection ends.
func (b *outbox) write(l *link) error {
	b.mu.Lock()
	b.link = l
	b.mu.Unlock()
	for {
		b.mu.Lock()
		if b.crowded > 0 && len(b.queued) > 0 {
			// The cores are short. Letting whoever is ready add their frames
			// first saves system calls.
			b.mu.Unlock()
			runtime.Gosched()
			b.mu.Lock()
		}
		next := b.take()
		b.mu.Unlock()
		var bytes []byte
		if next.bytes != nil {
			bytes = l.dispatch(next)
		} else {
			select {
			case bytes = <-b.wake:
			case <-b.ctx.Done():
				return context.Cause(b.ctx)
			}
		}
		if len(bytes) > 0 {
			if _, err := l.Write(bytes); err != nil {
				return err
			}
		}
	}
}
