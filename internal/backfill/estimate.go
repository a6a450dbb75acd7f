package backfill

import (
	"context"

	"ledgerline/internal/catalog"
	"ledgerline/internal/store"
)

const (
	// sampledShards is how many shards speak for the table.
	sampledShards = 8
	// entryOverhead is about what an entry takes on disk besides its bytes.
	entryOverhead = 4
)

// An Estimate is what a sample of a table says about an index on it.
type Estimate struct {
	Rows   int64 // of the table
	Bytes  int64 // of one copy of the index
	Skewed bool  // most entries have one of a few routing values, so it is better not to route by them

	Heavy []catalog.HeavyValue // if not Skewed
}

// Estimate samples a table for an index that need not exist yet. It fails with
// 53100 if a node that can be reached has no room to build it.
func (s *Service) Estimate(ctx context.Context, table *catalog.Table, index *catalog.Index) (Estimate, error) {
	shards := s.config.Placement.Shards()
	sampled := make([]store.ShardID, min(shards, sampledShards))
	for i := range sampled {
		sampled[i] = store.ShardID(i * shards / len(sampled))
	}
	o := s.ownQuery(table, index, sampled, store.Newest)
	defer o.finish()
	outcomes, err := o.runPhase(ctx, sampleStep, nil)
	if err != nil {
		return Estimate{}, err
	}
	estimate := extrapolate(outcomes, shards)
	if estimate.Bytes == 0 {
		return estimate, nil
	}
	return estimate, s.checkRoom(ctx, estimate.Bytes)
}

// extrapolate weighs each shard's sample by the rows that it stands for.
func extrapolate(samples []outcome, shards int) Estimate {
	scale := float64(shards) / float64(len(samples))
	var rows, size float64
	values := census{shards: shards, byHash: map[uint64]*sighting{}}
	for _, s := range samples {
		weight := scale * float64(s.Rows) / float64(max(1, s.Sample.Rows))
		rows += scale * float64(s.Rows)
		size += weight * float64(s.Sample.Bytes+entryOverhead*int64(len(s.Sample.Hashes)))
		values.add(s.Sample.Hashes, weight)
	}
	estimate := Estimate{Rows: int64(rows), Bytes: int64(size), Skewed: values.skewed()}
	if !estimate.Skewed {
		estimate.Heavy = values.heavy()
	}
	return estimate
}
