package exec

import (
	"bytes"
	"encoding/binary"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// mapEntryBytes is what a map takes for an entry, beside the bytes of its key.
const mapEntryBytes = 64

// A deduplicator is the operator of a plan.Distinct. It streams for as long as the keys that it has seen fit in memory.
type deduplicator struct {
	x     *Execution
	input operator
	key   keyMaker
	seen  keySet
	rest  operator // once they do not
}

func (x *Execution) distinct(node *plan.Distinct, want demand) (operator, error) {
	input, err := x.open(node.Input, want.expected())
	key := keyMaker{exprs: node.Keys}
	if !node.Adjacent {
		return &deduplicator{x: x, input: input, key: key, seen: keySet{x: x, what: "DISTINCT"}}, err
	}
	var last []byte // no key is empty
	return filterRows(input, func(row []datum.Datum) (bool, error) {
		last, key.bytes = key.bytes, last
		_, err := key.make(&x.Env, row)
		return !bytes.Equal(key.bytes, last), err
	}), err
}

func (d *deduplicator) next() (row []datum.Datum, err error) {
	if d.rest == nil && d.seen.held > d.x.spillThreshold() {
		if d.rest, err = d.sortRest(); err != nil {
			return nil, err
		}
	}
	if d.rest != nil {
		return d.rest.next()
	}
	for isNew := false; !isNew && err == nil; {
		row, err = d.input.next()
		if row == nil || err != nil {
			return nil, err
		}
		if _, err = d.key.make(&d.x.Env, row); err == nil {
			isNew, err = d.seen.addKey(d.key.bytes)
		}
	}
	return row, err
}

// sortRest sorts the remaining rows by their keys, to find the first with each, and then puts those back in the order of their arrival.
func (d *deduplicator) sortRest() (operator, error) {
	byKey, byArrival := d.x.newSorter(), d.x.newSorter()
	defer byKey.close()
	var value, last []byte
	var arrival uint64
	var width int
	err := drain(d.input, func(row []datum.Datum) error {
		if _, err := d.key.make(&d.x.Env, row); err != nil || d.seen.has(d.key.bytes) {
			return err
		}
		arrival, width = arrival+1, len(row)
		value = datum.AppendValues(binary.BigEndian.AppendUint64(value[:0], arrival), row)
		return byKey.add(d.key.bytes, value)
	})
	d.x.Env.Memory.Shrink(d.seen.held)
	d.seen = keySet{}
	if err == nil {
		err = byKey.finish()
	}
	for more := true; more && err == nil; {
		var r record
		r, more, err = byKey.next()
		if more && !bytes.Equal(r.key, last) {
			last, err = append(last[:0], r.key...), byArrival.add(r.value[:8], r.value[8:])
		}
	}
	if err != nil {
		return nil, err
	}
	return byArrival.rows(width)
}

// A keySet is a set of keys in memory.
type keySet struct {
	x    *Execution
	what string // that needs it
	keys map[string]struct{}
	held int // bytes charged to the execution
	key  []byte
}

func (s *keySet) has(key []byte) bool {
	_, ok := s.keys[string(key)]
	return ok
}

// add reports whether the values are new.
func (s *keySet) add(values []datum.Datum) (bool, error) {
	s.key = appendKeys(s.key[:0], values)
	return s.addKey(s.key)
}

func (s *keySet) addKey(key []byte) (bool, error) {
	if s.has(key) {
		return false, nil
	}
	if s.keys == nil {
		s.keys = map[string]struct{}{}
	}
	s.keys[string(key)], s.held = struct{}{}, s.held+len(key)+mapEntryBytes
	return true, s.x.Env.Memory.Grow(len(key)+mapEntryBytes, s.what)
}
