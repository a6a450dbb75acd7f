package quota

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
)

func TestTryAcquireDoesNotOvertakeAWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(100)
		if q.TryAcquireWithin(60, 50) || !q.TryAcquire(60) || q.TryAcquire(41) {
			t.Fatalf("TryAcquire ignored a limit: %d are held", q.Used())
		}
		go q.Acquire(t.Context(), 150)
		synctest.Wait()
		if q.TryAcquire(1) {
			t.Error("TryAcquire overtook a waiter")
		}
		q.Release(60)
		if q.Used() != 150 {
			t.Errorf("%d are held, but a waiter above the limit should be the sole holder", q.Used())
		}
	})
}

// A lost wake-up leaves a goroutine blocked, which synctest reports as a deadlock.
func TestConcurrentUsersKeepTheLimitAndAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(10)
		var users sync.WaitGroup
		for user := range int64(8) {
			users.Go(func() {
				for i := range 2000 {
					ctx, cancel := context.WithCancel(t.Context())
					var held bool
					switch i % 4 {
					case 0:
						held = q.TryAcquire(user + 1)
					case 1:
						held = q.Acquire(ctx, user+1) == nil
					case 2:
						held = q.AcquireLow(ctx, user+1) == nil
					case 3:
						go cancel() // in a bubble, timers that are due at once can crash the race detector
						held = q.Acquire(ctx, user+1) == nil
					}
					cancel()
					if used := q.Used(); used > q.Limit() {
						t.Errorf("%d are held", used)
					}
					if held {
						q.Release(user + 1)
					}
				}
			})
		}
		users.Wait()
		if !q.TryAcquire(q.Limit()) {
			t.Errorf("%d are still held, and %d users wait", q.Used(), q.waiting.Load())
		}
	})
}
