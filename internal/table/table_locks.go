package table

import (
	"context"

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
