package pushdown

import (
	"bytes"
	"slices"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Top says that only the first Rows rows in some order are wanted. A shard then leaves
// out most of the others, and sends the rest in any order.
type Top struct {
	Order []expr.SortKey
	Rows  int
}

// Wire implements wire.Message.
func (t *Top) Wire(c *wire.Codec) {
	wire.Slice(c, &t.Order, func(c *wire.Codec, key *expr.SortKey) {
		wire.Optional(c, &key.Expr)
		c.Bool(&key.Order.Desc)
		c.Bool(&key.Order.NullsFirst)
	})
	wire.Int(c, &t.Rows)
}

// maxTopBytes is how much a page holds back.
const maxTopBytes = 256 << 10

// A topPicker holds back the entries of a page that may be among the first.
type topPicker struct {
	held   []rankedEntry
	bytes  int
	cutoff []byte // the rank of the last one that is wanted so far, once known
	rank   []byte
}

type rankedEntry struct {
	rank []byte
	txn.Entry
}

// ranks reports whether a row may be among the first. If so, add must follow.
func (p *topPicker) ranks(top *Top, env *expr.Env, row []datum.Datum) (bool, error) {
	p.rank = p.rank[:0]
	for _, key := range top.Order {
		value, err := key.Expr.Eval(env, row)
		if err != nil {
			return false, err
		}
		p.rank = datum.AppendKey(p.rank, value, key.Order)
	}
	return p.cutoff == nil || bytes.Compare(p.rank, p.cutoff) < 0, nil
}

func (p *topPicker) add(top *Top, e txn.Entry, emit func(txn.Entry)) {
	all := slices.Concat(p.rank, e.Key, e.Value)
	e.Key, e.Value = all[len(p.rank):][:len(e.Key)], all[len(p.rank)+len(e.Key):]
	p.held, p.bytes = append(p.held, rankedEntry{all[:len(p.rank)], e}), p.bytes+cap(all)
	if len(p.held) > 2*top.Rows {
		p.prune(top)
	}
	if p.bytes > maxTopBytes {
		p.flush(top, emit)
	}
}

func (p *topPicker) prune(top *Top) {
	if top.Rows <= 0 || len(p.held) < top.Rows {
		return
	}
	slices.SortStableFunc(p.held, func(a, b rankedEntry) int { return bytes.Compare(a.rank, b.rank) })
	for _, e := range p.held[top.Rows:] {
		p.bytes -= cap(e.rank)
	}
	p.held, p.cutoff = slices.Delete(p.held, top.Rows, len(p.held)), p.held[top.Rows-1].rank
}

func (p *topPicker) flush(top *Top, emit func(txn.Entry)) {
	p.prune(top)
	for _, e := range p.held {
		emit(e.Entry)
	}
	p.held, p.bytes = nil, 0
}
