package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"ledgerline/internal/wire"
)

// maxCallsInProgress bounds the handlers that one peer may have running.
const maxCallsInProgress = 1 << 14

var (
	errNoHandler    = errors.New("the peer does not serve that method yet")
	errTooManyCalls = errors.New("the peer has too many calls in progress")
)

// An inbound is a connection on which a peer sends calls and one-way messages.
type inbound struct {
	t      *Transport
	link   *link
	outbox *outbox
	spoke  atomic.Bool // something was queued since the last tick
	reader reader

	oneWays atomic.Int32 // received since the last tick

	mu    sync.Mutex
	calls map[uint64]context.CancelFunc
}

// A request is a call that has arrived and not been answered. It is its
// handler's context.
type request struct {
	context.Context
	in      *inbound
	reader  *reader // that took it
	number  uint64
	handler *handler
	message []byte
}

func (t *Transport) serveInbound(l *link) error {
	in := &inbound{t: t, link: l, outbox: newOutbox(l.ctx), calls: map[uint64]context.CancelFunc{}}
	in.reader.workers = &t.workers
	defer l.attach(in)()
	t.mu.Lock()
	t.inbound[in] = struct{}{}
	t.mu.Unlock()
	t.running.Go(func() {
		defer l.Close()
		in.outbox.write(l)
	})

	err := in.reader.untilFailure(newIntake(l, in))

	// Closed first, so that the caller never takes the error of a cancelled
	// handler for its answer.
	l.Close()
	t.mu.Lock()
	delete(t.inbound, in)
	t.mu.Unlock()
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, cancel := range in.calls {
		cancel()
	}
	return err
}

// Read reads the stream. The answers to the calls of the last read leave first, together.
func (in *inbound) Read(p []byte) (int, error) {
	in.outbox.flush()
	in.reader.caughtUp()
	return in.link.Read(p)
}

func (in *inbound) deliver(h header, message []byte) (*request, error) {
	switch handler := in.t.handlers[h.method].Load(); h.kind {
	case kindCall:
		r, refusal := in.begin(h.number, handler, message)
		if refusal != nil {
			_, err := in.outbox.offer(header{kind: kindRefusal, number: h.number}, newFailure(refusal))
			return nil, err
		}
		return r, nil
	case kindOneWay:
		in.oneWays.Add(1)
		return nil, in.link.deliverOneWay(h.method, message)
	case kindCancel:
		in.end(h.number)
	case kindPing:
		in.pong()
	default:
		return nil, fmt.Errorf("unexpected frame of kind %d", h.kind)
	}
	return nil, nil
}

func (in *inbound) noteDatagram(inOrder bool) {
	if !inOrder {
		in.outbox.signal(header{kind: kindMissed})
	}
}

func (in *inbound) flush() { in.outbox.flush() }

func (in *inbound) fail(error) { in.link.Close() }

// begin records a call, or says why it is refused.
func (in *inbound) begin(number uint64, handler *handler, message []byte) (*request, error) {
	if handler == nil || handler.call == nil {
		return nil, errNoHandler
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if err := in.link.ctx.Err(); err != nil {
		return nil, err // it came by datagram, and nothing would cancel it
	}
	if len(in.calls) >= maxCallsInProgress || in.calls[number] != nil {
		return nil, errTooManyCalls
	}
	r := &request{in: in, number: number, handler: handler, message: message}
	r.Context, in.calls[number] = context.WithCancel(context.Background())
	return r, nil
}

// end cancels a call's context and forgets the call.
func (in *inbound) end(number uint64) {
	in.mu.Lock()
	cancel := in.calls[number]
	delete(in.calls, number)
	in.mu.Unlock()
	if cancel != nil {
		cancel()
	}
}

// run serves the request on a worker.
func (r *request) run() {
	r.serve()
	r.in.outbox.flush()
}

// serve leaves the answer queued.
func (r *request) serve() {
	if reply, err := r.handler.call(r, r.in.link.peer, r.message); err != errAnswersLater {
		r.conclude(reply, err)
	}
}

func (r *request) conclude(reply wire.Message, err error) {
	defer r.in.end(r.number)
	if err == nil {
		err = r.answer(kindReply, reply)
	}
	if err != nil {
		r.answer(kindFailure, newFailure(err))
	}
}

func (r *request) answer(k kind, m wire.Message) error {
	if r.Err() != nil {
		return nil // nobody is listening
	}
	r.in.spoke.Store(true)
	repliesSent.Inc()
	_, err := r.in.outbox.put(r, header{kind: k, number: r.number}, m)
	return err
}

func (in *inbound) pong() {
	in.spoke.Store(true)
	in.outbox.signal(header{kind: kindPong})
}

// tick tells a peer that its bytes are arriving. Its pings cannot draw that
// answer while they are stuck behind a large frame.
func (in *inbound) tick() {
	in.reader.tick()
	in.offerWayBack()
	in.link.shortcut.tick(in.link.sequence.acknowledged.Load()) // a lost reply is for its caller to miss
	if in.link.heard.Swap(false) && !in.spoke.Load() {
		in.pong()
	}
	in.spoke.Store(false)
}
