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

// sendNotifications puts a warning in place of one that the encoding cannot hold.
func (c *conn) sendNotifications(items []*notify.Notification, encoding *charset.Charset) {
	c.control.writing.Lock()
	defer c.control.writing.Unlock()
	var out []byte
	for i, n := range items {
		out, _ = notification(n, encoding).Encode(out)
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

func notification(n *notify.Notification, encoding *charset.Charset) pgproto3.BackendMessage {
	if encoding != nil {
		if _, err := encoding.Encode([]byte(n.Name + n.Payload)); err != nil {
			failure := pgerr.From(err)
			return &pgproto3.NoticeResponse{Severity: "WARNING", SeverityUnlocalized: "WARNING", Code: string(failure.Code),
				Message: "a notification cannot be delivered: " + failure.Message}
		}
	}
	return &pgproto3.NotificationResponse{PID: uint32(n.PID), Channel: encoding.Approximate(n.Name), Payload: encoding.Approximate(n.Payload)}
}
