package advisor

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
)

// A Mark says why an index can go. It has one or both reasons, or none if the index stays.
type Mark struct {
	Unread        string // since when, in words
	RedundantWith string // the name of another
}

// Marks is the one rule for ledgerline.indexes and for the advice. All the indexes that it marks in a table can be dropped
// together: first it takes those that are unread, and then those that one of the rest makes redundant. It marks no unique one.
func Marks(schema *catalog.Schema, t *catalog.Table, unread func(*catalog.Index) string) map[base.IndexID]Mark {
	marks, kept := map[base.IndexID]Mark{}, t.Clone()
	kept.Indexes = slices.DeleteFunc(slices.Clone(t.Indexes), func(index *catalog.Index) bool {
		return !index.Primary && (!index.State.Reads() || index.Hidden || schema.Invalid(index) != "")
	})
	candidates := slices.DeleteFunc(slices.Clone(kept.Indexes[1:]), func(index *catalog.Index) bool { return index.Unique })
	isMarked := func(index *catalog.Index) bool { return marks[index.ID] != Mark{} }
	for _, index := range candidates {
		if !findsChildren(t, index) {
			marks[index.ID] = Mark{Unread: unread(index)}
		}
	}
	for _, index := range slices.Backward(candidates) { // of two alike, the older stays
		kept.Indexes = slices.DeleteFunc(kept.Indexes, isMarked)
		marks[index.ID] = Mark{marks[index.ID].Unread, plan.RedundantWith(kept, index)}
	}
	return marks
}

// findsChildren reports whether a foreign key would read an index, however seldom a parent is deleted.
func findsChildren(t *catalog.Table, index *catalog.Index) bool {
	column, plain := index.Keys[0].Column()
	return plain && slices.ContainsFunc(t.ForeignKeys, func(key catalog.ForeignKey) bool { return slices.Contains(key.Columns, column) })
}
