package pgwire

import (
	"context"
	"io"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql"
	"ledgerline/internal/sql/pgwire/copydata"
	"ledgerline/internal/sql/plan"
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
func (c *conn) CopyIn(options *plan.Copy) (sql.CopyReader, error) {
	overall, columns := copyFormats(options)
	c.send(&pgproto3.CopyInResponse{OverallFormat: overall, ColumnFormatCodes: columns})
	return copydata.NewReader(&copySource{conn: c}, options, c.session.Location(), c.session.TransactionTime()), c.flush()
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
	sink := &copySink{conn: c, encoder: copydata.NewEncoder(options, c.session.Location())}
	sink.sendData(sink.encoder.Header())
	return sink, nil
}

// A copySink sends each row in a message of its own, as clients expect.
type copySink struct {
	conn    *conn
	encoder *copydata.Encoder
}

func (s *copySink) Row(row []datum.Datum) error {
	s.sendData(s.encoder.Row(row))
	return s.conn.flushIfFull()
}

func (s *copySink) Close() error {
	s.sendData(s.encoder.Trailer())
	s.conn.send(&pgproto3.CopyDone{})
	return nil
}

func (s *copySink) sendData(data []byte) {
	if len(data) > 0 {
		start := s.conn.begin('d')
		s.conn.out = append(s.conn.out, data...)
		s.conn.finish(start)
	}
}
