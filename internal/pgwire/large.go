package pgwire

import (
	"context"
	"time"
)

const (
	// messageCopies is how often a message is in memory: as read, and as decoded.
	messageCopies = 2
	// A client that has been given room for a message must keep sending it, at
	// least bodyStep in every bodyPatience. Others may be waiting for the room.
	bodyStep     = 64 << 10
	bodyPatience = 10 * time.Second
)

// fetch reads the body of a frame that next has left unread, once there is
// room for it. Until then the body stays in the socket, and holds its client back.
func (c *conn) fetch(ctx context.Context, f *frame) error {
	c.vacate() // who waits must hold nothing
	length := c.in.unread
	if length > MaxMessageBytes {
		return errOversize
	}
	bytes := messageCopies * int64(length)
	if length > smallMessageBytes {
		if err := c.server.messages.Enter(ctx, bytes, c.session.Working()); err != nil {
			return err
		}
		c.held = bytes
		defer c.limitWait(0)
	}
	f.body = make([]byte, length)
	for rest := f.body; len(rest) > 0; {
		if c.held > 0 {
			c.limitWait(bodyPatience)
		}
		step := rest[:min(len(rest), bodyStep)]
		if err := c.in.fill(step); err != nil {
			return c.terminate(errConnectionLost)
		}
		rest = rest[len(step):]
	}
	return nil
}

// vacate gives back the room of the last large message.
func (c *conn) vacate() {
	if c.held > 0 {
		c.server.messages.Leave(c.held)
		c.held = 0
	}
}
