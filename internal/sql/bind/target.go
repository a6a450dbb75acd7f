package bind

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/expr"
)

const anonymous = "?column?"

// MaxTargets is PostgreSQL's limit on a result's columns. The protocol counts them in 16 bits.
const MaxTargets = 1664

// ErrTooManyTargets refuses a list that is longer than MaxTargets.
var ErrTooManyTargets = pgerr.New(pgerr.TooManyColumns, "target lists can have at most %d entries", MaxTargets)

// A Target is a column of a result.
type Target struct {
	Name string
	Expr *expr.Expr
}

// Targets binds a SELECT list or a RETURNING list, expanding each star.
func (b *Binder) Targets(list []*pg.Node, s Scope, c Clause) ([]Target, error) {
	targets := make([]Target, 0, len(list))
	for _, n := range list {
		item := n.GetResTarget()
		if ref := item.Val.GetColumnRef(); isStar(ref) {
			b.HasStar = true
			columns, err := clauseBinder{b, s, c}.expand(ref)
			if err == nil {
				err = b.Meter.Reserve(len(columns) * nodeBytes)
			}
			if err != nil {
				return nil, At(err, ref.Location)
			}
			targets = append(targets, columns...)
		} else if fields := (clauseBinder{b, s, c}).spreadRecord(item.Val); fields != nil {
			for _, field := range fields {
				e, err := b.Expr(field, s, c)
				if err != nil {
					return nil, err
				}
				targets = append(targets, Target{ColumnName(field), e})
			}
		} else {
			e, err := b.Expr(item.Val, s, c)
			if err != nil {
				return nil, err
			}
			targets = append(targets, Target{cmp.Or(item.Name, ColumnName(item.Val)), e})
		}
		if len(targets) > MaxTargets {
			return nil, ErrTooManyTargets
		}
	}
	return targets, nil
}

func (s clauseBinder) expand(star *pg.ColumnRef) (targets []Target, err error) {
	relations := s.scope
	if row, ok := s.rowVariable(star); ok {
		relations = Scope{{Columns: s.fieldsAt(row)}}
		s.Meaning.addFields(relations[0].Columns...)
	} else if len(star.Fields) > 1 {
		relations, err = s.qualified(star)
	} else if len(relations) == 0 {
		err = pgerr.New(pgerr.SyntaxError, "SELECT * with no tables specified is not valid")
	}
	for _, relation := range relations {
		for _, c := range relation.Columns {
			if !c.System && (!relation.Joined || len(star.Fields) > 1) {
				targets = append(targets, Target{c.Name, c.Expr()})
			}
		}
	}
	return targets, err
}

// ColumnName returns the name that PostgreSQL gives a column with no alias.
func ColumnName(n *pg.Node) string {
	name, _ := columnName(n)
	return name
}

// columnName also reports whether the name is a good one, which a cast or a
// CASE around it should keep.
func columnName(n *pg.Node) (name string, good bool) {
	last := func(parts []*pg.Node) string { return parts[len(parts)-1].GetString_().GetSval() }
	innerOr := func(inner *pg.Node, fallback string) (string, bool) {
		if name, good := columnName(inner); good {
			return name, true
		}
		return fallback, false
	}
	switch node := n.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return last(node.ColumnRef.Fields), true
	case *pg.Node_FuncCall:
		return last(node.FuncCall.Funcname), true
	case *pg.Node_SqlvalueFunction:
		return keywordName(node.SqlvalueFunction), true
	case *pg.Node_MinMaxExpr:
		return extremeName(node.MinMaxExpr), true
	case *pg.Node_CoalesceExpr:
		return "coalesce", true
	case *pg.Node_GroupingFunc:
		return "grouping", true
	case *pg.Node_AArrayExpr:
		return "array", true
	case *pg.Node_SubLink:
		return subqueryName(node.SubLink)
	case *pg.Node_AExpr:
		if node.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif", true
		}
	case *pg.Node_TypeCast:
		return innerOr(node.TypeCast.Arg, last(node.TypeCast.TypeName.Names))
	case *pg.Node_CaseExpr:
		return innerOr(node.CaseExpr.Defresult, "case")
	case *pg.Node_CollateClause:
		return columnName(node.CollateClause.Arg)
	case *pg.Node_AIndirection:
		if field := last(node.AIndirection.Indirection); field != "" {
			return field, true
		}
		return columnName(node.AIndirection.Arg)
	}
	return anonymous, false
}

func subqueryName(link *pg.SubLink) (name string, good bool) {
	switch link.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return "exists", true
	case pg.SubLinkType_ARRAY_SUBLINK:
		return "array", true
	case pg.SubLinkType_EXPR_SUBLINK:
		query := link.Subselect.GetSelectStmt()
		for query.Larg != nil {
			query = query.Larg
		}
		if len(query.TargetList) == 0 {
			return "column1", true
		}
		first := query.TargetList[0].GetResTarget()
		return cmp.Or(first.Name, ColumnName(first.Val), anonymous), true
	}
	return anonymous, false
}

// keywordName turns the parser's SVFOP_CURRENT_TIMESTAMP_N into current_timestamp.
func keywordName(f *pg.SQLValueFunction) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(f.Op.String(), "SVFOP_"), "_N"))
}

func extremeName(e *pg.MinMaxExpr) string {
	if e.Op == pg.MinMaxOp_IS_LEAST {
		return "least"
	}
	return "greatest"
}
