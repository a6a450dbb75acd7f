package feed

import (
	"cmp"
	"slices"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

// A delivery passes a period's changes to a sink.
type delivery struct {
	*period
	sink Sink

	// These are of the open transaction.
	transaction Transaction // its time is 0 if there is none
	begun       bool        // it has had a change to send
	written     map[catalog.TableID]writtenRows

	// These are of the open step.
	step     step
	taken    map[uint64]bool // the unique values that its updates take
	handover handover

	before, after []datum.Datum
}

func (p *period) deliver(sink Sink) error {
	if err := p.addExtents(); err != nil {
		return err
	}
	sorted, err := p.sorter.Sort()
	if err != nil {
		return err
	}
	d := delivery{period: p, sink: sink, taken: map[uint64]bool{}, written: map[catalog.TableID]writtenRows{}}
	defer d.handover.reset()
	for c := new(shard.Change); sorted.Next(); {
		if at, e, isExtent := extentIn(sorted.Key()); isExtent {
			if err := d.moveTo(step{at: at}); err != nil {
				return err
			}
			d.transaction.Extent = d.transaction.plus(e)
			continue
		}
		s, in := placeOf(sorted.Key())
		if err := cmp.Or(wire.Unmarshal(sorted.Value(), c), d.moveTo(s)); err != nil {
			return err
		}
		if err := d.take(in, c); err != nil {
			return err
		}
	}
	if err := sorted.Err(); err != nil {
		return err
	}
	return d.moveTo(step{})
}

// moveTo makes a step the open one, and its transaction too.
func (d *delivery) moveTo(s step) error {
	if s != d.step && len(d.taken) > 0 {
		d.taken = map[uint64]bool{}
	}
	d.step = s
	if s.at == d.transaction.At {
		return nil
	}
	if d.begun && !d.isSkipped() {
		if err := d.sink.Commit(); err != nil {
			return err
		}
	}
	clear(d.written)
	d.transaction, d.begun = Transaction{At: s.at}, false
	return nil
}

// isSkipped reports whether the open transaction is read only to be counted.
func (d *delivery) isSkipped() bool { return d.transaction.At <= d.start }

// take is given the open step's changes in order.
func (d *delivery) take(in phase, c *shard.Change) error {
	switch {
	case d.step.number == 0 && in < emptying && d.isListed(c):
	case d.step.number != 0 && in == emptying && d.isReplaced(c):
	case in == listing:
		d.list(c)
	case in == retracting:
		return d.retract(d.tables[c.Index].ID)
	case in == forgetting:
		d.forget(d.tables[c.Index].ID)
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

// begin numbers the open transaction and tells the sink of it, unless that has been done.
func (d *delivery) begin() error {
	if d.begun {
		return nil
	}
	d.begun = true
	d.counted++
	d.claim.progress.note(numbered{d.transaction.At, d.counted})
	if d.isSkipped() {
		return nil
	}
	if d.service.Plane.Version() >= wire.V7 { // before that, no slot stores a number
		d.transaction.Number = d.counted
	}
	return d.sink.Begin(d.transaction)
}

func (d *delivery) send(in phase, c *shard.Change) (err error) {
	if err := d.begin(); err != nil || d.isSkipped() {
		return err
	}
	switch in {
	case truncating:
		return d.sink.Truncate(d.truncated[d.step])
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
	t := d.tablesOf(in)[c.Index]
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
	return d.sink.Row(t.relation(), before, after)
}

func (d *delivery) isDisplaced(c *shard.Change) bool {
	if len(d.taken) == 0 {
		return false
	}
	freed, _ := d.uniqueValues(c)
	return slices.ContainsFunc(freed, func(value uniqueValue) bool { return d.taken[value.hash] })
}
