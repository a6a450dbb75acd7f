package machine

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/base/async"
)

const (
	// An idle Go process rounds its sleeps up to a millisecond, which is several times a commit
	// wait. So sleeps below shortSleep use a timerfd instead.
	shortSleep = 2 * time.Millisecond
	// maxKernelTimers bounds those timers. With more sleepers than that the process
	// is busy, and a busy one runs its own timers on time.
	maxKernelTimers = 16
)

// A kernelTimer is a timerfd that Go's poller watches, so that waiting on it holds neither a thread
// nor a core.
type kernelTimer struct {
	descriptor int
	file       *os.File
}

// idleTimers holds the timers that are not in use. Each is opened on first use.
var idleTimers = func() chan *kernelTimer {
	idle := make(chan *kernelTimer, maxKernelTimers)
	for range maxKernelTimers {
		idle <- new(kernelTimer)
	}
	return idle
}()

// SleepPrecisely implements Clock.
func (Host) SleepPrecisely(ctx context.Context, d time.Duration) bool {
	if d < shortSleep {
		select {
		case a := <-idleTimers:
			err := a.wait(d)
			idleTimers <- a
			if err == nil {
				return ctx.Err() == nil
			}
		default:
		}
	}
	return async.Sleep(ctx, d)
}

func (a *kernelTimer) wait(d time.Duration) error {
	if a.file == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return err
		}
		a.descriptor, a.file = descriptor, os.NewFile(uintptr(descriptor), "timerfd")
	}
	if err := unix.TimerfdSettime(a.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil); err != nil {
		return err
	}
	var expirations [8]byte
	_, err := a.file.Read(expirations[:])
	return err
}
