package expr

import (
	"slices"
	"strings"
	"unsafe"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/decimal"
)

// An Accumulator computes an aggregate over one group of rows.
//
// Most aggregates reduce their inputs to a count and one value, such as the sum
// or the least. Two such states combine just as a state and an input do, which
// is what lets shards compute parts.
type Accumulator struct {
	aggregate *Aggregate
	count     int64
	value     datum.Datum // NULL until there is an input

	seen      map[string]int32 // for DISTINCT, the keys of the inputs so far, each with its place in collected
	collected []input          // for an aggregate that needs them all at once
	heldBytes int              // in those two
}

// An input is the arguments from one row, with its key in the ORDER BY.
type input struct {
	args    [2]datum.Datum
	sortKey string
}

// seenEntryBytes estimates what a map spends on an entry, besides its key.
const seenEntryBytes = 40

// NewAccumulator returns the state of a over no rows.
func (a *Aggregate) NewAccumulator() *Accumulator { return &Accumulator{aggregate: a} }

// Add takes in a row. It keeps nothing that aliases the row. Whatever s has
// grown by stays reserved in env, until the caller has charged the new Size and
// releases the row.
func (s *Accumulator) Add(env *Env, row []datum.Datum) (err error) {
	if env == nil {
		WithSmallBudget(func(env *Env) { err = s.Add(env, row) })
		return err
	}
	defer catch(&err)
	a := s.aggregate
	if wanted, err := a.Filter.Holds(env, row); !wanted {
		return err
	}
	var in input
	args, err := evalAll(in.args[:0], a.Args, env, row)
	switch {
	case err != nil:
		return err
	case len(args) > 0 && args[0].IsNull() && !a.keepsNulls(), len(args) > 1 && args[1].IsNull() && a.regresses():
		return nil
	}
	env.step(nodeWork + in.args[0].Work() + s.value.Work())
	if a.Name != "count" || a.Distinct {
		env.reserve(bytesOf(args))
	}
	if len(args) > 1 && a.regresses() {
		in.args = [2]datum.Datum{momentsOf(args[0].Float(), args[1].Float())}
	}
	switch {
	case a.Distinct && !s.markSeen(args):
		return nil
	case a.Distinct && a.Name == "count":
	case !a.Mergeable():
		return s.collect(in, env, row)
	}
	return s.reduce(in.args[0])
}

func (s *Accumulator) markSeen(args []datum.Datum) bool {
	key := make([]byte, 0, 64)
	for _, arg := range args {
		key = datum.AppendKey(key, arg, datum.Order{})
	}
	if _, seen := s.seen[string(key)]; seen {
		return false
	}
	s.remember(key)
	s.heldBytes += len(key) + seenEntryBytes
	return true
}

func (s *Accumulator) remember(key []byte) {
	if s.seen == nil {
		s.seen = map[string]int32{}
	}
	s.seen[string(key)] = int32(len(s.collected))
}

func (s *Accumulator) collect(in input, env *Env, row []datum.Datum) error {
	var key []byte
	for _, term := range s.aggregate.OrderBy {
		d, err := in.args[0], error(nil)
		if !IsOrderedSet(s.aggregate.Name) { // whose key is its argument, which may be volatile
			d, err = term.Expr.eval(env, row)
		}
		if err != nil {
			return err
		}
		env.reserve(len(d.Text()))
		key = datum.AppendKey(key, d, term.Order)
	}
	if s.aggregate.Distinct { // PostgreSQL's are in order, and people rely on it
		key = datum.AppendKey(datum.AppendKey(key, in.args[0], datum.Order{}), in.args[1], datum.Order{})
	}
	if s.aggregate.makesJSON() {
		member, err := s.aggregate.jsonMember(env, in.args)
		if err != nil {
			return err
		}
		in.args = [2]datum.Datum{member}
	}
	s.keep(in.args, key)
	return nil
}

func (s *Accumulator) keep(args [2]datum.Datum, sortKey []byte) {
	s.collected = append(s.collected, input{[2]datum.Datum{args[0].Clone(), args[1].Clone()}, string(sortKey)})
	s.heldBytes += args[0].Size() + args[1].Size() + int(unsafe.Sizeof("")) + len(sortKey)
}

// reduce takes in one input. It converts an integer if the sum is numeric.
func (s *Accumulator) reduce(d datum.Datum) (err error) {
	if a := s.aggregate; a.Type.Is(datum.Numeric) && a.Args[0].Type.IsInteger() {
		d = datum.NumericFromInt(d.Int())
	}
	if s.aggregate.measuresSpread() {
		if d, err = s.aggregate.spreadOf(d); err != nil {
			return err
		}
	}
	return s.combine(1, d)
}

// combine takes in the state of some other inputs.
func (s *Accumulator) combine(count int64, value datum.Datum) (err error) {
	s.count += count
	switch name := s.aggregate.Name; {
	case name == "count" || value.IsNull():
	case s.value.IsNull():
		s.value = value.Clone()
	case name == "sum" || name == "avg":
		s.value, err = add(s.aggregate.Type.Kind, s.value, value)
	case s.aggregate.measuresSpread():
		s.value, err = s.aggregate.combineSpreads(float64(s.count-count), s.value, float64(count), value)
	case s.aggregate.regresses():
		s.value, err = combineMoments(float64(s.count-count), s.value, float64(count), value)
	case name == "bit_and":
		s.value = datum.NewInt(s.value.Int() & value.Int())
	case name == "bit_or":
		s.value = datum.NewInt(s.value.Int() | value.Int())
	case name == "bit_xor":
		s.value = datum.NewInt(s.value.Int() ^ value.Int())
	case value != s.value:
		// Of two that are equal, such as 1.0 and 1.00, PostgreSQL keeps the later.
		if order := datum.Compare(value, s.value); order == 0 || (order > 0) == (name == "max" || name == "bool_or") {
			s.value = value.Clone()
		}
	}
	return err
}

func add(k datum.Kind, a, b datum.Datum) (datum.Datum, error) {
	switch k {
	case datum.Int8:
		return result(addInts(k, a.Int(), b.Int()))
	case datum.Numeric:
		return result(decimal.Add(a.Numeric(), b.Numeric()))
	case datum.Interval:
		return result(a.Interval().Add(b.Interval()))
	}
	return result(addFloats(k, a.Float(), b.Float()))
}

// Size returns the bytes of memory that s holds.
func (s *Accumulator) Size() int { return int(unsafe.Sizeof(*s)) + len(s.value.Text()) + s.heldBytes }

// Result returns the aggregate of the rows so far.
func (s *Accumulator) Result() (datum.Datum, error) {
	a := s.aggregate
	switch {
	case len(s.collected) > 0:
		return s.collectedResult()
	case a.Name == "count", a.Name == "regr_count":
		return datum.NewInt(s.count), nil
	case a.regresses():
		return regression(a.Name, float64(s.count), s.value), nil
	case a.measuresSpread():
		return a.spread(s.count, s.value)
	case a.Name != "avg" || s.count == 0:
		return s.value, nil
	case a.Type.Is(datum.Numeric):
		return result(decimal.Div(s.value.Numeric(), decimal.FromInt(s.count)))
	case a.Type.Is(datum.Interval):
		return result(divideInterval(s.value.Interval(), float64(s.count)))
	}
	return datum.NewFloat((0 + s.value.Float()) / float64(s.count)), nil // PostgreSQL's starts from 0, so is never -0
}

func (s *Accumulator) collectedResult() (datum.Datum, error) {
	slices.SortStableFunc(s.collected, func(a, b input) int { return strings.Compare(a.sortKey, b.sortKey) })
	if s.aggregate.makesJSON() {
		return s.aggregate.joinJSON(s.collected)
	}
	switch s.aggregate.Name {
	case "mode":
		return mode(s.collected), nil
	case "percentile_cont", "percentile_disc":
		return s.aggregate.percentiles(s.collected)
	case "array_agg":
		elements := make([]datum.Datum, len(s.collected))
		for i, in := range s.collected {
			elements[i] = in.args[0]
		}
		return datum.NewArray(elements), nil
	case "string_agg":
		var text strings.Builder
		for i, in := range s.collected {
			if i > 0 {
				text.WriteString(in.args[1].Text())
			}
			text.WriteString(in.args[0].Text())
		}
		return datum.NewText(text.String()), nil
	}
	inOrder := s.aggregate.NewAccumulator()
	for _, in := range s.collected {
		if err := inOrder.reduce(in.args[0]); err != nil {
			return datum.Null, err
		}
	}
	return inOrder.Result()
}
