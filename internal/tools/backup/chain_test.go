package backup

import (
	"strings"
	"testing"
	"time"
)

func TestATimeBesideALeapOfTheClustersClockIsRefused(t *testing.T) {
	const start, minute = int64(time.Hour), int64(time.Minute)
	noon := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	withLeap := func(leap time.Duration) chain {
		return chain{
			{manifest: &manifest{Snapshot: start, TakenAt: noon}},
			{manifest: &manifest{After: start, Snapshot: start + 2*minute + int64(leap), TakenAt: noon.Add(2 * time.Minute)}},
		}
	}
	if _, through, err := withLeap(0).upTo("2027-01-08T12:01:00Z"); err != nil || through != start+minute {
		t.Errorf("without a leap: got %d and %v", through, err)
	}
	leapt := withLeap(9 * time.Second)
	if _, _, err := leapt.upTo("2027-01-08T12:01:00Z"); err == nil || !strings.Contains(err.Error(), "--at 3660000000000 if that time was before") {
		t.Errorf("with a leap: got %v", err)
	}
	for _, moment := range []string{"3660000000000", "2027-01-08T12:00:00Z", "2027-01-08T12:02:00Z", ""} {
		if _, _, err := leapt.upTo(moment); err != nil {
			t.Errorf("%q: %v", moment, err)
		}
	}
}

func TestATimeHoursIntoAnIncrementIsFound(t *testing.T) {
	const start, hour = int64(time.Minute), int64(time.Hour)
	noon := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	day := chain{
		{manifest: &manifest{Snapshot: start, TakenAt: noon}},
		{manifest: &manifest{After: start, Snapshot: start + 24*hour, TakenAt: noon.Add(24 * time.Hour)}},
	}
	if _, through, err := day.upTo("2027-01-08T17:00:00Z"); err != nil || through != start+5*hour {
		t.Errorf("got %d and %v", through, err)
	}
	if _, _, err := day.upTo("9999-01-01T00:00:00Z"); err == nil || !strings.Contains(err.Error(), "does not cover") {
		t.Errorf("the far future: got %v", err)
	}
}

func TestATimeInACutIncrementBeforeALeapIsOfferedItsTimestamp(t *testing.T) {
	const start, second = int64(time.Hour), int64(time.Second)
	noon := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	leapt := chain{ // by 9 seconds, after the cut
		{manifest: &manifest{Snapshot: start, TakenAt: noon}},
		{manifest: &manifest{After: start, Cut: true, Snapshot: start + 5*second, TakenAt: noon.Add(-4 * time.Second)}},
		{manifest: &manifest{Snapshot: start + 69*second, TakenAt: noon.Add(time.Minute)}},
	}
	for moment, want := range map[string]string{
		"2027-01-08T12:00:03Z": "--at 3603000000000 if that time was before",
		"2027-01-08T12:00:30Z": "only 2027-01-08T12:00:00Z to 2027-01-08T12:00:05Z",
	} {
		if _, _, err := leapt.upTo(moment); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", moment, err)
		}
	}
}

func TestATimeBeforeAColdStartAllowsNoShift(t *testing.T) {
	const start, minute, shift = int64(time.Hour), int64(time.Minute), int64(200 * time.Millisecond)
	noon := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	restarted := chain{
		{manifest: &manifest{Snapshot: start, TakenAt: noon}},
		{manifest: &manifest{After: start, ColdStart: start + 2*minute, Snapshot: start + 4*minute + shift, TakenAt: noon.Add(4 * time.Minute)}},
	}
	if _, _, err := restarted.upTo("2027-01-08T12:01:00Z"); err == nil || !strings.Contains(err.Error(), "--at 3660000000000 if that time was before") {
		t.Errorf("before it: got %v", err)
	}
	if _, through, err := restarted.upTo("2027-01-08T12:03:00Z"); err != nil || through != start+3*minute+shift {
		t.Errorf("after it: got %d and %v", through, err)
	}
}
