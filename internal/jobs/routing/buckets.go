package routing

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/sample"
)

// This file fits the buckets of a new index that is routed by range to a sample of its table.

const (
	// bucketSampleRows shows a bucket that has a shard's share of the entries, on up to a thousand shards.
	bucketSampleRows = 16 << 10
	// minFittedEntries is the fewest entries from which a width is chosen.
	minFittedEntries = 1000
	// A bucket gets more slots only if it has minHeavyEntries and minHeavySampled in the sample. A smaller
	// one is no burden to a shard, however large its share of the index, and scans of it should stay cheap.
	minHeavyEntries, minHeavySampled = 16 * catalog.BucketEntries, 16
	// slotsPerShare makes each slot of a heavy bucket a quarter of an average shard. maxHeavyBuckets bounds the index's definition.
	slotsPerShare, maxHeavyBuckets = 4, 64
)

// A sampledValue is the first key of an entry, as a number that rises in the order of the index. It stands for so many entries.
type sampledValue struct {
	ordinal int64
	entries float64
}

// fitBuckets chooses an index's width, unless the user has, and its heavy buckets.
func (r Router) fitBuckets(ctx context.Context, t *catalog.Table, ix *catalog.Index) error {
	values, total, err := r.sampleValues(ctx, t, ix)
	if err != nil {
		return err
	}
	if width, ok := widthFor(ix, values, total); ok && ix.RoutedBy == catalog.BySample {
		ix.BucketWidth = width
	}
	ix.Heavy = heavyBuckets(values, total, ix.BucketWidth, r.Txns.Shards())
	return nil
}

// sampleValues returns values in order, and how many entries they stand for. It leaves out NULLs.
func (r Router) sampleValues(ctx context.Context, t *catalog.Table, ix *catalog.Index) (values []sampledValue, total float64, err error) {
	rows, tableRows, err := sample.Draw(ctx, r.Txns, t, bucketSampleRows, sample.ShardsAtOnce)
	with, narrowest := *t, *ix
	narrowest.BucketWidth, narrowest.Heavy, with.Indexes = 1, nil, []*catalog.Index{t.Primary(), &narrowest}
	index := codec.NewTable(&with).Secondary[0]
	deriver, weight := index.NewDeriver(), 0.0
	for _, row := range rows {
		weight += float64(row.Weight)
	}
	for _, row := range rows {
		// Only cheap expressions succeed without an environment. A row that fails may be gone by the time of the build.
		entry, ok, _ := deriver.Derive(nil, row.Key, row.Value)
		if b, err := index.BucketOf(entry.Key); ok && err == nil && !b.IsNull() {
			values = append(values, sampledValue{int64(b), float64(row.Weight) * tableRows / weight})
			total += values[len(values)-1].entries
		}
	}
	slices.SortFunc(values, func(a, b sampledValue) int { return cmp.Compare(a.ordinal, b.ordinal) })
	return values, total, err
}

// widthFor returns the width at which a bucket has catalog.BucketEntries, or false if the sample cannot tell. It goes by the greatest
// values, since most scans and the coming writes are there. It takes the median of several stretches of them, so that an outlier does not decide.
func widthFor(ix *catalog.Index, values []sampledValue, total float64) (int64, bool) {
	const stretches, stretchShare = 5, 0.05
	if total < minFittedEntries {
		return 0, false
	}
	if !ix.Keys[0].Order.Desc {
		values = slices.Clone(values)
		slices.Reverse(values)
	}
	var widths []float64
	from, entries := values[0].ordinal, 0.0
	for _, v := range values[1:] {
		entries += v.entries
		if entries >= stretchShare*total && v.ordinal != from && len(widths) < stretches {
			widths = append(widths, math.Abs(float64(v.ordinal)-float64(from))/entries*catalog.BucketEntries)
			from, entries = v.ordinal, 0
		}
	}
	if len(widths) < 3 {
		return 0, false
	}
	slices.Sort(widths)
	return roundWidth(ix, widths[len(widths)/2]), true
}

// roundWidth keeps two digits, since a definition shows the width. It takes whole seconds of a timestamp.
func roundWidth(ix *catalog.Index, width float64) int64 {
	unit := 1.0
	if ix.BeginsWithTimestamp() {
		unit = float64(time.Second.Microseconds())
	}
	const widest = 1e15 // about 30 years
	units := max(1, min(width, widest)/unit)
	step := math.Pow10(max(int(math.Log10(units))-1, 0))
	return int64(math.Round(units/step) * step * unit)
}

// heavyBuckets returns the buckets that are too large for their slots, such as that of a bulk load whose rows have one timestamp.
func heavyBuckets(values []sampledValue, total float64, width int64, shards int) (heavy []catalog.HeavyValue) {
	for len(values) > 0 {
		b, sampled, entries := codec.BucketAt(values[0].ordinal, width), 0, 0.0
		for ; len(values) > 0 && codec.BucketAt(values[0].ordinal, width) == b; values = values[1:] {
			sampled, entries = sampled+1, entries+values[0].entries
		}
		slots := int(math.Round(slotsPerShare * entries / total * float64(shards)))
		if slots > codec.BucketSlots && entries >= minHeavyEntries && sampled >= minHeavySampled {
			heavy = append(heavy, catalog.HeavyValue{Hash: b.HeavyHash(), Parts: slots})
		}
	}
	slices.SortStableFunc(heavy, func(a, b catalog.HeavyValue) int { return cmp.Compare(b.Parts, a.Parts) })
	heavy = heavy[:min(len(heavy), maxHeavyBuckets)]
	slices.SortFunc(heavy, func(a, b catalog.HeavyValue) int { return cmp.Compare(a.Hash, b.Hash) })
	return heavy
}
