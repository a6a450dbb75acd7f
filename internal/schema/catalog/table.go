package catalog

import (
	"fmt"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// MaxColumns is PostgreSQL's limit, which clients' column numbers assume.
const MaxColumns = 1600

// rowIDName names the key of a table that was given none.
const rowIDName = "ledgerline.row_id"

// A TableID identifies a table for its whole life. TRUNCATE keeps it, and gives the
// indexes new ids.
type TableID uint32

// A Table is a list of columns and the indexes that store them. The catalog's other named
// objects are Tables too, without indexes, so that they are stored and changed in the same way.
type Table struct {
	ID   TableID
	Name string
	// Namespace is the scope that holds it: see scope.go. It is set only since wire.V6.
	Namespace TableID `json:",omitzero"`
	// A column's position is its id in stored rows and its slot in the
	// catalog's expressions, so columns are never removed or reordered.
	Columns     []Column
	Indexes     []*Index     // the primary index first
	Checks      []Check      `json:",omitempty"`
	ForeignKeys []ForeignKey `json:",omitempty"`
	Triggers    []Trigger    `json:",omitempty"` // by name, which is the order in which they fire
	// Offline is never set, but has its place in the encoding. See Schema.Offline.
	Offline bool `json:",omitempty"`

	Comment string `json:",omitzero"`
	// Unlogged is only reported, since the rows are as durable as any. It is set only since wire.V6.
	Unlogged bool `json:",omitzero"`
	// Owner is the id of a role that has all privileges on the object. If it is 0, the administrator owns it. See owner.go for a dropped role.
	Owner uint32 `json:",omitzero"`

	// FullIdentity makes the change feed give the whole of a row that is updated or deleted. It is set only since wire.V6.
	FullIdentity bool `json:",omitzero"`

	// Expiry is nil unless its rows expire. It is set only since wire.V7, and is never changed in place.
	Expiry *Expiry `json:",omitzero"`

	// Revision counts the transactions that have changed the object or come to depend on it.
	Revision   uint64      `json:",omitzero"`
	Alteration *Alteration `json:",omitempty"` // while a job prepares an ALTER TABLE
	Rewritten  *Rewrite    `json:",omitempty"` // how its rows came to be in its primary index, if a job put them there
	// MadeAt is when a table was installed, with the indexes that have no ReadableAt. Only the advice reads it. It is set only since wire.V8.
	MadeAt base.Timestamp `json:",omitzero"`
	// CopiedAt is the Revision of its last change by a block that had copied it without a lock, or that
	// enabled a trigger which is gone again. A row that was written under an earlier one has missed the copy.
	CopiedAt uint64 `json:",omitzero"`
	// RedefinedIn is the schema version of its last harmful change (redefine.go), or 0, and RedefinedAt its time.
	// They are set only since wire.V8.
	RedefinedIn uint64         `json:",omitzero"`
	RedefinedAt base.Timestamp `json:",omitzero"`
	// Converted is read only by a COPY on a node of format 6. Until wire.V7 it counts the changes of type that could alter a value.
	Converted uint64 `json:",omitzero"`

	// Materialized is the query of a materialized view, which is otherwise a table. It cannot be read while it is Unpopulated.
	Materialized *View `json:",omitempty"`
	Unpopulated  bool  `json:",omitzero"`

	// One of these is set if the object is not a table.
	Sequence *Sequence `json:",omitempty"`
	Enum     *Enum     `json:",omitempty"`
	View     *View     `json:",omitempty"`
	Scope    *Scope    `json:",omitempty"` // since wire.V6
	Routine  *Routine  `json:",omitempty"` // likewise
	// Composite says that it is a type, whose fields are its Columns. That is also since wire.V6.
	Composite bool `json:",omitzero"`
}

// A Column is one attribute of a table.
type Column struct {
	Name     string
	Type     datum.Type
	NotNull  bool       `json:",omitempty"`
	Default  *expr.Expr `json:",omitempty"`
	Sequence *Sequence  `json:",omitempty"` // gives the default, in place of Default
	Identity Identity   `json:",omitempty"`
	Hidden   bool       `json:",omitempty"` // no statement can name it: it is the row id, or Dropped
	Dropped  bool       `json:",omitzero"`
	Comment  string     `json:",omitzero"`
	// Collation is "C", "POSIX", or empty for the default one. It is set only since wire.V6.
	Collation string `json:",omitzero"`
	HadNulls  bool   `json:",omitzero"` // NotNull was set later, so an older snapshot may still find a NULL

	// Generated computes the value from the row's other columns: see generated.go. It is set only since wire.V7.
	Generated *expr.Expr `json:",omitempty"`

	// Written is the constant that Default was written as, if the column's type has changed its value. It is set only since wire.V6.
	Written *expr.Expr `json:",omitempty"`

	// A stored row lacks the columns that were added after it was written. Such a column has a
	// constant, Missing, to stand in for its value. If it is also Filled, its default is volatile,
	// and a job has stored a value in every row. A commit does so for a row that it finds without.
	Missing *expr.Expr `json:",omitempty"`
	Filled  bool       `json:",omitzero"`
	// LaterDefault says that the default is no longer the one that Filled it. It is set only since wire.V6.
	LaterDefault bool `json:",omitzero"`
	// DefaultAt is the table's Revision that last gave the column a new default. It is set only since wire.V6.
	DefaultAt uint64 `json:",omitzero"`
	// NamedIn is the schema version that added or last renamed the column, and RedefinedIn that of its last harmful
	// change of any kind. Both are 0 for a column that is as its table was made. They are set only since wire.V8.
	NamedIn, RedefinedIn uint64 `json:",omitzero"`
}

// Identity says whether a column is GENERATED ... AS IDENTITY.
type Identity uint8

// The kinds of identity.
const (
	NoIdentity Identity = iota
	IdentityByDefault
	IdentityAlways
)

// IsTable reports whether t has rows, unlike the catalog's other objects.
func (t *Table) IsTable() bool { return len(t.Indexes) > 0 }

// SequenceIDs returns the sequences whose counters last as long as they are part of t.
func (t *Table) SequenceIDs() (ids []SequenceID) {
	if t.Sequence != nil {
		ids = append(ids, t.Sequence.ID)
	}
	for _, c := range t.Columns {
		if c.Sequence != nil {
			ids = append(ids, c.Sequence.ID)
		}
	}
	return ids
}

// Primary returns the index that holds the table's rows.
func (t *Table) Primary() *Index { return t.Indexes[0] }

// Index returns the table's index with that id, or nil.
func (t *Table) Index(id base.IndexID) *Index {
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
	if err := t.CheckColumns(); err != nil {
		return err
	}
	if primaryKey == nil {
		primaryKey = t.AddRowID()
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
	return t.CheckConstraintNames()
}

// CheckColumns returns an error if t has too many columns, or two of one name.
func (t *Table) CheckColumns() error {
	if len(t.Columns) > MaxColumns {
		return pgerr.New(pgerr.TooManyColumns, "tables can have at most %d columns", MaxColumns)
	}
	seen := map[string]bool{}
	for _, c := range t.Columns {
		if seen[c.Name] && !c.Dropped {
			return pgerr.New(pgerr.DuplicateColumn, "column %q specified more than once", c.Name)
		}
		seen[c.Name] = true
	}
	return nil
}

// AddRowID adds a hidden column that numbers the rows, and returns an index on it.
func (t *Table) AddRowID() *Index {
	bigint := datum.Int8.Type()
	key := Key{Expr: expr.NewColumn(len(t.Columns), bigint)}
	t.Columns = append(t.Columns, Column{Name: rowIDName, Type: bigint, Hidden: true, Sequence: &Sequence{Start: 1, Increment: 1}})
	return &Index{Keys: []Key{key}}
}

// DropColumn hides a column for good. Its slot stays, as do the values in stored rows.
func (t *Table) DropColumn(slot int) {
	old := t.Columns[slot]
	t.Columns[slot] = Column{Name: fmt.Sprintf("........pg.dropped.%d........", slot+1), Type: old.Type, Hidden: true, Dropped: true, Missing: old.Missing}
}

// Clone returns a copy of t whose fields and lists may be changed. It shares the indexes themselves.
func (t *Table) Clone() *Table {
	c := *t
	c.Columns, c.Indexes, c.Checks = slices.Clone(t.Columns), slices.Clone(t.Indexes), slices.Clone(t.Checks)
	c.ForeignKeys, c.Triggers = slices.Clone(t.ForeignKeys), slices.Clone(t.Triggers)
	return &c
}

// ChangeIndex replaces one of t's indexes by a changed copy. t must be a Clone.
func (t *Table) ChangeIndex(id base.IndexID, change func(*Index)) {
	i := slices.Index(t.Indexes, t.Index(id))
	ix := *t.Indexes[i]
	change(&ix)
	t.Indexes[i] = &ix
}

// RemoveIndex removes one of t's indexes. t must be a Clone.
func (t *Table) RemoveIndex(id base.IndexID) {
	t.Indexes = slices.DeleteFunc(t.Indexes, func(ix *Index) bool { return ix.ID == id })
}

// Names returns the names that t, its indexes and its sequences take in its namespace.
func (t *Table) Names() []Name {
	names := []Name{t.FullName()}
	for _, ix := range t.Indexes {
		if !ix.Hidden {
			names = append(names, t.Sibling(ix.Name))
		}
	}
	for _, c := range t.Columns {
		if c.Sequence != nil && c.Sequence.Name != "" {
			names = append(names, t.Sibling(c.Sequence.Name))
		}
	}
	if t.Alteration != nil && !t.IsStaged() { // a block takes its names only when it commits
		names = append(names, t.Alteration.Target.Names()...)
	}
	return names
}
