package exec

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// maxRemembered bounds the bytes of the results that a correlated subquery keeps, for arguments that come again.
const maxRemembered = 128 << 10

// A subquery is the state of a plan.Subplan.
type subquery struct {
	*plan.Subplan
	owner *Execution // that is charged for what it keeps
	run   run

	key        []byte
	results    map[string][]datum.Datum // by arguments
	remembered int                      // their bytes

	rows *rowIndex // of an uncorrelated Any
	pair []datum.Datum
}

// subquery returns the state of a subplan. A result depends on the arguments, and on the CTEs that it
// reads. So the state lives in the innermost execution that may have one of those, or else in the outermost.
func (x *Execution) subquery(index int) *subquery {
	owner, subplan := x, x.share().plan.Subplans[index]
	mayHave := func(c *logical.CTE) bool { return owner.ctes[c] != nil || c.Inline } // an inlined one can read others
	for owner.parent != nil && (len(owner.ctes) == 0 || !slices.ContainsFunc(subplan.Of.CTEs, mayHave)) {
		owner = owner.parent
	}
	if owner.subqueries == nil {
		owner.subqueries = map[int]*subquery{}
	}
	if owner.subqueries[index] == nil {
		owner.subqueries[index] = &subquery{Subplan: subplan, owner: owner, results: map[string][]datum.Datum{}}
	}
	return owner.subqueries[index]
}

// Subquery implements expr.Subqueries.
func (x *Execution) Subquery(e *expr.Expr, args []datum.Datum) (datum.Datum, error) {
	if x.Statement.Rehearses() { // what it would leave half done, the real run could not finish
		return datum.Null, table.ErrRehearsed
	}
	s, field := x.subquery(e.Index), 0
	if s.Of.Kind == logical.Any && len(s.Params) == 0 {
		return s.search(x, args)
	}
	if s.Of.Kind == logical.Scalar {
		field = int(e.Value.Int())
	}
	s.key = datum.AppendValues(s.key[:0], args)
	// The later fields of a row come from the same run as its first, even if it is volatile.
	if result, ok := s.results[string(s.key)]; ok && (e.Func.Volatility != expr.Volatile || field > 0 || len(s.Of.Free) == 0) {
		return result[field], nil
	}
	compared := len(args) - len(s.Params)
	s.run.probeKeys = min(len(s.Params), 1)
	for i, param := range s.Params {
		x.Env.Params[param] = args[compared+i]
	}
	result, err := s.compute(x, args[:compared])
	if err != nil {
		return datum.Null, err
	}
	return result[field], s.remember(result)
}

func (s *subquery) remember(result []datum.Datum) error {
	memory, bytes := &s.owner.Env.Memory, len(s.key)+mapEntryBytes+sizeOf(result)
	if s.remembered+bytes > maxRemembered {
		memory.Shrink(s.remembered)
		clear(s.results)
		s.remembered = 0
	}
	if err := memory.Grow(bytes, "a subquery"); err != nil {
		return err
	}
	s.results[string(s.key)], s.remembered = result, s.remembered+bytes
	return nil
}

func sizeOf(row []datum.Datum) (bytes int) {
	for _, value := range row {
		bytes += value.Size()
	}
	return bytes
}

func cloneRow(row []datum.Datum) []datum.Datum {
	kept := make([]datum.Datum, len(row))
	for i, value := range row {
		kept[i] = value.Clone()
	}
	return kept
}

var errSeveralRows = pgerr.New(pgerr.CardinalityViolation, "more than one row returned by a subquery used as an expression")

// demandOf returns how many of its rows a subquery needs.
func demandOf(s *plan.Subplan) demand {
	switch s.Of.Kind {
	case logical.Scalar:
		return demand{rows: 2}
	case logical.Exists:
		return demand{rows: 1, atMost: true}
	case logical.Array:
		return everything
	}
	return demand{}
}

// compute runs the subquery. Only a Scalar has more than one value in its result.
func (s *subquery) compute(x *Execution, compared []datum.Datum) (result []datum.Datum, err error) {
	width := len(s.Of.IDs)
	switch s.Of.Kind {
	case logical.Scalar:
		err = s.run.each(x, s.Root, demandOf(s.Subplan), func(row []datum.Datum) (bool, error) {
			if result != nil {
				return false, errSeveralRows
			}
			result = cloneRow(row[:width])
			return true, nil
		})
		if result == nil {
			result = make([]datum.Datum, width)
		}
		return result, err
	case logical.Array:
		return s.collect(x)
	}
	truth := datum.NewBool(false)
	err = s.run.each(x, s.Root, demandOf(s.Subplan), func(row []datum.Datum) (bool, error) {
		decided, err := s.test(x, compared, row[:width], &truth)
		return !decided, err
	})
	return []datum.Datum{truth}, err
}

// test adds a row to the truth of an Any or an Exists, and reports whether that is now decided.
func (s *subquery) test(x *Execution, compared, row []datum.Datum, truth *datum.Datum) (decided bool, err error) {
	result := datum.NewBool(true)
	if s.Of.Test != nil {
		s.pair = append(append(s.pair[:0], compared...), row...)
		result, err = s.Of.Test.Eval(&x.Env, s.pair)
	}
	if result.IsNull() || result.Bool() {
		*truth = result
	}
	return result.Bool(), err
}

func (s *subquery) collect(x *Execution) ([]datum.Datum, error) {
	var encoded []byte
	count := 0
	defer x.Env.ReleaseTo(x.Env.Held())
	err := s.run.each(x, s.Root, everything, func(row []datum.Datum) (bool, error) {
		before := cap(encoded)
		encoded, count = datum.AppendValues(encoded, row[:1]), count+1
		return true, x.Env.Reserve(cap(encoded) - before)
	})
	return []datum.Datum{datum.TakeArray(encoded, count)}, err
}

// search answers an uncorrelated Any from its rows, which are computed once. For an equality they
// are hashed. Those with a NULL equal nothing, but may make the answer NULL, so they are kept apart.
func (s *subquery) search(x *Execution, compared []datum.Datum) (datum.Datum, error) {
	if s.rows == nil {
		if err := s.materialize(x); err != nil {
			return datum.Null, err
		}
	}
	truth, cannotBeTrue := datum.NewBool(false), s.Of.Equality
	if s.Of.Equality && !hasNull(compared) {
		s.key = appendKeys(s.key[:0], compared)
		s.rows.seek(s.key)
		if row, err := s.rows.next(); row != nil || err != nil {
			return datum.NewBool(true), err
		}
		s.rows.seek(nil)
	} else {
		s.rows.seekAll()
	}
	for {
		row, err := s.rows.next()
		if row == nil || err != nil {
			return truth, err
		}
		if decided, err := s.test(x, compared, row, &truth); decided || err != nil || cannotBeTrue && truth.IsNull() {
			return truth, err
		}
	}
}

func (s *subquery) materialize(x *Execution) error {
	width := len(s.Of.IDs)
	rows := s.owner.newRowIndex(width)
	err := s.run.each(x, s.Root, everything, func(row []datum.Datum) (bool, error) {
		s.key = s.key[:0]
		if s.Of.Equality && !hasNull(row[:width]) {
			s.key = appendKeys(s.key, row[:width])
			if rows.hasInMemory(s.key) {
				return true, nil
			}
		}
		return true, rows.add(s.key, row)
	})
	if err == nil {
		err = rows.finish()
	}
	if err != nil {
		rows.close()
		return err
	}
	s.rows = rows
	return nil
}

func hasNull(values []datum.Datum) bool { return slices.ContainsFunc(values, datum.Datum.IsNull) }
