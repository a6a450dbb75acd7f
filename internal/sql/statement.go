package sql

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/table"
)

// maxStatements bounds what a client can prepare and never close.
const maxStatements = 10000

// A Statement is a query with the types that its client has been promised.
// Its plan changes with the schema; they do not.
type Statement struct {
	Parameters []datum.Type
	Columns    []Column // nil if it returns no rows

	query *query
	plan  *generic // nil for a utility statement
	adHoc bool     // it was not prepared, so nothing has been promised

	shelved int64 // its footprint, if query has no tree and plan is nil for that reason
}

// Prepare makes a statement. A parameter whose OID is 0, or is not given, gets the type that its place implies.
func (s *Session) Prepare(ctx context.Context, name, text string, parameterOIDs []uint32) (err error) {
	defer s.vacate(nil)
	defer s.conclude(&err)
	if name == "" {
		s.CloseStatement("")
	}
	declared := make([]datum.Type, len(parameterOIDs))
	for i, oid := range parameterOIDs {
		var ok bool
		if declared[i], ok = datum.TypeOfOID(oid); !ok {
			return pgerr.Unsupported("the type with OID %d", oid)
		}
	}
	parts, err := syntax.Split(make([]syntax.Statement, 0, 1), text)
	switch {
	case err != nil:
		return err
	case len(parts) > 1:
		return pgerr.New(pgerr.SyntaxError, "cannot insert multiple commands into a prepared statement")
	case len(parts) == 0:
		return s.addStatement(ctx, name, &query{declared: declared})
	}
	return locate(s.preparePart(ctx, name, parts[0], declared), text, parts[0].Offset)
}

func (s *Session) preparePart(ctx context.Context, name string, part syntax.Statement, declared []datum.Type) error {
	footprint := part.Footprint()
	if err := s.occupy(ctx, footprint); err != nil {
		return err
	}
	queries, weight := &s.engine.queries, int64(len(part.Text))
	if footprint > smallFootprint {
		queries, weight = &s.engine.largeQueries, footprint
	}
	q, err := queries.parse(part.Text, declared, weight)
	if err == nil {
		err = s.addStatement(ctx, name, q)
	}
	if err == nil && footprint > smallFootprint {
		s.statements[name].shelve(footprint)
	}
	return err
}

func (s *Session) addStatement(ctx context.Context, name string, q *query) error {
	statement, err := s.describe(ctx, q)
	switch {
	case err != nil:
		return err
	case s.statements[name] != nil:
		return pgerr.New(pgerr.DuplicatePreparedStatement, "prepared statement %q already exists", name)
	case len(s.statements) >= maxStatements:
		return pgerr.New(pgerr.ProgramLimitExceeded, "a session can have at most %d prepared statements", maxStatements)
	}
	s.statements[name] = statement
	return nil
}

// Statement returns a prepared statement.
func (s *Session) Statement(name string) (*Statement, error) {
	if statement := s.statements[name]; statement != nil {
		return statement, nil
	}
	s.Fail()
	return nil, noSuchStatement(name)
}

func noSuchStatement(name string) error {
	return pgerr.New(pgerr.InvalidStatementName, "prepared statement %q does not exist", name)
}

// CloseStatement forgets a prepared statement, if there is one. Its portals live on.
func (s *Session) CloseStatement(name string) { delete(s.statements, name) }

// describe works out the types of a query's parameters and columns.
func (s *Session) describe(ctx context.Context, q *query) (_ *Statement, err error) {
	if err := s.block.admits(q.tree); err != nil {
		return nil, err
	}
	statement := &Statement{query: q, Parameters: q.declared}
	if q.tree == nil || !plan.Plannable(q.tree) || executed(q.tree) != nil {
		statement.Columns, err = s.utilityColumns(q.tree)
		return statement, err
	}
	schema, err := s.schema(ctx)
	if err != nil {
		return nil, err
	}
	if statement.plan, err = s.sharedPlan(q, schema); err != nil {
		return nil, err
	}
	statement.Parameters, statement.Columns = statement.plan.Parameters, statement.plan.Columns
	return statement, nil
}

func (s *Session) sharedPlan(q *query, schema *catalog.Schema) (*generic, error) {
	if latest := q.latest.Load(); latest.fits(schema.Version, s.settings.Planner) {
		return latest, nil
	}
	fresh, err := s.build(q.tree, plan.Input{Schema: schema, Parameters: q.declared})
	if err == nil {
		q.latest.Store(fresh)
	}
	return fresh, err
}

func (s *Session) build(tree *pg.Node, in plan.Input) (*generic, error) {
	plans.Inc()
	in.Options, in.System = s.settings.Planner, s.engine.system
	p, err := plan.Build(tree, in)
	return &generic{p, in.Schema.Version, in.Options}, err
}

// planFor returns the plan for one execution.
func (s *Session) planFor(statement *Statement, at *table.Statement, args []datum.Datum) (*plan.Plan, error) {
	if !statement.plan.fits(at.Schema().Version, s.settings.Planner) {
		if err := s.replan(statement, at.Schema()); err != nil {
			return nil, err
		}
	}
	usable := !statement.plan.Sensitive
	for _, index := range statement.plan.Indexes {
		usable = usable && at.CanUse(index)
	}
	if usable {
		return statement.plan.Plan, nil
	}
	custom, err := s.build(statement.query.tree, plan.Input{
		Schema: at.Schema(), Parameters: statement.Parameters, Usable: at.CanUse, Values: args,
	})
	return custom.Plan, err
}

var errResultChanged = pgerr.New(pgerr.FeatureNotSupported, "cached plan must not change result type")

// replan gives a statement a plan under another schema or other settings.
func (s *Session) replan(statement *Statement, schema *catalog.Schema) error {
	fresh, err := s.sharedPlan(statement.query, schema)
	if err != nil || !slices.Equal(fresh.Parameters, statement.Parameters) {
		fresh, err = s.build(statement.query.tree, plan.Input{Schema: schema, Parameters: statement.Parameters})
	}
	if err != nil {
		withoutPosition := *pgerr.From(err) // it is not in the text that the client has just sent
		withoutPosition.Position = 0
		return &withoutPosition
	}
	if statement.adHoc {
		statement.Columns = fresh.Columns
	}
	if old := statement.plan; !slices.Equal(fresh.Columns, statement.Columns) || old != nil && old.Copy != nil && !slices.Equal(fresh.Copy.Columns, old.Copy.Columns) {
		return errResultChanged
	}
	statement.plan = fresh
	return nil
}
