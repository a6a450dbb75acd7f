package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
)

// A Scope holds the relations whose columns an expression may name.
type Scope []Relation

// A Relation is a table, or anything else with columns, under its alias.
type Relation struct {
	Name          string
	Columns       []Column
	QualifiedOnly bool // its columns are found only by way of its name
}

// A Column says in which slot of the row a name's value will be.
type Column struct {
	Name   string
	Type   datum.Type
	Slot   int
	Hidden bool // left out of *
}

// qualified returns the relations that a reference looks in.
func (s Scope) qualified(ref *pg.ColumnRef) (Scope, error) {
	if len(ref.Fields) == 1 {
		return slices.DeleteFunc(slices.Clone(s), func(r Relation) bool { return r.QualifiedOnly }), nil
	}
	name := ref.Fields[len(ref.Fields)-2].GetString_().GetSval()
	for i := range s {
		if s[i].Name == name {
			return s[i : i+1], nil
		}
	}
	return nil, pgerr.New(pgerr.UndefinedTable, `missing FROM-clause entry for table "%s"`, name)
}

func isStar(ref *pg.ColumnRef) bool {
	return ref != nil && ref.Fields[len(ref.Fields)-1].GetAStar() != nil
}

func (s Scope) column(ref *pg.ColumnRef) (*expr.Expr, error) {
	relations, err := s.qualified(ref)
	if err != nil {
		return nil, err
	}
	name := ref.Fields[len(ref.Fields)-1].GetString_().GetSval()
	var found *expr.Expr
	for _, relation := range relations {
		for _, c := range relation.Columns {
			if c.Name != name {
				continue
			}
			if found != nil {
				return nil, pgerr.New(pgerr.AmbiguousColumn, `column reference "%s" is ambiguous`, name)
			}
			found = expr.NewColumn(c.Slot, c.Type)
		}
	}
	switch {
	case found != nil:
		return found, nil
	case len(ref.Fields) > 1 && !isStar(ref):
		return nil, pgerr.New(pgerr.UndefinedColumn, "column %s.%s does not exist", relations[0].Name, name)
	case isStar(ref) || slices.ContainsFunc(s, func(r Relation) bool { return r.Name == name }):
		return nil, pgerr.Unsupported("a whole row as a value")
	}
	return nil, pgerr.New(pgerr.UndefinedColumn, `column "%s" does not exist`, name)
}

// nameOf returns the qualified name of the column in a slot.
func (s Scope) nameOf(slot int) string {
	for _, relation := range s {
		for _, c := range relation.Columns {
			if c.Slot == slot {
				return relation.Name + "." + c.Name
			}
		}
	}
	return anonymous
}

// Grouped rewrites e, which was bound over s, to read the row of a group. That
// row has the keys, and then the results of the Binder's Aggregates.
func Grouped(e *expr.Expr, keys []*expr.Expr, s Scope) (*expr.Expr, error) {
	var err error
	grouped := e.Rewrite(func(node *expr.Expr) *expr.Expr {
		if node.Op == expr.Const {
			return node
		}
		if i := slices.IndexFunc(keys, node.Equal); i >= 0 {
			return expr.NewColumn(i, node.Type)
		}
		if node.Op == expr.AggregateRef {
			return expr.NewColumn(len(keys)+node.Index, node.Type)
		}
		if node.Op == expr.Column && err == nil {
			err = pgerr.New(pgerr.GroupingError,
				`column "%s" must appear in the GROUP BY clause or be used in an aggregate function`, s.nameOf(node.Index))
		}
		return nil
	})
	return grouped, err
}
