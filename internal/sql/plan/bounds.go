package plan

import (
	"slices"

	"ledgerline/internal/base/invariant"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// maxRanges bounds the product of the lists in a IN (...) AND b IN (...).
// Beyond it, the later column is left to the filter.
const maxRanges = 4096

// maxConstraints bounds the conditions that narrow one key, since to combine
// them takes quadratic time. The others are left to the filter.
const maxConstraints = 256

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
			if len(parts) == maxConstraints {
				break
			}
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
		b.equal = append(b.equal, c.equal)
		if c.equal == nil {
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
		for n < min(len(left), len(keys)) && left[n].Equal(keys[n].Expr) && isRowIndependent(right[n]) &&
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
// the first may be stored in buffer.
func (s *Scan) AppendRanges(dst []table.Range, buffer []datum.Datum, env *expr.Env) (_ []table.Range, err error) {
	if s.IsFull() {
		return append(dst, table.Range{}), nil
	}
	for i := range s.arms {
		if arm := &s.arms[i]; arm.equal != nil {
			dst, err = arm.appendPoint(dst, buffer, env)
			buffer = nil
		} else {
			dst, err = arm.appendRanges(dst, env)
		}
		if err != nil {
			return nil, err
		}
	}
	return dst, nil
}

// appendPoint is the fast path for a point read.
func (b *bounds) appendPoint(dst []table.Range, buffer []datum.Datum, env *expr.Env) ([]table.Range, error) {
	point, err := evalUntilNull(buffer, b.equal, env)
	if err != nil || len(point) < len(b.equal) {
		return dst, err
	}
	return append(dst, table.Range{Equal: point}), nil
}

func evalUntilNull(buffer []datum.Datum, exprs []*expr.Expr, env *expr.Env) ([]datum.Datum, error) {
	values := slices.Grow(buffer, len(exprs))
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
	prefixes, done, err := b.parallelPrefixes(env)
	if err != nil {
		return nil, err
	}
	for _, key := range b.keys[done:] {
		set, err := key.values(env)
		if err != nil {
			return nil, err
		}
		if invariant.Enabled && !set.isNormalized() {
			invariant.Violated("the intervals of an index key are empty, unordered or overlapping")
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

// parallelPrefixes returns the prefixes for the leading keys, and how many keys they cover. That is
// none unless several are matched against one batch of a join. Then it is one prefix for each row
// of the batch, where the product of the keys' values would be far too many.
func (b *bounds) parallelPrefixes(env *expr.Env) (prefixes [][]datum.Datum, keys int, err error) {
	group, parallel := 0, 0
	for _, key := range b.keys {
		if key.equal == nil && (key.parallel == nil || group != 0 && key.parallel.Index != group) {
			break
		}
		keys++
		if key.parallel != nil {
			group, parallel = key.parallel.Index, parallel+1
		}
	}
	prefixes = [][]datum.Datum{nil}
	if parallel < 2 {
		return prefixes, 0, nil
	}
	for _, key := range b.keys[:keys] {
		prefixes, err = key.extendInParallel(prefixes, env)
		if err != nil || len(prefixes) == 0 {
			return nil, len(b.keys), err
		}
	}
	return prefixes, keys, env.Reserve(len(prefixes) * keys * rangeBytes)
}

// extendInParallel gives each prefix the key's value. A lone prefix stands for as many as there are values.
func (c *constraint) extendInParallel(prefixes [][]datum.Datum, env *expr.Env) (longer [][]datum.Datum, err error) {
	source := c.equal
	if source == nil {
		source = c.parallel.Args[1]
	}
	value, err := source.Eval(env, nil)
	switch {
	case err != nil || value.IsNull():
	case c.equal != nil:
		for _, prefix := range prefixes {
			longer = append(longer, extended(prefix, value))
		}
	default:
		for element := range value.Elements() {
			longer = append(longer, extended(prefixes[min(len(longer), len(prefixes)-1)], element))
		}
	}
	return longer, err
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
