package table

import (
	"context"
	"slices"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Pushdowns runs, on a shard's node, the filters, aggregates and updates that gateways
// push down. A pushdown is self-contained: it needs no catalog and no schema lease.
type Pushdowns struct {
	Work *quota.Quota // for their expressions
}

var _ shard.Pushdowns = Pushdowns{}

// A scanPushdown filters an index's entries, and then either trims or
// aggregates those that pass.
type scanPushdown struct {
	width  int // of a row
	reader *codec.Reader
	filter *expr.Expr

	trim bool
	keep datum.Layout

	grouping *grouping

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
}

// maxPushdownBytes bounds the expressions that a scan sends to the shards. Every
// stream of a round is sent a copy. Larger ones are evaluated at the gateway.
func (s *Statement) maxPushdownBytes(scan *Scan) int {
	const perRound, least = 8 << 20, 32 << 10
	streams := min(len(scan.Ranges)*s.txn.db.Shards(), maxStreams)
	return max(perRound/max(streams, 1), least)
}

// pushDown returns the pushdown for a scan, nil if the shards have nothing to
// do, and the part of the filter that is left to the gateway.
func (p path) pushDown(maxBytes int) (pushdown []byte, rest *expr.Expr) {
	pushed := p.Filter
	if !p.covered {
		var inIndex, inTable []*expr.Expr
		for _, conjunct := range p.Filter.Conjuncts() {
			if p.index.Covers(conjunct.Columns()) {
				inIndex = append(inIndex, conjunct)
			} else {
				inTable = append(inTable, conjunct)
			}
		}
		pushed, rest = expr.NewAnd(inIndex...), expr.NewAnd(inTable...)
	}
	if pushed.Size() > maxBytes {
		return nil, p.Filter
	}
	// Encoding a row again pays only if most of it is left behind.
	trim := p.index.Primary && !p.whole() && 2*len(p.Columns) <= len(p.table.Columns)
	if pushed == nil && !trim {
		return nil, rest
	}
	out, read := scanPushdown{width: len(p.table.Columns), filter: pushed, trim: trim}, pushed.Columns()
	if trim {
		out.keep, read = p.table.LayoutOf(p.Columns), slices.Concat(read, p.Columns)
	}
	out.reader = p.index.Reader(read)
	return wire.Marshal(&out), rest
}

// pageOverhead is what a page takes while its pushdown waits: mostly a goroutine's stack.
const pageOverhead = 32 << 10

// Reducer implements shard.Pushdowns.
func (p Pushdowns) Reducer(ctx context.Context, pushdown []byte, yield func() error) (shard.Reducer, error) {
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
		r.grouper = newGrouper(r.grouping)
	}
	return r, nil
}

// A reducer runs a scanPushdown over one page.
type reducer struct {
	scanPushdown
	env     expr.Env
	row     []datum.Datum
	trimmed []byte
	grouper *grouper
}

func (r *reducer) Add(e txn.Entry, emit func(txn.Entry)) error {
	if err := r.reader.Read(e.Key, e.Value, r.row); err != nil {
		return err
	}
	r.env.Reset()
	if ok, err := r.filter.Holds(&r.env, r.row); !ok || err != nil {
		return err
	}
	if r.grouper != nil {
		if full, err := r.grouper.add(&r.env, r.row); !full {
			return err
		}
		return r.Finish(emit)
	}
	if r.trim {
		r.trimmed = r.keep.Append(r.trimmed[:0], r.row)
		e.Value = r.trimmed
	}
	emit(e)
	return nil
}

func (r *reducer) Finish(emit func(txn.Entry)) error {
	if r.grouper != nil {
		for partial := range r.grouper.drain() {
			emit(txn.Entry{Value: partial})
		}
	}
	return nil
}

func (r *reducer) Close() { r.env.Memory.Close() }
