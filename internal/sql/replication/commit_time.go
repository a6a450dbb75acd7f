package replication

import (
	"context"
	"time"

	"ledgerline/internal/base"
)

// A commitTime gives a stream's transactions their times by the wall clock.
type commitTime struct {
	timeAt func(base.Timestamp) time.Time
	time   time.Time // of the open transaction
}

func (s *Sender) commitTime(ctx context.Context) commitTime {
	return commitTime{timeAt: func(at base.Timestamp) time.Time { return s.Clock.RecentTimeline(ctx).TimeAt(at).Round(0) }}
}

// date moves on to the next transaction. Its time is no earlier than the last one's, even if the timeline has been renewed.
func (c *commitTime) date(at base.Timestamp) {
	if t := c.timeAt(at); t.After(c.time) {
		c.time = t
	}
}
