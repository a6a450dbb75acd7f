package catalog

import (
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// maxIndexColumns is PostgreSQL's limit, keys and INCLUDE together.
const maxIndexColumns = 32

// An Index is an ordered set of entries, at most one for each row of its table.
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

	Comment           string `json:",omitzero"`
	ConstraintComment string `json:",omitzero"`

	// BucketWidth, unless it is 0, routes by ranges of so many values of the first key instead (range_routing.go). It is set only since wire.V3.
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
	// Outdated. It is set only since wire.V3. A node that drops it only takes the index out of use.
	NewRegexps bool `json:",omitzero"`

	// These are set only since wire.V3, and only jobs read them.
	RoutedBy Chooser      `json:",omitzero"`
	Replaces base.IndexID `json:",omitzero"` // during a REINDEX, the index whose place this one is to take

	// A Hidden index is never read, and statements cannot name it. Either a transaction has dropped
	// it, or it is ForTarget: one of the table's Alteration, whose entries come from converted rows.
	Hidden    bool `json:",omitzero"`
	ForTarget bool `json:",omitzero"`
	// Asserts are constraints that are validated by building the index: a row that violates one
	// has no entry, as if its key were too long.
	Asserts []Check `json:",omitempty"`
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
		Name: chooseName(ix.Name, "ccnew", s.Has), Keys: ix.Keys, Include: ix.Include, Predicate: ix.Predicate,
		Unique: ix.Unique, Invisible: ix.Invisible, Replaces: ix.ID,
	}
	if ix.RoutedBy == ByUser || ix.RoutedBy == UnknownChooser && (ix.Local || !slices.Equal(ix.Routing, []int{0})) {
		next.Routing, next.Local = ix.Routing, ix.Local
	}
	if ix.Ranged() { // only its width may be chosen afresh
		next.Routing, next.BucketWidth, next.RoutedBy = ix.Routing, ix.BucketWidth, ix.RoutedBy
	}
	return next
}

// A Key is one column or expression of an index, with its order.
type Key struct {
	Expr  *expr.Expr
	Order datum.Order
	// Class is one of PostgreSQL's operator classes for LIKE, or "". It is only for showing the index as it was
	// defined: text sorts by bytes, so every index serves LIKE. A node before wire.V3 may drop it.
	Class string `json:",omitzero"`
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
	return ix.CheckReproducible()
}

// CheckReproducible fails if nodes could derive different entries from one row. Only an
// index that an earlier release has made can fail it, once it exists.
func (ix *Index) CheckReproducible() error {
	for _, key := range ix.Keys {
		if err := key.Expr.CheckReproducible(); err != nil {
			return err
		}
	}
	return ix.Predicate.CheckReproducible()
}

// Outdated reports whether the index may hold what format version 2 made of a regular expression.
// Then it is maintained but not read, until REINDEX. No index of format version 2 says who routed it.
func (ix *Index) Outdated() bool {
	differs := func(e *expr.Expr) bool { return e.DifferedInVersion2() }
	return !ix.NewRegexps && ix.RoutedBy == UnknownChooser && (differs(ix.Predicate) || slices.ContainsFunc(ix.Keys, func(k Key) bool { return differs(k.Expr) }))
}

// MatchesRows reports whether the index's entries are those that this node would derive. Otherwise it must not be read.
func (ix *Index) MatchesRows() bool { return ix.CheckReproducible() == nil && !ix.Outdated() }

// MarkCurrent is for an index whose entries are all still to be derived.
func (ix *Index) MarkCurrent() { ix.NewRegexps = ix.NewRegexps || ix.Outdated() }

// Revise gives an index without entries the functions of a cluster version (expr.Expr.Revised).
func (ix *Index) Revise(version wire.Version) {
	ix.Keys, ix.Predicate = slices.Clone(ix.Keys), ix.Predicate.Revised(version)
	for i := range ix.Keys {
		ix.Keys[i].Expr = ix.Keys[i].Expr.Revised(version)
	}
}

// RevisedBetween reports whether a later cluster version corrects values of the index that an earlier one does not.
func (ix *Index) RevisedBetween(earlier, later wire.Version) bool {
	differs := func(e *expr.Expr) bool { return !e.Revised(earlier).Equal(e.Revised(later)) }
	return differs(ix.Predicate) || slices.ContainsFunc(ix.Keys, func(k Key) bool { return differs(k.Expr) })
}

// Definition returns the index as pg_indexes shows it.
func (ix *Index) Definition(t *Table) string {
	return ix.definition("public."+expr.QuoteIdentifier(t.Name), ix.keysDefinition(t), t.print)
}

// StandardDefinition is Definition without the options that PostgreSQL lacks. The caller names the table, and prints the expressions.
func (ix *Index) StandardDefinition(t *Table, tableName string, print func(*expr.Expr) string) string {
	return ix.definition(tableName, ix.ColumnsDefinition(t, print), print)
}

func (t *Table) print(e *expr.Expr) string { return e.SQL(t.ColumnName) }

func (ix *Index) definition(table, keys string, print func(*expr.Expr) string) string {
	unique := ""
	if ix.Unique {
		unique = "UNIQUE "
	}
	text := fmt.Sprintf("CREATE %sINDEX %s ON %s USING btree %s", unique, expr.QuoteIdentifier(ix.Name), table, keys)
	if ix.Predicate != nil {
		text += " WHERE " + print(ix.Predicate)
	}
	return text
}

// keysDefinition returns the part of a definition that an index shares with a constraint.
func (ix *Index) keysDefinition(t *Table) string {
	text := ix.ColumnsDefinition(t, t.print)
	if ix.Local || ix.Ranged() || len(ix.Routing) != 1 || ix.Routing[0] != 0 {
		text += " WITH (route_by='" + strings.ReplaceAll(ix.routedBy(t), "'", "''") + "')"
	}
	return text
}

// ColumnsDefinition returns the lists of an index's keys and included columns.
func (ix *Index) ColumnsDefinition(t *Table, print func(*expr.Expr) string) string {
	keys := make([]string, len(ix.Keys))
	for i, key := range ix.Keys {
		keys[i] = key.definition(print)
	}
	text := "(" + strings.Join(keys, ", ") + ")"
	if len(ix.Include) > 0 {
		names := make([]string, len(ix.Include))
		for i, position := range ix.Include {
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

func (k Key) definition(print func(*expr.Expr) string) string {
	text := k.Element(print)
	if k.Class != "" {
		text += " " + k.Class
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
