package table

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/expr"
)

// A transaction that has lost a lock can put its own version of a row together with what another has committed
// since changing that row. No order of the two gives that state. If the transaction goes on, its commit is refused.
// But an error is final, and a client may act on a row, so the versions are compared before it gets either.

// maxComparedRows bounds the rows that a transaction reads again to compare them, but for the last time that it does.
// One that cannot restore its locks, and goes on for many statements, would otherwise take quadratic time.
const maxComparedRows = 1 << 18

// fewLocks is how many a block restores at the first chance. It puts off more for as long as it can, because
// a leader that has granted thousands no longer vouches for the lost locks of a commit.
const fewLocks = 1024

// A lockRecovery paces a transaction's work after it has lost locks: see confirmNoRival and restoreLocks.
type lockRecovery struct {
	comparedRows int // since the last restoration
	restorations int
	due          bool // a comparison has found no rival, and it is time to take the locks again
}

func (r *lockRecovery) exhausted() bool { return r.comparedRows > maxComparedRows }

func (r *lockRecovery) noteComparison(rows int, noRival bool) {
	r.comparedRows += rows
	r.due = noRival && (rows <= fewLocks || r.comparedRows > maxComparedRows/2)
}

func (r *lockRecovery) noteRestoration() {
	r.restorations++
	r.comparedRows = 0
}

// dependsOnRows reports whether an error is a cardinality violation, a data exception or the violation of a constraint.
func dependsOnRows(err error) bool {
	failure, ok := errors.AsType[*pgerr.Error](err)
	return ok && failure.Code >= "21" && failure.Code < "24"
}

// ConfirmFailure returns what to report for a statement's error, which may be nil.
func (s *Statement) ConfirmFailure(ctx context.Context, failure error) error {
	// A routine can raise any code for what it has found in a row. Only a conflict or a cancel says nothing of that.
	if raised, ok := errors.AsType[*pgerr.Error](failure); ok && raised.Code[:2] != "40" && raised.Code[:2] != "57" {
		if err := s.checkNotRewritten(ctx, s.grants.list); err != nil {
			return err
		}
	}
	if !dependsOnRows(failure) {
		return failure
	}
	// The buffer does not say which keys ON CONFLICT has found free.
	if s.txn.upserts.any() {
		if err := s.confirmGrants(ctx); err != nil {
			return err
		}
	}
	return cmp.Or(s.confirmNoRival(ctx), s.confirmViolation(ctx, failure))
}

// confirmFailure is ConfirmFailure for a commit.
func (t *Txn) confirmFailure(ctx context.Context, schema *catalog.Schema, failure error) error {
	if !dependsOnRows(failure) || schema == nil {
		return failure
	}
	s := Statement{txn: t, schema: schema, restorations: t.recovery.restorations}
	return cmp.Or(s.confirmNoRival(ctx), failure)
}

// confirmOwnRows calls confirmNoRival once a statement has read both a write of its transaction and anything else.
// Once is enough: whoever gets one of the locks after that commits after the snapshot. For the same
// reason, a transaction that has had its snapshot since before its locks needs no call.
func (s *Statement) confirmOwnRows(ctx context.Context) error {
	if !s.readOwnRow || !s.readSeveral || s.ownRowsConfirmed || s.reader != nil || s.txn.KeepsSnapshot() {
		return nil
	}
	err := s.confirmNoRival(ctx)
	s.ownRowsConfirmed = err == nil
	return err
}

// confirmNoRival returns 40001 if another has changed a row that the transaction had locked, or has taken
// a key of an earlier statement's write.
func (s *Statement) confirmNoRival(ctx context.Context) error {
	t := s.txn
	if !t.MayHoldLocks() {
		return nil
	}
	if err := t.kv.SettleSnapshot(ctx); err != nil {
		return err
	}
	if s.restorations == t.recovery.restorations { // or else its snapshot may be from a time without the locks
		if lost, err := t.kv.MayHaveLostLocks(ctx); !lost {
			return err
		}
	}
	if t.recovery.exhausted() {
		return txn.ErrLocksLost
	}
	checks, _, keys, err := s.reliedOn()
	if err == nil {
		err = s.compare(ctx, checks, keys)
	}
	t.recovery.noteComparison(len(checks)+len(keys), err == nil)
	return err
}

// restoreLocks comes before a statement, when the buffer has all that the transaction relies on. If a comparison
// has found no rival since the last try, it takes the locks again, so that later statements need compare nothing.
func (s *Statement) restoreLocks(ctx context.Context) error {
	t := s.txn
	if !t.recovery.due || len(t.dependencies) > 0 {
		return nil
	}
	t.recovery.due = false
	outer, env := t.eval.env, t.newRowEnv(ctx)
	t.eval.env = env
	checks, locks, keys, err := s.reliedOn()
	t.eval.env = outer
	env.Memory.Close()
	if err != nil {
		return err
	}
	for _, c := range keys {
		locks = append(locks, c.lock)
	}
	restored, err := t.kv.RestoreLocks(ctx, locks, func() (bool, error) {
		err := s.compare(ctx, checks, keys)
		if err == errConcurrentUpdate { // for a statement that reads those rows to report
			return false, nil
		}
		return err == nil, err
	})
	if restored {
		t.recovery.noteRestoration()
		s.restorations = t.recovery.restorations
	}
	return err
}

// reliedOn returns the versions of the rows that the transaction has locked, those locks, and the keys that its earlier statements have found free.
func (s *Statement) reliedOn() (checks []txn.Write, locks []txn.Lock, keys []uniqueKey, err error) {
	t := s.txn
	for row := range t.buffer.LockedRows() {
		if table, _ := s.schema.IndexByID(row.Table.Primary.ID); table == nil {
			continue // dropped or truncated, which no lock prevents
		}
		key, err := t.db.locate(row.Table.Primary, row.Key)
		if err != nil {
			return nil, nil, nil, err
		}
		checks = append(checks, txn.Write{Key: key, Op: txn.Check, Expect: row.Expectation()})
		locks = append(locks, lockOf(row, key))
	}
	for i := 0; !t.autocommit && i < min(s.start, t.buffer.Len()) && err == nil; i++ {
		keys, err = t.appendTakenKeys(keys, s.schema, t.buffer.At(i))
	}
	return checks, locks, keys, err
}

// compare fails if one of the rows has changed, or if another's row has one of the keys, or may have had it at the snapshot.
func (s *Statement) compare(ctx context.Context, checks []txn.Write, keys []uniqueKey) error {
	t := s.txn
	err := t.kv.CheckVersions(ctx, checks)
	if _, changed := errors.AsType[*txn.Refusal](err); changed {
		return errConcurrentUpdate
	} else if err != nil {
		return err
	}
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
			if taken || absent(found[i].Entry) && found[i].Changed > s.snapshot {
				return errConcurrentUpdate
			}
		}
	}
	return nil
}

// appendTakenKeys appends the primary key and the unique values that a write has and its committed row has not.
// No statement has found a deferred value free, so none relies on that.
func (t *Txn) appendTakenKeys(keys []uniqueKey, schema *catalog.Schema, w *writeset.Write) ([]uniqueKey, error) {
	definition, _ := schema.IndexByID(w.Table.Primary.ID)
	if definition == nil || w.Row == nil {
		return keys, nil
	}
	table := t.db.compile(definition)
	if w.Base == nil {
		c, err := t.db.newUniqueKey(table, table.Primary, w.Key)
		if err != nil {
			return nil, err
		}
		keys = append(keys, c)
	}
	for _, index := range table.Secondary {
		if !index.Unique || !index.Published || !index.State.Inserts() || index.ForTarget || t.keyChecks.defersUnique(index) {
			continue
		}
		value, err := w.NewUniqueValue(t.eval.env, index, w.Base)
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
