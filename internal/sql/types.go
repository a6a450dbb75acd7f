package sql

import (
	"context"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func sameColumns(a, b []plan.Column) bool {
	return slices.EqualFunc(a, b, func(a, b plan.Column) bool { return a.Name == b.Name && a.Type.Same(b.Type) })
}

// refresh brings a prepared statement up to date before it is described or bound. Its arguments are read, and
// its rows printed, with the labels that their enums have now. A FETCH has the columns of the present cursor.
func (s *Session) refresh(ctx context.Context, statement *Statement) error {
	if fetch := statement.query.tree.GetFetchStmt(); fetch != nil {
		statement.Columns = s.portals.fetchColumns(fetch)
	}
	if !statement.usesEnums() {
		return nil
	}
	ctx, timer := s.startTimer(ctx)
	defer timer.pause()
	schema, err := s.planner.schema(ctx)
	if err == nil {
		statement.link(schema)
	}
	return err
}

func (s *Statement) usesEnums() bool {
	return slices.ContainsFunc(s.Parameters, func(t datum.Type) bool { return t.Enum != nil }) ||
		slices.ContainsFunc(s.Columns, func(c plan.Column) bool { return c.Type.Enum != nil })
}

// link makes copies, because a plan that other sessions use has the same slices.
func (s *Statement) link(schema *catalog.Schema) {
	s.Parameters, s.Columns = slices.Clone(s.Parameters), slices.Clone(s.Columns)
	for i, t := range s.Parameters {
		s.Parameters[i] = schema.Link(t)
	}
	for i, column := range s.Columns {
		s.Columns[i].Type = schema.Link(column.Type)
	}
}

// typeOfOID finds the type that a client has declared a parameter to have.
func (s *Session) typeOfOID(ctx context.Context, oid uint32) (datum.Type, error) {
	if t, ok := datum.TypeOfOID(oid); ok && t.Kind != datum.Enum {
		return t, nil
	}
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return datum.Type{}, err
	}
	if t, ok := schema.TypeOfOID(oid); ok {
		return t, nil
	}
	return datum.Type{}, pgerr.Unsupported("the type with OID %d", oid)
}

// newBinder returns one for the types and the arguments of PREPARE and EXECUTE.
func (p planner) newBinder(env *expr.Env) (*bind.Binder, error) {
	schema, err := p.schema(env.Context)
	if err != nil {
		return nil, err
	}
	return &bind.Binder{NoParams: true, Zone: env.Zone, Meter: &env.Meter, Version: env.Version, Revision: schema.Revision(), Enums: p.settings.Planner.Enums(schema),
		Routines: bind.Routines{Schema: schema, Path: p.settings.Planner.Path}}, nil
}
