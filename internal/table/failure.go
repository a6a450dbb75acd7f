package table

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// A transaction that has lost a lock can put its own version of a row together with what another has committed
// since changing that row. No order of the two gives that state. If the transaction goes on, its commit is refused.
// But an error is final, and a client may act on a row, so the versions are compared before it gets either.

// maxComparedRows bounds the rows that a transaction reads again to compare them, but for the last time that it does.
// One that has lost a lock, and goes on for many statements, would otherwise take quadratic time.
const maxComparedRows = 1 << 18

// dependsOnRows reports whether an error is a cardinality violation, a data exception or the violation of a constraint.
func dependsOnRows(err error) bool {
	failure, ok := errors.AsType[*pgerr.Error](err)
	return ok && failure.Code >= "21" && failure.Code < "24"
}

// ConfirmFailure returns what to report for a statement's error, which may be nil.
func (s *Statement) ConfirmFailure(ctx context.Context, failure error) error {
	if !dependsOnRows(failure) {
		return failure
	}
	// The buffer does not say which keys ON CONFLICT has found free.
	if len(s.txn.arbiters) > 0 {
		if err := s.confirmGrants(ctx); err != nil {
			return err
		}
	}
	return s.txn.confirmFailure(ctx, s.schema, s.start, s.snapshot, failure)
}

// confirmFailure returns the error of confirmNoRival, if any, in place of one that depends on rows.
func (t *Txn) confirmFailure(ctx context.Context, schema *catalog.Schema, earlier int, snapshot base.Timestamp, failure error) error {
	if !dependsOnRows(failure) || schema == nil {
		return failure
	}
	return cmp.Or(t.confirmNoRival(ctx, schema, earlier, snapshot), failure)
}

// confirmOwnRows calls confirmNoRival once a statement has read both a write of its transaction and anything else.
// Once is enough: whoever gets one of the locks after that commits after the snapshot. For the same
// reason, a transaction that has had its snapshot since before its locks needs no call.
func (s *Statement) confirmOwnRows(ctx context.Context) error {
	if !s.readOwnRow || !s.readSeveral || s.ownRowsConfirmed || s.reader != nil || s.txn.KeepsSnapshot() {
		return nil
	}
	err := s.txn.confirmNoRival(ctx, s.schema, s.start, s.snapshot)
	s.ownRowsConfirmed = err == nil
	return err
}

// confirmNoRival returns 40001 if another has changed a row that the transaction had locked, or has taken
// a key of one of the first so many writes, which were made before the snapshot.
func (t *Txn) confirmNoRival(ctx context.Context, schema *catalog.Schema, earlier int, snapshot base.Timestamp) error {
	if !t.MayHoldLocks() {
		return nil
	}
	if lost, err := t.kv.MayHaveLostLocks(ctx); !lost {
		return err
	}
	if t.comparedRows > maxComparedRows {
		return txn.ErrLocksLost
	}
	var checks []txn.Write
	for row := range t.buffer.lockedRows() {
		if table, _ := schema.IndexByID(row.table.Primary.ID); table == nil {
			continue // dropped or truncated, which no lock prevents
		}
		key, err := t.db.locate(row.table.Primary, row.key)
		if err != nil {
			return err
		}
		checks = append(checks, txn.Write{Key: key, Op: txn.Check, Expect: row.time})
	}
	t.comparedRows += len(checks)
	err := t.kv.CheckVersions(ctx, checks)
	if _, changed := errors.AsType[*txn.Refusal](err); changed {
		return errConcurrentUpdate
	}
	if err == nil && !t.autocommit {
		err = t.confirmFreeKeys(ctx, schema, earlier, snapshot)
	}
	return err
}

// confirmFreeKeys fails if another's row has a primary key or a unique value that one of the first n writes has found free,
// or may have had it at the snapshot.
func (t *Txn) confirmFreeKeys(ctx context.Context, schema *catalog.Schema, n int, snapshot base.Timestamp) error {
	var keys []uniqueKey
	for i := range min(n, t.buffer.writes.len) {
		var err error
		if keys, err = t.appendTakenKeys(keys, schema, t.buffer.writes.at(i)); err != nil {
			return err
		}
	}
	t.comparedRows += len(keys)
	for some := range slices.Chunk(keys, maxUniqueKeys) {
		locks := make([]txn.Lock, len(some))
		for i, c := range some {
			locks[i] = c.lock
			locks[i].Mode = txn.Peek
		}
		found, err := t.lock(ctx, locks, txn.Block, txn.NoValues)
		if err != nil {
			return err
		}
		for i, c := range some {
			taken := !absent(found[i].Entry)
			if taken && !c.index.Primary {
				if taken, err = t.rowIsUnwritten(c, found[i].Entry); err != nil {
					return err
				}
			}
			if taken || absent(found[i].Entry) && found[i].Changed > snapshot {
				return errConcurrentUpdate
			}
		}
	}
	return nil
}

// appendTakenKeys appends the primary key and the unique values that a write has and its committed row has not.
func (t *Txn) appendTakenKeys(keys []uniqueKey, schema *catalog.Schema, w *write) ([]uniqueKey, error) {
	definition, _ := schema.IndexByID(w.table.Primary.ID)
	if definition == nil || w.row == nil {
		return keys, nil
	}
	table := t.db.compile(definition)
	if w.base == nil {
		c, err := t.db.newUniqueKey(table, table.Primary, w.key)
		if err != nil {
			return nil, err
		}
		keys = append(keys, c)
	}
	for _, index := range table.Secondary {
		if !index.Unique || !index.Published || !index.State.Inserts() || index.ForTarget {
			continue
		}
		value, err := t.buffer.newUniqueValue(w, index, w.base)
		if expr.Interrupted(err) {
			return nil, err
		}
		if value == nil { // also if the index is newer than the write, and cannot hold it
			continue
		}
		c, err := t.db.newUniqueKey(table, index, value)
		if err != nil {
			return nil, err
		}
		keys = append(keys, c)
	}
	return keys, nil
}

// lockedRows yields the committed versions that the transaction has replaced, or read under a lock.
func (b *buffer) lockedRows() iter.Seq[lockedRead] {
	return func(yield func(lockedRead) bool) {
		for i := range b.writes.len {
			w := b.writes.at(i)
			if !w.superseded && w.base != nil && w.baseTime != txn.Tentative && !yield(lockedRead{w.table, w.key, w.baseTime}) {
				return
			}
		}
		for _, read := range b.lockedReads {
			if position := b.last(read.table, read.key); position != none && b.writes.at(position).baseTime == read.time {
				continue
			}
			if !yield(read) {
				return
			}
		}
	}
}
