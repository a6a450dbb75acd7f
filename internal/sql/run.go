package sql

import (
	"context"
	"math/rand/v2"
	"time"

	"ledgerline/internal/admission"
	"ledgerline/internal/control"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/exec"
	"ledgerline/internal/sql/plan"
)

const (
	// maxAttempts bounds the runs of an autocommit statement. Under READ COMMITTED
	// it loses only to a deadlock or a lost lock, so it never comes near.
	maxAttempts = 200
	// maxBackoff bounds the random pause before another attempt.
	maxBackoff = 20 * time.Millisecond
)

var errStatementTimeout = pgerr.New(pgerr.QueryCanceled, "canceling statement due to statement timeout")

// execute runs a portal. If it is the last of its query, or comes before Sync,
// that ends an implicit transaction.
func (s *Session) execute(ctx context.Context, p *Portal, maxRows int64, last bool) (isSuspended bool, err error) {
	tree := p.target.query.tree
	if tree == nil {
		return false, s.client.Empty()
	}
	if err := s.block.admits(tree); err != nil {
		return false, err
	}
	if timeout := s.settings.StatementTimeout; timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, errStatementTimeout)
		defer cancel()
	}
	s.enterBlock()
	s.block.statements++
	tag, err := s.advance(ctx, p, maxRows, last)
	if err != nil {
		p.close()
		return false, err
	}
	if p.state == suspended {
		return true, nil
	}
	p.run.Close()
	clear(p.args) // they may be large, and the portal lasts as long as its transaction
	if last {
		if err := s.endImplicit(ctx); err != nil {
			return false, err
		}
	}
	if s.block.txn != nil && !s.hasSuspendedPortal() {
		s.block.txn.Rest()
	}
	return false, s.client.Complete(tag)
}

// advance does the work of execute that depends on the kind of statement.
func (s *Session) advance(ctx context.Context, p *Portal, maxRows int64, last bool) (Tag, error) {
	switch p.state {
	case suspended:
		return s.send(ctx, p, maxRows)
	case finished:
		if p.target.plan == nil || p.target.Columns == nil {
			return Tag{}, pgerr.New(pgerr.NotInPrerequisiteState, "portal cannot be run again")
		}
		return tagOf(p.target.plan.Plan, 0), nil
	}
	s.runs++
	p.state, p.started = finished, s.runs
	if p.target.plan == nil && executed(p.target.query.tree) != nil {
		if err := s.redirect(ctx, p); err != nil {
			return Tag{}, err
		}
	}
	if p.target.plan == nil {
		command, err := s.utility(ctx, p, last)
		return Tag{Command: command}, err
	}
	ticket, err := s.awaitTurn(ctx, p.target.plan.Plan)
	if err != nil {
		return Tag{}, err
	}
	defer ticket.Leave()
	autocommit := last && s.block.kind == implicit && s.block.txn == nil
	if c := p.target.plan.Copy; c != nil && c.In {
		return s.copyIn(ctx, p, autocommit)
	}
	return s.runPlanned(ctx, p, maxRows, autocommit)
}

// awaitTurn holds back, or refuses, the first statement of a transaction on an
// overloaded node. What touches no table always runs: an operator needs it most then.
func (s *Session) awaitTurn(ctx context.Context, planned *plan.Plan) (admission.Ticket, error) {
	switch {
	case !planned.UsesTables && planned.Writes == "":
		return admission.Ticket{}, nil
	case s.block.admitted:
		return admission.Continue(), nil
	}
	ticket, err := admission.Enter(ctx, &s.turn)
	s.block.admitted = err == nil
	return ticket, err
}

func tagOf(p *plan.Plan, rows int64) Tag {
	return Tag{Command: p.Command, Rows: rows, Counted: p.Command != "EXPLAIN"}
}

// runPlanned runs a query or a write. A write is run to its end, and committed
// if it is a whole transaction, before its rows are sent.
func (s *Session) runPlanned(ctx context.Context, p *Portal, maxRows int64, autocommit bool) (tag Tag, err error) {
	began, planned := time.Now(), p.target.plan.Plan
	writes := planned.Writes != "" && planned.Writes != plan.LocksRows
	for attempt := 1; ; attempt++ {
		var written int64
		if err = s.start(ctx, p, autocommit, began); err == nil && writes {
			written, err = s.write(ctx, p, autocommit)
		}
		switch {
		case err != nil:
		case planned.Copy != nil:
			tag, err = s.copyOut(ctx, p)
		case planned.Columns != nil:
			tag, err = s.send(ctx, p, maxRows)
		default:
			tag = tagOf(planned, written)
		}
		if err == nil || !autocommit || p.shown || !s.prepareRetry(ctx, err, attempt) {
			break
		}
	}
	if planned.UsesTables && planned.Copy == nil { // watching a build must not slow it
		observe(writes, time.Since(began))
	}
	return tag, err
}

// start takes a schema and a timestamp, and readies the portal's plan to run under them.
func (s *Session) start(ctx context.Context, p *Portal, autocommit bool, began time.Time) error {
	if writes := p.target.plan.Writes; writes != "" && s.block.readOnly {
		return readOnlyError(writes)
	}
	for {
		at, err := s.transaction(autocommit).Statement(ctx)
		if err != nil {
			return err
		}
		planned, err := s.planFor(p.target, at, p.args)
		if err != nil {
			return err
		}
		if planned.Offline { // for one version, so each wait ends a TRUNCATE or a DROP
			if err := at.AwaitSchema(ctx); err != nil {
				return err
			}
			continue
		}
		if s.block.began.IsZero() {
			s.block.began = began
		}
		s.block.statement = at
		p.run.Close()
		p.run = exec.Execution{
			Env: expr.Env{
				Params: p.args, Zone: s.Location(), Session: (*functions)(s),
				TransactionTime: s.block.began, StatementTime: began,
			},
			Statement: at, Workspace: s.engine.workspace, Shards: s.engine.Tables.Shards(),
			Autocommit: autocommit, LockTimeout: s.settings.LockTimeout,
		}
		return p.run.Start(ctx, planned)
	}
}

func readOnlyError(command string) error {
	return pgerr.New(pgerr.ReadOnlyTransaction, "cannot execute %s in a read-only transaction", command)
}

// write runs a started write to its end, and returns how many rows it wrote.
func (s *Session) write(ctx context.Context, p *Portal, autocommit bool) (int64, error) {
	width := len(p.target.Columns)
	if c := p.target.plan.Copy; c != nil && !c.In {
		width = len(c.Columns)
	}
	count, err := p.run.Drain(ctx, width)
	if err == nil && autocommit {
		err = s.commitWrites(ctx)
	}
	return count, err
}

// prepareRetry reports whether an autocommit statement that failed is to be run
// again. If so, it has undone the attempt.
func (s *Session) prepareRetry(ctx context.Context, failure error, attempt int) bool {
	if attempt == maxAttempts || !pgerr.Is(failure, pgerr.SerializationFailure) && !pgerr.Is(failure, pgerr.DeadlockDetected) {
		return false
	}
	retries.Inc()
	s.rollbackWrites()
	if attempt > 1 { // if ctx ends, the next attempt says why
		control.Sleep(ctx, rand.N(min(time.Duration(attempt)*time.Millisecond, maxBackoff)))
	}
	return true
}

// send sends a portal's rows, and suspends it after maxRows of them.
func (s *Session) send(ctx context.Context, p *Portal, maxRows int64) (Tag, error) {
	p.state = finished
	s.block.statement = p.run.Statement
	for count := int64(0); count < maxRows || maxRows <= 0; count++ {
		row, err := p.run.Next(ctx)
		if err != nil {
			return Tag{}, err
		}
		if row == nil {
			return tagOf(p.target.plan.Plan, count), s.announce(p)
		}
		if err := s.sendRow(p, row[:len(p.Statement.Columns)]); err != nil {
			return Tag{}, err
		}
	}
	p.state = suspended
	return Tag{}, nil
}

func (s *Session) sendRow(p *Portal, row []datum.Datum) error {
	if err := s.announce(p); err != nil {
		return err
	}
	return s.client.Row(row)
}

// announce comes before the first row. It is put off until then, so that a
// statement can still be run again.
func (s *Session) announce(p *Portal) error {
	if p.shown = true; !p.announce {
		return nil
	}
	p.announce = false
	return s.client.Columns(p.Statement.Columns)
}
