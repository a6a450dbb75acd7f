package sql

import (
	"cmp"
	"context"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file has the calls of PostgreSQL's extended query protocol.

// Prepare makes a statement. The type of a parameter whose OID is 0, or is not given, is inferred.
func (s *Session) Prepare(ctx context.Context, name, text string, parameterOIDs []uint32) (err error) {
	defer s.large.release(nil)
	defer s.finishCall(&err)
	ctx, timer := s.startTimer(ctx)
	defer timer.pause()
	if name == "" {
		s.statements.close("")
	}
	declared := make([]datum.Type, len(parameterOIDs))
	for i, oid := range parameterOIDs {
		if declared[i], err = s.typeOfOID(ctx, oid); err != nil {
			return err
		}
	}
	parts, err := syntax.Split(make([]syntax.Statement, 0, 1), text)
	switch {
	case err != nil:
		return err
	case len(parts) > 1:
		return pgerr.New(pgerr.SyntaxError, "cannot insert multiple commands into a prepared statement")
	case len(parts) == 0:
		return s.addStatement(ctx, name, &query{declared: declared}, 0)
	}

	var q *query
	part, footprint := parts[0], parts[0].Footprint()
	if err := s.reserveLarge(ctx, footprint); err != nil {
		return err
	}
	if footprint > smallFootprint {
		q, err = s.engine.plans.parseLarge(part.Text, declared, footprint)
	} else {
		q, err = s.engine.plans.parse(part.Text, declared)
	}
	if err == nil {
		err = s.addStatement(ctx, name, q, footprint)
		s.block.noteParsed(q.tree)
	}
	return locate(err, text, part.Offset)
}

func (s *Session) addStatement(ctx context.Context, name string, q *query, footprint int64) error {
	statement, err := s.describe(ctx, q)
	if err != nil {
		return err
	}
	if statement.relative {
		now := s.TransactionTime()
		statement.now = &now
	}
	if statement.plan != nil {
		statement.labels = statement.plan.Labels
	}
	return s.statements.add(name, statement, footprint)
}

// describe works out the types of a query's parameters and columns.
func (s *Session) describe(ctx context.Context, q *query) (*Statement, error) {
	return s.describeOnce(ctx, q, false)
}

func (s *Session) describeOnce(ctx context.Context, q *query, waited bool) (_ *Statement, err error) {
	if err := s.block.checkAllowed(q.tree); err != nil {
		return nil, err
	}
	statement := &Statement{query: q, Parameters: q.declared, zone: s.Location(), period: s.block.period}
	if q.tree.GetDeclareCursorStmt() != nil {
		inner, err := s.describe(ctx, cursorQuery(q, q.declared))
		if err != nil {
			return nil, err
		}
		statement.Parameters, statement.inferred, statement.relative = inner.Parameters, inner.inferred, inner.relative
		return statement, nil
	}
	if create := q.tree.GetCreateTableAsStmt(); create != nil && q.variables == nil && syntax.Contains(create, func(*pg.ParamRef) bool { return true }) {
		inner, err := s.describe(ctx, &query{text: q.text, tree: create.Query, declared: q.declared})
		if err != nil {
			return nil, err
		}
		statement.Parameters = inner.Parameters
	}
	if q.tree == nil || !plan.Plannable(q.tree) || executed(q.tree) != nil {
		statement.relative = q.tree.GetCreateTableAsStmt() != nil || q.tree.GetSelectStmt() != nil // it may be: their queries are bound when they run
		statement.Columns, err = s.utilityColumns(ctx, q.tree)
		return statement, err
	}
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return nil, err
	}
	if err = s.authorize(q, schema); err == nil {
		statement.plan, err = s.planner.generic(ctx, q, schema)
		if !waited && mayPrecedeInstall(err, schema) {
			if err := s.planner.awaitInstalls(ctx, schema); err != nil {
				return nil, err
			}
			return s.describeOnce(ctx, q, true)
		}
	}
	if err == nil {
		statement.Parameters, statement.Columns, statement.inferred = statement.plan.Parameters, statement.plan.Columns, schema.Version
		statement.relative = statement.plan.HasRelative
		return statement, nil
	}
	if expr.Interrupted(err) {
		return nil, err
	}
	// No execution follows an error, so nothing else would show that the schema was an old one.
	confirmed, unconfirmed := s.planner.confirmedSchema(ctx)
	if unconfirmed == nil && confirmed.Version != schema.Version {
		return s.describeOnce(ctx, q, waited)
	}
	return nil, cmp.Or(unconfirmed, err)
}

// reload returns a statement that can run. For an evicted one, that is a copy
// with a tree and a plan, whose memory is reserved until the end of the call.
// If inferAgain is to follow, the plan need not have the statement's types.
func (s *Session) reload(ctx context.Context, statement *Statement, inferAgain bool) (*Statement, error) {
	if !statement.evicted {
		return statement, nil
	}
	if err := s.reserveLarge(ctx, statement.footprint); err != nil {
		return nil, err
	}
	q, err := s.engine.plans.parseLarge(statement.query.text, statement.query.declared, statement.footprint)
	if err != nil {
		return nil, err
	}
	if prepare := q.tree.GetPrepareStmt(); prepare != nil { // the text is that of SQL's PREPARE
		q = &query{text: q.text, tree: prepare.Query, declared: q.declared}
	}
	if err := s.block.checkAllowed(q.tree); err != nil {
		return nil, err
	}
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.authorize(q, schema); err != nil {
		return nil, err
	}
	loaded := &Statement{Parameters: statement.Parameters, Columns: statement.Columns, query: q, footprint: statement.footprint, zone: statement.zone, now: statement.now, labels: statement.labels}
	if inferAgain && schema.Version != statement.inferred {
		loaded.plan, err = s.planner.of(loaded).generic(ctx, q, schema)
		return loaded, err
	}
	return loaded, s.planner.replan(ctx, loaded, schema)
}

// Statement returns a prepared statement. It runs no SQL, so on an error the caller must call Fail.
func (s *Session) Statement(ctx context.Context, name string) (*Statement, error) {
	statement, err := s.statements.get(name)
	if err != nil {
		return nil, err
	}
	return statement, s.refresh(ctx, statement)
}

// CloseStatement forgets a prepared statement, if there is one. Its portals stay open.
func (s *Session) CloseStatement(name string) { s.statements.close(name) }

// Bind makes a portal. The arguments have the statement's parameter types.
func (s *Session) Bind(name string, statement *Statement, args []datum.Datum, sent []Sent, formats []int16) (err error) {
	defer s.finishCall(&err)
	if err := s.block.checkAllowed(statement.query.tree); err != nil {
		return err
	}
	s.block.enter()
	s.block.noteParsed(statement.query.tree)
	if err := s.portals.bind(name, statement, args, formats); err != nil {
		return err
	}
	s.portals.started++
	p := s.portals.get(name)
	if statement.period == s.block.period || statement.copiesOutText() {
		p.source.version, p.source.sent = statement.inferred, append(p.source.sent, sent...)
	}
	if name != "" { // the unnamed one usually runs at once, while the connection still holds the memory of its Bind message
		if err := s.portals.charge(p); err != nil {
			s.portals.close(name)
			return err
		}
	}
	p.sequence, p.needsSnapshot = s.portals.started, statement.Columns != nil
	p.search, p.keepsSearch = s.settings.Planner.Path.Search, executed(statement.query.tree) == nil
	return nil
}

// openBound opens the queries that have been bound, except the one that is about to run. A query sees the
// data as of its Bind, so this comes before any other statement runs, and before the client is answered.
// Bind does not do it, because a query that is executed at once can be its own transaction, and be retried.
func (s *Session) openBound(ctx context.Context, running *Portal) error {
	if s.block.failed {
		return nil // whatever ends the failure closes them
	}
	for _, p := range s.portals.named {
		if p != running && p.needsSnapshot {
			if err := s.openQuery(ctx, p); err != nil {
				return err
			}
		}
	}
	if p := &s.portals.unnamed; p != running && p.needsSnapshot {
		return s.openQuery(ctx, p)
	}
	return nil
}

// openQuery leaves a write or an EXPLAIN alone. As in PostgreSQL, those take their snapshot when they run.
func (s *Session) openQuery(ctx context.Context, p *Portal) error {
	defer s.large.release(p)
	p.needsSnapshot = false
	target, err := s.reload(ctx, p.target, p.source.version != 0)
	if err != nil {
		return err
	}
	if planned := target.plan; planned == nil || planned.Command == "EXPLAIN" || planned.Writes != "" && planned.Writes != plan.LocksRows {
		return nil
	}
	p.target = target
	s.block.statements++
	if err = s.open(ctx, p); err == nil {
		err = s.awaitKeptSnapshots(ctx, true)
	}
	if err != nil {
		p.close()
	}
	return err
}

// Flush is called before the client is sent the answers so far, in the middle of a request.
func (s *Session) Flush(ctx context.Context) (err error) {
	defer s.finishCall(&err)
	ctx, timer := s.startTimer(ctx)
	defer timer.pause()
	return s.beforeAnswer(ctx)
}

// ChargeUnnamedPortal is called when a connection releases the memory of a Bind
// message whose portal may not have run yet. A portal that does not fit is closed.
func (s *Session) ChargeUnnamedPortal() {
	if p := &s.portals.unnamed; p.state == bound && s.portals.charge(p) != nil {
		p.close()
	}
}

// Portal returns an open portal. On an error the caller must call Fail.
func (s *Session) Portal(name string) (*Portal, error) {
	if portal := s.portals.get(name); portal != nil && portal.state != closed {
		return portal, nil
	}
	if s.block.failed { // the failure may be what closed it
		return nil, errInFailedBlock
	}
	return nil, pgerr.New(pgerr.InvalidCursorName, "portal %q does not exist", name)
}

// ClosePortal closes a portal, if there is one.
func (s *Session) ClosePortal(name string) { s.portals.close(name) }

// A Lookahead reports whether a client's next message is Sync. A statement that is then
// alone in its transaction can commit as it runs, and be retried after a conflict.
type Lookahead interface{ SyncFollows() (bool, error) }

// Execute runs a portal until it ends, or is suspended after maxRows rows (0 for no limit).
func (s *Session) Execute(ctx context.Context, portal *Portal, maxRows int64, ahead Lookahead) (suspended bool, err error) {
	defer s.large.release(portal)
	defer s.finishCall(&err)
	var last bool
	if s.block.kind != explicit && portal.target.query.tree.GetTransactionStmt() == nil {
		if last, err = ahead.SyncFollows(); err != nil {
			return false, err
		}
	}
	ctx, timer := s.startTimer(ctx)
	defer timer.stop()
	if portal.cursor != nil {
		return false, pgerr.Unsupported("an Execute message for a cursor").WithHint("Use FETCH.")
	}
	if err := s.openBound(ctx, portal); err != nil {
		return false, err
	}
	target, err := s.reload(ctx, portal.target, portal.source.version != 0)
	if err != nil {
		return false, err
	}
	portal.target, portal.ahead = target, ahead
	return s.execute(ctx, portal, maxRows, last)
}
