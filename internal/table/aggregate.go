package table

import (
	"context"
	"iter"

	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/wire"
)

// Aggregate groups a scan's rows and aggregates each group in part, at the
// shards if it can. emit is given a group's values, and the partial states of
// the aggregates one after another. It may be given a group many times.
func (s *Statement) Aggregate(ctx context.Context, scan *Scan, groupBy []*expr.Expr, aggregates []expr.Aggregate,
	emit func(group []datum.Datum, partials []byte) error,
) error {
	g := &grouping{groupBy, aggregates}
	input := Scan{Table: scan.Table, Index: scan.Index, Ranges: scan.Ranges, Filter: scan.Filter, Columns: g.columns()}
	p, err := s.choosePath(&input)
	if err != nil {
		return err
	}
	group := make([]datum.Datum, len(groupBy))
	deliver := func(partial []byte) error {
		states, err := datum.DecodeValues(partial, group)
		if err != nil {
			return err
		}
		return emit(group, states)
	}
	if p.covered && !p.byKey && p.own == nil {
		return s.aggregateAtShards(ctx, p, g, deliver)
	}
	return s.aggregateHere(ctx, &input, g, deliver)
}

// maxGroupedFanOut bounds the shards that are asked for groups at once. A page
// holds up to a full grouper, however small its share of the round.
const maxGroupedFanOut = 64

func (s *Statement) aggregateAtShards(ctx context.Context, p path, g *grouping, deliver func([]byte) error) error {
	reader := p.index.Reader(append(p.Filter.Columns(), p.Columns...))
	program := wire.Marshal(&scanProgram{width: len(p.table.Columns), reader: reader, filter: p.Filter, grouping: g})
	partials := s.newMergeSource(p, s.txn.db.spans(p.index, p.Ranges), program)
	if len(g.keys) > 0 {
		partials.fanOut, partials.widest = maxGroupedFanOut, maxGroupedFanOut
	}
	for {
		batch, err := partials.next(ctx, maxBatch)
		if len(batch) == 0 {
			return err
		}
		for _, e := range batch {
			if err := deliver(e.Value); err != nil {
				return err
			}
		}
	}
}

func (s *Statement) aggregateHere(ctx context.Context, scan *Scan, g *grouping, deliver func([]byte) error) error {
	rows, err := s.Scan(scan)
	if err != nil {
		return err
	}
	grouper := newGrouper(g)
	for {
		row, err := rows.Next(ctx)
		full := false
		if row != nil {
			full, err = grouper.add(row.Values)
		}
		if err != nil {
			return err
		}
		if full || row == nil {
			for partial := range grouper.drain() {
				if err := deliver(partial); err != nil {
					return err
				}
			}
		}
		if row == nil {
			return nil
		}
	}
}

// A grouping is a GROUP BY with its aggregates.
type grouping struct {
	keys       []*expr.Expr
	aggregates []expr.Aggregate
}

func (g *grouping) Wire(c *wire.Codec) {
	wire.Slice(c, &g.keys, wire.Optional[expr.Expr])
	wire.Messages(c, &g.aggregates)
}

// columns returns the columns that the grouping reads. Some may be repeated.
func (g *grouping) columns() (slots []int) {
	for _, key := range g.keys {
		slots = append(slots, key.Columns()...)
	}
	for _, aggregate := range g.aggregates {
		slots = append(slots, aggregate.Filter.Columns()...)
		for _, argument := range aggregate.Args {
			slots = append(slots, argument.Columns()...)
		}
	}
	return slots
}

// A grouper aggregates rows by group, in bounded memory.
type grouper struct {
	*grouping
	byKey  map[string]*group
	groups []*group // in the order of arrival
	bytes  int

	values []datum.Datum
	key    []byte
}

type group struct {
	values       []byte
	accumulators []*expr.Accumulator
}

// maxGrouperBytes is when a grouper hands on what it has and starts afresh.
// With that many groups, little is saved by going on.
const maxGrouperBytes = 256 << 10

func newGrouper(g *grouping) *grouper {
	return &grouper{grouping: g, byKey: map[string]*group{}, values: make([]datum.Datum, len(g.keys))}
}

// add takes in a row, and reports whether the grouper should be drained.
func (g *grouper) add(row []datum.Datum) (full bool, err error) {
	g.key = g.key[:0]
	for i, key := range g.keys {
		if g.values[i], err = key.Eval(nil, row); err != nil {
			return false, err
		}
		g.key = datum.AppendKey(g.key, g.values[i], datum.Order{})
	}
	target := g.byKey[string(g.key)]
	if target == nil {
		target = g.newGroup()
	}
	for _, accumulator := range target.accumulators {
		if err := accumulator.Add(nil, row); err != nil {
			return false, err
		}
	}
	return g.bytes > maxGrouperBytes, nil
}

func (g *grouper) newGroup() *group {
	added := &group{values: datum.AppendValues(nil, g.values)}
	g.bytes += len(g.key) + len(added.values)
	for i := range g.aggregates {
		accumulator := g.aggregates[i].NewAccumulator()
		added.accumulators = append(added.accumulators, accumulator)
		g.bytes += accumulator.Size()
	}
	g.byKey[string(g.key)], g.groups = added, append(g.groups, added)
	return added
}

// drain empties the grouper. It yields each group's values, followed by the
// partial states of its aggregates.
func (g *grouper) drain() iter.Seq[[]byte] {
	groups := g.groups
	g.groups, g.bytes = nil, 0
	clear(g.byKey)
	return func(yield func([]byte) bool) {
		for _, group := range groups {
			partial := group.values
			for _, accumulator := range group.accumulators {
				partial = accumulator.AppendPartial(partial)
			}
			if !yield(partial) {
				return
			}
		}
	}
}
