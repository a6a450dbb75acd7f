package shard

import (
	"testing"
	"time"

	"ledgerline/internal/store"
)

// looks returns how often each participant looks into an attempt in so many periods.
func looks(width, periods int, since time.Time) []int {
	attempt := &Attempt{ID: ID{Sequence: 12345}}
	for id := range width {
		attempt.Participants = append(attempt.Participants, store.ShardID(2*id))
	}
	counts := make([]int, width)
	for i, id := range attempt.Participants {
		c := &claim{Attempt: attempt, since: since}
		for period := range periods {
			if c.isDue(id, time.Unix(int64(period+1), int64(period+1)), time.Second) {
				counts[i]++
			}
		}
	}
	return counts
}

func TestParticipantsTakeTurnsAtLookingIntoAPrepare(t *testing.T) {
	prepared := time.Unix(0, 0)
	for _, c := range []struct {
		what                string
		width, periods      int
		since               time.Time
		watchers, mostInAll int
	}{
		{"a narrow attempt", 3, 10, prepared, 3, 30},
		{"a wide one, at first", 800, 1, prepared, watchersPerTurn, watchersPerTurn},
		{"a wide one, in the end", 800, 50, prepared, 800, 50 * 800 / 10},
		{"a wide one, at new leaders", 800, 1, time.Time{}, 800, 800},
	} {
		var watchers, all int
		for _, count := range looks(c.width, c.periods, c.since) {
			watchers, all = watchers+min(count, 1), all+count
		}
		if watchers != c.watchers || all > c.mostInAll {
			t.Errorf("%s: %d shards looked %d times, want %d and at most %d", c.what, watchers, all, c.watchers, c.mostInAll)
		}
	}
}

// The others may all have heard the outcome, and then none of them looks.
func TestAPrepareThatSomebodyWaitsForIsLookedIntoEarly(t *testing.T) {
	attempt, prepared := new(Attempt), time.Unix(1, 0)
	for id := range store.ShardID(800) {
		attempt.Participants = append(attempt.Participants, id)
	}
	c := &claim{Attempt: attempt, since: prepared, prepare: new(prepare)}
	new(leader).hasten(c)
	if !c.isDue(799, prepared.Add(6*time.Second), time.Second) {
		t.Error("the reader is left to wait for the last shard's turn")
	}
}
