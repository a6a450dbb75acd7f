// Package timeline has every conversion between cluster time and the wall clock.
//
// Cluster time drifts, skips ahead, and stands still while the cluster is down. So the timekeeper records, at each such
// change, how far it is from real time (package clock). A node then counts back from its own wall clock in real
// time. No two wall clocks need agree for that, except across a skip, whose length only they can tell.
package timeline

import (
	"sort"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
)

// A Point says how cluster time stood at one moment. Points are stored in etcd and in backups.
type Point struct {
	At base.Timestamp
	// Behind is what must be added to cluster time, from At on, for a scale that runs with real time.
	Behind time.Duration
	// Set is how far the timekeeper's wall clock is ahead of that scale. It changes if a wall clock is set.
	Set time.Duration `json:",omitempty"`
	// Skip says that cluster time has skipped to At. Otherwise it has drifted evenly since the point before.
	Skip bool `json:",omitempty"`
	// LostAfter, if not 0, begins a stretch up to At that has no record, as when the timekeeper died just after a skip.
	LostAfter base.Timestamp `json:",omitempty"`
}

// Real returns the point on that scale.
func (p Point) Real() base.Timestamp { return p.At.Add(p.Behind) }

// A Timeline converts between cluster time and one machine's wall clock. Without points, the two run alike.
type Timeline struct {
	// Now and Wall are one moment, by both clocks.
	Now    base.Timestamp
	Wall   time.Time
	Points []Point // the earliest first
	// Uncertainty is how much too late Now may be.
	Uncertainty time.Duration
}

const (
	// maxDistance bounds how far from Wall a time is taken to be, so that no timestamp overflows.
	maxDistance = 100 * 365 * 24 * time.Hour
	// maxSet is how far wall clocks may have been set, or may differ, before a time by them has two meanings.
	maxSet = time.Second
)

// around returns the last point that is not after a moment, and the next one if there is any. Before the first point,
// cluster time is taken to have run with real time.
func (l Timeline) around(isAfter func(Point) bool) (last Point, next *Point) {
	i := sort.Search(len(l.Points), func(i int) bool { return isAfter(l.Points[i]) })
	if i < len(l.Points) {
		next = &l.Points[i]
	}
	if i > 0 {
		return l.Points[i-1], next
	}
	if next != nil {
		last.Behind, last.Set = next.Behind, next.Set
	}
	return last, next
}

// drift returns the share of the drift between two points that falls to a part of the way.
func drift(last, next Point, part, whole time.Duration) time.Duration {
	return time.Duration(float64(next.Behind-last.Behind) * float64(part) / float64(whole))
}

// realAt returns a timestamp on the scale of real time, and the point that governs it.
func (l Timeline) realAt(t base.Timestamp) (base.Timestamp, Point) {
	last, next := l.around(func(p Point) bool { return p.At > t })
	if next == nil || next.Skip {
		return t.Add(last.Behind), last
	}
	return t.Add(last.Behind + drift(last, *next, t.Sub(last.At), next.At.Sub(last.At))), last
}

// TimeAt returns what the wall clock showed at a timestamp. Where that is not known, it is an estimate.
func (l Timeline) TimeAt(t base.Timestamp) time.Time {
	then, _ := l.realAt(t)
	if _, next := l.around(func(p Point) bool { return p.At > t }); next != nil {
		then = min(then, next.Real()) // for a timestamp that was skipped
	}
	now, _ := l.realAt(l.Now)
	return l.Wall.Add(then.Sub(now))
}

// TimestampAt returns the timestamp that has just the commits from before a time. A time at which the cluster was down
// has those from before the outage. If the timestamp cannot be known, it returns an estimate and the error 55000.
func (l Timeline) TimestampAt(moment time.Time) (base.Timestamp, error) {
	now, present := l.realAt(l.Now)
	real := now.Add(min(max(moment.Sub(l.Wall), -maxDistance), maxDistance))
	last, next := l.around(func(p Point) bool { return p.Real() > real })
	t := real.Add(-last.Behind)
	switch {
	case next == nil:
	case !next.Skip:
		t = t.Add(-drift(last, *next, real.Sub(last.Real()), next.Real().Sub(last.Real())))
	case next.LostAfter != 0 && t > next.LostAfter:
		return min(t, next.At-1), pgerr.New(pgerr.NotInPrerequisiteState,
			"it is not known how the cluster's time stood at that moment: it skipped, at the latest by %s, to the timestamp %d",
			l.TimeAt(next.At).UTC().Format(time.RFC3339Nano), next.At)
	default:
		t = min(t, next.At-1)
	}
	if set := present.Set - last.Set; set.Abs() > maxSet {
		return t, pgerr.New(pgerr.NotInPrerequisiteState,
			"a wall clock has been set by %v since that moment, which is the timestamp %d by the clock as it is, and about %d as it was",
			set.Round(time.Millisecond), t, t.Add(set))
	}
	return t, nil
}

// Since returns the points that the timestamps from some one on need.
func (l Timeline) Since(t base.Timestamp) []Point {
	after := sort.Search(len(l.Points), func(i int) bool { return l.Points[i].At > t })
	return l.Points[max(after-1, 0):]
}
