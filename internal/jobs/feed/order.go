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

// A commit keeps only the outcome for each row, and not the order of its statements. A subscriber checks unique indexes
// row by row. So a transaction's changes are sent in phases, in which no row takes a value before another has given it up.

type phase uint8

const (
	announcing phase = iota // an update takes some unique values; nothing is sent
	deleting
	displacing // an update gives some up; if another takes one, the row is deleted here, and later inserted
	handingOn  // instead, if the publication cannot send that: the updates of unique values, in an order of their own (handover.go)
	updating
	inserting
	// These replace a table's rows.
	emptying
	truncating
	filling
	completing // an update gives a row the volatile defaults of its new columns
)

func (p *period) add(in phase, c *shard.Change) error {
	p.key = append(binary.BigEndian.AppendUint64(p.key[:0], uint64(c.Time)), byte(in))
	p.key = append(binary.BigEndian.AppendUint32(p.key, uint32(c.Index)), c.Key...)
	p.value = wire.Append(p.value[:0], c)
	p.bytes += len(p.key) + len(p.value)
	return p.sorter.Add(p.key, p.value)
}

func phaseOf(key []byte) phase { return phase(key[8]) }

func (p *period) addChange(c *shard.Change) error {
	switch operations := p.tables[c.Index].operations; {
	case !c.Existed && operations&Insert != 0:
		return p.add(inserting, c)
	case !c.Exists && operations&Delete != 0:
		return p.add(deleting, c)
	case !c.Existed || !c.Exists || operations&Update == 0 || p.onlyFills(c):
		return nil
	case p.canDisplace(c):
		if freed, taken := p.uniqueValues(c); len(freed)+len(taken) > 0 {
			for _, in := range []phase{announcing, displacing} {
				if err := p.add(in, c); err != nil {
					return err
				}
			}
		}
	default:
		if freed, taken := p.uniqueValues(c); len(freed)+len(taken) > 0 {
			return cmp.Or(p.add(announcing, c), p.add(handingOn, c))
		}
	}
	return p.add(updating, c)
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

// A delivery passes a period's changes to a sink.
type delivery struct {
	*period
	sink          Sink
	at            base.Timestamp  // of the open transaction, or 0
	taken         map[uint64]bool // the unique values that its updates take
	handover      handover
	begun         bool // the sink has been told of it
	before, after []datum.Datum
}

func (p *period) deliver(sink Sink) error {
	sorted, err := p.sorter.Sort()
	if err != nil {
		return err
	}
	d := delivery{period: p, sink: sink, taken: map[uint64]bool{}}
	defer d.handover.reset()
	for c := new(shard.Change); sorted.Next(); {
		if err := wire.Unmarshal(sorted.Value(), c); err != nil {
			return err
		}
		if err := d.moveTo(c.Time); err != nil {
			return err
		}
		if err := d.take(phaseOf(sorted.Key()), c); err != nil {
			return err
		}
	}
	if err := sorted.Err(); err != nil {
		return err
	}
	return d.moveTo(0)
}

// moveTo makes the transaction of a time the open one.
func (d *delivery) moveTo(at base.Timestamp) error {
	if at == d.at {
		return nil
	}
	if d.begun {
		if err := d.sink.Commit(); err != nil {
			return err
		}
	}
	if len(d.taken) > 0 {
		d.taken = map[uint64]bool{}
	}
	d.at, d.begun = at, false
	return nil
}

// take is given the open transaction's changes in order.
func (d *delivery) take(in phase, c *shard.Change) error {
	switch {
	case in == handingOn:
		return d.handOn(c)
	case in != announcing:
		return d.send(in, c)
	case d.canDisplace(c):
		_, taken := d.uniqueValues(c)
		for _, value := range taken {
			d.taken[value.hash] = true
		}
	default:
		freed, taken := d.uniqueValues(c)
		d.handover.announce(d.keys[c.Index], freed, taken)
	}
	return nil
}

func (d *delivery) send(in phase, c *shard.Change) (err error) {
	if !d.begun {
		d.begun = true
		if err := d.sink.Begin(d.at); err != nil {
			return err
		}
	}
	switch in {
	case truncating:
		return d.sink.Truncate(d.past.Schema, d.truncated)
	case displacing:
		if !d.isDisplaced(c) {
			return nil
		}
		c.Exists = false
	case updating:
		c.Existed = !d.isDisplaced(c)
	case completing:
		c.Existed, c.Before = true, c.After
	}
	t := d.tables[c.Index]
	if in >= filling {
		t = d.refilled[c.Index]
	}
	decode := func(exists bool, stored []byte, row *[]datum.Datum) []datum.Datum {
		if !exists || err != nil {
			return nil
		}
		*row = slices.Grow((*row)[:0], len(t.Columns))[:len(t.Columns)]
		err = t.Decode(stored, *row)
		return *row
	}
	before, after := decode(c.Existed, c.Before, &d.before), decode(c.Exists, c.After, &d.after)
	if err != nil {
		return err
	}
	if in == completing {
		for slot := len(d.tables[c.Index].Columns); slot < len(before); slot++ {
			if t.Columns[slot].Filled {
				before[slot] = datum.Null
			}
		}
	}
	return d.sink.Row(t.schema, t.Table.Table, before, after)
}

func (d *delivery) isDisplaced(c *shard.Change) bool {
	if len(d.taken) == 0 {
		return false
	}
	freed, _ := d.uniqueValues(c)
	return slices.ContainsFunc(freed, func(value uniqueValue) bool { return d.taken[value.hash] })
}
