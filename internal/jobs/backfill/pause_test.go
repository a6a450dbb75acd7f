package backfill

import (
	"context"
	"errors"
	"testing"
	"time"
)

// The pages may be waiting for a scan that the same pause has stopped.
func TestAPausedSortThatWaitsForPagesLeavesItsSlot(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	sorts, w := newSlots(1), &worker{ctx: ctx, local: new(localWork)}
	if err := w.acquireSlot(sorts); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- w.sortPages(make(chan *page)) }()
	w.local.resumed.Store(new(make(chan struct{})))
	select {
	case sorts.taken <- struct{}{}:
	case <-time.After(time.Minute):
		t.Fatal("no other job can have the slot")
	}
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the sort ended in %v", err)
	}
}
