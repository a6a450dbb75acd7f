package admission

import "time"

// maxSlowdown bounds how much longer a wait may be on a node that hardly runs.
const maxSlowdown = 16

// A clockReading is the wall time and the process's CPU time at one moment.
type clockReading struct {
	wall time.Time
	used time.Duration
}

// since returns the time that the node has had to work since an earlier moment.
// With a core or more at work, that is all the time that has passed. Time in
// which the process was stopped, starved by its machine or idle counts for
// little: a wait of that kind says nothing of how much the clients ask.
func (m clockReading) since(earlier clockReading) time.Duration {
	passed := m.wall.Sub(earlier.wall)
	return min(max(m.used-earlier.used, passed/maxSlowdown), passed)
}
