package table

import (
	"bytes"
	"context"

	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

// Insert adds a row. The caller has applied defaults, NOT NULL and CHECK.
// Conflicts with committed rows are reported by Finish or by Commit.
func (s *Statement) Insert(table *catalog.Table, values []datum.Datum) error {
	b := &s.txn.buffer
	format := s.txn.db.compile(table)
	t := s.openToWrite(format)
	key, row, err := b.Encode(s.env(), format, values, txn.Entry{}, len(table.Columns))
	if err != nil {
		return err
	}
	if err := b.Insert(t, key, row); err != nil || !s.Fires(table) {
		return err
	}
	return s.Triggers().AfterRow(Change{Table: table, Event: catalog.OnInsert, New: values})
}

// Update replaces a locked row. It reports false, and does nothing, if the
// statement has written that row before. No column after the first n has been assigned.
func (s *Statement) Update(table *catalog.Table, old Ref, values []datum.Datum, n int) (bool, error) {
	b := &s.txn.buffer
	format := s.txn.db.compile(table)
	t := s.openToWrite(format)
	key, row, err := b.Encode(s.env(), format, values, old.entry, n)
	if err != nil {
		return false, err
	}
	if bytes.Equal(key, old.entry.Key) {
		if done, err := s.replace(t, old, row); !done {
			return false, err
		}
		changed, err := changesKeys(format, old.entry.Value, values)
		if changed {
			s.changedKeys = append(s.changedKeys, b.Len()-1)
		}
		return true, err
	}
	if done, err := s.replace(t, old, nil); !done {
		return false, err
	}
	s.changedKeys = append(s.changedKeys, b.Len()-1)
	s.moved = append(s.moved, movedRow{t, key, row, b.Len() - 1})
	return true, b.Charge(len(key) + len(row) + moveOverhead)
}

// A movedRow has a new primary key. The row that is there now may be about to
// move too (SET id = id + 1), so it takes its place only when all have left.
type movedRow struct {
	table    *writeset.Table
	key, row []byte
	deletion int // its position
}

// Delete removes a row that is locked in the mode txn.ForUpdate. It reports false, and does nothing, if the
// statement has written that row before.
func (s *Statement) Delete(table *catalog.Table, old Ref) (bool, error) {
	return s.replace(s.openToWrite(s.txn.db.compile(table)), old, nil)
}

// Finish ends a statement that has written. As the SQL standard has it, keys
// must be unique, and foreign keys must hold, now and not after each row.
func (s *Statement) Finish(ctx context.Context) error {
	defer s.forgetLockedKeys()
	if err := s.checkResumed(); err != nil {
		return err
	}
	err := s.finishUpdates(ctx)
	if err == nil && s.schema.HasForeignKeys() {
		if err = s.checkOutlivedReferences(ctx); err == nil {
			err = s.runActions(ctx, s.start)
		}
	}
	if err == nil {
		err = s.requireJudges(ctx)
	}
	// The commit checks the same, without a call of its own.
	if err == nil && (!s.txn.autocommit || s.txn.upserts.schema != nil) {
		err = s.checkUnique(ctx, s.start)
	}
	if err == nil && !s.txn.autocommit && s.schema.HasForeignKeys() {
		err = s.checkImmediateKeys(ctx)
	}
	if err == nil {
		err = s.checkReturnedRows(ctx)
	}
	if err == nil && s.txn.upserts.any() { // a row that met a conflict leaves nothing for the commit to check
		err = s.ConfirmIndexes(ctx)
	}
	return err
}

// finishUpdates does what is left of the updates that have changed a key.
func (s *Statement) finishUpdates(ctx context.Context) error {
	if err := s.lockChangedKeys(ctx); err != nil {
		return err
	}
	for _, m := range s.moved {
		if m.row == nil {
			continue // see PlaceMovedRow
		}
		if err := s.txn.buffer.Move(m.table, m.key, m.row, m.deletion); err != nil {
			return err
		}
	}
	s.moved, s.movedKeys = nil, nil
	return nil
}

// movedKeys finds the first few of a statement's moved rows by their new keys.
type movedKeys struct {
	listed    int
	positions map[movedKey]int
}

type movedKey struct {
	table *writeset.Table
	key   string
}

// PlaceMovedRow follows a Conflict that has met no row. If the statement is moving one to the
// primary key of the values, that takes its place now, and the caller must look for a conflict again.
func (s *Statement) PlaceMovedRow(table *catalog.Table, values []datum.Datum) (placed bool, _ error) {
	if len(s.moved) == 0 {
		return false, nil
	}
	if s.movedKeys == nil {
		s.movedKeys = &movedKeys{positions: map[movedKey]int{}}
	}
	b, keys, format := &s.txn.buffer, s.movedKeys, s.txn.db.compile(table)
	for ; keys.listed < len(s.moved); keys.listed++ {
		m := s.moved[keys.listed]
		keys.positions[movedKey{m.table, string(m.key)}] = keys.listed
		if err := b.Charge(len(m.key) + moveOverhead); err != nil {
			return false, err
		}
	}
	key, _, err := format.Primary.AppendKey(s.env(), nil, values)
	at, found := keys.positions[movedKey{b.Find(format), string(key)}]
	if !found || err != nil || s.moved[at].row == nil {
		return false, err
	}
	m := s.moved[at]
	s.moved[at].row = nil
	return true, b.Move(m.table, m.key, m.row, m.deletion)
}

func (s *Statement) replace(t *writeset.Table, old Ref, row []byte) (bool, error) {
	b := &s.txn.buffer
	previous := b.Last(t, old.entry.Key)
	if written, err := s.wrote(previous); written {
		return false, err
	}
	w := writeset.Write{Table: t, Key: b.Copy(old.entry.Key), Row: row, Base: old.entry.Value, BaseTime: old.entry.Time}
	err := b.Add(w, previous)
	return err == nil, err
}
