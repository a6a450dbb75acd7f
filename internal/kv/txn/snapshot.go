package txn

import (
	"sync"
	"sync/atomic"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
)

// openSnapshots lists the times that a node's transactions read at. Every
// statement comes and goes here, so it is a table of slots and not a map.
type openSnapshots struct {
	mu    sync.Mutex
	times []base.Timestamp // 0 in a free slot
	free  []int

	proposed proposal     // the highest that may have no outcome yet: see imports.go
	decided  atomic.Int64 // the revision of the last GC limits
}

// SetSnapshot sets the time that reads see, and keeps the versions of that
// time from being collected. Zero lets them go.
func (t *Txn) SetSnapshot(at base.Timestamp) {
	if at == t.snapshot {
		return
	}
	open := &t.db.snapshots
	open.mu.Lock()
	defer open.mu.Unlock()
	if t.snapshot != 0 && open.times[t.slot] != t.snapshot {
		invariant.Violated("snapshot %d is not protected from garbage collection", t.snapshot)
	}
	switch last := len(open.free) - 1; {
	case at == 0:
		open.free = append(open.free, t.slot)
	case t.snapshot != 0: // it keeps its slot
	case last >= 0:
		t.slot, open.free = open.free[last], open.free[:last]
	default:
		t.slot, open.times = len(open.times), append(open.times, 0)
	}
	t.snapshot, open.times[t.slot] = at, at
}

// OldestSnapshot returns the oldest snapshot open on this node, or 0 if none is.
func (db *DB) OldestSnapshot() (oldest base.Timestamp) {
	db.snapshots.mu.Lock()
	defer db.snapshots.mu.Unlock()
	for _, at := range db.snapshots.times {
		if at != 0 && (oldest == 0 || at < oldest) {
			oldest = at
		}
	}
	return oldest
}
