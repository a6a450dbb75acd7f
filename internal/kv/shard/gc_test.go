package shard

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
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
	queue, outcomes := r.recordKeys(changesKind), r.recordKeys(outcomeKind)
	if len(queue) < 3 || len(outcomes) < 3 {
		t.Fatalf("collecting left only %d records of garbage and %d of outcomes", len(queue), len(outcomes))
	}
	for i := 1; i <= 2; i++ {
		last := changesTime([]byte(queue[i-1]))
		check(c.catchUp(state{marks: marks{SafePoint: last, ResolvedBefore: last + 1}}))
		check(c.trim())
		if got := r.recordKeys(changesKind); !slices.Equal(got, queue[i:]) {
			t.Errorf("trim %d left %d of %d records of garbage", i, len(got), len(queue))
		}
		want := slices.DeleteFunc(slices.Clone(outcomes), func(key string) bool { return key < string(outcomesFrom(r.id, last+1)) })
		if got := r.recordKeys(outcomeKind); !slices.Equal(got, want) || len(got) == len(outcomes) {
			t.Errorf("trim %d left %d of %d records of outcomes, not %d", i, len(got), len(outcomes), len(want))
		}
	}
}

// The garbage lies beyond more live rows than a step of the safe point passes unpaid.
func TestCollectionKeepsUpWithWideRows(t *testing.T) {
	const rows, changed = 512, 128
	wide := make([]byte, 32<<10)
	insert := shardapi.Write{Op: shardapi.Put, Value: wide, Expect: shardapi.Absent}
	for name, change := range map[string]shardapi.Write{
		"updated":  {Op: shardapi.Put, Value: wide, Replaces: true},
		"replaced": {Op: shardapi.Delete},
	} {
		t.Run(name, func(t *testing.T) {
			s := must(store.OpenOn(vfs.NewMem(), "", 256<<20))
			defer s.Close()
			c := collector{machine: must(loadMachine(&Host{store: s}, nil, 0))}
			commit := func(w shardapi.Write, first, end int, at base.Timestamp) {
				attempt := &shardapi.Attempt{ID: shardapi.ID{Time: at}}
				for n := first; n < end; n++ {
					w.Key = shardapi.Key{Index: 1, Bytes: binary.BigEndian.AppendUint16(nil, uint16(n))}
					attempt.Writes = attempt.Writes.Append(&w)
				}
				logged := &loggedAttempt{PrepareResult: shardapi.PrepareResult{Status: shardapi.Committed, Time: at}, Attempt: attempt}
				check(c.Apply(t.Context(), [][]byte{wire.Marshal(&command{Logged: logged})}, nil))
			}
			commit(insert, 0, rows, 1)
			commit(change, 0, 1, 2)
			check(c.collectVersions(2))

			if change.Op == shardapi.Delete {
				commit(insert, rows, rows+changed, 3)
			}
			commit(change, rows-changed, rows, 4)
			check(c.collectVersions(4))
			left := 0
			for all := (store.Sweep{Index: 1, Credit: math.MaxInt}); !all.Done; {
				left += must(c.sweeper.Advance(t.Context(), &all, 4))
			}
			if left > 0 {
				t.Errorf("%d expired versions are left", left)
			}
		})
	}
}

// A finished lap stays in the list if the sweep of another index fails, as on a full disk.
func TestNewGarbageRestartsAFinishedLap(t *testing.T) {
	s := must(store.OpenOn(vfs.NewMem(), "", 1<<20))
	defer s.Close()
	for _, at := range []base.Timestamp{1, 2} {
		check(s.Set(store.VersionKey(nil, 0, 1, rowName(0), at), nil, pebble.NoSync))
	}
	c := collector{machine: must(loadMachine(&Host{store: s}, nil, 0)), sweeper: s.NewSweeper(0)}
	c.laps.Going = []lap{{Sweep: store.Sweep{Index: 1, Done: true}}}
	c.laps.credit(tally{Index: 1, Count: 1})
	check(c.advanceLaps(2))
	reader := must(s.NewReader(0))
	defer reader.Close()
	if must(reader.Get(1, rowName(0), 1)).Live {
		t.Error("the expired version is left")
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
