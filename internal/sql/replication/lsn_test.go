package replication

import (
	"math/rand/v2"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/kv/shardapi"
)

// The earlier commit may be as close as the shards allow, and each write may be sent as three changes.
func TestChangesFitBetweenTwoCommitsAndOffTheirGrid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		earlier, writes := shardapi.GridCeiling(base.Timestamp(1<<60+random.Int64N(100))), 1+random.IntN(1<<random.IntN(20))
		at, changes := shardapi.SpacingFor(writes).After(earlier), uint64(1+random.IntN(3*writes))
		first := firstChange(feed.Transaction{At: at, Extent: feed.Extent{Changes: changes}})
		last := first + LSN(changeStep*(changes-1))
		if first <= After(earlier) || last > LSN(at)-LSN(changes) {
			t.Fatalf("%d changes between %d and %d lie from %d to %d", changes, earlier, at, first, last)
		}
		if first%changeStep == LSN(at)%changeStep || first%changeStep == idleAt(base.Timestamp(random.Int64()))%changeStep {
			t.Fatalf("a change at %d can share its position with a commit or a keepalive", first)
		}
	}
}

func TestIdsSkipTheReservedOnesWhenTheyWrap(t *testing.T) {
	for number, want := range map[uint64]uint32{1: 3, 1<<32 - 3: 1<<32 - 1, 1<<32 - 2: 3} {
		if got := xidOf(feed.Transaction{Number: number}); got != want {
			t.Errorf("transaction %d has the id %d, want %d", number, got, want)
		}
	}
}
