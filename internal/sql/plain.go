package sql

import (
	"cmp"
	"context"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
)

// A statement is plain if its transaction is (table/plain.go), and it has no routine and no types from an older schema.
// This file has that test, and the rare work that Session.openPlan calls for when the test fails or a table is offline.
// The test only saves work, so each check here must also pass for a plain statement.

// isPlain is asked again once the statement has its plan, since a new plan may run routines.
func (s *Session) isPlain(p *Portal, schema *catalog.Schema) bool {
	return s.block.txn.IsPlain() && s.calls.env == nil && !p.target.plan.needs.runsRoutines &&
		!p.source.isOutdatedIn(schema) && s.settings.CopyShards == 0
}

// checkBeforePlan infers a statement's types again, and checks that its user may read at an imported snapshot.
func (s *Session) checkBeforePlan(ctx context.Context, p *Portal, at *table.Statement) error {
	if err := s.inferAgain(ctx, p, at.Schema()); err != nil || s.restrictedBy == nil || !s.block.txn.HasImported() {
		return err
	}
	return s.variables.user.CheckSnapshot(p.target.query.needs.Load(), s.block.user, at.Schema(), s.settings.Planner, at.Readers(), at.Snapshot())
}

// checkAfterLocks fits a plan to an imported snapshot, to the block's own rewrites, and to foreign keys that are newer
// than the block's writes. It reports whether the statement must take its snapshot again.
func (s *Session) checkAfterLocks(ctx context.Context, p *Portal, planned *plan.Plan, at *table.Statement) (again bool, _ error) {
	if err := cmp.Or(s.block.checkLabels(p.target.query, planned, at), s.restrictCopy(p.target.query, at)); err != nil {
		return false, err
	}
	if again, err := s.takeOverCopy(ctx, planned, &p.target.plan.needs, at); again || err != nil || !at.HasNewerKeys() {
		return again, err
	}
	return at.CheckNewerKeys(ctx, planned.Sources())
}

// admitRoutines checks that the user may call a plan's routines, and notes what a routine or its caller uses.
func (s *Session) admitRoutines(p *Portal, planned *plan.Plan, schema *catalog.Schema) error {
	runsRoutines := p.target.plan.needs.runsRoutines
	if runsRoutines {
		if err := s.checkExecute(schema, planned.Routines...); err != nil {
			return err
		}
		s.block.txn.AllowNesting()
	}
	if s.calls.env == nil {
		s.calls.used.forget()
	}
	if s.calls.env == nil && !runsRoutines {
		return nil
	}
	if s.calls.env != nil {
		s.calls.batch.noteNested(s, schema, p.target.plan)
	}
	return s.calls.used.addPlan(schema, planned)
}

// keepFirstSchema follows the snapshot of a block that may keep its catalogs. It reports whether the statement must take
// another: the snapshot of a dump must not have a transaction's rows without its definitions.
func (s *Session) keepFirstSchema(ctx context.Context, usesTables bool, schema *catalog.Schema) (again bool, _ error) {
	if !usesTables && len(schema.Reservers()) > 0 {
		s.block.txn.ForgetSnapshot()
		return true, s.planner.awaitInstalls(ctx, schema)
	}
	s.block.firstSchema = schema
	return false, nil
}

var errLockTimeout = pgerr.New(pgerr.LockNotAvailable, "canceling statement due to lock timeout")

// awaitOnline waits for a table that is offline. That stands for PostgreSQL's lock on it, so lock_timeout applies.
func (s *Session) awaitOnline(ctx context.Context, offlineIn *catalog.Schema) error {
	fault.Reach("sql.awaiting-change")
	ctx, cancel := s.withLockTimeout(ctx)
	defer cancel()
	return s.engine.Leases.AwaitVersion(ctx, offlineIn.Version+1)
}

func (s *Session) withLockTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.settings.LockTimeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeoutCause(ctx, s.settings.LockTimeout, errLockTimeout)
}
