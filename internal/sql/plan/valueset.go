package plan

import (
	"slices"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A valueSet is a set of values of one type.
type valueSet struct {
	intervals []interval // in order, disjoint, none empty
	null      bool
}

type interval struct{ low, high edge }

// An edge ends an interval. With a NULL value, the interval is unbounded there.
type edge struct {
	value     datum.Datum
	exclusive bool
}

var notNull = valueSet{intervals: []interval{{}}}

// compared returns the values x for which "x op value" is true.
func compared(op expr.Op, value datum.Datum) valueSet {
	if value.IsNull() {
		return valueSet{}
	}
	with, without := edge{value, false}, edge{value, true}
	var intervals []interval
	switch op {
	case expr.Equal:
		intervals = []interval{{with, with}}
	case expr.NotEqual:
		intervals = []interval{{high: without}, {low: without}}
	case expr.Less:
		intervals = []interval{{high: without}}
	case expr.LessEqual:
		intervals = []interval{{high: with}}
	case expr.Greater:
		intervals = []interval{{low: without}}
	case expr.GreaterEqual:
		intervals = []interval{{low: with}}
	}
	return valueSet{intervals: intervals}
}

// prefixed returns the strings that begin with prefix, which is valid UTF-8
// and so does not end in 0xFF.
func prefixed(prefix string) valueSet {
	if prefix == "" {
		return notNull
	}
	after := []byte(prefix)
	after[len(after)-1]++
	low, high := edge{datum.NewText(prefix), false}, edge{datum.NewText(string(after)), true}
	return valueSet{intervals: []interval{{low, high}}}
}

const lower, upper = -1, +1

// compareEdges orders two lower edges, or two upper ones.
func compareEdges(a, b edge, side int) int {
	reach := func(e edge) int { // how far out it lies, beside another of its value
		switch {
		case e.value.IsNull():
			return 2
		case e.exclusive:
			return 0
		}
		return 1
	}
	if !a.value.IsNull() && !b.value.IsNull() {
		if order := datum.Compare(a.value, b.value); order != 0 {
			return order
		}
	}
	return side * (reach(a) - reach(b))
}

func (i interval) isEmpty() bool {
	if i.low.value.IsNull() || i.high.value.IsNull() {
		return false
	}
	order := datum.Compare(i.low.value, i.high.value)
	return order > 0 || order == 0 && (i.low.exclusive || i.high.exclusive)
}

func (i interval) isPoint() bool {
	return !i.low.value.IsNull() && datum.Compare(i.low.value, i.high.value) == 0
}

// include adds other to s. Call normalize after the last one.
func (s *valueSet) include(other valueSet) {
	s.intervals = append(s.intervals, other.intervals...)
	s.null = s.null || other.null
}

// normalize sorts the intervals, and merges those that overlap.
func (s *valueSet) normalize() {
	slices.SortFunc(s.intervals, func(a, b interval) int { return compareEdges(a.low, b.low, lower) })
	merged := s.intervals[:0]
	for _, next := range s.intervals {
		last := len(merged) - 1
		switch {
		case last < 0 || (interval{next.low, merged[last].high}).isEmpty():
			merged = append(merged, next)
		case compareEdges(next.high, merged[last].high, upper) > 0:
			merged[last].high = next.high
		}
	}
	s.intervals = merged
}

func (s valueSet) isNormalized() bool {
	for n, i := range s.intervals {
		if i.isEmpty() || n > 0 && !(interval{i.low, s.intervals[n-1].high}).isEmpty() {
			return false
		}
	}
	return true
}

func (s valueSet) intersect(other valueSet) valueSet {
	common := valueSet{null: s.null && other.null}
	for a, b := s.intervals, other.intervals; len(a) > 0 && len(b) > 0; {
		overlap := a[0]
		if compareEdges(b[0].low, overlap.low, lower) > 0 {
			overlap.low = b[0].low
		}
		if compareEdges(b[0].high, overlap.high, upper) < 0 {
			overlap.high, b = b[0].high, b[1:]
		} else {
			a = a[1:]
		}
		if !overlap.isEmpty() {
			common.intervals = append(common.intervals, overlap)
		}
	}
	return common
}

// within reports whether every value of s is in other.
func (s valueSet) within(other valueSet) bool {
	common := s.intersect(other)
	return s.null == common.null && slices.EqualFunc(s.intervals, common.intervals, func(a, b interval) bool {
		return compareEdges(a.low, b.low, lower) == 0 && compareEdges(a.high, b.high, upper) == 0
	})
}

// size counts intervals, and NULL as one.
func (s valueSet) size() int {
	if s.null {
		return len(s.intervals) + 1
	}
	return len(s.intervals)
}

// points lists the values, if no interval holds more than one.
func (s valueSet) points() (values []datum.Datum, ok bool) {
	for _, i := range s.intervals {
		if !i.isPoint() {
			return nil, false
		}
		values = append(values, i.low.value)
	}
	if s.null {
		values = append(values, datum.Null)
	}
	return values, true
}
