package transport

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/wire"
)

// A handler serves one ID. Only the fields of that ID's kind are set.
type handler struct {
	decode func([]byte) (wire.Message, error)
	call   func(context.Context, base.NodeID, wire.Message) (wire.Message, error)
	inline func(in *inbound, number uint64, request wire.Message) (taken bool) // may be nil
	direct any                                                                 // call with the method's own types, for calls to self
	oneWay func(base.NodeID, []byte) error
	stream func(context.Context, base.NodeID, net.Conn)
}

// An endpoint is an ID that all nodes agree on, and its traffic counter.
type endpoint struct {
	id   uint8
	sent prometheus.Counter
}

// endpointNames maps each ID in use to its name.
var endpointNames sync.Map

func newEndpoint(id uint8, name string) endpoint {
	if other, taken := endpointNames.LoadOrStore(id, name); taken || id == 0 {
		panic(fmt.Sprintf("transport: %s cannot have ID %d, which belongs to %v", name, id, other))
	}
	return endpoint{id: id, sent: messagesSent.WithLabelValues(name)}
}

// A Method is a request that gets a reply. Declare each one once, as a package
// variable.
type Method[Request, Reply any] struct {
	endpoint
	failFast bool
}

// NewMethod declares a method. No two methods, one-way messages or streams may
// share an ID, and an ID that a release has used is never given to another method.
// test/format/testdata/methods lists those in use. A new one comes from its subject's range:
//
//	  4-9    time                   133-149  index builds
//	 17-28   replicas and disks     157-169  the change log, feeds and history
//	 69-80   schema-change jobs     171-179  table and row locks
//	 95-109  reads and commits      182-199  statistics of statements, and notifications
//	110-119  sequences              213-229  large transactions
//	120-129  founding and upgrades  244-255  splits and placement
func NewMethod[Request, Reply any, _ wire.Pointer[Request], _ wire.Pointer[Reply]](id uint8, name string) *Method[Request, Reply] {
	return &Method[Request, Reply]{endpoint: newEndpoint(id, name)}
}

// FailFast is part of a method's declaration. It makes the method's calls fail as soon as their peer
// is suspected, long before the connection does. That suits calls that a client waits for, and that
// are cheap to make again elsewhere.
func (m *Method[Request, Reply]) FailFast() *Method[Request, Reply] {
	m.failFast = true
	return m
}

// Handle serves the method with a function that may block. If its error is a
// *pgerr.Error it reaches the caller intact; of any other, only the text does. So does a panic that can be contained.
func (m *Method[Request, Reply]) Handle(t *Transport, serve func(ctx context.Context, from base.NodeID, request *Request) (*Reply, error)) {
	f := func(ctx context.Context, from base.NodeID, request *Request) (_ *Reply, err error) {
		defer contain.Catch(&err)
		return serve(ctx, from, request)
	}
	t.handlers[m.id].Store(&handler{
		direct: f,
		decode: decodeMessage[Request],
		call: func(ctx context.Context, from base.NodeID, request wire.Message) (wire.Message, error) {
			reply, err := f(ctx, from, any(request).(*Request))
			if reply == nil && err == nil {
				reply = new(Reply)
			}
			return any(reply).(wire.Message), err
		},
	})
}

// Call runs the method on a node and returns its reply. On this node it is a
// plain function call, and the handler is given the caller's own request.
func (m *Method[Request, Reply]) Call(ctx context.Context, t *Transport, to base.NodeID, request *Request) (*Reply, error) {
	return m.Start(ctx, t, to, request).Wait(ctx)
}

// A Pending is a call that has been started. Wait must be called, once.
type Pending[Request, Reply any] struct {
	err    error
	remote call

	local   func(context.Context, base.NodeID, *Request) (*Reply, error)
	self    base.NodeID
	request *Request
}

// Start is the first half of Call. It lets one goroutine have calls to several
// nodes under way. A call to this node does not run until Wait.
func (m *Method[Request, Reply]) Start(ctx context.Context, t *Transport, to base.NodeID, request *Request) (p Pending[Request, Reply]) {
	switch h := t.handlers[m.id].Load(); {
	case ctx.Err() != nil:
		p.err = context.Cause(ctx)
	case to != t.cfg.Self:
		m.sent.Inc()
		p.remote, p.err = t.connection(to).start(ctx, m.id, m.failFast, any(request).(wire.Message))
	case h == nil:
		p.err = notSent(ErrNoHandler)
	default:
		p.local, p.self, p.request = h.direct.(func(context.Context, base.NodeID, *Request) (*Reply, error)), to, request
	}
	return p
}

// Wait returns the call's reply. If ctx ends first, it gives the call up.
func (p Pending[Request, Reply]) Wait(ctx context.Context) (*Reply, error) {
	if p.err != nil {
		return nil, p.err
	}
	if p.local != nil {
		return p.local(ctx, p.self, p.request)
	}
	message, err := p.remote.wait(ctx)
	if err != nil {
		return nil, err
	}
	reply, err := decode[Reply](message)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrLost, err)
	}
	return reply, nil
}

// A OneWay is a message that gets no reply. Messages to one peer may be lost,
// but keep their order for as long as a connection lasts.
type OneWay[Message any] struct{ endpoint }

// NewOneWay declares a one-way message.
func NewOneWay[Message any, _ wire.Pointer[Message]](id uint8, name string) *OneWay[Message] {
	return &OneWay[Message]{newEndpoint(id, name)}
}

// Handle delivers the messages to f. It runs on the connection's reader, so it
// must not block.
func (o *OneWay[Message]) Handle(t *Transport, f func(from base.NodeID, m *Message)) {
	t.handlers[o.id].Store(&handler{oneWay: func(from base.NodeID, message []byte) error {
		m, err := decode[Message](message)
		if err == nil {
			f(from, m)
		}
		return err
	}})
}

// Send encodes and queues m, or drops it, and never blocks. A message to this
// node takes the same path as any other, so the sender may hold locks that
// the handler takes.
func (o *OneWay[Message]) Send(t *Transport, to base.NodeID, m *Message) { o.send(t, to, m, byWriter) }

// SendLater is Send for a message that is not worth a write of its own. It leaves with the next frame for
// its peer, or after a millisecond or two.
func (o *OneWay[Message]) SendLater(t *Transport, to base.NodeID, m *Message) {
	o.send(t, to, m, withNext)
}

func (o *OneWay[Message]) send(t *Transport, to base.NodeID, m *Message, how departure) {
	if t.connection(to).send(o.id, any(m).(wire.Message), how) {
		o.sent.Inc()
	} else {
		messagesDropped.Inc()
	}
}

// A Stream is a two-way byte stream for bulk data, on a connection of its own.
type Stream struct{ endpoint }

// NewStream declares a stream.
func NewStream(id uint8, name string) *Stream { return &Stream{newEndpoint(id, name)} }

// Handle serves each stream with f, and closes it when f returns.
func (s *Stream) Handle(t *Transport, f func(ctx context.Context, from base.NodeID, conn net.Conn)) {
	t.handlers[s.id].Store(&handler{stream: func(ctx context.Context, from base.NodeID, conn net.Conn) {
		_ = contain.Do(func() { f(ctx, from, conn) }) // the peer sees the stream end
	}})
}

// Open starts a stream to a node, which may be this one. It lasts until it is
// closed, ctx ends, or the node falls silent.
func (s *Stream) Open(ctx context.Context, t *Transport, to base.NodeID) (net.Conn, error) {
	// A stream has no pings of its own: it shares the fate of the connection
	// that carries calls to the same node.
	o := t.connection(to)
	if err := o.usable(false); err != nil {
		return nil, err
	}
	l, err := t.dial(ctx, o.via, to, s.id)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if err != nil {
		return nil, notSent(fmt.Errorf("node %d: %w", to, err))
	}
	s.sent.Inc()
	o.streams.Add(1)
	detach := context.AfterFunc(o.ctx, l.cancel)
	context.AfterFunc(l.ctx, func() {
		detach()
		o.streams.Add(-1)
	})
	return l, nil
}

func decode[T any](message []byte) (*T, error) {
	m := new(T)
	return m, wire.Unmarshal(message, any(m).(wire.Message))
}

func decodeMessage[T any](message []byte) (wire.Message, error) {
	m, err := decode[T](message)
	return any(m).(wire.Message), err
}
