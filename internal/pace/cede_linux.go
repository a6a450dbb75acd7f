package pace

import "golang.org/x/sys/unix"

// offerCore lets any thread that waits for this core have it. Go's scheduler
// cannot: that thread may belong to another process.
func offerCore() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
