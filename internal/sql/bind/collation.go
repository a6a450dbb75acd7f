package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Every collation sorts by bytes. Under all but the default one, only ASCII's letters have a case or belong to a class.
// As in PostgreSQL, a string has the collation of the columns that it is computed from, unless a COLLATE gives it another.

// Collation returns the name under which a column keeps a collation, which is empty for the default one.
func Collation(c *pg.CollateClause, t datum.Type) (string, error) {
	switch name := BuiltinName(c.Collname); {
	case !SortsByBytes(c.Collname):
		return "", pgerr.Unsupported(`the collation "%s"`, name).WithHint("Text sorts by bytes.")
	case !t.Elem().IsString() && !t.Is(datum.Unknown):
		return "", pgerr.New(pgerr.DatatypeMismatch, "collations are not supported by type %s", t.Base())
	case name == "default":
		return "", nil
	case name == "ucs_basic":
		return "C", nil
	default:
		return name, nil
	}
}

// SortsByBytes reports whether a collation orders text as Ledgerline does. No other is accepted.
func SortsByBytes(collation []*pg.Node) bool {
	return slices.Contains([]string{"default", "C", "POSIX", "ucs_basic"}, BuiltinName(collation))
}

func (s clauseBinder) collate(c *pg.CollateClause) (*expr.Expr, error) {
	e, err := s.bind(c.Arg)
	if err != nil {
		return nil, err
	}
	name, err := Collation(c, e.Type)
	if s.Queries != nil {
		if s.collated == nil {
			s.collated = map[*expr.Expr]string{}
		}
		e = new(*e) // other clauses may share the node
		s.collated[e] = name
	}
	return e, err
}

// NewColumnOf is NewColumn for one that is computed from some values.
func (b *Binder) NewColumnOf(name string, t datum.Type, from ...*expr.Expr) int {
	id := b.NewColumn("", name, t)
	b.Inherit(id, from...)
	return id
}

// Inherit gives a column the collation of some values, if they have one, and their fields, if they are records.
func (b *Binder) Inherit(id int, from ...*expr.Expr) {
	for i, column := 0, &b.Columns[id]; i < len(from) && column.Fields == nil && column.Type == textType; i++ {
		column.Fields = b.FieldsOf(from[i])
	}
	if column := &b.Columns[id]; column.Collation == "" && column.Type.Elem().IsString() {
		column.Collation = b.collationOf(from, b.collationOfLeaf)
	}
}

func (b *Binder) collationOfLeaf(e *expr.Expr) string {
	if e.Op == expr.Subquery {
		return b.Columns[b.Queries.ResultOf(e)].Collation
	}
	return b.Columns[e.Index].Collation
}

// collationOf returns the first collation that the strings among some values have from their columns, subqueries and COLLATE clauses.
func (b *Binder) collationOf(values []*expr.Expr, ofLeaf func(*expr.Expr) string) (name string) {
	for i := 0; i < len(values) && name == ""; i++ {
		written, isCollated := b.collated[values[i]]
		switch e := values[i]; {
		case isCollated:
			name = written
		case e == nil || !e.Type.Elem().IsString():
		case e.Op == expr.Column || e.Op == expr.Subquery:
			name = ofLeaf(e)
		default:
			name = b.collationOf(e.Args, ofLeaf)
		}
	}
	return name
}

// writtenCollation returns the name in a COLLATE that applies to some operands, or "".
func writtenCollation(operands ...*pg.Node) (name string) {
	for i := 0; i < len(operands) && name == ""; i++ {
		switch node := operands[i].GetNode().(type) {
		case *pg.Node_CollateClause:
			name = BuiltinName(node.CollateClause.Collname)
		case *pg.Node_TypeCast:
			name = writtenCollation(node.TypeCast.Arg)
		case *pg.Node_AExpr:
			name = writtenCollation(node.AExpr.Lexpr, node.AExpr.Rexpr)
		case *pg.Node_FuncCall:
			name = writtenCollation(node.FuncCall.Args...)
		case *pg.Node_CoalesceExpr:
			name = writtenCollation(node.CoalesceExpr.Args...)
		case *pg.Node_MinMaxExpr:
			name = writtenCollation(node.MinMaxExpr.Args...)
		case *pg.Node_AArrayExpr:
			name = writtenCollation(node.AArrayExpr.Elements...)
		case *pg.Node_AIndirection:
			name = writtenCollation(node.AIndirection.Arg)
		case *pg.Node_CaseExpr:
			name = writtenCollation(append(slices.Clip(node.CaseExpr.Args), node.CaseExpr.Defresult)...)
		case *pg.Node_CaseWhen:
			name = writtenCollation(node.CaseWhen.Result)
		}
	}
	return name
}

// underCollation returns what a call means under the collation of its operands, which are given as they were written.
func (s clauseBinder) underCollation(call *expr.Expr, operands []*pg.Node) (*expr.Expr, error) {
	if call.Op != expr.Call || !call.KnowsLetters() {
		return call, nil
	}
	ofLeaf := s.collationOfLeaf
	if s.Queries == nil { // a table's definition, whose columns have no IDs
		ofLeaf = s.scope.collationOfSlot
	}
	name, inherited := writtenCollation(operands...), s.collationOf(call.Args, ofLeaf)
	switch {
	case name == "default" && inherited != "" && s.Queries == nil: // the definition would be printed without it
		return nil, pgerr.Unsupported(`overriding a column's collation in %s`, s.clause.Name)
	case name == "default", name == "" && inherited == "":
		return call, nil
	}
	switch function := call.Func.Name; {
	case function == "lower" || function == "upper":
		return s.asciiCase(function, call.Args[0])
	case strings.Contains(function, "~~*"):
		return s.asciiLike(strings.Replace(function, "*", "", 1), call.Args)
	case function == "initcap":
		return nil, pgerr.Unsupported(`initcap under COLLATE "C"`)
	case !call.PatternTellsLetters(), call.Func.Since < wire.V6 && name != "": // as the nodes of the last release answer
		return call, nil
	case call.Func.Since < wire.V6:
		return nil, pgerr.Unsupported(`a regular expression under COLLATE "C" before the upgrade is complete`).
			WithHint("Write a class as a range, such as [A-Za-z].")
	}
	pattern, err := s.Apply(expr.CollateC, expr.Builtins(expr.CollateC), []*expr.Expr{call.Args[1]})
	call.Args[1] = pattern
	return call, err
}

// CollateArguments is underCollation for one of expr.SetFunctions. It changes args in place.
func (b *Binder) CollateArguments(n *pg.FuncCall, args []*expr.Expr) error {
	name := BuiltinName(n.Funcname)
	if !strings.HasPrefix(name, "regexp_") {
		return nil
	}
	call, err := b.Apply(name, expr.SetFunctions(name), args)
	if err == nil {
		call, err = clauseBinder{Binder: b}.underCollation(call, n.Args)
	}
	if err == nil {
		copy(args, call.Args)
	}
	return err
}

// asciiLike binds ILIKE as a LIKE of small letters. An array of patterns changes its case as text.
func (b *Binder) asciiLike(like string, operands []*expr.Expr) (*expr.Expr, error) {
	small := make([]*expr.Expr, len(operands))
	for i, operand := range operands {
		e, err := b.coerce(operand, textType, expr.Assignment)
		if err == nil {
			e, err = b.asciiCase("lower", e)
		}
		if err == nil && operand.Type.Array {
			e, err = b.coerce(e, operand.Type, expr.Explicit)
		}
		if err != nil {
			return nil, err
		}
		small[i] = e
	}
	return b.Apply(like, expr.Builtins(like), small)
}

func (s Scope) collationOfSlot(e *expr.Expr) string {
	for _, relation := range s {
		if at := slices.IndexFunc(relation.Columns, func(c Column) bool { return c.Slot == e.Index }); at >= 0 {
			return relation.Columns[at].Collation
		}
	}
	return ""
}

const asciiUpper, asciiLower = "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "abcdefghijklmnopqrstuvwxyz"

// asciiCase binds lower or upper for ASCII's letters alone.
func (b *Binder) asciiCase(name string, text *expr.Expr) (*expr.Expr, error) {
	from, to := asciiUpper, asciiLower
	if name == "upper" {
		from, to = to, from
	}
	return b.function("translate", []*expr.Expr{text, expr.NewConst(datum.NewText(from), textType), expr.NewConst(datum.NewText(to), textType)})
}

// IsASCIICase reports whether e is what lower, upper or a pattern is bound as under COLLATE "C".
func IsASCIICase(e *expr.Expr) bool {
	return e.Op == expr.Call && (e.Func.Name == expr.CollateC ||
		e.Func.Name == "translate" && (e.Args[1].Value.Text() == asciiUpper || e.Args[1].Value.Text() == asciiLower))
}
