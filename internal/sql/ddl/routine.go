package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/plpgsql"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file has CREATE FUNCTION and CREATE PROCEDURE.

func errDefinition(format string, args ...any) *pgerr.Error {
	return pgerr.New(pgerr.InvalidFunctionDefinition, format, args...)
}

func errDuplicateRoutine(r *catalog.Routine) error {
	return pgerr.New(pgerr.DuplicateFunction, "function %q already exists with same argument types", r.Name)
}

func (c *Context) createRoutine(s *pg.CreateFunctionStmt) error {
	name, err := c.place(bind.RelationName(s.Funcname))
	if err != nil {
		return err
	}
	r := &catalog.Routine{Name: name.Local, Procedure: s.IsProcedure, Volatility: expr.Volatile}
	for _, item := range s.Parameters {
		if err := c.addParam(r, item.GetFunctionParameter()); err != nil {
			return err
		}
	}
	if err := cmp.Or(c.setResult(r, s.ReturnType), c.setOptions(r, s.Options)); err != nil {
		return err
	}
	if err := c.setBody(r, s.SqlBody); err != nil {
		return err
	}
	name.Local = r.Key()
	old := c.Schema().Object(name)
	switch {
	case old == nil || old.Routine == nil:
		if err := c.addObject(&catalog.Table{Namespace: name.Namespace, Name: name.Local, Routine: r, Owner: c.User.Role(c.Schema()).ID}); err != nil {
			return err
		}
		return c.checkTakesNoCall(c.Schema().Object(name))
	case !s.Replace:
		return errDuplicateRoutine(r)
	}
	if err := c.User.CheckOwns(c.Schema(), old); err != nil {
		return err
	}
	if err := checkSameSignature(old.Routine, r); err != nil {
		return err.WithHint("Use DROP %s %s first.", old.Keyword(), c.Schema().Signature(old, catalog.BareNamer))
	}
	if !c.Options.ForwardReferences && c.defaultsCall(r, old.ID, map[catalog.TableID]bool{}) {
		return pgerr.Unsupported("a parameter's default that calls its own routine")
	}
	c.redefined = old.ID
	r.Private, r.Executors, r.Overloaded = old.Routine.Private, old.Routine.Executors, old.Routine.Overloaded
	if !slices.EqualFunc(old.Routine.Inputs(), r.Inputs(), c.keepsDefault) {
		if err := c.checkCopiedDefaults(old, r); err != nil {
			return err
		}
		r.Overloaded++ // an index or a check holds all its arguments too, so its copy is out of date
	}
	hasSameDefault := func(a, b catalog.Param) bool { return (a.Default == nil) == (b.Default == nil) }
	if err := c.replaceRoutine(old, r); err != nil || slices.EqualFunc(old.Routine.Inputs(), r.Inputs(), hasSameDefault) {
		return err
	}
	return c.checkTakesNoCall(c.Schema().Object(name))
}

// defaultsCall reports whether the defaults of r call a routine, directly or by way of other routines' defaults. No dump
// can make a routine whose defaults call it: the call would fail, or mean an overload.
func (c *Context) defaultsCall(r *catalog.Routine, id catalog.TableID, seen map[catalog.TableID]bool) bool {
	return slices.ContainsFunc(r.Uses(), func(used catalog.TableID) bool {
		t, isNew := c.Schema().ObjectByID(used), !seen[used]
		seen[used] = true
		return used == id || isNew && t != nil && t.Routine != nil && c.defaultsCall(t.Routine, id, seen)
	})
}

// replaceRoutine refuses to change the values of a function while a table has a copy of it.
func (c *Context) replaceRoutine(old *catalog.Table, r *catalog.Routine) error {
	changed := old.Clone()
	changed.Name, changed.Routine = r.Key(), r
	c.Edit.Put(changed)
	if old.Routine.Edition() == r.Edition() {
		return nil
	}
	if t, _ := c.Schema().StaleCopy(); t != nil {
		return pgerr.New(pgerr.DependentObjectsStillExist, "cannot change function %s because an index or a constraint of %s depends on its values", r.Name, t.Name).
			WithHint("Drop that first, and make it again afterwards.")
	}
	return nil
}

// checkCopiedDefaults refuses to change a parameter's default while a table has a call of the function, which holds all its arguments.
func (c *Context) checkCopiedDefaults(old *catalog.Table, r *catalog.Routine) error {
	for _, t := range c.Schema().Tables() {
		for _, column := range t.Columns {
			if !column.Dropped && slices.Contains(catalog.CallsOf(column.Default), old.ID) {
				return pgerr.New(pgerr.DependentObjectsStillExist, "cannot change a parameter's default of function %s because the default of column %s of %s calls it", r.Name, column.Name, t.Name).
					WithHint("In one transaction, drop the column's default, replace the function and set the default again.")
			}
		}
	}
	return nil
}

// keepsDefault compares two defaults as they are bound, so that their spelling does not count.
func (c *Context) keepsDefault(was, is catalog.Param) bool {
	if was.Default == nil {
		return true
	}
	meaning := func(p catalog.Param) *expr.Expr {
		binder := c.newBinder()
		binder.Functions = c.System.Functions
		value, err := binder.DefaultOf(p)
		if err != nil {
			return nil
		}
		if simple, err := value.Simplify(c.Env); err == nil {
			return simple
		}
		return value
	}
	old := meaning(was)
	return was.Default.Text == is.Default.Text && slices.Equal(was.Default.Uses, is.Default.Uses) || old != nil && old.Equal(meaning(is))
}

func checkSameSignature(old, r *catalog.Routine) *pgerr.Error {
	sameColumn := func(a, b catalog.Param) bool { return a.Name == b.Name && a.Type.OID() == b.Type.OID() }
	switch {
	case old.Procedure != r.Procedure:
		return pgerr.New(pgerr.WrongObjectType, "cannot change routine kind")
	case old.Result.OID() != r.Result.OID(), old.Set != r.Set, r.Result.Pseudo == catalog.RecordType && !slices.EqualFunc(old.Outputs(), r.Outputs(), sameColumn):
		return errDefinition("cannot change return type of existing function")
	}
	inputs := r.Inputs()
	for i, was := range old.Inputs() {
		if was.Name != "" && was.Name != inputs[i].Name {
			return errDefinition("cannot change name of input parameter %q", was.Name)
		} else if was.Default != nil && inputs[i].Default == nil {
			return errDefinition("cannot remove parameter defaults from existing function")
		}
	}
	return nil
}

// maxParams is PostgreSQL's limit.
const maxParams = 100

var paramModes = map[pg.FunctionParameterMode]catalog.ParamMode{
	pg.FunctionParameterMode_FUNC_PARAM_OUT: catalog.Out, pg.FunctionParameterMode_FUNC_PARAM_INOUT: catalog.InOut,
	pg.FunctionParameterMode_FUNC_PARAM_VARIADIC: catalog.Variadic, pg.FunctionParameterMode_FUNC_PARAM_TABLE: catalog.TableColumn,
}

var errRowArray = pgerr.Unsupported("an array of a composite type, except as an IN parameter without a default,")

func (c *Context) addParam(r *catalog.Routine, n *pg.FunctionParameter) (err error) {
	p := catalog.Param{Name: n.Name, Mode: cmp.Or(paramModes[n.Mode], catalog.In)}
	if p.Type, err = c.signatureType(n.ArgType); err != nil {
		return err
	}
	t, inputs := c.Schema().ValueType(p.Type), r.Inputs()
	clashes := func(other catalog.Param) bool {
		return p.Name != "" && other.Name == p.Name && (other.IsInput() && p.IsInput() || other.IsOutput() && p.IsOutput())
	}
	follows := func(is func(catalog.Param) bool) bool { return p.IsInput() && slices.ContainsFunc(inputs, is) }
	switch {
	case len(r.Params) == maxParams:
		return pgerr.New(pgerr.TooManyArguments, "functions cannot have more than %d arguments", maxParams)
	case n.ArgType.Setof:
		return errDefinition("functions cannot accept set arguments")
	case p.Type.Pseudo == catalog.TriggerType, p.Type.Pseudo == catalog.RecordType, t.Is(datum.Void):
		return pgerr.Unsupported("a parameter of type %s", c.Schema().TypeName(p.Type, catalog.BareNamer))
	case p.Type.Rows != 0 && (p.Mode != catalog.In || n.Defexpr != nil):
		return errRowArray
	case slices.ContainsFunc(r.Params, clashes):
		return errDefinition("parameter name %q used more than once", p.Name)
	case p.Mode == catalog.Variadic && !t.Array:
		return errDefinition("VARIADIC parameter must be an array")
	case follows(func(other catalog.Param) bool { return other.Mode == catalog.Variadic }):
		return errDefinition("VARIADIC parameter must be the last input parameter")
	case n.Defexpr == nil && follows(func(other catalog.Param) bool { return other.Default != nil }):
		return errDefinition("input parameters after one with a default value must also have defaults")
	case n.Defexpr != nil && !p.IsInput():
		return errDefinition("only input parameters can have default values")
	case n.Defexpr != nil && p.Type.Pseudo != "":
		return pgerr.Unsupported("a default for a polymorphic parameter")
	case n.Defexpr != nil:
		p.Default, err = c.source(n.Defexpr, func(b *bind.Binder, n *pg.Node) error {
			_, err := b.AssignParam(n, p, bind.Clause{Name: bind.InDefault})
			return err
		})
	}
	r.Params = append(r.Params, p)
	return err
}

// RoutineType resolves the name of a type, which may be that of a table or a view.
func RoutineType(n *pg.TypeName, env *expr.Env, options plan.Options, schema *catalog.Schema) (catalog.RoutineType, error) {
	binder := NewBinder(env, options, schema)
	t, err := binder.TypeName(n)
	if rows, ok := binder.RowArrayType(n); err != nil && ok {
		return catalog.RoutineType{Rows: catalog.TableID(rows.RowsOf())}, nil
	}
	if row := options.Routines(schema).RowType(n); err != nil && row != nil && len(n.ArrayBounds) == 0 {
		return catalog.RoutineType{Row: row.ID}, nil
	}
	return catalog.RoutineType{Scalar: &t}, err
}

// signatureType is RoutineType for a parameter or a result. Those may have a pseudo-type, and have no modifier.
func (c *Context) signatureType(n *pg.TypeName) (catalog.RoutineType, error) {
	if name := bind.BuiltinName(n.Names); catalog.PseudoTypes[name] != 0 && len(n.ArrayBounds) == 0 {
		return catalog.RoutineType{Pseudo: name}, nil
	}
	n = proto.CloneOf(n)
	n.Setof = false
	column := n.Names[len(n.Names)-1].GetString_().GetSval()
	if n.PctType {
		n.Names = n.Names[:len(n.Names)-1]
	}
	t, err := RoutineType(n, c.Env, c.Options, c.Schema())
	if err == nil && n.PctType {
		table := cmp.Or(c.Schema().ObjectByID(t.Row), new(catalog.Table))
		slot, found := table.Column(column)
		if !found {
			return t, pgnames.SystemColumn.Missing(column, pgerr.New(pgerr.UndefinedColumn, "column %q of relation %q does not exist", column, table.Name))
		}
		t = catalog.RoutineType{Scalar: &table.Columns[slot].Type}
	}
	if t.Scalar != nil {
		t.Scalar = new(t.Scalar.Base())
	}
	return t, err
}

func (c *Context) setResult(r *catalog.Routine, returns *pg.TypeName) error {
	outputs := r.Outputs()
	switch {
	case len(outputs) == 1 && !r.Procedure:
		r.Result = outputs[0].Type
	case len(outputs) > 0:
		r.Result.Pseudo = catalog.RecordType
	case r.Procedure:
		r.Result.Scalar = new(datum.Void.Type())
	case returns == nil:
		return errDefinition("function result type must be specified")
	}
	if returns != nil {
		declared, err := c.signatureType(returns)
		if err != nil {
			return err
		} else if declared.Rows != 0 {
			return errRowArray
		}
		if len(outputs) > 0 && declared.OID() != r.Result.OID() {
			return errDefinition("function result type must be %s because of OUT parameters", c.Schema().TypeName(r.Result, catalog.BareNamer))
		}
		r.Result, r.Set = declared, returns.Setof
	}
	isPolymorphic := func(p catalog.Param) bool {
		return p.Type.Pseudo == catalog.AnyElement || p.Type.Pseudo == catalog.AnyArray
	}
	if slices.ContainsFunc(append(outputs, catalog.Param{Type: r.Result}), isPolymorphic) && !slices.ContainsFunc(r.Inputs(), isPolymorphic) {
		return errDefinition("cannot determine result data type")
	}
	return nil
}

var volatilities = map[string]expr.Volatility{"immutable": expr.Immutable, "stable": expr.Stable, "volatile": expr.Volatile}

// setOptions applies those of CREATE or ALTER.
func (c *Context) setOptions(r *catalog.Routine, options []*pg.Node) (err error) {
	seen := map[string]bool{}
	for i := 0; i < len(options) && err == nil; i++ {
		option := options[i].GetDefElem()
		if seen[option.Defname] && option.Defname != "set" {
			return pgerr.New(pgerr.SyntaxError, "conflicting or redundant options")
		}
		seen[option.Defname] = true
		text, on := option.Arg.GetString_().GetSval(), option.Arg.GetBoolean().GetBoolval()
		switch option.Defname {
		case "as":
			r.Body = option.Arg.GetList().Items[0].GetString_().GetSval()
		case "language":
			r.Language = text
		case "volatility":
			r.Volatility = volatilities[text]
		case "strict":
			r.Strict = on
		case "security":
			r.Definer = on
		case "leakproof":
			r.Leakproof = on
		case "parallel":
			r.Parallel = strings.TrimPrefix(text, "unsafe")
			if !slices.Contains([]string{"safe", "restricted", "unsafe"}, text) {
				err = pgerr.New(pgerr.SyntaxError, `parameter "parallel" must be SAFE, RESTRICTED, or UNSAFE`)
			}
		case "cost":
			r.Cost, err = positiveOption(option)
		case "rows":
			r.Rows, err = positiveOption(option)
		case "set":
			err = c.changeSettings(r, option.Arg.GetVariableSetStmt())
		default:
			err = pgerr.Unsupported("the option %s of a function", strings.ToUpper(option.Defname))
		}
	}
	return err
}

func positiveOption(option *pg.DefElem) (float64, error) {
	value, err := strconv.ParseFloat(cmp.Or(option.Arg.GetFloat().GetFval(), strconv.Itoa(int(option.Arg.GetInteger().GetIval()))), 32)
	if err != nil || value <= 0 {
		return 0, pgerr.New(pgerr.InvalidParameterValue, "%s must be positive", strings.ToUpper(option.Defname))
	}
	return value, nil
}

func (c *Context) changeSettings(r *catalog.Routine, s *pg.VariableSetStmt) error {
	name := strings.ToLower(s.Name)
	r.Settings = slices.DeleteFunc(slices.Clone(r.Settings), func(setting string) bool {
		return s.Kind == pg.VariableSetKind_VAR_RESET_ALL || strings.HasPrefix(setting, name+"=")
	})
	if s.Kind == pg.VariableSetKind_VAR_RESET_ALL || s.Kind == pg.VariableSetKind_VAR_RESET || s.Kind == pg.VariableSetKind_VAR_SET_DEFAULT {
		return nil
	}
	value, err := c.SettingValue(s)
	r.Settings = append(r.Settings, name+"="+value)
	return err
}

// setBody checks a routine whose options are set. standard is a body in the SQL standard's form, or nil.
func (c *Context) setBody(r *catalog.Routine, standard *pg.Node) (err error) {
	if standard != nil {
		value := standard.GetReturnStmt().GetReturnval()
		if value == nil || syntax.Contains(value, func(*pg.RangeVar) bool { return true }) {
			return pgerr.Unsupported("BEGIN ATOMIC, or RETURN of a query,").WithHint("Give the body as a string.")
		}
		r.Language = cmp.Or(r.Language, catalog.SQL)
		if err := c.bindBody(r, value); err != nil {
			return err
		}
	}
	switch isTrigger := r.Result.Pseudo == catalog.TriggerType; {
	case r.Language == "":
		return errDefinition("no language specified")
	case r.Language != catalog.SQL && r.Language != catalog.PLpgSQL:
		return pgerr.Unsupported("the language %q", r.Language)
	case isTrigger && (r.Language == catalog.SQL || len(r.Params) > 0 || r.Set):
		return errDefinition("a trigger function must be in PL/pgSQL, and cannot have declared arguments or return a set")
	}
	program, err := plpgsql.Parse(r, &c.Env.Meter)
	if err != nil {
		return err
	}
	r.Inline = ""
	isPlain := !slices.ContainsFunc(r.Params, func(p catalog.Param) bool { return p.Mode != catalog.In || p.Type.Scalar == nil })
	if r.Volatility == expr.Immutable && isPlain && r.Result.Scalar != nil && !r.Set && !r.Definer && len(r.Settings) == 0 {
		r.Inline = program.Returned()
	}
	return nil
}
