package sql

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
)

// setConstraints runs SET CONSTRAINTS. alone says that the statement is its whole transaction.
func (s *Session) setConstraints(ctx context.Context, statement *pg.ConstraintsSetStmt, alone bool) error {
	if alone {
		s.notices.warn(onlyInBlock("SET CONSTRAINTS"))
	}
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return err
	}
	if len(statement.Constraints) == 0 {
		return s.block.setConstraints(ctx, nil, statement.Deferred)
	}
	var constraints []table.Deferrable
	for _, item := range statement.Constraints {
		name := item.GetRangeVar()
		var named []table.Deferrable
		var fixed bool
		for namespace := range s.settings.Planner.Searched(schema, name) {
			named, fixed = constraintsNamed(schema.Members(namespace), name.Relname)
			if fixed || named != nil {
				break
			}
		}
		switch {
		case len(named) == 0 && !fixed:
			return pgerr.New(pgerr.UndefinedObject, "constraint %q does not exist", name.Relname)
		case fixed && statement.Deferred:
			return pgerr.New(pgerr.WrongObjectType, "constraint %q is not deferrable", name.Relname)
		}
		constraints = append(constraints, named...)
	}
	if constraints == nil {
		return nil
	}
	return s.block.setConstraints(ctx, constraints, statement.Deferred)
}

// constraintsNamed returns the deferrable constraints of that name, in some tables, and whether there is another.
func constraintsNamed(tables []*catalog.Table, name string) (deferrable []table.Deferrable, fixed bool) {
	for _, t := range tables {
		c, found := t.Constraint(name)
		at := slices.IndexFunc(t.Indexes, func(ix *catalog.Index) bool { return ix.Constraint && ix.Name == name })
		switch fk := t.ForeignKey(c.Reference); {
		case fk != nil && fk.Deferrable:
			deferrable = append(deferrable, table.Deferrable{ForeignKey: fk.ID})
		case at >= 0 && t.Indexes[at].Deferrable:
			deferrable = append(deferrable, table.Deferrable{Unique: t.Sibling(name)})
		case found || at >= 0:
			fixed = true
		}
	}
	return deferrable, fixed
}
