package catalog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A SequenceID names a sequence's counter (counter.go). A sequence that restarts gets a new one, so
// a restart takes effect with its transaction, and no node can go on with values that it had reserved.
type SequenceID uint32

// A Sequence gives the values Start, Start+Increment, and so on. With a Cache above 1, they
// rise on each node but not across nodes.
//
// The sequence of a serial or identity column is stored in that column, as it was in version 2. Any
// other is an object of its own. Nothing else tells them apart: Schema.Sequence finds either.
type Sequence struct {
	ID               SequenceID
	Start, Increment int64

	// A sequence of format version 2 has none of these. The first two are then derived.
	Name     string     `json:",omitzero"` // if it is stored in a column
	Kind     datum.Kind `json:",omitzero"` // which gives the limits that are not set
	Min, Max *int64     `json:",omitzero"`
	Cycle    bool       `json:",omitzero"`
	Cache    int64      `json:",omitzero"` // above 1, each node draws from a block of its own, whose size it chooses
	Restart  *int64     `json:",omitzero"` // the counter's first value, if that is not Start
	OwnedBy  *ColumnRef `json:",omitzero"` // if it is an object of its own, and is dropped with a column
	Comment  string     `json:",omitzero"`

	// Granted is set only since wire.V7. NamedSequence.ACL says what its absence means.
	Granted *ACL `json:",omitempty"`
}

// A ColumnRef names a column for good.
type ColumnRef struct {
	Table TableID
	Slot  int
}

// Type returns the type whose range the sequence keeps to.
func (s *Sequence) Type() datum.Type { return cmp.Or(s.Kind, datum.Int8).Type() }

// Limits returns the least and the greatest value.
func (s *Sequence) Limits() (least, greatest int64) {
	least, greatest = s.Type().Kind.IntRange()
	if s.Increment > 0 {
		least = min(1, s.Start) // version 2 allowed any start
	} else {
		greatest = max(-1, s.Start)
	}
	return *cmp.Or(s.Min, &least), *cmp.Or(s.Max, &greatest)
}

func (s *Sequence) first() int64 { return *cmp.Or(s.Restart, &s.Start) }

// Options returns what follows the name and the type in CREATE SEQUENCE.
func (s *Sequence) Options() string {
	least, greatest := s.Limits()
	text := fmt.Sprintf("START WITH %d INCREMENT BY %d MINVALUE %d MAXVALUE %d CACHE %d", s.Start, s.Increment, least, greatest, max(s.Cache, 1))
	if s.Cycle {
		text += " CYCLE"
	}
	return text
}

// room returns how many values follow one before the limit.
func (s *Sequence) room(value int64) uint64 {
	least, greatest := s.Limits()
	switch {
	case s.Increment > 0 && value < greatest:
		return (uint64(greatest) - uint64(value)) / uint64(s.Increment)
	case s.Increment < 0 && value > least:
		return (uint64(value) - uint64(least)) / -uint64(s.Increment)
	}
	return 0
}

// after returns the value that follows another.
func (s *Sequence) after(value int64) (int64, error) {
	least, greatest := s.Limits()
	switch {
	case s.room(value) > 0:
		return value + s.Increment, nil
	case !s.Cycle:
		return 0, pgerr.New(pgerr.SequenceLimitExceeded, "nextval: reached the limit of the sequence (%d)", map[bool]int64{true: greatest, false: least}[s.Increment > 0])
	case s.Increment > 0:
		return least, nil
	}
	return greatest, nil
}

// Nth returns the value that comes so many after the first, or the last one if there are not so many.
func (s *Sequence) Nth(n int64) int64 {
	return s.first() + s.Increment*int64(min(uint64(n), s.room(s.first()), math.MaxInt64))
}

// A NamedSequence is a sequence as a statement finds it.
type NamedSequence struct {
	*Sequence
	Name   string
	Record *Table // that stores it: its own, or its column's table
	Owner  *Table // nil if no column owns it
	Slot   int    // of the column that owns it
}

// FullName returns its name.
func (n NamedSequence) FullName() Name { return n.Record.Sibling(n.Name) }

// InColumn reports whether it is the sequence of a serial or identity column.
func (n NamedSequence) InColumn() bool { return n.Record.IsTable() }

// Sequence finds a sequence by name.
func (s *Schema) Sequence(name Name) (NamedSequence, bool) {
	candidates := []*Table{s.byName[name]}
	if candidates[0] == nil && name.Namespace == Public && strings.HasSuffix(name.Local, "_seq") {
		candidates = s.Tables() // a table of version 2 has not stored its sequences' names
	}
	for _, t := range candidates {
		for sequence := range s.sequencesOf(t) {
			if sequence.FullName() == name {
				return sequence, true
			}
		}
	}
	return NamedSequence{}, false
}

// Sequences returns all sequences, but for those of hidden columns.
func (s *Schema) Sequences() (all []NamedSequence) {
	for _, t := range s.Objects() {
		all = slices.AppendSeq(all, s.sequencesOf(t))
	}
	return all
}

// sequencesOf yields the sequences that an object stores. It may be nil.
func (s *Schema) sequencesOf(t *Table) func(yield func(NamedSequence) bool) {
	return func(yield func(NamedSequence) bool) {
		switch {
		case t == nil:
		case t.Sequence != nil:
			owner := cmp.Or(t.Sequence.OwnedBy, new(ColumnRef))
			yield(NamedSequence{t.Sequence, t.Name, t, s.tables[owner.Table], owner.Slot})
		default:
			for slot := range t.Columns {
				if column := &t.Columns[slot]; column.Sequence != nil && !column.Hidden {
					sequence := t.sequenceAt(slot)
					if !yield(NamedSequence{sequence, sequence.Name, t, t, slot}) {
						return
					}
				}
			}
		}
	}
}

// sequenceAt returns a column's sequence, with the name and the kind that version 2 implied if it has none.
func (t *Table) sequenceAt(slot int) *Sequence {
	column := &t.Columns[slot]
	if column.Sequence.Name != "" {
		return column.Sequence
	}
	named := column.Sequence.ofColumn(column.Type)
	named.Name = chooseName(t.Name+"_"+column.Name, "", "seq", func(string) bool { return false })
	return named
}

// ofColumn returns a copy of a column's sequence. One of version 2 has no kind, and gets that of the column.
func (s *Sequence) ofColumn(column datum.Type) *Sequence {
	typed := *s
	if typed.Kind == datum.Unknown && column.IsInteger() {
		typed.Kind = column.Kind
	}
	return &typed
}

// NameSequences gives names to those sequences of t's columns that have none. t must be a Clone.
func (s *Schema) NameSequences(t *Table) {
	taken := func(name string) bool { return s.Has(t.Sibling(name)) || slices.Contains(t.Names(), t.Sibling(name)) }
	for slot, column := range t.Columns {
		if column.Sequence != nil && !column.Hidden && column.Sequence.Name == "" {
			named := column.Sequence.ofColumn(column.Type)
			named.Name = chooseName(t.Name, column.Name, "seq", taken)
			t.Columns[slot].Sequence = named
		}
	}
}

// keepSequenceNames stores the names that the sequences of a table of version 2 have had so far, in its next
// definition t. They are derived from the names of the table and its columns, which may be changing.
func (s *Schema) keepSequenceNames(t *Table) {
	for found := range s.sequencesOf(s.tables[t.ID]) {
		if !found.InColumn() || s.Has(found.FullName()) {
			continue
		}
		if column := &t.Columns[found.Slot]; column.Sequence != nil && column.Sequence.Name == "" {
			named := *column.Sequence
			named.Name, named.Kind = found.Name, found.Kind
			column.Sequence = &named
		}
	}
}

// HasCounter reports whether any sequence has that id. One can move from a column to an object of its own.
func (s *Schema) HasCounter(id SequenceID) bool {
	for _, t := range s.tables {
		if slices.Contains(t.SequenceIDs(), id) {
			return true
		}
	}
	return false
}

// SequenceWith finds a sequence by its counter.
func (s *Schema) SequenceWith(id SequenceID) (NamedSequence, bool) {
	for _, t := range s.tables {
		for found := range s.sequencesOf(t) {
			if found.ID == id {
				return found, true
			}
		}
	}
	return NamedSequence{}, false
}

// HeirOf returns the sequence whose counter has taken the place of one in an earlier schema, or nil.
func (s *Schema) HeirOf(id SequenceID, earlier *Schema) *Sequence {
	if old, ok := earlier.SequenceWith(id); ok {
		return s.heirOf(old)
	}
	return nil
}

func (s *Schema) heirOf(old NamedSequence) (heir *Sequence) {
	if t := s.tables[old.Record.ID]; t != nil && t.Sequence != nil {
		heir = t.Sequence
	} else if old.Owner != nil && s.tables[old.Owner.ID] != nil && old.Slot < len(s.tables[old.Owner.ID].Columns) {
		heir = s.tables[old.Owner.ID].Columns[old.Slot].Sequence
	}
	if heir == nil || heir.ID == old.ID || s.HasCounter(old.ID) {
		return nil
	}
	return heir
}

// ReplacedCounters returns, in order, the counters that other sessions may draw from and that have heirs in a private schema.
func (s *Schema) ReplacedCounters() (ids []SequenceID) {
	for id := range s.drafted {
		for old := range s.published.sequencesOf(s.published.tables[id]) {
			if !s.IsTemporary(old.Record.Namespace) && s.heirOf(old) != nil {
				ids = append(ids, old.ID)
			}
		}
	}
	slices.Sort(ids)
	return ids
}

// SetSequence replaces a sequence by a changed copy.
func (e *Edit) SetSequence(found NamedSequence, change func(*Sequence)) {
	t, sequence := e.next.tables[found.Record.ID].Clone(), *found.Sequence
	change(&sequence)
	if found.InColumn() {
		t.Columns[found.Slot].Sequence = &sequence
	} else {
		t.Sequence = &sequence
	}
	e.Put(t)
}

// Restart gives a sequence a new counter, which begins at a value, or at Start if that is nil.
func (e *Edit) Restart(sequence *Sequence, value *int64) {
	sequence.ID, sequence.Restart = SequenceID(e.NewID()), value
}

// DetachSequence takes a serial column's sequence out of t, which must be a Clone, and returns it as an
// object that is still to be given an id. The column goes on owning it, and taking its default from it.
func (t *Table) DetachSequence(slot int) *Table {
	column, sequence := &t.Columns[slot], *t.sequenceAt(slot)
	object := &Table{Namespace: t.Namespace, Name: sequence.Name, Owner: t.Owner, Sequence: &sequence}
	sequence.Name, sequence.OwnedBy = "", &ColumnRef{t.ID, slot}
	column.Sequence, column.Default = nil, NextValue(object.FullName())
	if !column.Type.Is(datum.Int8) {
		column.Default = &expr.Expr{Op: expr.Cast, Type: column.Type, Args: []*expr.Expr{column.Default}}
	}
	return object
}

// Setval sets a counter, unless it has been dropped. Under this version each node checks the values that it has reserved, before it hands out more.
func (e *Edit) Setval(v *Setval) {
	e.next.setvals, e.head = e.next.setvals+1, true
	if e.next.HasCounter(v.Sequence) {
		if e.setvals == nil {
			e.setvals = map[SequenceID]*Setval{}
		}
		e.setvals[v.Sequence] = v
	}
}
