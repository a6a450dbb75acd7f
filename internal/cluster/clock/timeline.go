package clock

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/base/timeline"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
)

// The timekeeper records the points of the Timeline in etcd, from wire.V7 on. A skip is in etcd before anyone uses the
// time after it. A cold start's point is too, but a new epoch's follows a moment later.
// So a reader that finds a skip beyond the last point waits.

const (
	// pointPrefix is followed by a point's timestamp. The value is its JSON.
	pointPrefix = "clock/points/"
	// maxPoints is how many are kept. With one in driftInterval, they cover more than the longest retention.
	maxPoints = 1000
	// A wall clock that is set by minChange gets a point. So does that much drift, once driftInterval has passed since
	// the last point, and urgentDrift at once.
	minChange, urgentDrift = 2 * time.Millisecond, 250 * time.Millisecond
	driftInterval          = 15 * time.Minute
	// observeInterval is how often the timekeeper compares its clocks, and maxObservation how long that may take.
	observeInterval, maxObservation = time.Second, time.Millisecond
	// maxTries is how often the clocks are read, by a node that keeps being held up between them.
	maxTries = 10
	// recentLifetime is how long RecentTimeline uses a timeline, and recentTimeout how long it waits for one.
	recentLifetime, recentTimeout = time.Minute, 2 * time.Second
)

func pointKey(at base.Timestamp) string { return fmt.Sprintf("%s%019d", pointPrefix, at) }

func loadPoints(ctx context.Context, kv clientv3.KV) ([]timeline.Point, error) {
	reply, err := kv.Get(ctx, pointPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	points := make([]timeline.Point, len(reply.Kvs))
	for i, stored := range reply.Kvs {
		if err := json.Unmarshal(stored.Value, &points[i]); err != nil {
			return nil, fmt.Errorf("etcd key %s: %w", stored.Key, err)
		}
	}
	return points, nil
}

// landing returns the first timestamp after a skip. That of a new epoch is its start, which is one below the skip's end.
func (s skip) landing() base.Timestamp { return s.to - 1 }

// after returns the skips that land after the last of some points.
func (skips Skips) after(points []timeline.Point) Skips {
	for len(points) > 0 && len(skips) > 0 && skips[0].landing() <= points[len(points)-1].At {
		skips = skips[1:]
	}
	return skips
}

// An observation is one moment by the timekeeper's clocks.
type observation struct {
	at   base.Timestamp
	wall time.Time // with its reading of the monotonic clock, which NTP steers and nobody sets
	raw  rawtime.Instant
}

// pointAfter returns the point that an observation calls for, if any. drifted is how far real time has gained on the
// raw clock since the last point. Without a skip nothing else has changed Behind, whatever the wall clock says.
func pointAfter(points []timeline.Point, skips Skips, o observation, drifted time.Duration) (_ timeline.Point, due bool) {
	wallLead := base.Timestamp(o.wall.UnixNano()).Sub(o.at)
	skips = skips.after(points)
	if len(points) == 0 {
		return firstPoint(skips, o.at, wallLead), true
	}
	last := points[len(points)-1]
	if len(skips) == 0 {
		p := timeline.Point{At: o.at, Behind: last.Behind + drifted, Set: wallLead - last.Behind - drifted}
		hasDrifted := drifted.Abs() > urgentDrift || drifted.Abs() > minChange && p.At.Sub(last.At) > driftInterval
		return p, p.At > last.At && p.Real() > last.Real() && (hasDrifted || (p.Set-last.Set).Abs() > minChange)
	}
	p := timeline.Point{At: skips[len(skips)-1].landing(), Skip: true}
	// The skip cannot have ended before it began. If the wall clock says so, that has been set back.
	began := max(skips[0].from, last.At+1)
	p.Behind = max(wallLead-last.Set, last.Behind-p.At.Sub(began))
	p.Set = wallLead - p.Behind
	for i := 1; i < len(skips); i++ {
		if skips[i].from >= skips[i-1].landing() { // time has run between the two. Skips that overlap are one.
			p.LostAfter = began
		}
	}
	return p, true
}

// firstPoint returns that of a cluster which has none. Nothing says how long its earlier skips were.
func firstPoint(skips Skips, now base.Timestamp, wallLead time.Duration) timeline.Point {
	if len(skips) == 0 {
		return timeline.Point{At: now, Behind: wallLead}
	}
	return timeline.Point{At: skips[len(skips)-1].landing(), Behind: wallLead, Skip: true, LostAfter: 1}
}

// addPoint returns the points that are kept with a new one, and the writes that store them.
func addPoint(points []timeline.Point, p timeline.Point) ([]timeline.Point, []clientv3.Op) {
	points = append(points[max(len(points)+1-maxPoints, 0):], p)
	value, _ := json.Marshal(p) // it has only numbers
	return points, []clientv3.Op{
		clientv3.OpPut(pointKey(p.At), string(value)),
		clientv3.OpDelete(pointPrefix, clientv3.WithRange(pointKey(points[0].At))),
	}
}

// coldStartPoint returns the writes of the point for a cold start. They go with the term's first limit, so that no
// commit is left without a point however soon the timekeeper dies. If they cannot be made, the recorder catches up.
func (c *Clock) coldStartPoint(ctx context.Context, k timekeeper, skipped skip) []clientv3.Op {
	if c.plane.Version() < wire.V7 {
		return nil
	}
	skips, err := LoadSkips(ctx, c.plane)
	if err != nil {
		return nil
	}
	points, err := loadPoints(ctx, c.plane)
	if err != nil {
		return nil
	}
	if skipped.to != 0 {
		skips = append(skips, skipped)
	}
	for range maxTries {
		o := observation{raw: rawtime.Now(), wall: time.Now()}
		o.at = k.time(o.raw)
		if p, due := pointAfter(points, skips, o, 0); due && rawtime.Now().Sub(o.raw) <= maxObservation {
			_, writes := addPoint(points, p)
			return writes
		}
	}
	return nil
}

// A recorder is the timekeeper's task of keeping the points, for one term.
type recorder struct {
	clock  *Clock
	term   control.Term
	points []timeline.Point // nil until they are loaded
	since  observation      // from which drift counts
}

func (c *Clock) recordPoints(ctx context.Context, term control.Term) {
	r := recorder{clock: c, term: term}
	for {
		pause, replaced := observeInterval, c.view.Load().replaced
		if err := r.review(ctx); err != nil {
			slog.Debug("could not compare cluster time with the wall clock", "error", err)
			pause = retryInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-replaced:
		case <-time.After(pause):
		}
	}
}

var errUnsettled = errors.New("the time is not settled")

func (r *recorder) review(ctx context.Context) (err error) {
	c := r.clock
	if c.plane.Version() < wire.V7 {
		return nil
	}
	o, ok := c.observe()
	if !ok {
		return errUnsettled
	}
	if r.points == nil {
		r.points, err = loadPoints(ctx, c.plane)
		if err != nil {
			return err
		}
	}
	if r.since.at == 0 {
		r.since = o
	}
	skips, err := LoadSkips(ctx, c.plane) // after the observation, so that none is missing
	if err != nil {
		return err
	}
	if len(skips) > 0 && skips[len(skips)-1].landing() > o.at {
		return errUnsettled // the timekeeper is yet to step
	}
	p, due := pointAfter(r.points, skips, o, o.wall.Sub(r.since.wall)-o.raw.Sub(r.since.raw))
	if !due {
		return nil
	}
	points, writes := addPoint(r.points, p)
	r.points = nil // a write that fails may have been applied
	reply, err := c.plane.Txn(ctx).If(r.term.Guard()).Then(writes...).Commit()
	if err == nil && reply.Succeeded {
		r.points, r.since = points, o
	}
	return err
}

// observe fails if this node does not answer as the timekeeper, or is held up between its clocks.
func (c *Clock) observe() (o observation, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	o.raw, o.wall = rawtime.Now(), time.Now()
	r := c.readAsTimekeeper()
	o.at = r.Latest
	return o, r.term != 0 && rawtime.Now().Sub(o.raw) <= maxObservation
}

// Timeline returns that of this node's wall clock, with every skip so far. It may wait for the timekeeper.
func (c *Clock) Timeline(ctx context.Context) (timeline.Timeline, error) {
	for began := time.Now(); ; {
		l, err := c.loadTimeline(ctx)
		if !errors.Is(err, ErrNoTime) || time.Since(began) > noTimeTimeout {
			return l, err
		}
		if !async.Sleep(ctx, retryInterval) {
			return l, context.Cause(ctx)
		}
	}
}

// loadTimeline returns ErrNoTime if the node's time has skipped, and that has no point yet.
func (c *Clock) loadTimeline(ctx context.Context) (l timeline.Timeline, err error) {
	l, err = c.present()
	if err != nil {
		return l, err
	}
	skips, err := LoadSkips(ctx, c.plane)
	if err == nil {
		l.Points, err = loadPoints(ctx, c.plane)
	}
	skips = skips.after(l.Points)
	switch {
	case err != nil || len(skips) == 0:
		return l, err
	case len(l.Points) > 0, skips[len(skips)-1].landing() > l.Now:
		return l, ErrNoTime
	}
	l.Points = []timeline.Point{firstPoint(skips, l.Now, 0)} // as during an upgrade
	return l, nil
}

// present returns a timeline without points. It reads the clocks again if it is held up between them.
func (c *Clock) present() (timeline.Timeline, error) {
	for try := 1; ; try++ {
		wall := time.Now()
		now, err := c.Now()
		if took := time.Since(wall); err != nil || took <= maxObservation || try == maxTries {
			return timeline.Timeline{Now: now.Latest, Wall: wall, Uncertainty: now.Latest.Sub(now.Earliest) + took}, err
		}
	}
}

// A recentTimeline was loaded in an epoch and a term. Cluster time skips only with a new one of those.
type recentTimeline struct {
	timeline.Timeline
	epoch, term uint64
	expires     time.Time
}

// RecentTimeline is Timeline for times that are only shown. It seldom asks etcd, and does without if that fails.
// It errs late, so that a Timeline finds at least the timestamp of a time that was shown.
func (c *Clock) RecentTimeline(ctx context.Context) timeline.Timeline {
	next := recentTimeline{epoch: c.view.Load().number, term: c.follower.Load().sample.term}
	last := c.recent.Load()
	if last != nil && last.epoch == next.epoch && last.term == next.term && time.Now().Before(last.expires) {
		return last.Timeline
	}
	loading, cancel := context.WithTimeout(ctx, recentTimeout)
	defer cancel()
	l, err := c.Timeline(loading)
	l.Wall = l.Wall.Add(l.Uncertainty + time.Microsecond) // SQL drops the nanoseconds
	switch {
	case err == nil:
		next.Timeline, next.expires = l, time.Now().Add(recentLifetime)
	case last != nil:
		next.Timeline, next.expires = last.Timeline, time.Now().Add(noTimeTimeout)
	case l.Now != 0:
		next.Timeline, next.expires = timeline.Timeline{Now: l.Now, Wall: l.Wall}, time.Now().Add(noTimeTimeout)
	default:
		return timeline.Timeline{Wall: time.Unix(0, 0)} // cluster time begins as Unix time
	}
	if ctx.Err() == nil {
		c.recent.Store(&next)
	}
	return next.Timeline
}
