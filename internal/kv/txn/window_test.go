package txn

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/shardapi"
)

func TestAWindowHoldsPreparesBackForHalfOfTheLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attempt := shardapi.Attempt{
			SchemaLease: SchemaLease{End: base.Timestamp(10 * time.Second)},
			Writes:      shardapi.Pack(Write{Value: make([]byte, 1000)}),
		}
		requests := make([]shardapi.PrepareRequest, 6)
		for i := range requests {
			requests[i].Attempt = attempt
		}
		w := newWindow(requests, 2500, func() (clock.Interval, error) { return clock.Interval{}, nil })
		defer w.close()
		var sent atomic.Int32
		expect := func(want int32) {
			t.Helper()
			synctest.Wait()
			if sent.Load() != want {
				t.Errorf("%d prepares were sent, not %d", sent.Load(), want)
			}
		}
		taken := w.enter(&attempt)
		for range requests[1:] {
			go func() {
				w.enter(&attempt)
				sent.Add(1)
			}()
		}
		expect(1)
		w.leave(taken)
		time.Sleep(4 * time.Second)
		expect(2)
		time.Sleep(time.Second)
		expect(5)
	})
}
