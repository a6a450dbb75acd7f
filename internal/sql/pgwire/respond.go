package pgwire

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// flushBytes is how much output is buffered before it is written without a Flush or Sync. A
// client that reads slowly therefore slows its query, and does not fill the node's memory.
const flushBytes = 32 << 10

// send queues a message.
func (c *conn) send(message pgproto3.BackendMessage) {
	out, err := message.Encode(c.out)
	if err != nil {
		c.terminate(pgerr.New(pgerr.ProgramLimitExceeded, "cannot send a response: %v", err))
		return
	}
	c.out = out
}

// begin starts a message that is built in place, as those sent for every row
// or statement are. Pass its result to finish.
func (c *conn) begin(kind byte) int {
	c.out = append(c.out, kind, 0, 0, 0, 0)
	return len(c.out) - 4
}

func (c *conn) finish(start int) {
	binary.BigEndian.PutUint32(c.out[start:], uint32(len(c.out)-start))
}

// flush writes what is queued. A failure ends the connection, so a caller
// that has no statement to stop may ignore it.
func (c *conn) flush() error {
	if len(c.out) == 0 {
		return nil
	}
	c.beginWait()
	c.control.writing.Lock()
	_, err := c.stream.Write(c.out)
	c.control.writing.Unlock()
	return c.endFlush(err)
}

// flushLocked is flush for a caller that holds control.writing.
func (c *conn) flushLocked() error {
	c.beginWait()
	_, err := c.stream.Write(c.out)
	return c.endFlush(err)
}

func (c *conn) endFlush(err error) error {
	c.endWait()
	c.out = c.out[:0]
	if cap(c.out) > 4*flushBytes {
		c.out = nil
	}
	if err != nil {
		// Part of a message may have gone. Nothing can follow that.
		_ = c.socket.Close()
		return c.terminate(errConnectionLost)
	}
	return nil
}

func (c *conn) flushIfFull() error {
	if len(c.out) < flushBytes {
		return nil
	}
	return c.flush()
}

// Columns implements sql.Client.
func (c *conn) Columns(columns []plan.Column, origins []plan.Origin) error {
	c.columns = columns
	c.sendRowDescription(columns, origins, c.formats)
	return nil
}

func (c *conn) sendRowDescription(columns []plan.Column, origins []plan.Origin, formats formats) {
	start := c.begin('T')
	out := binary.BigEndian.AppendUint16(c.out, uint16(len(columns)))
	for i, column := range columns {
		out = append(append(out, c.encoding().Approximate(column.Name)...), 0)
		var origin plan.Origin
		if i < len(origins) {
			origin = origins[i]
		}
		out = binary.BigEndian.AppendUint32(out, uint32(origin.Table))
		out = binary.BigEndian.AppendUint16(out, uint16(origin.Number))
		out = binary.BigEndian.AppendUint32(out, column.Type.OID())
		out = binary.BigEndian.AppendUint16(out, uint16(column.Type.Size()))
		out = binary.BigEndian.AppendUint32(out, uint32(column.Type.Typmod()))
		out = binary.BigEndian.AppendUint16(out, uint16(formats.of(i)))
	}
	c.out = out
	c.finish(start)
}

// Row implements sql.Client.
func (c *conn) Row(row []datum.Datum) error {
	start, zone, encoding := c.begin('D'), c.session.Location(), c.session.Encoding()
	out := binary.BigEndian.AppendUint16(c.out, uint16(len(row)))
	for i, value := range row {
		out = binary.BigEndian.AppendUint32(out, math.MaxUint32) // the length of NULL
		if value.IsNull() {
			continue
		}
		from := len(out)
		switch t := c.columns[i].Type; {
		case c.formats.of(i) == pgproto3.BinaryFormat:
			out = datum.AppendBinary(out, t, value)
		case c.session.Styles().Change(t):
			out = datum.AppendStyled(out, t, value)
		default:
			out = datum.AppendText(out, t, value, zone)
		}
		if encoding != nil {
			encoded, err := recode(c.columns[i].Type, c.formats.of(i) == pgproto3.BinaryFormat, out[from:], encoding.Encode)
			if err != nil {
				c.out = c.out[:start-1]
				return err
			}
			out = append(out[:from], encoded...)
		}
		binary.BigEndian.PutUint32(out[from-4:], uint32(len(out)-from))
	}
	c.out = out
	c.finish(start)
	return c.flushIfFull()
}

// Complete implements sql.Client.
func (c *conn) Complete(tag sql.Tag) error {
	start := c.begin('C')
	c.out = append(tag.Append(c.out), 0)
	c.finish(start)
	return c.flushIfFull()
}

// Empty implements sql.Client.
func (c *conn) Empty() error {
	c.send(&pgproto3.EmptyQueryResponse{})
	return nil
}

// ParameterStatus implements sql.Client.
func (c *conn) ParameterStatus(name, value string) {
	c.send(&pgproto3.ParameterStatus{Name: name, Value: c.printable(value)})
}

// Notice implements sql.Client. It is sent at once, since a long wait may follow.
func (c *conn) Notice(severity string, notice *pgerr.Error) {
	c.send((*pgproto3.NoticeResponse)(c.response(severity, notice)))
	_ = c.flush()
}

func (c *conn) response(severity string, e *pgerr.Error) *pgproto3.ErrorResponse {
	return &pgproto3.ErrorResponse{
		Severity:            severity,
		SeverityUnlocalized: severity,
		Code:                string(e.Code),
		Message:             c.printable(e.Message),
		Detail:              c.printable(e.Detail),
		Hint:                c.printable(e.Hint),
		Where:               c.printable(e.Where),
		Routine:             e.Routine(),
		TableName:           c.printable(e.Table),
		ColumnName:          c.printable(e.Column),
		ConstraintName:      c.printable(e.Constraint),
		Position:            e.Position,
	}
}

// printable makes text that may quote bad input safe to send: a zero byte
// would end the field, and some drivers throw on what is not UTF-8.
func printable(text string) string {
	return strings.ToValidUTF8(strings.ReplaceAll(text, "\x00", "\uFFFD"), "\uFFFD")
}

func (c *conn) printable(text string) string { return c.encoding().Approximate(printable(text)) }
