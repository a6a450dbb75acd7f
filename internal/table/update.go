package table

import (
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A PushedUpdate is an UPDATE or DELETE of one row, named by its primary key, in a form
// that can be pushed down to the row's shard.
type PushedUpdate struct {
	Table     *catalog.Table
	Key       []datum.Datum
	Filter    *expr.Expr
	Set       []Assignment // none for a DELETE
	Checks    []*expr.Expr // the table's CHECK constraints
	Returning bool
}

// An Assignment gives a column a value, computed from the old row.
type Assignment struct {
	Slot  int
	Value *expr.Expr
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
	if !s.isAlone() || t.isFenced() || r.changesEntries() || r.isTooLarge() || t.lockTimeout != 0 && t.lockTimeout < minPushedLockTimeout {
		return result, false, nil
	}
	table, key, err := t.db.target(r)
	if err != nil {
		return result, false, err
	}
	hold, err := t.db.leases.Hold(ctx)
	if err != nil {
		return result, false, err
	}
	if hold.Schema.TableByID(r.Table.ID) != r.Table || hold.Schema.Offline(r.Table) || r.touchesForeignKey(hold.Schema) {
		hold.Release()
		return result, false, nil
	}
	fault.Reach("table.commit")
	answer, committed, err := t.kv.PushUpdate(ctx, txn.SchemaLease{Version: hold.Schema.Version, End: hold.End}, key, wire.Marshal(r.pushdown(s.snapshot)))
	hold.Release()
	if _, refused := errors.AsType[*txn.Refusal](err); refused {
		return result, false, nil
	}
	if err != nil {
		return result, false, err
	}
	switch updateStatus(answer[0]) {
	case declined:
		return result, false, nil
	case unmatched:
		return result, true, t.db.requireLease(ctx) // this was a read
	}
	t.committedAt = committed
	result, err = r.result(table, answer[1:])
	return result, true, err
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
	return s.txn.autocommit && !s.txn.imported && !s.txn.keptLocks && s.txn.buffer.writes.len == 0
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
	return slices.ContainsFunc(r.Set, func(a Assignment) bool { return dependsOn(index, a.Slot) })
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

// An updatePushdown is a PushedUpdate as the shard sees it.
type updatePushdown struct {
	notNull   []byte // 0 or 1 for each column
	filter    *expr.Expr
	set       []Assignment
	checks    []*expr.Expr
	returning bool
	snapshot  base.Timestamp // the statement's
	added     []datum.Field  // the columns that a stored row may lack
}

func (r *PushedUpdate) pushdown(snapshot base.Timestamp) *updatePushdown {
	p := &updatePushdown{make([]byte, len(r.Table.Columns)), r.Filter, r.Set, r.Checks, r.Returning, snapshot, nil}
	for slot := range r.Table.Columns {
		column := &r.Table.Columns[slot]
		if column.NotNull {
			p.notNull[slot] = 1
		}
		if column.Missing != nil && !column.Missing.Value.IsNull() {
			p.added = append(p.added, datum.Field{Slot: slot, Missing: &column.Missing.Value})
		}
	}
	return p
}

func (p *updatePushdown) Wire(c *wire.Codec) {
	c.Bytes(&p.notNull)
	wire.Optional(c, &p.filter)
	wire.Slice(c, &p.set, func(c *wire.Codec, a *Assignment) {
		wire.Int(c, &a.Slot)
		wire.Optional(c, &a.Value)
	})
	wire.Slice(c, &p.checks, wire.Optional[expr.Expr])
	c.Bool(&p.returning)
	wire.Int(c, &p.snapshot)
	if c.Since(wire.V3, len(p.added) > 0) {
		wire.Messages(c, &p.added)
	}
}

// detach returns a copy that outlasts the statement, whose parameters the expressions may refer to.
func (p *updatePushdown) detach() (*updatePushdown, error) {
	clone := new(updatePushdown)
	return clone, wire.Unmarshal(wire.Marshal(p), clone)
}

// An updateStatus is the first byte of an updatePushdown's result. The row follows, if it
// was asked for.
type updateStatus byte

const (
	unmatched updateStatus = iota
	declined
	updated
)

// Update implements shard.Pushdowns.
func (Pushdowns) Update(pushdown, _, old []byte, written base.Timestamp) (shard.UpdateResult, error) {
	var p updatePushdown
	if err := wire.Unmarshal(pushdown, &p); err != nil {
		return shard.UpdateResult{}, err
	}
	v, row := unmatched, []byte(nil)
	if written != 0 {
		v, row = p.run(old, written)
	}
	out := shard.UpdateResult{Op: txn.Check, Result: []byte{byte(v)}}
	if v != updated {
		return out, nil
	}
	out.Op, out.Value = txn.Put, row
	if row == nil {
		out.Op, row = txn.Delete, old
	}
	if p.returning {
		out.Result = append(out.Result, row...)
	}
	return out, nil
}

// run returns the new row, which is nil for a DELETE. It declines all but cheap
// work: a shard runs it where no cancellation reaches, while the row's readers
// wait and the gateway holds its schema lease.
func (p *updatePushdown) run(old []byte, written base.Timestamp) (v updateStatus, row []byte) {
	expr.WithSmallBudget(func(env *expr.Env) { v, row = p.evaluate(env, old, written) })
	return v, row
}

func (p *updatePushdown) evaluate(env *expr.Env, old []byte, written base.Timestamp) (updateStatus, []byte) {
	width := len(p.notNull)
	layout, both := codec.WholeLayout(width), make([]datum.Datum, 2*width)
	before, after := both[:width], both[width:]
	// What becomes of a row that is newer than the statement depends on the isolation level.
	remainder := codec.RemainderOf(old, width, written)
	for _, added := range p.added {
		before[added.Slot] = *added.Missing
	}
	if remainder.Inserted > p.snapshot || layout.Decode(old, before) != nil {
		return declined, nil
	}
	if ok, err := p.filter.Holds(env, before); err != nil {
		return declined, nil
	} else if !ok {
		return unmatched, nil
	}
	if len(p.set) == 0 {
		return updated, nil
	}
	copy(after, before)
	assigned := 0
	for _, a := range p.set {
		value, err := a.Value.Eval(env, before)
		if err != nil || value.IsNull() && p.notNull[a.Slot] == 1 {
			return declined, nil
		}
		after[a.Slot], assigned = value, max(assigned, a.Slot+1)
	}
	for _, check := range p.checks {
		if passed, err := check.Eval(env, after); err != nil || !passed.IsNull() && !passed.Bool() {
			return declined, nil
		}
	}
	const slack = 32 // so that the insert time and a slightly longer value need no second allocation
	row, err := codec.AppendRow(make([]byte, 0, len(old)+slack), layout, after)
	if err != nil {
		return declined, nil
	}
	return updated, remainder.AppendSparing(row, width, assigned)
}
