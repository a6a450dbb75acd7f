package replication

import (
	"testing"

	"ledgerline/internal/jobs/feed"
)

func TestTheFirstChangeIsAboveEarlierChangesToItsRows(t *testing.T) {
	for extent, want := range map[feed.Extent]LSN{
		{Changes: 1}:                1000,
		{Changes: 10, Follows: 500}: 991,
		{Changes: 10, Follows: 995}: 996,
		{Changes: 10, Follows: 999}: 1000,
	} {
		if got := firstChange(feed.Transaction{At: 1000, Extent: extent}); got != want {
			t.Errorf("%+v: got %d, want %d", extent, got, want)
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
