package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/wire"
)

const (
	// A peer that owes an answer is pinged after one tick without a byte from
	// it, and given up after maxSilentTicks. Counting ticks rather than time
	// keeps a pause of this node from being blamed on the peer.
	tickInterval   = 200 * time.Millisecond
	maxSilentTicks = 6

	// redialInterval spaces out dials to a peer that refuses them.
	redialInterval = 50 * time.Millisecond
	// suspicionLifetime is how long a peer's silence counts against it when
	// nobody has tried it again.
	suspicionLifetime = 2 * time.Second
)

// An outbound is a connection that this node dialed, or is dialing. Frames may
// be queued on it from the start.
type outbound struct {
	t      *Transport
	to     NodeID
	ctx    context.Context
	cancel context.CancelCauseFunc
	outbox *outbox
	// suspect is set if the peer was silent just before this dial. Calls then
	// fail at once instead of waiting for the dial.
	suspect bool
	link    atomic.Pointer[link]    // nil until the handshake is done
	wayBack atomic.Pointer[inbound] // if not nil, one-way messages take that instead

	unanswered  atomic.Bool  // a one-way message was sent since the peer was last heard
	streams     atomic.Int32 // open ones, which rely on this connection to notice silence
	silentTicks int          // only tick uses it

	mu       sync.Mutex
	last     uint64 // the number of the latest call
	calls    map[uint64]chan<- answer
	failedAt time.Time
}

// An answer ends a call. Its kind is 0 if the connection died first.
type answer struct {
	kind    kind
	message []byte
}

// answers holds empty channels for reuse.
var answers = sync.Pool{New: func() any { return make(chan answer, 1) }}

func notSent(cause error) error { return fmt.Errorf("%w: %v", ErrNotSent, cause) }

// connection returns the connection to a node, and dials one if need be. The
// result is dead if it is too soon to dial again.
func (t *Transport) connection(to NodeID) *outbound {
	t.mu.RLock()
	o := t.outbound[to]
	t.mu.RUnlock()
	if o != nil && (o.ctx.Err() == nil || o.sinceFailure() < redialInterval) {
		return o
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	if current := t.outbound[to]; current != o {
		return current
	}
	next := &outbound{t: t, to: to, calls: map[uint64]chan<- answer{}}
	next.ctx, next.cancel = context.WithCancelCause(t.ctx)
	next.outbox = newOutbox(next.ctx)
	next.suspect = o != nil && errors.Is(context.Cause(o.ctx), errSilent) && o.sinceFailure() < suspicionLifetime
	t.outbound[to] = next
	if t.ctx.Err() == nil {
		t.running.Go(func() { next.fail(next.run()) })
	}
	return next
}

func (o *outbound) run() error {
	l, err := o.t.dial(o.ctx, o.to, 0)
	if err != nil {
		return err
	}
	o.link.Store(l)
	defer l.attach(o)()
	o.t.running.Go(func() { o.fail(o.outbox.write(l)) })
	_, err = newIntake(l, l).nextCall() // none comes this way, so it delivers replies until it fails
	return err
}

// fail ends the connection and every call on it.
func (o *outbound) fail(cause error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failedAt.IsZero() {
		o.failedAt = time.Now()
	}
	o.cancel(fmt.Errorf("node %d: %w", o.to, cause))
	for _, reply := range o.calls {
		reply <- answer{}
	}
	clear(o.calls)
}

func (o *outbound) sinceFailure() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	return time.Since(o.failedAt)
}

// usable returns an error if a request should not wait on this connection.
func (o *outbound) usable() error {
	if o.ctx.Err() != nil {
		return notSent(context.Cause(o.ctx))
	}
	if o.suspect && o.link.Load() == nil {
		return notSent(fmt.Errorf("node %d: %w", o.to, errSilent))
	}
	return nil
}

// A call is a request that has been queued, and whose answer has not been taken.
type call struct {
	on            *outbound
	number, batch uint64
	reply         chan answer
}

// start sends a request.
func (o *outbound) start(ctx context.Context, method uint8, request wire.Message) (c call, err error) {
	c = call{on: o, reply: answers.Get().(chan answer)}
	if c.number, err = o.expect(c.reply); err != nil {
		return call{}, err
	}
	if c.batch, err = o.outbox.put(ctx, header{kind: kindCall, method: method, number: c.number}, request); err != nil {
		o.forget(c.number)
		return call{}, err
	}
	o.outbox.flush()
	return c, nil
}

// wait returns the encoded reply.
func (c call) wait(ctx context.Context) ([]byte, error) {
	select {
	case a := <-c.reply:
		answers.Put(c.reply)
		return c.on.interpret(a, c.batch)
	case <-ctx.Done():
		if c.on.forget(c.number) != nil {
			c.on.outbox.signal(header{kind: kindCancel, number: c.number})
		}
		return nil, context.Cause(ctx)
	}
}

func (o *outbound) interpret(a answer, batch uint64) ([]byte, error) {
	switch {
	case a.kind == kindReply:
		return a.message, nil
	case a.kind == kindFailure:
		return nil, decodeFailure(a.message)
	case a.kind == kindRefusal:
		return nil, notSent(decodeFailure(a.message))
	case o.outbox.mayHaveLeft(batch):
		return nil, fmt.Errorf("%w: %v", ErrLost, context.Cause(o.ctx))
	}
	return nil, notSent(context.Cause(o.ctx))
}

// expect numbers a call whose answer will be sent to reply.
func (o *outbound) expect(reply chan<- answer) (uint64, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := o.usable(); err != nil {
		return 0, err
	}
	o.last++
	o.calls[o.last] = reply
	return o.last, nil
}

// forget removes a call, and returns its channel unless it had already ended.
func (o *outbound) forget(number uint64) chan<- answer {
	o.mu.Lock()
	defer o.mu.Unlock()
	reply := o.calls[number]
	delete(o.calls, number)
	return reply
}

func (o *outbound) deliver(h header, message []byte) (*request, error) {
	switch h.kind {
	case kindPong:
	case kindOneWay:
		return nil, o.link.Load().deliverOneWay(h.method, message)
	case kindMissed:
		o.ping()
	case kindReply, kindFailure, kindRefusal:
		if reply := o.forget(h.number); reply != nil {
			reply <- answer{h.kind, message}
		}
	default:
		return nil, fmt.Errorf("unexpected frame of kind %d", h.kind)
	}
	return nil, nil
}

func (o *outbound) noteDatagram(inOrder bool) {
	if o.link.Load().heard.Store(true); !inOrder {
		o.ping()
	}
}

func (o *outbound) flush() { o.outbox.flush() }

// ping and its pong go by the stream, behind copies of any datagrams that were lost.
func (o *outbound) ping() { o.outbox.signal(header{kind: kindPing}) }

// tick gives up on a peer that owes an answer and stays silent. One-way
// messages count too: left to itself, TCP would back off for minutes after a
// partition, and hold them up long after it healed.
func (o *outbound) tick() {
	l := o.link.Load()
	if l == nil || o.ctx.Err() != nil {
		return
	}
	overdue := l.shortcut.tick(l.sequence.acknowledged.Load())
	if l.heard.Swap(false) {
		o.silentTicks = 0
		o.unanswered.Store(false)
		return
	}
	o.mu.Lock()
	owed := len(o.calls) > 0 || overdue || o.unanswered.Load() || o.streams.Load() > 0
	o.mu.Unlock()
	if !owed && o.silentTicks == 0 {
		return
	}
	if o.silentTicks++; o.silentTicks >= maxSilentTicks {
		o.fail(errSilent)
		return
	}
	o.ping()
}
