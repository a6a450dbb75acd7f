package lexeme

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// The formulas are PostgreSQL's, and so is the precision of each step.

// Weights says what a word of each Weight counts for.
type Weights [4]float32

// DefaultWeights are PostgreSQL's.
func DefaultWeights() Weights { return Weights{0.1, 0.2, 0.4, 1} }

// Each bit of a normalization divides a rank by something: the logarithm of the document's words, their number,
// the distance between covers, the number of its lexemes, the logarithm of that, and last byItself plus 1.
const byItself = 1 << 5

// words counts the positions, and one for each lexeme without any.
func (v Vector) words() (count float64) {
	for _, list := range v.all {
		count += float64(max(list.len(), 1))
	}
	return count
}

func (q *Query) terms() (terms []*Query) {
	q.walk(func(node *Query) {
		if node.Op == Term {
			terms = append(terms, node)
		}
	})
	return terms
}

// Rank is ts_rank. It goes by how close the terms are if the query asks for all of them, and otherwise by how often they occur.
func (d Document) Rank(q *Query, w Weights, normalization int) (rank float32) {
	if q == nil || d.Vector.Len() == 0 {
		return 0
	}
	terms := q.terms()
	slices.SortStableFunc(terms, func(a, b *Query) int { return strings.Compare(a.Text, b.Text) })
	terms = slices.CompactFunc(terms, func(a, b *Query) bool { return a.Text == b.Text })
	if len(terms) > 1 && (q.Op == And || q.Op == Phrase) {
		rank = d.closeness(terms, w)
	} else {
		rank = d.frequency(terms, w)
	}
	if normalization == 0 {
		return rank
	}
	words, lexemes := d.Vector.words(), float64(d.Vector.Len())
	for bit, divisor := range [...]float64{math.Log2(words + 1), words, 1, lexemes, math.Log2(lexemes + 1)} {
		if normalization&(1<<bit) != 0 {
			rank = float32(float64(rank) / divisor)
		}
	}
	if normalization&byItself != 0 {
		rank /= rank + 1
	}
	return rank
}

// nowhere stands for the positions of a lexeme that has none.
const nowhere positions = "\x3f\xff"

func (d Document) frequency(terms []*Query, w Weights) (rank float32) {
	const limit = 1.64493406685 // of the sum of 1/n²
	for _, term := range terms {
		for _, list := range d.find(term) {
			list = cmp.Or(list, nowhere)
			var sum, heaviest, itsPart float32
			for i := range list.len() {
				weight := w[list.at(i).weight()]
				part := weight / float32((i+1)*(i+1))
				sum += part
				if weight > heaviest {
					heaviest, itsPart = weight, part
				}
			}
			rank = float32(float64(rank) + float64(heaviest+sum-itsPart)/limit)
		}
	}
	return rank / float32(len(terms))
}

func (d Document) closeness(terms []*Query, w Weights) float32 {
	rank := float32(-1)
	add := func(a, b Position, distance int) {
		near := float32(1e-30)
		if distance <= 100 {
			near = float32(1 / (1.005 + 0.05*math.Exp(float64(distance)/1.5-2)))
		}
		if part := float32(math.Sqrt(float64(w[a.weight()] * w[b.weight()] * near))); rank < 0 {
			rank = part
		} else {
			rank = float32(1 - (1-float64(rank))*(1-float64(part)))
		}
	}
	var earlier []positions // of the last lexeme of each term so far
	for _, term := range terms {
		others := earlier
		for _, list := range d.find(term) {
			for _, other := range others {
				d.Step(8 * (len(list) + 2) * (len(other) + 2))
				eachPair(list, other, add)
			}
			earlier = append(others, list)
		}
	}
	if rank < 0 {
		return 1e-20
	}
	return rank
}

// eachPair visits the pairs of two lexemes' positions that are not the same word.
func eachPair(left, right positions, visit func(a, b Position, distance int)) {
	unplaced := left == "" || right == ""
	left, right = cmp.Or(left, nowhere), cmp.Or(right, nowhere)
	for i := range left.len() {
		for j := range right.len() {
			a, b := left.at(i), right.at(j)
			if distance := max(a.number()-b.number(), b.number()-a.number()); distance > 0 || unplaced {
				visit(a, b, cmp.Or(distance, MaxDistance))
			}
		}
	}
}
