package admission

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/machine"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/ticker"
	"ledgerline/internal/resource/quota"
)

const (
	// The heap is full when Go's memory limit lets it grow by less than the live heap divided by
	// headroomDivisor. The garbage collector then runs almost without a pause.
	headroomDivisor = 5
	// fewStatements may run although the heap is full. So few cannot be the
	// cause, which may be an index build, and refusing them would free nothing.
	fewStatements = 16
	// memoryInterval is how often that is checked.
	memoryInterval = 100 * time.Millisecond
	// After a collection that the check has forced, it forces none for forcedPause times as long as that took.
	forcedPause, maxForcedPause = 10, 3 * time.Second
	// reserveTimeout bounds the wait in Reserve. It also ends the rare deadlock between
	// statements that fill a quota while they wait for a lock, and the lock's holder.
	reserveTimeout = 30 * time.Second
)

var (
	memoryFull machine.Local[atomic.Bool]

	errMemory = pgerr.New(pgerr.OutOfMemory, "the node is overloaded").
			WithDetail("Its connections and the work under way take all of its memory.").
			WithHint("Try again after a pause, or on another node.")
)

// awaitMemory waits while the heap is full, and soon gives up with 53200. Each
// large user of memory has a budget of its own. This is for their sum, and for
// whatever the budgets misjudge.
func awaitMemory(ctx context.Context, c *controller) error {
	for waited := time.Duration(0); memoryFull.Get().Load() && c.occupants() >= fewStatements; waited += memoryInterval {
		if waited >= maxWait {
			refusals.WithLabelValues("memory").Inc()
			return errMemory
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(memoryInterval):
		}
	}
	return nil
}

// Reserve waits until a large request can have its bytes of q, which the caller
// must release. It fails with 53200 if that takes too long, and with 54000 if the
// request could never fit. The errors call the request what.
//
// A transaction that has begun to work has priority, since those that hold the
// memory may be waiting for its locks.
func Reserve(ctx context.Context, q *quota.Quota, what string, bytes int64, working bool) error {
	if bytes > q.Limit() {
		return pgerr.New(pgerr.ProgramLimitExceeded, "%s is too large for this node's memory", what).
			WithDetail("It needs about %d MB, and may have %d MB.", bytes>>20+1, q.Limit()>>20).
			WithHint("Send it in parts, use COPY, or give the node more --memory.")
	}
	acquire := q.AcquireLow
	if working {
		acquire = q.Acquire
	}
	limited, cancel := context.WithTimeout(ctx, reserveTimeout)
	defer cancel()
	err := acquire(limited, bytes)
	if err == nil || ctx.Err() != nil {
		return err
	}
	refusals.WithLabelValues("memory").Inc()
	return pgerr.New(pgerr.OutOfMemory, "out of memory for a large %s", what).
		WithDetail("It has waited %v for others like it.", reserveTimeout).WithHint("%s", errMemory.Hint)
}

// HeapIsFull reports whether work should do without memory that only makes it faster.
func HeapIsFull() bool { return memoryFull.Get().Load() }

// WatchMemory checks whether the heap is full, until ctx ends.
func WatchMemory(ctx context.Context) {
	var last uint64
	var mayForceAt time.Time
	for range ticker.Every(ctx, memoryInterval) {
		full, collections := readHeap()
		if full && collections == last && !time.Now().Before(mayForceAt) {
			// Only a collection can show that memory is free again, and a node
			// that lets nothing in starts none.
			began := time.Now()
			runtime.GC()
			mayForceAt = time.Now().Add(min(forcedPause*time.Since(began), maxForcedPause))
			full, collections = readHeap()
		}
		memoryFull.Get().Store(full)
		last = collections
	}
}

func readHeap() (full bool, collections uint64) {
	heap := machine.Current().Heap()
	return heap.GoalBytes < heap.LiveBytes+heap.LiveBytes/headroomDivisor, heap.Collections
}
