package sql

import (
	"context"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
)

// forExplain is forExecution for EXPLAIN. It chooses the plan as the explained statement itself would, from
// the same cache and with the same lessons. If planning for these very arguments arrives at that plan too,
// it shows the estimates for them.
func (p planner) forExplain(ctx context.Context, explain *Statement, at *table.Statement, args []datum.Datum) (choice, error) {
	q, err := p.explained(explain.query)
	if err != nil {
		return choice{}, err
	}
	statement := &Statement{Parameters: explain.Parameters, query: q, zone: explain.zone, now: explain.now, labels: explain.labels, adHoc: true}
	c, err := p.forExecution(ctx, statement, at, args)
	if err != nil {
		return c, err
	}
	in := plan.Input{Schema: at.Schema(), Parameters: explain.Parameters, Peek: args, Observed: c.lesson.observed, Usable: at.CanUse}
	if statement.plan.Sensitive {
		in.Values = args
	}
	estimated, err := p.build(ctx, explain.query, in)
	if err == nil {
		c.Plan = estimated.Explaining(c.Plan)
	}
	return c, err
}

// explained returns the query that an EXPLAIN is about.
func (p planner) explained(explain *query) (*query, error) {
	if explain.explains != nil {
		return explain.explains, nil
	}
	text := syntax.Explained(explain.text)
	if len(text) > maxCachedQuery {
		return &query{text: text, tree: explain.tree.GetExplainStmt().Query, declared: explain.declared}, nil
	}
	return p.engine.plans.parse(text, explain.declared)
}

// finishAnalyzed runs the query of an EXPLAIN ANALYZE, and waits for its time to be confirmed, so that the report has that wait too.
func (s *Session) finishAnalyzed(ctx context.Context, p *Portal) error {
	s.block.statement = p.run.Statement
	if _, err := p.run.Drain(ctx); err != nil {
		return err
	}
	return s.block.txn.AwaitConfirmation(ctx)
}
