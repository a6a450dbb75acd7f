package pgwire

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/notify"
	"ledgerline/internal/value/charset"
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
		encoding := c.encoding()
		listener.Resume(func(items []*notify.Notification) { c.sendNotifications(items, encoding) })
	}
}

// sendNotifications ends the connection at one that the encoding cannot hold, so that the client knows that it has missed some.
func (c *conn) sendNotifications(items []*notify.Notification, encoding *charset.Charset) {
	if c.control.fatalError() != nil {
		return
	}
	for i := 0; encoding != nil && i < len(items); i++ {
		if _, err := encoding.Encode([]byte(items[i].Name + items[i].Payload)); err != nil {
			c.writeNotifications(items[:i], encoding)
			c.Terminate(pgerr.From(err))
			return
		}
	}
	c.writeNotifications(items, encoding)
}

func (c *conn) writeNotifications(items []*notify.Notification, encoding *charset.Charset) {
	c.control.writing.Lock()
	defer c.control.writing.Unlock()
	var out []byte
	for i, n := range items {
		message := pgproto3.NotificationResponse{PID: uint32(n.PID), Channel: encoding.Approximate(n.Name), Payload: encoding.Approximate(n.Payload)}
		out, _ = message.Encode(out)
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
