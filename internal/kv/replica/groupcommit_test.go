package replica

import (
	"testing"
	"time"
)

func TestTheSyncIntervalFollowsTheCommitLatency(t *testing.T) {
	var c commitLatency
	for _, step := range []struct {
		name        string
		took        time.Duration
		commits     int
		least, most time.Duration
	}{
		{"no commits", 0, 0, 0, 0},
		{"quick commits", 300 * time.Microsecond, 1000, 90 * time.Microsecond, 100 * time.Microsecond},
		{"one stall", time.Minute, 1, 0, 200 * time.Microsecond},
		{"slow commits", time.Second, 1000, maxSyncInterval * 9 / 10, maxSyncInterval},
		{"quick commits again", 300 * time.Microsecond, 1000, 0, 110 * time.Microsecond},
	} {
		for range step.commits {
			c.observe(step.took)
		}
		if got := c.syncInterval(); got < step.least || got > step.most {
			t.Errorf("after %s the interval is %v, want %v to %v", step.name, got, step.least, step.most)
		}
	}
}
