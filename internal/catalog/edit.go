package catalog

import (
	"slices"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
)

// An Edit gathers the changes that make the next version. Its methods copy the
// definitions that they are given, and expect names to be free and ids to exist.
type Edit struct {
	next    *Schema
	changed []TableID
}

// Edit begins the version after s.
func (s *Schema) Edit() *Edit { return &Edit{next: s.successor()} }

// Schema returns the version being made. It changes with each further call on e.
func (e *Edit) Schema() *Schema { return e.next }

// Changed reports whether the edit has done anything.
func (e *Edit) Changed() bool { return len(e.changed) > 0 }

// AddTable adds a table that has been through Complete. It has no rows, so its
// indexes are readable at once, and older snapshots find it empty: but for those
// from before the last drop, which may have had other rows under its name.
func (e *Edit) AddTable(definition *Table) *Table {
	t := definition.clone()
	t.ID = TableID(e.newID())
	e.renumberSequences(t)
	e.renumberIndexes(t, e.next.lastDrop)
	for _, ix := range t.Indexes {
		e.put(t) // so that the names so far are not chosen again
		if ix.Name == "" {
			ix.Name = e.next.chooseIndexName(t, ix)
			delete(e.next.byName, "")
		}
	}
	e.put(t)
	return t
}

// TakeOffline makes statements on a table wait for a later version.
func (e *Edit) TakeOffline(id TableID) {
	t := e.next.tables[id].clone()
	t.Offline = true
	e.put(t)
}

// Truncate empties a table by giving its indexes new ids, and brings it online.
// now is above every snapshot that has seen its rows.
func (e *Edit) Truncate(id TableID, restartSequences bool, now clock.Timestamp) {
	t := e.next.tables[id].clone()
	t.Offline = false
	e.renumberIndexes(t, now)
	if restartSequences {
		e.renumberSequences(t)
	}
	e.put(t)
}

// RemoveTable removes a table with its indexes. now is as for Truncate.
func (e *Edit) RemoveTable(id TableID, now clock.Timestamp) {
	e.next.lastDrop = max(e.next.lastDrop, now)
	e.next.remove(id)
	e.touch(id)
}

// AddIndex adds an index to a table, in the given state.
func (e *Edit) AddIndex(table TableID, definition *Index, state State) *Index {
	t, ix := e.next.tables[table].clone(), *definition
	ix.ID, ix.State, ix.Published = store.IndexID(e.newID()), state, state.Reads()
	ix.RouteByDefault()
	if ix.Name == "" {
		ix.Name = e.next.chooseIndexName(t, &ix)
	}
	t.Indexes = append(t.Indexes, &ix)
	e.put(t)
	return &ix
}

// SetIndex changes an index. If change leaves it Absent, it is removed.
func (e *Edit) SetIndex(id store.IndexID, change func(*Index)) {
	t := e.next.byIndex[id].clone()
	i := slices.Index(t.Indexes, t.Index(id))
	ix := *t.Indexes[i]
	change(&ix)
	ix.Published = ix.Published || ix.State.Reads()
	t.Indexes[i] = &ix
	if ix.State == Absent {
		t.Indexes = slices.Delete(t.Indexes, i, i+1)
	}
	e.put(t)
}

// renumberIndexes makes each index of t a new one, empty and readable.
// The table is closed to snapshots older than since.
func (e *Edit) renumberIndexes(t *Table, since clock.Timestamp) {
	for i, old := range t.Indexes {
		ix := *old
		ix.ID, ix.State, ix.Published, ix.ReadableAt = store.IndexID(e.newID()), Readable, true, 0
		t.Indexes[i] = &ix
	}
	t.Primary().ReadableAt = since
}

func (e *Edit) renumberSequences(t *Table) {
	for i, c := range t.Columns {
		if c.Sequence != nil {
			sequence := *c.Sequence
			sequence.ID = SequenceID(e.newID())
			t.Columns[i].Sequence = &sequence
		}
	}
}

func (e *Edit) newID() uint32 {
	e.next.nextID++
	return e.next.nextID - 1
}

func (e *Edit) put(t *Table) {
	e.next.put(t)
	e.touch(t.ID)
}

func (e *Edit) touch(id TableID) {
	if !slices.Contains(e.changed, id) {
		e.changed = append(e.changed, id)
	}
}
