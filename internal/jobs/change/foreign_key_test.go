package change

import (
	"math/rand/v2"
	"testing"

	"ledgerline/internal/kv/hashspace"
)

func TestHashRangesCoverOnlyWhatWasAdded(t *testing.T) {
	const parts = 12
	for range 100 {
		var set hashRanges
		var added [parts]bool
		for _, next := range rand.Perm(parts) {
			set, added[next] = set.with(hashspace.Part(next, parts)), true
			for i, want := range added {
				if set.covers(hashspace.Part(i, parts)) != want {
					t.Fatalf("after adding %v, %v is wrong about part %d", added, set, i)
				}
			}
		}
		if len(set.with(hashspace.Part(1, 5))) != 1 || !set.covers(hashspace.Part(0, 1)) {
			t.Fatalf("all the parts make %v", set)
		}
	}
}
