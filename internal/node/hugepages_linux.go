package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// Only the heap's first quarter gets huge pages, within these bounds. Go fills
// its heap from the bottom, so that is where the traffic's garbage is. What a
// build takes and gives back stays in small pages, whose faults are short.
// A small node has none: it must give memory back in smaller pieces.
const minHugeBytes, maxHugeBytes = 256 << 20, 1 << 30

// useHugePages asks for huge pages under a heap with the given limit. Many
// kernels give them only when asked, and Go does not ask. With small pages most
// touches of the heap also miss the TLB, which is costly in a virtual machine.
//
// The advice belongs to addresses, and Go never gives those up. So it is enough
// to grow the heap once, by an object that is never touched and takes no memory.
// It is only a hint, so errors are ignored.
func useHugePages(heapLimit int64) {
	if bytes := min(heapLimit/4, maxHugeBytes); bytes >= minHugeBytes {
		_ = unix.Madvise(make([]byte, bytes)[idleHeap:], unix.MADV_HUGEPAGE) // an idle node stays small
		debug.FreeOSMemory()
	}
}
