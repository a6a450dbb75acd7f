package catalog

import (
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

// A HeavyValue is a routing value with too many entries for one shard. They are
// divided into parts, each of which has a hash of its own.
type HeavyValue struct {
	Hash  uint64 // that the value would be routed by
	Parts int
}

// Parts returns into how many parts the entries with a routing hash are divided.
func (ix *Index) Parts(hash uint64) int {
	for _, value := range ix.Heavy {
		if value.Hash == hash {
			return value.Parts
		}
	}
	return 1
}

// Routed reports whether the index's routing has been chosen.
func (ix *Index) Routed() bool { return ix.Local || len(ix.Routing) > 0 }

// SpreadsEvenly reports whether each entry of a primary index is hashed by itself, so that all shards get about as many.
func (ix *Index) SpreadsEvenly() bool { return len(ix.Routing) == len(ix.Keys) && !ix.Ranged() }

// RouteByDefault routes the index by its first key, unless a choice has been made.
func (ix *Index) RouteByDefault() {
	if ix.Inverted() {
		ix.Local = true
	} else if !ix.Routed() {
		ix.Routing = []int{0}
	}
}

// RouteBy sets the routing from the option route_by: a list of the index's own
// keys, or the routing columns of its table, which makes it local, or a range of its first key.
func (ix *Index) RouteBy(t *Table, list string) error {
	if args, ok := cutRange(list); ok {
		return ix.routeByRange(t, args)
	}
	ix.Local, ix.BucketWidth = false, 0 // the option may be given twice
	names := splitList(list)
	var routing []int
	for _, name := range names {
		if !slices.ContainsFunc(ix.Keys, func(k Key) bool { return k.goesBy(t, name) }) {
			return ix.routeLikeTable(t, names, name)
		}
		i := 0 // an index can have the same key twice
		for i < len(ix.Keys) && (slices.Contains(routing, i) || !ix.Keys[i].goesBy(t, name)) {
			i++
		}
		if i == len(ix.Keys) {
			return pgerr.New(pgerr.InvalidParameterValue, "route_by names %q twice", name)
		}
		routing = append(routing, i)
	}
	ix.Routing = routing
	return nil
}

// routeLikeTable handles a list in which the name other is not a key of the index.
func (ix *Index) routeLikeTable(t *Table, names []string, other string) error {
	if ix.Unique {
		// Equal values must meet on one shard to be found equal.
		return pgerr.New(pgerr.InvalidParameterValue, "a unique index must be routed by its own key columns, and %q is not one", other)
	}
	primary := t.Primary()
	if slices.EqualFunc(names, primary.Routing, func(name string, i int) bool { return primary.Keys[i].goesBy(t, name) }) {
		ix.Local = true
		return nil
	}
	if _, ok := t.Column(other); !ok {
		return pgerr.New(pgerr.UndefinedColumn, "column %q named in route_by does not exist", other)
	}
	return pgerr.New(pgerr.InvalidParameterValue, "cannot route the index by %q", other).
		WithHint("Name key columns of the index, or name %s to keep each entry on the shard of its row.", primary.routingKeys(t))
}

// routedBy is the inverse of RouteBy.
func (ix *Index) routedBy(t *Table) string {
	if ix.Local {
		return t.Primary().routingKeys(t)
	}
	if ix.Ranged() {
		return ix.rangeDefinition(t)
	}
	return ix.routingKeys(t)
}

func (ix *Index) routingKeys(t *Table) string {
	names := make([]string, len(ix.Routing))
	for i, position := range ix.Routing {
		names[i] = ix.Keys[position].Expr.SQL(t.ColumnName)
	}
	return strings.Join(names, ", ")
}

// goesBy reports whether name, from a route_by list, means this key.
func (k Key) goesBy(t *Table, name string) bool {
	text := k.Expr.SQL(t.ColumnName)
	if name == text || strings.ToLower(name) == text {
		return true
	}
	position, ok := k.Column()
	return ok && strings.Trim(name, `"`) == t.ColumnName(position)
}

// splitList splits at the commas that are outside quotes, parentheses and brackets.
func splitList(list string) []string {
	var items []string
	depth, start, quote := 0, 0, rune(0)
	for i, c := range list {
		switch {
		case c == quote:
			quote = 0
		case quote != 0:
		case c == '"', c == '\'':
			quote = c
		case c == '(', c == '[':
			depth++
		case c == ')', c == ']':
			depth--
		case c == ',' && depth == 0:
			items, start = append(items, strings.TrimSpace(list[start:i])), i+1
		}
	}
	return append(items, strings.TrimSpace(list[start:]))
}

// PlacesRowsLike reports whether two definitions of a table give a primary key that is spelled alike the same hash.
// It does so for two that have no primary key.
func (t *Table) PlacesRowsLike(other *Table) bool {
	a, b := t.Primary(), other.Primary()
	if !a.Constraint || !b.Constraint {
		return a.Constraint == b.Constraint
	}
	isText := func(t datum.Type) bool { return t.Is(datum.Text) || t.Is(datum.Varchar) }
	storedAlike := func(i, j int) bool {
		x, y := t.Columns[i].Type, other.Columns[j].Type
		return i == j && (x.OID() == y.OID() || x.IsInteger() && y.IsInteger() || isText(x) && isText(y))
	}
	return slices.EqualFunc(a.Columns(), b.Columns(), storedAlike) &&
		slices.Equal(a.Routing, b.Routing) && slices.Equal(a.Heavy, b.Heavy) && a.BucketWidth == b.BucketWidth
}
