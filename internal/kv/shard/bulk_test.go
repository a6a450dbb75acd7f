package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

func TestMergeYieldsVersionsInTheStoresOrder(t *testing.T) {
	write := func(index base.IndexID, key string, op shardapi.Op) shardapi.Write {
		return shardapi.Write{Key: shardapi.Key{Index: index, Bytes: []byte(key)}, Op: op}
	}
	var got []string
	for w, at := range merge([]run{
		{time: 1, rest: shardapi.Pack(write(1, "b", shardapi.Put), write(1, "c", shardapi.Check), write(2, "a", shardapi.Put))},
		{time: 2, rest: shardapi.Pack(write(1, "a", shardapi.Put), write(1, "b", shardapi.Delete), write(2, "b", shardapi.Put))},
		{time: 3, rest: shardapi.Pack(write(1, "d", shardapi.Check))},
	}) {
		got = append(got, fmt.Sprintf("%d%s@%d", w.Index, w.Bytes, at))
	}
	if want := []string{"1a@2", "1b@2", "1b@1", "2a@1", "2b@2"}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestBulkIngestBacksOffForSmallCommitsOnItsIndexes(t *testing.T) {
	var policy ingestPolicy
	now := time.Now()
	for i, step := range []struct {
		after       time.Duration
		smallWrites indexSet
		bytes       int
		want        bool
	}{
		{0, 0, keepIngestBytes, false},
		{0, 0, startIngestBytes, true},
		{0, setOf(2), keepIngestBytes, true},
		{0, setOf(1), startIngestBytes, false},
		{ingestCooldown / 2, 0, startIngestBytes, false},
		{ingestCooldown / 2, 0, startIngestBytes, true},
		{0, 0, bulkBytes, false},
	} {
		now = now.Add(step.after)
		policy.smallWrites.Or(step.smallWrites)
		if policy.shouldIngest(&bulk{bytes: step.bytes, indexes: setOf(1)}, now) != step.want {
			t.Errorf("step %d: want %v", i, step.want)
		}
	}
}
