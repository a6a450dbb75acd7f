package plan

import (
	"slices"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/table"
)

// maxRanges bounds the product of the lists in a IN (...) AND b IN (...).
// Beyond it, the later column is left to the filter.
const maxRanges = 4096

// bounds is what a conjunction demands of the leading keys of an index.
type bounds struct {
	keys     []*constraint // all but the last are points
	equal    []*expr.Expr  // if the keys are plain equalities, their values
	tuples   []tuple       // they begin at the last key
	used     []*expr.Expr  // the conditions that play a part
	consumed []*expr.Expr  // those that need no other check
}

// A tuple is a row comparison, as far as it follows the index.
type tuple struct {
	values []*expr.Expr
	op     expr.Op
}

func boundsOf(keys []catalog.Key, conditions []*expr.Expr) (b bounds) {
	onePrefix := true // so the next key's ranges are sure to be applied
	for i, key := range keys {
		var parts []*constraint
		for _, condition := range conditions {
			part := constrain(key.Expr, condition)
			if part == nil {
				continue
			}
			parts = append(parts, part)
			if !slices.Contains(b.used, condition) {
				b.used = append(b.used, condition)
			}
			if part.exact && onePrefix {
				b.consumed = append(b.consumed, condition)
			}
		}
		c := allOf(parts)
		if c == nil {
			break
		}
		b.keys = append(b.keys, c)
		if c.shape > points {
			b.tuples = tuplesOf(keys[i:], conditions)
			break
		}
		onePrefix = onePrefix && c.shape == onePoint
	}
	for _, c := range b.keys {
		if b.equal = append(b.equal, c.equal); c.equal == nil {
			b.equal = nil
			break
		}
	}
	return b
}

func tuplesOf(keys []catalog.Key, conditions []*expr.Expr) (tuples []tuple) {
	for _, condition := range conditions {
		if condition.Op != expr.RowCompare {
			continue
		}
		left, right := condition.Args[:len(condition.Args)/2], condition.Args[len(condition.Args)/2:]
		n := 0
		for n < min(len(left), len(keys)) && left[n].Equal(keys[n].Expr) && invariant(right[n]) &&
			keys[n].Order.Desc == keys[0].Order.Desc {
			n++
		}
		switch {
		case n == len(left):
			tuples = append(tuples, tuple{right, condition.Compare})
		case n > 1:
			tuples = append(tuples, tuple{right[:n], orEqual(condition.Compare)})
		}
	}
	return tuples
}

// IsFull reports whether s reads all of its index.
func (s *Scan) IsFull() bool { return len(s.arms) == 0 }

// AppendRanges appends the parts of the index that s must read. The values of
// the first may be put in room.
func (s *Scan) AppendRanges(dst []table.Range, room []datum.Datum, env *expr.Env) (_ []table.Range, err error) {
	if s.IsFull() {
		return append(dst, table.Range{}), nil
	}
	for i := range s.arms {
		if arm := &s.arms[i]; arm.equal != nil {
			dst, err = arm.appendPoint(dst, room, env)
			room = nil
		} else {
			dst, err = arm.appendRanges(dst, env)
		}
		if err != nil {
			return nil, err
		}
	}
	return dst, nil
}

// appendPoint is the short way for a read by key.
func (b *bounds) appendPoint(dst []table.Range, room []datum.Datum, env *expr.Env) ([]table.Range, error) {
	point, err := evalUntilNull(room, b.equal, env)
	if err != nil || len(point) < len(b.equal) {
		return dst, err
	}
	return append(dst, table.Range{Equal: point}), nil
}

func evalUntilNull(room []datum.Datum, exprs []*expr.Expr, env *expr.Env) ([]datum.Datum, error) {
	values := slices.Grow(room, len(exprs))
	for _, e := range exprs {
		value, err := e.Eval(env, nil)
		if err != nil || value.IsNull() {
			return values, err
		}
		values = append(values, value)
	}
	return values, nil
}

func (b *bounds) appendRanges(dst []table.Range, env *expr.Env) ([]table.Range, error) {
	prefixes := [][]datum.Datum{nil}
	for _, key := range b.keys {
		set, err := key.values(env)
		if err != nil {
			return nil, err
		}
		if len(prefixes) > 1 && set.size() > 1 && len(prefixes)*set.size() > maxRanges {
			break
		}
		values, ok := set.points()
		if !ok {
			return b.appendIntervals(dst, env, prefixes, set)
		}
		longer := make([][]datum.Datum, 0, len(prefixes)*len(values))
		for _, prefix := range prefixes {
			for _, value := range values {
				longer = append(longer, extended(prefix, value))
			}
		}
		prefixes = longer
	}
	for _, prefix := range prefixes {
		dst = append(dst, table.Range{Equal: prefix})
	}
	return dst, nil
}

func extended(prefix []datum.Datum, value datum.Datum) []datum.Datum {
	return append(slices.Clip(prefix), value)
}

func (b *bounds) appendIntervals(dst []table.Range, env *expr.Env, prefixes [][]datum.Datum, set valueSet) ([]table.Range, error) {
	for _, prefix := range prefixes {
		if set.null {
			dst = append(dst, table.Range{Equal: extended(prefix, datum.Null)})
		}
		for _, i := range set.intervals {
			if i.isPoint() {
				dst = append(dst, table.Range{Equal: extended(prefix, i.low.value)})
				continue
			}
			r := table.Range{Equal: prefix, Low: i.low.bound(), High: i.high.bound(), NotNull: true}
			if len(prefix) == len(b.keys)-1 {
				if err := b.tighten(&r, env); err != nil {
					return nil, err
				}
			}
			dst = append(dst, r)
		}
	}
	return dst, nil
}

func (e edge) bound() table.Bound {
	if e.value.IsNull() {
		return table.Bound{}
	}
	return table.Bound{Values: []datum.Datum{e.value}, Exclusive: e.exclusive}
}

// tighten turns the bound a >= x into (a, b) > (x, y), if that is where it came from.
func (b *bounds) tighten(r *table.Range, env *expr.Env) error {
	for _, t := range b.tuples {
		values, err := evalUntilNull(nil, t.values, env)
		if err != nil {
			return err
		}
		bound := &r.Low
		if orEqual(t.op) == expr.LessEqual {
			bound = &r.High
		}
		if len(values) > 1 && len(bound.Values) == 1 && !bound.Exclusive && datum.Compare(bound.Values[0], values[0]) == 0 {
			*bound = table.Bound{Values: values, Exclusive: len(values) == len(t.values) && t.op != orEqual(t.op)}
		}
	}
	return nil
}
