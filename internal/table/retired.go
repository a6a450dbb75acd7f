package table

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/expr"
)

// A block must have had each of its keys to itself, in every index where another could take it. Either it has held the lock there,
// or that index has no trace of a rival. The shards see to that in the indexes that the commit writes to (first_write.go).
// In each of the others the block looks before it goes on without it, and fails if it cannot tell.

var errIndexRetired = errors.New("table: an index has been retired")

// followIndexes takes the transaction's rows and keys to the indexes of a schema. The caller must have no hold on the schema lease.
func (t *Txn) followIndexes(ctx context.Context, schema *catalog.Schema) error {
	// Keys can be derived only from rows in their index's format. So some indexes come before a rewrite, and the others after it.
	for _, r := range t.retiredBy(schema) {
		if t.buffer.Find(t.db.compile(r.table)) != nil {
			if err := t.leave(ctx, schema, r); err != nil {
				return err
			}
		}
	}
	if err := t.followRewrites(ctx, schema); err != nil {
		return err
	}
	for _, r := range t.retiredBy(schema) {
		if err := t.leave(ctx, schema, r); err != nil {
			return err
		}
	}
	return nil
}

func (t *Txn) leave(ctx context.Context, schema *catalog.Schema, r retiredIndex) error {
	lost, err := t.kv.HasLostFreeKeys(ctx)
	if err != nil {
		return err
	}
	leftToCommit := lost && commitLooksIn(schema, r)
	if err := t.checkNoRivalIn(ctx, r, lost && !leftToCommit); err != nil {
		return err
	}
	if leftToCommit { // the successor may yet be replaced in turn
		t.leaveToCommit(r.Index)
	} else {
		t.forgetRetired(r.Index)
	}
	return nil
}

// commitLooksIn reports whether a leader that has lost the locks looks in a retired index too, since its successor is LockedAs it.
func commitLooksIn(schema *catalog.Schema, r retiredIndex) bool {
	now := schema.TableByID(r.table.ID)
	return now != nil && slices.ContainsFunc(now.Indexes, func(next *catalog.Index) bool {
		return isInForce(next) && next.LockedAs == r.ID && next.SharesLocks(r.Index)
	})
}

// leaveOwnRetired comes before a commit, for the indexes that the transaction's own DDL retires.
func (t *Txn) leaveOwnRetired(ctx context.Context) error {
	if t.ddl == nil || t.autocommit {
		return nil
	}
	for _, rows := range t.buffer.Tables() {
		shared := t.ddl.schema.Published().TableByID(rows.ID)
		if !guardsKeys(shared, rows.Primary.ID) {
			continue
		}
		for _, r := range retiredBetween(shared, t.ddl.schema.TableByID(rows.ID), false) {
			lost, err := t.kv.HasLostFreeKeys(ctx)
			if err == nil {
				err = t.checkNoRivalIn(ctx, r, lost)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkNoRivalIn looks under the keys that the transaction took before it knew of a retired index. If it has lost locks, it looks under all.
func (t *Txn) checkNoRivalIn(ctx context.Context, r retiredIndex, lost bool) error {
	rows := t.buffer.Find(t.db.compile(r.table))
	if rows == nil || t.used.firstWriteTo(rows).shared == nil {
		return nil
	}
	keys, all := t.used.describeLocks(rows, r.table, r.Index), lost || r.unseen
	if !keys.IsUnlocked() && !all {
		return nil
	}
	reader := t.db.txns.Begin(txn.ReadCommitted)
	defer reader.Rollback()
	return t.visitTraces(ctx, rows, r, all, func(traces []txn.Lock) error {
		found, err := reader.LockWithin(ctx, traces, txn.Block, txn.NoValues)
		if err != nil && !pgerr.Is(err, pgerr.SnapshotTooOld) {
			return err
		}
		complete := err == nil && !r.unseen
		if complete && r.succeeded && (!keys.Rerouted || !t.hasKeptTraces()) {
			if complete, err = t.db.retains(ctx, traces, keys.Since); err != nil {
				return err
			}
		}
		if !complete && r.succeeded || slices.ContainsFunc(found, func(e txn.LockedEntry) bool { return e.Changed > keys.Since }) {
			return errKeyInDoubt(r.table)
		}
		return nil
	})
}

// retains reports whether the shards of some traces still have all versions since a time. The node's own safe point may be behind theirs.
func (db *DB) retains(ctx context.Context, traces []txn.Lock, since base.Timestamp) (bool, error) {
	if since < db.txns.SafePoint() {
		return false, nil
	}
	var marks []txn.Key
	for _, trace := range traces {
		if trace.Index == store.ReferenceIndex {
			marks = append(marks, trace.Key)
		}
	}
	reader := db.txns.Begin(txn.ReadCommitted)
	defer reader.Rollback()
	reader.SetSnapshot(since)
	_, err := reader.Get(ctx, nil, marks)
	if pgerr.Is(err, pgerr.SnapshotTooOld) {
		return false, nil
	}
	return err == nil, err
}

func errKeyInDoubt(table *catalog.Table) error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: another transaction may have had a key that this one has taken in relation %q", table.Name).
		WithHint("The transaction might succeed if retried.")
}

// visitTraces shows visit, in batches, where a rival would have left an entry, a tombstone or a given-up mark.
func (t *Txn) visitTraces(ctx context.Context, rows *writeset.Table, r retiredIndex, evenIfLocked bool, visit func([]txn.Lock) error) error {
	var traces []txn.Lock
	index, env := t.db.compile(r.table).Index(r.ID), t.newRowEnv(ctx)
	defer env.Memory.Close()
	for position := range t.buffer.Len() {
		w := t.buffer.At(position)
		if w.Table != rows || w.Row == nil || index.Primary && w.Base != nil || !evenIfLocked && guardsKeys(t.used.sharedAt(rows, position), r.ID) {
			continue
		}
		value, err := w.Key, error(nil)
		if !index.Primary {
			env.Reset()
			value, err = w.NewUniqueValue(env, index, w.Base)
		}
		if expr.Interrupted(err) {
			return err
		} else if value == nil { // after any other error the row had none
			continue
		}
		entry, err := t.db.locate(index, value)
		if err != nil {
			return err
		}
		mark := entry
		mark.Index, mark.Bytes = store.ReferenceIndex, shardapi.GivenUpMark(r.LockName(), value)
		traces = append(traces, txn.Lock{Key: entry, Prefix: true, Mode: txn.Peek}, txn.Lock{Key: mark, Prefix: true, Mode: txn.Peek})
		if len(traces) >= maxUniqueKeys {
			if err := visit(traces); err != nil {
				return err
			}
			traces = traces[:0]
		}
	}
	if len(traces) == 0 {
		return nil
	}
	return visit(traces)
}
