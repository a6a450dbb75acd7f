package pgwire

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/stage"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/kv/txn"
)

// clientContext is that from which every statement's derives.
var clientContext = txn.ForClient(etcdclient.ForClient(context.Background()))

// finalWriteTimeout bounds the writes of a connection that is being ended.
const finalWriteTimeout = time.Second

var (
	errConnectionLost = pgerr.New(pgerr.ConnectionFailure, "connection to client lost")
	errShutdown       = pgerr.New(pgerr.AdminShutdown, "terminating connection due to administrator command")
)

// control is the part of a connection that other goroutines touch: the context
// of the message being handled. One context serves message after message,
// until it is cancelled.
type control struct {
	writing   sync.Mutex // held while whole messages are written to the socket
	encrypted atomic.Bool
	stall     atomic.Pointer[stall]
	delays    atomic.Int32 // how often it has been found stalled with memory that others wait for, since it took that

	mu     sync.Mutex
	ctx    context.Context
	cancel context.CancelCauseFunc
	busy   bool
	seen   bool // stillBusy has been called during this message
	// inRequest says that the client is in the middle of a request or a transaction.
	// A draining connection ends as soon as that is false.
	inRequest, draining bool
	fatal               *pgerr.Error // once set, the connection is to end
	shown               shown
}

func (a *control) begin() context.Context {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ctx == nil || a.ctx.Err() != nil {
		a.ctx, a.cancel = context.WithCancelCause(stage.WithAccount(clientContext, new(stage.Account)))
	}
	if a.fatal != nil {
		a.cancel(a.fatal)
	}
	a.busy, a.inRequest, a.seen = true, true, false
	return a.ctx
}

// endMessage is called after each message has been handled.
func (c *conn) endMessage() {
	a := &c.control
	a.mu.Lock()
	defer a.mu.Unlock()
	a.busy, a.inRequest = false, !c.idle
	if a.draining && !a.inRequest {
		c.terminateLocked(errShutdown)
	}
}

// drain makes the connection end as soon as it is between requests and outside a transaction.
func (c *conn) drain() {
	a := &c.control
	a.mu.Lock()
	defer a.mu.Unlock()
	a.draining = true
	if !a.inRequest {
		c.terminateLocked(errShutdown)
	}
}

// fatalError returns the reason why the connection must end, if there is one.
func (a *control) fatalError() *pgerr.Error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.fatal
}

// interrupt cancels the message being handled. Between messages it does
// nothing, so that a late request cannot cancel the next statement.
func (a *control) interrupt(cause *pgerr.Error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.busy {
		a.cancel(cause)
	}
}

// stillBusy reports whether the connection has been handling one message since the previous call.
func (a *control) stillBusy() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	same := a.busy && a.seen
	a.seen = true
	return same
}

// terminate makes the connection end, from any goroutine, and wakes it from
// whatever it waits for. It returns the first cause that it was given.
func (c *conn) terminate(cause *pgerr.Error) *pgerr.Error {
	c.control.mu.Lock()
	defer c.control.mu.Unlock()
	return c.terminateLocked(cause)
}

// Terminate implements sql.Client.
func (c *conn) Terminate(cause *pgerr.Error) { _ = c.terminate(cause) }

// terminateLocked is terminate for a caller that holds control.mu.
func (c *conn) terminateLocked(cause *pgerr.Error) *pgerr.Error {
	a := &c.control
	if a.fatal == nil {
		a.fatal = cause
		if a.busy {
			a.cancel(cause)
		}
		_ = c.socket.SetReadDeadline(time.Now())
		_ = c.socket.SetWriteDeadline(time.Now().Add(finalWriteTimeout))
	}
	return a.fatal
}

// setReadTimeout bounds the connection's reads from now on; zero lifts the bound.
// It never undoes the deadline by which terminate wakes the connection.
func (c *conn) setReadTimeout(limit time.Duration) {
	if limit == 0 && !c.hasReadTimeout {
		return
	}
	var deadline time.Time
	c.hasReadTimeout = limit != 0
	if c.hasReadTimeout {
		deadline = time.Now().Add(limit)
	}
	c.control.mu.Lock()
	defer c.control.mu.Unlock()
	if c.control.fatal == nil {
		_ = c.socket.SetReadDeadline(deadline)
	}
}
