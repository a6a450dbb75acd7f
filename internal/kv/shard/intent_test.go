package shard

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"ledgerline/internal/kv/shardapi"
)

// Keys are two bytes, of which the first is a unique index's value.
func drawIntent(t *rapid.T) *intent {
	var writes []shardapi.Write
	for key := range byte(9) {
		if rapid.IntRange(0, 3).Draw(t, "written") == 0 {
			w := shardapi.Write{Key: shardapi.Key{Bytes: []byte{key / 3, key % 3}}, Op: rapid.SampledFrom([]shardapi.Op{shardapi.Put, shardapi.Delete, shardapi.Check}).Draw(t, "op")}
			switch rapid.IntRange(0, 2).Draw(t, "guard") {
			case 1:
				w.Expect = shardapi.Absent
			case 2:
				w.UniqueLen = 1
			}
			writes = append(writes, w)
		}
	}
	return newIntent(&shardapi.Attempt{Writes: shardapi.Pack(writes...)})
}

func TestTheIntentFilterHidesNoIntent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set intentSet
		intents := rapid.SliceOfN(rapid.Custom(drawIntent), 1, 5).Draw(t, "intents")
		for _, in := range intents {
			set.add(in)
		}
		for _, in := range intents {
			for i := range in.changes.len() {
				if key := in.changes.at(i); !set.mayChange([]shardapi.Span{key}) {
					t.Fatalf("a read of %x would miss its intent", key.Start)
				}
			}
			set.remove(in)
		}
		if set.len() != 0 || set.filter != [filterCounters]int32{} {
			t.Fatal("something is left after every intent has ended")
		}
	})
}

func TestHashBitsHideNoConflict(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		in, other := drawIntent(t), drawIntent(t)
		if got, want := in.invalidates(other), in.changes.intersects(other.latches); got != want {
			t.Fatalf("invalidates is %t, but by the keys it is %t", got, want)
		}
	})
}

// The trap: writes of one value keep arriving, and each is proposed before the last has ended. A check
// that waited for them all would never find a moment without one.
func TestTrapACheckForDuplicatesWaitsOnlyForEarlierWrites(t *testing.T) {
	began := time.Now()
	write := func(row byte, checked bool) *intent {
		w := shardapi.Write{Key: shardapi.Key{Bytes: []byte{7, row}}, Op: shardapi.Put}
		if checked {
			w.UniqueLen, w.RefuseIfPending = 1, true
		}
		in := newIntent(&shardapi.Attempt{Writes: shardapi.Pack(w)})
		in.since = began.Add(time.Duration(row))
		return in
	}
	earlier, check, later := write(1, false), write(2, true), write(3, false)
	earlier.time, later.time = 1, 2 // both have been proposed
	var set intentSet
	set.add(earlier)
	if refusal := set.possibleDuplicate(0, check); refusal != nil {
		t.Errorf("it does not wait for the earlier write: %v", refusal)
	}
	set.add(later)
	if set.possibleDuplicate(0, check) == nil {
		t.Error("it waits for the later write too")
	}
}
