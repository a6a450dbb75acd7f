package txn

import (
	"context"

	"golang.org/x/sync/semaphore"

	"ledgerline/internal/clock"
	"ledgerline/internal/shard"
)

// maxWindowBytes bounds the prepares that one attempt has on their way. Sent all at
// once, those of a large commit would be in every queue, log and batch at the
// same time, with heartbeats and small commits behind them.
const maxWindowBytes = 8 << 20

// A window lets an attempt's prepares go a few at a time. It is nil for an
// attempt that fits whole.
type window struct {
	bytes    int
	room     *semaphore.Weighted
	patience context.Context
	cancel   context.CancelFunc
}

// newWindow returns one that holds prepares back for half of what is left of their
// lease. Shards refuse those that come after its end, so on slow disks a strict
// window would keep a large commit from ever succeeding.
func newWindow(requests []shard.PrepareRequest, bytes int, readClock func() (clock.Interval, error)) *window {
	if sizeOf(requests) <= bytes {
		return nil
	}
	now, err := readClock()
	if err != nil {
		return nil
	}
	w := &window{bytes: bytes, room: semaphore.NewWeighted(int64(bytes))}
	w.patience, w.cancel = context.WithTimeout(context.Background(), requests[0].Lease.End.Sub(now.Latest)/2)
	return w
}

// enter waits for a prepare's turn, and returns what to leave with.
func (w *window) enter(a *shard.Attempt) (taken int64) {
	if w == nil {
		return 0
	}
	if taken = int64(min(a.Size(), w.bytes)); w.room.Acquire(w.patience, taken) != nil {
		return 0
	}
	return taken
}

func (w *window) leave(taken int64) {
	if w != nil {
		w.room.Release(taken)
	}
}

func (w *window) close() {
	if w != nil {
		w.cancel()
	}
}
