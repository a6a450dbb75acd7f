package sql

import (
	"context"

	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/syntax"
)

// An unprepared statement has parsed, as a shape with literals or else as it stands.
type unprepared struct {
	syntax.Statement
	query    *query
	literals []syntax.Literal
}

// Query runs the statements of a text, as one transaction unless they say
// otherwise. A syntax error in any of them means that none is run.
func (s *Session) Query(ctx context.Context, text string) (err error) {
	defer s.vacate(&s.unnamed)
	defer s.conclude(&err)
	s.CloseStatement("")
	parts, err := syntax.Split(make([]syntax.Statement, 0, 1), text)
	if err != nil {
		return err
	}
	var footprint int64
	for _, part := range parts {
		footprint += part.Footprint()
	}
	if err := s.occupy(ctx, footprint); err != nil {
		return err
	}
	statements := make([]unprepared, len(parts))
	for i, part := range parts {
		if statements[i], err = s.engine.parseUnprepared(part); err != nil {
			return locate(err, text, part.Offset)
		}
	}
	if len(statements) == 0 {
		if err := s.endImplicit(ctx); err != nil {
			return err
		}
		return s.client.Empty()
	}
	for i := range statements {
		if err := s.runUnprepared(ctx, &statements[i], i == len(statements)-1); err != nil {
			return locate(err, text, statements[i].Offset)
		}
	}
	return nil
}

func (e *Engine) parseUnprepared(part syntax.Statement) (u unprepared, err error) {
	u.Statement = part
	if len(part.Text) <= maxCachedQuery {
		if shape, literals := syntax.Lift(part.Text); literals != nil {
			types := make([]datum.Type, len(literals))
			for i, literal := range literals {
				types[i] = literal.Kind.Type()
			}
			if u.query, err = e.parse(shape, types); err == nil && !u.query.unfit.Load() {
				u.literals = literals
				return u, nil
			}
		}
	}
	u.query, err = e.parse(part.Text, nil)
	return u, err
}

func (s *Session) runUnprepared(ctx context.Context, u *unprepared, last bool) error {
	statement, args, err := s.describeUnprepared(ctx, u)
	if err != nil {
		return err
	}
	if len(statement.Parameters) > len(args) {
		return pgerr.New(pgerr.UndefinedParameter, "there is no parameter $%d", len(statement.Parameters))
	}
	s.unnamed.bind(statement, args, nil)
	statement.adHoc, s.unnamed.announce = true, true
	_, err = s.execute(ctx, &s.unnamed, 0, last)
	return err
}

// describeUnprepared tries the shape. If anything is wrong with that, the
// statement as it stands has the last word, and gives the error if there is one.
func (s *Session) describeUnprepared(ctx context.Context, u *unprepared) (*Statement, []datum.Datum, error) {
	if u.literals == nil {
		statement, err := s.describe(ctx, u.query)
		return statement, nil, err
	}
	statement, shapeErr := s.describe(ctx, u.query)
	if shapeErr == nil {
		if args, err := s.parseLiterals(u.literals, statement.Parameters); err == nil {
			return statement, args, nil
		}
	} else if pgerr.Is(shapeErr, pgerr.CannotConnectNow) {
		return nil, nil, shapeErr
	}
	exact, err := s.engine.parse(u.Text, nil)
	if err != nil {
		return nil, nil, err
	}
	if statement, err = s.describe(ctx, exact); err == nil && shapeErr != nil {
		u.query.unfit.Store(true)
	}
	return statement, nil, err
}

func (s *Session) parseLiterals(literals []syntax.Literal, types []datum.Type) (args []datum.Datum, err error) {
	args = make([]datum.Datum, len(literals))
	for i, literal := range literals {
		if args[i], err = datum.ParseText(types[i], literal.Text, s.Location()); err != nil {
			return nil, err
		}
	}
	return args, nil
}
