package shard

import (
	"fmt"
	"runtime"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/tools/knownbug"
)

// The bytes that the next drop allocates stand for the other costs too: each renewal of a read lease walks the same map.
func TestKnownBugEachDroppedIndexCostsForGood(t *testing.T) {
	const dropped = 10_000
	s := state{indexes: map[base.IndexID]indexState{}}
	var drops []indexTransition
	for id := range base.IndexID(dropped) {
		drops = append(drops, indexTransition{id + 1, indexState{Phase: removed}})
	}
	s.inheritIndexes(drops)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	advanced := s.advanceIndex(dropped+1, indexState{Phase: removed})
	runtime.ReadMemStats(&after)
	if !advanced {
		t.Fatal("the last index was not removed")
	}
	var bug error
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > dropped {
		bug = fmt.Errorf("after %d drops, one more allocates %d bytes", dropped, allocated)
	}
	knownbug.Expect(t, bug)
}
