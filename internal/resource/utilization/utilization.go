// Package utilization measures the CPU utilization of the cores that a process runs on.
//
// The process's own CPU time is not enough, because the kernel's networking, a hypervisor and
// other programs use the same cores. So it measures how little those cores idle, and nodes that
// share their cores are all equally busy.
package utilization

import (
	"time"

	"ledgerline/internal/base/machine"
)

// A Meter is for one goroutine. Its first reading means nothing.
type Meter struct {
	at          time.Time
	own         time.Duration
	taken, idle float64
}

// Read returns, for the time since the last reading, the busy part of the processors
// that the process may run on, or the part of its threads' time that it used,
// whichever is larger.
func (m *Meter) Read() float64 {
	last := *m
	m.at, m.own = time.Now(), machine.Current().ProcessTime()
	busy := (m.own - last.own).Seconds() / m.at.Sub(last.at).Seconds() / float64(machine.Current().Cores())

	m.taken, m.idle = machine.Current().CoreSeconds()
	if taken, idle := m.taken-last.taken, m.idle-last.idle; taken > 0 && idle >= 0 {
		busy = max(busy, taken/(taken+idle))
	}
	return min(busy, 1)
}
