package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/timeline"
)

// A past is a cluster's history, with the points that its timekeepers have recorded.
type past struct {
	now     base.Timestamp
	wall    time.Time
	skips   Skips
	points  []timeline.Point
	drifted time.Duration
}

func newPast() *past {
	wall := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	p := &past{now: base.Timestamp(wall.UnixNano()), wall: wall}
	p.observe()
	return p
}

func (p *past) observe() {
	if point, due := pointAfter(p.points, p.skips, observation{at: p.now, wall: p.wall}, p.drifted); due {
		p.points, p.drifted = append(p.points, point), 0
	}
}

// run lets cluster time advance, while real time gains 50 ppm on it.
func (p *past) run(d time.Duration) {
	p.now, p.wall, p.drifted = p.now.Add(d), p.wall.Add(d+d/20000), p.drifted+d/20000
}

func (p *past) skip(by, outage time.Duration) {
	p.skips = append(p.skips, skip{from: p.now, to: p.now.Add(by) + 1})
	p.now, p.wall = p.now.Add(by), p.wall.Add(outage)
}

func (p *past) timeline() timeline.Timeline {
	return timeline.Timeline{Now: p.now, Wall: p.wall, Points: p.points}
}

func TestATimelineFindsEveryMomentAcrossSkipsOutagesAndDrift(t *testing.T) {
	const tolerance = 2 * driftInterval / 20000 // the drift before a skip, and that since the last point
	for seed := range uint64(20) {
		random, p := rand.New(rand.NewPCG(seed, 0)), newPast()
		var moments []timeline.Timeline
		for range 5000 {
			p.run(time.Minute)
			moments = append(moments, p.timeline())
			p.run(time.Second)
			if random.IntN(200) == 0 {
				p.skip(9*time.Second, []time.Duration{0, 3 * time.Second, time.Hour}[random.IntN(3)])
			}
			p.observe()
		}
		l := p.timeline()
		for _, m := range moments {
			got, err := l.TimestampAt(m.Wall)
			if err != nil || got.Sub(m.Now).Abs() > tolerance || l.TimeAt(m.Now).Sub(m.Wall).Abs() > tolerance {
				t.Fatalf("seed %d: %v is off by %v, and back by %v: %v", seed, m.Wall, got.Sub(m.Now), l.TimeAt(m.Now).Sub(m.Wall), err)
			}
		}
	}
}

func TestATimeInAnOutageHasOnlyTheCommitsBeforeIt(t *testing.T) {
	p := newPast()
	p.run(time.Minute)
	before := p.timeline()
	p.skip(9*time.Second, time.Hour)
	p.observe()
	for _, into := range []time.Duration{time.Second, time.Minute, 59 * time.Minute} {
		if got, err := p.timeline().TimestampAt(before.Wall.Add(into)); err != nil || got < before.Now || got >= p.now {
			t.Errorf("%v into it: got %v after its start, and %v", into, got.Sub(before.Now), err)
		}
	}
}

func TestATimeThatCannotBeKnownIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		happens       func(*past)
		knowsTheStart bool
	}{
		"a stretch without a point":          {func(p *past) { p.skip(9*time.Second, 0); p.run(time.Minute); p.skip(9*time.Second, 0) }, true},
		"a skip before the first point":      {func(p *past) { p.run(time.Minute); p.skip(9*time.Second, 0); p.points = nil }, false},
		"a wall clock that is set":           {func(p *past) { p.run(time.Minute); p.wall = p.wall.Add(2 * time.Second) }, false},
		"a wall clock set back in an outage": {func(p *past) { p.run(time.Minute); p.skip(9*time.Second, -2*time.Second) }, false},
	} {
		p := newPast()
		p.run(time.Minute)
		start := p.wall
		c.happens(p)
		p.observe()
		p.run(time.Minute)
		for moment, known := range map[time.Time]bool{
			start.Add(-time.Second): c.knowsTheStart, start.Add(30 * time.Second): false, p.wall.Add(-time.Second): true,
		} {
			if _, err := p.timeline().TimestampAt(moment); known != (err == nil) || !known && !pgerr.Is(err, pgerr.NotInPrerequisiteState) {
				t.Errorf("%s, %v after the start: got %v", name, moment.Sub(start), err)
			}
		}
	}
}
