package plpgsql

import (
	"cmp"
	"slices"
	"strconv"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// stepWork is what a step costs at least, in the units of expr.Meter.
const stepWork = 500

// A frame is the state of one call.
type frame struct {
	Call
	program *Program
	host    Host
	env     *expr.Env

	variables []variable // the innermost last
	outputs   []variable
	found     variable
	rowCount  int64
	guards    int         // how many of the running blocks have handlers
	handled   placedError // by the innermost handler that is running
	failed    *statement  // the one that an error has come from
}

// A jump leaves statements early. It is nil after a statement that has run to its end, and otherwise the EXIT, CONTINUE or RETURN.
type jump = *statement

// Run runs the program to its end.
func (p *Program) Run(host Host, call Call) error {
	f := &frame{Call: call, program: p, host: host, env: host.Env()}
	defer f.forget(0)
	for _, arg := range call.Arguments {
		arg.Type.Collation = call.Collation
		v := f.declare(p.name, arg.Name, arg.Type)
		if err := f.set(v, arg.Value); err != nil {
			return err
		}
		if arg.Number > 0 {
			f.variables = append(f.variables, variable{p.name, "$" + strconv.Itoa(arg.Number), v.slot})
		}
		if arg.IsOutput {
			f.outputs = append(f.outputs, v)
		}
	}
	f.found = variable{p.name, "found", &slot{Value: Scalar(datum.Bool, datum.NewBool(false))}}
	if !p.isSQL {
		f.variables = append(f.variables, f.found)
	}
	_, err := f.runAll(p.body) // the parser has put a RETURN at the end
	return f.withContext(err)
}

func (f *frame) runAll(list []*statement) (to jump, err error) {
	err = f.env.Step(stepWork * (1 + len(list)))
	for i := 0; i < len(list) && to == nil && err == nil; i++ {
		mark := f.env.Held()
		to, err = f.run(list[i])
		if err != nil && f.failed == nil {
			f.failed = list[i]
		}
		f.env.ReleaseTo(mark)
	}
	return to, err
}

func (f *frame) run(s *statement) (jump, error) {
	switch s.kind {
	case "block":
		return f.block(s)
	case "if", "case":
		return f.choice(s)
	case "loop", "while", "fori", "foreach_a", "fors", "dynfors", "forc":
		return f.loop(s)
	case "exit":
		if leaves, err := f.holds(s.Cond); !leaves {
			return nil, err
		}
		return s, nil
	case "return":
		return s, f.finish(s)
	case "return_next", "return_query":
		return nil, f.addToSet(s)
	case "result":
		return nil, f.result(s.Expr)
	case "assign":
		return nil, f.assignment(s)
	case "perform":
		outcome, err := f.query(s.Expr, func([]expr.Field, []datum.Datum) (bool, error) { return true, nil })
		return nil, f.count(outcome.Rows, err)
	case "execsql", "dynexecute", "call":
		return nil, f.execute(s)
	case "open", "fetch", "close":
		return nil, f.useCursor(s)
	case "raise":
		return nil, f.raise(s)
	case "assert":
		return nil, f.assert(s)
	case "getdiag":
		return nil, f.diagnostics(s)
	}
	return nil, ErrTransactionControl
}

// ErrTransactionControl refuses COMMIT and its like.
var ErrTransactionControl = pgerr.Unsupported("transaction control in a function, a procedure or a DO block")

// count sets ROW_COUNT and FOUND, unless a statement has failed.
func (f *frame) count(rows int64, failure error) error {
	if failure == nil {
		f.rowCount, f.found.Datum = rows, datum.NewBool(rows > 0)
	}
	return failure
}

func (f *frame) block(s *statement) (to jump, err error) {
	defer f.forget(len(f.variables))
	if err := f.enter(s); err != nil {
		return nil, err
	}
	if len(s.branches) == 0 {
		to, err = f.runAll(s.body)
	} else {
		f.guards++
		to, err = f.guarded(s)
		f.guards--
	}
	if to != nil && to.IsExit && to.Label != "" && to.Label == s.Label {
		to = nil
	}
	return to, err
}

func (f *frame) choice(s *statement) (jump, error) {
	defer f.forget(len(f.variables))
	if s.Tested != nil { // the parser has made each WHEN a condition on a variable
		value, err := f.value(s.Tested)
		if err == nil {
			err = f.set(f.declare("", s.targets[0][0], value.Type), value)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, branch := range append([]*statement{s}, s.branches...) {
		if condition := cmp.Or(branch.Cond, branch.Expr); condition == nil {
			continue
		} else if chosen, err := f.holds(condition); err != nil {
			return nil, err
		} else if chosen {
			return f.runAll(branch.body)
		}
	}
	if s.kind == "case" && !s.HaveElse {
		return nil, pgerr.New(pgerr.CaseNotFound, "case not found").WithHint("CASE statement is missing ELSE part.")
	}
	return f.runAll(s.otherwise)
}

// A round runs the body of a loop once, and reports whether the loop goes on.
type round func() (more bool, _ error)

func (f *frame) loop(s *statement) (to jump, err error) {
	defer f.forget(len(f.variables))
	ran := false
	body := func() (_ bool, err error) {
		ran = true
		to, err = f.runAll(s.body)
		if to == nil || err != nil || to.kind != "exit" || to.Label != "" && to.Label != s.Label {
			return to == nil && err == nil, err
		}
		more := !to.IsExit
		to = nil
		return more, nil
	}
	switch s.kind {
	case "loop", "while":
		for more, mark := true, f.env.Held(); more; f.env.ReleaseTo(mark) {
			more, err = f.holds(s.Cond)
			if more {
				more, err = body()
			}
		}
		return to, err
	case "fori":
		err = f.eachInteger(s, body)
	case "foreach_a":
		err = f.eachElement(s, body)
	default:
		err = f.eachRow(s, body)
	}
	if err == nil {
		f.found.Datum = datum.NewBool(ran)
	}
	return to, err
}

func (f *frame) eachInteger(s *statement, body round) (err error) {
	bounds := [3]datum.Datum{2: datum.NewInt(1)}
	for i, q := range []*Query{s.Lower, s.Upper, s.Step} {
		if q != nil && err == nil {
			bounds[i], err = f.required(q, datum.Int4, []string{"lower bound", "upper bound", "BY value"}[i]+" of FOR loop")
		}
	}
	if err == nil && bounds[2].Int() <= 0 {
		err = pgerr.New(pgerr.InvalidParameterValue, "BY value of FOR loop must be greater than zero")
	}
	counter, direction := f.declare(s.Label, s.targets[0][0], Type{Scalar: datum.Int4.Type()}), int64(1)
	if s.Reverse {
		direction = -1
	}
	for n, more := bounds[0].Int(), err == nil; more && n*direction <= bounds[1].Int()*direction; n += bounds[2].Int() * direction {
		counter.Datum = datum.NewInt(n)
		more, err = body()
	}
	return err
}

func (f *frame) eachElement(s *statement, body round) error {
	array, err := f.value(s.Expr)
	switch {
	case err != nil:
		return err
	case array.isNull():
		return pgerr.New(pgerr.NullValueNotAllowed, "FOREACH expression must not be null")
	case !array.Scalar.Array || len(s.targets) > 1:
		return pgerr.New(pgerr.DatatypeMismatch, "FOREACH needs an array, and one variable for its elements")
	}
	for element := range array.Datum.Elements() {
		if err := f.assign(s.targets[0], Value{Type: Type{Scalar: array.Scalar.Elem()}, Datum: element}); err != nil {
			return err
		}
		if more, err := body(); !more {
			return err
		}
	}
	return nil
}

func (f *frame) eachRow(s *statement, body round) error {
	if s.kind == "forc" {
		f.declare(s.Label, s.targets[0][0], Type{IsRow: true})
	}
	outcome, err := f.runSQL(s, func(columns []expr.Field, row []datum.Datum) (bool, error) {
		if err := f.assignRow(s.targets, columns, row); err != nil {
			return false, err
		}
		return body()
	})
	switch {
	case err != nil || outcome.Rows > 0 && outcome.Columns != nil:
		return err
	case outcome.Columns == nil:
		return errNoRows
	}
	return f.assignRow(s.targets, outcome.Columns, nil)
}

var (
	errNoRows         = pgerr.New(pgerr.InvalidCursorDefinition, "the statement does not return rows")
	errResultMismatch = pgerr.New(pgerr.InvalidFunctionDefinition, "return type mismatch in a function").
				WithDetail("Its final statement must return the columns that it is declared to.")
)

// finish runs RETURN.
func (f *frame) finish(s *statement) error {
	switch isVoid := f.Result.Scalar.Is(datum.Void); {
	case s.Expr != nil && (f.IsSet || isVoid || len(f.outputs) > 0):
		return errReturnsValue
	case f.IsSet, isVoid:
		return nil
	case s.Expr == nil && len(f.outputs) == 0:
		return pgerr.New(pgerr.FunctionWithoutReturn, "control reached end of function without RETURN")
	}
	return f.emitValue(s.Expr)
}

var errReturnsValue = pgerr.New(pgerr.DatatypeMismatch, "RETURN cannot have a parameter in a function that returns a set or void, or has OUT parameters")

// emitValue returns an expression to the caller or, without one, the output parameters.
func (f *frame) emitValue(q *Query) (err error) {
	value := Value{Type: Type{IsRow: true}}
	if q != nil {
		value, err = f.value(q)
	} else if !f.Result.IsRow || len(f.outputs) == 1 && f.outputs[0].IsRow {
		value = f.outputs[0].Value
	} else {
		value.Fields, value.Row = f.Result.Fields, make([]datum.Datum, len(f.outputs))
		for i := 0; i < len(f.outputs) && err == nil; i++ {
			value.Row[i], err = f.scalar(f.outputs[i].Value, value.Fields[i].Type)
		}
	}
	if err != nil {
		return err
	}
	return f.emit(value)
}

func (f *frame) emit(value Value) (err error) {
	if f.Result.IsRow && value.Row != nil && len(value.Row) != len(f.Result.Fields) {
		return errWrongStructure
	}
	if value, err = f.convert(value, f.Result); err != nil {
		return err
	}
	if !value.IsRow {
		value.Row = []datum.Datum{value.Datum}
	}
	return f.Emit(value.Row)
}

var errWrongStructure = pgerr.New(pgerr.DatatypeMismatch, "structure of the returned rows does not match function result type")

// emitRow returns a row of a query to the caller.
func (f *frame) emitRow(columns []expr.Field, row []datum.Datum) error {
	value := rowValue(columns, row)
	// It may be a value, or a record.
	if len(f.Result.Fields) != len(columns) || len(columns) == 1 && columns[0].Fields != nil && f.Result.Fields[0].Fields == nil {
		value = value.field(0)
	}
	return f.emit(value)
}

// fits reports whether the rows of a query can be returned.
func (f *frame) fits(columns []expr.Field, converts func(from, to datum.Type) bool) bool {
	wanted := f.Result.Fields
	if !f.Result.IsRow {
		wanted = []expr.Field{{Type: f.Result.Scalar}}
	}
	return slices.EqualFunc(columns, wanted, func(given, wanted expr.Field) bool {
		// A query gives a literal, NULL too, the type text.
		return given.Type.Is(datum.Text) || given.Type.Same(wanted.Type) || converts(given.Type, wanted.Type)
	})
}

func isAssignable(from, to datum.Type) bool { return expr.CoercionOf(from, to) <= expr.Assignment }

// keepsValue is for RETURN QUERY, where PostgreSQL converts nothing. It allows what cannot give another value.
func keepsValue(from, to datum.Type) bool {
	switch {
	case from.Array != to.Array || !isAssignable(from, to):
		return false
	case from.Elem().IsInteger():
		return to.Elem().IsInteger() || to.Elem().IsString() || to.Kind == datum.Numeric
	}
	return from.Kind == to.Kind && to.Mod == 0 || to.Elem().IsString()
}

// addToSet runs RETURN NEXT and RETURN QUERY.
func (f *frame) addToSet(s *statement) error {
	switch {
	case !f.IsSet:
		return pgerr.New(pgerr.DatatypeMismatch, "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function")
	case s.kind == "return_query":
	case s.Expr != nil && len(f.outputs) > 0:
		return errReturnsValue
	case s.Expr == nil && len(f.outputs) == 0:
		return pgerr.New(pgerr.SyntaxError, "RETURN NEXT must have a parameter")
	default:
		return f.emitValue(s.Expr)
	}
	outcome, err := f.runSQL(s, func(columns []expr.Field, row []datum.Datum) (bool, error) {
		if !f.fits(columns, keepsValue) {
			return false, nil
		}
		return true, f.emitRow(columns, row)
	})
	if err == nil && !f.fits(outcome.Columns, keepsValue) {
		err = errWrongStructure
	}
	return f.count(outcome.Rows, err)
}

// result runs the last statement of a function in SQL.
func (f *frame) result(q *Query) error {
	fits := func(columns []expr.Field) bool {
		return f.fits(columns, isAssignable) || f.Result.IsRow && len(columns) == 1 && columns[0].Type.Is(datum.Text)
	}
	outcome, err := f.query(q, func(columns []expr.Field, row []datum.Datum) (bool, error) {
		if !fits(columns) {
			return false, nil
		}
		return f.IsSet, f.emitRow(columns, row)
	})
	if err == nil && !fits(outcome.Columns) {
		return errResultMismatch
	}
	return err
}
