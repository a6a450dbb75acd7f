package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
	"ledgerline/internal/value/inverted"
)

// maxIndexColumns is PostgreSQL's limit, keys and INCLUDE together.
const maxIndexColumns = 32

// An Index is an ordered set of entries, at most one for each row of its table unless it is Inverted.
type Index struct {
	ID         base.IndexID
	Name       string
	Keys       []Key      // as declared; an entry's key goes on with the primary key
	Include    []int      `json:",omitempty"` // positions of columns
	Predicate  *expr.Expr `json:",omitempty"`
	Unique     bool       `json:",omitempty"`
	Primary    bool       `json:",omitempty"` // its entries are the rows
	Constraint bool       `json:",omitempty"` // made by PRIMARY KEY or UNIQUE
	Routing    []int      `json:",omitempty"` // positions in Keys whose hash picks the shard
	Local      bool       `json:",omitempty"` // instead, an entry lives on its row's shard
	Invisible  bool       `json:",omitempty"` // maintained, but not chosen by the planner

	UniqueOptions

	// Listed has the columns of a primary key's INCLUDE. Its index holds all columns anyway, so they are only shown.
	// It is set only since wire.V8.
	Listed []int `json:",omitempty"`

	Comment           string `json:",omitzero"`
	ConstraintComment string `json:",omitzero"`

	// BucketWidth, unless it is 0, routes by ranges of so many values of the first key instead (range_routing.go).
	BucketWidth int64 `json:",omitzero"`

	// Heavy lists the exceptions to Routing, in the order of their hashes. Like
	// the routing, it is settled before the index has an entry, and never changes.
	Heavy []HeavyValue `json:",omitempty"`

	State State
	// Published says that the index is or was readable. Until then it may not refuse a
	// write. While it is being dropped, it still may.
	Published  bool           `json:",omitempty"`
	ReadableAt base.Timestamp `json:",omitempty"`
	// Round counts the times that a backfilled unique index has had to be
	// validated again. Only the gateways' commits read it.
	Round uint8 `json:",omitempty"`
	// Losses is what Schema.Losses was when the index got its id (loss.go).
	Losses uint64 `json:",omitzero"`
	// NewRegexps says that no node of version 2 has derived entries for an index that would otherwise be
	// outdated (invalid.go).
	NewRegexps bool `json:",omitzero"`
	// Sound says that no ALTER TABLE of an earlier format has spoiled its entries (doubt.go). It is set only since wire.V6.
	Sound bool `json:",omitzero"`
	// KeepsDuplicates says that a unique index was rebuilt without a search for duplicates, since one had found
	// some. Once it is published it refuses new ones. It is set only since wire.V6.
	KeepsDuplicates bool `json:",omitzero"`
	// Machine is the expr.Machine of every node that has derived entries for a unique index that is
	// MachineDependent, or 0 if that is not known. It is set only since wire.V6.
	Machine uint64 `json:",omitzero"`
	// An index that is rebuilt for a later Schema.Revision waits beside the one that it Replaces, and writes maintain both.
	// So one version can change the functions and any number of indexes. The new one has that revision as its SinceRevision
	// until the swap, and once it is readable the old one has it as its UntilRevision. They are set only since wire.V6.
	SinceRevision wire.Version `json:",omitzero"`
	UntilRevision wire.Version `json:",omitzero"`

	// Origin is the id that a foreign key knows the index by, if REINDEX, TRUNCATE or a rewrite has given it another since.
	Origin base.IndexID `json:",omitzero"`
	// LockedAs is the id that a unique index had before its first REINDEX: see LockName. It is set only since wire.V6.
	LockedAs base.IndexID `json:",omitzero"`
	// PrecedesPrimary says that a unique index is older than a primary key on the same columns. Otherwise a table
	// lists its indexes by age. It needs no format version: only a node of wire.V6 records the index of a foreign key.
	PrecedesPrimary bool `json:",omitzero"`

	// Precursors are the primary indexes that spills have replaced by this one, oldest first (spill.go). Since wire.V8.
	Precursors []Precursor `json:",omitempty"`

	// Only jobs read these.
	RoutedBy Chooser      `json:",omitzero"`
	Replaces base.IndexID `json:",omitzero"` // during a REINDEX, the index whose place this one is to take

	// A Hidden index is never read, and statements cannot name it. Either a transaction has dropped
	// it, or it is ForTarget: one of the table's Alteration, whose entries come from converted rows.
	Hidden    bool `json:",omitzero"`
	ForTarget bool `json:",omitzero"`
	// Loaded says, since wire.V6, that it only stands for the id of an index which a block fills by itself.
	Loaded bool `json:",omitzero"`
	// Asserts are constraints that are validated by building the index: a row that violates one
	// fails the build, as if its key were too long. They never decide whether a stored row has an entry.
	Asserts []Check `json:",omitempty"`
}

// UniqueOptions vary what a unique index refuses, and when. They are set only since wire.V6, and never for a primary index.
type UniqueOptions struct {
	NullsNotDistinct bool `json:",omitzero"`
	// A commit checks every unique index. These let its statements leave that to it.
	Deferrable        bool `json:",omitzero"`
	InitiallyDeferred bool `json:",omitzero"`
	// Exclusion says that it was written as EXCLUDE with =. That refuses the same rows, under another name. It is set only since wire.V6.
	Exclusion bool `json:",omitzero"`
}

func (o UniqueOptions) nullsClause() string {
	if o.NullsNotDistinct {
		return " NULLS NOT DISTINCT"
	}
	return ""
}

// A Chooser says who chose the routing of an index.
type Chooser uint8

// The choosers. For an index from before they were recorded, or one of CREATE TABLE, it is not known.
const (
	UnknownChooser Chooser = iota
	ByUser
	BySample
)

// Successor returns the definition of an index to replace ix. Its routing is left to be chosen afresh, unless the user chose it.
func (ix *Index) Successor(s *Schema) *Index {
	next := &Index{
		Name: chooseName(ix.Name, "", "ccnew", func(name string) bool { return s.Has(cmp.Or(s.byIndex[ix.ID], new(Table)).Sibling(name)) }), Keys: ix.Keys, Include: ix.Include, Predicate: ix.Predicate,
		Unique: ix.Unique, UniqueOptions: ix.UniqueOptions, Invisible: ix.Invisible, PrecedesPrimary: ix.PrecedesPrimary, Replaces: ix.ID,
	}
	if ix.RoutedBy == ByUser || ix.RoutedBy == UnknownChooser && (ix.Local || !slices.Equal(ix.Routing, []int{0})) {
		next.Routing, next.Local = ix.Routing, ix.Local
	}
	if ix.Ranged() { // only its width may be chosen afresh
		next.Routing, next.BucketWidth, next.RoutedBy = ix.Routing, ix.BucketWidth, ix.RoutedBy
	}
	return next
}

// CheckReindex returns the error for which an index cannot be rebuilt, if any.
func (s *Schema) CheckReindex(index Name) error {
	t, ix := s.Index(index)
	switch {
	case ix == nil && s.Has(index):
		return pgerr.New(pgerr.WrongObjectType, "%q is not an index", index)
	case ix == nil:
		return pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", index)
	case ix.Primary:
		return pgerr.Unsupported("REINDEX of the index that holds a table's rows")
	case !ix.State.Reads():
		return InUse("cannot reindex %q because it is being built or dropped", ix.Name)
	}
	return t.CheckNotReindexed(ix)
}

// CheckNotReindexed refuses a change to either index of a REINDEX, until the new one has taken the old one's place.
func (t *Table) CheckNotReindexed(ix *Index) error {
	if ix.IsPaired() {
		return errPaired(ix)
	}
	if ix.Replaces != 0 || slices.ContainsFunc(t.Indexes, func(other *Index) bool { return other.Replaces == ix.ID }) {
		return InUse("index %q is being rebuilt", ix.Name)
	}
	return nil
}

// A Key is one column or expression of an index, with its order.
type Key struct {
	Expr  *expr.Expr
	Order datum.Order
	// Class is one of PostgreSQL's operator classes for LIKE, or "". It is only for showing the index as it was
	// defined: text sorts by bytes, so every index serves LIKE.
	Class string `json:",omitzero"`
	// Tokens is the operator class of a key of an inverted index. It is set only since wire.V6.
	Tokens inverted.Class `json:",omitzero"`
}

// Column returns the position of the key's column, if it is a plain column.
func (k Key) Column() (position int, ok bool) { return k.Expr.Index, k.Expr.Op == expr.Column }

// UsableAt reports whether the index holds every row of that snapshot. A snapshot older
// than ReadableAt may be below the backfilled entries or, in a primary index, may have
// seen rows that a TRUNCATE or DROP has since removed.
func (ix *Index) UsableAt(snapshot base.Timestamp) bool {
	return ix.State.Reads() && snapshot >= ix.ReadableAt
}

// Columns returns, in order, the positions of the columns that an entry
// depends on, apart from the primary key.
func (ix *Index) Columns() []int {
	columns := slices.Concat(ix.Include, ix.Predicate.Columns())
	for _, key := range ix.Keys {
		columns = append(columns, key.Expr.Columns()...)
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}

// FitsColumnsOf reports whether the columns that the index reads are still as they were when it was defined.
func (ix *Index) FitsColumnsOf(t *Table) bool {
	changed := func(e *expr.Expr) bool { return e.Op == expr.Column && !e.Type.Same(t.Columns[e.Index].Type) }
	return !slices.ContainsFunc(ix.Columns(), func(slot int) bool { return t.Columns[slot].Dropped }) &&
		!ix.Predicate.Contains(changed) && !slices.ContainsFunc(ix.Keys, func(k Key) bool { return k.Expr.Contains(changed) })
}

// Validate checks a definition that a client gave.
func (ix *Index) Validate() error {
	if len(ix.Keys)+len(ix.Include) > maxIndexColumns {
		return pgerr.New(pgerr.TooManyColumns, "cannot use more than %d columns in an index", maxIndexColumns)
	}
	if err := ix.validateRange(); err != nil {
		return err
	}
	// A write finds the entry to delete by deriving it again from the old row.
	for _, key := range ix.Keys {
		if t := key.Expr.Type; t.Kind == datum.JSON {
			return pgerr.New(pgerr.UndefinedObject, `data type %s has no default operator class for access method "btree"`, t)
		}
		if key.Expr.Volatility() != expr.Immutable {
			return pgerr.New(pgerr.InvalidObjectDefinition, "functions in index expression must be marked IMMUTABLE")
		}
	}
	if ix.Predicate != nil && ix.Predicate.Volatility() != expr.Immutable {
		return pgerr.New(pgerr.InvalidObjectDefinition, "functions in index predicate must be marked IMMUTABLE")
	}
	if fault.On("catalog.any-function") {
		return nil
	}
	return ix.CheckReproducible()
}

// CheckReproducible fails if nodes could derive different entries from one row. Only an
// index of format version 2 can fail it, once it exists.
func (ix *Index) CheckReproducible() error {
	for _, key := range ix.Keys {
		if err := key.Expr.CheckReproducible(); err != nil {
			return err
		}
	}
	return ix.Predicate.CheckReproducible()
}

// Definition returns the index as pg_indexes shows it.
func (ix *Index) Definition(s *Schema, t *Table) string {
	return ix.definition(s.Qualified(t.FullName()), ix.ColumnsDefinition(t, t.print)+ix.nullsClause()+ix.routingClause(t), t.print)
}

// ShortDefinition is what follows the table's name in a CREATE INDEX, without the routing.
func (ix *Index) ShortDefinition(t *Table) string {
	text := ix.ColumnsDefinition(t, t.print)
	if ix.Inverted() {
		text = "USING " + ix.Method() + " " + text
	}
	if ix.Predicate != nil {
		text += " WHERE " + t.print(ix.Predicate)
	}
	return text
}

// StandardDefinition is Definition without the options that PostgreSQL lacks. The caller names the table, and prints the expressions.
// The qualifier goes before an extension's operator class.
func (ix *Index) StandardDefinition(t *Table, tableName, qualifier string, print func(*expr.Expr) string) string {
	return ix.definition(tableName, ix.columnsDefinition(t, qualifier, print)+ix.nullsClause(), print)
}

func (t *Table) print(e *expr.Expr) string { return e.SQL(t.ColumnName) }

func (ix *Index) definition(table, keys string, print func(*expr.Expr) string) string {
	unique := ""
	if ix.Unique && !ix.Exclusion {
		unique = "UNIQUE "
	}
	text := fmt.Sprintf("CREATE %sINDEX %s ON %s USING %s %s", unique, expr.QuoteIdentifier(ix.Name), table, ix.Method(), keys)
	if ix.Predicate != nil {
		text += " WHERE " + print(ix.Predicate)
	}
	return text
}

func (ix *Index) routingClause(t *Table) string {
	if !ix.Inverted() && (ix.Local || ix.Ranged() || len(ix.Routing) != 1 || ix.Routing[0] != 0) {
		return " WITH (route_by='" + strings.ReplaceAll(ix.routedBy(t), "'", "''") + "')"
	}
	return ""
}

// Included returns the positions of the columns that an index's definition has under INCLUDE.
func (ix *Index) Included(t *Table) []int {
	if ix.Listed == nil {
		return ix.Include
	}
	return slices.DeleteFunc(slices.Clone(ix.Listed), func(slot int) bool { return t.Columns[slot].Dropped })
}

// ColumnsDefinition returns the lists of an index's keys and included columns.
func (ix *Index) ColumnsDefinition(t *Table, print func(*expr.Expr) string) string {
	return ix.columnsDefinition(t, "", print)
}

func (ix *Index) columnsDefinition(t *Table, qualifier string, print func(*expr.Expr) string) string {
	keys := make([]string, len(ix.Keys))
	for i, key := range ix.Keys {
		keys[i] = key.definition(qualifier, print)
	}
	text := "(" + strings.Join(keys, ", ") + ")"
	if included := ix.Included(t); len(included) > 0 {
		names := make([]string, len(included))
		for i, position := range included {
			names[i] = expr.QuoteIdentifier(t.ColumnName(position))
		}
		text += " INCLUDE (" + strings.Join(names, ", ") + ")"
	}
	return text
}

// Element returns the key's column or expression as CREATE INDEX takes it.
func (k Key) Element(print func(*expr.Expr) string) string {
	// The grammar takes only a column or a function's call without parentheses of its own.
	if op := k.Expr.Op; op == expr.Column || op == expr.Coalesce || op == expr.Call && !expr.IsOperator(k.Expr.Func.Name) && k.Expr.Func.Name != expr.Subscript {
		return print(k.Expr)
	}
	return "(" + print(k.Expr) + ")"
}

func (k Key) definition(qualifier string, print func(*expr.Expr) string) string {
	text := k.Element(print)
	if k.Class != "" {
		text += " " + k.Class
	} else if !k.Tokens.IsDefault() {
		if k.Tokens.Extension() == "" {
			qualifier = ""
		}
		text += " " + qualifier + k.Tokens.Name(k.Expr.Type)
	}
	switch k.Order {
	case datum.Order{Desc: true, NullsFirst: true}:
		text += " DESC"
	case datum.Order{Desc: true}:
		text += " DESC NULLS LAST"
	case datum.Order{NullsFirst: true}:
		text += " NULLS FIRST"
	}
	return text
}
