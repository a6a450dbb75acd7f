package sql

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
)

// A batch replaces the scan of its table, so the planner must not join that table with a subquery. It then tests the
// subquery for each row. For IN it would read the whole subquery in each batch, where a few lookups would do.

// withCondition returns a copy of an UPDATE or a DELETE with another WHERE, unless it has none.
func withCondition(tree *pg.Node, change func(*pg.Node) *pg.Node) *pg.Node {
	tree = proto.CloneOf(tree)
	var where **pg.Node
	if update := tree.GetUpdateStmt(); update != nil {
		where = &update.WhereClause
	} else {
		where = &tree.GetDeleteStmt().WhereClause
	}
	if *where != nil {
		*where = change(*where)
	}
	return tree
}

// withoutSemiJoins returns a condition that the planner leaves to be tested for each row.
func withoutSemiJoins(condition *pg.Node) *pg.Node {
	null := &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}}
	return &pg.Node{Node: &pg.Node_CoalesceExpr{CoalesceExpr: &pg.CoalesceExpr{Args: []*pg.Node{condition, null}}}}
}

// lookupForm is "$1 IN ($2)", with the same NULLs. Its own names cannot hide a column that $1 may be.
const lookupForm = `SELECT EXISTS (SELECT FROM (SELECT) " in" (" value") WHERE $1 = " value")
	OR NULL AND CASE WHEN $1 IS NULL THEN EXISTS (SELECT FROM (SELECT) " in") ELSE EXISTS (SELECT FROM (SELECT) " in" (" value") WHERE " value" IS NULL) END`

// withLookups rewrites, in place, each "column IN (query)" that is a term of a condition.
func withLookups(condition *pg.Node) *pg.Node {
	for i, term := range condition.GetBoolExpr().GetArgs() {
		condition.GetBoolExpr().Args[i] = withLookups(term)
	}
	in := condition.GetSubLink()
	if in.GetSubLinkType() != pg.SubLinkType_ANY_SUBLINK || in.Testexpr.GetColumnRef() == nil ||
		len(in.OperName) > 1 || len(in.OperName) == 1 && in.OperName[0].GetString_().GetSval() != "=" {
		return condition
	}
	form, _ := syntax.Parse(lookupForm)
	either := form.GetSelectStmt().TargetList[0].GetResTarget().Val
	terms := either.GetBoolExpr().Args
	unknown := terms[1].GetBoolExpr().Args[1].GetCaseExpr()
	ifNull := unknown.Args[0].GetCaseWhen()
	for _, exists := range []*pg.Node{terms[0], ifNull.Result, unknown.Defresult} {
		exists.GetSubLink().Subselect.GetSelectStmt().FromClause[0].GetRangeSubselect().Subquery = proto.CloneOf(in.Subselect)
	}
	terms[0].GetSubLink().Subselect.GetSelectStmt().WhereClause.GetAExpr().Lexpr = in.Testexpr
	ifNull.Expr.GetNullTest().Arg = proto.CloneOf(in.Testexpr)
	return either
}

// costOfSubqueries estimates what a plan's subqueries cost a batch of so many rows.
func costOfSubqueries(p *plan.Plan, rows float64) (cost float64) {
	for _, sub := range p.Subplans {
		switch {
		case sub == nil:
		case len(sub.Params) > 0:
			cost += rows * sub.Root.Estimated().Cost
		case sub.Of.Kind == logical.Exists:
			cost += sub.Root.Estimated().Startup
		default:
			cost += sub.Root.Estimated().Cost
		}
	}
	return cost
}
