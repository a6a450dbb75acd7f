package pgwire

import (
	"context"
	"slices"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/quota"
)

const (
	// messageCopies is the number of copies of a message in memory: as read, and as decoded.
	messageCopies = 2
	// A client that has been granted memory for a message must keep sending it, at
	// least bodyStep in every bodyStepTimeout. Others may be waiting for that memory.
	bodyStep        = 64 << 10
	bodyStepTimeout = 10 * time.Second
)

// readLargeBody reads the body of a frame that next has left unread, once its memory
// is reserved. Until then the body stays in the socket, which applies backpressure to the client.
func (c *conn) readLargeBody(ctx context.Context, f *frame) error {
	c.releaseMessageMemory() // waiting for memory while holding some could deadlock
	length := c.in.unread
	if length > MaxMessageBytes {
		return errOversize
	}
	bytes := messageCopies * int64(length)
	if length > smallMessageBytes {
		if err := c.await(ctx, *f, func(ctx context.Context) error {
			return c.session.Reserve(ctx, c.server.messages, "message", bytes, c.session.MayHoldLocks())
		}); err != nil {
			return err
		}
		c.reserved = bytes
		defer c.setReadTimeout(0)
	}
	f.body = make([]byte, length)
	for rest := f.body; len(rest) > 0; {
		if c.reserved > 0 {
			c.setReadTimeout(bodyStepTimeout)
		}
		step := rest[:min(len(rest), bodyStep)]
		if err := c.in.fill(step); err != nil {
			return c.terminate(errConnectionLost)
		}
		rest = rest[len(step):]
	}
	return nil
}

// releaseMessageMemory releases the reservation for the last large message.
func (c *conn) releaseMessageMemory() {
	if c.reserved > 0 {
		c.session.ChargeUnnamedPortal()
		c.server.messages.Release(c.reserved)
		c.reserved = 0
		c.control.delays.Store(0)
	}
}

var errStalled = pgerr.New(pgerr.OutOfMemory, "terminating connection because its client has stalled with memory that others wait for")

// A stall is a wait for the client, by a connection that holds memory for a large message or statement.
type stall struct {
	since time.Time
	held  []*quota.Quota
}

// keepsOthersWaiting reports whether the connection is to be ended: for one long wait, or for many short ones
// that add up to as much while others need the memory. It is called once in every disconnectCheckInterval.
func (c *control) keepsOthersWaiting() bool {
	s := c.stall.Load()
	if s == nil {
		return false
	}
	if !slices.ContainsFunc(s.held, (*quota.Quota).HasWaiters) {
		c.delays.Store(0)
		return false
	}
	return time.Duration(c.delays.Add(1))*disconnectCheckInterval > bodyStepTimeout || time.Since(s.since) > bodyStepTimeout
}

// beginWait comes before a read or a write that lasts as long as the client likes, and endWait after it.
func (c *conn) beginWait() {
	var held []*quota.Quota
	if c.reserved > 0 {
		held = append(held, c.server.messages)
	}
	if c.session != nil && c.session.HeldQuota() != nil {
		held = append(held, c.session.HeldQuota())
	}
	if held != nil {
		c.control.stall.Store(&stall{time.Now(), held})
	} else {
		c.control.delays.Store(0)
	}
}

func (c *conn) endWait() { c.control.stall.Store(nil) }

func (c *conn) nextFrame() (frame, error) {
	c.beginWait()
	defer c.endWait()
	return c.in.next()
}
