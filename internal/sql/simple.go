package sql

import (
	"context"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A simpleStatement is one parsed statement of the simple query protocol. If it has
// literals, query is its parameterized form, which similar statements share.
type simpleStatement struct {
	syntax.Statement
	query    *query
	literals []syntax.Literal
}

// Query runs the statements of a text, as one transaction unless they say
// otherwise. A syntax error in any of them means that none is run.
func (s *Session) Query(ctx context.Context, text string) (err error) {
	defer s.large.release(&s.portals.unnamed)
	defer s.finishCall(&err)
	defer func() { s.spent = 0 }()
	statements, err := s.parseQuery(ctx, text)
	if err != nil {
		return err
	}
	if len(statements) > 1 {
		s.block.scriptTime = time.Now()
		defer func() { s.block.scriptTime = time.Time{} }()
	}
	lastControl := -1 // the last statement that may begin a block
	for i := range statements {
		if statements[i].query.tree.GetTransactionStmt() != nil {
			lastControl = i
		}
	}
	for i := range statements {
		if err := s.runSimple(ctx, &statements[i], i > lastControl, i == len(statements)-1); err != nil {
			return locate(err, text, statements[i].Offset)
		}
	}
	return nil
}

// parseQuery returns the statements of a text, and answers one that has none. Its time counts toward the first.
func (s *Session) parseQuery(ctx context.Context, text string) ([]simpleStatement, error) {
	ctx, timer := s.startTimer(ctx)
	defer timer.pause()
	s.statements.close("")
	if err := s.openBound(ctx, &s.portals.unnamed); err != nil {
		return nil, err
	}
	parts, err := syntax.Split(make([]syntax.Statement, 0, 1), text)
	if err != nil {
		return nil, err
	}
	var footprint int64
	for _, part := range parts {
		footprint += part.Footprint()
	}
	if err := s.reserveLarge(ctx, footprint); err != nil {
		return nil, err
	}
	statements := make([]simpleStatement, len(parts))
	for i, part := range parts {
		if statements[i], err = parseSimple(s.engine.plans, part); err != nil {
			return nil, locate(err, text, part.Offset)
		}
	}
	if len(statements) == 0 {
		if err := s.block.endImplicit(ctx); err != nil {
			return nil, err
		}
		return nil, s.client.Empty()
	}
	return statements, nil
}

func parseSimple(cache *planCache, part syntax.Statement) (simpleStatement, error) {
	if len(part.Text) <= maxCachedQuery {
		if text, literals := syntax.Parameterize(part.Text); literals != nil {
			const few = 8 // that fit on the stack
			types := make([]datum.Type, 0, few)
			for _, literal := range literals {
				types = append(types, literal.Kind.Type())
			}
			if q, err := cache.parse(text, types); err == nil && !q.unplannable.Load() {
				return simpleStatement{part, q, literals}, nil
			}
		}
	}
	q, err := cache.parse(part.Text, nil)
	return simpleStatement{part, q, nil}, err
}

func (s *Session) runSimple(ctx context.Context, simple *simpleStatement, transient, last bool) error {
	ctx, timer := s.startTimer(ctx)
	defer timer.stop()
	statement, args, err := s.describeSimple(simple, func(q *query) (*Statement, error) { return s.describe(ctx, q) })
	if err != nil {
		return err
	}
	if len(statement.Parameters) > len(args) {
		return pgerr.New(pgerr.UndefinedParameter, "there is no parameter $%d", len(statement.Parameters))
	}
	p := &s.portals.unnamed
	p.bind(statement, args, nil)
	statement.adHoc, p.needsHeader, p.transient = true, true, transient
	p.source.version, p.source.simple = statement.inferred, simple
	_, err = s.execute(ctx, p, 0, last)
	return err
}

// describeSimple tries the parameterized form first. If that fails, it falls back
// on the original text, so that any error is about what the client wrote.
func (s *Session) describeSimple(simple *simpleStatement, describe func(*query) (*Statement, error)) (*Statement, []datum.Datum, error) {
	statement, firstErr := describe(simple.query)
	switch {
	case simple.literals == nil, pgerr.Is(firstErr, pgerr.CannotConnectNow), pgerr.Is(firstErr, pgerr.InsufficientPrivilege), firstErr != nil && expr.Interrupted(firstErr):
		return statement, nil, firstErr
	case firstErr == nil && statement.plan != nil && !statement.plan.NeedsLiterals: // SELECT INTO has no plan, and takes no parameters
		if args, err := s.parseLiterals(simple.literals, statement.Parameters); err == nil {
			return statement, args, nil
		}
	}
	original, err := s.engine.plans.parse(simple.Text, nil)
	if err != nil {
		return nil, nil, err
	}
	statement, err = describe(original)
	if err == nil && firstErr != nil {
		simple.query.unplannable.Store(true)
	}
	return statement, nil, err
}

// parseLiterals refuses large values. Those are left to the binder, which charges their memory.
func (s *Session) parseLiterals(literals []syntax.Literal, types []datum.Type) (args []datum.Datum, err error) {
	args = make([]datum.Datum, len(literals))
	bytes := 0
	for i, literal := range literals {
		if args[i], err = s.ParseText(types[i], literal.Text); err != nil {
			return nil, err
		}
		bytes += len(args[i].Text())
		if bytes > smallFootprint {
			return nil, datum.ErrDecodedTooLarge
		}
	}
	return args, nil
}
