// Package clock tells every node the cluster's time, as an interval.
//
// One elected node, the timekeeper, defines the time. The others probe it, and
// between probes reckon on by their own raw clocks, widening the interval by
// the most that two clocks can drift apart. All else rests on one invariant:
//
//	No Earliest, on any node, exceeds a Latest that any node reads after it.
//
// So a timestamp that WaitPast has waited for is below every later Latest. On
// one node either end may step back, as a probe narrows the interval.
//
// The invariant outlasts a change of timekeeper because:
//
//  1. A timekeeper answers only within its term, timed on its own clock, and
//     its successor begins only after that.
//  2. The successor goes on from an interval that is still valid, its own or
//     another node's, and hands out all of it until every older fix has expired.
//  3. If it can find none, it makes sure that there is none, and begins above a
//     ceiling in etcd that no earlier timestamp reached.
//
// It assumes that raw clocks keep within 200 ppm of each other and do not stop.
// A pause of the process is harmless. A machine that is frozen together with
// its clock is behind when it wakes, and may read at a stale time until the
// first message from another node shows that.
//
// fix.go and keeper.go hold the rules, as values that are handed the time. The
// other files do the I/O.
package clock

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/control"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/rawtime"
	"ledgerline/internal/transport"
)

const (
	// noTimeInterval is how often WaitPast looks whether the node has time again.
	noTimeInterval = 10 * time.Millisecond
	// A test can add these to each side of the interval. The second outlasts a
	// commit even on a slow machine.
	wideMargin, vastMargin = 30 * time.Millisecond, 500 * time.Millisecond
)

// ErrNoTime reports that the node has not heard from a timekeeper for too long.
var ErrNoTime = pgerr.New(pgerr.CannotConnectNow, "this node does not know the cluster's time")

// A Clock is one node's view of cluster time.
type Clock struct {
	plane     *control.Plane // nil in a Local clock
	transport *transport.Transport
	probeNow  chan struct{}

	follower atomic.Pointer[follower] // replaced under mu

	mu             sync.Mutex
	office         *office // nil unless this node is the timekeeper
	longestSilence time.Duration
}

// New returns a clock that has no time until Run has found some.
func New(plane *control.Plane, t *transport.Transport) *Clock {
	c := &Clock{plane: plane, transport: t, probeNow: make(chan struct{}, 1)}
	c.follower.Store(&follower{})
	probeMethod.HandleBriefly(t, c.answerProbe)
	surveyMethod.Handle(t, c.answerSurvey)
	t.SetClock(c)
	return c
}

// Local returns an exact clock for tests. All those of one process agree.
func Local() *Clock { return &Clock{} }

var localOffset = Timestamp(time.Now().UnixNano()) - Timestamp(rawtime.Now())

// Run probes the timekeeper, and stands for that role, until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	var campaigning sync.WaitGroup
	campaigning.Go(func() { c.plane.LeadApart(ctx, Role, c.keepTime) })
	c.follow(ctx)
	campaigning.Wait()
}

// Now returns the present interval, or ErrNoTime. It takes no lock.
func (c *Clock) Now() (Interval, error) {
	if c.plane == nil {
		t := localOffset + Timestamp(rawtime.Now())
		return Interval{t, t}, nil
	}
	f := &c.follower.Load().fix
	now := rawtime.Now()
	if !f.validAt(now) {
		return Interval{}, ErrNoTime
	}
	switch {
	case fault.On("clock.vast"):
		return f.at(now).widened(vastMargin), nil
	case fault.On("clock.wide"):
		return f.at(now).widened(wideMargin), nil
	}
	return f.at(now), nil
}

func (i Interval) widened(margin time.Duration) Interval {
	return Interval{i.Earliest.Add(-margin), i.Latest.Add(margin)}
}

// WaitPast returns once Earliest is above t. It waits through spells without
// time, so only ctx makes it fail.
func (c *Clock) WaitPast(ctx context.Context, t Timestamp) error {
	for {
		pause := noTimeInterval
		if now, err := c.Now(); err == nil {
			if now.Earliest > t {
				return nil
			}
			// Not all at once: the next probe may bring Earliest forward.
			pause = atMost(min(t.Sub(now.Earliest)+1, minProbeInterval))
		}
		if !sleep(ctx, pause) {
			return context.Cause(ctx)
		}
	}
}

// Stamp implements transport.Clock.
func (c *Clock) Stamp() int64 {
	now, _ := c.Now()
	return int64(now.Earliest)
}

// Witness implements transport.Clock. A stamp above Latest proves that a clock
// is broken. It may be ours, so the node gives up its time, and its office.
func (c *Clock) Witness(stamp int64) bool {
	now, err := c.Now()
	if err != nil || Timestamp(stamp) <= now.Latest {
		return true
	}
	slog.Error("another node's time is ahead of this one's: a machine was frozen, or its clock is broken",
		"by", Timestamp(stamp).Sub(now.Latest))
	contradictions.Inc()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.follower.Store(&follower{floor: c.follower.Load().floor})
	if c.office != nil {
		c.office.resign()
		c.office = nil
	}
	c.requestProbe()
	return false
}
