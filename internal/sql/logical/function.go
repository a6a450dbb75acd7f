package logical

import (
	"cmp"
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// functionName returns "" if there is no call.
func functionName(call *pg.FuncCall) string {
	if call == nil {
		return ""
	}
	return bind.BuiltinName(call.Funcname)
}

// builtinSet returns what binds a call of a built-in function that returns rows, or nil.
func (b *Builder) builtinSet(name string) func(args []*expr.Expr) (Call, error) {
	switch name {
	case "generate_series":
		return b.series
	case "unnest":
		return b.unnest
	case "generate_subscripts":
		return b.subscripts
	case expandArray:
		return b.numberedElements
	}
	if expr.SetFunctions(name) != nil {
		return func(args []*expr.Expr) (Call, error) { return b.listed(name, args) }
	}
	return nil
}

func (b *Builder) returnsSet(name string) bool {
	return b.builtinSet(name) != nil || b.catalog.Set(name) != nil
}

func (b *Builder) arguments(n *pg.FuncCall, scope bind.Scope, clause bind.Clause) (args []*expr.Expr, err error) {
	switch {
	case n.FuncVariadic:
		return nil, pgerr.Unsupported("VARIADIC")
	case n.AggDistinct || n.AggFilter != nil || n.AggOrder != nil:
		return nil, pgerr.New(pgerr.WrongObjectType, "%s is not an aggregate function", functionName(n))
	}
	args = make([]*expr.Expr, len(n.Args))
	argument := b.binder.Untyped
	if functionName(n) == "unnest" {
		argument = b.binder.Elements
	}
	for i := 0; i < len(args) && err == nil; i++ {
		args[i], err = argument(n.Args[i], scope, clause)
	}
	if err == nil && expr.SetFunctions(functionName(n)) != nil {
		err = b.binder.CollateArguments(n, args)
	}
	return args, err
}

// setCall binds a call of a function that returns rows.
func (b *Builder) setCall(name string, args []*expr.Expr) (Call, error) {
	if builtin := b.builtinSet(name); builtin != nil {
		return builtin(args)
	}
	source := b.catalog.Set(name)
	b.use(Relation{Source: source}, Selects)
	_, err := b.binder.Apply(name, []*expr.Func{{Name: name, Args: source.Args}}, args)
	return Call{Name: name, Args: args, Columns: source.Columns, Open: strict(func(env *expr.Env, args []datum.Datum) (Iterator, error) {
		rows, err := source.Rows(env, args)
		return Iterate(rows), err
	})}, err
}

// Iterate returns an iterator over rows that are in memory.
func Iterate(rows [][]datum.Datum) Iterator {
	return func(row []datum.Datum) (bool, error) {
		if len(rows) == 0 {
			return false, nil
		}
		copy(row, rows[0])
		rows = rows[1:]
		return true, nil
	}
}

type opener = func(env *expr.Env, args []datum.Datum) (Iterator, error)

// strict makes a function return no rows if an argument is NULL.
func strict(open opener) opener {
	return func(env *expr.Env, args []datum.Datum) (Iterator, error) {
		if slices.ContainsFunc(args, datum.Datum.IsNull) {
			return Iterate(nil), nil
		}
		return open(env, args)
	}
}

var seriesSignatures = func() (signatures []*expr.Func) {
	declare := func(args ...datum.Type) {
		signatures = append(signatures, &expr.Func{Name: "generate_series", Args: args, Result: args[0]})
	}
	for _, kind := range []datum.Kind{datum.Int4, datum.Int8, datum.Numeric} {
		declare(kind.Type(), kind.Type())
		declare(kind.Type(), kind.Type(), kind.Type())
	}
	for _, kind := range []datum.Kind{datum.Timestamp, datum.TimestampTZ} {
		declare(kind.Type(), kind.Type(), datum.Interval.Type())
	}
	return signatures
}()

// IsFinite reports whether a value is anything but a number's NaN or infinity.
func IsFinite(t datum.Type, d datum.Datum) bool {
	if t.Is(datum.Float8) {
		return math.Abs(d.Float()) <= math.MaxFloat64
	}
	return !t.Is(datum.Numeric) || d.Numeric().Finite()
}

func (b *Builder) series(args []*expr.Expr) (Call, error) {
	resolved, err := b.binder.Apply("generate_series", seriesSignatures, args)
	if err != nil {
		return Call{}, err
	}
	item := resolved.Type
	if len(args) == 2 {
		one, _ := datum.ParseText(item, "1", nil)
		args = append(args, expr.NewConst(one, item))
	}
	step := resolved.Func.Args[len(resolved.Func.Args)-1]
	zero, _ := datum.ParseText(step, "0", nil)
	advance, err := b.binder.Apply("+", expr.Builtins("+"), []*expr.Expr{expr.NewColumn(0, item), expr.NewColumn(2, step)})
	open := func(env *expr.Env, args []datum.Datum) (Iterator, error) {
		direction := datum.Compare(args[2], zero)
		if direction == 0 {
			return nil, pgerr.New(pgerr.InvalidParameterValue, "step size cannot equal zero")
		}
		if item.Is(datum.Numeric) && !every(args, func(arg datum.Datum) bool { return IsFinite(item, arg) }) {
			return nil, pgerr.New(pgerr.InvalidParameterValue, "the start, stop and step of a series cannot be NaN or infinity")
		}
		// args[0] is the next item, and NULL once that would overflow.
		return func(row []datum.Datum) (_ bool, err error) {
			row[0] = args[0]
			if row[0].IsNull() || datum.Compare(row[0], args[1])*direction > 0 {
				return false, nil
			}
			defer env.ReleaseTo(env.Held())
			args[0], err = advance.Eval(env, args)
			if err != nil && expr.Interrupted(err) { // any other error is an overflow
				return false, err
			}
			return true, nil
		}, nil
	}
	return Call{Name: "generate_series", Args: args, Columns: []Column{{Name: "generate_series", Type: item}}, Open: strict(open)}, err
}

// elementBytes is what an element of an array takes once it is decoded.
const elementBytes = 32

// rowsOf yields the elements of an array, as many to a row as a row holds.
func rowsOf(env *expr.Env, array datum.Datum) (Iterator, error) {
	if err := env.Reserve(array.Len() * elementBytes); err != nil {
		return nil, err
	}
	left := slices.AppendSeq(make([]datum.Datum, 0, array.Len()), array.Elements())
	return func(row []datum.Datum) (bool, error) {
		taken := copy(row, left)
		left = left[taken:]
		return taken > 0, nil
	}, nil
}

func (b *Builder) unnest(args []*expr.Expr) (Call, error) {
	if len(args) == 1 && args[0].Type.Is(datum.Unknown) {
		return Call{}, pgerr.New(pgerr.AmbiguousFunction, "function unnest(unknown) is not unique").WithHint("You might need to add explicit type casts.")
	}
	if _, err := b.binder.Apply("unnest", []*expr.Func{{Name: "unnest", Args: []datum.Type{expr.AnyArray}}}, args); err != nil {
		return Call{}, err
	}
	open := func(env *expr.Env, args []datum.Datum) (Iterator, error) { return rowsOf(env, args[0]) }
	column, err := Column{Name: "unnest", Type: args[0].Type.Elem()}, error(nil)
	if args[0].Type.IsRowArray() {
		column.Type = datum.Text.Type()
		column.Fields, err = b.binder.ElementFields(args[0].Type)
	}
	return Call{Name: "unnest", Args: args, Columns: []Column{column}, Open: open}, err
}

// asFields is the inverse of asRecords. A record that is NULL gives a row of NULLs.
func (b *Builder) asFields(records Call) (Call, error) {
	call := records
	call.Columns = records.Columns[0].Fields
	readers, err := b.binder.FieldReaders(call.Columns)
	call.Open = func(env *expr.Env, args []datum.Datum) (Iterator, error) {
		next, err := records.Open(env, args)
		var record [1]datum.Datum
		var held int
		return func(row []datum.Datum) (bool, error) {
			if ok, err := next(record[:]); !ok || record[0].IsNull() {
				clear(row)
				return ok, err
			}
			texts, err := expr.ParseRecord(record[0].Text(), len(readers))
			if err == nil {
				err = env.EvalRow(row, readers, texts, &held)
			}
			return err == nil, err
		}, err
	}
	return call, err
}

// expandArray is a helper of PostgreSQL's information_schema, which its JDBC driver calls too.
const expandArray = "information_schema._pg_expandarray"

// numberedElements yields each element of an array as x, with its position as n.
func (b *Builder) numberedElements(args []*expr.Expr) (Call, error) {
	elements, err := b.unnest(args)
	if err := cmp.Or(err, b.binder.RefuseRecords(expandArray, args...)); err != nil {
		return Call{}, err
	}
	open := func(env *expr.Env, args []datum.Datum) (Iterator, error) {
		next, err := elements.Open(env, args)
		var position int64
		return func(row []datum.Datum) (bool, error) {
			position++
			row[1] = datum.NewInt(position)
			return next(row[:1])
		}, err
	}
	return Call{Name: expandArray, Args: elements.Args, Columns: []Column{{Name: "x", Type: elements.Columns[0].Type}, {Name: "n", Type: datum.Int4.Type()}}, Open: open}, nil
}

// listed binds a call of one of expr.SetFunctions.
func (b *Builder) listed(name string, args []*expr.Expr) (Call, error) {
	resolved, err := b.binder.Apply(name, expr.SetFunctions(name), args)
	if err != nil {
		return Call{}, err
	}
	list := expr.NewCall(resolved.Func)
	for slot, arg := range args {
		list.Args = append(list.Args, expr.NewColumn(slot, arg.Type))
	}
	var columns []Column
	for _, column := range listedNames(name) {
		columns = append(columns, Column{Name: column, Type: datum.Text.Type()})
	}
	columns[len(columns)-1].Type = resolved.Type
	return Call{Name: name, Args: args, Columns: columns, Open: func(env *expr.Env, args []datum.Datum) (Iterator, error) {
		values, err := list.Eval(env, args)
		if err != nil {
			return nil, err
		}
		return rowsOf(env, values)
	}}, nil
}

// listedNames returns the names of the columns of one of expr.SetFunctions. Any before the last is of type text.
func listedNames(function string) []string {
	switch {
	case strings.Contains(function, "_each"):
		return []string{"key", "value"}
	case strings.Contains(function, "_array_elements"):
		return []string{"value"}
	}
	return []string{function}
}

func (b *Builder) subscripts(args []*expr.Expr) (Call, error) {
	const name = "generate_subscripts"
	last, err := b.binder.Apply(name, expr.Builtins("array_upper"), args)
	if err != nil {
		return Call{}, err
	}
	call, err := b.series([]*expr.Expr{expr.NewConst(datum.NewInt(int64(args[0].Type.FirstIndex())), datum.Int4.Type()), last})
	call.Name, call.Columns = name, []Column{{Name: name, Type: datum.Int4.Type()}}
	return call, err
}

// recordFunctions take their columns from the query. Each has the type of its argument.
var recordFunctions = map[string]datum.Kind{
	"json_to_record": datum.JSON, "json_to_recordset": datum.JSON, "jsonb_to_record": datum.JSONB, "jsonb_to_recordset": datum.JSONB,
}

func (b *Builder) records(name string, args []*expr.Expr, definitions []*pg.Node) (Call, error) {
	if _, err := b.binder.Apply(name, []*expr.Func{{Name: name, Args: []datum.Type{recordFunctions[name].Type()}}}, args); err != nil {
		return Call{}, err
	}
	columns, err := b.definedColumns(name, definitions)
	return recordsOfJSON(name, args, columns), err
}

// populatingFunctions take their columns from the type of their first argument. Each has the type of its second.
var populatingFunctions = map[string]datum.Kind{
	"json_populate_record": datum.JSON, "json_populate_recordset": datum.JSON, "jsonb_populate_record": datum.JSONB, "jsonb_populate_recordset": datum.JSONB,
}

func (b *Builder) populated(n *pg.FuncCall, scope bind.Scope, clause bind.Clause) (Call, error) {
	name := functionName(n)
	columns, err := b.binder.FieldsOfNull(name, n.Args[0])
	if err != nil {
		return Call{}, err
	}
	document := &pg.FuncCall{Funcname: n.Funcname, Args: n.Args[1:], FuncVariadic: n.FuncVariadic, AggDistinct: n.AggDistinct, AggFilter: n.AggFilter, AggOrder: n.AggOrder}
	args, err := b.arguments(document, scope, clause)
	if err == nil {
		_, err = b.binder.Apply(name, []*expr.Func{{Name: name, Args: []datum.Type{populatingFunctions[name].Type()}}}, args)
	}
	return recordsOfJSON(name, args, columns), err
}

func recordsOfJSON(name string, args []*expr.Expr, columns []Column) Call {
	call := Call{Name: name, Args: args, Columns: columns}
	var names []string
	var types []datum.Type
	for _, column := range columns {
		names, types = append(names, column.Name), append(types, column.Type)
	}
	many := strings.HasSuffix(name, "set")
	call.Open = func(env *expr.Env, args []datum.Datum) (Iterator, error) {
		if args[0].IsNull() && many {
			return Iterate(nil), nil
		}
		values, err := expr.RecordsOfJSON(env, cmp.Or(args[0].Text(), "{}"), many, names, types)
		if err != nil {
			return nil, err
		}
		return rowsOf(env, values)
	}
	return call
}

const maxRecordColumns = 1600

// definedColumns reads the column definition list of a function.
func (b *Builder) definedColumns(function string, definitions []*pg.Node) (columns []Column, _ error) {
	for _, n := range definitions {
		column := n.GetColumnDef()
		t, err := b.binder.TypeName(column.TypeName)
		switch {
		case err != nil:
			return nil, err
		case len(columns) == maxRecordColumns:
			return nil, pgerr.New(pgerr.TooManyColumns, "column definition lists can have at most %d entries", maxRecordColumns)
		case slices.ContainsFunc(columns, func(c Column) bool { return c.Name == column.Colname }):
			return nil, pgerr.New(pgerr.DuplicateColumn, "column name %q specified more than once", column.Colname)
		case t.Kind.IsReg():
			return nil, pgerr.Unsupported("a column of type %s in %s", t, function)
		}
		columns = append(columns, Column{Name: column.Colname, Type: t})
	}
	return columns, nil
}

// functionItem builds a function in FROM, or ROWS FROM with several.
func (b *Builder) functionItem(item *pg.RangeFunction, lateral bind.Scope) (Result, string, error) {
	function := &Function{Ordinality: item.Ordinality}
	var columns []Column
	for _, entry := range item.Functions {
		parts := entry.GetList().Items
		calls, err := b.callsInFrom(parts[0], slices.Concat(item.Coldeflist, parts[1].GetList().GetItems()), lateral)
		if err != nil {
			return Result{}, "", bind.At(err, parts[0].GetFuncCall().GetLocation())
		}
		for _, call := range calls {
			function.Calls, columns = append(function.Calls, call), append(columns, call.Columns...)
		}
	}
	if len(columns) == 1 && item.Alias != nil && len(item.Coldeflist) == 0 && columns[0].Name == function.Calls[0].Name { // unless the function names its column
		columns[0].Name = item.Alias.Aliasname
	}
	if item.Ordinality {
		columns = append(columns, Column{Name: "ordinality", Type: datum.Int8.Type()})
	}
	result := b.newColumns("", columns)
	ids := result.IDs
	for _, call := range function.Calls {
		for _, column := range call.Columns {
			b.binder.Inherit(ids[0], call.Args...)
			if call.Routine != 0 {
				b.binder.SetFields(ids[0], column.Fields)
				b.binder.Meaning.Offer(ids[0], column)
				b.binder.Columns[ids[0]].Collation = cmp.Or(column.Collation, b.binder.Columns[ids[0]].Collation)
			}
			ids = ids[1:]
		}
	}
	function.IDs, result.Node = result.IDs, function
	return result, bind.ColumnName(item.Functions[0].GetList().Items[0]), nil
}

// callsInFrom binds a call as a source of rows. An ordinary function gives one row,
// and unnest of several arrays stands for a call on each.
func (b *Builder) callsInFrom(n *pg.Node, definitions []*pg.Node, lateral bind.Scope) (calls []Call, err error) {
	clause, name := bind.Clause{Name: "functions in FROM"}, functionName(n.GetFuncCall())
	isRoutine, err := b.binder.MeansRoutine(n.GetFuncCall(), lateral, clause)
	switch _, returnsRecord := recordFunctions[name]; {
	case err != nil:
		return nil, err
	case isRoutine:
		return b.routineInFrom(n.GetFuncCall(), definitions, lateral, clause)
	case returnsRecord != (len(definitions) > 0):
		return nil, bind.ErrUnknownRecord
	case populatingFunctions[name] != datum.Unknown && len(n.GetFuncCall().Args) == 2:
		call, err := b.populated(n.GetFuncCall(), lateral, clause)
		return []Call{call}, err
	case !returnsRecord && !b.returnsSet(name):
		value, err := b.binder.Expr(n, lateral, clause)
		if err != nil {
			return nil, err
		}
		return []Call{oneValue(bind.ColumnName(n), value)}, nil
	}
	args, err := b.arguments(n.GetFuncCall(), lateral, clause)
	if err != nil {
		return nil, err
	}
	if len(definitions) > 0 {
		call, err := b.records(name, args, definitions)
		return []Call{call}, err
	}
	lists := [][]*expr.Expr{args}
	if name == "unnest" && len(args) > 1 {
		lists = slices.Collect(slices.Chunk(args, 1))
	}
	for _, args := range lists {
		call, err := b.setCall(name, args)
		if err == nil && call.Columns[0].Fields != nil {
			call, err = b.asFields(call)
		}
		if err != nil {
			return nil, err
		}
		calls = append(calls, call)
	}
	return calls, nil
}

func oneValue(name string, value *expr.Expr) Call {
	open := func(_ *expr.Env, args []datum.Datum) (Iterator, error) { return Iterate([][]datum.Datum{args}), nil }
	return Call{Name: name, Args: []*expr.Expr{value}, Columns: []Column{{Name: name, Type: value.Type}}, Open: open}
}

// A targetSet is a call in a select list of a function that returns rows.
type targetSet struct {
	Call
	id    int
	depth int // how many such calls are nested in its arguments
}

// setInTargets adds a call to its query, unless it is there already, and returns the column of its result.
func (b *Builder) setInTargets(n *pg.FuncCall, scope bind.Scope, clause bind.Clause) (*expr.Expr, error) {
	if !clause.Sets {
		return nil, pgerr.New(pgerr.FeatureNotSupported, "set-returning functions are not allowed in %s", clause.Name)
	}
	args, err := b.arguments(n, scope, clause)
	if err != nil {
		return nil, err
	}
	call, err := b.setCall(functionName(n), args)
	if err != nil {
		return nil, err
	}
	return b.addTargetSet(call, len(call.Columns) > 1)
}

func (b *Builder) addTargetSet(call Call, isRow bool) (*expr.Expr, error) {
	fields := call.Columns[0].Fields
	if isRow {
		fields = call.Columns
		call = asRecords(call)
	}
	c, set := b.clauses, targetSet{Call: call}
	if len(c.sets) == bind.MaxTargets {
		return nil, bind.ErrTooManyTargets
	}
	read := ColumnsOf(call.Args)
	for _, other := range c.sets {
		if other.Name == call.Name && other.Routine == call.Routine && (!call.Volatile || other.Place == call.Place) && slices.EqualFunc(other.Args, call.Args, (*expr.Expr).Equal) {
			return b.column(other.id), nil
		}
		if slices.Contains(read, other.id) {
			set.depth = max(set.depth, other.depth+1)
		}
	}
	set.id = b.binder.NewColumnOf(call.Name, call.Columns[0].Type, call.Args...)
	b.binder.SetFields(set.id, fields)
	c.sets = append(c.sets, set)
	return b.column(set.id), nil
}

// takeSets removes and returns the calls that exprs read, directly or through other calls.
func (c *clauses) takeSets(exprs []*expr.Expr) (taken []targetSet) {
	read := ColumnsOf(exprs)
	for i, set := range slices.Backward(c.sets) { // a call comes after those in its arguments
		if slices.Contains(read, set.id) {
			read, taken, c.sets = append(read, ColumnsOf(set.Args)...), append(taken, set), slices.Delete(c.sets, i, i+1)
		}
	}
	return taken
}

// joinSets repeats each row for the results of the calls. As in PostgreSQL, calls of one depth run side by side.
func joinSets(input Node, sets []targetSet) Node {
	for depth := 0; len(sets) > 0; depth++ {
		function := &Function{}
		sets = slices.DeleteFunc(sets, func(set targetSet) bool {
			if set.depth == depth {
				function.Calls, function.IDs = append(function.Calls, set.Call), append(function.IDs, set.id)
			}
			return set.depth == depth
		})
		if len(function.Calls) > 0 {
			input = &Expand{input, function}
		}
	}
	return input
}

// asRecords prints each row of a call as PostgreSQL prints a record.
func asRecords(call Call) Call {
	records := Call{Name: call.Name, Args: call.Args, Columns: []Column{{Name: call.Name, Type: datum.Text.Type()}}, Routine: call.Routine, Volatile: call.Volatile, Place: call.Place}
	records.Open = func(env *expr.Env, args []datum.Datum) (Iterator, error) {
		next, err := call.Open(env, args)
		values := make([]datum.Datum, len(call.Columns))
		return func(row []datum.Datum) (bool, error) {
			if ok, err := next(values); !ok {
				return false, err
			}
			row[0] = expr.FormatRecord(env, call.Columns, values)
			return true, nil
		}, err
	}
	return records
}

// ColumnsOf returns the columns that the expressions read, in order.
func ColumnsOf(exprs []*expr.Expr) (ids []int) {
	for _, e := range exprs {
		ids = append(ids, e.Columns()...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
