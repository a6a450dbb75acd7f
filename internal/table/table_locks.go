package table

import (
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
)

// CheckUnwritten fails if the transaction keeps a snapshot, and a table has been written since.
// The caller must keep its writers out. It scans the table twice.
func (t *Txn) CheckUnwritten(ctx context.Context, table *catalog.Table) error {
	if !t.KeepsSnapshot() {
		return nil
	}
	reader := t.db.Begin(txn.ReadCommitted, true)
	defer reader.Rollback()
	s, err := reader.Statement(ctx)
	if err != nil {
		return err
	}
	rows, newest, err := s.countRows(ctx, table)
	if err != nil {
		return err
	}
	if newest <= t.snapshot { // so any write was a deletion
		s.snapshot = t.snapshot
		if then, _, err := s.countRows(ctx, table); err != nil || then == rows {
			return err
		}
	}
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: relation %q was written between the transaction's snapshot and its lock", table.Name).
		WithHint("Use READ COMMITTED, or begin the transaction with LOCK TABLE.")
}

// A commit has no write and no check in a table that its transaction has rewritten, truncated or dropped. So it would not notice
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
		id := buffered.Primary.ID
		if !t.replacedByItself(id) || t.session.isFenced() && slices.Contains(t.loading.confirmed, id) {
			continue
		}
		if shared, _ := t.ddl.schema.Published().IndexByID(id); shared != nil {
			return t.requireRowLocks(ctx)
		}
	}
	return nil
}

func (t *Txn) requireRowLocks(ctx context.Context) error {
	lost, err := t.kv.MayHaveLostLocks(ctx)
	if lost || t.kv.HasLostLocks() {
		return txn.ErrLocksLost
	}
	return err
}

// checkNotRotated fails if another transaction has given a written table's name to another table. That waits for no
// writer, and its client may have archived the old table by now, since nobody can name it any more.
func checkNotRotated(schema *catalog.Schema, written *catalog.Table) error {
	if heir := schema.Published().Object(written.FullName()); heir != nil && heir.ID != written.ID && heir.IsTable() && schema.TableByID(written.ID) != nil && !schema.Drafts(written.ID) {
		return pgerr.New(pgerr.SerializationFailure, "could not serialize access: another table has replaced %q since the transaction wrote to it", written.Name).
			WithHint("The transaction might succeed if retried.")
	}
	return nil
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
