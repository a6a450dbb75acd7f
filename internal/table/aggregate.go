package table

import (
	"context"
	"iter"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Aggregate groups a scan's rows and aggregates each group in part, at the
// shards if it can. emit is given a group's values, and the partial states of
// the aggregates one after another. It may be given a group many times.
func (s *Statement) Aggregate(ctx context.Context, scan *Scan, groupBy []*expr.Expr, aggregates []expr.Aggregate,
	emit func(group []datum.Datum, partials []byte) error,
) error {
	if s.dependent {
		return ErrDependent
	}
	g := &grouping{groupBy, aggregates}
	columns, size := g.measure()
	input := Scan{Table: scan.Table, Index: scan.Index, Ranges: scan.Ranges, Filter: scan.Filter, Columns: columns}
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
	if p.covered && !p.byKey && p.own == nil && size+p.Filter.Size() <= s.maxPushdownBytes(p.Scan) {
		return s.aggregateAtShards(ctx, p, g, deliver)
	}
	return s.aggregateHere(ctx, &input, g, deliver)
}

// maxGroupedFanOut bounds the shards that are asked for groups at once. A page
// holds up to a full grouper, however small its share of the round.
const maxGroupedFanOut = 64

func (s *Statement) aggregateAtShards(ctx context.Context, p path, g *grouping, deliver func([]byte) error) error {
	s.hasScanned, s.readSeveral = true, true
	if err := s.confirmOwnRows(ctx); err != nil {
		return err
	}
	reader := p.index.Reader(append(p.Filter.Columns(), p.Columns...))
	pushdown := wire.Marshal(&scanPushdown{width: len(p.table.Columns), reader: reader, filter: p.Filter, grouping: g})
	partials := s.newMergeSource(p, s.txn.db.spans(p.index, p.Ranges), pushdown)
	partials.grouped = true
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
			full, err = grouper.add(s.env(), row.Values)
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

// measure returns the columns that the grouping reads, some perhaps repeated, and the
// sum of expr.Size over its parts.
func (g *grouping) measure() (columns []int, bytes int) {
	parts := slices.Clone(g.keys)
	for _, aggregate := range g.aggregates {
		parts = append(append(parts, aggregate.Filter), aggregate.Args...)
	}
	for _, e := range parts {
		columns, bytes = append(columns, e.Columns()...), bytes+e.Size()
	}
	return columns, bytes + 16*len(g.aggregates)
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

// maxGrouperBytes is the size at which a grouper emits its partial results and starts
// afresh. With that many groups, grouping further saves little.
const maxGrouperBytes = 256 << 10

func newGrouper(g *grouping) *grouper {
	return &grouper{grouping: g, byKey: map[string]*group{}, values: make([]datum.Datum, len(g.keys))}
}

// add takes in a row, and reports whether the grouper should be drained.
func (g *grouper) add(env *expr.Env, row []datum.Datum) (full bool, err error) {
	if env == nil {
		env = new(expr.Env)
	}
	defer env.ReleaseTo(env.Held())
	if err := env.EvalRow(g.values, g.keys, row, new(int)); err != nil {
		return false, err
	}
	g.key = g.key[:0]
	for _, value := range g.values {
		g.key = datum.AppendKey(g.key, value, datum.Order{})
	}
	before := g.bytes
	target := g.byKey[string(g.key)]
	if target == nil {
		target = g.newGroup()
	}
	for _, accumulator := range target.accumulators {
		size := accumulator.Size()
		if err := accumulator.Add(env, row); err != nil {
			return false, err
		}
		g.bytes += accumulator.Size() - size
	}
	// A partial result travels like a row, with its key counted twice above.
	if g.bytes-before > 2*codec.MaxRowBytes {
		return false, pgerr.New(pgerr.ProgramLimitExceeded, "a group's keys and aggregates are too large: %d bytes", g.bytes-before)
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
