package backfill

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowCopyGoesOnWhileItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var files atomic.Int64
		go cancelWhenStalled(ctx, cancel, &files, stallTimeout())
		for range 20 {
			time.Sleep(stallTimeout() * 9 / 10)
			files.Add(1)
		}
		if ctx.Err() != nil {
			t.Fatal("a copy was given up while it was moving")
		}
		time.Sleep(2 * stallTimeout())
		synctest.Wait()
		if ctx.Err() == nil {
			t.Fatal("a copy that stands still was not given up")
		}
	})
}
