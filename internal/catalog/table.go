package catalog

import (
	"slices"

	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
)

// maxColumns is PostgreSQL's limit, which clients' column numbers assume.
const maxColumns = 1600

// rowIDName names the key of a table that was given none.
const rowIDName = "ledgerline.row_id"

// A TableID names a table for life. TRUNCATE keeps it, and renumbers the indexes.
type TableID uint32

// A Table is a list of columns and the indexes that store them.
type Table struct {
	ID   TableID
	Name string
	// A column's position is its id in stored rows and its slot in the
	// catalog's expressions, so columns are never removed or reordered.
	Columns []Column
	Indexes []*Index // the primary index first
	Checks  []Check  `json:",omitempty"`
	// Offline is set for the version before a table is dropped or truncated,
	// so that no two nodes serve different rows under one name. A statement
	// that meets it waits for the next version.
	Offline bool `json:",omitempty"`
}

// A Column is one attribute of a table.
type Column struct {
	Name     string
	Type     datum.Type
	NotNull  bool       `json:",omitempty"`
	Default  *expr.Expr `json:",omitempty"`
	Sequence *Sequence  `json:",omitempty"` // gives the default, in place of Default
	Identity Identity   `json:",omitempty"`
	Hidden   bool       `json:",omitempty"` // the row id: no statement can name it
}

// Identity says whether a column is GENERATED ... AS IDENTITY.
type Identity uint8

// The kinds of identity.
const (
	NoIdentity Identity = iota
	IdentityByDefault
	IdentityAlways
)

// A Check is a CHECK constraint.
type Check struct {
	Name string
	Expr *expr.Expr
}

// Primary returns the index that holds the table's rows.
func (t *Table) Primary() *Index { return t.Indexes[0] }

// Index returns the table's index with that id, or nil.
func (t *Table) Index(id store.IndexID) *Index {
	for _, ix := range t.Indexes {
		if ix.ID == id {
			return ix
		}
	}
	return nil
}

// Column returns the position of the column of that name.
func (t *Table) Column(name string) (position int, ok bool) {
	position = slices.IndexFunc(t.Columns, func(c Column) bool { return c.Name == name && !c.Hidden })
	return position, position >= 0
}

// ColumnName returns the name of the column at a position.
func (t *Table) ColumnName(position int) string { return t.Columns[position].Name }

// Complete checks what CREATE TABLE said and makes a full definition of it,
// but for ids and the names of indexes. t.Indexes holds the UNIQUE
// constraints. Without a primary key, the table gets a hidden row id.
func (t *Table) Complete(primaryKey *Index) error {
	if err := t.checkColumns(); err != nil {
		return err
	}
	if primaryKey == nil {
		primaryKey = t.addRowID()
	} else {
		primaryKey.Constraint = true
	}
	primaryKey.Primary, primaryKey.Unique = true, true
	for _, key := range primaryKey.Keys {
		position, ok := key.Column()
		if !ok {
			return pgerr.New(pgerr.InvalidTableDefinition, "primary keys cannot be expressions")
		}
		t.Columns[position].NotNull = true
	}
	t.Indexes = slices.Insert(t.Indexes, 0, primaryKey)
	for _, ix := range t.Indexes {
		if err := ix.Validate(); err != nil {
			return err
		}
		ix.RouteByDefault()
	}
	return t.nameChecks()
}

func (t *Table) checkColumns() error {
	if len(t.Columns) > maxColumns {
		return pgerr.New(pgerr.TooManyColumns, "tables can have at most %d columns", maxColumns)
	}
	seen := map[string]bool{}
	for _, c := range t.Columns {
		if seen[c.Name] {
			return pgerr.New(pgerr.DuplicateColumn, "column %q specified more than once", c.Name)
		}
		seen[c.Name] = true
	}
	return nil
}

func (t *Table) addRowID() *Index {
	bigint := datum.Int8.Type()
	key := Key{Expr: expr.NewColumn(len(t.Columns), bigint)}
	t.Columns = append(t.Columns, Column{Name: rowIDName, Type: bigint, Hidden: true, Sequence: &Sequence{Start: 1, Increment: 1}})
	return &Index{Keys: []Key{key}}
}

// clone returns a copy of t whose fields, and whose lists of columns and of
// indexes, may be changed.
func (t *Table) clone() *Table {
	c := *t
	c.Columns, c.Indexes = slices.Clone(t.Columns), slices.Clone(t.Indexes)
	return &c
}
