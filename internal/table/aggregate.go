package table

import (
	"context"
	"math"
	"slices"

	"ledgerline/internal/table/pushdown"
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
	columns, size := measureGrouping(groupBy, aggregates)
	input := Scan{Table: scan.Table, Index: scan.Index, Ranges: scan.Ranges, Search: scan.Search, Filter: scan.Filter, Columns: columns, Certain: math.MaxInt64}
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
	if p.covered && !p.byKey && p.own == nil && !p.hasFewKeys() && size+p.Filter.Size() <= s.maxPushdownBytes(p.Scan) {
		s.noteScanned(&input)
		return s.aggregateAtShards(ctx, p, groupBy, aggregates, deliver)
	}
	return s.aggregateHere(ctx, &input, pushdown.NewGrouper(groupBy, aggregates), deliver)
}

// hasFewKeys reports whether a scan is certain to find so few rows on each shard that grouping them there would save nothing.
func (p *path) hasFewKeys() bool {
	const few = 128
	if !p.index.Primary || len(p.Ranges) != 1 || len(p.Ranges[0].Equal)+1 != len(p.index.Keys) || p.search != nil {
		return false
	}
	_, count, ok := p.Ranges[0].integers(p.index)
	return ok && count <= few
}

// maxGroupedFanOut bounds the shards that are asked for groups at once. A page
// holds up to a full grouper, however small its share of the round.
const maxGroupedFanOut = 64

func (s *Statement) aggregateAtShards(ctx context.Context, p path, groupBy []*expr.Expr, aggregates []expr.Aggregate, deliver func([]byte) error) error {
	s.hasScanned, s.readSeveral = true, true
	if err := s.confirmOwnRows(ctx); err != nil {
		return err
	}
	encoded := pushdown.Aggregate(p.table, p.index, p.Filter, p.Columns, groupBy, aggregates)
	partials := s.newMergeSource(p, s.txn.db.spans(p.index, p.Ranges), encoded)
	partials.grouped = true
	if len(groupBy) > 0 {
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

func (s *Statement) aggregateHere(ctx context.Context, scan *Scan, grouper *pushdown.Grouper, deliver func([]byte) error) error {
	rows, err := s.Scan(scan)
	if err != nil {
		return err
	}
	for {
		row, err := rows.Next(ctx)
		full := false
		if row != nil {
			full, err = grouper.Add(s.env(), row.Values)
		}
		if err != nil {
			return err
		}
		if full || row == nil {
			for partial := range grouper.Drain {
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

// measureGrouping returns the columns that a GROUP BY reads, some perhaps repeated, and the
// sum of expr.Size over its parts.
func measureGrouping(keys []*expr.Expr, aggregates []expr.Aggregate) (columns []int, bytes int) {
	parts := slices.Clone(keys)
	for _, aggregate := range aggregates {
		parts = append(append(parts, aggregate.Filter), aggregate.Args...)
	}
	for _, e := range parts {
		columns, bytes = append(columns, e.Columns()...), bytes+e.Size()
	}
	return columns, bytes + 16*len(aggregates)
}
