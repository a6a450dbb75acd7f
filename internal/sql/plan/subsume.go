package plan

import (
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

// Subsumes reports whether one index of a table makes another needless: it finds the same rows in the
// same order, on as few shards, holds the same columns, and refuses the same duplicates.
func Subsumes(t *catalog.Table, wide, narrow *catalog.Index) bool {
	if len(wide.Keys) < len(narrow.Keys) || !implies(narrow.Predicate.Conjuncts(), wide.Predicate) {
		return false
	}
	if wide.Inverted() || narrow.Inverted() {
		return every(narrow.Keys, func(key catalog.Key) bool {
			return slices.ContainsFunc(wide.Keys, func(other catalog.Key) bool { return key.Tokens == other.Tokens && key.Expr.Equal(other.Expr) })
		})
	}
	reverse := wide.Keys[0].Order.Desc != narrow.Keys[0].Order.Desc
	for i, key := range narrow.Keys {
		order := wide.Keys[i].Order
		sameOrder := key.Order == datum.Order{Desc: order.Desc != reverse, NullsFirst: order.NullsFirst != reverse}
		if !key.Expr.Equal(wide.Keys[i].Expr) || !sameOrder {
			return false
		}
	}
	routingKeys := func(index *catalog.Index) int {
		if index.Local {
			return len(wide.Keys) + 1
		}
		return slices.Max(index.Routing) + 1
	}
	// Each of a hashed index and one that is routed by range asks fewer shards for some reads. A unique key asks one in both.
	if wide.Ranged() != narrow.Ranged() && !narrow.Local && (narrow.Ranged() || !wide.Unique || len(wide.Keys) > 1) {
		return false
	}
	return (!narrow.Unique || wide.Unique && wide.UniqueOptions == narrow.UniqueOptions && len(wide.Keys) == len(narrow.Keys)) &&
		(wide.Primary || covers(t, wide, narrow.Include)) &&
		(routingKeys(wide) <= routingKeys(narrow) || routingKeys(narrow) > len(narrow.Keys))
}

// RedundantWith returns the name of an index that serves every read that the given one does, or "".
func RedundantWith(t *catalog.Table, index *catalog.Index) string {
	for _, other := range t.Indexes {
		// Of two that are alike, only the newer is redundant. One that does not exist yet has no ID.
		alike := index.ID != 0 && other.ID >= index.ID && Subsumes(t, index, other)
		if other.State.Reads() && !other.Invisible && !index.Primary && !alike && Subsumes(t, other, index) {
			return other.Name
		}
	}
	return ""
}
