package clock

import (
	"context"
	"time"

	"ledgerline/internal/rawtime"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

const (
	// The interval widens by 100 µs in minProbeInterval. Larger clusters probe
	// less often, to spare the timekeeper.
	minProbeInterval     = 250 * time.Millisecond
	maxProbeInterval     = time.Second
	probeIntervalPerNode = 4 * time.Millisecond
	// probesPerRound are sent one after the other. The first finds both ends
	// asleep, and its round trip is the longer for it.
	probesPerRound = 2
	// urgency is how much more often a node without time tries.
	urgency = 5
)

var (
	probeMethod  = transport.NewMethod[wire.Empty, reading](1, "clock.probe")
	surveyMethod = transport.NewMethod[survey, reading](2, "clock.survey")
)

// follow probes the timekeeper until ctx ends. It asks etcd who that is only
// when the one it knows does not answer.
func (c *Clock) follow(ctx context.Context) {
	interval := time.Duration(len(c.plane.Cluster().Founders)) * probeIntervalPerNode
	interval = min(max(interval, minProbeInterval), maxProbeInterval)
	var timekeeper transport.NodeID
	for {
		if !c.probe(ctx, timekeeper) {
			timekeeper, _ = c.plane.Leader(ctx, Role)
			c.probe(ctx, timekeeper)
		}
		pause := interval
		if _, err := c.Now(); err != nil {
			pause /= urgency
		}
		select {
		case <-ctx.Done():
			return
		case <-c.probeNow:
		case <-time.After(pause):
		}
	}
}

func (c *Clock) requestProbe() {
	select {
	case c.probeNow <- struct{}{}:
	default:
	}
}

// probe runs one round, and reports whether the node answered as timekeeper.
func (c *Clock) probe(ctx context.Context, timekeeper transport.NodeID) bool {
	if timekeeper == 0 {
		return false
	}
	for range probesPerRound {
		sent := rawtime.Now()
		r, err := probeMethod.Call(ctx, c.transport, timekeeper, &wire.Empty{})
		received := rawtime.Now()
		if err != nil || r.term == 0 {
			return false
		}
		c.mu.Lock()
		next := c.follower.Load().learn(*r, sent, received)
		c.follower.Store(&next)
		c.mu.Unlock()
		width.Set(next.fix.Latest.Sub(next.fix.Earliest).Seconds())
	}
	return true
}

// A survey asks a node whether it has the time.
type survey struct{ term uint64 }

func (s *survey) Wire(c *wire.Codec) { wire.Uint(c, &s.term) }

func (c *Clock) answerSurvey(_ context.Context, _ transport.NodeID, s *survey) (*reading, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next, r := c.follower.Load().surveyed(s.term, rawtime.Now())
	c.follower.Store(&next)
	return &r, nil
}
