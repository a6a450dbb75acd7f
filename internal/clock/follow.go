package clock

import (
	"context"
	"time"

	"ledgerline/internal/control"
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
	// asleep, and its round trip is the longer for it. In a larger cluster the
	// timekeeper is seldom asleep, and one must do.
	probesPerRound = 2
	// After a round that failed, the next comes sooner. A large cluster spaces it.
	searchInterval = 100 * time.Millisecond
)

var (
	probeMethod  = transport.NewMethod[wire.Empty, reading](1, "clock.probe")
	surveyMethod = transport.NewMethod[survey, reading](2, "clock.survey")
)

// follow probes the timekeeper until ctx ends. It asks etcd who that is only
// when the one it knows does not answer.
func (c *Clock) follow(ctx context.Context) {
	interval, probes := minProbeInterval, probesPerRound
	if large := time.Duration(c.plane.Size()) * probeIntervalPerNode; large > interval {
		interval, probes = min(large, maxProbeInterval), 1
	}
	var timekeeper transport.NodeID
	for {
		pause := interval
		if !c.probe(ctx, timekeeper, probes) {
			if timekeeper, _ = c.plane.Leader(ctx, Role); !c.probe(ctx, timekeeper, probes) {
				pause = min(c.plane.Spaced(searchInterval), maxProbeInterval/2)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-c.probeNow:
		case <-time.After(control.Jitter(pause)):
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
func (c *Clock) probe(ctx context.Context, timekeeper transport.NodeID, probes int) bool {
	if timekeeper == 0 {
		return false
	}
	for range probes {
		sent := rawtime.Now()
		r, err := probeMethod.Call(ctx, c.transport, timekeeper, &wire.Empty{})
		received := rawtime.Now()
		if err != nil || r.term == 0 {
			return false
		}
		c.mu.Lock()
		last := c.follower.Load()
		next := last.learn(*r, sent, received)
		if last.fix.term != 0 {
			c.longestSilence = max(c.longestSilence, fixLifetime+received.Sub(last.fix.expires))
			silence.Set(c.longestSilence.Seconds())
		}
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
