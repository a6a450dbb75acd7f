package logical

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A writeTarget is a table that the statement writes, with its place in Uses.
type writeTarget struct {
	use int
	ids []int
}

// written resolves the table of a write.
func (b *Builder) written(name *pg.RangeVar, access Access, command string) (source, *Scan, error) {
	relation, err := b.catalog.Relation(name)
	switch {
	case err != nil:
		return source{}, nil, err
	case relation.View != nil:
		return source{}, nil, bind.At(pgerr.Unsupported("writing through a view"), name.Location)
	case relation.System && pgnames.Relation.Has(bind.SystemName(name.Schemaname, name.Relname)):
		return source{}, nil, bind.At(pgerr.Unsupported("writing to a system catalog"), name.Location)
	case relation.Table == nil:
		return source{}, nil, bind.At(pgerr.WrongKind("%q is not a table", name.Relname), name.Location)
	case relation.Table.Materialized != nil && name.Relpersistence != filling:
		return source{}, nil, pgerr.New(pgerr.WrongObjectType, "cannot change materialized view %q", name.Relname)
	}
	b.use(relation, access)
	s, err := b.table(relation.Table, name.Alias)
	if err != nil {
		return s, nil, err
	}
	b.targets = append(b.targets, writeTarget{s.items[0].use, s.items[0].scan.IDs})
	b.noteWrite(command)
	return s, s.items[0].scan, nil
}

// lastTarget returns the table of the write that is being bound. No other write can stand in its clauses.
func (b *Builder) lastTarget() *Use { return &b.Uses[b.targets[len(b.targets)-1].use] }

// noteTargetReads records which of the written tables the statement also reads columns of.
func (b *Builder) noteTargetReads(root Node) {
	reads := Describe(root).Reads
	for _, target := range b.targets {
		use := &b.Uses[target.use]
		for _, id := range target.ids {
			if reads[id] {
				use.Access |= Selects
			}
		}
	}
}

func (b *Builder) update(s *pg.UpdateStmt) (Result, error) {
	scope, modify, err := b.modify(s.Relation, Updates, "UPDATE", s.FromClause, s.WhereClause)
	if err != nil {
		return Result{}, err
	}
	if modify.Set, err = b.assignments(modify.Target.Table, s.TargetList, scope); err != nil {
		return Result{}, err
	}
	return b.returning(modify, s.ReturningList, scope)
}

func (b *Builder) delete(s *pg.DeleteStmt) (Result, error) {
	scope, modify, err := b.modify(s.Relation, Deletes, "DELETE", s.UsingClause, s.WhereClause)
	if err != nil {
		return Result{}, err
	}
	return b.returning(modify, s.ReturningList, scope)
}

func (b *Builder) modify(name *pg.RangeVar, access Access, command string, others []*pg.Node, condition *pg.Node) (bind.Scope, *Modify, error) {
	all, target, err := b.written(name, access, command)
	if err != nil {
		return nil, nil, err
	}
	all, err = b.from(all, others, func(before bind.Scope) bind.Scope {
		return forbidden(before, 1, "The table that is written cannot be referenced from this part of the query.")
	})
	if err != nil {
		return nil, nil, err
	}
	where, err := b.binder.Condition(condition, all.scope, bind.Clause{Name: "WHERE"})
	return all.scope, &Modify{Input: b.where(all.node, where), Target: target}, err
}

func (b *Builder) returning(write Node, list []*pg.Node, scope bind.Scope) (result Result, err error) {
	if len(list) == 0 {
		return Result{Node: write}, nil
	}
	targets, err := b.binder.Targets(list, scope, bind.Clause{Name: "RETURNING"})
	if err != nil {
		return result, err
	}
	var exprs []*expr.Expr
	for _, target := range targets {
		exprs, result.Columns = append(exprs, target.Expr), append(result.Columns, Column{Name: target.Name, Type: target.Expr.Type})
	}
	project := b.project(write, exprs)
	result.Node, result.IDs = project, project.IDs
	return result, nil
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

func (b *Builder) assignments(t *catalog.Table, list []*pg.Node, scope bind.Scope) ([]Assignment, error) {
	var set []Assignment
	var fields []*expr.Expr // of the last subquery that was assigned to several columns
	for _, item := range list {
		target := item.GetResTarget()
		slot, err := slotOf(t, target)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(set, func(a Assignment) bool { return a.Slot == slot }) {
			return nil, pgerr.New(pgerr.SyntaxError, "multiple assignments to same column %q", target.Name)
		}
		source, column := target.Val, &t.Columns[slot]
		several := source.GetMultiAssignRef()
		if several != nil { // SET (a, b) = ...
			if source, err = b.partOfRow(several, scope, &fields); err != nil {
				return nil, err
			}
		}
		if (column.Identity == catalog.IdentityAlways || column.Generated != nil) && source.GetSetToDefault() == nil {
			return nil, alwaysGenerated("column %q can only be updated to DEFAULT", column)
		}
		var value *expr.Expr
		if source == nil {
			value, err = b.binder.AssignExpr(fields[several.Colno-1], column.Name, column.Type)
		} else {
			value, err = b.columnValue(column, source, scope, "UPDATE")
		}
		if err != nil {
			return nil, err
		}
		set = append(set, Assignment{Slot: slot, Value: value, IsDefault: source.GetSetToDefault() != nil})
		use := b.lastTarget()
		use.Assigns = append(use.Assigns, slot)
	}
	b.lastTarget().Assigns = t.WithGenerated(b.lastTarget().Assigns)
	return set, nil
}

// partOfRow returns the item of a list that one of several columns is assigned. If they are assigned
// a subquery it returns nil, and for the first of them it binds the subquery's fields.
func (b *Builder) partOfRow(several *pg.MultiAssignRef, scope bind.Scope, fields *[]*expr.Expr) (item *pg.Node, err error) {
	list := several.Source.GetRowExpr()
	width := len(list.GetArgs())
	if list == nil {
		if several.Source.GetSubLink().GetSubLinkType() != pg.SubLinkType_EXPR_SUBLINK {
			return nil, pgerr.New(pgerr.FeatureNotSupported, "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression")
		}
		if several.Colno == 1 {
			if *fields, err = b.binder.Row(several.Source, scope, bind.Clause{Name: "UPDATE"}); err != nil {
				return nil, err
			}
		}
		width = len(*fields)
	}
	switch {
	case width != int(several.Ncolumns):
		return nil, pgerr.New(pgerr.SyntaxError, "number of columns does not match number of values")
	case list == nil:
		return nil, nil
	}
	return list.Args[several.Colno-1], nil
}

func alwaysGenerated(format string, column *catalog.Column) error {
	err := pgerr.New(pgerr.GeneratedAlways, format, column.Name)
	if column.Generated != nil {
		return err.WithDetail("Column %q is a generated column.", column.Name)
	}
	return err.WithDetail("Column %q is an identity column defined as GENERATED ALWAYS.", column.Name)
}

// columnValue binds what is to be stored in a column, which may be DEFAULT.
func (b *Builder) columnValue(column *catalog.Column, n *pg.Node, scope bind.Scope, clause string) (*expr.Expr, error) {
	if n.GetSetToDefault() != nil {
		return b.defaultOf(column)
	}
	return b.binder.Assign(n, scope, bind.Clause{Name: clause}, column.Name, column.Type)
}

func (b *Builder) defaultOf(column *catalog.Column) (*expr.Expr, error) {
	if column.Default != nil {
		return b.binder.Restyled(column.Default.Revised(b.binder.Revision)), nil
	}
	if column.Sequence == nil {
		return expr.NewConst(datum.Null, column.Type), nil
	}
	return b.binder.AssignExpr(b.catalog.Next(column), column.Name, column.Type)
}
