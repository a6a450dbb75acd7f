package node

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is how long one of our threads may keep a core that another wants.
// Linux's default is about 3 ms. A request is handed from thread to thread
// several times, and each time may wait out the slice of a backfill or a
// compaction, in this process or in another node's on the same machine.
const timeSlice = 200 * time.Microsecond

// shortenTimeSlices asks for that slice for every thread; later ones inherit it.
// It is only a hint, which kernels before 6.12 ignore, so errors are too.
func shortenTimeSlices() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}
