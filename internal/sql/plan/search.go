package plan

import (
	"slices"
	"strings"

	"ledgerline/internal/base/postings"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
	"ledgerline/internal/value/inverted"
)

// A Search narrows a Scan of a table's rows by its inverted indexes, any number of them at once.
type Search struct {
	Indexes    []*catalog.Index
	Conditions []*expr.Expr // the part of the scan's Filter that they serve

	keys []searchKey
}

type searchKey struct {
	inverted.Key
	index *catalog.Index
	value *expr.Expr
}

// A term is a condition on one key.
type term struct {
	key       *searchKey
	op        inverted.Operator
	operands  []*expr.Expr // it holds for any of them
	ofArray   bool         // rather, for any of their elements
	threshold *expr.Expr
}

// searchOperators says what a function means with the key as its first argument, and as its second.
var searchOperators = map[string][2]inverted.Operator{
	"@>": {inverted.Contains, inverted.ContainedIn}, "<@": {inverted.ContainedIn, inverted.Contains}, "&&": {inverted.Overlaps, inverted.Overlaps},
	"@@": {inverted.Matches, inverted.Matches}, "?": {inverted.HasKey}, "?|": {inverted.HasAnyKey}, "?&": {inverted.HasAllKeys},
	"jsonb_exists": {inverted.HasKey}, "jsonb_exists_any": {inverted.HasAnyKey}, "jsonb_exists_all": {inverted.HasAllKeys}, "jsonb_contains": {inverted.Contains},
	"~~": {inverted.Like}, "~~*": {inverted.Like}, "~": {inverted.Regexp}, "~*": {inverted.Regexp},
	expr.QuantifiedName("~~", expr.Any): {inverted.Like}, expr.QuantifiedName("~~*", expr.Any): {inverted.Like},
	expr.QuantifiedName("~", expr.Any): {inverted.Regexp}, expr.QuantifiedName("~*", expr.Any): {inverted.Regexp},
	expr.QuantifiedName("@>", expr.Any): {inverted.Contains}, expr.QuantifiedName("?", expr.Any): {inverted.HasKey},
	expr.QuantifiedName("@@", expr.Any): {inverted.Matches},
}

// similarities is searchOperators for the functions that are compared with a threshold.
var similarities = map[string][2]inverted.Operator{
	"similarity": {inverted.Similar, inverted.Similar}, "word_similarity": {1: inverted.Similar}, "strict_word_similarity": {1: inverted.Similar},
}

// termOf recognizes a condition that one of the keys serves.
func (s *Search) termOf(e *expr.Expr) (t term, ok bool) {
	var ops [2]inverted.Operator
	switch e.Op {
	case expr.Call:
		ops = searchOperators[e.Func.Name]
	case expr.Equal:
		ops = [2]inverted.Operator{inverted.Equals, inverted.Equals}
	case expr.In:
		ops[0] = inverted.Equals
	case expr.Any:
		if e.Compare == expr.Equal {
			ops = [2]inverted.Operator{inverted.Equals, inverted.HasElement}
		}
	case expr.Greater, expr.GreaterEqual:
		e, t.threshold = e.Args[0], e.Args[1]
	case expr.Less, expr.LessEqual:
		e, t.threshold = e.Args[1], e.Args[0]
	}
	if t.threshold != nil && e.Op == expr.Call && !t.threshold.Contains(isColumn) {
		ops = similarities[e.Func.Name]
	}
	for side, op := range ops {
		at := slices.IndexFunc(s.keys, func(k searchKey) bool { return k.Class.Serves(op) && k.value.Equal(withSameTokens(e.Args[side])) })
		if at < 0 {
			continue
		}
		t.key, t.op, t.operands = &s.keys[at], op, slices.Delete(slices.Clone(e.Args), side, side+1)
		t.ofArray = t.operands[0].Type.Array && (e.Op == expr.Any || e.Op == expr.Call && strings.HasSuffix(e.Func.Name, expr.QuantifiedName("", expr.Any)))
		if every(t.operands, func(operand *expr.Expr) bool { return !operand.Contains(isColumn) }) {
			return t, true
		}
	}
	return t, false
}

// withSameTokens takes off a cast that changes no value.
func withSameTokens(e *expr.Expr) *expr.Expr {
	if e.Op != expr.Cast || e.Type.Mod != 0 || e.Type.Array != e.Args[0].Type.Array {
		return e
	}
	isText := func(t datum.Type) bool { return t.Is(datum.Text) || t.Is(datum.Varchar) }
	if from, to := e.Args[0].Type.Elem(), e.Type.Elem(); isText(from) && isText(to) || from.IsInteger() && to.IsInteger() && from.Kind <= to.Kind {
		return withSameTokens(e.Args[0])
	}
	return e
}

// serving appends the indexes that narrow a condition. It appends none if they cannot.
func (s *Search) serving(indexes []*catalog.Index, e *expr.Expr) []*catalog.Index {
	if t, ok := s.termOf(e); ok {
		return append(indexes, t.key.index)
	} else if e.Op != expr.And && e.Op != expr.Or {
		return indexes
	}
	found := indexes
	for _, arg := range e.Args {
		before := len(found)
		found = s.serving(found, arg)
		if len(found) == before && e.Op == expr.Or {
			return indexes
		}
	}
	return found
}

// maxSearchedBytes bounds the memory that a condition takes while it is turned into tokens. A larger one would have too many.
const maxSearchedBytes = 256 << 10

// For returns the search for one execution, given the scan's folded Filter. It returns nil if that has nothing to search for, as with LIKE '%a%'.
func (s *Search) For(env *expr.Env, filter *expr.Expr) (*table.Search, error) {
	var all []*postings.Query
	var rest []*expr.Expr
	spare := postings.MaxTokens
	for _, condition := range filter.Conjuncts() {
		if condition.Size() > maxSearchedBytes {
			rest = append(rest, condition)
			continue
		} else if err := env.Step(conditionWork + 64*condition.Size()); err != nil {
			return nil, err
		}
		q, exact := s.query(condition)
		fits := q.Tokens() <= spare
		if fits {
			all, spare = append(all, q), spare-q.Tokens()
		}
		if !fits || !exact {
			rest = append(rest, condition)
		}
	}
	if q := postings.And(all...); q != nil {
		return &table.Search{Query: q, Rest: expr.NewAnd(rest...)}, nil
	}
	return nil, nil
}

// query returns the rows that may meet a folded condition, and whether they all do.
func (s *Search) query(e *expr.Expr) (_ *postings.Query, exact bool) {
	var parts []*postings.Query
	exact = true
	add := func(q *postings.Query, isExact bool) { parts, exact = append(parts, q), exact && isExact }
	if e.Op == expr.And || e.Op == expr.Or {
		for _, arg := range e.Args {
			add(s.query(arg))
		}
		if e.Op == expr.And {
			return postings.And(parts...), exact
		}
		return postings.Or(parts...), exact
	}
	t, ok := s.termOf(e)
	if !ok || !every(append(t.operands, t.threshold), func(e *expr.Expr) bool { return e == nil || e.Op == expr.Const }) {
		return nil, false
	}
	threshold := 0.0
	if t.threshold != nil {
		threshold = t.threshold.Value.Float()
	}
	for _, operand := range t.operands {
		if !t.ofArray {
			add(t.key.Search(t.op, operand.Value, threshold))
			continue
		}
		for element := range operand.Value.Elements() {
			add(t.key.Search(t.op, element, threshold))
		}
	}
	return postings.Or(parts...), exact
}
