package table

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
)

// A transaction that has lost a lock can put its own version of a row together with what another has committed
// since changing that row. No order of the two gives that state. If the transaction goes on, its commit is refused.
// But an error is final, so the versions are compared before one is reported.

// maxComparedRows bounds the rows that a transaction reads again for its errors, but for the last time that it does.
// One that has lost a lock, and catches errors with savepoints, would otherwise take quadratic time.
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
	return s.txn.confirmFailure(ctx, s.schema, failure)
}

// confirmFailure returns 40001 in place of an error that depends on rows, if another has changed one that the transaction had locked.
func (t *Txn) confirmFailure(ctx context.Context, schema *catalog.Schema, failure error) error {
	if !dependsOnRows(failure) || !t.MayHoldLocks() || schema == nil {
		return failure
	}
	if lost, err := t.kv.MayHaveLostLocks(ctx); !lost {
		return cmp.Or(err, failure)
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
	return cmp.Or(err, failure)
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
