// Package codec turns rows into the entries of their table's indexes, and
// entries back into rows. It is pure: the write path and the backfill both
// derive entries here, so they cannot disagree about one.
//
//	index      key                          value
//	primary    primary key                  the whole row
//	secondary  key columns, primary key     the covered columns that the key cannot give back
//
// Invariants:
//
//  1. Keys are prefix-free and sort in index order.
//  2. Every key ends in its row's primary key, in a unique index too, so two
//     rows never share an entry.
//  3. An entry's shard follows from its key alone.
//  4. An entry is a function of the stored row and the index's definition,
//     whatever the index's state.
package codec

import (
	"slices"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
)

const (
	// MaxKeyBytes bounds the encoded key columns of one index. Keys are held
	// in lock tables, file indexes and sort buffers, so they must stay small.
	// PostgreSQL's B-trees stop at 2,704 bytes after compression.
	MaxKeyBytes = 4096

	// MaxRowBytes bounds an encoded row, which always travels whole.
	MaxRowBytes = 8 << 20
)

// A Table is a table's definition, compiled for encoding. It is immutable.
type Table struct {
	*catalog.Table
	Primary   *Index
	Secondary []*Index // in any state

	layout datum.Layout
}

// An Index is an index's definition, compiled for encoding. It is immutable.
type Index struct {
	*catalog.Index

	// Fields are the values that make up a key: the index's own, and then,
	// in a secondary index, those of the primary key.
	Fields []catalog.Key

	table   *Table
	inputs  datum.Layout // the columns that an entry is derived from
	stored  []int        // the columns in an entry's value
	value   datum.Layout // the same, for encoding
	covered []int        // the columns that an entry gives back
	reader  *Reader      // of all the covered columns
}

// NewTable compiles a table and all its indexes.
func NewTable(definition *catalog.Table) *Table {
	all := make([]int, len(definition.Columns))
	for slot := range all {
		all[slot] = slot
	}
	t := &Table{Table: definition, layout: WholeLayout(len(all))}
	primary := definition.Primary()
	t.Primary = &Index{Index: primary, Fields: primary.Keys, table: t, stored: all, covered: all}
	t.Primary.reader = t.Primary.Reader(all)
	for _, index := range definition.Indexes[1:] {
		t.Secondary = append(t.Secondary, t.compile(index))
	}
	return t
}

func (t *Table) compile(definition *catalog.Index) *Index {
	x := &Index{Index: definition, Fields: slices.Concat(definition.Keys, t.Primary.Keys), table: t}
	stored, covered := slices.Clone(x.Include), slices.Clone(x.Include)
	for _, field := range x.Fields {
		slot, plain := field.Column()
		if !plain {
			continue
		}
		covered = append(covered, slot)
		if !field.Expr.Type.KeyIsExact() { // 1.0 and 1.00 have the same key
			stored = append(stored, slot)
		}
	}
	x.stored, x.covered = distinct(stored), distinct(covered)
	x.value = LayoutOf(x.stored)
	x.inputs = LayoutOf(slices.Concat(x.Columns(), x.stored))
	x.reader = x.Reader(x.covered)
	return x
}

// Index returns the table's index with the given id, or nil.
func (t *Table) Index(id store.IndexID) *Index {
	if id == t.Primary.ID {
		return t.Primary
	}
	for _, x := range t.Secondary {
		if x.ID == id {
			return x
		}
	}
	return nil
}

// AppendRow appends the value of a row's primary entry.
func (t *Table) AppendRow(dst []byte, row []datum.Datum) ([]byte, error) {
	start := len(dst)
	dst = t.layout.Append(dst, row)
	if size := len(dst) - start; size > MaxRowBytes {
		return nil, pgerr.New(pgerr.ProgramLimitExceeded, "row is too big: size %d, maximum size %d", size, MaxRowBytes)
	}
	return dst, nil
}

// Decode fills row from the value of a primary entry, which the datums alias.
func (t *Table) Decode(stored []byte, row []datum.Datum) error {
	return t.layout.Decode(stored, row)
}

// LayoutOf returns the layout of the given columns of a table. A column's
// slot in a row is also the id that it is stored under.
func LayoutOf(slots []int) datum.Layout {
	fields := make([]datum.Field, 0, len(slots))
	for _, slot := range distinct(slices.Clone(slots)) {
		fields = append(fields, datum.Field{ID: datum.ColumnID(slot), Slot: slot})
	}
	return datum.NewLayout(fields...)
}

// WholeLayout returns the layout of all the columns of a table.
func WholeLayout(columns int) datum.Layout {
	layout := make(datum.Layout, columns)
	for slot := range layout {
		layout[slot] = datum.Field{ID: datum.ColumnID(slot), Slot: slot}
	}
	return layout
}

func distinct(slots []int) []int {
	slices.Sort(slots)
	return slices.Compact(slots)
}
