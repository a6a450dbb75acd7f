package shard

import (
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// checks returns how often each participant checks on an attempt in the given number of periods.
func checks(width, periods int, since time.Time) []int {
	attempt := &shardapi.Attempt{ID: shardapi.ID{Sequence: 12345}}
	for id := range width {
		attempt.Participants = append(attempt.Participants, base.ShardID(2*id))
	}
	counts := make([]int, width)
	for i, id := range attempt.Participants {
		c := &intent{Attempt: attempt, since: since}
		for period := range periods {
			if c.isDue(id, time.Unix(int64(period+1), int64(period+1)), time.Second) {
				counts[i]++
			}
		}
	}
	return counts
}

func TestParticipantsTakeTurnsAtCheckingOnAPrepare(t *testing.T) {
	prepared := time.Unix(0, 0)
	for _, c := range []struct {
		what                string
		width, periods      int
		since               time.Time
		checkers, mostInAll int
	}{
		{"a narrow attempt", 3, 10, prepared, 3, 30},
		{"a wide one, at first", 800, 1, prepared, checkersPerTurn, checkersPerTurn},
		{"a wide one, in the end", 800, 50, prepared, 800, 50 * 800 / 10},
		{"a wide one, at new leaders", 800, 1, time.Time{}, 800, 800},
	} {
		var checkers, all int
		for _, count := range checks(c.width, c.periods, c.since) {
			checkers, all = checkers+min(count, 1), all+count
		}
		if checkers != c.checkers || all > c.mostInAll {
			t.Errorf("%s: %d shards checked %d times, want %d and at most %d", c.what, checkers, all, c.checkers, c.mostInAll)
		}
	}
}

// The others may all have learned the outcome, and then none of them checks.
func TestAContendedPrepareIsCheckedOnEarly(t *testing.T) {
	attempt, prepared := new(shardapi.Attempt), time.Unix(1, 0)
	for id := range base.ShardID(800) {
		attempt.Participants = append(attempt.Participants, id)
	}
	c := &intent{Attempt: attempt, since: prepared, prepare: new(prepare)}
	new(leader).expedite(c)
	if !c.isDue(799, prepared.Add(6*time.Second), time.Second) {
		t.Error("the reader is left to wait for the last shard's turn")
	}
}
