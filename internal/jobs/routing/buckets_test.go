package routing

import (
	"slices"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A table was loaded with one timestamp in half of its rows, then got ten rows a second, and has one date far in the future.
func TestBucketsFitTheNewestValuesAndSpreadABulkLoad(t *testing.T) {
	const shards, sampled, weight, second = 800, 16_000, 1000, 1_000_000
	values := slices.Repeat([]sampledValue{{0, weight}}, sampled/2)
	for i := range int64(sampled / 2) {
		values = append(values, sampledValue{(i + 1) * weight * second / 10, weight})
	}
	values[sampled-1].ordinal = 1 << 60
	key := catalog.Key{Expr: expr.NewColumn(0, datum.Timestamp.Type())}
	ix := &catalog.Index{Keys: []catalog.Key{key}, Routing: []int{0}}
	ix.BucketWidth, _ = widthFor(ix, values, sampled*weight)
	ix.Heavy = heavyBuckets(values, sampled*weight, ix.BucketWidth, shards)
	if ix.BucketWidth != 410*second || len(ix.Heavy) != 1 {
		t.Fatalf("the width is %d, and the heavy buckets are %v", ix.BucketWidth, ix.Heavy)
	}
	primary := &catalog.Index{Keys: ix.Keys, Primary: true, Routing: []int{0}}
	index := codec.NewTable(&catalog.Table{Columns: make([]catalog.Column, 1), Indexes: []*catalog.Index{primary, ix}}).Secondary[0]
	entries := make([]float64, shards)
	for _, v := range values {
		slots := index.AppendBucketHashes(nil, codec.BucketAt(v.ordinal, ix.BucketWidth))
		for _, hash := range slots {
			entries[base.ShardOf(hash, shards)] += v.entries / float64(len(slots))
		}
	}
	if largest := slices.Max(entries) * shards / (sampled * weight); largest > 2 {
		t.Errorf("a shard has %.1f times the mean", largest)
	}
}
