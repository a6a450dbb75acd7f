package table

import (
	"bytes"
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

// Insert adds a row. The caller has applied defaults, NOT NULL and CHECK.
// Conflicts with committed rows are reported by Finish or by Commit.
func (s *Statement) Insert(table *catalog.Table, values []datum.Datum) (err error) {
	if format := s.txn.db.compile(table); s.spill.spiller != nil {
		err = s.insertOrSpill(format, values)
	} else {
		_, _, err = s.insert(format, values)
	}
	if err != nil || !s.Fires(table) {
		return err
	}
	return s.Triggers().AfterRow(Change{Table: table, Event: catalog.OnInsert, New: values, Position: s.txn.buffer.Len() - 1})
}

// insert buffers a row. It returns its encoding even if the buffer refuses that.
func (s *Statement) insert(format *codec.Table, values []datum.Datum) (key, row []byte, err error) {
	b := &s.txn.buffer
	t := s.openToWrite(format)
	if key, row, err = b.Encode(s.env(), format, values, txn.Entry{}, len(format.Columns)); err != nil {
		return nil, nil, err
	}
	return key, row, b.Insert(t, key, row)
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
	if err == nil && s.awaitedInstall {
		err = s.checkInstalled()
	}
	if err == nil && s.spill.spiller != nil {
		err = s.endSpill(ctx)
	}
	if err == nil && s.schema.HasForeignKeys() {
		if err = s.checkOutlivedReferences(ctx); err == nil {
			err = s.runActions(ctx, s.start)
		}
	}
	if err == nil {
		err = s.requireJudges(ctx)
	}
	// The commit checks the same, without a call of its own.
	if err == nil && (!s.txn.autocommit || s.txn.upserts.schema != nil || s.txn.buffer.InsertsOverLockedRead()) {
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
	return s.placeMovedRows()
}

func (s *Statement) placeMovedRows() error {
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

// movedKeys finds the first few of a statement's moved rows by their new keys in unique indexes.
type movedKeys struct {
	listed    map[base.IndexID]int
	positions map[keyName]int
}

// PlaceMovedRow follows a Conflict that has met no row. If the statement is moving one that has a key
// of the values in an arbiter, that takes its place now, and the caller must look for a conflict again.
func (s *Statement) PlaceMovedRow(table *catalog.Table, arbiters []*catalog.Index, values []datum.Datum) (placed bool, _ error) {
	for i := 0; i < len(arbiters) && len(s.moved) > 0; i++ {
		format := s.txn.db.compile(table)
		index := format.Index(arbiters[i].ID)
		if err := s.listMovedKeys(format, index); err != nil {
			return false, err
		}
		key, ok, err := s.uniqueKeyOf(format, index, values)
		if err != nil {
			return false, err
		} else if !ok {
			continue
		}
		if at, found := s.movedKeys.positions[key.name()]; found && s.moved[at].row != nil {
			m := s.moved[at]
			s.moved[at].row = nil
			return true, s.txn.buffer.Move(m.table, m.key, m.row, m.deletion)
		}
	}
	return false, nil
}

func (s *Statement) listMovedKeys(format *codec.Table, index *codec.Index) error {
	if s.movedKeys == nil {
		s.movedKeys = &movedKeys{map[base.IndexID]int{}, map[keyName]int{}}
	}
	b, keys, values := &s.txn.buffer, s.movedKeys, make([]datum.Datum, len(format.Columns))
	for ; keys.listed[index.ID] < len(s.moved); keys.listed[index.ID]++ {
		m := s.moved[keys.listed[index.ID]]
		if m.row == nil || m.table != b.Find(format) {
			continue
		}
		if err := s.txn.db.decodeFilled(s.env(), format, m.row, values); err != nil {
			return err
		}
		key, ok, err := s.uniqueKeyOf(format, index, values)
		if ok {
			keys.positions[key.name()] = keys.listed[index.ID]
			err = b.Charge(len(key.lock.Bytes) + moveOverhead)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
