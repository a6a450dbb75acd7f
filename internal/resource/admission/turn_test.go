package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTurnsAreShortWhileACallIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endsAfter := func(d time.Duration) bool {
			turn := Turn{began: time.Now().Add(-d)}
			turn.Step()
			return time.Since(turn.began) == 0
		}
		if endsAfter(sliceLength) || !endsAfter(turnLength) {
			t.Error("an ordinary turn has the wrong length")
		}
		defer Prioritize()()
		time.Sleep(2 * lateAfter)
		if !endsAfter(sliceLength) {
			t.Error("a turn outlasted a slice while a call was late")
		}
	})
}
