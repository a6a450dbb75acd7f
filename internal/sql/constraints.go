package sql

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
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
	var keys []base.IndexID
	for _, item := range statement.Constraints {
		name := item.GetRangeVar()
		named, fixed := constraintsNamed(schema, name.Relname)
		switch {
		case len(named) == 0 && !fixed, !s.settings.Planner.Public(name):
			return pgerr.New(pgerr.UndefinedObject, "constraint %q does not exist", name.Relname)
		case fixed && statement.Deferred:
			return pgerr.New(pgerr.WrongObjectType, "constraint %q is not deferrable", name.Relname)
		}
		keys = append(keys, named...)
	}
	if len(statement.Constraints) > 0 && keys == nil {
		return nil
	}
	return s.block.transaction(false).SetConstraints(ctx, keys, statement.Deferred)
}

// constraintsNamed returns the deferrable constraints of that name, in whichever tables, and whether there is another.
func constraintsNamed(schema *catalog.Schema, name string) (deferrable []base.IndexID, fixed bool) {
	for _, t := range schema.Tables() {
		c, found := t.Constraint(name)
		if fk := t.ForeignKey(c.Reference); fk != nil && fk.Deferrable {
			deferrable = append(deferrable, fk.ID)
		} else if found || slices.ContainsFunc(t.Indexes, func(ix *catalog.Index) bool { return ix.Constraint && ix.Name == name }) {
			fixed = true
		}
	}
	return deferrable, fixed
}
