package replication

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

var be = binary.BigEndian

// An encoder is a feed.Sink that sends the messages of pgoutput.
type encoder struct {
	out       *walStream
	binary    bool
	keysOnly  bool // it ignores REPLICA IDENTITY
	described map[catalog.TableID]*description
	at        base.Timestamp // of the open transaction
	next      LSN            // of its next change
	buffer    []byte
	commitTime
}

// A description is what the client has been told of a table.
type description struct {
	schema  *catalog.Schema
	table   *catalog.Table
	message []byte
	key     []int // the slots that identify a row, or nil if all do
}

// send sends a change. Changes have rising positions, since consumers order them by those.
func (e *encoder) send(message []byte) error {
	e.buffer = message[:0]
	position := e.next
	e.next += changeStep
	return e.out.data(position, message, false)
}

func appendString(b []byte, s string) []byte { return append(append(b, s...), 0) }

func (e *encoder) Begin(t feed.Transaction) error {
	e.at, e.next = t.At, firstChange(t)
	e.date(t.At)
	message := be.AppendUint32(appendTime(be.AppendUint64(append(e.buffer, 'B'), uint64(t.At)), e.time), xidOf(t))
	return e.out.data(e.next, message, false)
}

func (e *encoder) Commit() error {
	message := be.AppendUint64(be.AppendUint64(append(e.buffer, 'C', 0), uint64(e.at)), uint64(After(e.at)))
	return e.out.data(After(e.at), appendTime(message, e.time), true)
}

// describe tells the client of a table, unless it knows it so.
func (e *encoder) describe(schema *catalog.Schema, t *catalog.Table) (*description, error) {
	known := e.described[t.ID]
	if known != nil && known.schema == schema && known.table == t {
		return known, nil
	}
	d, identity := &description{schema: schema, table: t}, byte('f')
	if t.Primary().Constraint && (e.keysOnly || !t.FullIdentity) {
		d.key, identity = t.Primary().Columns(), 'd'
	}
	var messages [][]byte
	b := append(appendString(appendString(be.AppendUint32([]byte{'R'}, uint32(t.ID)), schema.ScopeName(t.Namespace)), t.Name), identity)
	b = be.AppendUint16(b, sentColumns(t))
	for slot, c := range t.Columns {
		if !c.IsCopied() {
			continue
		}
		b = appendString(appendBool(b, d.key == nil || slices.Contains(d.key, slot)), c.Name)
		b = be.AppendUint32(be.AppendUint32(b, c.Type.OID()), uint32(c.Type.Typmod()))
		if c.Type.Enum == nil {
			continue
		}
		if enum := schema.ObjectByID(catalog.TableID(c.Type.Enum.ID)); enum != nil {
			name := enum.Name
			if c.Type.Array {
				name = "_" + name
			}
			messages = append(messages, appendString(appendString(be.AppendUint32([]byte{'Y'}, c.Type.OID()), schema.ScopeName(enum.Namespace)), name))
		}
	}
	d.message, e.described[t.ID] = b, d
	if known != nil && bytes.Equal(known.message, b) {
		return d, nil
	}
	for _, message := range append(messages, b) {
		if err := e.out.data(0, message, false); err != nil {
			return nil, err
		}
	}
	return d, nil
}

func sentColumns(t *catalog.Table) (n uint16) {
	for i := range t.Columns {
		if t.Columns[i].IsCopied() {
			n++
		}
	}
	return n
}

func (e *encoder) Row(in feed.Relation, before, after []datum.Datum) error {
	t := in.Table
	if after != nil {
		t = t.ForRow(before, after)
	}
	d, err := e.describe(in.Schema, t)
	if err != nil {
		return err
	}
	kind := byte('U')
	if before == nil {
		kind = 'I'
	} else if after == nil {
		kind = 'D'
	}
	b := be.AppendUint32(append(e.buffer, kind), uint32(t.ID))
	if before != nil && d.key == nil {
		b = e.appendTuple(append(b, 'O'), t, before, nil)
	} else if before != nil {
		withKey := e.appendTuple(append(b, 'K'), t, before, d.key)
		// An update can only give the key another spelling, such as 1.50 for 1.5.
		if after == nil || !slices.Equal(withKey[len(b)+1:], e.appendTuple(withKey[len(withKey):], t, after, d.key)) {
			b = withKey
		}
	}
	if after != nil {
		b = e.appendTuple(append(b, 'N'), t, after, nil)
	}
	return e.send(b)
}

// appendTuple has NULL for the slots that are not among only, unless that is nil.
func (e *encoder) appendTuple(b []byte, t *catalog.Table, row []datum.Datum, only []int) []byte {
	b = be.AppendUint16(b, sentColumns(t))
	for slot := range t.Columns {
		c, start := &t.Columns[slot], len(b)+5
		switch {
		case !c.IsCopied():
			continue
		case row[slot].IsNull() || only != nil && !slices.Contains(only, slot):
			b = append(b, 'n')
			continue
		case e.binary:
			b = datum.AppendBinary(append(b, 'b', 0, 0, 0, 0), c.Type, row[slot])
		default:
			b = datum.AppendText(append(b, 't', 0, 0, 0, 0), c.Type, row[slot], time.UTC)
		}
		be.PutUint32(b[start-4:], uint32(len(b)-start))
	}
	return b
}

func (e *encoder) Truncate(tables []feed.Relation) error {
	b := append(be.AppendUint32([]byte{'T'}, uint32(len(tables))), 0)
	for _, t := range tables {
		if _, err := e.describe(t.Schema, t.Table); err != nil {
			return err
		}
		b = be.AppendUint32(b, uint32(t.Table.ID))
	}
	return e.send(b)
}
