package pgwire

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/sql/notify"
)

// Notifications go out only between a session's transactions. Its own goroutine is then waiting for the client, so another writes them.

func (c *conn) pauseNotifications() {
	if listener := c.session.Listener(); listener != nil && c.idle {
		listener.Pause()
	}
}

// resumeNotifications comes before ReadyForQuery, so that a client has its own by then.
func (c *conn) resumeNotifications() {
	if listener := c.session.Listener(); listener != nil && c.idle {
		_ = c.flush() // a failure ends the connection
		listener.Resume(c.sendNotifications)
	}
}

func (c *conn) sendNotifications(items []*notify.Notification) {
	c.control.writing.Lock()
	defer c.control.writing.Unlock()
	var out []byte
	for i, n := range items {
		out, _ = (&pgproto3.NotificationResponse{PID: uint32(n.PID), Channel: n.Name, Payload: n.Payload}).Encode(out)
		if len(out) < flushBytes && i < len(items)-1 {
			continue
		}
		if _, err := c.stream.Write(out); err != nil {
			_ = c.socket.Close() // which its own goroutine notices
			return
		}
		out = out[:0]
	}
}
