package clock

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/control"
)

const (
	// An idle Go process rounds its sleeps up to a millisecond, which is several
	// commit waits. Below shortSleep we wait on a timer of the kernel's instead.
	shortSleep = 2 * time.Millisecond
	// maxAlarms bounds those timers. With more sleepers than that the process
	// is busy, and a busy one runs its own timers on time.
	maxAlarms = 16
)

// An alarm is a kernel timer that Go's poller watches, so that waiting on it
// holds neither a thread nor a core.
type alarm struct {
	descriptor int
	file       *os.File
}

// alarms holds the idle ones. Each is opened on first use.
var alarms = func() chan *alarm {
	idle := make(chan *alarm, maxAlarms)
	for range maxAlarms {
		idle <- new(alarm)
	}
	return idle
}()

// sleep waits for d, which is positive, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	if d < shortSleep {
		select {
		case a := <-alarms:
			err := a.wait(d)
			alarms <- a
			if err == nil {
				return ctx.Err() == nil
			}
		default:
		}
	}
	return control.Sleep(ctx, d)
}

func (a *alarm) wait(d time.Duration) error {
	if a.file == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return err
		}
		a.descriptor, a.file = descriptor, os.NewFile(uintptr(descriptor), "alarm")
	}
	if err := unix.TimerfdSettime(a.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil); err != nil {
		return err
	}
	var expirations [8]byte
	_, err := a.file.Read(expirations[:])
	return err
}
