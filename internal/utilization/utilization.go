// Package utilization measures how near a process is to running out of processor time.
//
// Its own time does not tell. The kernel's networking, a hypervisor and other
// programs take from the same processors. So what counts is how little those idle,
// and nodes that share their processors are all equally busy.
package utilization

import (
	"runtime"
	"syscall"
	"time"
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
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	m.at, m.own = time.Now(), time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
	busy := (m.own - last.own).Seconds() / m.at.Sub(last.at).Seconds() / float64(runtime.GOMAXPROCS(0))

	m.taken, m.idle = processorSeconds()
	if taken, idle := m.taken-last.taken, m.idle-last.idle; taken > 0 && idle >= 0 {
		busy = max(busy, taken/(taken+idle))
	}
	return min(busy, 1)
}
