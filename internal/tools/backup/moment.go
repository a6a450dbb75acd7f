package backup

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/timeline"
)

// This file finds the timestamp of the time that a restore is asked for.

// readTimeline gives an increment its points. A node that is yet to be upgraded has none.
func (c *cluster) readTimeline(ctx context.Context, m *manifest) error {
	err := c.scanJSON(ctx, fmt.Sprintf("SELECT ledgerline.timeline_since(%d)", m.After), &m.Timeline)
	if inClass(err, badName) {
		return nil
	}
	return err
}

// timeline converts the times around the manifest's snapshot.
func (m *manifest) timeline() timeline.Timeline {
	return timeline.Timeline{Now: base.Timestamp(m.Snapshot), Wall: m.TakenAt, Points: m.Timeline}
}

// timeOf returns the wall clock's time at a timestamp near the manifest's.
func (m *manifest) timeOf(timestamp int64) time.Time {
	return m.timeline().TimeAt(base.Timestamp(timestamp))
}

// A moment is a timestamp, or a time by the wall clock.
type moment struct {
	text      string
	isTime    bool
	time      time.Time
	timestamp int64
}

// parseMoment reads a timestamp, or a time with its zone. The empty text means the latest timestamp.
func parseMoment(text string, latest int64) (moment, error) {
	if text == "" {
		return moment{timestamp: latest}, nil
	}
	if timestamp, err := strconv.ParseInt(text, 10, 64); err == nil {
		return moment{text: text, timestamp: timestamp}, nil
	}
	for _, zone := range []string{"Z07:00", "Z07", "Z0700", " Z07:00", " Z0700", " UTC"} {
		if at, err := time.Parse(time.DateOnly+"T"+time.TimeOnly+zone, dateThenSpace.ReplaceAllString(text, "${1}T")); err == nil {
			return moment{text: text, isTime: true, time: at}, nil
		}
	}
	return moment{}, fmt.Errorf("%q is no time with a zone, such as 2027-01-08T12:30:00Z or \"2027-01-08 13:30:00+01\", and no timestamp", text)
}

var dateThenSpace = regexp.MustCompile(`^([\d-]+) `)

// timestampIn returns the moment by a link's clock. That is an estimate, until checkKnownIn has passed.
func (m moment) timestampIn(l link) int64 {
	if !m.isTime {
		return m.timestamp
	}
	timestamp, _ := l.timeline().TimestampAt(m.time)
	return int64(timestamp)
}

// maxClockShift is how far the two ends of an increment may disagree about the wall clock, beyond what its timeline
// explains. That allows for drift. But a cold start that no timeline has is allowed only the error of reading the clocks.
const maxClockShift, maxColdShift = 500 * time.Millisecond, 2 * time.Millisecond

// checkKnownIn refuses a time within an increment that may mean two timestamps.
func (m moment) checkKnownIn(l, before link) error {
	if !m.isTime {
		return nil
	}
	fromEnd, err := l.timeline().TimestampAt(m.time)
	if err != nil {
		return fmt.Errorf("%s cannot be restored: %w; give --at a timestamp", m.text, err)
	}
	shift := before.TakenAt.Sub(l.timeOf(before.Snapshot)) // nothing says whether that came before the moment or after it
	mayHaveRestarted := len(l.Timeline) == 0 && int64(fromEnd) < l.ColdStart
	if shift.Abs() > maxClockShift || shift.Abs() > maxColdShift && mayHaveRestarted {
		fromStart, _ := l.timeline().TimestampAt(m.time.Add(-shift))
		return fmt.Errorf("the cluster's time has shifted by %v against the wall clock between the backups around %s; "+
			"give --at %d if that time was before the shift, or --at %d if it was after", shift.Round(time.Millisecond), m.text, fromStart, fromEnd)
	}
	return nil
}
