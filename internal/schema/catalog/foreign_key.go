package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/base"
	"ledgerline/internal/value/expr"
)

// An Action is what happens to the rows that refer to a key when that key is deleted or changed.
// Its values are those of pg_constraint.
type Action string

// The actions.
const (
	NoAction   Action = "a"
	Restrict   Action = "r"
	Cascade    Action = "c"
	SetNull    Action = "n"
	SetDefault Action = "d"
)

var actionNames = map[Action]string{Restrict: "RESTRICT", Cascade: "CASCADE", SetNull: "SET NULL", SetDefault: "SET DEFAULT"}

// A ForeignKey is a constraint of its child table, whose rows refer to those of a parent. It exists
// since wire.V3.
type ForeignKey struct {
	ID            base.IndexID // from the same space, so that it can name a gate
	Name          string
	State         ConstraintState `json:",omitzero"`
	Comment       string          `json:",omitzero"`
	Columns       []int
	Parent        TableID
	ParentColumns []int // one for each of Columns
	// Index is the Lineage of the parent's index that the key was made on, or 0 if that was before wire.V6.
	// It decides only which index takes the key along when it is dropped.
	Index base.IndexID `json:",omitzero"`

	OnDelete, OnUpdate Action
	// Cleared lists the Columns that ON DELETE SET NULL or SET DEFAULT assigns, unless it assigns all.
	Cleared []int `json:",omitempty"`

	MatchFull         bool `json:",omitzero"` // a row may not have NULL in only some of Columns
	Deferrable        bool `json:",omitzero"`
	InitiallyDeferred bool `json:",omitzero"`

	// Losses is what Schema.Losses was when the key was added or validated (loss.go). It needs no format
	// version: an older node that drops it only makes the key count as NotValid again.
	Losses uint64 `json:",omitzero"`
}

// Definition returns the constraint as ADD CONSTRAINT takes it, after its name. t is its child table.
// The caller spells the parent's name.
func (fk *ForeignKey) Definition(t, parent *Table, parentName string) string {
	text := fmt.Sprintf("FOREIGN KEY (%s) REFERENCES %s(%s)",
		t.quotedColumns(fk.Columns), parentName, parent.quotedColumns(fk.ParentColumns))
	for _, clause := range []struct {
		applies bool
		text    string
	}{
		{fk.MatchFull, " MATCH FULL"},
		{fk.OnUpdate != NoAction, " ON UPDATE " + actionNames[fk.OnUpdate]},
		{fk.OnDelete != NoAction, " ON DELETE " + actionNames[fk.OnDelete]},
		{len(fk.Cleared) > 0, " (" + t.quotedColumns(fk.Cleared) + ")"},
		{fk.Deferrable, " DEFERRABLE"},
		{fk.InitiallyDeferred, " INITIALLY DEFERRED"},
		{fk.State == NotValid, " NOT VALID"},
	} {
		if clause.applies {
			text += clause.text
		}
	}
	return text
}

func (t *Table) quotedColumns(slots []int) string {
	names := make([]string, len(slots))
	for i, slot := range slots {
		names[i] = expr.QuoteIdentifier(t.ColumnName(slot))
	}
	return strings.Join(names, ", ")
}

// ForeignKey returns the table's foreign key with that id, or nil.
func (t *Table) ForeignKey(id base.IndexID) *ForeignKey {
	for i := range t.ForeignKeys {
		if t.ForeignKeys[i].ID == id {
			return &t.ForeignKeys[i]
		}
	}
	return nil
}

// IsKeyOn reports whether the index is unique on exactly some columns, in any order, so that a
// foreign key can refer to them.
func (ix *Index) IsKeyOn(slots []int) bool {
	return ix.Unique && !ix.Deferrable && !ix.Exclusion && ix.Predicate == nil && len(ix.Keys) == len(slots) && !slices.ContainsFunc(slots, func(slot int) bool {
		return !slices.ContainsFunc(ix.Keys, func(k Key) bool { own, plain := k.Column(); return plain && own == slot })
	})
}

// KeyOn returns the readable index in which a foreign key looks up some columns, or nil.
func (t *Table) KeyOn(slots []int) *Index {
	for _, ix := range t.Indexes {
		if ix.State.Reads() && ix.IsKeyOn(slots) {
			return ix
		}
	}
	return nil
}

// Lineage identifies an index to the foreign keys that were made on it, however often it is built again.
func (ix *Index) Lineage() base.IndexID { return cmp.Or(ix.Origin, ix.ID) }

// OriginAfter returns the Origin for an index that takes the place of one of a table's.
func (s *Schema) OriginAfter(parent TableID, old *Index) base.IndexID {
	if slices.ContainsFunc(s.Dependents(parent), func(r Reference) bool { return r.Index == old.Lineage() }) {
		return old.Lineage()
	}
	return old.Origin
}

// KeysOn returns the indexes that a foreign key on some columns could be made on. The first is the oldest.
// Their ids do not tell that, since those of a transaction's indexes come from another counter.
func (t *Table) KeysOn(slots []int) []*Index {
	keys := slices.DeleteFunc(slices.Clone(t.Indexes), func(ix *Index) bool {
		return !ix.State.Reads() || ix.Hidden || ix.Replaces != 0 || !ix.IsKeyOn(slots)
	})
	if at := slices.IndexFunc(keys, func(ix *Index) bool { return ix.PrecedesPrimary }); at > 0 {
		keys[0], keys[at] = keys[at], keys[0]
	}
	return keys
}

// MadeOn returns the parent's index that the key was made on or, if that is not known, all that it may have been.
func (fk *ForeignKey) MadeOn(parent *Table) []*Index {
	keys := parent.KeysOn(fk.ParentColumns)
	if at := slices.IndexFunc(keys, func(ix *Index) bool { return ix.Lineage() == fk.Index }); at >= 0 {
		return keys[at : at+1]
	}
	return keys
}

// DependsOn reports whether the key cannot outlive one of its parent's indexes.
func (fk *ForeignKey) DependsOn(parent *Table, ix *Index) bool {
	return ix.IsKeyOn(fk.ParentColumns) && !slices.ContainsFunc(fk.MadeOn(parent), func(other *Index) bool { return other.Lineage() != ix.Lineage() })
}

// RemoveForeignKey removes one of t's foreign keys. t must be a Clone.
func (t *Table) RemoveForeignKey(id base.IndexID) {
	t.ForeignKeys = slices.DeleteFunc(t.ForeignKeys, func(fk ForeignKey) bool { return fk.ID == id })
}

// holdsForNulls reports whether every row of an earlier definition meets the key, because it has NULL
// in the columns that have been added since.
func (fk *ForeignKey) holdsForNulls(t, old *Table) bool {
	nulls := 0
	for _, slot := range fk.Columns {
		if column := t.Columns[slot]; slot >= len(old.Columns) && !column.Filled && column.Generated == nil && column.Missing.Value.IsNull() {
			nulls++
		}
	}
	return nulls == len(fk.Columns) || nulls > 0 && !fk.MatchFull
}

// A Reference is a foreign key with the table that has it.
//
// A key that a job is adding belongs to the Target of its table's Alteration, and that is then its Child.
// It is pending: it may yet fail, so it neither refuses a write nor runs an action. Instead a write that
// violates it objects at the Alteration's Gate, until the job has closed that.
type Reference struct {
	*ForeignKey
	Child   *Table
	Pending bool
	Gate    base.IndexID // of a pending key; 0 until writes are to take notice of it
}

func (r Reference) isDormant() bool { return r.Pending && r.Gate == 0 }

func (t *Table) allReferences() (references []Reference) {
	for i := range t.ForeignKeys {
		references = append(references, Reference{ForeignKey: &t.ForeignKeys[i], Child: t})
	}
	if a := t.Alteration; a != nil {
		for i, fk := range a.Target.ForeignKeys {
			if t.ForeignKey(fk.ID) == nil {
				references = append(references, Reference{&a.Target.ForeignKeys[i], a.Target, true, a.Gate})
			}
		}
	}
	return references
}

// References returns the table's own foreign keys, of which writes must take notice.
func (t *Table) References() []Reference {
	return slices.DeleteFunc(t.allReferences(), Reference.isDormant)
}

// HasForeignKeys reports whether any table has one.
func (s *Schema) HasForeignKeys() bool { return len(s.children) > 0 }

// IsReferenced reports whether a foreign key refers to a table.
func (s *Schema) IsReferenced(parent TableID) bool { return len(s.children[parent]) > 0 }

// Dependents returns all the foreign keys that refer to a table, in the order of their tables' ids.
func (s *Schema) Dependents(parent TableID) (references []Reference) {
	for _, id := range s.children[parent] {
		for _, r := range s.tables[id].allReferences() {
			if r.Parent == parent {
				references = append(references, r)
			}
		}
	}
	return references
}

// ReferencesTo returns the Dependents of which writes must take notice.
func (s *Schema) ReferencesTo(parent TableID) []Reference {
	return slices.DeleteFunc(s.Dependents(parent), Reference.isDormant)
}

// link lists a table among the children of its parents. The lists are shared between versions.
func (s *Schema) link(t *Table) {
	for _, r := range t.allReferences() {
		if at, listed := slices.BinarySearch(s.children[r.Parent], t.ID); !listed {
			s.children[r.Parent] = slices.Insert(slices.Clone(s.children[r.Parent]), at, t.ID)
		}
	}
}

func (s *Schema) unlink(t *Table) {
	for _, r := range t.allReferences() {
		s.children[r.Parent] = slices.DeleteFunc(slices.Clone(s.children[r.Parent]), func(id TableID) bool { return id == t.ID })
		if len(s.children[r.Parent]) == 0 {
			delete(s.children, r.Parent)
		}
	}
}
