package admission

import (
	"context"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/resource/quota"
)

// awaitedInterval is how often a holder of locks that waits for memory looks whether others wait for it.
const awaitedInterval = 100 * time.Millisecond

// ReserveForHolder is Reserve for a transaction that holds locks. Those that wait for them may have
// all of q, and give none of it back before the transaction has ended. So while awaited reports that
// some do, it may overdraw q. Another goroutine calls awaited, and has ended on return.
func ReserveForHolder(ctx context.Context, q *quota.Quota, what string, bytes int64, awaited func() bool) error {
	if q.TryAcquire(bytes) {
		return nil
	}
	reserving, interrupt := context.WithCancel(ctx)
	defer interrupt()
	var overdrawn bool
	stop := async.Spawn(func(watching context.Context) {
		for !overdrawn && async.Sleep(watching, awaitedInterval) {
			overdrawn = bytes <= q.Limit() && awaited() && overdraw(q, bytes)
		}
		interrupt()
	})
	err := Reserve(reserving, q, what, bytes, true)
	stop()
	if !overdrawn {
		return err
	}
	if err == nil { // it has got them both ways
		q.Release(bytes)
	}
	return nil
}

// overdraw lets one request of any size pass the limit, or several by a quarter together.
func overdraw(q *quota.Quota, bytes int64) bool {
	q.Charge(bytes)
	if q.Used() > q.Limit()+max(bytes, q.Limit()/4) {
		q.Release(bytes)
		return false
	}
	return true
}
