package expr

import (
	"math"

	"ledgerline/internal/value/datum"
)

// Dates go on for far longer than timestamps, and a zone can move a timestamp past either end. PostgreSQL compares
// these types all the same. So the cast of a comparison's operand does not fail for such a value: it gives one that
// lies between the last timestamp and infinity. The cast itself is marked, because the planner takes comparisons apart
// into the keys of joins and the bounds of scans. The mark is not encoded, since its place in a tree implies it.

// AsCompared returns e as an operand of a comparison. Its value must serve for nothing else.
func (e *Expr) AsCompared() *Expr {
	if e == nil || e.Op != Cast || e.compared || e.Type.Kind != datum.Timestamp && e.Type.Kind != datum.TimestampTZ {
		return e
	}
	if from := e.Args[0].Type.Kind; from != datum.Date && from != datum.Timestamp {
		return e
	}
	marked := *e
	marked.compared = true
	return &marked
}

// MarkCompared applies AsCompared to the operands of a new node, if that compares them. It returns the node.
func (e *Expr) MarkCompared() *Expr {
	if e.Op.IsComparison() || e.Op == Distinct || e.Op == Any || e.Op == All || e.Op == RowCompare || e.Op == In {
		for i, arg := range e.Args {
			e.Args[i] = arg.AsCompared()
		}
	}
	return e
}

// beyondTimestamps returns what a date or a timestamp compares as, if its cast is out of range.
func beyondTimestamps(d datum.Datum) datum.Datum {
	if d.Int() < 0 {
		return datum.NewInt(math.MinInt64 + 1)
	} else if d.Int() < math.MaxInt32 { // dates keep their order, since a user may have cast both operands
		return datum.NewInt(math.MaxInt64 - math.MaxInt32 + d.Int())
	}
	return datum.NewInt(math.MaxInt64 - 1)
}
