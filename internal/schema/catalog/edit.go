package catalog

import (
	"cmp"
	"maps"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
)

// An Edit gathers the changes that make the next version. Its methods copy the
// definitions that they are given, and expect names to be free and ids to exist.
type Edit struct {
	previous *Schema
	next     *Schema
	changed  []TableID
	drops    []Name                 // the names whose record of a drop has changed
	roles    []string               // the names of those that have changed
	head     bool                   // the reservations have changed
	setvals  map[SequenceID]*Setval // one version can carry those of several jobs

	// These are set in the edit of a private schema.
	ids     func() (uint32, error)
	failure error // of ids
}

// Edit begins the version after s.
func (s *Schema) Edit() *Edit { return &Edit{previous: s, next: s.successor()} }

// Schema returns the version being made. It changes with each further call on e.
func (e *Edit) Schema() *Schema { return e.next }

// Previous returns the schema that the edit began with.
func (e *Edit) Previous() *Schema { return e.previous }

// Changed reports whether the edit has done anything.
func (e *Edit) Changed() bool { return len(e.changed) > 0 || len(e.roles) > 0 || e.head }

// Touched returns the ids of the objects that the edit has added, changed, removed or touched.
func (e *Edit) Touched() []TableID { return slices.Clone(e.changed) }

// AddTable adds a table that has been through Complete. It has no rows, so its indexes
// are readable at once, and older snapshots find it empty. Snapshots from before the last
// drop of a table of that name may not read it, since that table may have had rows.
func (e *Edit) AddTable(definition *Table) *Table {
	t := definition.Clone()
	t.ID = TableID(e.NewID())
	e.renumberSequences(t)
	e.next.NameSequences(t)
	e.renumberIndexes(t, e.next.nameFreeSince(t.FullName()))
	e.next.NameIndexes(t)
	e.Put(t)
	return t
}

// nameFreeSince returns a time above every snapshot that saw a dropped table of that name.
func (s *Schema) nameFreeSince(name Name) base.Timestamp { return max(s.drops[name], s.lastDrop) }

// Truncate empties a table by giving its indexes new ids.
// now is above every snapshot that has seen its rows.
func (e *Edit) Truncate(id TableID, restartSequences bool, now base.Timestamp) {
	t := e.next.tables[id].Clone()
	t.Rewritten = nil
	e.renumberIndexes(t, now)
	if restartSequences {
		e.renumberSequences(t)
	}
	e.Put(t)
	if !restartSequences {
		return
	}
	for _, found := range e.next.Sequences() {
		if !found.InColumn() && found.Owner != nil && found.Owner.ID == id {
			e.SetSequence(found, func(sequence *Sequence) { e.Restart(sequence, nil) })
		}
	}
}

// RemoveTable removes a table with its indexes. now is as for Truncate.
func (e *Edit) RemoveTable(id TableID, now base.Timestamp) {
	if t := e.next.tables[id]; !e.next.IsTemporary(t.Namespace) && (t.Scope == nil || t.Scope.Node == 0) { // no other snapshot has seen those
		e.noteDrop(t.FullName(), now)
	}
	e.Remove(id)
}

// Remove removes an object.
func (e *Edit) Remove(id TableID) {
	e.next.remove(id)
	e.Touch(id)
}

// maxDrops bounds the names of dropped tables that the catalog remembers.
const maxDrops = 1024

// noteDrop records when a table of some name was dropped. If that makes too many
// names, it forgets the oldest, whose time then counts for every name.
func (e *Edit) noteDrop(name Name, now base.Timestamp) {
	s := e.next
	s.drops[name] = max(s.drops[name], now)
	e.drops = append(e.drops, name)
	if len(s.drops) <= maxDrops {
		return
	}
	oldest := slices.MinFunc(slices.Collect(maps.Keys(s.drops)), func(a, b Name) int { return cmp.Or(cmp.Compare(s.drops[a], s.drops[b]), a.Compare(b)) })
	s.lastDrop = max(s.lastDrop, s.drops[oldest])
	delete(s.drops, oldest)
	e.drops = append(e.drops, oldest)
}

// AddIndex adds an index to a table, in the given state, which may be Absent.
func (e *Edit) AddIndex(table TableID, definition *Index, state State) *Index {
	t, ix := e.next.tables[table].Clone(), *definition
	ix.ID, ix.State, ix.Published = base.IndexID(e.NewID()), state, state.Reads()
	ix.Losses = e.next.losses
	if t.Revision > 0 { // or else keepSound marks it in time
		e.next.MarkSound(table, &ix)
	}
	ix.RouteByDefault()
	if ix.Name == "" {
		ix.Name = e.next.chooseIndexName(t, &ix)
	}
	t.Indexes = append(t.Indexes, &ix)
	e.Put(t)
	return &ix
}

// SetIndex changes an index. If change leaves it Absent, it is removed.
func (e *Edit) SetIndex(id base.IndexID, change func(*Index)) {
	t := e.next.byIndex[id].Clone()
	t.ChangeIndex(id, func(ix *Index) {
		change(ix)
		if ix.ID != id {
			invariant.Violated("an edit changes the id of index %d", id)
		}
		ix.Published = ix.Published || ix.State.Reads()
	})
	if t.Index(id).State == Absent {
		t.RemoveIndex(id)
	}
	e.Put(t)
}

// Swap gives an index the name, the constraint and the place of the one that it replaces, which gets another name.
func (e *Edit) Swap(successor base.IndexID) {
	t := e.next.byIndex[successor].Clone()
	next := *t.Index(successor)
	old := *t.Index(next.Replaces)
	next.Name, next.Constraint, next.Replaces, next.SinceRevision = old.Name, old.Constraint, 0, 0
	next.Comment, next.ConstraintComment, next.Origin = old.Comment, old.ConstraintComment, e.next.OriginAfter(t.ID, &old)
	old.Name, old.Constraint = chooseName(old.Name, "", "ccold", func(name string) bool { return e.next.Has(t.Sibling(name)) }), false
	if e.next.IsReferenced(t.ID) { // a foreign key must not take it for a second index, on which it could go on
		old.Origin = next.Lineage()
	}
	for i, ix := range t.Indexes {
		switch ix.ID {
		case old.ID:
			t.Indexes[i] = &next
		case next.ID:
			t.Indexes[i] = &old
		}
	}
	e.Put(t)
}

// Recopy gives new ids to all the indexes of a Clone, whose rows are all to be stored again.
func (e *Edit) Recopy(t *Table) {
	t.Rewritten = nil
	e.renumberIndexes(t, 0)
	e.Put(t)
}

// renumberIndexes makes each index of t a new one, empty and readable.
// The table is closed to snapshots older than since.
func (e *Edit) renumberIndexes(t *Table, since base.Timestamp) {
	for i, old := range t.Indexes {
		ix := *old
		ix.ID, ix.State, ix.Published, ix.ReadableAt = base.IndexID(e.NewID()), Readable, true, 0
		ix.Losses, ix.Origin = e.next.losses, e.next.OriginAfter(t.ID, old)
		ix.KeepsDuplicates, ix.Precursors = false, nil
		e.next.MarkSound(t.ID, &ix)
		t.Indexes[i] = &ix
	}
	t.Primary().ReadableAt = since
}

// NumberSequences gives ids and names to those sequences of t's columns that have none.
func (e *Edit) NumberSequences(t *Table) {
	for _, c := range t.Columns {
		if c.Sequence != nil && c.Sequence.ID == 0 {
			c.Sequence.ID = SequenceID(e.NewID())
		}
	}
	e.next.NameSequences(t)
}

func (e *Edit) renumberSequences(t *Table) {
	for i, c := range t.Columns {
		if c.Sequence != nil {
			sequence := *c.Sequence
			e.Restart(&sequence, nil)
			t.Columns[i].Sequence = &sequence
		}
	}
}

// NewID returns an id that has never been used. In the edit of a private schema that can fail,
// which Finish then reports.
func (e *Edit) NewID() uint32 {
	if e.ids != nil {
		id, err := e.ids()
		e.failure = cmp.Or(e.failure, err)
		return id
	}
	e.next.nextID++
	return e.next.nextID - 1
}

// Put adds or replaces an object, and takes t over.
func (e *Edit) Put(t *Table) {
	if id := uint32(t.ID); id >= e.next.nextID && id < firstPrivateID {
		invariant.Violated("table %q has id %d, which the catalog may give out again", t.Name, t.ID)
	}
	if e.next.IsPrivate() {
		e.touchNew(t, (*Table).Enums)
		e.touchNew(t, (*Table).RoutineUses)
		e.next.keepSequenceNames(t)
	}
	e.next.put(t)
	e.next.sizes[t.ID] = t.encodedSize()
	e.Touch(t.ID)
}

// touchNew touches the objects of some kind that t comes to use.
func (e *Edit) touchNew(t *Table, uses func(*Table) []TableID) {
	before := uses(e.next.tables[t.ID])
	for _, id := range uses(t) {
		if !slices.Contains(before, id) {
			e.Touch(id)
		}
	}
}

// Touch counts an object as changed. A transaction touches each object that it makes another depend
// on, so that it conflicts with one that drops or alters that object without knowing of the dependency.
func (e *Edit) Touch(id TableID) {
	if !slices.Contains(e.changed, id) {
		e.changed = append(e.changed, id)
	}
	if e.next.IsPrivate() {
		e.next.drafted[id] |= 0
	}
}
