package admission

import (
	"runtime"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/machine"
)

const (
	// readyPerCore is how many goroutines may be runnable for each core before long work must wait.
	readyPerCore = 8
	// maxLag is the scheduling latency above which no new statement is admitted. A lease renewal
	// passes through the run queue some twenty times.
	maxLag = 15 * time.Millisecond
	// probeInterval is the least time between two scheduler probes.
	probeInterval = 5 * time.Millisecond
)

// cores is what a controller needs to know about the CPU.
type cores interface {
	// spare returns how many more goroutines the run queue can take.
	spare() int
	// lagging reports whether the scheduling latency is above maxLag. It is cheap.
	lagging() bool
	// used returns the processor time that the process has had so far.
	used() time.Duration
	// awaitIdle lets all other work go first, also that which has not been read from the network yet.
	awaitIdle()
}

// A scheduler measures Go's scheduling latency with a probe: a goroutine that goes to the back of
// the run queue, where one that the network has woken would be.
type scheduler struct {
	probeSent    atomic.Int64 // when the last probe was sent, since began
	probePending atomic.Bool  // that probe has not run yet
	idle         idleQueue
}

func newScheduler() *scheduler {
	m := machine.Current()
	return &scheduler{idle: idleQueue{awaitPoll: m.AwaitPoll, perPoll: divideUp(m.Cores(), 2)}}
}

var began = time.Now()

func (s *scheduler) spare() int {
	return readyPerCore*machine.Current().Cores() - machine.Current().Runnable() - int(s.idle.length.Load())
}

func (s *scheduler) awaitIdle() { s.idle.wait() }

func (s *scheduler) lagging() bool {
	out, sent, now := s.probePending.Load(), s.probeSent.Load(), time.Since(began)
	if out {
		return now-time.Duration(sent) > maxLag
	}
	if now-time.Duration(sent) > probeInterval && s.probeSent.CompareAndSwap(sent, int64(now)) {
		s.probePending.Store(true)
		go func() {
			runtime.Gosched()
			s.probePending.Store(false)
		}()
	}
	return false
}

func (*scheduler) used() time.Duration { return machine.Current().ProcessTime() }
