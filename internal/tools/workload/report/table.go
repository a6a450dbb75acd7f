package report

import (
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

func count[N int64 | float64](n N) string { return humanize.Comma(int64(math.Round(float64(n)))) }

// Print writes the run for people to read.
func (r *Run) Print(w io.Writer) {
	fmt.Fprintf(w, "%s: %s rows", r.Server, count(r.Rows))
	if len(r.Phases) > 0 {
		fmt.Fprintf(w, ", %s requests a second, %d connections\n\n", count(r.Rate), r.Connections)
		printPhases(w, r.Phases)
	}
	if r.Step != "" {
		r.printFleet(w)
	}
	if l := r.RoundTrip; l != nil {
		fmt.Fprintf(w, "  round trip  p50 %s, p99 %s, p99.9 %s, max %s ms, of %s; the ceiling is %s ms\n",
			millis(l.P50), millis(l.P99), millis(l.P999), millis(l.Max), count(l.Count), millis(r.CeilingMillis))
	}
	if r.HeldLimit != "" {
		fmt.Fprintf(w, "  peak      %s requests a second were held; %s\n", count(r.Held), r.HeldLimit)
	}
	if r.Statement != "" {
		r.printChanges(w)
	}
	r.printTrafficCost(w)
	for _, audited := range r.Audited {
		fmt.Fprintf(w, "  audit     %s\n", audited)
	}
	r.printSummary(w)
}

func (r *Run) printChanges(w io.Writer) {
	fmt.Fprintf(w, "\n%s\n", r.Statement)
	if r.BuildError == "" {
		fmt.Fprintf(w, "  build     %.2f s until it was readable\n", r.BuildSeconds)
	} else {
		fmt.Fprintf(w, "  build     %.2f s until it failed: %s\n", r.BuildSeconds, r.BuildError)
	}
	if cost := r.BuildCost; cost != nil {
		fmt.Fprintf(w, "  cost      %.1f CPU seconds, %s and %s messages between nodes, beyond the traffic's\n",
			max(0, cost.CPUSeconds), humanize.Bytes(uint64(max(0, cost.Bytes))), count(max(0, cost.Messages)))
	}
	if r.DropSeconds > 0 {
		fmt.Fprintf(w, "  drop      %.2f s for the stale index\n", r.DropSeconds)
	}
	if r.FreeSeconds > 0 {
		fmt.Fprintf(w, "  free      %.1f s until its space was free\n", r.FreeSeconds)
	}
	if peak := r.Phase(PeakAfter); peak != nil {
		fmt.Fprintf(w, "  peak      %s requests a second afterwards", count(peak.Rate))
		if peak.Usage != nil {
			fmt.Fprintf(w, ", %s for each busy server core", count(peak.Rate*peak.Seconds/peak.Usage.CPUSeconds))
		}
		fmt.Fprintln(w)
	}
}

// printTrafficCost covers two phases, since a busier cluster batches more.
func (r *Run) printTrafficCost(w io.Writer) {
	for _, p := range r.Phases {
		if u := p.Usage; (p.Name == Before || p.Name == PeakAfter) && u != nil && u.Statements > 0 && u.Commits > 0 {
			fmt.Fprintf(w, "  traffic   %.2f messages per statement and %.2f fsyncs per write (%s)\n",
				u.Messages/u.Statements, u.Fsyncs/u.Commits, p.Name)
		}
	}
}

func printPhases(w io.Writer, phases []Phase) {
	const row = "%-11s%7s%9s%8s  %-7s%7s%7s%7s%8s%9s\n"
	fmt.Fprintf(w, row, "phase", "seconds", "rate", "failed", "ms", "p50", "p99", "p99.9", "max", "worst s")
	for _, p := range phases {
		line := func(name, seconds, rate, failed, kind string, l Latency) {
			fmt.Fprintf(w, row, name, seconds, rate, failed, kind,
				millis(l.P50), millis(l.P99), millis(l.P999), millis(l.Max), millis(l.WorstSecond))
		}
		line(p.Name, fmt.Sprintf("%.1f", p.Seconds), count(p.Rate), count(p.Failed+p.Unsent), "reads", p.Reads)
		line("", "", "", "", "writes", p.Writes)
	}
}

func millis(value float64) string {
	if value < 10 {
		return fmt.Sprintf("%.2f", value)
	}
	return fmt.Sprintf("%.0f", value)
}

func (r *Run) summary() string {
	switch {
	case r.Unharmed:
		return "Unharmed: the rate was held, no request failed, every answer was right, and p99 stayed in bounds."
	case r.Correct && r.Failure != "":
		return "Not finished: " + r.Failure
	case r.Correct && r.Phase(During) == nil:
		return "Every answer was right."
	case r.Correct:
		return "Every answer was right, but the traffic was not unharmed."
	}
	return "WRONG: the database broke a promise."
}

func (r *Run) printSummary(w io.Writer) {
	fmt.Fprintf(w, "\n%s\n", r.summary())
	reasons := append(append([]string(nil), r.Errors...), r.Harms...)
	for _, p := range r.Phases {
		for _, example := range p.Examples {
			reasons = append(reasons, p.Name+", for example: "+example)
		}
	}
	for _, client := range r.LeftOut[:min(len(r.LeftOut), maxExamples)] {
		reasons = append(reasons, fmt.Sprintf("%d clients were left out, such as %s", len(r.LeftOut), client))
	}
	if len(reasons) > 0 {
		fmt.Fprintf(w, "  %s\n", strings.Join(reasons, "\n  "))
	}
}
