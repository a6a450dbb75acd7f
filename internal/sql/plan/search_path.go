package plan

import (
	"cmp"
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
	"ledgerline/internal/value/inverted"
)

const (
	// searchedShare is a guess at the rows that meet a condition of a search, if the sample cannot tell.
	searchedShare = 0.005
	// foundCost is what a shard spends on a row that a search finds: on its entries, and to seek the row.
	foundCost = 3
)

// searchPath returns the path that narrows a scan of a table's rows by its inverted indexes, if any is of use.
// It always takes the place of the plain scan. That costs a few times more if nearly all rows match. But a plan
// outlives the values that it was made for, and a needless plain scan costs thousands of times more.
func (p *planner) searchPath(t *catalog.Table, d requirement) (path, bool) {
	var keys []searchKey
	for _, index := range t.Indexes {
		if index.Inverted() && p.mayRead(index) && implies(d.where, p.simplify(index.Predicate)) {
			keys = append(keys, p.searchKeys(index)...)
		}
	}
	if len(keys) == 0 {
		return path{}, false
	}
	s := &Search{keys: keys}
	found, _ := p.pathThrough(t, t.Primary(), d)
	for _, condition := range found.scan.Filter.Conjuncts() {
		if indexes := s.serving(nil, condition); len(indexes) > 0 {
			s.Indexes, s.Conditions = append(s.Indexes, indexes...), append(s.Conditions, condition)
		}
	}
	slices.SortFunc(s.Indexes, func(a, b *catalog.Index) int { return cmp.Compare(a.ID, b.ID) })
	s.Indexes = slices.Compact(s.Indexes)
	s.keys = slices.DeleteFunc(s.keys, func(k searchKey) bool { return !slices.Contains(s.Indexes, k.index) })
	found.scan.Search = s
	return found, len(s.Indexes) > 0 && !found.single
}

func (p *planner) searchKeys(index *catalog.Index) (keys []searchKey) {
	for column, key := range index.Keys {
		keys = append(keys, searchKey{inverted.Key{Index: index.ID, Column: column, Class: key.Tokens}, index, withSameTokens(p.simplify(key.Expr))})
	}
	return keys
}

// withoutTerms returns a requirement without the terms that an inverted index serves whatever their values.
func (p *planner) withoutTerms(index *catalog.Index, d requirement) requirement {
	s := Search{keys: p.searchKeys(index)}
	d.order, d.where = nil, expr.NewAnd(d.where...).Rewrite(func(e *expr.Expr) *expr.Expr {
		if t, ok := s.termOf(e); ok {
			return &expr.Expr{Op: expr.IsNull, Type: e.Type, Args: []*expr.Expr{t.key.value}} // it reads the same columns
		}
		return nil
	}).Conjuncts()
	return d
}

// narrowFlow corrects the flow of a path with a Search, which has been estimated as that of a plain scan.
func (p *planner) narrowFlow(f *profile, path *path) {
	share := searchedShare
	if f != nil && f.Table != nil {
		known, unknown := partition(path.scan.Search.Conditions, func(e *expr.Expr) bool { return p.matching(f, e) != nil })
		share = p.share(f, known, false)
		if len(unknown) > 0 {
			share *= searchedShare
		}
	}
	found := path.entries * share
	path.entries, path.passed, path.rows = foundCost*found, min(path.passed, found), min(path.rows, found)
}
