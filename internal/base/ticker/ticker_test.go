package ticker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestTicksAreAlignedToTheOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		*origin.Get() = time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second+time.Millisecond)
		defer cancel()
		time.Sleep(237 * time.Millisecond)
		ticks := 0
		for tick := range Every(ctx, 100*time.Millisecond) {
			if at, want := time.Since(*origin.Get()), time.Duration(3+tick)*100*time.Millisecond; at != want {
				t.Errorf("tick %d came at %v, not %v", tick, at, want)
			}
			time.Sleep(30 * time.Millisecond) // work does not shift the next one
			ticks++
		}
		if ticks != 8 {
			t.Errorf("%d ticks, not 8", ticks)
		}
	})
}
