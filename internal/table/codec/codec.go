// Package codec is the key-value encoding of tables: it turns rows into index entries,
// and entries back into rows. It is pure, and both the write path and the backfill derive
// their entries with it, so they cannot disagree about one.
//
//	index      key                          value
//	primary    primary key                  the whole row
//	secondary  key columns, primary key     the covered columns that the key cannot give back
//	inverted   token, primary key           nothing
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

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

const (
	// MaxKeyBytes bounds the encoded key columns of one index. Keys are held
	// in lock tables, file indexes and sort buffers, so they must stay small.
	// PostgreSQL's B-trees stop at 2,704 bytes after compression.
	MaxKeyBytes = 4096

	// MaxRowBytes bounds an encoded row, which always travels whole.
	MaxRowBytes = 8 << 20

	// maxRestoredRowBytes leaves room for the values that a row was read with but did not store: those of the columns
	// that were added after it. They were part of the table's definition, and this is over five times what that can hold.
	maxRestoredRowBytes = MaxRowBytes + 2<<20
)

// A Table is a table's definition, compiled for encoding. It is immutable.
type Table struct {
	*catalog.Table
	Primary   *Index
	Keys      *Index   // Primary, for reading its keys alone
	Secondary []*Index // in any state

	// Target is what the table's Alteration makes of it, or nil.
	Target *Table

	layout datum.Layout
	source *Table // of a Target: the table whose rows are converted
}

// An Index is an index's definition, compiled for encoding. It is immutable.
type Index struct {
	*catalog.Index

	// Fields are the values that make up a key: the index's own, and then,
	// in a secondary index, those of the primary key.
	Fields []catalog.Key

	table   *Table
	rows    *Index       // the primary index whose key ends an entry's key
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
	t := &Table{Table: definition}
	t.layout = t.LayoutOf(all)
	primary := definition.Primary()
	t.Primary = &Index{Index: primary, Fields: primary.Keys, table: t, stored: all, covered: all}
	t.Primary.rows = t.Primary
	t.Primary.reader = t.Primary.Reader(all)
	t.Keys = t.Primary.withoutValues()
	if definition.Alteration != nil {
		t.Target = newTarget(t)
	}
	for _, index := range definition.Indexes[1:] {
		t.Secondary = append(t.Secondary, t.compile(index))
	}
	return t
}

// newTarget compiles the target of a table's Alteration, without its secondary indexes. Its layout
// decodes the table's own rows, which still have to be converted.
func newTarget(source *Table) *Table {
	definition := *source.Alteration.Target.Clone()
	for _, fixed := range source.Alteration.Defaults {
		definition.Columns[fixed.Slot].Default = fixed.Value
	}
	definition.Indexes = definition.Indexes[:1]
	t := NewTable(&definition)
	t.source = source
	copy(t.layout, source.layout)
	return t
}

func (t *Table) compile(definition *catalog.Index) *Index {
	if definition.ForTarget && t.Target != nil {
		return t.Target.compile(definition)
	}
	if definition.Primary { // of a target, whose rows are the entries of a secondary index for now
		x := *t.Primary
		x.Index = definition
		return &x
	}
	x := &Index{Index: definition, table: t, rows: t.Primary}
	if t.source != nil && t.source.Alteration.Target.Index(definition.ID) == nil {
		x.rows = t.source.Primary // the target will not keep the index, and its own keys may not be unique yet
	}
	x.Fields = slices.Concat(definition.Keys, x.rows.Keys)
	if x.Inverted() {
		x.Fields = slices.Concat([]catalog.Key{tokenField}, x.rows.Keys)
	}
	x.stored, x.covered = x.StoredBeside(x.rows.Index), slices.Clone(x.Include)
	lacking := t.MayLack(definition)
	for _, field := range x.Fields {
		if slot, plain := field.Column(); plain && !slices.Contains(lacking, slot) {
			x.covered = append(x.covered, slot)
		}
	}
	x.covered = distinct(x.covered)
	x.value = t.LayoutOf(x.stored)
	x.inputs = t.LayoutOf(slices.Concat(x.Columns(), x.stored))
	x.reader = x.Reader(x.covered)
	return x
}

// Index returns the table's index with the given id, or nil.
func (t *Table) Index(id base.IndexID) *Index {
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
	return AppendRow(dst, t.layout, row)
}

// AppendRestoredRow is AppendRow for a row from a backup.
func (t *Table) AppendRestoredRow(dst []byte, row []datum.Datum) ([]byte, error) {
	return appendRow(dst, t.layout, row, maxRestoredRowBytes)
}

// AppendRow appends a row in a layout, unless it is too large to be stored.
func AppendRow(dst []byte, layout datum.Layout, row []datum.Datum) ([]byte, error) {
	return appendRow(dst, layout, row, MaxRowBytes)
}

func appendRow(dst []byte, layout datum.Layout, row []datum.Datum, limit int) ([]byte, error) {
	// The size is checked first too, since every column can hold the same large value.
	start, size := len(dst), 0
	for i := range row {
		size += len(row[i].Text())
	}
	if size <= limit {
		dst = layout.Append(dst, row)
		size = len(dst) - start
	}
	if size > limit {
		return nil, pgerr.New(pgerr.ProgramLimitExceeded, "row is too big: size %d, maximum size %d", size, limit)
	}
	return dst, nil
}

// Decode fills row from the value of a primary entry, which the datums alias.
func (t *Table) Decode(stored []byte, row []datum.Datum) error {
	return t.layout.Decode(stored, row)
}

// LayoutOf returns the layout of the given columns of a table. A column's
// slot in a row is also the id that it is stored under.
func (t *Table) LayoutOf(slots []int) datum.Layout {
	fields := make([]datum.Field, 0, len(slots))
	for _, slot := range distinct(slices.Clone(slots)) {
		field := datum.Field{ID: datum.ColumnID(slot), Slot: slot}
		if missing := t.Columns[slot].Missing; missing != nil {
			field.Missing = &missing.Value
		}
		fields = append(fields, field)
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

// FullName returns the name of the index.
func (ix *Index) FullName() catalog.Name { return ix.table.Sibling(ix.Name) }
