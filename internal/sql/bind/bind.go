// Package bind turns the parser's expressions into typed ones: it resolves
// column names, picks operators and functions, adds the casts that are implied,
// and infers the types of quoted literals and parameters.
//
// The rules are those of the chapter "Type Conversion" of PostgreSQL's manual.
// Drivers depend on them exactly, since they encode each parameter as the type
// that the server inferred. Binding never evaluates what may differ between
// executions, so its result can be cached for a given time zone.
package bind

import (
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
)

const (
	// maxDepth bounds nesting, and so the stack that any pass over a tree needs.
	maxDepth = 4000
	// maxRepeatedNodes bounds the copies that BETWEEN and IN make of their left
	// side, which nesting would multiply without end.
	maxRepeatedNodes = 1 << 20
	// maxParams is the most that the protocol can supply.
	maxParams = 65535
)

var errTooComplex = pgerr.New(pgerr.StatementTooComplex, "stack depth limit exceeded").WithHint("The expression is too complex.")

// A Binder binds the expressions of one statement. The zero value is ready.
type Binder struct {
	// Params starts as the types that the client declared, with Unknown for any
	// that it left open. It grows and is filled in as parameters are met.
	Params []datum.Type
	// NoParams refuses parameters, where nothing could supply them.
	NoParams bool
	// Zone is the time zone in which literals are read. Nil is UTC.
	Zone *time.Location
	// Functions adds those that need a session, by name. SQL's keywords, such
	// as CURRENT_USER, are looked up in lower case.
	Functions map[string][]*expr.Func
	// Subquery binds a subquery. If it is nil, they are refused.
	Subquery func(*pg.SubLink, Scope) (*expr.Expr, error)
	// Aggregates collects the distinct aggregate calls. See Grouped.
	Aggregates []expr.Aggregate

	depth, repeatedNodes int
}

// A Clause is a place where an expression stands.
type Clause struct {
	Name       string // such as "WHERE"
	Aggregates bool   // whether they are allowed
}

// A site is a Binder at work in one clause.
type site struct {
	*Binder
	scope  Scope
	clause Clause
}

// Untyped binds n. A bare literal or parameter is left with the type Unknown.
func (b *Binder) Untyped(n *pg.Node, s Scope, c Clause) (*expr.Expr, error) {
	return site{b, s, c}.bind(n)
}

// Expr binds n where any type will do. What is left unknown becomes text.
func (b *Binder) Expr(n *pg.Node, s Scope, c Clause) (*expr.Expr, error) {
	return site{b, s, c}.bindKnown(n)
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
	return site{b, s, c}.bindAs(n, t, c.Name)
}

// Common binds nodes and gives them all one type, as a column of VALUES has.
func (b *Binder) Common(nodes []*pg.Node, s Scope, c Clause) ([]*expr.Expr, error) {
	list, err := site{b, s, c}.bindAll(nodes)
	if err == nil {
		_, err = b.unify(list, c.Name)
	}
	return list, err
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
	if e = b.refresh(e); expr.CoercionOf(e.Type, t) > expr.Assignment {
		return nil, pgerr.New(pgerr.DatatypeMismatch, `column "%s" is of type %s but expression is of type %s`,
			column, t.Base(), e.Type.Base()).WithHint("You will need to rewrite or cast the expression.")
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

func (s site) bind(n *pg.Node) (*expr.Expr, error) {
	if s.depth >= maxDepth {
		return nil, errTooComplex
	}
	s.depth++
	e, err := s.dispatch(n)
	s.depth--
	if err != nil {
		return nil, atNode(err, n)
	}
	return e, nil
}

func (s site) dispatch(n *pg.Node) (*expr.Expr, error) {
	switch node := n.GetNode().(type) {
	case *pg.Node_AConst:
		return constant(node.AConst)
	case *pg.Node_ParamRef:
		return s.param(int(node.ParamRef.Number))
	case *pg.Node_ColumnRef:
		return s.scope.column(node.ColumnRef)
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
		return s.cases(node.CaseExpr)
	case *pg.Node_CoalesceExpr:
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
	case *pg.Node_SubLink:
		if s.Subquery != nil {
			return s.Subquery(node.SubLink, s.scope)
		}
	case *pg.Node_SetToDefault:
		return nil, pgerr.New(pgerr.SyntaxError, "DEFAULT is not allowed in this context")
	}
	return nil, unsupportedNode(n)
}

func (s site) bindAll(nodes []*pg.Node) ([]*expr.Expr, error) {
	list := make([]*expr.Expr, len(nodes))
	for i, n := range nodes {
		var err error
		if list[i], err = s.bind(n); err != nil {
			return nil, err
		}
	}
	return list, nil
}

func (s site) bindKnown(n *pg.Node) (*expr.Expr, error) {
	e, err := s.bind(n)
	if err != nil || !e.Type.Is(datum.Unknown) {
		return e, err
	}
	return s.coerce(e, textType, expr.Implicit)
}

// bindAs binds the argument of a construct that needs the type t.
func (s site) bindAs(n *pg.Node, t datum.Type, construct string) (*expr.Expr, error) {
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
	for _, e := range subtrees {
		e.Walk(func(*expr.Expr) bool {
			b.repeatedNodes++
			return true
		})
	}
	if b.repeatedNodes > maxRepeatedNodes {
		return errTooComplex
	}
	return nil
}

// builtinName joins a qualified name, less the schema that is always searched.
func builtinName(parts []*pg.Node) string {
	name := parts[len(parts)-1].GetString_().GetSval()
	if len(parts) > 1 {
		if schema := parts[len(parts)-2].GetString_().GetSval(); schema != "pg_catalog" {
			return schema + "." + name
		}
	}
	return name
}
