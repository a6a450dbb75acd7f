package pulse

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresFallDueTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin = time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second+time.Millisecond)
		defer cancel()
		time.Sleep(237 * time.Millisecond)
		beats := 0
		for beat := range Every(ctx, 100*time.Millisecond) {
			if at, want := time.Since(origin), time.Duration(3+beat)*100*time.Millisecond; at != want {
				t.Errorf("beat %d came at %v, not %v", beat, at, want)
			}
			time.Sleep(30 * time.Millisecond) // work does not shift the next one
			beats++
		}
		if beats != 8 {
			t.Errorf("%d beats, not 8", beats)
		}
	})
}
