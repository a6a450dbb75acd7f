package table

import (
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/writeset"
)

// CheckUnwritten fails if the transaction keeps a snapshot, and a table has been written since.
// The caller must keep its writers out. It scans the table twice.
//
// A snapshot that is only reserved is given up instead. PostgreSQL's DDL would have kept that writer out from the
// start, so either comes first, and nothing shows that the whole block did not begin after the writer.
func (t *Txn) CheckUnwritten(ctx context.Context, table *catalog.Table) error {
	if !t.KeepsSnapshot() {
		return nil
	}
	if written, err := t.db.isWrittenSince(ctx, table, t.snapshot); err != nil {
		return err
	} else if !written {
		t.used.noteUnwritten(table.ID, t.snapshot)
		return nil
	} else if t.reserved {
		t.ForgetSnapshot()
		return nil
	}
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: relation %q was written between the transaction's snapshot and its lock", table.Name).
		WithHint("Use READ COMMITTED, or begin the transaction with LOCK TABLE.")
}

func (db *DB) isWrittenSince(ctx context.Context, table *catalog.Table, since base.Timestamp) (bool, error) {
	reader := db.Begin(txn.ReadCommitted, true)
	defer reader.Rollback()
	s, err := reader.Statement(ctx)
	if err != nil {
		return false, err
	}
	rows, newest, err := s.countRows(ctx, table)
	if err != nil || newest > since {
		return true, err
	}
	s.snapshot = since // any write was a deletion
	then, _, err := s.countRows(ctx, table)
	return then != rows, err
}

// A commit has no write in a table that its transaction has rewritten, truncated or dropped. So it would not notice
// that another had changed a row there, or given it a child, after a loss of its lock. The leaders are asked instead.

// confirmBeforeRewrite asks them once the table's writers are kept out, so that no election during the rewrite fails it.
func (t *Txn) confirmBeforeRewrite(ctx context.Context, table *catalog.Table) error {
	if t.buffer.Find(t.db.compile(table)) == nil {
		return nil
	}
	err := t.requireRowLocks(ctx)
	if err == nil {
		t.loading.confirmed = append(t.loading.confirmed, table.Primary().ID)
	}
	return err
}

// confirmReplaced asks them before the commit, if there is any other such table that others can see.
func (t *Txn) confirmReplaced(ctx context.Context) error {
	for _, buffered := range t.buffer.Tables() {
		if t.replacesShared(buffered) {
			defer fault.Reach("table.replaced-confirmed")
			return t.requireRowLocks(ctx)
		}
	}
	return nil
}

func (t *Txn) replacesShared(buffered *writeset.Table) bool {
	id := buffered.Primary.ID
	if !t.replacedByItself(id) || t.session.isFenced() && slices.Contains(t.loading.confirmed, id) {
		return false
	}
	shared, _ := t.ddl.schema.Published().IndexByID(id)
	return shared != nil
}

func (t *Txn) requireRowLocks(ctx context.Context) error {
	lost, err := t.kv.MayHaveLostLocks(ctx)
	if lost || t.kv.HasLostLocks() {
		return txn.ErrLocksLost
	}
	return err
}

// addReplacedChecks is for a loss after that question. The table is offline by then, so no rival can commit a write there. But one
// that was waiting can get a row's lock, and commit. The checks are smaller than the writes that they stand for, and do not count toward the commit's size.
func (d *derivation) addReplacedChecks() error {
	start := len(d.batch.Writes)
	for _, buffered := range d.buffer.Tables() {
		if !d.replacesShared(buffered) || d.schema.Published().TableByID(buffered.ID).Primary().ID != buffered.Primary.ID {
			continue
		}
		for row := range d.buffer.LockedRows() {
			if row.Table != buffered {
				continue
			}
			key, err := d.db.locate(buffered.Primary, row.Key)
			if err != nil {
				return err
			}
			if check := d.addOnce(txn.Write{Key: key, Op: txn.Check, Expect: row.Expectation()}); check.Expect == txn.Present {
				check.Expect = row.Expectation()
			}
		}
	}
	d.unreadable += txn.Charge(d.batch.Writes[start:])
	return nil
}

// refusesReplaced reports whether one of those checks has met a rival.
func (c *commit) refusesReplaced(refusal *txn.Refusal) bool {
	return c.replacedByItself(refusal.Key.Index) && slices.Contains([]shardapi.Reason{txn.Changed, txn.Missing, txn.LockHeld}, refusal.Reason)
}

// countRows also returns when the newest row was written.
func (s *Statement) countRows(ctx context.Context, table *catalog.Table) (count int, newest base.Timestamp, _ error) {
	rows, err := s.Scan(&Scan{Table: table, Index: table.Primary(), Ranges: []Range{{}}, Whole: true})
	if err != nil {
		return 0, 0, err
	}
	for ; ; count++ {
		row, err := rows.Next(ctx)
		if row == nil {
			return count, newest, err
		}
		newest = max(newest, row.Ref.entry.Time)
	}
}
