package main

import (
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a thread's sleep. Its default is 50 µs.
//
// Go's runtime takes two short naps: its monitor for 20 µs at a time whenever a
// system call blocks, as the log's fsync always does, and an idle thread for 3 µs
// before it takes another's goroutine. Each costs a busy node two trips through
// the kernel's scheduler. And while the idle thread naps, no other is woken.
// Nothing of ours sleeps for less than a millisecond but the commit wait, whose
// timer has no slack.
const timerSlack = 500 * time.Microsecond

// slackenTimers gives this thread that slack, and reports whether it had less.
// Only root may change another thread's, but a thread inherits its creator's.
func slackenTimers() bool {
	enough := func() bool {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && time.Duration(slack) >= timerSlack
	}
	return !enough() && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && enough()
}
