package hashspace

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

func TestLiveShardsTileTheHashSpace(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := Even(rapid.IntRange(1, 13).Draw(t, "founded"))
		l, nextID := first, base.ShardID(first.Founded())
		for range rapid.IntRange(0, 8).Draw(t, "splits") {
			parent, pieces := rapid.SampledFrom(l.Live()).Draw(t, "parent"), rapid.IntRange(2, 5).Draw(t, "pieces")
			nextID += base.ShardID(rapid.IntRange(0, 2).Draw(t, "IDs of abandoned children"))
			l = l.With(Split{Parent: parent, FirstChild: nextID, Cuts: l.Range(parent).Cuts(pieces)})
			nextID += base.ShardID(pieces)
		}
		decoded := new(Layout)
		if err := wire.Unmarshal(wire.Marshal(l), decoded); err != nil {
			t.Fatal(err)
		}
		var next uint64
		for _, shard := range slices.SortedFunc(slices.Values(l.Live()), l.Compare) {
			r := l.Range(shard)
			if r.First != next || decoded.ShardOf(r.First) != shard || decoded.ShardOf(r.Last) != shard {
				t.Fatalf("shard %d has %x after %x, and its ends are routed to %d and %d", shard, r, next, l.ShardOf(r.First), l.ShardOf(r.Last))
			}
			if got := l.Overlapping(r); !slices.Equal(got, []base.ShardID{shard}) {
				t.Fatalf("the range of shard %d overlaps %v", shard, got)
			}
			next = r.Last + 1
		}
		if next-1 != math.MaxUint64 {
			t.Fatalf("the last range ends at %x", next-1)
		}
		if got := l.Current(slices.Concat(first.Live(), l.Live())); l != first && !slices.Equal(got, l.Live()) {
			t.Fatalf("the successors of all shards are %v, not %v", got, l.Live())
		}
	})
}
