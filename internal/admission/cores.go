package admission

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// readyPerCore is how many goroutines may be in line for each core before
	// long work gives way.
	readyPerCore = 8
	// maxLag is how long that line may take before new statements stay out of it.
	// A lease's renewal stands in it some twenty times.
	maxLag = 15 * time.Millisecond
	// scoutInterval is the least time between two scouts.
	scoutInterval = 5 * time.Millisecond
)

// cores is what a gate needs to know of them.
type cores interface {
	// room returns how many more goroutines may join the line.
	room() int
	// lagging reports whether the line is slow. It is cheap.
	lagging() bool
	// used returns the processor time that the process has had so far.
	used() time.Duration
}

// A scheduler is Go's. It learns how slow the line is by sending a scout to the
// end of it: where a goroutine that the network has woken would be.
type scheduler struct {
	sent atomic.Int64 // when the last scout was, since began
	out  atomic.Bool  // it has not come through yet
}

var began = time.Now()

func (s *scheduler) room() int {
	sample := [1]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample[:])
	return readyPerCore*runtime.GOMAXPROCS(0) - int(sample[0].Value.Uint64())
}

func (s *scheduler) lagging() bool {
	out, sent, now := s.out.Load(), s.sent.Load(), time.Since(began)
	if out {
		return now-time.Duration(sent) > maxLag
	}
	if now-time.Duration(sent) > scoutInterval && s.sent.CompareAndSwap(sent, int64(now)) {
		s.out.Store(true)
		go func() {
			runtime.Gosched()
			s.out.Store(false)
		}()
	}
	return false
}

func (*scheduler) used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
