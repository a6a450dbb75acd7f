package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARequestCountsAsRecentForASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer lastRequest.Get().Store(nil)
		NewGovernor(t.Context())
		if RequestedLately() {
			t.Error("a request is recent before there was any")
		}
		for range 3 {
			NoteRequest()
			time.Sleep(time.Second - tick)
			if !RequestedLately() {
				t.Error("a request was forgotten within a second")
			}
		}
		time.Sleep(2 * tick)
		if RequestedLately() {
			t.Error("a request is still recent after a second")
		}
	})
}
