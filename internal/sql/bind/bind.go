// Package bind does semantic analysis of expressions. It resolves
// column names, picks operators and functions, adds the casts that are implied,
// and infers the types of quoted literals and parameters.
//
// The rules are those of the chapter "Type Conversion" of PostgreSQL's manual.
// Drivers depend on them exactly, since they encode each parameter as the type
// that the server inferred. Binding never evaluates what may differ between
// executions, so its result can be cached for a given time zone.
package bind

import (
	"cmp"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/expr"
)

const (
	// maxDepth bounds nesting, and so the stack that any pass over a tree needs.
	maxDepth = 4000
	// maxRepeatedNodes bounds the copies that BETWEEN and IN make of their left
	// side, which nesting would multiply without end.
	maxRepeatedNodes = 1 << 20
	// maxParams is the most that the protocol can supply.
	maxParams = 65535

	// nodeBytes is the memory of one node of an expression, with a pointer to it.
	nodeBytes = 128
	// bindWork is what it costs to bind a node, in the units of expr.Meter.
	bindWork = 2000
	// CompareWork is what it costs to tell two expressions apart, in the same units.
	CompareWork = 32
)

var errTooComplex = pgerr.New(pgerr.StatementTooComplex, "stack depth limit exceeded").WithHint("The expression is too complex.")

// A Binder binds the expressions of one statement. The zero value is ready.
type Binder struct {
	elementsOnly *pg.TypeCast // see Elements

	// Params starts as the types that the client declared, with Unknown for any
	// that it left open. It grows and is filled in as parameters are met.
	Params []datum.Type
	// NoParams refuses parameters, where nothing could supply them.
	NoParams bool
	// Zone is the time zone in which literals are read. Nil is UTC.
	Zone *time.Location
	// Now, unless it is zero, is the time at which a literal such as 'now' or 'today' is read. Otherwise that is left to each execution.
	Now time.Time
	// Labels are the versions of enums in which literals are read, if those are not the present ones.
	Labels Labels
	// Styles say how values become text.
	Styles datum.Styles
	// OnLiteral, unless it is nil, is told how each quoted literal has been read, and where in the statement it stands.
	OnLiteral func(location int32, text string, value *expr.Expr)
	// OnSpelling, unless it or OnLiteral is nil, is told what a stored text must have in place of a literal: see spelling.go.
	OnSpelling func(location int32, text, spelling string)
	// KeepsRowTypes says that a text with OnLiteral records the composite types that it names. A view does not, and so may name none.
	KeepsRowTypes bool
	// Functions adds those that need a session, by name. SQL's keywords, such
	// as CURRENT_USER, are looked up in lower case.
	Functions map[string][]*expr.Func
	// Database is the session's, which may qualify a column.
	Database string
	// Enums, unless it is nil, finds an enum by its name, which may be qualified. It returns nil if there is none.
	Enums func(name *pg.RangeVar) *datum.EnumType
	// Routines finds the functions that users have defined. OnRoutine, unless it is nil, is told of each call of one.
	Routines  Routines
	OnRoutine func(*pg.FuncCall, *catalog.Table)
	// OnConversion, unless it is nil, is told of each argument of a routine that lacks its parameter's type.
	OnConversion func(arg *pg.Node, to datum.Type)
	// Meaning, unless it is nil, is told of all that the text's names, labels and rows stand for.
	Meaning *Meaning
	// LoadsDump says that the text may be one that was stored before: see takesAnyRow.
	LoadsDump bool
	// OnTrigramOperator, unless it is nil, is told of each use of an operator of pg_trgm.
	OnTrigramOperator func(*pg.A_Expr)
	// HasStar is set once a * or a whole row has been bound.
	HasStar bool
	// Pins are those of the text that is being bound.
	Pins Pins
	// Procedure is the call that a CALL makes, or nil.
	Procedure *pg.FuncCall
	// Variables, unless it is nil, names all the Params.
	Variables *Variables
	// Version, unless it is 0, is the cluster's. Types and functions that a node of that version lacks are refused.
	Version  wire.Version
	Revision wire.Version // of the catalog: it chooses between a function and its Former ones
	// Meter, unless it is nil, stops a binding that is cancelled. It is charged for
	// what grows faster than the statement's text: stars, repeated subtrees, and
	// literals such as 1e100000.
	Meter *expr.Meter
	// Queries binds what only a query can hold. If it is nil, such things are refused.
	Queries Queries
	// Level is the query that is being bound, or nil outside any.
	Level *Level
	// Columns describes each column that NewColumn has made, by its ID.
	Columns []ColumnInfo
	// SystemRelations has those that the statement has read so far: see MissingColumn.
	SystemRelations []SystemRelation
	// NeedsLiterals is set if the statement could mean something else with literals in place of its
	// parameters. A parameter has one type wherever it is read, and equals no other expression.
	NeedsLiterals bool
	// HasRelative is set if a literal is one that Now applies to.
	HasRelative bool
	// UsedLabels has the enums of the literals.
	UsedLabels Labels

	depth, repeatedNodes int
	setsConfig           bool                      // a statement has called set_config so far
	collated             map[*expr.Expr]string     // the values in a query that have a COLLATE
	records              map[*expr.Expr][]Column   // see FieldsOf
	spelled              map[*expr.Expr]spelledRow // the records that convert to a table's row
	inWholeRow           map[*expr.Expr]bool       // see InWholeRow
	readers              map[string][]recordReader // by name
	inlining             []uint32                  // the routines whose bodies are being bound
}

// A Clause is a place where an expression stands.
type Clause struct {
	Name string // such as "WHERE"
	// These say which kinds of function may be called there: aggregates, window
	// functions, and functions that return sets.
	Aggregates, Windows, Sets bool
}

// Queries is the part of binding that needs to know about whole queries.
type Queries interface {
	// ResultOf returns the ID of the column whose value a scalar subquery has, or whose values an array of one has.
	ResultOf(subquery *expr.Expr) int
	// SubLink binds a subquery, which has one column unless the caller wants a row.
	// For ANY and ALL, left is what its rows are compared with.
	SubLink(n *pg.SubLink, left []*expr.Expr, wantRow bool, s Scope, c Clause) ([]*expr.Expr, error)
	// Call binds a call of a window function or of a function that returns a set.
	// For any other call it returns nil.
	Call(n *pg.FuncCall, s Scope, c Clause) (*expr.Expr, error)
	// Grouping binds a call of GROUPING.
	Grouping(n *pg.GroupingFunc, s Scope, c Clause) (*expr.Expr, error)
	// SetSignatures returns those of the built-in functions that return sets and have the name of a call.
	SetSignatures(*pg.FuncCall) []*expr.Func
	// OnDemand keeps the subqueries in e that have effects from running before a row needs them.
	OnDemand(e *expr.Expr)
	// RoutineSet takes a call in a select list of a routine that returns a set.
	RoutineSet(*RoutineCall) (*expr.Expr, error)
}

// A clauseBinder binds the expressions of one clause.
type clauseBinder struct {
	*Binder
	scope  Scope
	clause Clause
}

// Untyped binds n. A bare literal or parameter is left with the type Unknown.
func (b *Binder) Untyped(n *pg.Node, s Scope, c Clause) (*expr.Expr, error) {
	return clauseBinder{b, s, c}.bind(n)
}

// Expr binds n where any type will do. What is left unknown becomes text.
func (b *Binder) Expr(n *pg.Node, s Scope, c Clause) (*expr.Expr, error) {
	return clauseBinder{b, s, c}.bindKnown(n)
}

// Condition binds n as a boolean. A nil n gives nil.
func (b *Binder) Condition(n *pg.Node, s Scope, c Clause) (*expr.Expr, error) {
	if n == nil {
		return nil, nil
	}
	return b.Typed(n, s, c, boolType)
}

// Typed binds n where the clause needs the type t, as LIMIT does.
func (b *Binder) Typed(n *pg.Node, s Scope, c Clause, t datum.Type) (*expr.Expr, error) {
	return clauseBinder{b, s, c}.bindAs(n, t, c.Name)
}

// Common binds nodes and gives them all one type, as a column of VALUES has.
func (b *Binder) Common(nodes []*pg.Node, s Scope, c Clause) ([]*expr.Expr, error) {
	list, err := clauseBinder{b, s, c}.bindAll(nodes)
	if err != nil {
		return nil, err
	}
	t, err := b.Unify(list, c.Name)
	for i := 0; i < len(list) && IsShifted(t); i++ {
		list[i] = &expr.Expr{Op: expr.Cast, Type: t, Args: []*expr.Expr{list[i]}}
	}
	return list, err
}

// Row binds a row constructor or a subquery, and returns its fields.
func (b *Binder) Row(n *pg.Node, s Scope, c Clause) ([]*expr.Expr, error) {
	return clauseBinder{b, s, c}.row(n)
}

// Assign binds n as the value to store in a column of type t.
func (b *Binder) Assign(n *pg.Node, s Scope, c Clause, column string, t datum.Type) (*expr.Expr, error) {
	e, err := b.Untyped(n, s, c)
	if err != nil {
		return nil, err
	}
	e, err = b.AssignExpr(e, column, t)
	return e, atNode(err, n)
}

// AssignExpr converts e for storing in a column of type t.
func (b *Binder) AssignExpr(e *expr.Expr, column string, t datum.Type) (*expr.Expr, error) {
	e = b.refresh(e)
	if expr.CoercionOf(e.Type, t) > expr.Assignment {
		return nil, pgerr.New(pgerr.DatatypeMismatch, `column "%s" is of type %s but expression is of type %s`,
			column, t.Base(), e.Type.Base()).WithHint("You will need to rewrite or cast the expression.")
	}
	if IsShifted(e.Type) && t.Array {
		return nil, ErrShifted
	}
	return b.coerce(e, t, expr.Assignment)
}

// Finish checks, once the whole statement is bound, that every parameter has a type.
func (b *Binder) Finish() error {
	for i, t := range b.Params {
		if t.Is(datum.Unknown) {
			return pgerr.New(pgerr.IndeterminateDatatype, "could not determine data type of parameter $%d", i+1)
		}
	}
	return nil
}

// At returns err with the position of a location in the parser's tree, unless
// it has one already. Positions count bytes from 1.
func At(err error, location int32) error {
	e, ok := err.(*pgerr.Error)
	if !ok || e.Position != 0 || location < 0 {
		return err
	}
	placed := *e
	placed.Position = location + 1
	return &placed
}

// atNode places err at a node of any kind.
func atNode(err error, n *pg.Node) error {
	if err == nil {
		return nil
	}
	if located, ok := contents(n).(interface{ GetLocation() int32 }); ok {
		return At(err, located.GetLocation())
	}
	return err
}

// contents returns the message that a node wraps, or nil.
func contents(n *pg.Node) proto.Message {
	m := n.ProtoReflect()
	if field := m.WhichOneof(m.Descriptor().Oneofs().Get(0)); field != nil {
		return m.Get(field).Message().Interface()
	}
	return nil
}

func (s clauseBinder) bind(n *pg.Node) (*expr.Expr, error) {
	if s.depth >= maxDepth {
		return nil, errTooComplex
	}
	if err := s.Meter.Step(bindWork); err != nil {
		return nil, err
	}
	s.depth++
	e, err := s.dispatch(n)
	s.depth--
	if err == nil {
		err = cmp.Or(s.checkVersion(e.Type, e.Func), checkBeginAlike(e))
	}
	if err != nil {
		return nil, atNode(err, n)
	}
	return e, nil
}

// checkVersion refuses a type, or a function that may be nil, which some node could not evaluate.
func (b *Binder) checkVersion(t datum.Type, f *expr.Func) error {
	const format = "%s cannot be used until every node has been upgraded"
	switch {
	case b.Version == 0:
	case t.Since() > b.Version:
		return pgerr.New(pgerr.NotInPrerequisiteState, format, "the type "+t.String()).AsOurLimit()
	case f != nil && f.Since > b.Version:
		return pgerr.New(pgerr.NotInPrerequisiteState, format, f.Name).AsOurLimit()
	}
	return nil
}

// CheckUpgraded refuses syntax that a node of format 6 could not bind, since a view or a routine may keep it.
func (b *Binder) CheckUpgraded(construct string) error {
	return b.checkVersion(textType, &expr.Func{Name: construct, Since: wire.V7})
}

func (s clauseBinder) dispatch(n *pg.Node) (*expr.Expr, error) {
	switch node := n.GetNode().(type) {
	case *pg.Node_AConst:
		return s.constant(node.AConst)
	case *pg.Node_ParamRef:
		return s.param(int(node.ParamRef.Number))
	case *pg.Node_ColumnRef:
		return s.columnOrVariable(node.ColumnRef)
	case *pg.Node_TypeCast:
		return s.cast(node.TypeCast)
	case *pg.Node_AExpr:
		return s.operator(node.AExpr)
	case *pg.Node_BoolExpr:
		return s.logic(node.BoolExpr)
	case *pg.Node_NullTest:
		return s.nullTest(node.NullTest)
	case *pg.Node_BooleanTest:
		return s.booleanTest(node.BooleanTest)
	case *pg.Node_CaseExpr:
		s.clause = s.clause.withoutSets("CASE")
		return s.cases(node.CaseExpr)
	case *pg.Node_SubLink:
		fields, err := s.subLink(node.SubLink, false)
		if err != nil {
			return nil, err
		}
		return fields[0], nil
	case *pg.Node_CoalesceExpr:
		s.clause = s.clause.withoutSets("COALESCE")
		return s.ofOneType(expr.Expr{Op: expr.Coalesce}, "COALESCE", node.CoalesceExpr.Args)
	case *pg.Node_MinMaxExpr:
		name := extremeName(node.MinMaxExpr)
		return s.ofOneType(*expr.NewCall(expr.Builtins(name)[0]), strings.ToUpper(name), node.MinMaxExpr.Args)
	case *pg.Node_AArrayExpr:
		return s.array(node.AArrayExpr, datum.Type{})
	case *pg.Node_AIndirection:
		return s.subscript(node.AIndirection)
	case *pg.Node_FuncCall:
		return s.call(node.FuncCall)
	case *pg.Node_SqlvalueFunction:
		return s.keywordCall(node.SqlvalueFunction)
	case *pg.Node_CollateClause:
		return s.collate(node.CollateClause)
	case *pg.Node_RowExpr:
		if s.Variables != nil && len(node.RowExpr.Args) > 0 { // a routine may return it, or assign it
			return s.recordOr(n)
		}
	case *pg.Node_GroupingFunc:
		if s.Queries != nil {
			return s.Queries.Grouping(node.GroupingFunc, s.scope, s.clause)
		}
	case *pg.Node_SetToDefault:
		return nil, pgerr.New(pgerr.SyntaxError, "DEFAULT is not allowed in this context")
	}
	return nil, unsupportedNode(n)
}

// withoutSets returns the clause inside a construct that may skip its arguments.
func (c Clause) withoutSets(construct string) Clause {
	if c.Sets {
		c.Name, c.Sets = construct, false
	}
	return c
}

func (s clauseBinder) subLink(n *pg.SubLink, wantRow bool) (_ []*expr.Expr, err error) {
	if s.Queries == nil {
		return nil, pgerr.New(pgerr.FeatureNotSupported, "cannot use subquery in %s", s.clause.Name)
	}
	var left tuple
	if n.Testexpr != nil {
		if left, err = s.tuple(n.Testexpr); err != nil {
			return nil, err
		}
	}
	return s.Queries.SubLink(n, left, wantRow, s.scope, s.clause)
}

func (s clauseBinder) bindAll(nodes []*pg.Node) ([]*expr.Expr, error) {
	list := make([]*expr.Expr, len(nodes))
	for i, n := range nodes {
		var err error
		if list[i], err = s.bind(n); err != nil {
			return nil, err
		}
	}
	return list, nil
}

func (s clauseBinder) bindKnown(n *pg.Node) (*expr.Expr, error) {
	e, err := s.bind(n)
	if err != nil || !e.Type.Is(datum.Unknown) {
		return e, err
	}
	return s.coerce(e, textType, expr.Implicit)
}

// bindAs binds the argument of a construct that needs the type t.
func (s clauseBinder) bindAs(n *pg.Node, t datum.Type, construct string) (*expr.Expr, error) {
	e, err := s.bind(n)
	if err != nil {
		return nil, err
	}
	if expr.CoercionOf(e.Type, t) > expr.Assignment {
		return nil, atNode(pgerr.New(pgerr.DatatypeMismatch, "argument of %s must be type %s, not type %s", construct, t, e.Type.Base()), n)
	}
	return s.coerce(e, t, expr.Assignment)
}

// repeat accounts for one more use of some subtrees.
func (b *Binder) repeat(subtrees []*expr.Expr) error {
	before := b.repeatedNodes
	for _, e := range subtrees {
		e.Walk(func(*expr.Expr) bool {
			b.repeatedNodes++
			return true
		})
	}
	if b.repeatedNodes > maxRepeatedNodes {
		return errTooComplex
	}
	// A repeated subtree is shared, until folding rebuilds each use of it above its leaves.
	return b.Meter.Reserve(max(b.repeatedNodes-before-len(subtrees), 0) * nodeBytes / 2)
}

// literal reads the text of a constant.
func (b *Binder) literal(t datum.Type, text string) (*expr.Expr, error) {
	b.UsedLabels = b.UsedLabels.with(t)
	zone := b.Zone
	if b.Pins.isStored { // a text that was written with the day first has been spelled out
		zone = datetime.WithOrder(zone, false)
	}
	d, err := datum.ParseTextAt(b.Labels.of(t), text, zone, b.Now)
	if t.Enum != nil {
		b.Meaning.Add(Referent{Object: catalog.TableID(t.Enum.ID), Name: d.Text()})
	}
	if err == nil {
		err = b.Meter.Step(d.Work())
	}
	if err == nil {
		err = b.Meter.Reserve(max(len(d.Text())-len(text), 0))
	}
	return expr.NewConst(d, t), err
}

// SystemName returns the key under which a built-in or system object is looked up: its name, after
// its schema unless that is the one that is always searched. The binder, the planner and the check
// of privileges all use it, so they cannot disagree about what a spelling means.
func SystemName(schema, name string) string {
	if strings.Contains(name, ".") { // "a.b" in quotes is not b in the schema a
		name = expr.QuoteIdentifier(name)
	}
	if schema == "" || schema == "pg_catalog" || schema == "public" && (trigramNames.MatchString(name) || expr.ExtensionFunctions[name] != "") {
		return name
	}
	return schema + "." + name
}

// BuiltinName is SystemName for the dotted name of a function, an operator, a type or a collation.
func BuiltinName(parts []*pg.Node) string {
	var schema string
	if len(parts) > 1 {
		schema = parts[len(parts)-2].GetString_().GetSval()
	}
	return SystemName(schema, parts[len(parts)-1].GetString_().GetSval())
}
