package table

import (
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/pushdown"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A PushedUpdate is an UPDATE or DELETE of one row, named by its primary key, in a form
// that can be pushed down to the row's shard.
type PushedUpdate struct {
	Table     *catalog.Table
	Key       []datum.Datum
	Filter    *expr.Expr
	Set       []pushdown.Assignment // none for a DELETE
	Checks    []*expr.Expr          // the table's CHECK constraints
	Returning bool
}

// An UpdateResult is what a PushedUpdate did.
type UpdateResult struct {
	Matched bool
	Values  []datum.Datum // if Returning: the new row, or the deleted one
}

// minPushedLockTimeout is the shortest lock timeout under which an update is pushed down. The
// shard may let it wait for a fifth of that, which the timeout does not count.
const minPushedLockTimeout = time.Second

// PushUpdate runs and commits an autocommit statement in one call, at the row's shard.
// The shard applies it on top of the write intents in flight, so a hot row is not limited
// to one write for each round trip.
//
// That is possible only if no index entry can change. If done is false nothing
// has happened, and the caller takes the general path. Anything out of the
// ordinary is left to that path: a new schema, a long wait, a bad new row, a
// costly expression.
func (s *Statement) PushUpdate(ctx context.Context, r *PushedUpdate) (result UpdateResult, done bool, err error) {
	t := s.txn
	if !s.isAlone() || t.MayHoldLocks() || t.session.isFenced() || t.heardOutside || r.changesEntries() || r.isTooLarge() || t.session.lockTimeout != 0 && t.session.lockTimeout < minPushedLockTimeout {
		return result, false, nil
	}
	table, key, err := t.db.target(r)
	if err != nil {
		return result, false, err
	}
	if err := t.SettleConfirmation(ctx); err != nil {
		return result, false, err
	}
	hold, err := t.db.leases.Hold(ctx)
	if err != nil {
		return result, false, err
	}
	if hold.Schema.TableByID(r.Table.ID) != r.Table || hold.Schema.Offline(r.Table) || r.touchesForeignKey(hold.Schema) || t.session.checkTableLocks(&t.buffer) != nil {
		hold.Release()
		return result, false, nil
	}
	fault.Reach("table.commit")
	answer, committed, err := t.kv.PushUpdate(ctx, txn.SchemaLease{Version: hold.Schema.Version, End: hold.End}, t.db.leases.End, key, r.pushdown(s.snapshot).Encode())
	hold.Release()
	t.session.keepTableLocks(err, hold.End)
	if _, refused := errors.AsType[*txn.Refusal](err); refused {
		return result, false, nil
	}
	if err != nil {
		return result, false, err
	}
	status, row := pushdown.DecodeResult(answer)
	switch status {
	case pushdown.Declined:
		return result, false, nil
	case pushdown.Unmatched:
		return result, true, t.db.requireLease(ctx) // this was a read
	}
	t.committedAt = committed
	result, err = r.result(table, row)
	return result, true, err
}

func (r *PushedUpdate) pushdown(snapshot base.Timestamp) *pushdown.Update {
	return pushdown.NewUpdate(r.Table, r.Filter, r.Set, r.Checks, r.Returning, snapshot)
}

// result returns the result of an update that matched, given the row to return.
func (r *PushedUpdate) result(table *codec.Table, row []byte) (UpdateResult, error) {
	if !r.Returning {
		return UpdateResult{Matched: true}, nil
	}
	values := make([]datum.Datum, len(table.Columns))
	return UpdateResult{Matched: true, Values: values}, table.Decode(row, values)
}

// isAlone reports whether the statement is all that its transaction does.
func (s *Statement) isAlone() bool {
	return s.txn.autocommit && !s.txn.imported && !s.txn.keptLocks && s.txn.buffer.Len() == 0
}

// isTooLarge reports whether the expressions are too large to send to a shard.
func (r *PushedUpdate) isTooLarge() bool {
	size := r.Filter.Size()
	for _, a := range r.Set {
		size += a.Value.Size()
	}
	for _, check := range r.Checks {
		size += check.Size()
	}
	return size > codec.MaxRowBytes
}

// target returns the table and the key of the row to update.
func (db *DB) target(r *PushedUpdate) (*codec.Table, txn.Key, error) {
	table := db.compile(r.Table)
	key, err := db.locate(table.Primary, appendFields(make([]byte, 0, 16), table.Primary, 0, r.Key))
	return table, key, err
}

// changesEntries reports whether the write could move the row, or change its
// entry in a secondary index that writes maintain. During an ALTER TABLE any write could.
func (r *PushedUpdate) changesEntries() bool {
	return r.Table.Alteration != nil || slices.ContainsFunc(r.Table.Indexes, func(index *catalog.Index) bool {
		return index.State.Deletes() && (len(r.Set) == 0 && !index.Primary || r.assignsTo(index))
	})
}

func (r *PushedUpdate) assignsTo(index *catalog.Index) bool {
	return slices.ContainsFunc(r.Set, func(a pushdown.Assignment) bool { return dependsOn(index, a.Slot) })
}

func dependsOn(index *catalog.Index, slot int) bool {
	found := slices.Contains(index.Include, slot)
	visit := func(e *expr.Expr) bool {
		found = found || e.Op == expr.Column && e.Index == slot
		return !found
	}
	index.Predicate.Walk(visit)
	for _, key := range index.Keys {
		key.Expr.Walk(visit)
	}
	return found
}
