package report

import (
	"bytes"
	"encoding/gob"
	"encoding/xml"
	"errors"
	"math"
	"strings"
	"testing"
	"time"
)

func TestStatsOfSeveralProcessesMerge(t *testing.T) {
	var fast, slow, merged Stats
	for range 985 {
		fast.Record(0, time.Millisecond, false)
	}
	for range 15 {
		slow.Record(1500*time.Millisecond, 80*time.Millisecond, false)
	}
	slow.RecordError(errors.New("lost"), true)
	for _, stats := range []*Stats{&fast, &slow} {
		var pipe bytes.Buffer
		var received Stats
		if err := errors.Join(gob.NewEncoder(&pipe).Encode(stats), gob.NewDecoder(&pipe).Decode(&received)); err != nil {
			t.Fatal(err)
		}
		merged.Merge(&received)
	}
	phase := Phase{Seconds: 2}
	merged.Summarize(&phase)
	near := func(got, want float64) bool { return math.Abs(got-want) <= want/100 }
	if l := phase.Reads; !near(l.P50, 1) || !near(l.P99, 80) || !near(l.WorstSecond, 80) || phase.Rate != 500 || phase.Wrong != 1 {
		t.Errorf("got %+v", phase)
	}
}

func steadyRun() *Run {
	r := &Run{Rate: 1000, Processes: 1, CeilingMillis: 20}
	for _, name := range []string{WarmUp, Before, During, After, Drop, Free} {
		reads, writes := Latency{P99: 1, P99BySecond: []float64{1, 1}}, Latency{P99: 12, P99BySecond: []float64{12, 12}}
		r.Phases = append(r.Phases, Phase{Name: name, Seconds: 2, Rate: 1000, Reads: reads, Writes: writes})
	}
	return r
}

func TestSummary(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(*Run)
		want   string
	}{
		{"steady", func(*Run) {}, "Unharmed"},
		{"inside the margin", func(r *Run) { r.Phase(During).Reads.P99 = 2.9 }, "Unharmed"},
		{"beyond the margin", func(r *Run) { r.Phase(During).Reads.P99 = 3.1 }, "during: p99 of reads"},
		{"inside the factor", func(r *Run) { r.Phase(Drop).Writes.P99 = 14.9 }, "Unharmed"},
		{"while the space is freed", func(r *Run) { r.Phase(Free).Writes.P99 = 15.1 }, "free: p99 of writes"},
		{"beyond the factor", func(r *Run) { r.Phase(Drop).Writes.P99 = 15.1 }, "drop: p99 of writes"},
		{"slower afterwards", func(r *Run) { r.Phase(After).Writes.P99 = 17.9 }, "Unharmed"},
		{"much slower afterwards", func(r *Run) { r.Phase(After).Writes.P99 = 18.1 }, "after: p99 of writes"},
		{"above the ceiling", func(r *Run) { r.Phase(Before).Writes.P99 = 21 }, "before: p99 of writes"},
		{"a slow warm-up", func(r *Run) { r.Phase(WarmUp).Reads.P99 = 500 }, "Unharmed"},
		{"a wrong warm-up", func(r *Run) { r.Phase(WarmUp).Wrong = 1 }, "WRONG"},
		{"a failure", func(r *Run) { r.Phase(After).Failed = 1 }, "after: 1 requests failed"},
		{"the rate not held", func(r *Run) { r.Phase(During).Rate = 900 }, "of 1000 offered"},
		{"a failed audit", func(r *Run) { r.Errors = []string{"an order is missing"} }, "WRONG"},
	} {
		r := steadyRun()
		c.change(r)
		r.Judge()
		var table strings.Builder
		r.Print(&table)
		if !strings.Contains(table.String(), c.want) || r.Unharmed != (c.want == "Unharmed") {
			t.Errorf("%s: want %q in\n%s", c.name, c.want, &table)
		}
	}
}

func TestPlotIsWellFormedAndNamesThePhases(t *testing.T) {
	r := steadyRun()
	r.Server = "<odd & name>"
	var svg struct {
		Text []string `xml:"text"`
	}
	if err := xml.Unmarshal(r.Plot(), &svg); err != nil {
		t.Fatal(err)
	}
	if text := strings.Join(svg.Text, "|"); !strings.Contains(text, "before|during|after|drop") || bytes.Contains(r.Plot(), []byte("NaN")) {
		t.Errorf("got %s", r.Plot())
	}
}

func TestTrafficCostIsForEachStatementAndEachWrite(t *testing.T) {
	r := steadyRun()
	r.Phase(Before).Usage = &Usage{Messages: 2500, Statements: 1000, Fsyncs: 300, Commits: 200}
	var table strings.Builder
	const want = "2.50 messages per statement and 1.50 fsyncs per write (before)"
	r.Print(&table)
	if !strings.Contains(table.String(), want) {
		t.Errorf("want %q in\n%s", want, &table)
	}
}
