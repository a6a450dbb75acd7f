package table

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/fault"
	"ledgerline/internal/shard"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/txn"
	"ledgerline/internal/wire"
)

// A Rewrite is an UPDATE or DELETE of one row, named by its primary key.
type Rewrite struct {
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

// Rewritten is what a Rewrite did.
type Rewritten struct {
	Matched bool
	Values  []datum.Datum // if Returning: the new row, or the deleted one
}

// Rewrite runs and commits an autocommit statement in one call, at the row's
// shard. There it follows the writes still in flight, so a hot row is not held
// to one write for each round trip.
//
// That is possible only if no index entry can change. If done is false nothing
// has happened, and the caller takes the general path. Anything out of the
// ordinary is left to that path: a new schema, a long wait, a bad new row.
func (s *Statement) Rewrite(ctx context.Context, r *Rewrite) (result Rewritten, done bool, err error) {
	t := s.txn
	if !s.isAlone() || r.changesEntries() {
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
	if hold.Schema.TableByID(r.Table.ID) != r.Table || r.Table.Offline {
		hold.Release()
		return result, false, nil
	}
	fault.Reach("table.commit")
	answer, committed, err := t.kv.Rewrite(ctx, txn.Lease{Version: hold.Schema.Version, End: hold.End}, key, wire.Marshal(r.program()))
	hold.Release()
	if _, refused := errors.AsType[*txn.Refusal](err); refused {
		return result, false, nil
	}
	if err != nil {
		return result, false, err
	}
	switch verdict(answer[0]) {
	case declined:
		return result, false, nil
	case unmatched:
		return result, true, t.db.requireLease(ctx) // this was a read
	}
	t.rewritten, result.Matched = committed, true
	if r.Returning {
		result.Values = make([]datum.Datum, len(r.Table.Columns))
		err = table.Decode(answer[1:], result.Values)
	}
	return result, true, err
}

// isAlone reports whether the statement is all that its transaction does.
func (s *Statement) isAlone() bool {
	return s.txn.autocommit && !s.txn.imported && s.txn.buffer.writes.len == 0
}

// target returns the table and the key of a Rewrite's row.
func (db *DB) target(r *Rewrite) (*codec.Table, txn.Key, error) {
	table := db.compile(r.Table)
	key, err := db.locate(table.Primary, appendFields(make([]byte, 0, 16), table.Primary, 0, r.Key))
	return table, key, err
}

// changesEntries reports whether the write could move the row, or change its
// entry in a secondary index, whatever that index's state.
func (r *Rewrite) changesEntries() bool {
	if len(r.Set) == 0 {
		return len(r.Table.Indexes) > 1
	}
	return slices.ContainsFunc(r.Table.Indexes, r.assignsTo)
}

func (r *Rewrite) assignsTo(index *catalog.Index) bool {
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

// A rewriteProgram is a Rewrite as the shard sees it.
type rewriteProgram struct {
	notNull   []byte // 0 or 1 for each column
	filter    *expr.Expr
	set       []Assignment
	checks    []*expr.Expr
	returning bool
}

func (r *Rewrite) program() *rewriteProgram {
	p := &rewriteProgram{make([]byte, len(r.Table.Columns)), r.Filter, r.Set, r.Checks, r.Returning}
	for slot := range r.Table.Columns {
		if r.Table.Columns[slot].NotNull {
			p.notNull[slot] = 1
		}
	}
	return p
}

func (p *rewriteProgram) Wire(c *wire.Codec) {
	c.Bytes(&p.notNull)
	wire.Optional(c, &p.filter)
	wire.Slice(c, &p.set, func(c *wire.Codec, a *Assignment) {
		wire.Int(c, &a.Slot)
		wire.Optional(c, &a.Value)
	})
	wire.Slice(c, &p.checks, wire.Optional[expr.Expr])
	c.Bool(&p.returning)
}

// A verdict is the first byte of a rewriteProgram's result. The row follows,
// if it was asked for.
type verdict byte

const (
	unmatched verdict = iota
	declined
	rewritten
)

// Rewrite implements shard.Programs.
func (Programs) Rewrite(program, _, old []byte, exists bool) (shard.Rewritten, error) {
	var p rewriteProgram
	if err := wire.Unmarshal(program, &p); err != nil {
		return shard.Rewritten{}, err
	}
	v, row := unmatched, []byte(nil)
	if exists {
		v, row = p.run(old)
	}
	out := shard.Rewritten{Op: txn.Check, Result: []byte{byte(v)}}
	if v != rewritten {
		return out, nil
	}
	if out.Op, out.Value = txn.Put, row; row == nil {
		out.Op, row = txn.Delete, old
	}
	if p.returning {
		out.Result = append(out.Result, row...)
	}
	return out, nil
}

// run returns the new row, which is nil for a DELETE.
func (p *rewriteProgram) run(old []byte) (verdict, []byte) {
	width := len(p.notNull)
	layout, both := codec.WholeLayout(width), make([]datum.Datum, 2*width)
	before, after := both[:width], both[width:]
	if layout.Decode(old, before) != nil {
		return declined, nil
	}
	if ok, err := p.filter.Holds(nil, before); err != nil {
		return declined, nil
	} else if !ok {
		return unmatched, nil
	}
	if len(p.set) == 0 {
		return rewritten, nil
	}
	copy(after, before)
	for _, a := range p.set {
		value, err := a.Value.Eval(nil, before)
		if err != nil || value.IsNull() && p.notNull[a.Slot] == 1 {
			return declined, nil
		}
		after[a.Slot] = value
	}
	for _, check := range p.checks {
		if passed, err := check.Eval(nil, after); err != nil || !passed.IsNull() && !passed.Bool() {
			return declined, nil
		}
	}
	const slack = 16 // so that a slightly longer value needs no second allocation
	row := layout.Append(make([]byte, 0, len(old)+slack), after)
	if len(row) > codec.MaxRowBytes {
		return declined, nil
	}
	return rewritten, row
}
