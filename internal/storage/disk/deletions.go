package disk

import (
	"sync"
	"time"
)

// Once half of the reserve is gone, deletions may write rationBytes in each rationPeriod.
const rationBytes, rationPeriod = 1 << 20, time.Minute

// AdmitsDeletion reports whether a shard whose disks are full may write a deletion of so many bytes, and counts them if so. The second
// half of the reserve is kept for the log and the flushes, without which not even a drop could free space.
// groupIsLow says that no majority of the shard's disks has that half left.
func (w *Monitor) AdmitsDeletion(bytes uint64, groupIsLow bool) bool {
	return !groupIsLow && w.keepsHalfOfReserve(bytes) || w.deletions.take(bytes)
}

// Low reports whether half of the reserve is gone.
func (w *Monitor) Low() bool { return !w.keepsHalfOfReserve(0) }

func (w *Monitor) keepsHalfOfReserve(taken uint64) bool {
	usage, err := w.fs.GetDiskUsage(w.dir)
	return err == nil && usage.AvailBytes >= reserveOf(usage)/2+taken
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
