package feed

import (
	"cmp"
	"encoding/binary"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
)

// A transaction is sent in steps: those of its transcripts, if any, and then its outcome. A step has at most one change to
// each row, in no useful order. A subscriber checks unique indexes row by row. So a step's changes are sent in phases,
// in which no row takes a value before another has given it up.

// A step without a number is the outcome.
type step struct {
	at         base.Timestamp
	transcript uint64
	number     uint32
}

type phase uint8

const (
	listing    phase = iota // a transcript has written a row; nothing is sent
	announcing              // an update takes some unique values; nothing is sent
	deleting
	displacing // an update gives some up; if another takes one, the row is deleted here, and later inserted
	handingOn  // instead, if the publication cannot send that: the updates of unique values, in an order of their own (handover.go)
	updating
	inserting
	// These replace a table's rows.
	emptying
	retracting // as emptying, for the rows that a transcript has written
	forgetting // those rows are gone; nothing is sent
	truncating
	filling
	completing // an update gives a row the volatile defaults of its new columns
)

// A key of the sorter begins with a time, and then one of these.
const (
	ofExtent = iota
	ofTranscript
	ofOutcome
)

// add puts a change in its place. number is that of a transcript's write, and otherwise 0.
func (p *period) add(s step, in phase, number uint32, c *shard.Change) error {
	be := binary.BigEndian
	p.key = be.AppendUint64(p.key[:0], uint64(s.at))
	if s.number == 0 {
		p.key = append(p.key, ofOutcome, byte(in))
	} else {
		p.key = be.AppendUint32(be.AppendUint64(append(p.key, ofTranscript), s.transcript), s.number)
		p.key = be.AppendUint32(append(p.key, byte(in)), number)
	}
	p.key = append(be.AppendUint32(p.key, uint32(c.Index)), c.Key...)
	p.value = wire.Append(p.value[:0], c)
	p.bytes += len(p.key) + len(p.value)
	return p.sorter.Add(p.key, p.value)
}

// placeOf reads a key that add has made.
func placeOf(key []byte) (step, phase) {
	be := binary.BigEndian
	at := base.Timestamp(be.Uint64(key))
	if key[8] == ofOutcome {
		return step{at: at}, phase(key[9])
	}
	return step{at, be.Uint64(key[9:]), be.Uint32(key[17:])}, phase(key[21])
}

// addChange adds an insertion, an update or a deletion to each phase that needs it.
func (p *period) addChange(s step, number uint32, c *shard.Change) error {
	const mostMessages = 3 // a displaced row's two, and its retraction
	if err := p.count(s.at, mostMessages); err != nil {
		return err
	}
	c.Time = s.at
	add := func(in phase) error { return p.add(s, in, number, c) }
	switch operations := p.tables[c.Index].operations; {
	case !c.Existed && operations&Insert != 0:
		return add(inserting)
	case !c.Exists && operations&Delete != 0:
		return add(deleting)
	case !c.Existed || !c.Exists || operations&Update == 0:
		return nil
	}
	switch freed, taken := p.uniqueValues(c); {
	case len(freed)+len(taken) == 0:
		return add(updating)
	case p.canDisplace(c):
		return cmp.Or(add(announcing), add(displacing), add(updating))
	}
	return cmp.Or(add(announcing), add(handingOn))
}

// canDisplace reports whether an update can be sent as a deletion and an insertion.
func (p *period) canDisplace(c *shard.Change) bool {
	return p.tables[c.Index].operations&anyRow == anyRow
}

// onlyFills reports whether an update does no more than store the volatile default of a column that is yet to be added.
func (p *period) onlyFills(c *shard.Change) bool {
	t := p.tables[c.Index]
	columns := func(stored []byte) int { return codec.RemainderOf(stored, len(t.Columns), 0).Columns }
	if n := columns(c.After); n <= len(t.Columns) || n <= columns(c.Before) {
		return false
	}
	var known [2][]byte
	row := make([]datum.Datum, len(t.Columns))
	for i, stored := range [][]byte{c.Before, c.After} {
		err := t.Decode(stored, row)
		if err == nil {
			known[i], err = t.AppendRow(nil, row)
		}
		if err != nil { // which its delivery reports
			return false
		}
	}
	return slices.Equal(known[0], known[1])
}
