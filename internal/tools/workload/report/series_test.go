package report

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"
)

// slowness gives the writes of a phase that are slow, of the 1,000 in each of its four seconds, and their latency.
type slowness struct {
	phase  string
	count  int
	millis time.Duration
}

// recordedRun returns a run as it is read from its file. Its requests take 4 ms, but for the slow ones in a first second.
func recordedRun(t *testing.T, variant string, slow ...slowness) *Run {
	t.Helper()
	r := &Run{Variant: variant, Rate: 2000, Processes: 1, CeilingMillis: 20}
	for _, name := range []string{Before, During, After, Drop} {
		var stats Stats
		for i := range 4000 {
			due, latency := time.Duration(i)*time.Millisecond, 4*time.Millisecond
			stats.Record(due, latency, false)
			for _, s := range slow {
				if s.phase == name && i < s.count {
					latency = s.millis * time.Millisecond
				}
			}
			stats.Record(due, latency, true)
		}
		phase := Phase{Name: name, Seconds: 4}
		stats.Summarize(&phase)
		r.Phases = append(r.Phases, phase)
	}
	r.Judge()
	encoded, err := json.Marshal(r)
	var decoded Run
	if err := errors.Join(err, json.Unmarshal(encoded, &decoded)); err != nil {
		t.Fatal(err)
	}
	return &decoded
}

func TestSeries(t *testing.T) {
	for _, c := range []struct {
		name             string
		builds, controls int
		first, each      []slowness // of the builds
		control          []slowness
		change           func(first *Run)
		verdict          Verdict
		reason           string
	}{
		{name: "steady", builds: 5, controls: 5, verdict: Unharmed},
		{name: "a burst that harms only its own run", builds: 5, controls: 5, first: []slowness{{During, 100, 7}}, verdict: Unharmed},
		{name: "that burst in every run", builds: 5, controls: 5, each: []slowness{{During, 100, 7}}, verdict: Harmed, reason: "during: p99 of writes was 7.0"},
		{name: "one run at over twice the limit", builds: 5, controls: 5, first: []slowness{{During, 100, 13}}, control: []slowness{{Before, 20, 9}},
			verdict: Harmed, reason: "run 1 alone, during"},
		{name: "one bad second", builds: 5, controls: 5, first: []slowness{{Drop, 20, 9}}, verdict: Harmed, reason: "drop: the worst second of writes"},
		{name: "such a second in the controls too", builds: 5, controls: 5, first: []slowness{{Drop, 20, 9}}, control: []slowness{{Before, 20, 5}}, verdict: Unharmed},
		{name: "a drop that is no slower than the time before it", builds: 5, controls: 5, each: []slowness{{After, 100, 6}, {Drop, 100, 7}}, verdict: Unharmed},
		{name: "harm that is moved to afterwards", builds: 5, controls: 5, each: []slowness{{After, 100, 8}}, verdict: Harmed, reason: "after: p99 of writes"},
		{name: "one failed request", builds: 5, controls: 5, change: func(r *Run) { r.Phase(Drop).Failed = 1 }, verdict: Harmed, reason: "run 1, drop: 1 requests failed"},
		{name: "a wrong answer", builds: 5, controls: 5, change: func(r *Run) { r.Correct = false }, verdict: Wrong},
		{name: "noisy controls", builds: 5, controls: 5, control: []slowness{{During, 100, 7}}, verdict: Inconclusive, reason: "its controls count as harmed"},
		{name: "no controls", builds: 5, verdict: Inconclusive, reason: "no control"},
		{name: "few builds", builds: 4, controls: 5, change: func(r *Run) { r.Phase(During).Seconds = 9 }, verdict: Inconclusive, reason: "4 builds of 21.0 s"},
		{name: "few seconds", builds: 5, controls: 5, change: func(r *Run) { r.Phase(During).Seconds = 3 }, verdict: Inconclusive, reason: "5 builds of 19.0 s"},
	} {
		runs := []*Run{recordedRun(t, "plain", append(c.first, c.each...)...)}
		if c.change != nil {
			c.change(runs[0])
		}
		for range c.builds - 1 {
			runs = append(runs, recordedRun(t, "plain", c.each...))
		}
		for range c.controls {
			runs = append(runs, recordedRun(t, ControlVariant, c.control...))
		}
		s, err := JudgeSeries(runs)
		if err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		var text strings.Builder
		s.Print(&text)
		if s.Verdict != c.verdict || !strings.Contains(text.String(), c.reason) {
			t.Errorf("%s: want %s and %q in\n%s", c.name, c.verdict, c.reason, &text)
		}
	}
}
