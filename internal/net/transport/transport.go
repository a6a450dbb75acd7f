// Package transport is the RPC layer between nodes. It carries calls, one-way messages and bulk
// streams over TCP.
//
// A node dials a peer when it first has something to send. That connection multiplexes all of its
// calls and one-way messages to the peer, and the replies. Frames that are queued during one write
// are batched into the next, and while calls are slow a write may wait a millisecond for more, unless one is Urgent.
// A short handler may run on the connection's reader, which then writes the replies itself (inline.go).
// Each stream has its own connection, so bulk data never delays a call.
// If the link to a peer is cut, all of these go through a third node (detour.go).
//
// Invariants:
//
//  1. Nothing is resent. A request reaches a handler at most once, and ErrNotSent means that it
//     reached none.
//  2. A call needs no timeout. It fails soon after its peer stops responding, however long a live
//     peer's handler may take. suspicion.go says how soon.
//  3. A handler's context ends when its caller gives up or its connection dies.
//  4. A connection is used only if the peer is the intended node of the same cluster.
//
// Lock order: Transport.mu comes before outbound.mu, inbound.mu and outbox.mu. No goroutine holds
// two of the last three at once. outbox.writing comes before outbox.mu.
//
// Connections come from the listener given to Serve and from Config.Dial. Those two do any TLS.
package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/ticker"
	"ledgerline/internal/net/dial"
)

var (
	// ErrNotSent reports a request that certainly reached no handler.
	ErrNotSent = errors.New("request not sent")
	// ErrNoHandler comes with ErrNotSent from a peer that is starting, or whose binary lacks the method. Its text is part of the protocol.
	ErrNoHandler = errors.New("the peer does not serve that method yet")
	// ErrLost reports a request that may have been handled.
	ErrLost = errors.New("contact lost")
	// ErrSuspected comes with one of those if a fail-fast call ended on a mere suspicion. The
	// connection has not failed, and the peer may only have stalled.
	ErrSuspected = errors.New("the peer is silent")

	errClosed = errors.New("transport closed")
)

// Config says who a node is and how it finds the others.
type Config struct {
	Self    base.NodeID
	Cluster uint64
	// Resolve returns a node's address. It is called for each dial.
	Resolve func(context.Context, base.NodeID) (address string, err error)
	Dial    dial.Func
	// MayDetour reports whether every node can forward for another. If it is nil, no detour is sought.
	MayDetour func() bool
	// Cut, which only tests set, reports that bytes from one node do not reach
	// the other for now.
	Cut func(from, to base.NodeID) bool
	// NoFalseSuspicion, which only tests set, makes the failure detector ignore silence that no cut explains.
	NoFalseSuspicion bool
}

// A Clock keeps a message from arriving before it was sent.
type Clock interface {
	// SenderTimestamp returns a time that the sender has reached, or 0. It precedes each batch of frames.
	SenderTimestamp() int64
	// ObserveTimestamp is given that time before any of the batch's frames is delivered.
	ObserveTimestamp(timestamp int64)
}

// A Transport is one node's end of all its connections.
type Transport struct {
	cfg       Config
	clock     atomic.Pointer[Clock]
	handlers  [256]atomic.Pointer[handler]
	workers   workers
	coalescer coalescer

	suspicions chan struct{}
	started    time.Time // what the sending times of pings count from
	standing   standing
	patience   patience
	searches   searches
	diskDelay  atomic.Int64 // a time.Duration

	ctx     context.Context // ends on Close
	cancel  context.CancelCauseFunc
	running sync.WaitGroup

	mu       sync.RWMutex
	outbound map[base.NodeID]*outbound // the latest to each peer, perhaps dead
	inbound  map[*inbound]struct{}
}

// New returns a transport that can call out. Serve lets others call in.
func New(cfg Config) *Transport {
	t := &Transport{cfg: cfg, outbound: map[base.NodeID]*outbound{}, inbound: map[*inbound]struct{}{}, suspicions: make(chan struct{}, 1), started: time.Now()}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.workers.running = &t.running
	t.searches.peers = map[base.NodeID]searchPause{}
	forwardStream.Handle(t, t.forward)
	t.running.Go(t.watchConnections)
	return t
}

// Self returns this node's ID.
func (t *Transport) Self() base.NodeID { return t.cfg.Self }

// Closed reports whether Close was called, after which no retry can succeed.
func (t *Transport) Closed() bool { return t.ctx.Err() != nil }

// SetClock makes the transport send c's timestamp with all traffic, and observe those of its peers.
func (t *Transport) SetClock(c Clock) { t.clock.Store(&c) }

// Serve accepts peers from l in the background, and closes l on Close. A
// caller of a method that has no handler yet gets ErrNotSent.
func (t *Transport) Serve(l net.Listener) {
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
	t.workers.stop()
	t.running.Wait()
}

// watchConnections is the one timer that all connections share.
func (t *Transport) watchConnections() {
	last := time.Now()
	for range ticker.Every(t.ctx, tickInterval) {
		t.patience.tick(time.Since(last))
		last = time.Now()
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
