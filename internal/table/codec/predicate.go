package codec

import (
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

const (
	// A filter remembers 2^verdictBits verdicts.
	verdictBits = 8
	// After it has failed to find verdicts missLimit times more often than it has found them, it
	// does not look for those of the next restingRows.
	missLimit, restingRows = 256, 8192
)

// A filter tests stored rows against the predicate of a partial index. Most predicates read one column
// with few values, such as a status or a flag. Predicates are immutable, so it remembers the verdict on each such value.
type filter struct {
	predicate *expr.Expr
	columns   datum.Layout
	row       []datum.Datum

	verdicts        [1 << verdictBits]verdict
	misses, resting int
}

type verdict struct {
	value datum.ShortValue
	holds bool
}

// newFilter returns nil if the index is not partial.
func (x *Index) newFilter() *filter {
	if x.Predicate == nil {
		return nil
	}
	return &filter{predicate: x.Predicate, columns: x.table.LayoutOf(x.Predicate.Columns()), row: make([]datum.Datum, len(x.table.Columns))}
}

// test reports whether a row is in the index, unless that fails.
func (f *filter) test(env *expr.Env, stored []byte) (holds, ok bool) {
	if f.resting > 0 || len(f.columns) != 1 {
		f.resting--
		return f.evaluate(env, stored)
	}
	value := datum.ShortValueOf(stored, f.columns[0].ID)
	known, isShort := &f.verdicts[value.Hash()>>(64-verdictBits)], value != datum.ShortValue{}
	if isShort && known.value == value {
		f.misses = max(0, f.misses-1)
		return known.holds, true
	}
	f.misses++
	if f.misses == missLimit {
		f.misses, f.resting = 0, restingRows
	}
	holds, ok = f.evaluate(env, stored)
	if isShort && ok {
		*known = verdict{value, holds}
	}
	return holds, ok
}

func (f *filter) evaluate(env *expr.Env, stored []byte) (holds, ok bool) {
	if f.columns.Decode(stored, f.row) != nil {
		return false, false
	}
	env.Reset()
	holds, err := f.predicate.Holds(env, f.row)
	return holds, err == nil
}
