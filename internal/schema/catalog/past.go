package catalog

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/value/datum"
)

// This file has what package history needs of the catalog.

// Outdated returns the definitions in the schema before an edit, of the objects that the edit drops, makes read otherwise, or gives other checks.
// Temporary ones are left out. They have only what it takes to read them.
func (e *Edit) Outdated(before *Schema) (outdated []*Table) {
	for _, id := range e.changed {
		old, t := before.tables[id], e.next.tables[id]
		if old != nil && !before.IsTemporary(old.Namespace) && (old.Scope == nil || !before.IsTemporary(id)) && (t == nil || old.ChecksDigest() != t.ChecksDigest() || !sameDefinition(old.forReading(false), t.forReading(false))) {
			outdated = append(outdated, old.forReading(true))
		}
	}
	return outdated
}

// LostKeys returns the definitions in the schema before an edit, of the tables that keep their rows and lose unique indexes, even to a REINDEX.
// They have no other secondary index. Temporary ones are left out.
func (e *Edit) LostKeys(before *Schema) (losers []*Table) {
	for _, id := range e.changed {
		old, t := before.tables[id], e.next.tables[id]
		if old == nil || !old.IsTable() || before.IsTemporary(old.Namespace) || !before.CanPrecede(t) {
			continue
		}
		lost := slices.DeleteFunc(slices.Clone(old.Indexes[1:]), func(was *Index) bool {
			is := t.Index(was.ID)
			return !was.isKnownUnique() || is != nil && is.isKnownUnique()
		})
		if len(lost) > 0 {
			loser := old.forReading(false)
			loser.Indexes = append(loser.Indexes, lost...)
			losers = append(losers, loser)
		}
	}
	return losers
}

// UniqueRule is the same for two unique indexes of a table if they are defined to refuse the same rows.
func (ix *Index) UniqueRule() string {
	text, _ := json.Marshal([]any{ix.Keys, ix.Predicate, ix.UniqueOptions}) // as it is stored
	return string(text)
}

func (ix *Index) isKnownUnique() bool { return ix.Unique && !ix.Hidden && ix.State.Reads() }

// ChecksDigest stands for the checks, generated columns and unique constraints that all of a table's rows are known to meet.
func (t *Table) ChecksDigest() (digest uint64) {
	for _, check := range t.Checks {
		if check.State == Valid {
			condition, _ := json.Marshal(check.Expr) // as it is stored
			digest += xxhash.Sum64(condition)
		}
	}
	for _, column := range t.Columns {
		if column.Generated != nil {
			condition, _ := json.Marshal(column.Generated)
			digest += xxhash.Sum64(condition)
		}
	}
	for _, ix := range t.Indexes {
		if ix.Constraint && !ix.Primary && !ix.Hidden && ix.State.Reads() && ix.Replaces == 0 {
			condition, _ := json.Marshal([]any{ix.Columns(), ix.UniqueOptions})
			digest += xxhash.Sum64(condition)
		}
	}
	return digest
}

func (t *Table) forReading(withUniqueIndexes bool) *Table {
	bare := *t
	bare.Checks, bare.Alteration, bare.Rewritten, bare.Comment, bare.Revision, bare.CopiedAt, bare.Converted = nil, nil, nil, "", 0, 0, 0
	bare.Columns, bare.Indexes, bare.Triggers, bare.Expiry, bare.MadeAt, bare.RedefinedIn = nil, nil, nil, nil, 0, 0
	bare.RedefinedAt = 0
	for _, c := range t.Columns {
		c.Default, c.DefaultAt, c.Comment, c.NamedIn, c.RedefinedIn = nil, 0, "", 0, 0
		bare.Columns = append(bare.Columns, c)
	}
	for i, ix := range t.Indexes {
		if i == 0 || withUniqueIndexes && ix.isKnownUnique() {
			bare.Indexes = append(bare.Indexes, ix)
		}
	}
	return &bare
}

// ForRow returns t as a row of the change feed has it. It changes only a Change.Interim, which the history may have from format 6.
// There a column that was dropped between a transaction's writes is left out if the row has no value there.
// But without a key, a subscriber needs the old row's value to find it. An update after the drop keeps that value, so its NULL was written.
func (t *Table) ForRow(before, after []datum.Datum) *Table {
	own := t
	for slot := range t.Columns {
		if c := &t.Columns[slot]; c.Dropped && !c.Hidden && after[slot].IsNull() {
			if before != nil && !before[slot].IsNull() && !t.Primary().Constraint {
				continue
			}
			if own == t {
				own = t.forReading(true)
			}
			own.Columns[slot].Hidden = true
		}
	}
	return own
}

// CanPrecede reports whether an object's next definition can be taken to hold while s still does: it describes the same stored rows,
// and does not take them out of the change feed.
func (s *Schema) CanPrecede(next *Table) bool {
	if next == nil || !next.IsTable() {
		return next != nil
	}
	old := s.tables[next.ID]
	return next.Primary().ID == old.Primary().ID && (old.Unlogged || !next.Unlogged)
}

// Reverted returns a private schema, for reading only, in which some objects have definitions that Outdated has returned.
// Those come oldest first. Of several that have had a name, the first to lose it was the first to have it. The others are found only by their ids.
func (s *Schema) Reverted(former []*Table) *Schema {
	past := s.private()
	past.reservations = nil
	for _, t := range former {
		past.remove(t.ID)
	}
	for _, t := range slices.Backward(former) {
		past.put(t)
	}
	return past
}

// WithoutHeirs returns a schema that Reverted has made, without the objects whose names are still those of others.
func (s *Schema) WithoutHeirs() *Schema {
	named := s.private()
	for id, t := range s.tables {
		if holder := s.byName[t.FullName()]; holder != nil && holder.ID != id {
			named.remove(id)
		}
	}
	return named
}

// BareColumns returns a table's columns and primary key, for a CREATE TABLE under a later schema. A column becomes
// text if its enum has since been dropped, or has lost a label.
func (t *Table) BareColumns(later *Schema) string {
	var parts []string
	for _, c := range t.Columns {
		if c.Type.Enum != nil && !later.hasLabelsOf(c.Type.Enum) {
			c.Type = datum.Type{Kind: datum.Text, Array: c.Type.Array}
		} else if enum := c.Type.Enum; enum != nil {
			c.Type.Enum = &datum.EnumType{Name: later.Qualified(later.tables[TableID(enum.ID)].FullName())}
		}
		if !c.Hidden {
			parts = append(parts, Column{Name: c.Name, Type: c.Type, Collation: c.Collation}.definition(t))
		}
	}
	if t.Primary().Constraint {
		parts = append(parts, "PRIMARY KEY "+t.Primary().ColumnsDefinition(t, t.print)+t.Primary().routingClause(t))
	}
	return strings.Join(parts, ", ")
}

func (s *Schema) hasLabelsOf(former *datum.EnumType) bool {
	present := s.enums[former.ID]
	return present != nil && !slices.ContainsFunc(former.Values, func(was datum.EnumValue) bool {
		return !slices.ContainsFunc(present.Values, func(is datum.EnumValue) bool { return is.Label == was.Label && bytes.Equal(is.Stored, was.Stored) })
	})
}
