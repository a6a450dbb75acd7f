package clock

import (
	"context"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/transport"
)

const (
	// The interval widens by 100 µs in minProbeInterval. Larger clusters probe
	// less often, to spare the timekeeper.
	minProbeInterval     = 250 * time.Millisecond
	maxProbeInterval     = time.Second
	probeIntervalPerNode = 4 * time.Millisecond
	// probesPerRound probes are sent one after the other, because the first has to wake threads at
	// both ends and so has a longer round trip. In a large cluster the timekeeper is seldom idle,
	// and a round has one probe.
	probesPerRound = 2
	// searchInterval is the pause after a round that failed. It is longer in a large cluster.
	searchInterval = 100 * time.Millisecond
	// minProbeGap spaces out the probes of a node that keeps finding itself behind.
	minProbeGap = 5 * time.Millisecond
)

var (
	probeMethod    = transport.NewMethod[wire.Empty, reading](1, "clock.probe").FailFast()
	intervalMethod = transport.NewMethod[intervalRequest, reading](2, "clock.interval")
)

// follow probes the timekeeper until ctx ends. It asks etcd who that is only
// when the one it knows does not answer.
func (c *Clock) follow(ctx context.Context) {
	interval, probes := minProbeInterval, probesPerRound
	if large := time.Duration(c.plane.Size()) * probeIntervalPerNode; large > interval {
		interval, probes = min(large, maxProbeInterval), 1
	}
	var source base.NodeID
	for {
		pause, began := interval, time.Now()
		if !c.probe(ctx, source, probes) {
			source = c.findTimekeeper(ctx, source, interval)
			if !c.probe(ctx, source, probes) {
				pause = min(c.plane.ScaleInterval(searchInterval), maxProbeInterval/2)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-c.probeNow:
			async.Sleep(ctx, time.Until(began.Add(minProbeGap)))
		case <-time.After(control.Jitter(pause)):
		}
	}
}

// findTimekeeper asks etcd who the timekeeper is, and returns the known one if etcd does not say. That one may
// only have stalled for a moment, and a slow etcd takes as long as a sample lasts, so it is probed meanwhile.
func (c *Clock) findTimekeeper(ctx context.Context, known base.NodeID, interval time.Duration) base.NodeID {
	defer async.Spawn(func(asking context.Context) {
		for async.Sleep(asking, interval) {
			c.probe(asking, known, 1)
		}
	})()
	leader, err := c.plane.Leader(ctx, Role)
	if err != nil {
		return known
	}
	return leader
}

// probe sends one round of probes, and reports whether the node answered as timekeeper.
func (c *Clock) probe(ctx context.Context, source base.NodeID, probes int) bool {
	if source == 0 {
		return false
	}
	for range probes {
		suspensions := c.checkSuspensions()
		sent := rawtime.Now()
		r, err := probeMethod.Call(ctx, c.transport, source, &wire.Empty{})
		received := rawtime.Now()
		if err != nil || r.term == 0 {
			return false
		}
		c.mu.Lock()
		last := c.follower.Load()
		if last.suspensions != suspensions { // the reply may be older than it seems
			c.mu.Unlock()
			continue
		}
		next := last.learn(*r, sent, received)
		if last.sample.term != 0 {
			c.longestSilence = max(c.longestSilence, sampleLifetime+received.Sub(last.sample.expires))
			silence.Set(c.longestSilence.Seconds())
		}
		c.rememberEarliest()
		c.follower.Store(&next)
		c.mu.Unlock()
		width.Set(next.sample.Latest.Sub(next.sample.Earliest).Seconds())
	}
	return true
}

// An intervalRequest is how the timekeeper of a new term asks a node for its interval.
type intervalRequest struct{ term uint64 }

func (s *intervalRequest) Wire(c *wire.Codec) { wire.Uint(c, &s.term) }

// Urgent implements transport.Urgent.
func (*intervalRequest) Urgent() bool { return true }

// Urgent implements transport.Urgent.
func (*reading) Urgent() bool { return true }

func (c *Clock) answerIntervalRequest(_ context.Context, _ base.NodeID, s *intervalRequest) (*reading, error) {
	c.mu.Lock()
	next, r := c.follower.Load().answerNewTerm(s.term, rawtime.Now())
	c.follower.Store(&next)
	c.mu.Unlock()
	if r.term != 0 {
		reached := c.reached.load()
		r.Interval = Interval{max(r.Earliest, reached), max(r.Latest, reached)}
	} else if next.sample.term != 0 { // a cold start counts on from this
		r.Earliest = next.sample.at(rawtime.Now()).Earliest
	}
	if c.checkSuspensions() != next.suspensions {
		r = reading{}
	}
	return &r, nil
}
