package catalog

import (
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/clock"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
)

// maxIndexColumns is PostgreSQL's limit, keys and INCLUDE together.
const maxIndexColumns = 32

// An Index is an ordered set of entries, at most one for each row of its table.
type Index struct {
	ID         store.IndexID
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

	// Heavy lists the exceptions to Routing, in the order of their hashes. Like
	// the routing, it is settled before the index has an entry, and never changes.
	Heavy []HeavyValue `json:",omitempty"`

	State State
	// Published says that the index is or was readable. Until then it may not
	// refuse a write, and on the way down it still does.
	Published  bool            `json:",omitempty"`
	ReadableAt clock.Timestamp `json:",omitempty"`
}

// A Key is one column or expression of an index, with its order.
type Key struct {
	Expr  *expr.Expr
	Order datum.Order
}

// Column returns the position of the key's column, if it is a plain column.
func (k Key) Column() (position int, ok bool) { return k.Expr.Index, k.Expr.Op == expr.Column }

// UsableAt reports whether the index holds every row of that snapshot. An
// older snapshot than ReadableAt may lie below the backfilled entries or, in a
// primary index, before other rows went from under the table's name.
func (ix *Index) UsableAt(snapshot clock.Timestamp) bool {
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

// Validate checks a definition that a client gave.
func (ix *Index) Validate() error {
	if len(ix.Keys)+len(ix.Include) > maxIndexColumns {
		return pgerr.New(pgerr.TooManyColumns, "cannot use more than %d columns in an index", maxIndexColumns)
	}
	// A write finds the entry to delete by deriving it again from the old row.
	for _, key := range ix.Keys {
		if key.Expr.Volatility() != expr.Immutable {
			return pgerr.New(pgerr.InvalidObjectDefinition, "functions in index expression must be marked IMMUTABLE")
		}
	}
	if ix.Predicate != nil && ix.Predicate.Volatility() != expr.Immutable {
		return pgerr.New(pgerr.InvalidObjectDefinition, "functions in index predicate must be marked IMMUTABLE")
	}
	return nil
}

// Definition returns the index as pg_indexes shows it.
func (ix *Index) Definition(t *Table) string {
	unique := ""
	if ix.Unique {
		unique = "UNIQUE "
	}
	keys := make([]string, len(ix.Keys))
	for i, key := range ix.Keys {
		keys[i] = key.definition(t)
	}
	text := fmt.Sprintf("CREATE %sINDEX %s ON public.%s USING btree (%s)",
		unique, expr.QuoteIdentifier(ix.Name), expr.QuoteIdentifier(t.Name), strings.Join(keys, ", "))
	if len(ix.Include) > 0 {
		names := make([]string, len(ix.Include))
		for i, position := range ix.Include {
			names[i] = expr.QuoteIdentifier(t.ColumnName(position))
		}
		text += " INCLUDE (" + strings.Join(names, ", ") + ")"
	}
	if ix.Local || len(ix.Routing) != 1 || ix.Routing[0] != 0 {
		text += " WITH (route_by='" + strings.ReplaceAll(ix.routedBy(t), "'", "''") + "')"
	}
	if ix.Predicate != nil {
		text += " WHERE " + ix.Predicate.SQL(t.ColumnName)
	}
	return text
}

func (k Key) definition(t *Table) string {
	text := k.Expr.SQL(t.ColumnName)
	if k.Expr.Op == expr.Cast || strings.HasPrefix(text, "(") {
		text = "(" + text + ")"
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
