package table

import (
	"bytes"
	"context"
	"slices"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

// Rows are locked in PostgreSQL's modes. An UPDATE takes txn.Exclusive, which is FOR NO KEY UPDATE. A DELETE takes
// txn.ForUpdate, and so does an UPDATE once it turns out to change one of its row's keys. A foreign key's child
// takes txn.ForKeyShare on its parent. So each key of a row stays with that row while anybody refers to it.

// locksKeys is false if a test wants it to be as if every lock that guards a key were lost.
func locksKeys() bool { return !fault.On("table.no-key-locks") }

// modeToAsk returns the mode in which to ask for a lock.
func modeToAsk(mode txn.LockMode) txn.LockMode {
	if mode == txn.ForUpdate && !locksKeys() {
		return txn.Exclusive
	}
	return mode
}

// lockOf returns the lock of a locked read, to be taken again or under another key.
func lockOf(read writeset.LockedRead, key txn.Key) txn.Lock {
	return txn.Lock{Key: key, Mode: modeToAsk(read.Mode)}
}

// keyColumns returns the columns of a table's secondary indexes that a foreign key could refer to.
func keyColumns(table *catalog.Table) (slots []int) {
	for _, index := range table.Indexes[1:] {
		if !index.Unique || !index.Published || index.ForTarget || index.Predicate != nil {
			continue
		}
		first := len(slots)
		for _, key := range index.Keys {
			slot, plain := key.Column()
			if !plain {
				slots = slots[:first]
				break
			}
			slots = append(slots, slot)
		}
	}
	return slots
}

// changesKeys reports whether some values differ from a stored row in one of its table's keyColumns.
func changesKeys(table *codec.Table, stored []byte, values []datum.Datum) (bool, error) {
	slots := keyColumns(table.Table)
	if len(slots) == 0 {
		return false, nil
	}
	old := make([]datum.Datum, len(table.Columns))
	err := table.Decode(stored, old)
	return slices.ContainsFunc(slots, func(slot int) bool { return old[slot] != values[slot] && !sameKey(old[slot], values[slot]) }), err
}

func sameKey(a, b datum.Datum) bool {
	return bytes.Equal(datum.AppendKey(nil, a, datum.Order{}), datum.AppendKey(nil, b, datum.Order{}))
}

// keepsKeys reports whether the newest entry under a lock is the row that was read, with the keys that it had then.
func keepsKeys(table *codec.Table, read, newest txn.Entry) (bool, error) {
	if newest.Time <= 0 || !bytes.Equal(read.Key, newest.Key) || codec.InsertTime(read.Value, read.Time) != codec.InsertTime(newest.Value, newest.Time) {
		return false, nil
	}
	values := make([]datum.Datum, len(table.Columns))
	if err := table.Decode(newest.Value, values); err != nil {
		return false, err
	}
	changed, err := changesKeys(table, read.Value, values)
	return !changed, err
}

// strengthen locks FOR UPDATE the committed rows that some writes replace, whose locks the
// transaction has in a weaker mode. It returns the positions of those that SKIP LOCKED has passed over.
func (t *Txn) strengthen(ctx context.Context, positions []int, wait txn.Wait) (passed []int, _ error) {
	b := &t.buffer
	positions = slices.DeleteFunc(positions, func(position int) bool { return b.At(position).Base == nil })
	if len(positions) == 0 || !locksKeys() {
		return nil, nil
	}
	for some := range slices.Chunk(positions, maxBatch) {
		locks := make([]txn.Lock, len(some))
		for i, position := range some {
			w := b.At(position)
			key, err := t.db.locate(w.Table.Primary, w.Key)
			if err != nil {
				return nil, err
			}
			locks[i] = txn.Lock{Key: key, Existing: true, Mode: txn.ForUpdate}
		}
		locked, err := t.lock(ctx, locks, wait, txn.NoValues)
		if err != nil {
			return nil, err
		}
		for i, position := range some {
			if w := b.At(position); locked[i].Skipped {
				passed = append(passed, position)
			} else if err := b.AddLockedRead(w.Table.Table, txn.Entry{Key: w.Key, Time: w.BaseTime}, txn.ForUpdate); err != nil {
				return nil, err
			}
		}
	}
	return passed, nil
}

// lockChangedKeys waits for whoever shares the keys that the statement's updates have changed, and keeps others from doing so.
func (s *Statement) lockChangedKeys(ctx context.Context) error {
	_, err := s.txn.strengthen(ctx, take(&s.changedKeys, len(s.changedKeys)), txn.Block)
	return err
}

// lockOwnRows deals with the rows that come from the buffer. They were locked when they were written, but perhaps not FOR UPDATE.
// It replaces those that the statement is not to use by absent ones.
func (l locker) lockOwnRows(ctx context.Context, rows []txn.Entry) error {
	b := &l.txn.buffer
	var positions []int
	for i, row := range rows {
		if row.Time == writeset.Uncommitted && l.isOverwritten(row) {
			rows[i] = txn.Entry{}
		} else if row.Time == writeset.Uncommitted && l.how.Mode == txn.ForUpdate {
			positions = append(positions, b.Last(b.Find(l.table), row.Key))
		}
	}
	passed, err := l.txn.strengthen(ctx, positions, l.how.Wait)
	for i := 0; i < len(rows) && len(passed) > 0; i++ {
		if rows[i].Time == writeset.Uncommitted && b.Last(b.Find(l.table), rows[i].Key) == passed[0] {
			rows[i], passed = txn.Entry{}, passed[1:]
		}
	}
	return err
}
