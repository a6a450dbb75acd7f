package backfill

import (
	"reflect"
	"testing"

	"ledgerline/internal/schema/catalog"
)

func TestSkew(t *testing.T) {
	const sampled = 1000 // rows of each shard
	for _, c := range []struct {
		name     string
		shards   int
		rows     int64 // on each shard
		percents []int // of the rows that have the values 0, 1, ...; all others differ
		skewed   bool
		parts    []int // of those values
	}{
		{"a status column", 16, 1e6, []int{30, 25, 25, 20}, true, nil},
		{"a status column on two shards", 2, 1e6, []int{90}, true, nil},
		{"one common value among rare ones", 16, 1e6, []int{30}, false, []int{19}},
		{"a popular buyer", 16, 1e6, []int{1}, false, nil},
		{"a popular buyer among many shards", 800, 1e6, []int{1}, false, []int{32}},
		{"huge buyers among many small ones", 16, 1e6, []int{25, 13, 2}, false, []int{16, 8}},
		{"about a shard's share", 4, 1e6, []int{30}, false, []int{5}},
		{"one shard", 1, 1e6, []int{100}, false, nil},
		{"too few rows to tell", 4, 100, []int{100}, false, nil},
		{"too few of a value to matter", 4, 500, []int{30}, false, nil},
	} {
		var samples []nodeResult
		for shard := range min(c.shards, sampledShards) {
			r := &result{Rows: c.rows, Sample: sample{Rows: sampled, Bytes: 16 * sampled}}
			for value, percent := range c.percents {
				for range percent * sampled / 100 {
					r.Sample.Hashes = append(r.Sample.Hashes, uint64(value))
				}
			}
			for i := len(r.Sample.Hashes); i < sampled; i++ {
				r.Sample.Hashes = append(r.Sample.Hashes, uint64(sampled*(shard+1)+i))
			}
			samples = append(samples, nodeResult{result: r})
		}
		rows := c.rows * int64(c.shards)
		want := Estimate{Rows: rows, Bytes: rows * (16 + entryOverhead), Skewed: c.skewed}
		for value, parts := range c.parts {
			want.Heavy = append(want.Heavy, catalog.HeavyValue{Hash: uint64(value), Parts: parts})
		}
		if got := extrapolate(samples, c.shards, float64(len(samples))/float64(c.shards)); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %+v, want %+v", c.name, got, want)
		}
	}
}

// In a table that is routed by tenant, one tenant fills its shard's sample. That does not mean
// that it is on the hundred shards that the sample stands for.
func TestAValueOfOneSampleIsNotHeavy(t *testing.T) {
	var samples []nodeResult
	for shard := range uint64(sampledShards) {
		r := &result{Rows: 1e6, Sample: sample{Rows: 100}}
		for range r.Sample.Rows {
			r.Sample.Hashes = append(r.Sample.Hashes, shard)
		}
		samples = append(samples, nodeResult{result: r})
	}
	if got := extrapolate(samples, 800, 0.01); got.Skewed || got.Heavy != nil {
		t.Errorf("got %+v", got)
	}
}
