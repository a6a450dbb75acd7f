package pgwire

import (
	"cmp"
	"context"
	"encoding/binary"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/value/datum"
)

// maxLongRowBytes bounds the text of a row of a COPY TO, as in PostgreSQL.
const maxLongRowBytes = 1<<30 - 1

// IsLong implements sql.CopyWriter.
func (s *copySink) IsLong(row []datum.Datum) bool { return s.encoding == nil && s.encoder.IsLong(row) }

// LongRow implements sql.CopyWriter. It prints the row twice, because a message begins with its length.
func (s *copySink) LongRow(ctx context.Context, row []datum.Datum) error {
	c, length := s.conn, 0
	for piece := range s.encoder.Pieces(row) {
		length += len(piece)
		if length > maxLongRowBytes {
			return pgerr.New(pgerr.ProgramLimitExceeded, "the text of a row is longer than 1 GB")
		}
		if err := cmp.Or(context.Cause(ctx), admission.Yield(ctx)); err != nil {
			return err
		}
	}
	c.control.writing.Lock() // nothing may come between the pieces
	defer c.control.writing.Unlock()
	c.out = binary.BigEndian.AppendUint32(append(c.out, typeCopyData), uint32(4+length))
	for piece := range s.encoder.Pieces(row) {
		c.out = append(c.out, piece...)
		if err := c.flushLocked(); err != nil {
			return err
		}
		_ = admission.Yield(ctx) // a cancel takes effect after the message
	}
	return nil
}
