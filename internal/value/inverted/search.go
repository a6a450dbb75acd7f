package inverted

import (
	"math"
	"regexp/syntax"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/postings"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/jsontext"
	"ledgerline/internal/value/datum/lexeme"
	"ledgerline/internal/value/expr"
	"ledgerline/internal/value/trigram"
)

// An Operator compares an indexed value, on its left, with an operand.
type Operator uint8

// The operators.
const (
	Equals      Operator = iota + 1
	Contains             // @>
	ContainedIn          // <@
	Overlaps             // &&
	HasElement           // operand = ANY (value)
	HasKey               // ?
	HasAnyKey            // ?|
	HasAllKeys           // ?&
	Like                 // LIKE and ILIKE
	Regexp               // ~ and ~*
	Similar              // any similarity of trigrams reaches a threshold
	Matches              // @@
)

var operators = [...][]Operator{
	Whole:     {Equals},
	Elements:  {Equals, Contains, ContainedIn, Overlaps, HasElement},
	JSONKeys:  {Contains, HasKey, HasAnyKey, HasAllKeys},
	JSONPaths: {Contains},
	Trigrams:  {Equals, Like, Regexp, Similar},
	Lexemes:   {Matches},
}

// Serves reports whether a key of the class can be searched with an operator.
func (c Class) Serves(op Operator) bool { return slices.Contains(operators[c], op) }

// maxRequired bounds the tokens of which a search asks for all. More would narrow it by too little to pay for their lists.
const maxRequired = 32

// A Key is one column of an inverted index.
type Key struct {
	Index  base.IndexID
	Column int
	Class  Class
}

// A search turns one condition into a query.
type search struct {
	Key
	Tokens
}

// Search returns the rows that may meet a condition which the key Serves, and whether they all do. Only Similar has a threshold.
func (k Key) Search(op Operator, operand datum.Datum, threshold float64) (_ *postings.Query, exact bool) {
	if operand.IsNull() {
		return postings.Or(), true
	}
	s := search{Key: k}
	s.begin(k.Column)
	var q *postings.Query
	switch k.Class {
	case Whole:
		q, exact = s.array(HasElement, operand)
	case Elements:
		q, exact = s.array(op, operand)
	case JSONKeys, JSONPaths:
		q, exact = s.json(op, operand), op != Contains
	case Trigrams:
		q = s.text(op, operand.Text(), threshold)
	case Lexemes:
		q, exact = s.lexemes(operand.TSQuery())
	}
	return q, exact && !s.cut && q != nil // all rows would include those with a NULL
}

// take returns a query for each token that has been added since the last call.
func (s *search) take() (leaves []*postings.Query) {
	for _, token := range s.Sorted() {
		leaves = append(leaves, postings.Token(s.Index, token))
	}
	s.list = s.list[:0]
	return leaves
}

func (s *search) takeAny() *postings.Query { return postings.Or(s.take()...) }

func (s *search) takeAll() *postings.Query {
	leaves := s.take()
	if len(leaves) > maxRequired {
		leaves, s.cut = leaves[len(leaves)-maxRequired:], true // the first trigrams begin with spaces, and are the commonest
	}
	return postings.And(leaves...)
}

func (s *search) array(op Operator, operand datum.Datum) (_ *postings.Query, exact bool) {
	if op == HasElement {
		s.addValue(operand)
		return s.takeAll(), true
	}
	hasNull := s.addElements(operand)
	switch {
	case op == Overlaps:
		return s.takeAny(), true
	case op == Contains && hasNull:
		return postings.Or(), true
	case op == ContainedIn, op == Equals && operand.Len() == 0:
		s.addEmpty()
		return s.takeAny(), false
	}
	return s.takeAll(), op == Contains
}

func (s *search) json(op Operator, operand datum.Datum) *postings.Query {
	if op == Contains {
		s.addJSON(operand.Text(), false)
		if len(s.list) == 0 { // keys are far commoner than values
			s.addJSON(operand.Text(), s.Class == JSONKeys)
		}
		return s.takeAll()
	}
	if op == HasKey {
		operand = datum.NewArray([]datum.Datum{operand})
	}
	for key := range operand.Elements() {
		if !key.IsNull() {
			s.addJSONKey(string(jsontext.AppendQuoted(nil, key.Text())))
		}
	}
	if op == HasAnyKey {
		return s.takeAny()
	}
	return s.takeAll()
}

func (s *search) text(op Operator, operand string, threshold float64) *postings.Query {
	switch op {
	case Regexp:
		return s.regexp(expr.RegexpTree(operand))
	case Like:
		s.addTrigrams(trigram.OfLike(operand))
		return s.takeAll()
	}
	s.addTrigrams(trigram.Append(nil, operand))
	if op == Equals {
		return s.takeAll()
	} else if !(threshold > 0) { // or is NaN
		return nil
	}
	// No similarity is above the share of the operand's trigrams that a text has, but for its rounding to a real.
	const rounding = 1 - 1e-6
	leaves := s.take()
	return postings.AtLeast(max(1, int(math.Ceil(min(threshold, 1)*rounding*float64(len(leaves))))), leaves...)
}

// regexp asks for the trigrams of the literals that a match must have.
func (s *search) regexp(tree *syntax.Regexp) *postings.Query {
	if tree == nil || tree.Op == syntax.OpStar || tree.Op == syntax.OpQuest || tree.Op == syntax.OpRepeat && tree.Min == 0 {
		return nil
	}
	if tree.Op == syntax.OpLiteral {
		s.addTrigrams(trigram.OfSubstring(tree.Rune))
		return s.takeAll()
	}
	parts := make([]*postings.Query, len(tree.Sub))
	for i, sub := range tree.Sub {
		parts[i] = s.regexp(sub)
	}
	if tree.Op == syntax.OpAlternate {
		return postings.Or(parts...)
	}
	return postings.And(parts...)
}

// lexemes leaves weights, the order of words and negations to the rows, since an entry has no positions.
func (s *search) lexemes(q *lexeme.Query) (_ *postings.Query, exact bool) {
	switch {
	case q == nil:
		return postings.Or(), true
	case q.Op == lexeme.Not:
		return nil, false
	case q.Op == lexeme.Term && q.Prefix:
		s.add(append(s.body[:1], q.Text[:min(len(q.Text), maxBodyBytes-2)]...)) // so that text follows it in any token
		leaf := s.takeAny()
		leaf.Token, leaf.Partial = leaf.Token[:len(leaf.Token)-1], true
		return leaf, false
	case q.Op == lexeme.Term:
		s.add(append(s.body[:1], q.Text...))
		return s.takeAny(), q.Weights == 0
	}
	left, leftExact := s.lexemes(q.Left)
	right, rightExact := s.lexemes(q.Right)
	if q.Op == lexeme.Or {
		return postings.Or(left, right), leftExact && rightExact
	}
	return postings.And(left, right), leftExact && rightExact && q.Op == lexeme.And
}
