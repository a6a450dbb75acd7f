// Package transport carries messages between nodes: calls, one-way messages
// and bulk streams.
//
// A node dials a peer when it first has something to say. That connection
// carries all of its calls and one-way messages to the peer, and the replies
// (but see offerWayBack).
// Whatever is queued while one write is under way leaves with the next. Each
// stream has a connection to itself, so bulk bytes never delay a call.
//
// A node with hundreds of peers speaks to each only a few times a second, and TCP
// would add a bare acknowledgement to each exchange. So on a quiet connection
// small batches go as datagrams, and the stream makes up for any that are lost
// (see shortcut). Where UDP is blocked, the stream carries everything.
//
// Waking a goroutine wakes a thread, which costs more than most calls do. So a
// sender writes to the socket itself (see outbox), and a brief call is served
// by the goroutine that read it (see reader).
//
// Invariants:
//
//  1. Nothing outlives its connection, and within one each frame is delivered
//     once and in order, whichever way it came (see sequence). So a request
//     reaches a handler at most once, and ErrNotSent means that it reached none.
//  2. A call needs no timeout. It ends soon after its peer falls silent,
//     however long a live peer's handler may take.
//  3. A handler's context ends when its caller gives up or its connection dies.
//  4. Only the node that was meant, of the same cluster, is ever spoken to.
//
// Connections come from the listener given to Serve and from Transport.dial,
// and are used only as net.Conns: those are the two places to add TLS.
// Datagrams would be sealed with a key exported from their connection's session.
package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"ledgerline/internal/pulse"
)

// A NodeID names a node for as long as its cluster lasts. IDs start at 1.
type NodeID uint32

var (
	// ErrNotSent reports a request that certainly reached no handler.
	ErrNotSent = errors.New("request not sent")
	// ErrLost reports a request that may have been handled.
	ErrLost = errors.New("contact lost")

	errClosed = errors.New("transport closed")
)

// Config says who a node is and how it finds the others.
type Config struct {
	Self    NodeID
	Cluster uint64
	// Resolve returns a node's address. It is called for each dial.
	Resolve func(context.Context, NodeID) (address string, err error)
	// Cut, which only tests set, reports that bytes from one node do not reach
	// the other for now.
	Cut func(from, to NodeID) bool
	// Copies, likewise, says how many times a datagram that was sent arrives.
	Copies func() int
}

// A Clock lets the nodes check their times against each other.
type Clock interface {
	// Stamp returns a time that has certainly passed, or 0. It leads each write.
	Stamp() int64
	// Witness is shown each stamp received, and reports whether it could be
	// true. If not, the connection is dropped with what followed the stamp.
	Witness(stamp int64) bool
}

// A Transport is one node's end of all its connections.
type Transport struct {
	cfg      Config
	clock    atomic.Pointer[Clock]
	handlers [256]atomic.Pointer[handler]
	workers  workers

	datagrams atomic.Pointer[datagrams] // nil unless Serve could open the socket

	ctx     context.Context // ends on Close
	cancel  context.CancelCauseFunc
	running sync.WaitGroup

	mu       sync.RWMutex
	outbound map[NodeID]*outbound // the latest to each peer, perhaps dead
	inbound  map[*inbound]struct{}
}

// New returns a transport that can call out. Serve lets others call in.
func New(cfg Config) *Transport {
	t := &Transport{cfg: cfg, outbound: map[NodeID]*outbound{}, inbound: map[*inbound]struct{}{}}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.workers = workers{ctx: t.ctx, running: &t.running, tasks: make(chan task)}
	t.running.Go(t.watchConnections)
	return t
}

// Self returns this node's ID.
func (t *Transport) Self() NodeID { return t.cfg.Self }

// Closed reports whether Close was called, after which no retry can succeed.
func (t *Transport) Closed() bool { return t.ctx.Err() != nil }

// SetClock has all traffic stamped and checked by c from now on.
func (t *Transport) SetClock(c Clock) { t.clock.Store(&c) }

// Serve accepts peers from l in the background, and closes l on Close. A
// caller of a method that has no handler yet gets ErrNotSent. Datagrams are
// taken at the same address.
func (t *Transport) Serve(l net.Listener) {
	if err := t.serveDatagrams(addressOf(l.Addr())); err != nil {
		slog.Warn("cannot listen for datagrams: all traffic between nodes goes by TCP", "error", err)
	}
	context.AfterFunc(t.ctx, func() { l.Close() })
	t.running.Go(func() {
		for {
			socket, err := l.Accept()
			if err != nil {
				return
			}
			t.running.Go(func() {
				if err := t.accept(socket); err != nil && t.ctx.Err() == nil {
					slog.Debug("connection from a peer ended", "address", socket.RemoteAddr(), "error", err)
				}
			})
		}
	})
}

// Close drops every connection, cancels the handlers that peers called, and
// waits for them.
func (t *Transport) Close() {
	t.mu.Lock() // so that no dial starts after the wait has begun
	t.cancel(errClosed)
	t.mu.Unlock()
	t.running.Wait()
}

// watchConnections is the one timer that all connections share.
func (t *Transport) watchConnections() {
	for range pulse.Every(t.ctx, tickInterval) {
		if d := t.datagrams.Load(); d != nil {
			d.reader.tick()
		}
		t.mu.RLock()
		for _, o := range t.outbound {
			o.tick()
		}
		for in := range t.inbound {
			in.tick()
		}
		t.mu.RUnlock()
	}
}
