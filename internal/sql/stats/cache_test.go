package stats

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/schema/catalog"
)

// A table's first sample has been pausing in the background for longer than planning ever waits.
func TestPlanningWaitsOnceForASampleThatItHurries(t *testing.T) {
	for _, needs := range []time.Duration{maxFirstWait / 2, 2 * maxFirstWait} {
		synctest.Test(t, func(t *testing.T) {
			c, table := NewCache(Config{}), &catalog.Table{Indexes: []*catalog.Index{{ID: 1}}}
			defer c.stop()
			e, done := c.entry(table), make(chan struct{})
			e.sampling, e.tried = done, time.Now().Add(-maxPaused)
			e.hurry = sync.OnceFunc(func() { time.AfterFunc(needs, func() { close(done) }) })
			began := time.Now()
			c.Get(t.Context(), table)
			c.Get(t.Context(), table)
			if waited, want := time.Since(began), min(needs, maxFirstWait); waited != want {
				t.Errorf("two statements waited %v, want %v", waited, want)
			}
		})
	}
}

func TestANewIndexDoesNotHaveALargeTableSampledAgain(t *testing.T) {
	for _, c := range []struct {
		rows float64
		age  time.Duration
		want bool
	}{{largeRows / 2, time.Hour, true}, {largeRows, time.Hour, false}, {largeRows, 3 * time.Hour, true}} {
		e := &entry{handle: NewHandle(&Table{Rows: c.rows}), taken: time.Now().Add(-c.age), interval: time.Hour, rest: time.Minute}
		if got := e.isNew(&catalog.Index{ID: 2}); got != c.want {
			t.Errorf("%+v: a new sample is wanted: %v", c, got)
		}
	}
}
