package node

import (
	"testing"

	"ledgerline/internal/base"
)

func TestAStoreIsDroppedOnlyIfThePeersCanRestoreEveryShard(t *testing.T) {
	damagedIn := func(shards ...base.ShardID) health { return health{Voting: true, Damaged: true, Unrestorable: shards} }
	intact := health{Voting: true}
	for name, c := range map[string]struct {
		second, third health
		want          bool
	}{
		"both are intact":                   {intact, intact, true},
		"one has no intact replica":         {damagedIn(0, 1), intact, true},
		"they are damaged in other shards":  {damagedIn(0), damagedIn(1), true},
		"they are damaged in the same":      {damagedIn(1), damagedIn(1), false},
		"one is away, or is about to leave": {health{}, intact, false},
	} {
		s := peerHealth{
			shards:  map[base.ShardID][]base.NodeID{0: {2, 3}, 1: {2, 3}},
			answers: map[base.NodeID]health{2: c.second, 3: c.third},
		}
		if got := s.canRestore(); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
