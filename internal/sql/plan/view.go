package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/expr"
)

// ViewBuilder returns a Builder with which to examine one stored view. It expands no other view of the
// schema, so it does no more work than the view's definition did, and needs no meter.
func (s *System) ViewBuilder(schema *catalog.Schema, view *catalog.Table) *logical.Builder {
	in := &Input{Options: Options{Path: schema.HomeOf(view)}, Env: new(expr.Env), System: s, Schema: schema}
	return logical.NewBuilder(&bind.Binder{NoParams: true, Functions: s.Functions, Enums: in.Enums(schema), Routines: in.Routines(schema), Pins: bind.PinTo(view.Query().Routines)}, unexpanded{in})
}

// StoredView is logical.StoredView for a query that is to run. No name in its literals depends on the search path.
func (s *System) StoredView(schema *catalog.Schema, t *catalog.Table, meter *expr.Meter) (*logical.View, error) {
	view, err := logical.StoredView(schema, t, meter)
	if err == nil && logical.MayHaveNameTypes(schema, t.Query()) {
		s.ViewBuilder(schema, t).QualifyUncast(schema, t, view.Query)
	}
	return view, err
}

// unexpanded is a Catalog in which a stored view is a virtual table.
type unexpanded struct{ *Input }

func (u unexpanded) Relation(name *pg.RangeVar) (logical.Relation, error) {
	view := u.Schema.Object(u.Find(u.Schema, name))
	if view == nil || view.View == nil || name.Schemaname == "" {
		return u.Input.Relation(name)
	}
	source := &Source{Name: view.Name}
	for _, column := range view.Columns {
		source.Columns = append(source.Columns, Column{Name: column.Name, Type: column.Type})
	}
	return logical.Relation{Source: source}, nil
}
