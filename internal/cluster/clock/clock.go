// Package clock is a TrueTime-style clock with commit wait, as in Spanner. Now returns an
// uncertainty interval [Earliest, Latest] that contains cluster time. WaitPast is the commit wait:
// it returns once a timestamp is certainly in the past.
//
// It differs from TrueTime in three ways:
//
//   - It needs no GPS receivers or atomic clocks, and does not track UTC. One node, the timekeeper,
//     is elected through etcd, and its raw monotonic clock defines cluster time. The wall clock
//     only seeds a cold start and hints at a suspension, so NTP cannot affect safety.
//   - The uncertainty is the round trip of a probe to the timekeeper, plus the worst-case drift
//     since that probe. On loopback that is a few hundred microseconds.
//   - There is one time source, so it must fail over. A node whose last clock sample has expired
//     returns ErrNoTime, instead of an ever wider interval.
//
// Transactions and leases rely on one invariant:
//
//	No Earliest, on any node, exceeds a Latest that any node reads after it.
//
// So a timestamp that WaitPast has waited for is below every later Latest. The ends of the interval
// are not monotonic: on one node, either may step back after a probe.
//
// The invariant survives a failover of the timekeeper because of three rules:
//
//  1. A timekeeper answers only within its term, which it times on its own clock. Its successor
//     starts only after that term has ended.
//  2. The successor continues from an interval that is still valid, its own or another node's. It
//     answers with that whole interval until all earlier terms' samples have expired.
//  3. If it finds no valid interval, it makes sure that no node has one. It then starts above the
//     timestamp limit, an upper bound on all earlier timestamps that is persisted in etcd.
//
// The clock assumes that raw clocks keep within 200 ppm of each other. A pause of the process is
// harmless. So is a suspension that the machine's boot or wall clock shows: the node forgets the
// time, and asks for it again. A machine that is frozen together with all its clocks is behind when
// it wakes, and only another node can reveal that. So whatever answers a client first calls Confirm.
//
// sample.go and timekeeper.go hold the rules, as values that are passed the time, so that tests can
// model-check them. The other files do the I/O.
package clock

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/machine"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/transport"
)

const (
	// noTimeInterval is how often WaitPast retries while Now returns ErrNoTime.
	noTimeInterval = 10 * time.Millisecond
	// noTimeTimeout is as long as a statement waits for a lease, or for a shard's leader.
	noTimeTimeout = 10 * time.Second
	// Fault switches add these margins to each side of the interval. The second is longer than a
	// commit takes, even on a slow machine.
	wideMargin, veryWideMargin = 30 * time.Millisecond, 500 * time.Millisecond
)

// MaxLead bounds how far one node's Latest can be ahead of another's. A node's Latest leads cluster
// time by the round trip of its last probe, which is shorter than the life of a sample, and by drift.
const MaxLead = sampleLifetime + time.Second

// ErrNoTime reports that the node has not heard from a timekeeper for too long.
var ErrNoTime = pgerr.New(pgerr.CannotConnectNow, "this node does not know the cluster's time")

// A Clock is one node's view of cluster time.
type Clock struct {
	plane     *control.Plane // nil in a Local clock
	transport *transport.Transport
	probeNow  chan struct{}

	countSuspensions func() uint64 // rawtime.Suspensions, except in tests

	resignedAt time.Time // only keepTime uses it

	follower  atomic.Pointer[follower] // replaced under mu
	confirmer confirmer
	vouches   rounds[reading]

	mu             sync.Mutex
	timekeeperTerm *timekeeperTerm // nil unless this node is the timekeeper
	longestSilence time.Duration
	unanswered     map[base.NodeID]bool // the nodes that have not answered since vouch asked them
	vouchingUntil  rawtime.Instant      // when the last call of vouch stops counting as recent
}

// New returns a clock whose Now fails until Run has taken a clock sample.
func New(plane *control.Plane, t *transport.Transport) *Clock {
	c := &Clock{plane: plane, transport: t, probeNow: make(chan struct{}, 1), countSuspensions: rawtime.Suspensions}
	c.unanswered = map[base.NodeID]bool{}
	c.follower.Store(&follower{})
	vouchMethod.Handle(t, c.answerVouch) // first, or a caller could take this for an older binary
	probeMethod.Handle(t, c.answerProbe)
	intervalMethod.Handle(t, c.answerIntervalRequest)
	t.SetClock(c)
	return c
}

// Local returns an exact clock for tests. All those of one process agree.
func Local() *Clock { return &Clock{} }

var localOffset = base.Timestamp(time.Now().UnixNano()) - base.Timestamp(rawtime.Now())

// Run probes the timekeeper, and campaigns for that role, until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	var campaigning sync.WaitGroup
	campaigning.Go(func() { c.plane.Lead(ctx, Role, c.keepTime) })
	c.follow(ctx)
	campaigning.Wait()
}

// Now returns the present interval, or ErrNoTime. It takes no lock.
func (c *Clock) Now() (Interval, error) {
	if c.plane == nil {
		t := localOffset + base.Timestamp(rawtime.Now())
		return Interval{t, t}, nil
	}
	state := c.follower.Load()
	f, now := &state.sample, rawtime.Now()
	if c.checkSuspensions() != state.suspensions || !f.validAt(now) {
		return Interval{}, ErrNoTime
	}
	i := f.at(now)
	i.Latest = max(i.Latest, c.floor())
	switch {
	case fault.On("clock.very-wide"):
		return i.widened(veryWideMargin), nil
	case fault.On("clock.wide"):
		return i.widened(wideMargin), nil
	}
	return i, nil
}

func (i Interval) widened(margin time.Duration) Interval {
	return Interval{i.Earliest.Add(-margin), i.Latest.Add(margin)}
}

// WaitPast is the commit wait: it returns once Earliest is above t. It fails if ctx ends, or with
// ErrNoTime if the node goes without a valid clock sample for noTimeTimeout.
func (c *Clock) WaitPast(ctx context.Context, t base.Timestamp) error {
	for without := time.Duration(0); ; {
		pause := noTimeInterval
		switch now, err := c.Now(); {
		case err != nil && without >= noTimeTimeout:
			return err
		case err != nil:
			without += pause
		case now.Earliest > t:
			return nil
		default:
			// A long wait is made in steps, because the next probe may move Earliest forward.
			pause, without = atMost(min(t.Sub(now.Earliest)+1, minProbeInterval)), 0
		}
		if !machine.Current().SleepPrecisely(ctx, pause) {
			return context.Cause(ctx)
		}
	}
}

// SenderTimestamp implements transport.Clock.
func (c *Clock) SenderTimestamp() int64 {
	now, _ := c.Now()
	return int64(now.Earliest)
}

// CheckTimestamp implements transport.Clock. A sender's timestamp above this node's Latest proves
// that one of the two clocks is broken. It may be this one, so the node discards its clock sample,
// and resigns if it is the timekeeper.
func (c *Clock) CheckTimestamp(timestamp int64) bool {
	now, err := c.Now()
	if err != nil || base.Timestamp(timestamp) <= now.Latest {
		return true
	}
	slog.Error("another node's time is ahead of this one's: a machine was frozen, or its clock is broken",
		"by", base.Timestamp(timestamp).Sub(now.Latest))
	contradictions.Inc()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget(c.follower.Load().suspensions)
	return false
}

// checkSuspensions returns rawtime.Suspensions, once the node has forgotten any time that it had
// before the last of them. The caller must not hold mu.
func (c *Clock) checkSuspensions() uint64 {
	count := c.countSuspensions()
	if count > c.follower.Load().suspensions {
		c.mu.Lock()
		defer c.mu.Unlock()
		if count > c.follower.Load().suspensions {
			slog.Warn("this machine was suspended, or its wall clock has jumped: the node asks for the cluster's time again")
			c.forget(count)
		}
	}
	return count
}

// forget discards the clock sample, and resigns if this node is the timekeeper. The caller holds mu.
func (c *Clock) forget(suspensions uint64) {
	c.rememberPassed()
	c.follower.Store(&follower{minTerm: c.follower.Load().minTerm, suspensions: suspensions})
	if c.timekeeperTerm != nil {
		c.timekeeperTerm.resign()
		c.timekeeperTerm = nil
	}
	c.requestProbe()
}

// An Interval is an uncertainty interval: cluster time is within it, both ends included.
type Interval struct{ Earliest, Latest base.Timestamp }
