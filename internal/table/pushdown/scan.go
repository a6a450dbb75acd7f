package pushdown

import (
	"context"
	"slices"

	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A scanPushdown filters an index's entries, and then either trims or
// aggregates those that pass.
type scanPushdown struct {
	width  int // of a row
	reader *codec.Reader
	filter *expr.Expr

	trim bool
	keep datum.Layout

	grouping *grouping
	top      *Top // only with trim

	indexRead *indexRead // if set, it takes the place of all the above
}

func (p *scanPushdown) Wire(c *wire.Codec) {
	wire.Int(c, &p.width)
	wire.Optional(c, &p.reader)
	wire.Optional(c, &p.filter)
	c.Bool(&p.trim)
	wire.Messages(c, (*[]datum.Field)(&p.keep))
	wire.Optional(c, &p.grouping)
	wire.Optional(c, &p.indexRead)
	if c.Since(wire.V6, p.top != nil) {
		wire.Optional(c, &p.top)
	}
}

// Filter returns a pushdown that lets those entries of an index pass that meet a filter.
func Filter(table *codec.Table, index *codec.Index, filter *expr.Expr) []byte {
	return wire.Marshal(&scanPushdown{width: len(table.Columns), reader: index.Reader(filter.Columns()), filter: filter})
}

// FilterAndTrim is Filter for a primary index, but leaves only some columns in each row. The filter may be nil,
// and so may top, which reads only those columns.
func FilterAndTrim(table *codec.Table, index *codec.Index, filter *expr.Expr, columns []int, top *Top) []byte {
	reader := index.Reader(slices.Concat(filter.Columns(), columns))
	return wire.Marshal(&scanPushdown{width: len(table.Columns), reader: reader, filter: filter, trim: true, keep: table.LayoutOf(columns), top: top})
}

// pageOverhead is what a page takes while its pushdown waits: mostly a goroutine's stack.
const pageOverhead = 32 << 10

// Reducer implements shard.Pushdowns. It and the reducer's methods contain their panics, which must not unwind through the shard.
func (p Evaluator) Reducer(ctx context.Context, pushdown []byte, yield func() error) (_ shard.Reducer, err error) {
	defer contain.Catch(&err)
	r := new(reducer)
	if err := wire.Unmarshal(pushdown, &r.scanPushdown); err != nil {
		return nil, err
	}
	r.env.Meter = expr.Meter{Context: ctx, Memory: p.Work.Account(expr.SharedAllowance), Yield: yield, Overhead: pageOverhead + len(pushdown)}
	r.row = make([]datum.Datum, r.width)
	if r.indexRead != nil {
		return indexReadReducer{r, codec.NewTable(&r.indexRead.table).Secondary[0].NewDeriver()}, nil
	}
	if r.grouping != nil {
		r.grouper = NewGrouper(r.grouping.keys, r.grouping.aggregates)
	}
	return r, nil
}

// A reducer runs a scanPushdown over one page.
type reducer struct {
	scanPushdown
	env     expr.Env
	row     []datum.Datum
	trimmed []byte
	grouper *Grouper
	picker  topPicker
}

func (r *reducer) Add(e txn.Entry, emit func(txn.Entry)) (err error) {
	defer contain.Catch(&err)
	if err := r.reader.Read(e.Key, e.Value, r.row); err != nil {
		return err
	}
	r.env.Reset()
	if ok, err := r.filter.Keeps(&r.env, r.row); !ok || err != nil {
		return err
	}
	if r.grouper != nil {
		if full, err := r.grouper.Add(&r.env, r.row); !full {
			return err
		}
		return r.Finish(emit)
	}
	if r.top != nil {
		if ok, err := r.picker.ranks(r.top, &r.env, r.row); !ok {
			return err
		}
	}
	if r.trim {
		r.trimmed = r.keep.Append(r.trimmed[:0], r.row)
		e.Value = r.trimmed
	}
	if r.top != nil {
		r.picker.add(r.top, e, emit)
	} else {
		emit(e)
	}
	return nil
}

func (r *reducer) Finish(emit func(txn.Entry)) (err error) {
	defer contain.Catch(&err)
	fault.Reach("pushdown.reduced")
	if r.top != nil {
		r.picker.flush(r.top, emit)
	}
	if r.grouper != nil {
		for partial := range r.grouper.Drain {
			emit(txn.Entry{Value: partial})
		}
	}
	return nil
}

func (r *reducer) Close() { r.env.Memory.Close() }
