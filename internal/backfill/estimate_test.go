package backfill

import "testing"

func TestSkew(t *testing.T) {
	for _, c := range []struct {
		name    string
		shards  int
		rows    int64 // on each shard
		percent int   // of the rows that have one value
		skewed  bool
	}{
		{"a status column", 16, 1e6, 30, true},
		{"a status column on two shards", 2, 1e6, 90, true},
		{"a popular buyer", 16, 1e6, 1, false},
		{"a popular buyer among many shards", 800, 1e6, 1, false},
		{"about a shard's share", 4, 1e6, 30, false},
		{"one shard", 1, 1e6, 100, false},
		{"too few rows to tell", 4, 100, 100, false},
	} {
		var samples []outcome
		for shard := range min(c.shards, sampledShards) {
			r := &result{Rows: c.rows, Sample: sample{Rows: 100, Bytes: 1600}}
			for i := range 100 {
				hash := uint64(1 + 100*shard + i)
				if i < c.percent {
					hash = 0
				}
				r.Sample.Hashes = append(r.Sample.Hashes, hash)
			}
			samples = append(samples, outcome{result: r})
		}
		rows := c.rows * int64(c.shards)
		want := Estimate{Rows: rows, Bytes: rows * (16 + entryOverhead), Skewed: c.skewed}
		if got := extrapolate(samples, c.shards); got != want {
			t.Errorf("%s: %+v, want %+v", c.name, got, want)
		}
	}
}
