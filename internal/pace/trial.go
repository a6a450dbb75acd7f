package pace

import (
	"encoding/json"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A trial replaces parts of the design, so that bench/pacing.sh can compare
// them on one cluster. It is read on every tick from the file that
// LEDGERLINE_PACE_TRIAL names.
type trial struct {
	Share     float64 // a fixed share, in cores, in place of feedback
	Priority  string  // "idle" or "nice", for the workers' threads
	Cede      int     // microseconds between offers of the core to other threads
	Relearn   bool    // the baseline also learns from long spells on the floor
	FreeFlush bool    // flushes are not paced
	FreeStore bool    // nor are compactions
}

var current atomic.Pointer[trial]

func init() { current.Store(new(trial)) }

func readTrial() *trial {
	var t trial
	if text, err := os.ReadFile(os.Getenv("LEDGERLINE_PACE_TRIAL")); err == nil && json.Unmarshal(text, &t) == nil {
		current.Store(&t)
	}
	return current.Load()
}

// FreeFlush reports whether the trial leaves flushes alone.
func FreeFlush() bool { return current.Load().FreeFlush }

// lower ties the goroutine to a thread of low priority, which ends with it.
func (w *Worker) lower() {
	priority := current.Load().Priority
	if priority == "" || w.thread == unix.Gettid() {
		return
	}
	runtime.LockOSThread()
	w.thread = unix.Gettid()
	attributes := unix.SchedAttr{Nice: 19}
	if priority == "idle" {
		attributes.Policy = unix.SCHED_IDLE
	}
	if err := unix.SchedSetAttr(0, &attributes, 0); err != nil {
		panic(err)
	}
}

func (w *Worker) cede() {
	if every := current.Load().Cede; every > 0 && w.lent < 4*slice && time.Since(w.ceded) > time.Duration(every)*time.Microsecond {
		before := time.Now()
		unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		w.ceded = time.Now()
		w.lent += w.ceded.Sub(before)
		w.began = w.began.Add(w.ceded.Sub(before))
	}
}
