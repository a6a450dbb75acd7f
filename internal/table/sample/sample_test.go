package sample

import (
	"context"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/catalog"
)

// sizedShards answers for shards that have so many rows each. A row's key is the number of its shard.
type sizedShards []int64

func (s sizedShards) Layout() *hashspace.Layout { return hashspace.Even(len(s)) }
func (sizedShards) Self() base.NodeID           { return 1 }

func (s sizedShards) Sample(_ context.Context, request *shard.SampleRequest) (*shard.Sample, error) {
	sample, rows := new(shard.Sample), s[request.Shard]
	for i, n := int64(0), min(int64(request.Entries), rows); i < n; i++ {
		sample.Entries = append(sample.Entries, shard.SampledEntry{Key: []byte{byte(request.Shard)}, Weight: rows*(i+1)/n - rows*i/n})
	}
	return sample, nil
}

func TestASampleFindsTheFewShardsThatHoldMostRows(t *testing.T) {
	const large, small, sampleRows = 1_000_000, 500, 2048
	table := &catalog.Table{Indexes: []*catalog.Index{{Primary: true, Keys: make([]catalog.Key, 2), Routing: []int{0}}}}
	for heavy := 0; heavy < 200; heavy += 37 {
		shards := make(sizedShards, 200)
		for id := range shards {
			shards[id] = small
		}
		shards[heavy] = large
		entries, rows, err := Draw(t.Context(), shards, table, sampleRows, ShardsAtOnce)
		inHeavy := 0
		for _, e := range entries {
			if e.Key[0] == byte(heavy) {
				inHeavy++
			}
		}
		if err != nil || rows != large+199*small || inHeavy < len(entries)*3/4 || len(entries) > 2*sampleRows {
			t.Errorf("shard %d: %.0f rows, and %d of %d entries are its own; %v", heavy, rows, inHeavy, len(entries), err)
		}
	}
}
