package table

import (
	"slices"

	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/shard"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/txn"
	"ledgerline/internal/wire"
)

// Programs interprets, on a shard's node, the work that gateways send there.
// A program is complete in itself: it needs no catalog and no lease.
type Programs struct{}

var _ shard.Programs = Programs{}

// A scanProgram filters an index's entries, and then either trims or
// aggregates those that pass.
type scanProgram struct {
	width  int // of a row
	reader *codec.Reader
	filter *expr.Expr

	trim bool
	keep datum.Layout

	grouping *grouping
}

func (p *scanProgram) Wire(c *wire.Codec) {
	wire.Int(c, &p.width)
	wire.Optional(c, &p.reader)
	wire.Optional(c, &p.filter)
	c.Bool(&p.trim)
	wire.Messages(c, (*[]datum.Field)(&p.keep))
	wire.Optional(c, &p.grouping)
}

// pushDown returns the program for a scan, nil if the shards have nothing to
// do, and the part of the filter that needs more than the index holds.
func (p path) pushDown() (program []byte, rest *expr.Expr) {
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
	// Encoding a row again pays only if most of it is left behind.
	trim := p.index.Primary && !p.whole() && 2*len(p.Columns) <= len(p.table.Columns)
	if pushed == nil && !trim {
		return nil, rest
	}
	out, read := scanProgram{width: len(p.table.Columns), filter: pushed, trim: trim}, pushed.Columns()
	if trim {
		out.keep, read = codec.LayoutOf(p.Columns), slices.Concat(read, p.Columns)
	}
	out.reader = p.index.Reader(read)
	return wire.Marshal(&out), rest
}

// Reducer implements shard.Programs.
func (Programs) Reducer(program []byte) (shard.Reducer, error) {
	r := new(reducer)
	if err := wire.Unmarshal(program, &r.scanProgram); err != nil {
		return nil, err
	}
	r.row = make([]datum.Datum, r.width)
	if r.grouping != nil {
		r.grouper = newGrouper(r.grouping)
	}
	return r, nil
}

// A reducer runs a scanProgram over one page.
type reducer struct {
	scanProgram
	row     []datum.Datum
	trimmed []byte
	grouper *grouper
}

func (r *reducer) Add(e txn.Entry, emit func(txn.Entry)) error {
	if err := r.reader.Read(e.Key, e.Value, r.row); err != nil {
		return err
	}
	if ok, err := r.filter.Holds(nil, r.row); !ok || err != nil {
		return err
	}
	if r.grouper != nil {
		if full, err := r.grouper.add(r.row); !full {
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
