package sql

import (
	"context"

	"ledgerline/internal/sql/exec"
)

// A statement's tree and plan take some hundred times the memory of its text.
// So a large one runs in the engine's room, and no session keeps its tree
// between calls. If it is prepared, the session shelves it: it keeps the text,
// and looks for the rest in a cache that all share, or else parses it again.

// smallFootprint is what a statement may take without being counted.
const smallFootprint = 128 << 10

// Working reports whether the session's transaction has begun to work, and so may hold locks.
func (s *Session) Working() bool { return s.block.admitted }

// occupy takes room until the end of the call, if the footprint is large.
func (s *Session) occupy(ctx context.Context, footprint int64) error {
	if footprint <= smallFootprint {
		return nil
	}
	err := s.engine.room.Enter(ctx, footprint, s.Working() || s.occupied > 0)
	if err == nil {
		s.occupied += footprint
	}
	return err
}

// vacate ends a call that may have taken room. p is the portal that it ran, if any.
func (s *Session) vacate(p *Portal) {
	if s.occupied == 0 {
		return
	}
	if p != nil && p.state != suspended {
		if p.Statement != nil && p.Statement.adHoc {
			p.close()
			p.Statement = nil
		}
		p.target, p.run = p.Statement, exec.Execution{}
	}
	s.engine.room.Leave(s.occupied)
	s.occupied = 0
}

// shelve drops the tree and the plan of a query or a write.
func (s *Statement) shelve(footprint int64) {
	if s.plan != nil && s.plan.Copy == nil {
		s.query, s.plan, s.shelved = &query{text: s.query.text, declared: s.query.declared}, nil, footprint
	}
}

// unshelve returns a statement in a form that can run.
func (s *Session) unshelve(ctx context.Context, statement *Statement) (*Statement, error) {
	if statement.shelved == 0 {
		return statement, nil
	}
	if err := s.occupy(ctx, statement.shelved); err != nil {
		return nil, err
	}
	q, err := s.engine.largeQueries.parse(statement.query.text, statement.query.declared, statement.shelved)
	if err != nil {
		return nil, err
	}
	if err := s.block.admits(q.tree); err != nil {
		return nil, err
	}
	schema, err := s.schema(ctx)
	if err != nil {
		return nil, err
	}
	whole := &Statement{Parameters: statement.Parameters, Columns: statement.Columns, query: q}
	return whole, s.replan(whole, schema)
}
