package pgwire

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql"
	"ledgerline/internal/sql/replication"
	"ledgerline/internal/value/datum"
)

// consumerTimeout is PostgreSQL's wal_sender_timeout: a consumer that is silent for so long loses its connection, and so its slot is free.
const consumerTimeout = time.Minute

// wantsReplication takes the parameter "replication" out of those of a startup message.
func wantsReplication(parameters map[string]string) (bool, error) {
	value, given := parameters["replication"]
	delete(parameters, "replication")
	if !given || value == "database" {
		return given, nil
	}
	if physical, err := datum.ParseText(datum.Bool.Type(), value, nil); err != nil || !physical.Bool() {
		return false, err
	}
	return false, pgerr.Unsupported("physical replication").WithHint("Connect with replication=database.")
}

var errStreamEnded = errors.New("the client has ended the stream")

// CopyBoth implements replication.Conn. An error ends the connection.
func (c *conn) CopyBoth(ctx context.Context, send func(context.Context, replication.Stream) error, receive func([]byte)) error {
	c.send(&pgproto3.CopyBothResponse{})
	if err := c.flush(); err != nil {
		return err
	}
	c.control.mu.Lock()
	c.control.inRequest = false // a node that stops does not wait for it
	c.control.mu.Unlock()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	received := make(chan struct{})
	go func() {
		defer close(received)
		stop(contain.Run(func() error { return c.receiveStream(receive) }))
	}()
	err := contain.Run(func() error { return send(ctx, copyBoth{c}) })
	if !errors.Is(err, errStreamEnded) {
		err = c.terminate(pgerr.From(err))
		<-received
		return err
	}
	<-received
	c.send(&pgproto3.CopyDone{})
	return c.Complete(sql.Tag{Command: "COPY", Counted: true})
}

// receiveStream runs beside the connection's goroutine, which meanwhile only writes.
func (c *conn) receiveStream(receive func([]byte)) error {
	for {
		c.setReadTimeout(consumerTimeout)
		switch f, err := c.in.next(); {
		case err != nil, f.kind == typeTerminate:
			return c.terminate(errConnectionLost)
		case f.kind == typeCopyDone:
			return errStreamEnded
		case f.kind == typeCopyData:
			receive(f.body)
		default:
			return c.terminate(violation("unexpected message type %q during replication", f.kind))
		}
	}
}

type copyBoth struct{ *conn }

func (s copyBoth) Send(message []byte) error {
	(&copySink{conn: s.conn}).sendData(message)
	return s.flushIfFull()
}

func (s copyBoth) Flush() error { return s.flush() }
