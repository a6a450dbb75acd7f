package txn

import (
	"context"

	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/resource/quota"
)

// maxWindowBytes bounds the prepares that one attempt has in flight. If a large commit
// sent them all at once, they would fill every queue, log and batch at the same time, and
// delay heartbeats and small commits.
const maxWindowBytes = 8 << 20

// A window is flow control for one attempt's prepares. It is nil if they all fit at once.
type window struct {
	bytes  *quota.Quota
	expiry context.Context
	cancel context.CancelFunc
}

// newWindow returns a window that holds prepares back for at most half of what is left of
// their schema lease. Shards refuse prepares that arrive after the lease's end, so on
// slow disks a strict window would abort a large commit.
func newWindow(requests []shardapi.PrepareRequest, bytes int, readClock func() (clock.Interval, error)) *window {
	if sizeOf(requests) <= bytes {
		return nil
	}
	now, err := readClock()
	if err != nil {
		return nil
	}
	w := &window{bytes: quota.New(int64(bytes))}
	w.expiry, w.cancel = context.WithTimeout(context.Background(), requests[0].SchemaLease.End.Sub(now.Latest)/2)
	return w
}

// enter waits until a prepare may be sent, and returns the amount to pass to leave.
func (w *window) enter(a *shardapi.Attempt) (taken int64) {
	if w == nil {
		return 0
	}
	taken = int64(a.Size())
	if err := w.bytes.Acquire(w.expiry, taken); err != nil {
		return 0
	}
	return taken
}

func (w *window) leave(taken int64) {
	if w != nil {
		w.bytes.Release(taken)
	}
}

func (w *window) close() {
	if w != nil {
		w.cancel()
	}
}
