package workload

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// An alarm wakes a goroutine on time. An idle Go process rounds its own timers up to a
// millisecond, which would be charged to the server as latency. A timerfd wakes it as promptly
// as a socket does.
type alarm struct {
	*os.File
	descriptor int
	rings      [8]byte
}

func newAlarm() (*alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &alarm{File: os.NewFile(uintptr(descriptor), "alarm"), descriptor: descriptor}, nil
}

// sleep may return early, which only makes its caller look at the clock again.
func (a *alarm) sleep(duration time.Duration) {
	if unix.TimerfdSettime(a.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}, nil) == nil {
		_, _ = a.Read(a.rings[:])
	}
}
