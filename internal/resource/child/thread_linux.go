package child

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Linux lets any thread enter idle priority, but only a privileged one leave it. A goroutine can leave its thread, though.
// So the child as a whole keeps ordinary priority, and only the threads that serve connections take idle priority. Go
// never starts a thread from a locked one, so no other thread inherits it.

var (
	// priorityChanges counts the parent's orders. It is odd while the parent wants idle priority.
	priorityChanges atomic.Uint64
	// serving has the ID of each thread that a Thread is locked to.
	serving sync.Map
)

// A Thread is a goroutine's own thread, which follows the parent's choice of priority.
type Thread struct {
	followed uint64 // of priorityChanges
	idle     bool
	earlier  time.Duration // what Time adds to the present thread's clock
}

// onThread runs work on a Thread, and must be the last call of its goroutine: the thread ends with that.
func onThread(work func(*Thread)) {
	t := new(Thread)
	t.lock()
	defer func() { serving.Delete(unix.Gettid()) }()
	t.Follow()
	work(t)
}

func (t *Thread) lock() {
	runtime.LockOSThread()
	serving.Store(unix.Gettid(), nil)
	t.earlier -= threadTime()
}

// Follow takes the priority that the parent wants now. It is cheap unless that has changed.
func (t *Thread) Follow() {
	changes := priorityChanges.Load()
	if changes == t.followed && changes > 0 {
		return
	}
	t.followed, t.idle = changes, changes%2 == 1
	if t.idle {
		t.idle = setPolicy(0, unix.SCHED_IDLE) == nil
		return
	}
	for isIdle(0) && setPolicy(0, unix.SCHED_BATCH) != nil {
		t.earlier += threadTime()
		serving.Delete(unix.Gettid())
		runtime.UnlockOSThread()
		endStrays()
		t.lock()
	}
}

// Offer lets other threads have the core, if this one has idle priority. At ordinary priority on a
// saturated machine, that would forfeit its fair share.
func (t *Thread) Offer() {
	if t.idle {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // raw, or Go would wake a thread to take over
	}
}

// Time returns how much CPU time the goroutine has had.
func (t *Thread) Time() time.Duration { return t.earlier + threadTime() }

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}

func isIdle(thread int) bool {
	attributes, err := unix.SchedGetAttr(thread, 0)
	return err == nil && attributes.Policy == unix.SCHED_IDLE
}

// endStrays ends the strays: the threads at idle priority that serve nobody, on which Go might run its collector or any
// goroutine. They are those that Follow has unlocked, and any that those have started since.
//
// A goroutine cannot choose its thread. But Go uses every thread that it has before it starts another. So as many
// goroutines as there are threads each lock one, and when all have, they exit and take their threads with them.
func endStrays() {
	for {
		threads, _ := procfs.AllThreads(os.Getpid())
		free := slices.DeleteFunc(threads, func(thread procfs.Proc) bool {
			_, serves := serving.Load(thread.PID)
			return serves
		})
		if !slices.ContainsFunc(free, func(thread procfs.Proc) bool { return isIdle(thread.PID) }) {
			return
		}
		const exitTime = time.Millisecond
		endThreads(min(len(free), maxEnded))
		time.Sleep(exitTime)
	}
}

// maxEnded keeps callers of endStrays from counting each other's threads, and so making ever more.
const maxEnded = 64

func endThreads(count int) {
	var locked sync.WaitGroup
	locked.Add(count)
	for range count {
		go func() {
			runtime.LockOSThread()
			locked.Done()
			locked.Wait()
		}()
	}
	locked.Wait()
}
