package pgwire

import (
	"context"
	"sync"
	"time"

	"ledgerline/internal/pgerr"
)

// farewellTimeout bounds the writes of a connection that is being ended.
const farewellTimeout = time.Second

var (
	errConnectionLost = pgerr.New(pgerr.ConnectionFailure, "connection to client lost")
	errShutdown       = pgerr.New(pgerr.AdminShutdown, "terminating connection due to administrator command")
)

// work is the part of a connection that other goroutines touch: the context
// of the message being handled. One context serves message after message,
// until it is cancelled.
type work struct {
	mu     sync.Mutex
	ctx    context.Context
	cancel context.CancelCauseFunc
	busy   bool
	seen   bool // the patrol has come by during this message
	// engaged says that the client is in the middle of a request or a transaction.
	// A connection that is dismissed ends as soon as it is not.
	engaged, dismissed bool
	fatal              *pgerr.Error // once set, the connection is to end
}

func (w *work) begin() context.Context {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx == nil || w.ctx.Err() != nil {
		w.ctx, w.cancel = context.WithCancelCause(context.Background())
	}
	if w.fatal != nil {
		w.cancel(w.fatal)
	}
	w.busy, w.engaged, w.seen = true, true, false
	return w.ctx
}

// endWork follows each message.
func (c *conn) endWork() {
	w := &c.work
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.busy, w.engaged = false, !c.atRest; w.dismissed && !w.engaged {
		c.terminateLocked(errShutdown)
	}
}

// dismiss makes the connection end once that interrupts nothing.
func (c *conn) dismiss() {
	w := &c.work
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dismissed = true; !w.engaged {
		c.terminateLocked(errShutdown)
	}
}

// doom returns the reason why the connection must end, if there is one.
func (w *work) doom() *pgerr.Error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.fatal
}

// interrupt cancels the message being handled. Between messages it does
// nothing, so that a late request cannot cancel the next statement.
func (w *work) interrupt(cause *pgerr.Error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.busy {
		w.cancel(cause)
	}
}

// lingers reports whether the message being handled already was at the last call.
func (w *work) lingers() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	lingers := w.busy && w.seen
	w.seen = true
	return lingers
}

// terminate makes the connection end, from any goroutine, and wakes it from
// whatever it waits for. It returns the first cause that it was given.
func (c *conn) terminate(cause *pgerr.Error) *pgerr.Error {
	c.work.mu.Lock()
	defer c.work.mu.Unlock()
	return c.terminateLocked(cause)
}

// terminateLocked is terminate for a caller that holds the work's mutex.
func (c *conn) terminateLocked(cause *pgerr.Error) *pgerr.Error {
	w := &c.work
	if w.fatal == nil {
		w.fatal = cause
		if w.busy {
			w.cancel(cause)
		}
		_ = c.socket.SetReadDeadline(time.Now())
		_ = c.socket.SetWriteDeadline(time.Now().Add(farewellTimeout))
	}
	return w.fatal
}

// limitWait bounds the connection's reads from now on; zero lifts the bound.
// It never undoes the deadline by which terminate wakes the connection.
func (c *conn) limitWait(limit time.Duration) {
	if limit == 0 && !c.waitLimited {
		return
	}
	var deadline time.Time
	if c.waitLimited = limit != 0; c.waitLimited {
		deadline = time.Now().Add(limit)
	}
	c.work.mu.Lock()
	defer c.work.mu.Unlock()
	if c.work.fatal == nil {
		_ = c.socket.SetReadDeadline(deadline)
	}
}
