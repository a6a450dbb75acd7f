package admission

import (
	"runtime"
	"time"
)

// turnLength is how long Go lets one goroutine run.
const turnLength = 10 * time.Millisecond

// A Turn bounds how long work that must not wait for admission keeps a core. Go fails to do so for two goroutines
// that wake each other: they pass the run queue, and each run of the collector's worker restarts their time slice.
// The zero Turn is ready for use.
type Turn struct{ began time.Time }

// Step goes to the back of the run queue if the turn is over. Turns are short while a prioritized call is late.
func (t *Turn) Step() {
	if time.Since(t.began) >= process.Get().turnLength() {
		runtime.Gosched()
		t.began = time.Now()
	}
}

func (c *controller) turnLength() time.Duration {
	if c.lateCalls.Load() > 0 {
		return sliceLength
	}
	return turnLength
}
