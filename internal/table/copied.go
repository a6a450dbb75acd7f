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

// A block that has read a table may have copied it, in the database or in its client. If it then drops, empties or renames
// the table or a column, the copy must lack no write. The node cannot tell which value went where, so every read counts.

// A fence is a lock by which a block keeps all of a table's writers out.
type fence struct {
	table catalog.TableID
	since base.Timestamp // no other transaction has written the table after this
}

func (u *usedDefinitions) fenceOn(id catalog.TableID) *fence {
	if i := slices.IndexFunc(u.fences, func(f fence) bool { return f.table == id }); i >= 0 {
		return &u.fences[i]
	}
	return nil
}

// noteUnwritten records that a table is locked, and that no other transaction has written it after a time.
func (u *usedDefinitions) noteUnwritten(id catalog.TableID, since base.Timestamp) {
	if f := u.fenceOn(id); f != nil {
		f.since = min(f.since, since)
	} else {
		u.fences = append(u.fences, fence{id, since})
	}
}

// NoteLocks is given the tables whose writers were kept out before the last statement took its snapshot.
func (t *Txn) NoteLocks(locked []catalog.TableID) {
	for _, id := range locked {
		t.used.noteUnwritten(id, t.last.snapshot)
	}
}

// KeepLocks follows RollbackTo. locked are the tables whose writers are still kept out.
func (t *Txn) KeepLocks(locked []catalog.TableID) {
	t.used.fences = slices.DeleteFunc(t.used.fences, func(f fence) bool { return !slices.Contains(locked, f.table) })
}

// noteScanned comes when a scan is first asked for rows. To open a scan reads nothing, as under EXPLAIN or LIMIT 0.
func (s *Statement) noteScanned(scan *Scan) {
	if s.reader == nil && len(scan.Ranges) > 0 {
		s.txn.used.noteRowsRead(scan.Table.ID, s.snapshot)
	}
}

func (u *usedDefinitions) noteRowsRead(id catalog.TableID, at base.Timestamp) {
	if read := u.readOf(id); read != nil && (read.rowsAt == 0 || at < read.rowsAt) {
		read.rowsAt = at
	}
}

// HasRead reports whether a block has read rows of a table that others can see. ROLLBACK TO does not make its client forget them.
func (t *Txn) HasRead(id catalog.TableID) bool {
	read := t.used.readOf(id)
	return read != nil && read.rowsAt != 0
}

// UncheckedCopies returns the tables of which the transaction's DDL discards anything, and that others may have written since it read them.
func (t *Txn) UncheckedCopies() (tables []catalog.TableID) {
	for _, read := range t.used.tablesRead {
		if f := t.used.fenceOn(read.ID); read.rowsAt != 0 && (f == nil || f.since > read.rowsAt) && t.ddl.schema.Discards(read.ID) {
			tables = append(tables, read.ID)
		}
	}
	return tables
}

// CheckCopy fails if another transaction has written such a table since the read, or if that can no longer be known.
// The caller must keep the table's writers out. It scans the table twice.
func (t *Txn) CheckCopy(ctx context.Context, id catalog.TableID) error {
	read, table := t.used.readOf(id), t.ddl.schema.Published().TableByID(id)
	if table.Primary().ID != read.Primary().ID {
		return catalog.ErrConflict(read.Name)
	}
	var written bool
	var err error
	if staging := t.Staging(id); staging != nil && staging.HasFilled() { // its own job has written every row
		written, err = t.db.differsSince(ctx, table, len(read.Columns), read.rowsAt)
	} else {
		written, err = t.db.isWrittenSince(ctx, table, read.rowsAt)
	}
	const detail = "The transaction drops, empties or renames what it may have copied"
	const hint = "Begin the transaction with LOCK TABLE."
	switch {
	case pgerr.Is(err, pgerr.SnapshotTooOld):
		return pgerr.New(pgerr.SerializationFailure, "could not serialize access: relation %q may have been written since the transaction read it", read.Name).
			WithDetail(detail + ", and its read is older than the retention.").WithHint(hint)
	case err != nil:
		return err
	case written:
		return pgerr.New(pgerr.SerializationFailure, "could not serialize access: relation %q has been written since the transaction read it", read.Name).
			WithDetail(detail + ".").WithHint(hint)
	}
	t.used.noteUnwritten(id, read.rowsAt)
	return nil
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
