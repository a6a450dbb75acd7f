package disk

import (
	"sync"
	"time"
)

// Once half of the reserve is gone, deletions may write rationBytes in each rationPeriod.
const rationBytes, rationPeriod = 1 << 20, time.Minute

// AdmitsDeletion reports whether a shard whose disks are full may write a deletion of so many bytes, and counts them if so. The second
// half of the reserve is kept for the log and the flushes, without which not even a drop could free space.
// A disk that is not full itself says nothing of how much the others have left.
func (w *Monitor) AdmitsDeletion(bytes uint64) bool {
	usage, err := w.fs.GetDiskUsage(w.dir)
	if err == nil && !hasSpaceAgain(usage) && usage.AvailBytes >= reserveOf(usage)/2+bytes {
		return true
	}
	return w.deletions.take(bytes)
}

type ration struct {
	mu    sync.Mutex
	since time.Time
	taken uint64
}

func (r *ration) take(bytes uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.since) >= rationPeriod {
		r.since, r.taken = time.Now(), 0
	}
	if r.taken+bytes > rationBytes {
		return false
	}
	r.taken += bytes
	return true
}
