package workload

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestsOverflowOnlyWhileTheNearConnectionsAreBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &client{backlog: make(chan request, 2), near: make(chan request)}
		taken := make([]time.Duration, 2)
		for i, s := range []*sender{{}, {near: c.near}} { // the far one has waited longer
			go func() { taken[i] = c.next(s).due }()
			synctest.Wait()
		}
		c.enqueue(request{new(phase), 1})
		c.enqueue(request{new(phase), 2})
		synctest.Wait()
		if !slices.Equal(taken, []time.Duration{2, 1}) {
			t.Errorf("the far and the near connection took the requests due at %v", taken)
		}
	})
}
