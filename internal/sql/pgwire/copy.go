package pgwire

import (
	"bytes"
	"context"
	"io"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql"
	"ledgerline/internal/sql/pgwire/copydata"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/charset"
	"ledgerline/internal/value/datum"
)

func copyFormats(options *plan.Copy) (overall byte, columns []uint16) {
	columns = make([]uint16, len(options.Columns))
	if options.Format != plan.CopyBinary {
		return pgproto3.TextFormat, columns
	}
	for i := range columns {
		columns[i] = pgproto3.BinaryFormat
	}
	return pgproto3.BinaryFormat, columns
}

// CopyIn implements sql.Client.
func (c *conn) CopyIn(ctx context.Context, options *plan.Copy) (sql.CopyReader, error) {
	overall, columns := copyFormats(options)
	c.send(&pgproto3.CopyInResponse{OverallFormat: overall, ColumnFormatCodes: columns})
	return copydata.NewReader(&copySource{conn: c}, &copyMemory{conn: c, ctx: ctx}, options, c.session.Location(), c.session.TransactionTime()), c.flush()
}

// A copyMemory charges a long row of a COPY as a message. The row's length is not known at first, so it takes the memory in steps.
// The first steps of all rows fill at most half of the quota, and a second step fits in the other half. A row that needs still more does not wait, since others may be waiting for it.
type copyMemory struct {
	conn *conn
	ctx  context.Context
	held int64 // a part of conn.reserved
}

const firstCopyStep, secondCopyStep = messageCopies << 20, messageCopies * MaxMessageBytes

// Cover implements copydata.Memory.
func (m *copyMemory) Cover(rowBytes int) error {
	q, needed := m.conn.server.messages, messageCopies*int64(rowBytes)
	if needed > q.Limit() {
		return pgerr.New(pgerr.ProgramLimitExceeded, "row is longer than %d MB", q.Limit()/messageCopies>>20).WithHint("Give the node more --memory.")
	}
	for m.held < needed {
		step, err := min(q.Limit()/2, secondCopyStep), error(nil)
		switch {
		case m.held == 0:
			step = min(step, firstCopyStep)
			err = m.conn.session.Reserve(m.ctx, q, "row", step, false)
		case m.held <= firstCopyStep:
			err = m.conn.session.Reserve(m.ctx, q, "row", step, true)
		default:
			step = needed - m.held
			taken := q.TryAcquire(step)
			if !taken {
				err = pgerr.New(pgerr.OutOfMemory, "out of memory for a long row").WithHint("Try again after a pause, or give the node more --memory.")
			}
		}
		if err != nil {
			return err
		}
		m.held, m.conn.reserved = m.held+step, m.conn.reserved+step
	}
	return nil
}

// Release implements copydata.Memory.
func (m *copyMemory) Release() {
	m.conn.server.messages.Release(m.held)
	m.held, m.conn.reserved = 0, m.conn.reserved-m.held
	m.conn.control.delays.Store(0)
}

// A copySource joins a client's CopyData messages, which may break anywhere,
// into a stream that ends with CopyDone.
type copySource struct {
	conn   *conn
	unread []byte
	err    error
}

func (s *copySource) Read(p []byte) (int, error) {
	for len(s.unread) == 0 && s.err == nil {
		s.unread, s.err = s.conn.nextCopyData()
	}
	if s.err != nil {
		return 0, s.err
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

func (c *conn) nextCopyData() ([]byte, error) {
	f, err := c.nextFrame()
	if err != nil {
		return nil, c.readFailed(err)
	}
	if err := context.Cause(c.control.ctx); err != nil {
		return nil, err
	}
	switch f.kind {
	case typeCopyData:
		return f.body, nil
	case typeCopyDone:
		return nil, io.EOF
	case typeCopyFail:
		var fail pgproto3.CopyFail
		if err := f.check(fail.Decode(f.body)); err != nil {
			return nil, err
		}
		return nil, pgerr.New(pgerr.QueryCanceled, "COPY from stdin failed: %s", fail.Message)
	case typeFlush, typeSync:
		// A driver sends these before it knows that its statement is a COPY.
		return nil, nil
	}
	return nil, c.terminate(violation("unexpected message type %q during COPY from stdin", f.kind))
}

// CopyOut implements sql.Client.
func (c *conn) CopyOut(options *plan.Copy) (sql.CopyWriter, error) {
	overall, columns := copyFormats(options)
	c.send(&pgproto3.CopyOutResponse{OverallFormat: overall, ColumnFormatCodes: columns})
	sink := &copySink{conn: c, encoder: copydata.NewEncoder(options, c.session.Location()), encoding: options.Encoding}
	return sink, sink.sendData(sink.encoder.Header())
}

// A copySink sends each row in a message of its own, as clients expect.
type copySink struct {
	conn     *conn
	encoder  *copydata.Encoder
	encoding *charset.Charset
}

func (s *copySink) Row(row []datum.Datum) error {
	if err := s.sendData(s.encoder.Row(row)); err != nil {
		return err
	}
	return s.conn.flushIfFull()
}

func (s *copySink) Close() error {
	err := s.sendData(s.encoder.Trailer())
	s.conn.send(&pgproto3.CopyDone{})
	return err
}

func (s *copySink) sendData(data []byte) (err error) {
	if s.encoding != nil {
		if data, err = s.encoding.Encode(bytes.Clone(data)); err != nil {
			return err
		}
	}
	if len(data) > 0 {
		start := s.conn.begin('d')
		s.conn.out = append(s.conn.out, data...)
		s.conn.finish(start)
	}
	return nil
}
