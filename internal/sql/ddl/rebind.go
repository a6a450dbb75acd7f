package ddl

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// rebindUsers binds the indexes and checks again, once all the columns have their new types.
// A check whose results may differ must be validated again.
func (a *alterer) rebindUsers() (err error) {
	t := a.table
	for i, old := range t.Indexes {
		if t.Indexes[i], err = a.rebindIndex(*old); err != nil {
			return err
		}
	}
	alteration := catalog.Alteration{Conversions: a.conversions}
	for i, check := range t.Checks {
		if t.Checks[i].Expr, err = a.rebind(check.Expr); err != nil {
			return err
		}
		if !alteration.KeepsResults(check.Expr, t.Checks[i].Expr) {
			a.unproven = append(a.unproven, check.Name)
		}
	}
	return nil
}

func (a *alterer) rebindIndex(ix catalog.Index) (_ *catalog.Index, err error) {
	ix.Keys = slices.Clone(ix.Keys)
	for k := range ix.Keys {
		key := &ix.Keys[k]
		key.Expr, err = a.rebind(key.Expr)
		if err == nil && key.Class != "" {
			err = logical.CheckOperatorClass(key.Class, key.Expr.Type)
		} else if err == nil && ix.Inverted() {
			err = retokenize(a.binder, key)
		}
		if err != nil {
			return nil, err
		}
	}
	if ix.Predicate, err = a.rebind(ix.Predicate); err != nil {
		return nil, err
	}
	return &ix, ix.Validate()
}

func (a *alterer) isRetyped(e *expr.Expr) bool {
	return e.Op == expr.Column && slices.Contains(a.retyped, e.Index)
}

// rebind binds an expression's text in the table as it is now, which is what PostgreSQL does.
func (a *alterer) rebind(e *expr.Expr) (*expr.Expr, error) {
	if !e.Contains(a.isRetyped) {
		return e, nil
	}
	losesCollation := func(slot int) bool {
		return a.old.Columns[slot].Collation != "" && a.table.Columns[slot].Collation == ""
	}
	if slices.ContainsFunc(e.Columns(), losesCollation) && e.Contains(bind.IsASCIICase) { // its text no longer says lower or upper
		return nil, pgerr.Unsupported("taking the collation from a column whose case an index or a constraint uses")
	}
	parts, err := syntax.Split(nil, "SELECT "+a.Schema().WithNames(a.spellOut(e), a.Schema().Qualified).SQL(a.table.ColumnName))
	if err != nil {
		return nil, err
	}
	tree, err := syntax.Parse(parts[0].Text)
	if err != nil {
		return nil, err
	}
	defer func(own bind.Routines) { a.binder.Routines = own }(a.binder.Routines)
	a.binder.Routines = asCopied(a.binder.Routines, catalog.CallsOf(e))
	a.binder.Routines.ImpliedExtensions = slices.ContainsFunc(catalog.Extensions, func(x catalog.Extension) bool { return e.UsesExtension(x.Name) })
	bound, err := a.binder.Expr(tree.GetSelectStmt().TargetList[0].GetResTarget().Val, bind.Scope{logical.TableRelation(a.table)}, bind.Clause{Name: "a constraint or an index"})
	if err != nil {
		withoutPosition := *pgerr.From(err) // the position is not in the client's text
		withoutPosition.Position = 0
		return nil, &withoutPosition
	}
	return bound, nil
}

// spellOut adds to an expression what PostgreSQL's text of it has, and ours leaves to the old types of its columns:
//
//   - A varchar is cast to text where it is used as one. Otherwise a char(n) in its place would keep its blanks.
//   - IN compares a char(n) by that type's operator. Otherwise a varchar in its place would make the blanks count.
func (a *alterer) spellOut(e *expr.Expr) *expr.Expr {
	if len(e.Args) == 0 {
		return e
	}
	leavesText := func(part *expr.Expr) bool { return a.isRetyped(part) && !isText(a.table.Columns[part.Index].Type) }
	spelled := *e
	spelled.Args = make([]*expr.Expr, len(e.Args))
	for i, arg := range e.Args {
		spelled.Args[i] = a.spellOut(arg)
		if arg.Type.Is(datum.Varchar) && takesText(e, i) && arg.Contains(leavesText) {
			spelled.Args[i] = &expr.Expr{Op: expr.Cast, Type: datum.Text.Type(), Args: []*expr.Expr{spelled.Args[i]}}
		}
	}
	if value := e.Args[0]; e.Op == expr.In && value.Type.Is(datum.Char) && value.Contains(a.isRetyped) {
		list := &expr.Expr{Op: expr.Array, Type: datum.Char.ArrayType(), Args: spelled.Args[1:]}
		return &expr.Expr{Op: expr.Any, Compare: expr.Equal, Type: e.Type, Args: []*expr.Expr{spelled.Args[0], list}}
	}
	return &spelled
}

// takesText reports whether an operator treats a varchar among its arguments as text.
func takesText(e *expr.Expr, position int) bool {
	if e.Op == expr.Call {
		return len(e.Func.Args) > 0 && e.Func.Args[min(position, len(e.Func.Args)-1)].Is(datum.Text)
	}
	return e.Op.IsComparison() || slices.Contains([]expr.Op{expr.Distinct, expr.In, expr.Any, expr.All, expr.RowCompare}, e.Op) || e.Op == expr.Switch && position == 0
}
