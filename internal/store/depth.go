package store

import (
	"sync"
	"time"
)

// depthPeriod is how long a reading of the depth is trusted. One locks the whole store.
const depthPeriod = 100 * time.Millisecond

type depthReading struct {
	mu        sync.Mutex
	sublevels int
	taken     time.Time
}

// Depth returns how many layers of files wait to be merged down, in the worst
// place. A read there looks into each of them.
func (s *Store) Depth() int {
	d := &s.depth
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.taken) > depthPeriod {
		d.sublevels, d.taken = int(s.Metrics().Levels[0].Sublevels), time.Now()
	}
	return d.sublevels
}
