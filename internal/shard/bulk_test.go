package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/store"
)

func TestMergeYieldsVersionsInTheStoresOrder(t *testing.T) {
	write := func(index store.IndexID, key string, op Op) Write {
		return Write{Key: Key{Index: index, Bytes: []byte(key)}, Op: op}
	}
	early := write(3, "a", Put)
	early.Early = true
	var got []string
	for w, at := range merge([]run{
		{time: 1, rest: Pack(write(1, "b", Put), write(1, "c", Check), write(2, "a", Put), early)},
		{time: 2, rest: Pack(write(1, "a", Put), write(1, "b", Delete), write(2, "b", Put))},
		{time: 3, rest: Pack(write(1, "d", Check))},
	}) {
		got = append(got, fmt.Sprintf("%d%s@%d", w.Index, w.Bytes, at))
	}
	if want := []string{"1a@2", "1b@2", "1b@1", "2a@1", "2b@2"}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestFilingGivesWayToSmallCommitsOnItsIndexes(t *testing.T) {
	var policy filingPolicy
	now := time.Now()
	for i, step := range []struct {
		after    time.Duration
		trickled indexSet
		bytes    int
		want     bool
	}{
		{0, 0, keepFilingBytes, false},
		{0, 0, startFilingBytes, true},
		{0, setOf(2), keepFilingBytes, true},
		{0, setOf(1), startFilingBytes, false},
		{filingRest / 2, 0, startFilingBytes, false},
		{filingRest / 2, 0, startFilingBytes, true},
		{0, 0, bulkBytes, false},
	} {
		now = now.Add(step.after)
		policy.trickled.Or(step.trickled)
		if policy.files(&bulk{bytes: step.bytes, indexes: setOf(1)}, now) != step.want {
			t.Errorf("step %d: want %v", i, step.want)
		}
	}
}
