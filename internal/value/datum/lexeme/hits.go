package lexeme

import "slices"

// A Hit is a place of a text where a term of a query stands.
type Hit struct {
	Term     *Query
	Position Position
}

// TermsFor returns the terms of a query that stand for a lexeme, whatever their weights.
func (q *Query) TermsFor(lexeme string) (terms []*Query) {
	q.walk(func(node *Query) {
		if node.Op == Term && node.names(lexeme) {
			terms = append(terms, node)
		}
	})
	return terms
}

// Hits are those of one query, in the order of their positions.
type Hits []Hit

// Satisfy reports whether a text with only these would match the query.
func (h Hits) Satisfy(q *Query) bool { return q != nil && holds(h, q) }

func (h Hits) has(term *Query) bool {
	return slices.ContainsFunc(h, func(hit Hit) bool { return hit.Term == term })
}

func (h Hits) locate(term *Query) (found places) {
	for _, hit := range h {
		if hit.Term == term {
			found.ends = append(found.ends, hit.Position.number())
		}
	}
	found.ends = slices.Compact(found.ends)
	return found
}
