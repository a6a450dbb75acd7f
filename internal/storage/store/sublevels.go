package store

import (
	"sync"
	"time"
)

// sublevelsPeriod is how long a reading of the sublevels is cached. Taking one locks all of Pebble.
const sublevelsPeriod = 100 * time.Millisecond

type sublevelsReading struct {
	mu        sync.Mutex
	sublevels int
	taken     time.Time
}

// L0Sublevels returns how many overlapping files level 0 has at its worst key. A read of that key
// looks into each of them.
func (s *Store) L0Sublevels() int {
	d := &s.sublevels
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.taken) > sublevelsPeriod {
		d.sublevels, d.taken = int(s.Metrics().Levels[0].Sublevels), time.Now()
	}
	return d.sublevels
}
