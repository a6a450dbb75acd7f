package backfill

import (
	"context"
	"math"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
)

const (
	// sampledShards is how many of the table's shards are sampled.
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

// Estimate samples a table for an index that need not exist yet. It fails with 53100 if a
// reachable node has too little free disk space to build it.
func (s *Service) Estimate(ctx context.Context, table *catalog.Table, index *catalog.Index) (Estimate, error) {
	return acrossSplits(ctx, s.config.Placement, func(ctx context.Context) (Estimate, error) { return s.estimate(ctx, table, index) })
}

func (s *Service) estimate(ctx context.Context, table *catalog.Table, index *catalog.Index) (Estimate, error) {
	layout := s.config.Placement.Layout()
	shards, share := len(layout.Live()), 0.0
	sampled := make([]base.ShardID, min(shards, sampledShards))
	for i := range sampled {
		sampled[i] = layout.Live()[i*shards/len(sampled)]
		share += layout.Range(sampled[i]).Share()
	}
	d := s.newReadOnlyDispatcher(table, index, sampled, store.Newest)
	defer d.finish()
	results, err := d.runPhase(ctx, sampleTask, nil)
	if err != nil {
		return Estimate{}, err
	}
	estimate := extrapolate(results, shards, share)
	if estimate.Bytes == 0 {
		return estimate, nil
	}
	return estimate, s.checkDiskSpace(ctx, estimate.Bytes)
}

// extrapolate weighs each shard's sample by the rows that it stands for. The sampled shards
// together own the given share of the hashes.
func extrapolate(samples []nodeResult, shards int, share float64) Estimate {
	var rows, size float64
	values := valueCounts{shards: shards, byHash: map[uint64]*valueCount{}}
	for _, s := range samples {
		weight := float64(s.Rows) / share / float64(max(1, s.Sample.Rows))
		rows += float64(s.Rows) / share
		size += weight * float64(s.Sample.Bytes+entryOverhead*int64(len(s.Sample.Hashes)))
		values.add(s.Sample.Hashes, weight)
	}
	estimate := Estimate{Rows: int64(math.Round(rows)), Bytes: int64(math.Round(size)), Skewed: values.skewed()}
	if !estimate.Skewed {
		estimate.Heavy = values.heavy()
	}
	return estimate
}
