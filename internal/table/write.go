package table

import (
	"bytes"
	"context"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/table/codec"
)

// Insert adds a row. The caller has applied defaults, NOT NULL and CHECK.
// Clashes with committed rows are reported by Finish or by Commit.
func (s *Statement) Insert(table *catalog.Table, values []datum.Datum) error {
	b := &s.txn.buffer
	t := b.open(s.txn.db.compile(table))
	key, row, err := b.encode(t.Table, values)
	if err != nil {
		return err
	}
	return b.insert(t, key, row)
}

// Update replaces a locked row. It reports false, and does nothing, if the
// statement has written that row before.
func (s *Statement) Update(table *catalog.Table, old Ref, values []datum.Datum) (bool, error) {
	b := &s.txn.buffer
	t := b.open(s.txn.db.compile(table))
	key, row, err := b.encode(t.Table, values)
	if err != nil {
		return false, err
	}
	if bytes.Equal(key, old.entry.Key) {
		return s.replace(t, old, row)
	}
	if done, err := s.replace(t, old, nil); !done {
		return false, err
	}
	s.moved = append(s.moved, movedRow{t, key, row})
	return true, b.charge(len(key) + len(row))
}

// A movedRow has a new primary key. The row that is there now may be about to
// move too (SET id = id + 1), so it takes its place only when all have left.
type movedRow struct {
	table    *bufferedTable
	key, row []byte
}

// Delete removes a locked row. It reports false, and does nothing, if the
// statement has written that row before.
func (s *Statement) Delete(table *catalog.Table, old Ref) (bool, error) {
	return s.replace(s.txn.buffer.open(s.txn.db.compile(table)), old, nil)
}

// Finish ends a statement that has written. As the SQL standard has it, keys
// must be unique now, not after each row.
func (s *Statement) Finish(ctx context.Context) error {
	for _, m := range s.moved {
		if err := s.txn.buffer.insert(m.table, m.key, m.row); err != nil {
			return err
		}
	}
	s.moved = nil
	if s.txn.autocommit && s.txn.upsertSchema == nil {
		return nil // the commit checks the same, without a call of its own
	}
	return s.checkUnique(ctx)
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

// encode returns a row's primary entry.
func (b *buffer) encode(t *codec.Table, values []datum.Datum) (key, row []byte, err error) {
	if b.scratch == nil {
		b.scratch = make([]byte, 0, minChunkBytes)
	}
	if key, _, err = t.Primary.AppendKey(b.scratch[:0], values); err != nil {
		return nil, nil, err
	}
	n := len(key)
	if b.scratch, err = t.AppendRow(key, values); err != nil {
		return nil, nil, err
	}
	both := b.arena.copy(b.scratch)
	return both[:n:n], both[n:], nil
}
