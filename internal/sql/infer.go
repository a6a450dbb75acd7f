package sql

import (
	"context"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// PostgreSQL locks a statement's tables from its Parse to the end of the transaction, so no column
// changes its type between the two. Here one can. A statement that was parsed in its own transaction
// therefore takes its types from the schema that it runs under, and reads its arguments again from
// what the client sent. One from an earlier transaction keeps its types, as in PostgreSQL,
// unless it has none to keep: see copiesOutText.

// A Sent is an argument as the client has sent it.
type Sent struct {
	Text   string // unless it is Binary
	Binary bool
}

// A source is what a portal's arguments were read from, if their types may still change.
type source struct {
	version uint64           // of the schema that the types were inferred under, or 0 if they are final
	simple  *simpleStatement // if the arguments are its literals
	sent    []Sent           // otherwise
}

// isOutdatedIn reports whether the types may still change, and were inferred under another version of a schema.
func (s *source) isOutdatedIn(schema *catalog.Schema) bool {
	return s.version != 0 && s.version != schema.Version
}

// errRetyped is not retried by the node: only the client can send the values again.
var errRetyped = pgerr.New(pgerr.SerializationFailure, "a column has changed its type since the statement's values were sent")

// copiesOutText reports whether the statement is a COPY TO of text or CSV without parameters. Preparing one tells its client of no type.
func (s *Statement) copiesOutText() bool {
	return s.plan != nil && s.plan.Copy != nil && !s.plan.Copy.In && s.plan.Copy.Format != plan.CopyBinary && len(s.Parameters) == 0
}

// inferAgain gives a portal's statement the types that it would have if it had been parsed under a schema.
func (s *Session) inferAgain(ctx context.Context, p *Portal, schema *catalog.Schema) error {
	if !p.source.isOutdatedIn(schema) {
		return nil
	}
	next, args, err := s.reread(ctx, p, schema)
	if err != nil {
		return err
	}
	sameName := func(a, b plan.Column) bool { return a.Name == b.Name }
	switch old, now := p.target.plan.Copy, next.plan.Copy; {
	// A COPY TO of text that has sent nothing takes the new columns, as if it had come later.
	case old != nil && (old.In || p.sent || old.Format == plan.CopyBinary) && !slices.EqualFunc(old.Columns, now.Columns, sameName):
		return pgerr.ErrResultChanged
	case old != nil && !copyGoesOn(old, now) && (p.sent || old.Format == plan.CopyBinary):
		return errRetyped
	case p.cursor != nil: // it is being declared, so nobody knows its columns yet
		p.Statement = next
	case p.needsHeader:
		next.adHoc, p.Statement = true, next
	case !sameColumns(next.Columns, p.Statement.Columns):
		return pgerr.ErrResultChanged
	}
	p.target, p.args, p.source.version = next, args, schema.Version
	return nil
}

func (s *Session) reread(ctx context.Context, p *Portal, schema *catalog.Schema) (*Statement, []datum.Datum, error) {
	describe := func(q *query) (*Statement, error) {
		if err := s.authorize(q, schema); err != nil {
			return nil, err
		}
		generic, err := s.planner.of(p.target).generic(ctx, q, schema)
		if err != nil {
			return nil, err
		}
		return &Statement{Parameters: generic.Parameters, Columns: generic.Columns, query: q, plan: generic, zone: p.target.zone, now: p.target.now, labels: p.target.labels, footprint: p.target.footprint}, nil
	}
	if p.source.simple != nil {
		return s.describeSimple(p.source.simple, describe)
	}
	next, err := describe(p.target.query)
	if err != nil {
		return nil, nil, withoutPosition(err)
	}
	args, err := s.rereadArguments(p, next.Parameters)
	return next, args, err
}

// rereadArguments returns a portal's arguments in some types. Those may differ from its own only if it has a source.
func (s *Session) rereadArguments(p *Portal, types []datum.Type) (args []datum.Datum, err error) {
	args = slices.Clone(p.args)
	for i, sent := range p.source.sent {
		t, was := types[i], p.target.Parameters[i]
		switch {
		case args[i].IsNull() || t.Same(was):
			continue
		case sent.Binary && (t.IsInteger() && was.IsInteger() || t.IsString() && was.IsString()):
			sent.Text = string(datum.AppendText(nil, was, args[i], nil))
		case sent.Binary:
			return nil, errRetyped
		}
		if args[i], err = s.ParseText(t, sent.Text); err != nil {
			return nil, err
		}
	}
	return args, nil
}

// DescribeLater has Execute describe the portal's columns before its first row, if they may still change. It reports whether it will.
func (p *Portal) DescribeLater() bool {
	p.needsHeader = p.state == bound && p.source.version != 0 && p.Statement.Columns != nil && !p.Statement.told && len(p.Formats) <= 1
	return p.needsHeader
}

// DescribeNow undoes DescribeLater.
func (p *Portal) DescribeNow() { p.needsHeader = false }
