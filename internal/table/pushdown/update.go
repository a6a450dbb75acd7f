package pushdown

import (
	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// An Assignment gives a column a value, computed from the old row.
type Assignment struct {
	Slot  int
	Value *expr.Expr
}

// An Update is an UPDATE or DELETE of one row, which changes no index entry.
type Update struct{ message updatePushdown }

// An updatePushdown is an Update as it is encoded.
type updatePushdown struct {
	notNull   []byte // 0 or 1 for each column
	filter    *expr.Expr
	set       []Assignment
	checks    []*expr.Expr
	returning bool
	snapshot  base.Timestamp // the statement's
	added     []datum.Field  // the columns that a stored row may lack
}

// NewUpdate returns the Update of a statement that reads at a snapshot. set is empty for a
// DELETE, and checks are the table's CHECK constraints.
func NewUpdate(table *catalog.Table, filter *expr.Expr, set []Assignment, checks []*expr.Expr, returning bool, snapshot base.Timestamp) *Update {
	u := &Update{updatePushdown{make([]byte, len(table.Columns)), filter, set, checks, returning, snapshot, nil}}
	p := &u.message
	for slot := range table.Columns {
		column := &table.Columns[slot]
		if column.NotNull {
			p.notNull[slot] = 1
		}
		if column.Missing != nil && !column.Missing.Value.IsNull() {
			p.added = append(p.added, datum.Field{Slot: slot, Missing: &column.Missing.Value})
		}
	}
	return u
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

// Encode returns the Update as a pushdown. DecodeResult reads the shard's answer to it.
func (u *Update) Encode() []byte { return wire.Marshal(&u.message) }

// DecodeResult returns what a shard has done. If it has Updated and was asked to return a row, that is the new row or the deleted one.
func DecodeResult(result []byte) (_ Status, row []byte) { return Status(result[0]), result[1:] }

// Detach returns a copy that outlasts the statement, whose parameters the expressions may refer to.
func (u *Update) Detach() (*Update, error) {
	clone := new(Update)
	return clone, wire.Unmarshal(u.Encode(), &clone.message)
}

// A Status says what became of an Update. It is the first byte of a shard's answer.
type Status byte

const (
	Unmatched Status = iota // there is no row, or it fails the filter
	Declined                // nothing is done, and the general path must decide
	Updated
)

// Update implements shard.Pushdowns.
func (Evaluator) Update(pushdown, _, old []byte, written base.Timestamp) (_ shard.UpdateResult, err error) {
	defer contain.Catch(&err)
	fault.Reach("pushdown.update")
	var u Update
	if err := wire.Unmarshal(pushdown, &u.message); err != nil {
		return shard.UpdateResult{}, err
	}
	v, row := Unmatched, []byte(nil)
	if written != 0 {
		v, row = u.Run(old, written)
	}
	out := shard.UpdateResult{Op: txn.Check, Result: []byte{byte(v)}}
	if v != Updated {
		return out, nil
	}
	out.Op, out.Value = txn.Put, row
	if row == nil {
		out.Op, row = txn.Delete, old
	}
	if u.message.returning {
		out.Result = append(out.Result, row...)
	}
	return out, nil
}

// Run returns the new row, which is nil for a DELETE. It declines all but cheap
// work: a shard runs it where no cancellation reaches, while the row's readers
// wait and the gateway holds its schema lease.
func (u *Update) Run(old []byte, written base.Timestamp) (v Status, row []byte) {
	expr.WithSmallBudget(func(env *expr.Env) { v, row = u.message.evaluate(env, old, written) })
	return v, row
}

func (p *updatePushdown) evaluate(env *expr.Env, old []byte, written base.Timestamp) (Status, []byte) {
	width := len(p.notNull)
	layout, both := codec.WholeLayout(width), make([]datum.Datum, 2*width)
	before, after := both[:width], both[width:]
	// What becomes of a row that is newer than the statement depends on the isolation level.
	remainder := codec.RemainderOf(old, width, written)
	for _, added := range p.added {
		before[added.Slot] = *added.Missing
	}
	if remainder.Inserted > p.snapshot || layout.Decode(old, before) != nil {
		return Declined, nil
	}
	if ok, err := p.filter.Keeps(env, before); err != nil {
		return Declined, nil
	} else if !ok {
		return Unmatched, nil
	}
	if len(p.set) == 0 {
		return Updated, nil
	}
	copy(after, before)
	assigned := 0
	for _, a := range p.set {
		value, err := a.Value.Eval(env, before)
		if err != nil || value.IsNull() && p.notNull[a.Slot] == 1 {
			return Declined, nil
		}
		after[a.Slot], assigned = value, max(assigned, a.Slot+1)
	}
	for _, check := range p.checks {
		if passed, err := check.Eval(env, after); err != nil || !passed.IsNull() && !passed.Bool() {
			return Declined, nil
		}
	}
	const slack = 32 // so that the insert time and a slightly longer value need no second allocation
	row, err := codec.AppendRow(make([]byte, 0, len(old)+slack), layout, after)
	if err != nil {
		return Declined, nil
	}
	return Updated, remainder.AppendSparing(row, width, assigned)
}
