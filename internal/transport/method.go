package transport

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/wire"
)

// A handler serves one ID. Only the fields of that ID's kind are set.
type handler struct {
	call   func(context.Context, NodeID, []byte) (wire.Message, error)
	direct any  // the same before decoding, for calls to self
	brief  bool // call may run on the reader
	oneWay func(NodeID, []byte) error
	stream func(context.Context, NodeID, net.Conn)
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
type Method[Request, Reply any] struct{ endpoint }

// NewMethod declares a method. No two methods, one-way messages or streams may
// share an ID.
func NewMethod[Request, Reply any, _ wire.Pointer[Request], _ wire.Pointer[Reply]](id uint8, name string) *Method[Request, Reply] {
	return &Method[Request, Reply]{newEndpoint(id, name)}
}

// Handle serves the method with f, which may block. If f's error is a
// *pgerr.Error it reaches the caller intact; of any other, only the text does.
func (m *Method[Request, Reply]) Handle(t *Transport, f func(ctx context.Context, from NodeID, request *Request) (*Reply, error)) {
	t.handlers[m.id].Store(newHandler(f))
}

func newHandler[Request, Reply any](f func(context.Context, NodeID, *Request) (*Reply, error)) *handler {
	return &handler{
		direct: f,
		call: func(ctx context.Context, from NodeID, message []byte) (wire.Message, error) {
			request, err := decode[Request](message)
			if err != nil {
				return nil, err
			}
			reply, err := f(ctx, from, request)
			if reply == nil && err == nil {
				reply = new(Reply)
			}
			return any(reply).(wire.Message), err
		},
	}
}

// HandleBriefly is Handle for an f that is mostly done in microseconds. It may
// then be run on the connection's reader, which saves waking a goroutine. The
// reader is replaced as soon as f asks for ctx.Done, as it must in order to
// wait, or calls Linger.
func (m *Method[Request, Reply]) HandleBriefly(t *Transport, f func(ctx context.Context, from NodeID, request *Request) (*Reply, error)) {
	h := newHandler(f)
	h.brief = true
	t.handlers[m.id].Store(h)
}

// Call runs the method on a node and returns its reply. On this node it is a
// plain function call, and the handler is given the caller's own request.
func (m *Method[Request, Reply]) Call(ctx context.Context, t *Transport, to NodeID, request *Request) (*Reply, error) {
	return m.Start(ctx, t, to, request).Wait(ctx)
}

// A Pending is a call that has been started. Wait must be called, once.
type Pending[Request, Reply any] struct {
	err    error
	remote call

	local   func(context.Context, NodeID, *Request) (*Reply, error)
	self    NodeID
	request *Request
}

// Start is the first half of Call. It lets one goroutine have calls to several
// nodes under way. A call to this node does not run until Wait.
func (m *Method[Request, Reply]) Start(ctx context.Context, t *Transport, to NodeID, request *Request) (p Pending[Request, Reply]) {
	switch h := t.handlers[m.id].Load(); {
	case ctx.Err() != nil:
		p.err = context.Cause(ctx)
	case to != t.cfg.Self:
		m.sent.Inc()
		p.remote, p.err = t.connection(to).start(ctx, m.id, any(request).(wire.Message))
	case h == nil:
		p.err = notSent(errNoHandler)
	default:
		p.local, p.self, p.request = h.direct.(func(context.Context, NodeID, *Request) (*Reply, error)), to, request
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

// A OneWay is a message that gets no reply. Messages to one peer may be lost.
// They keep their order, except as they move to another connection: when one
// fails, and when a brisk exchange with the peer begins or ends.
type OneWay[Message any] struct{ endpoint }

// NewOneWay declares a one-way message.
func NewOneWay[Message any, _ wire.Pointer[Message]](id uint8, name string) *OneWay[Message] {
	return &OneWay[Message]{newEndpoint(id, name)}
}

// Handle delivers the messages to f. It runs on the connection's reader, so it
// must not block.
func (o *OneWay[Message]) Handle(t *Transport, f func(from NodeID, m *Message)) {
	t.handlers[o.id].Store(&handler{oneWay: func(from NodeID, message []byte) error {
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
func (o *OneWay[Message]) Send(t *Transport, to NodeID, m *Message) {
	if t.connection(to).send(o.id, any(m).(wire.Message)) {
		o.sent.Inc()
	} else {
		messagesDropped.Inc()
	}
}

// A Stream is a conversation in bulk bytes, on a connection of its own.
type Stream struct{ endpoint }

// NewStream declares a stream.
func NewStream(id uint8, name string) *Stream { return &Stream{newEndpoint(id, name)} }

// Handle serves each stream with f, and closes it when f returns.
func (s *Stream) Handle(t *Transport, f func(ctx context.Context, from NodeID, conn net.Conn)) {
	t.handlers[s.id].Store(&handler{stream: f})
}

// Open starts a stream to a node, which may be this one. It lasts until it is
// closed, ctx ends, or the node falls silent.
func (s *Stream) Open(ctx context.Context, t *Transport, to NodeID) (net.Conn, error) {
	// A stream has no pings of its own: it shares the fate of the connection
	// that carries calls to the same node.
	o := t.connection(to)
	if err := o.usable(); err != nil {
		return nil, err
	}
	l, err := t.dial(ctx, to, s.id)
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
