package transport

import (
	"bufio"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// redialInterval spaces out dials to a peer that refuses them.
const redialInterval = 50 * time.Millisecond

// An outbound is a connection that this node dialed, or is dialing. Frames may
// be queued on it from the start.
type outbound struct {
	t      *Transport
	to     base.NodeID
	via    base.NodeID // the third node, if this is a detour
	ctx    context.Context
	cancel context.CancelCauseFunc
	outbox *outbox
	link   atomic.Pointer[link] // nil until the handshake is done
	meter  delayMeter
	detector

	stillCut atomic.Bool // it is a detour, and a later try of the direct way has failed

	mu       sync.Mutex
	last     uint64 // the number of the latest call
	calls    map[uint64]pendingCall
	failedAt time.Time
}

// A pendingCall is the connection's record of a call that has no answer yet.
type pendingCall struct {
	reply    chan<- answer
	failFast bool
}

// An answer ends a call. Its kind is 0 if the connection died first, or the call was abandoned.
type answer struct {
	abandoned bool // because the peer is suspected
	kind      kind
	message   []byte
}

// answers holds empty channels for reuse.
var answers = sync.Pool{New: func() any { return make(chan answer, 1) }}

func notSent(cause error) error {
	if cause != nil && cause.Error() == ErrNoHandler.Error() { // a peer sends only the text
		return fmt.Errorf("%w: %w", ErrNotSent, ErrNoHandler)
	}
	return fmt.Errorf("%w: %v", ErrNotSent, cause)
}

// connection returns the connection to a node, and dials one if need be. The
// result is dead if it is too soon to dial again.
func (t *Transport) connection(to base.NodeID) *outbound {
	o := t.latest(to)
	if o != nil && (o.ctx.Err() == nil || o.sinceFailure() < redialInterval) {
		return o
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	if current := t.outbound[to]; current != o {
		return current
	}
	return t.replace(to, 0, nil)
}

// latest returns the last connection to a node, which may be dead, or nil.
func (t *Transport) latest(to base.NodeID) *outbound {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.outbound[to]
}

// replace starts the next connection to a node, on a link that is ready or, if that is nil, on one that it dials.
// The caller holds t.mu.
func (t *Transport) replace(to, via base.NodeID, ready *link) *outbound {
	o := t.outbound[to]
	next := &outbound{t: t, to: to, via: via, calls: map[uint64]pendingCall{}}
	next.ctx, next.cancel = context.WithCancelCause(t.ctx)
	next.outbox = newOutbox(next.ctx, &t.patience)
	next.redialed = o != nil
	if ready != nil {
		next.link.Store(ready)
		context.AfterFunc(next.ctx, ready.cancel)
	} else if o != nil && o.sinceFailure() < suspicionLifetime {
		next.previous = context.Cause(o.ctx)
	}
	t.outbound[to] = next
	if t.ctx.Err() == nil {
		t.running.Go(func() {
			next.fail(next.run(ready))
			if next.suggestsCut() {
				t.seekDetour(to)
			}
		})
	}
	return next
}

func (o *outbound) run(l *link) (err error) {
	if l == nil {
		if l, err = o.t.dial(o.ctx, 0, o.to, 0); err != nil {
			return err
		}
		o.link.Store(l)
	}
	o.t.searches.reached(o.to)
	if o.via != 0 {
		o.t.running.Go(o.seekDirect)
	}
	o.t.running.Go(func() { o.fail(o.outbox.write(l)) })
	for frames := bufio.NewReaderSize(l, readBufferBytes); ; {
		h, message, err := o.t.nextFrame(frames)
		if err == nil {
			err = o.deliver(h, message)
		}
		if err != nil {
			return err
		}
	}
}

// fail ends the connection and every call on it.
func (o *outbound) fail(cause error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failedAt.IsZero() {
		o.failedAt = time.Now()
	}
	o.cancel(fmt.Errorf("node %d: %w", o.to, cause))
	for _, c := range o.calls {
		c.reply <- answer{}
	}
	clear(o.calls)
	if o.previous == nil || o.link.Load() != nil {
		o.t.announceSuspicion()
	}
}

func (o *outbound) sinceFailure() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	return time.Since(o.failedAt)
}

// A call is a request that has been queued, and whose answer has not been taken.
type call struct {
	on            *outbound
	number, batch uint64
	reply         chan answer
	began         time.Time
}

// start sends a request.
func (o *outbound) start(ctx context.Context, method uint8, failFast bool, request wire.Message) (c call, err error) {
	c = call{on: o, began: time.Now(), reply: answers.Get().(chan answer)}
	if c.number, err = o.expect(pendingCall{c.reply, failFast}); err != nil {
		return call{}, err
	}
	if c.batch, err = o.outbox.put(ctx, header{kind: kindCall, method: method, number: c.number}, request); err != nil {
		o.forget(c.number)
		return call{}, err
	}
	return c, nil
}

// wait returns the encoded reply.
func (c call) wait(ctx context.Context) ([]byte, error) {
	select {
	case a := <-c.reply:
		answers.Put(c.reply)
		c.on.t.coalescer.observeCall(time.Since(c.began))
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
	case a.abandoned:
		return nil, o.suspicion(ErrLost)
	case o.outbox.mayHaveLeft(batch):
		return nil, fmt.Errorf("%w: %v", ErrLost, context.Cause(o.ctx))
	}
	return nil, notSent(context.Cause(o.ctx))
}

// expect numbers a call.
func (o *outbound) expect(c pendingCall) (uint64, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := o.usable(c.failFast); err != nil {
		return 0, err
	}
	o.last++
	o.calls[o.last] = c
	return o.last, nil
}

// forget removes a call, and returns its channel unless it had already ended.
func (o *outbound) forget(number uint64) chan<- answer {
	o.mu.Lock()
	defer o.mu.Unlock()
	reply := o.calls[number].reply
	delete(o.calls, number)
	return reply
}

// send queues a one-way message, and reports whether it could.
func (o *outbound) send(method uint8, m wire.Message, how departure) bool {
	if o.usable(false) != nil {
		return false
	}
	o.unanswered.Store(true)
	_, err := o.outbox.enqueue(header{kind: kindOneWay, method: method}, m, how)
	return err == nil
}

func (o *outbound) deliver(h header, message []byte) error {
	switch h.kind {
	case kindPong:
		o.notePong(h.number)
	case kindReply, kindFailure, kindRefusal:
		if reply := o.forget(h.number); reply != nil {
			reply <- answer{kind: h.kind, message: message}
		}
	default:
		return fmt.Errorf("unexpected frame of kind %d", h.kind)
	}
	return nil
}
