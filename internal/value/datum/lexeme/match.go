package lexeme

import (
	"iter"
	"slices"
)

// A Document is a Vector that is being searched. A search can take time in proportion to the
// product of both sizes, and reports that work to Step, which may stop it by a panic.
type Document struct {
	Vector Vector
	Step   func(work int)
}

// find yields the lexemes that a term stands for, by their numbers, with their positions.
func (d Document) find(term *Query) iter.Seq2[int, positions] {
	d.Step(len(d.Vector))
	return func(yield func(int, positions) bool) {
		number := 0
		for text, list := range d.Vector.all {
			number++
			if text >= term.Text && (!term.names(text) || !yield(number, list)) {
				return
			}
		}
	}
}

// Matches is the operator @@.
func (d Document) Matches(q *Query) bool { return q != nil && holds(d, q) }

// A text says where the terms of a query are.
type text interface {
	has(term *Query) bool
	locate(term *Query) places
}

// As in PostgreSQL, a lexeme without positions has every weight.
func (d Document) has(term *Query) bool {
	for _, list := range d.find(term) {
		for i := range list.len() {
			if term.accepts(list.at(i)) {
				return true
			}
		}
		if list == "" {
			return true
		}
	}
	return false
}

func (d Document) locate(term *Query) (found places) {
	for _, list := range d.find(term) {
		found.unknown = found.unknown || list == ""
		for i := range list.len() {
			if term.accepts(list.at(i)) {
				found.ends = append(found.ends, list.at(i).number())
			}
		}
	}
	slices.Sort(found.ends)
	found.ends = slices.Compact(found.ends)
	return found
}

func holds[T text](t T, q *Query) bool {
	switch q.Op {
	case Term:
		return t.has(q)
	case Not:
		return !holds(t, q.Right)
	case And:
		return holds(t, q.Left) && holds(t, q.Right)
	case Or:
		return holds(t, q.Left) || holds(t, q.Right)
	}
	found := locate(t, q)
	return !found.unknown && !found.none()
}

// places are where a part of a phrase matches.
type places struct {
	ends    []int // the position of the last word of each match, in order
	negated bool  // it matches everywhere else
	width   int   // from a match's first word to its last
	unknown bool  // it depends on a lexeme without positions
}

func (p places) none() bool { return len(p.ends) == 0 && !p.negated && !p.unknown }

// locate finds a part of a phrase. Within one, both sides of & and | must begin at the same word.
func locate[T text](t T, q *Query) places {
	switch q.Op {
	case Term:
		return t.locate(q)
	case Not:
		found := locate(t, q.Right)
		found.negated = !found.negated
		return found
	}
	left, right := locate(t, q.Left), locate(t, q.Right)
	switch {
	case left.none() && right.none(), q.Op != Or && (left.none() || right.none()):
		return places{}
	case left.unknown || right.unknown:
		return places{unknown: true}
	case left.none():
		return right
	case right.none():
		return left
	}
	combine := func(inLeft, inRight bool) bool {
		if q.Op == Or {
			return inLeft != left.negated || inRight != right.negated
		}
		return inLeft != left.negated && inRight != right.negated
	}
	both := places{negated: combine(false, false), width: max(left.width, right.width)}
	rightShift := both.width - right.width
	if q.Op == Phrase {
		both.width, rightShift = left.width+q.Distance+right.width, 0
	}
	leftShift := both.width - left.width
	for l, r := left.ends, right.ends; len(l)+len(r) > 0; {
		inLeft := len(r) == 0 || len(l) > 0 && l[0]+leftShift <= r[0]+rightShift
		inRight := len(l) == 0 || len(r) > 0 && r[0]+rightShift <= l[0]+leftShift
		var end int
		if inLeft {
			end, l = l[0]+leftShift, l[1:]
		}
		if inRight {
			end, r = r[0]+rightShift, r[1:]
		}
		if combine(inLeft, inRight) != both.negated {
			both.ends = append(both.ends, end)
		}
	}
	return both
}
