package table

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

// GuardCopies comes before the commit of DDL. A transaction that has read a table and discards some of it may have copied
// that. If it has no lock on the table, as during an upgrade or at SERIALIZABLE, another's write could miss the copy. So the table
// goes offline, the commit point checks that nobody has written it since the read, and open writers cannot commit afterwards.
func (t *Txn) GuardCopies(locked []catalog.TableID) {
	for _, read := range t.used.tablesRead {
		if slices.Contains(locked, read.ID) || !t.ddl.schema.Discards(read.ID) {
			continue
		}
		edit := t.ddl.schema.EditPrivately(nil)
		edit.Require(read.ID, catalog.Offline|catalog.Copied)
		t.ddl.schema = edit.Schema()
		if t.isolation != txn.Serializable { // where the shards validate the read
			t.ddl.copies = append(t.ddl.copies, read)
		}
	}
}

// checkCopies is that check. The tables must be offline on every node.
func (t *Txn) checkCopies(ctx context.Context) error {
	for _, read := range t.ddl.copies {
		if err := t.checkCopy(ctx, read); err != nil {
			return err
		}
	}
	return nil
}

// CheckCopiesOf makes the same check at once, after a DDL statement, for tables that the transaction has locked. The first
// held of those were locked before the statement, whose private schema was earlier, or nil. They are checked only if it has discarded
// a column whose last copy may be from before the lock.
// After a read that is older than the retention, only inserts and updates can be seen. After a fill not even those can, so it fails.
func (t *Txn) CheckCopiesOf(ctx context.Context, locked []catalog.TableID, held int, earlier *catalog.Schema) error {
	for _, read := range t.used.tablesRead {
		place := slices.Index(locked, read.ID)
		if f := t.used.fenceOn(read.ID); place < 0 || f != nil && f.since <= read.at || !t.ddl.schema.Discards(read.ID) {
			continue
		}
		isNew := place >= held && !t.KeepsSnapshot() && read.tookRows
		if !isNew && !t.discardsStaleCopy(read, earlier) {
			continue
		}
		if err := t.checkCopy(ctx, read); err != nil && !pgerr.Is(err, pgerr.SnapshotTooOld) {
			return err
		}
		t.used.noteUnwritten(read.ID, read.at)
	}
	return nil
}

func (t *Txn) discardsStaleCopy(read tableRead, earlier *catalog.Schema) bool {
	if t.isolation == txn.Serializable { // where the shards validate the read
		return false
	}
	for slot := range read.Columns {
		if t.ddl.schema.DiscardsColumn(read.ID, slot) && (earlier == nil || !earlier.DiscardsColumn(read.ID, slot)) && t.used.mayBeStale(read, slot) {
			return true
		}
	}
	return false
}

func (t *Txn) checkCopy(ctx context.Context, read tableRead) error {
	table := t.ddl.schema.Published().TableByID(read.ID)
	if table.Primary().ID != read.Primary().ID {
		return catalog.ErrConflict(read.Name)
	}
	var written bool
	var err error
	if staging := t.Staging(read.ID); staging != nil && staging.HasFilled() { // its own job has written every row
		written, err = t.db.differsSince(ctx, table, len(read.Columns), read.at)
		if pgerr.Is(err, pgerr.SnapshotTooOld) {
			return pgerr.New(pgerr.SerializationFailure, "could not serialize access: relation %q may have been written since the transaction read it", read.Name).
				WithDetail("The transaction discards values that it may have copied, and its read is older than the retention.").WithHint("Begin the transaction with LOCK TABLE.")
		}
	} else {
		written, err = t.db.isWrittenSince(ctx, table, read.at)
	}
	if !written || err != nil {
		return err
	}
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: relation %q has been written since the transaction read it", read.Name).
		WithDetail("The transaction discards values that it may have copied.").WithHint("Begin the transaction with LOCK TABLE, or stop the writers.")
}

// differsSince reports whether a table's rows have other values than at some time, in so many of their first columns.
func (db *DB) differsSince(ctx context.Context, table *catalog.Table, columns int, since base.Timestamp) (bool, error) {
	reader := db.Begin(txn.ReadCommitted, true)
	defer reader.Rollback()
	s, err := reader.Statement(ctx)
	if err != nil {
		return false, err
	}
	now, err := s.hashRows(ctx, table, columns)
	if err != nil {
		return false, err
	}
	s.snapshot = since
	then, err := s.hashRows(ctx, table, columns)
	return now != then, err
}

// hashRows returns a hash of the first columns of all rows, whatever their order.
func (s *Statement) hashRows(ctx context.Context, table *catalog.Table, columns int) (sum uint64, _ error) {
	rows, err := s.Scan(&Scan{Table: table, Index: table.Primary(), Ranges: []Range{{}}, Whole: true})
	if err != nil {
		return 0, err
	}
	format, values := s.txn.db.compile(table), make([]datum.Datum, len(table.Columns))
	for encoded := []byte(nil); ; sum += xxhash.Sum64(encoded) {
		row, err := rows.Next(ctx)
		if row == nil {
			return sum, err
		}
		copy(values[:columns], row.Values)
		if encoded, err = format.AppendRestoredRow(append(encoded[:0], row.Ref.entry.Key...), values); err != nil {
			return 0, err
		}
	}
}
