package logical

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file has the routines that users have defined, as sources of rows.

// routineRows runs a call to its end before the first row is read, as PL/pgSQL does.
func routineRows(bound *bind.RoutineCall) Call {
	call, isSet := bound.RoutineCall, bound.Routine.Set
	return Call{Name: bound.Routine.Name, Args: bound.Values, Columns: call.Columns,
		Routine: call.ID, Place: bound.Place, Volatile: bound.Routine.Volatility == expr.Volatile,
		Open: func(env *expr.Env, args []datum.Datum) (Iterator, error) {
			var rows []byte
			add := func(row []datum.Datum) error {
				if row == nil {
					row = make([]datum.Datum, len(call.Columns))
				}
				before := cap(rows)
				rows = datum.AppendValues(rows, row)
				return env.Memory.Grow(cap(rows)-before, "the rows of a function")
			}
			err := call.Each(env, args, add)
			if err == nil && !isSet && rows == nil {
				err = add(nil)
			}
			return func(row []datum.Datum) (_ bool, err error) {
				if len(rows) == 0 {
					return false, nil
				}
				rows, err = datum.DecodeValues(rows, row)
				return err == nil, err
			}, err
		}}
}

// routineInFrom binds a call for which there are overloads.
func (b *Builder) routineInFrom(n *pg.FuncCall, definitions []*pg.Node, lateral bind.Scope, clause bind.Clause) ([]Call, error) {
	name := functionName(n)
	call, args, err := b.binder.ResolveRoutine(n, b.binder.Rivals(name), lateral, clause)
	switch {
	case err != nil:
		return nil, err
	case (call != nil && call.Columns == nil) != (len(definitions) > 0):
		return nil, bind.ErrUnknownRecord
	case call == nil:
		value, err := b.binder.Apply(name, b.binder.Rivals(name), args)
		if err != nil {
			return nil, err
		}
		return []Call{oneValue(name, value)}, nil
	case call.Columns == nil:
		call.Columns, err = b.definedColumns(name, definitions)
	}
	return []Call{routineRows(call)}, err
}

// rowsOf returns the table whose type the whole row of a function in FROM has, or 0.
func (f *Function) rowsOf() catalog.TableID {
	if len(f.Calls) != 1 || f.Ordinality || len(f.Calls[0].Columns) == 0 {
		return 0
	}
	return catalog.TableID(f.Calls[0].Columns[0].Origin.Table)
}

// SetSignatures implements bind.Queries.
func (b *Builder) SetSignatures(n *pg.FuncCall) []*expr.Func {
	name := functionName(n)
	taking := func(args ...datum.Type) []*expr.Func { return []*expr.Func{{Name: name, Args: args}} }
	switch kind, returnsRecord := recordFunctions[name]; {
	case returnsRecord:
		return taking(kind.Type())
	case name == "generate_series":
		return seriesSignatures
	case name == "generate_subscripts":
		return taking(expr.AnyArray, datum.Int4.Type())
	case name == "unnest" && len(n.Args) > 1:
		return taking(slices.Repeat([]datum.Type{expr.AnyType}, len(n.Args))...)
	case name == "unnest":
		return taking(expr.AnyArray)
	case b.catalog.Set(name) != nil:
		return taking(b.catalog.Set(name).Args...)
	}
	return expr.SetFunctions(name)
}

// IsBuiltinSet reports whether a built-in function that returns a set has a name.
func IsBuiltinSet(name string) bool {
	_, returnsRecord := recordFunctions[name]
	return returnsRecord || new(Builder).builtinSet(name) != nil
}

// RoutineSet implements bind.Queries.
func (b *Builder) RoutineSet(call *bind.RoutineCall) (*expr.Expr, error) {
	if call.Columns == nil {
		return nil, bind.ErrUnknownRecord
	}
	return b.addTargetSet(routineRows(call), call.IsRow)
}

// spreadValues returns an INSERT in whose VALUES each item such as NEW.* is spelled out.
func (b *Builder) spreadValues(s *pg.InsertStmt) *pg.InsertStmt {
	if b.binder.Variables == nil || plainValues(s) == nil {
		return s
	}
	s = proto.CloneOf(s)
	for _, list := range plainValues(s) {
		list.GetList().Items = b.binder.Spread(list.GetList().Items, nil)
	}
	return s
}
