package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/bind"
)

func (p *planner) update(s *pg.UpdateStmt) (Node, error) {
	if s.WithClause != nil || len(s.FromClause) > 0 {
		return nil, pgerr.Unsupported("UPDATE with WITH or FROM")
	}
	target, modify, err := p.modify(s.Relation, s.WhereClause)
	if err != nil {
		return nil, err
	}
	if modify.Set, err = p.assignments(target.table, s.TargetList, target.scope); err != nil {
		return nil, err
	}
	modify.ByKey = modify.ByKey && every(modify.Set, func(a Assignment) bool { return pushable(a.Value) })
	return p.returning(modify, s.ReturningList, target.scope)
}

func (p *planner) delete(s *pg.DeleteStmt) (Node, error) {
	if s.WithClause != nil || len(s.UsingClause) > 0 {
		return nil, pgerr.Unsupported("DELETE with WITH or USING")
	}
	target, modify, err := p.modify(s.Relation, s.WhereClause)
	if err != nil {
		return nil, err
	}
	return p.returning(modify, s.ReturningList, target.scope)
}

func (p *planner) modify(name *pg.RangeVar, condition *pg.Node) (source, *Modify, error) {
	target, err := p.tableSource(name)
	if err != nil {
		return target, nil, err
	}
	where, err := p.binder.Condition(condition, target.scope, bind.Clause{Name: "WHERE"})
	if err != nil {
		return target, nil, err
	}
	d := demand{whole: true}
	for slot := range target.table.Columns {
		d.columns = append(d.columns, slot)
	}
	path, rest := p.scan(target.table, where, d)
	path.scan.Locks = true
	return target, &Modify{Scan: path.scan, Condition: rest, ByKey: path.single && path.scan.Index.Primary && rest == nil}, nil
}

func (p *planner) returning(write Node, list []*pg.Node, scope bind.Scope) (Node, error) {
	if len(list) == 0 {
		return write, nil
	}
	targets, err := p.binder.Targets(list, scope, bind.Clause{Name: "RETURNING"})
	if err != nil {
		return nil, err
	}
	project := &Project{Input: write}
	for _, target := range targets {
		project.Exprs = append(project.Exprs, target.Expr)
		p.plan.Columns = append(p.plan.Columns, Column{target.Name, target.Expr.Type})
	}
	// A write in one call has committed before its row gets here, and by then nothing may fail.
	if modify, ok := write.(*Modify); ok {
		modify.ByKey = modify.ByKey && every(project.Exprs, cannotFail)
	}
	return project, nil
}

func cannotFail(e *expr.Expr) bool {
	return e.Op == expr.Column || e.Op == expr.Const || e.Op == expr.Param
}

// slotOf finds the column that is the target of an assignment or an insert.
func slotOf(t *catalog.Table, target *pg.ResTarget) (int, error) {
	slot, ok := t.Column(target.Name)
	switch {
	case !ok:
		err := pgerr.New(pgerr.UndefinedColumn, "column %q of relation %q does not exist", target.Name, t.Name)
		return 0, bind.At(err, target.Location)
	case len(target.Indirection) > 0:
		return 0, bind.At(pgerr.Unsupported("assignment to a part of a column"), target.Location)
	}
	return slot, nil
}

func (p *planner) assignments(t *catalog.Table, list []*pg.Node, scope bind.Scope) ([]Assignment, error) {
	var set []Assignment
	for _, item := range list {
		target := item.GetResTarget()
		slot, err := slotOf(t, target)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(set, func(a Assignment) bool { return a.Slot == slot }) {
			return nil, pgerr.New(pgerr.SyntaxError, "multiple assignments to same column %q", target.Name)
		}
		source := target.Val
		if several := source.GetMultiAssignRef(); several != nil { // SET (a, b) = (1, 2)
			row := several.Source.GetRowExpr()
			if row == nil {
				return nil, pgerr.Unsupported("assignment of several columns from anything but a list")
			}
			if len(row.Args) != int(several.Ncolumns) {
				return nil, pgerr.New(pgerr.SyntaxError, "number of columns does not match number of values")
			}
			source = row.Args[several.Colno-1]
		}
		column := &t.Columns[slot]
		if column.Identity == catalog.IdentityAlways && source.GetSetToDefault() == nil {
			return nil, alwaysGenerated("column %q can only be updated to DEFAULT", column)
		}
		value, err := p.columnValue(column, source, scope, "UPDATE")
		if err != nil {
			return nil, err
		}
		set = append(set, Assignment{slot, value})
	}
	return set, nil
}

func alwaysGenerated(format string, column *catalog.Column) error {
	return pgerr.New(pgerr.GeneratedAlways, format, column.Name).
		WithDetail("Column %q is an identity column defined as GENERATED ALWAYS.", column.Name)
}

// columnValue binds what is to be stored in a column, which may be DEFAULT.
func (p *planner) columnValue(column *catalog.Column, n *pg.Node, scope bind.Scope, clause string) (*expr.Expr, error) {
	if n.GetSetToDefault() != nil {
		return p.defaultOf(column)
	}
	return p.binder.Assign(n, scope, bind.Clause{Name: clause}, column.Name, column.Type)
}

func (p *planner) defaultOf(column *catalog.Column) (*expr.Expr, error) {
	if column.Default != nil {
		return column.Default, nil
	}
	if column.Sequence == nil {
		return expr.NewConst(datum.Null, column.Type), nil
	}
	sequences, sequence := p.System.Sequences, column.Sequence
	next := &expr.Func{Name: "nextval", Result: datum.Int8.Type(), Volatility: expr.Volatile}
	next.Eval = func(env *expr.Env, _ expr.Args) (datum.Datum, error) {
		value, err := sequences.Next(env.Context, sequence)
		return datum.NewInt(value), err
	}
	return p.binder.AssignExpr(expr.NewCall(next), column.Name, column.Type)
}
