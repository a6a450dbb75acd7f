package table

import (
	"bytes"
	"context"

	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
)

// Insert adds a row. The caller has applied defaults, NOT NULL and CHECK.
// Conflicts with committed rows are reported by Finish or by Commit.
func (s *Statement) Insert(table *catalog.Table, values []datum.Datum) error {
	b := &s.txn.buffer
	format := s.txn.db.compile(table)
	t := b.open(format)
	key, row, err := b.encode(format, values, txn.Entry{}, len(table.Columns))
	if err != nil {
		return err
	}
	return b.insert(t, key, row)
}

// Update replaces a locked row. It reports false, and does nothing, if the
// statement has written that row before. No column after the first n has been assigned.
func (s *Statement) Update(table *catalog.Table, old Ref, values []datum.Datum, n int) (bool, error) {
	b := &s.txn.buffer
	format := s.txn.db.compile(table)
	t := b.open(format)
	key, row, err := b.encode(format, values, old.entry, n)
	if err != nil {
		return false, err
	}
	if bytes.Equal(key, old.entry.Key) {
		return s.replace(t, old, row)
	}
	if done, err := s.replace(t, old, nil); !done {
		return false, err
	}
	s.moved = append(s.moved, movedRow{t, key, row, b.writes.len - 1})
	return true, b.charge(len(key) + len(row) + moveOverhead)
}

// A movedRow has a new primary key. The row that is there now may be about to
// move too (SET id = id + 1), so it takes its place only when all have left.
type movedRow struct {
	table    *bufferedTable
	key, row []byte
	deletion int // its position
}

// Delete removes a locked row. It reports false, and does nothing, if the
// statement has written that row before.
func (s *Statement) Delete(table *catalog.Table, old Ref) (bool, error) {
	return s.replace(s.txn.buffer.open(s.txn.db.compile(table)), old, nil)
}

// Finish ends a statement that has written. As the SQL standard has it, keys
// must be unique, and foreign keys must hold, now and not after each row.
func (s *Statement) Finish(ctx context.Context) error {
	defer s.forgetLockedKeys()
	if s.txn.buffer.writes.len > s.start+1 {
		s.txn.keepFirstReads()
	}
	err := s.insertMoved()
	if err == nil && s.schema.HasForeignKeys() {
		if err = s.checkOutlivedReferences(ctx); err == nil {
			err = s.runActions(ctx, s.start)
		}
	}
	if err == nil {
		err = s.checkFormerValues(ctx)
	}
	// The commit checks the same, without a call of its own.
	if err == nil && (!s.txn.autocommit || s.txn.upsertSchema != nil) {
		err = s.checkUnique(ctx, s.start)
	}
	if err == nil && !s.txn.autocommit && s.schema.HasForeignKeys() {
		err = s.checkImmediateKeys(ctx)
	}
	if err == nil {
		err = s.checkReturnedRows(ctx)
	}
	return err
}

func (s *Statement) insertMoved() error {
	b := &s.txn.buffer
	for _, m := range s.moved {
		if err := b.insert(m.table, m.key, m.row); err != nil {
			return err
		}
		if b.moves == nil {
			b.moves, b.movedFrom = map[int]int{}, map[int]int{}
		}
		b.moves[m.deletion], b.movedFrom[b.writes.len-1] = b.writes.len-1, m.deletion
	}
	s.moved = nil
	return nil
}

func (s *Statement) replace(t *bufferedTable, old Ref, row []byte) (bool, error) {
	b := &s.txn.buffer
	previous := b.last(t, old.entry.Key)
	if previous >= s.start {
		return false, nil
	}
	w := write{table: t, key: b.arena.copy(old.entry.Key), row: row, base: old.entry.Value, baseTime: old.entry.Time}
	err := b.add(w, previous)
	return err == nil, err
}

func (b *buffer) insert(t *bufferedTable, key, row []byte) error {
	previous := b.last(t, key)
	if previous != none && b.writes.at(previous).row != nil {
		return t.Primary.Duplicate(key)
	}
	return b.add(write{table: t, key: key, row: row}, previous)
}

// encode returns a row's primary entry. old is the version that an UPDATE replaces, and assigned is as for Update.
func (b *buffer) encode(t *codec.Table, values []datum.Datum, old txn.Entry, assigned int) (key, row []byte, err error) {
	if b.scratch == nil {
		b.scratch = make([]byte, 0, minChunkBytes)
	}
	if key, _, err = t.Primary.AppendKey(b.env, b.scratch[:0], values); err != nil {
		return nil, nil, err
	}
	n := len(key)
	if b.scratch, err = t.AppendRow(key, values); err != nil {
		return nil, nil, err
	}
	remainder := codec.RemainderOf(old.Value, len(t.Columns), old.Time)
	if !bytes.Equal(key, old.Key) {
		remainder.Inserted = 0 // the row is new under its key
	}
	if lacksDefaults(t.Table, remainder.Columns) {
		assigned = len(t.Columns)
	}
	b.scratch = append(b.scratch[:n], remainder.AppendSparing(b.scratch[n:], len(t.Columns), assigned)...)
	both := b.arena.copy(b.scratch)
	return both[:n:n], both[n:], nil
}
