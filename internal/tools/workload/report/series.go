package report

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// Slow requests come in bursts, so one short phase proves little. A series is judged by the pooled requests of
// at least this many builds and seconds.
const (
	minBuilds       = 5
	minBuildSeconds = 20.0

	// outlierFactor bounds one run's p99 by the series' limit, and its worst second by that of the controls.
	outlierFactor = 2
)

// ControlVariant names a run with no build and no drop.
const ControlVariant = "control"

// A Verdict is what a series shows.
type Verdict string

// The verdicts.
const (
	Unharmed     Verdict = "unharmed"
	Harmed       Verdict = "harmed"
	Inconclusive Verdict = "inconclusive"
	Wrong        Verdict = "WRONG"
)

// A Series is the judgement of runs with the same settings, and of their controls.
type Series struct {
	Builds, Controls Pool
	Doubts           []string // why it could not count as unharmed, whatever the builds did
	Verdict          Verdict
}

// A Pool is some runs, and their requests taken together.
type Pool struct {
	Runs   []*Run
	Phases []Phase // those that are judged, with their lengths and latencies only
	Harms  []string
}

// JudgeSeries judges runs that have each been judged by themselves.
func JudgeSeries(runs []*Run) (*Series, error) {
	s := new(Series)
	for _, r := range runs {
		if r.Server != runs[0].Server || r.CeilingMillis != runs[0].CeilingMillis {
			return nil, errors.New("the runs of a series must have the same server and ceiling")
		} else if r.Variant == ControlVariant {
			s.Controls.Runs = append(s.Controls.Runs, r)
		} else {
			s.Builds.Runs = append(s.Builds.Runs, r)
		}
	}
	if err := errors.Join(s.Builds.judge(), s.Controls.judge()); err != nil {
		return nil, err
	}
	during := findPhase(s.Builds.Phases, During)
	if during == nil {
		return nil, errors.New("none of the runs has a build")
	}
	if len(s.Builds.Runs) < minBuilds || during.Seconds < minBuildSeconds {
		s.doubt("it has %d builds of %.1f s in all, and needs %d and %g s", len(s.Builds.Runs), during.Seconds, minBuilds, minBuildSeconds)
	}
	if len(s.Controls.Runs) == 0 {
		s.doubt("it has no control")
	} else if len(s.Controls.Harms) > 0 {
		s.doubt("its controls count as harmed")
	}
	s.judgeWorstSeconds()
	switch {
	case slices.ContainsFunc(runs, func(r *Run) bool { return !r.Correct }):
		s.Verdict = Wrong
	case len(s.Doubts) > 0:
		s.Verdict = Inconclusive
	case len(s.Builds.Harms) > 0:
		s.Verdict = Harmed
	default:
		s.Verdict = Unharmed
	}
	return s, nil
}

func (s *Series) doubt(format string, args ...any) {
	s.Doubts = append(s.Doubts, fmt.Sprintf(format, args...))
}

func (p *Pool) judge() error {
	for _, name := range judgedPhases {
		if err := p.pool(name); err != nil {
			return err
		}
	}
	for i, r := range p.Runs {
		if r.Failure != "" {
			p.Harms = append(p.Harms, fmt.Sprintf("run %d did not finish: %s", i+1, r.Failure))
		}
		for _, harm := range r.undelivered() {
			p.Harms = append(p.Harms, fmt.Sprintf("run %d, %s", i+1, harm))
		}
	}
	for _, pooled := range p.Phases {
		for _, k := range kinds {
			limit := k.limit(p.Phases, pooled.Name, p.Runs[0].CeilingMillis)
			p.Harms = append(p.Harms, k.exceeds(&pooled, limit)...)
			for i, r := range p.Runs {
				for _, harm := range k.exceeds(r.Phase(pooled.Name), outlierFactor*limit) {
					p.Harms = append(p.Harms, fmt.Sprintf("run %d alone, %s", i+1, harm))
				}
			}
		}
	}
	return nil
}

// pool adds a phase to Phases, if any run has it.
func (p *Pool) pool(name string) error {
	pooled := Phase{Name: name}
	var reads, writes []Latency
	for _, r := range p.Runs {
		if phase := r.Phase(name); phase != nil {
			if phase.Reads.Count > 0 && phase.Reads.Histogram == nil {
				return errors.New("a run of an older release cannot be pooled: it has no histograms")
			}
			reads, writes = append(reads, phase.Reads), append(writes, phase.Writes)
			pooled.Seconds, pooled.Failed, pooled.Unsent = pooled.Seconds+phase.Seconds, pooled.Failed+phase.Failed, pooled.Unsent+phase.Unsent
		}
	}
	if pooled.Seconds > 0 {
		pooled.Reads, pooled.Writes = poolLatencies(reads), poolLatencies(writes)
		pooled.Rate = float64(pooled.Reads.Count+pooled.Writes.Count) / pooled.Seconds
		p.Phases = append(p.Phases, pooled)
	}
	return nil
}

// judgeWorstSeconds compares each second of a change with the worst that the controls had at any time.
func (s *Series) judgeWorstSeconds() {
	for _, k := range kinds {
		var worst float64
		for _, control := range s.Controls.Phases {
			worst = max(worst, k.of(&control).WorstSecond)
		}
		for _, pooled := range s.Builds.Phases {
			if got := k.of(&pooled).WorstSecond; worst > 0 && pooled.Name != Before && pooled.Name != After && got > outlierFactor*worst {
				s.Builds.Harms = append(s.Builds.Harms, fmt.Sprintf("%s: the worst second of %s had a p99 of %.1f ms, and that of the controls %.1f ms",
					pooled.Name, k.name, got, worst))
			}
		}
	}
}

// Print writes the series for people to read.
func (s *Series) Print(w io.Writer) {
	first := s.Builds.Runs[0]
	fmt.Fprintf(w, "%s: %s rows. Builds: %d. Controls: %d.\n", first.Server, count(first.Rows), len(s.Builds.Runs), len(s.Controls.Runs))
	line := func(title string, of func(*Run) string) {
		var values []string
		for _, r := range s.Builds.Runs {
			values = append(values, of(r))
		}
		fmt.Fprintf(w, "  %-12s%s\n", title, strings.Join(values, "  "))
	}
	line("build, s", func(r *Run) string { return fmt.Sprintf("%.2f", r.BuildSeconds) })
	line("offered", func(r *Run) string { return count(r.Rate) })
	line("connections", func(r *Run) string { return fmt.Sprint(r.Connections) })
	line("peak after", func(r *Run) string { return count(r.PeakAfter) })
	s.Builds.print(w, "The builds")
	s.Controls.print(w, "The controls")
	fmt.Fprintf(w, "\nThe series is %s.\n", strings.Join(append([]string{string(s.Verdict)}, s.Doubts...), "; "))
}

func (p *Pool) print(w io.Writer, title string) {
	if len(p.Runs) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%s, pooled:\n", title)
	printPhases(w, p.Phases)
	for _, harm := range p.Harms {
		fmt.Fprintf(w, "  %s\n", harm)
	}
}
