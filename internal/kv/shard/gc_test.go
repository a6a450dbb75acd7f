package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/store"
)

func (r loneReplica) recordKeys(kind byte) (keys []string) {
	lo, hi := store.RecordSpan(r.id, kind)
	check(scanRecords(r.host.store, lo, hi, func(key, _ []byte) (bool, error) {
		keys = append(keys, string(key))
		return true, nil
	}))
	return keys
}

func TestOnlyATrimDeletesRecordsAndOnlyObsoleteOnes(t *testing.T) {
	b, r := newBuild(false), openReplica(vfs.NewMem())
	defer r.host.store.Close()
	check(r.applyUpTo(t, b, len(b.log)))
	c := collector{machine: r.machine}
	queue, outcomes := r.recordKeys(garbageKind), r.recordKeys(outcomeKind)
	if len(queue) < 3 || len(outcomes) < 3 {
		t.Fatalf("collecting left only %d records of garbage and %d of outcomes", len(queue), len(outcomes))
	}
	for i := 1; i <= 2; i++ {
		last := garbageTime([]byte(queue[i-1]))
		check(c.catchUp(state{marks: marks{SafePoint: last, ResolvedBefore: last + 1}}))
		check(c.trim())
		if got := r.recordKeys(garbageKind); !slices.Equal(got, queue[i:]) {
			t.Errorf("trim %d left %d of %d records of garbage", i, len(got), len(queue))
		}
		want := slices.DeleteFunc(slices.Clone(outcomes), func(key string) bool { return key < string(outcomesFrom(r.id, last+1)) })
		if got := r.recordKeys(outcomeKind); !slices.Equal(got, want) || len(got) == len(outcomes) {
			t.Errorf("trim %d left %d of %d records of outcomes, not %d", i, len(got), len(outcomes), len(want))
		}
	}
}

func TestShardsAreStaggeredOverThePeriod(t *testing.T) {
	var perSecond [60]int
	for shard := range base.ShardID(120) {
		perSecond[staggered(shard, time.Minute)/time.Second]++
	}
	if most := slices.Max(perSecond[:]); most > 3 {
		t.Errorf("%d of 120 shards fall in one second of 60", most)
	}
}
