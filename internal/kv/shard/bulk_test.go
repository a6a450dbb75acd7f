package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base"
)

func TestMergeYieldsVersionsInTheStoresOrder(t *testing.T) {
	write := func(index base.IndexID, key string, op Op) Write {
		return Write{Key: Key{Index: index, Bytes: []byte(key)}, Op: op}
	}
	var got []string
	for w, at := range merge([]run{
		{time: 1, rest: Pack(write(1, "b", Put), write(1, "c", Check), write(2, "a", Put))},
		{time: 2, rest: Pack(write(1, "a", Put), write(1, "b", Delete), write(2, "b", Put))},
		{time: 3, rest: Pack(write(1, "d", Check))},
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
