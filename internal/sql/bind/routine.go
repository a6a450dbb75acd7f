package bind

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Routines is how a binder finds the functions that users have defined. The zero value finds none.
type Routines struct {
	HasRelation func(*pg.RangeVar) bool
	Schema      *catalog.Schema
	Find        func(name *pg.RangeVar) []*catalog.Table
	Object      func(name *pg.RangeVar) *catalog.Table
	Path        catalog.Path
	// ImpliedExtensions offers the names of every extension, whether or not the database has it.
	ImpliedExtensions bool
}

// Pins hold the calls in a stored text to the routines that they meant when it was made. The zero value holds none.
type Pins struct {
	isStored bool
	routines []catalog.TableID
	marks    string // of a body that is a string: see MarkedBody
}

// PinTo returns the Pins of a text that uses some objects. It has qualified its calls of those, so any other is of a built-in function.
func PinTo(uses []catalog.TableID) Pins { return Pins{isStored: true, routines: uses} }

// IsStored reports whether the text's names were looked up when it was stored.
func (p Pins) IsStored() bool { return p.isStored }

// BodyPins returns those of a routine's body.
func BodyPins(r *catalog.Routine) Pins {
	pins := Pins{isStored: r.Bound, routines: r.BodyUses}
	if rest, isMarked := strings.CutPrefix(r.Body, marksPrefix); isMarked {
		pins.marks, _, _ = strings.Cut(rest, "\n")
	}
	return pins
}

const marksPrefix = "-- ledgerline: calls "

// MarkedBody returns a routine's body as a string that calls the same routines. A cast cannot single out one that
// is polymorphic. So if a RETURN body has such a call, a comment lists its routines, which then hide their overloads.
func MarkedBody(schema *catalog.Schema, r *catalog.Routine) string {
	marks, isNeeded := "", false
	for _, id := range r.BodyUses {
		if t := schema.ObjectByID(id); t != nil && t.Routine != nil {
			marks += schema.Mark(t)
			isNeeded = isNeeded || slices.ContainsFunc(t.Routine.Inputs(), func(p catalog.Param) bool { return p.Type.Pseudo != "" })
		}
	}
	if !isNeeded {
		return r.Body
	}
	return marksPrefix + marks + "\n" + r.Body
}

// RowType returns the composite type, the table or the view that a name stands for, or nil.
func (r Routines) RowType(n *pg.TypeName) *catalog.Table {
	if r.Object == nil {
		return nil
	} else if t := r.Object(RelationName(n.Names)); t != nil && len(t.Columns) > 0 {
		return t
	}
	return nil
}

// namesRelation reports whether a type has the name of any relation. PostgreSQL reads a sequence's columns through it.
func (r Routines) namesRelation(n *pg.TypeName) bool {
	return r.HasRelation != nil && r.HasRelation(RelationName(n.Names))
}

// The stored clauses in which a call of any routine can be bound.
const (
	InDefault    = "DEFAULT expressions" // only a statement's gateway evaluates it
	InConversion = "transform expressions"
)

// A RoutineCall is a call that has been resolved.
type RoutineCall struct {
	expr.RoutineCall
	Routine *catalog.Routine
	Values  []*expr.Expr // of all its inputs, in their order
	Place   int32        // in the statement's text
	spelled string       // its name, as a stored call prints it
}

// Overloads returns the routines that a call may mean.
func (b *Binder) Overloads(n *pg.FuncCall) []*catalog.Table {
	if b.Routines.Find == nil || n == nil || n.Over != nil {
		return nil
	}
	if !b.Pins.isStored {
		found := b.Routines.Find(RelationName(n.Funcname))
		isUnmarked := func(t *catalog.Table) bool { return !strings.Contains(b.Pins.marks, b.Routines.Schema.Mark(t)) }
		if b.Pins.marks != "" {
			if marked := slices.DeleteFunc(slices.Clone(found), isUnmarked); len(marked) > 0 {
				return marked
			}
		}
		return found
	} else if len(n.Funcname) == 1 {
		return nil
	}
	return slices.DeleteFunc(b.Routines.Find(RelationName(n.Funcname)), func(t *catalog.Table) bool { return !slices.Contains(b.Pins.routines, t.ID) })
}

// A candidate is an overload that can take a call's arguments.
type candidate struct {
	object *catalog.Table
	params []catalog.Param
	places []int // for each argument, its parameter
	packs  bool  // the last arguments are the elements of a variadic parameter
}

// match places a call's arguments, by position and by name. It returns nil if they do not fit.
func (b *Binder) match(n *pg.FuncCall, t *catalog.Table) (*expr.Func, candidate) {
	c := candidate{object: t, params: t.Routine.Params}
	if !t.Routine.Procedure {
		c.params = t.Routine.Inputs()
	}
	f, last := &expr.Func{Name: t.Routine.Name}, len(c.params)-1
	c.packs = last >= 0 && c.params[last].Mode == catalog.Variadic && !n.FuncVariadic
	for place, arg := range n.Args {
		if named := arg.GetNamedArgExpr(); named != nil {
			place = slices.IndexFunc(c.params, func(p catalog.Param) bool { return p.Name == named.Name })
			if place < 0 || slices.Contains(c.places, place) || c.packs && place == last {
				return nil, c
			}
		} else if place > last && !c.packs {
			return nil, c
		}
		place = min(place, last)
		declared := b.declaredType(c.params[place].Type)
		if c.packs && place == last {
			declared = declared.Elem()
		}
		c.places, f.Args = append(c.places, place), append(f.Args, declared)
	}
	for place, p := range c.params {
		if p.Default == nil && !slices.Contains(c.places, place) {
			return nil, c
		}
	}
	return f, c
}

// ResolveRoutine binds a call for which there are Overloads. If one of others fits it as well, it returns only the arguments.
func (b *Binder) ResolveRoutine(n *pg.FuncCall, others []*expr.Func, scope Scope, clause Clause) (_ *RoutineCall, args []*expr.Expr, err error) {
	s, name := clauseBinder{b, scope, clause}, BuiltinName(n.Funcname)
	args = make([]*expr.Expr, len(n.Args))
	for i, arg := range n.Args {
		if named := arg.GetNamedArgExpr(); named != nil {
			arg, others = named.Arg, nil
		} else if i > 0 && n.Args[i-1].GetNamedArgExpr() != nil {
			return nil, nil, errPositionalAfterNamed
		}
		if args[i], err = s.recordOr(arg); err != nil {
			return nil, nil, err
		}
	}
	signatures, candidates := slices.Clone(others), map[*expr.Func]candidate{}
	for _, t := range b.Overloads(n) {
		f, c := b.match(n, t)
		isTwin := func(other *expr.Func) bool { return slices.Contains(others, other) && slices.Equal(other.Args, f.Args) }
		hides := func(earlier *expr.Func) bool { // on search_path
			return candidates[earlier].object != nil && candidates[earlier].object.Namespace != t.Namespace && slices.Equal(earlier.Args, f.Args)
		}
		if f != nil && !slices.ContainsFunc(signatures, hides) && (!slices.ContainsFunc(others, isTwin) || b.hidesExtension(t)) {
			signatures, candidates[f] = append(slices.DeleteFunc(signatures, isTwin), f), c
		}
	}
	for i := range args {
		args[i] = b.refresh(args[i])
	}
	best := b.resolveWithRows(signatures, args)
	if len(best) != 1 || hasTwin(signatures, best[0]) {
		if len(best) > 0 || n == b.Procedure {
			return nil, nil, undefinedCall(name, b.sqlTypes(args), len(best) > 0)
		}
		return nil, nil, b.unresolved(name, b.sqlTypes(args), false)
	}
	c, isRoutine := candidates[best[0]]
	switch {
	case !isRoutine:
		return nil, args, nil
	case n.AggStar || n.AggDistinct || n.AggFilter != nil || n.AggOrder != nil:
		return nil, nil, pgerr.New(pgerr.WrongObjectType, "%s is not an aggregate function", name)
	case c.object.Routine.Procedure && n != b.Procedure:
		return nil, nil, pgerr.New(pgerr.WrongObjectType, "%s is a procedure", name).WithHint("To call a procedure, use CALL.")
	case !c.object.Routine.Procedure && n == b.Procedure:
		return nil, nil, pgerr.New(pgerr.WrongObjectType, "%s is not a procedure", name).WithHint("To call a function, use SELECT.")
	case c.object.Routine.Result.Pseudo == catalog.TriggerType:
		return nil, nil, pgerr.New(pgerr.FeatureNotSupported, "trigger functions can only be called as triggers")
	}
	for i, place := range c.places {
		if err := b.RefuseRecords("a parameter that has no composite type", args[i]); err != nil && c.params[place].Type.Row+c.params[place].Type.Rows == 0 {
			return nil, nil, err
		}
		if to := best[0].Args[i]; b.OnConversion != nil && c.params[place].Type.Scalar != nil && to != args[i].Type.Base() {
			b.OnConversion(cmp.Or(n.Args[i].GetNamedArgExpr().GetArg(), n.Args[i]), to)
		}
	}
	b.Meaning.Add(Referent{Object: c.object.ID})
	if b.OnRoutine != nil {
		b.OnRoutine(n, c.object)
	}
	call, err := b.complete(c, best[0], args, n.Location)
	if err == nil && !call.Routine.Bound { // a RETURN body keeps the collation that it was made with
		call.Collation, err = s.collationOfCall(n, args)
	}
	return call, nil, err
}

// collationOfCall returns the one that a routine gets from its arguments.
func (s clauseBinder) collationOfCall(n *pg.FuncCall, args []*expr.Expr) (string, error) {
	ofLeaf := s.collationOfLeaf
	if s.Queries == nil {
		ofLeaf = s.scope.collationOfSlot
	}
	var written, inherited string
	for i, arg := range n.Args {
		if s.FieldsOf(args[i]) == nil {
			written = cmp.Or(written, writtenCollation(cmp.Or(arg.GetNamedArgExpr().GetArg(), arg)))
			inherited = cmp.Or(inherited, s.collationOf(args[i:i+1], ofLeaf))
		}
	}
	switch {
	case written == "":
		return inherited, nil
	case s.Queries == nil && s.Functions == nil && s.inlining == nil && (written == "default") != (inherited == ""): // the definition would be printed without it
		return "", pgerr.Unsupported("COLLATE in an argument of a user-defined function in %s", s.clause.Name)
	case written == "default":
		return "", nil
	}
	return "C", nil
}

// Rivals returns the built-in scalar functions with which the routines of a name compete.
func (b *Binder) Rivals(name string) []*expr.Func {
	if takesSequence(name) || b.yieldsToRoutines(name) { // MeansRoutine has ruled out the former
		return nil
	}
	return slices.Concat(b.Functions[name], expr.Builtins(name))
}

// MeansRoutine reports whether a call is left to ResolveRoutine. That knows of no built-in aggregates and sets, nor of
// arguments that are a sequence or a row as JSON. So for the names of such functions, the arguments are bound on trial.
func (b *Binder) MeansRoutine(n *pg.FuncCall, scope Scope, clause Clause) (bool, error) {
	overloads := b.Overloads(n)
	if len(overloads) == 0 {
		return false, nil
	}
	name := BuiltinName(n.Funcname)
	others, convertsArguments := expr.AggregateSignatures(name), takesSequence(name) || slices.Contains(rowsAsJSON, name)
	switch {
	case others != nil:
	case convertsArguments && !slices.ContainsFunc(overloads, func(t *catalog.Table) bool { f, _ := b.match(n, t); return f != nil }):
		return false, nil
	case takesSequence(name):
		others = sequenceSignatures[name]
	case convertsArguments:
		others = b.Rivals(name)
	case b.Queries != nil:
		others = b.Queries.SetSignatures(n)
	}
	if others == nil && !convertsArguments {
		return true, nil
	}
	call, _, err := b.ResolveRoutine(n, others, scope, clause)
	// The built-in one takes more, such as a whole row where the routine wants text.
	if call == nil && pgerr.Is(err, pgerr.FeatureNotSupported) || convertsArguments && pgerr.Is(err, pgerr.UndefinedFunction) {
		return false, nil
	}
	return call != nil, err
}

// complete converts the arguments, puts them in order, and adds the defaults.
func (b *Binder) complete(c candidate, f *expr.Func, args []*expr.Expr, location int32) (_ *RoutineCall, err error) {
	element, _ := elementType(f, typesOf(args))
	typeOf := func(t catalog.RoutineType) datum.Type {
		return instantiate(b.Routines.Schema.ValueType(t), element, datum.Type{})
	}
	r := c.object.Routine
	call := &RoutineCall{RoutineCall: expr.RoutineCall{ID: uint32(c.object.ID)}, Routine: r, Place: location, spelled: b.Routines.Schema.Spelled(c.object.Sibling(r.Name))}
	for place, p := range c.params {
		var value *expr.Expr
		switch t, at := typeOf(p.Type), slices.Index(c.places, place); {
		case at < 0:
			value, err = b.DefaultOf(p)
		case p.Type.Row != 0:
			value, err = b.toRow(args[at], p.Type.Row, expr.Implicit)
		case c.packs && p.Mode == catalog.Variadic:
			value, err = &expr.Expr{Op: expr.Array, Type: t, Args: args[at:]}, b.coerceAll(args[at:], t.Elem(), expr.Implicit)
		case IsShifted(args[at].Type) && t.Kind != datum.Text:
			err = ErrShifted
		default:
			value, err = b.coerce(args[at], t, expr.Implicit)
		}
		if err != nil {
			return nil, err
		}
		if p.IsInput() {
			t := typeOf(p.Type)
			if IsShifted(value.Type) {
				t = value.Type
			}
			call.Values, call.Args = append(call.Values, value), append(call.Args, t)
		}
	}
	switch outputs := r.Outputs(); {
	case r.Result.Row != 0:
		call.IsRow = true
		call.Columns, err = RowFields(b.Routines.Schema, r.Result.Row)
	case r.Result.Pseudo == catalog.RecordType:
		call.IsRow = true
		for i, p := range outputs {
			call.Columns = append(call.Columns, expr.Field{Name: cmp.Or(p.Name, "column"+strconv.Itoa(i+1)), Type: typeOf(p.Type)})
			if p.Type.Row != 0 && err == nil {
				call.Columns[i].Fields, err = RowFields(b.Routines.Schema, p.Type.Row)
			}
		}
	case len(outputs) == 1:
		call.Columns = []expr.Field{{Name: cmp.Or(outputs[0].Name, r.Name), Type: typeOf(r.Result)}}
	default:
		call.Columns = []expr.Field{{Name: r.Name, Type: typeOf(r.Result)}}
	}
	return call, err
}

// RowFields returns those of a row of a table or a view.
func RowFields(schema *catalog.Schema, id catalog.TableID) ([]expr.Field, error) {
	t := schema.ObjectByID(id)
	if t == nil {
		return nil, pgerr.New(pgerr.UndefinedObject, "the type of a function's rows no longer exists")
	}
	if fields := FieldsOfTable(t); len(fields) > 0 {
		return fields, nil
	}
	return nil, nil
}

// FieldsOfTable is RowFields for a definition.
func FieldsOfTable(t *catalog.Table) []expr.Field {
	fields := make([]expr.Field, 0, len(t.Columns))
	for slot := range t.Columns {
		if column := &t.Columns[slot]; !column.Hidden {
			origin := expr.Origin{Table: uint32(t.ID), Slot: slot}
			fields = append(fields, expr.Field{Name: column.Name, Type: column.Type, Collation: column.Collation, Origin: origin})
		}
	}
	return fields
}

// parseStored charges for the tree, since a short statement can lead to many.
func (b *Binder) parseStored(text string) (*pg.Node, error) {
	if err := cmp.Or(b.Meter.Step(len(text)*bindWork), b.Meter.Reserve(len(text)*nodeBytes/2)); err != nil {
		return nil, err
	}
	return syntax.ParseStored(text)
}

// DefaultOf binds the default of a parameter.
func (b *Binder) DefaultOf(p catalog.Param) (*expr.Expr, error) {
	n, err := b.parseStored(p.Default.Text)
	if err != nil {
		return nil, err
	}
	defer b.EnterStored(p.Default.Uses)()
	return b.AssignParam(n, p, Clause{Name: "the default of a parameter"})
}

// AssignParam binds n as the default of a parameter.
func (b *Binder) AssignParam(n *pg.Node, p catalog.Param, c Clause) (*expr.Expr, error) {
	if p.Type.Row == 0 {
		return b.Assign(n, nil, c, p.Name, b.Routines.Schema.ValueType(p.Type))
	}
	e, err := clauseBinder{b, nil, c}.recordOr(n)
	if err != nil {
		return nil, err
	}
	return b.toRow(e, p.Type.Row, expr.Assignment)
}

// routineCall binds a call in an expression, for which there are Overloads.
func (s clauseBinder) routineCall(name string, n *pg.FuncCall) (*expr.Expr, error) {
	call, args, err := s.ResolveRoutine(n, s.Rivals(name), s.scope, s.clause)
	switch {
	case err != nil:
		return nil, err
	case call == nil:
		return s.builtinCall(name, n, args)
	case call.Routine.Set && s.Queries != nil && s.clause.Sets:
		return s.Queries.RoutineSet(call)
	case call.Routine.Set:
		return nil, pgerr.New(pgerr.FeatureNotSupported, "set-returning functions are not allowed in %s", s.clause.Name)
	case call.Columns == nil:
		return nil, ErrUnknownRecord
	}
	r, result := call.Routine, call.Columns[0].Type
	isStored := s.Functions == nil
	canStore := isStored && !call.IsRow && !slices.ContainsFunc(r.Params, func(p catalog.Param) bool { return p.Type.Row != 0 || p.Mode == catalog.Variadic })
	if canStore && s.clause.Name == InDefault {
		return expr.NewStoredCall(call.ID, call.spelled, result, call.Values), nil
	}
	if body, err := s.inline(call); body != nil || err != nil {
		return body, err
	} else if canStore && s.clause.Name == InConversion {
		return expr.NewStoredCall(call.ID, call.spelled, result, call.Values), nil
	} else if isStored {
		return nil, pgerr.Unsupported("the function %s in %s", name, s.clause.Name).
			WithDetail("A user-defined function can stand there only if it is IMMUTABLE, and just returns one immutable expression of its arguments.")
	}
	// Even an immutable one needs a session, which planning lacks.
	f := &expr.Func{Name: expr.UserFunction, Label: r.Name, Routine: call.ID, Collation: call.Collation, Args: call.Args, Result: result, Volatility: max(r.Volatility, expr.Stable), TakesNulls: !r.Strict}
	resolved := call.RoutineCall
	f.Eval = func(env *expr.Env, args expr.Args) (datum.Datum, error) { return resolved.Value(env, &args, 0) }
	if !call.IsRow {
		return expr.NewCall(f, call.Values...), nil
	}
	f.Result = textType
	return s.withFields(expr.NewCall(f, call.Values...), call.Columns), nil
}

// ErrUnknownRecord refuses a call of a function that returns record, unless the query says what the columns are.
var ErrUnknownRecord = pgerr.New(pgerr.SyntaxError, `a column definition list is required for functions returning "record", and allowed only for them`)

// ColumnsOf describes the fields of a record.
func ColumnsOf(fields []expr.Field) (columns []Column) {
	for _, field := range fields {
		columns = append(columns, columnOf(field))
	}
	return columns
}

func columnOf(field expr.Field) Column {
	return Column{Name: field.Name, Type: field.Type, Collation: field.Collation, Origin: field.Origin}
}

// maxInlined bounds the size of an inlined call, which nesting would multiply without end.
const maxInlined = 16 << 10

// Callees returns the routines that a copy of a function's body would call.
func (b *Binder) Callees(t *catalog.Table) (called []catalog.TableID, _ error) {
	typeOf := b.Routines.Schema.ValueType
	call := &RoutineCall{RoutineCall: expr.RoutineCall{ID: uint32(t.ID), Columns: []expr.Field{{Type: typeOf(t.Routine.Result)}}}, Routine: t.Routine}
	for _, p := range t.Routine.Inputs() {
		call.Args, call.Values = append(call.Args, typeOf(p.Type)), append(call.Values, expr.NewColumn(0, typeOf(p.Type)))
	}
	defer func(own func(*pg.FuncCall, *catalog.Table)) { b.OnRoutine = own }(b.OnRoutine)
	b.OnRoutine = func(_ *pg.FuncCall, callee *catalog.Table) { called = append(called, callee.ID) }
	_, err := b.inline(call)
	return called, err
}

// inline puts a copy of a function's body in place of its call, if that is immutable by the rules for built-in functions,
// whatever the function claims. Otherwise it returns nil.
func (b *Binder) inline(call *RoutineCall) (*expr.Expr, error) {
	r := call.Routine
	cannotRepeat := func(e *expr.Expr) bool {
		return e.Size() > maxInlined || IsShifted(e.Type) || e.Volatility() == expr.Volatile || e.Contains(func(part *expr.Expr) bool { return part.Op == expr.Subquery })
	}
	if r.Inline == "" || slices.Contains(b.inlining, call.ID) || slices.ContainsFunc(call.Values, cannotRepeat) {
		return nil, nil
	}
	variables := new(Variables)
	for i, p := range r.Inputs() {
		for _, name := range []string{p.Name, "$" + strconv.Itoa(i+1)} {
			variables.List = append(variables.List, Variable{Label: r.Name, Name: name, Type: call.Args[i], Collation: call.Collation})
		}
	}
	inner := Binder{
		Params: variables.Types(), Variables: variables, Zone: b.Zone, Enums: b.Enums, Routines: b.Routines, OnRoutine: b.OnRoutine, Pins: BodyPins(r),
		Version: b.Version, Revision: b.Revision, Meter: b.Meter, depth: b.depth, inlining: append(slices.Clip(b.inlining), call.ID),
	}
	var body *expr.Expr
	n, err := b.parseStored(r.Inline)
	if err == nil {
		body, err = inner.Assign(n, nil, Clause{}, r.Name, call.Columns[0].Type)
	}
	if err != nil && !expr.Interrupted(err) && !pgerr.Is(err, pgerr.StatementTooComplex) {
		return nil, nil // if the body is wrong, a call will say so
	} else if err != nil {
		return nil, err
	}
	size := body.Size()
	with := func(value func(param *expr.Expr) *expr.Expr) *expr.Expr {
		return body.Rewrite(func(e *expr.Expr) *expr.Expr {
			if e.Op != expr.Param {
				return nil
			}
			size += value(e).Size()
			return value(e)
		})
	}
	if with(func(param *expr.Expr) *expr.Expr { return expr.NewColumn(0, param.Type) }).Volatility() != expr.Immutable {
		return nil, nil
	}
	body = with(func(param *expr.Expr) *expr.Expr { return call.Values[param.Index/2] })
	var nulls []*expr.Expr
	for _, value := range call.Values {
		nulls = append(nulls, expr.NewIsNull(value))
	}
	if r.Strict && len(nulls) > 0 {
		body = nullIf(expr.NewOr(nulls...), body)
	}
	if size > maxInlined {
		return nil, nil
	}
	e := expr.NewInlinedCall(call.ID, r.Edition(), call.spelled, body, call.Values)
	e.Type = call.Columns[0].Type
	return e, b.repeat([]*expr.Expr{body})
}
