package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// A limit is how much longer something may take than its control. The factor
// allows for the work that an index adds, and grows with the machine's load. The
// slack allows for chance where the control is very fast. Journal 209 has the
// measurements behind the numbers.
type limit struct {
	factor int
	slack  time.Duration
}

func (l limit) over(control time.Duration) time.Duration {
	return time.Duration(l.factor)*control + l.slack
}

var (
	// longestWait bounds each write by the control's slowest write, which has met every stall
	// of the machine or of a shard. It finds the single write that starves.
	longestWait = limit{factor: 4, slack: time.Second}
	// meanWait finds writers that queue behind each other although each stays under
	// the first bound. Their mean is then up to the control's times their number.
	meanWait = limit{factor: 5, slack: 25 * time.Millisecond}
	// finishing bounds the time of a build whose table keeps getting duplicates by the time of
	// the same build on an idle table.
	finishing = limit{factor: 4, slack: 10 * time.Second}
)

// minWritesForMean is how many writes each table needs, so that one slow write does not decide the mean.
const minWritesForMean = 50

// failedCheck is the answer to a row that breaks a CHECK, as some do on purpose.
const failedCheck = "23514"

// A Measurement is what an experiment measured.
type Measurement struct {
	Name    string        `json:"name"`
	Writes  int           `json:"writes"` // to the treated table
	Longest Waits         `json:"longest_wait"`
	Means   []Waits       `json:"mean_waits,omitempty"` // of each stage that had enough writes
	Finish  time.Duration `json:"finish_ns"`
	End     string        `json:"end"` // the job's SQLSTATE if it failed, or else its status
}

// Waits is one statistic of both tables.
type Waits struct {
	Stage   string        `json:"stage,omitempty"`
	Treated time.Duration `json:"treated_ns"`
	Control time.Duration `json:"control_ns"`
}

func (w Waits) String() string {
	return fmt.Sprintf("%.1f/%.1f", w.Treated.Seconds()*1000, w.Control.Seconds()*1000)
}

func (m Measurement) String() string {
	text := fmt.Sprintf("experiment %s: %d writes; treated/control ms: longest %v", m.Name, m.Writes, m.Longest)
	for _, mean := range m.Means {
		text += fmt.Sprintf(", mean %s %v", mean.Stage, mean)
	}
	return fmt.Sprintf("%s; %s after %.1f s", text, cmp.Or(m.End, "no end"), m.Finish.Seconds())
}

// Measure computes the figures by which an experiment is judged.
func Measure(e *history.Experiment) Measurement {
	m := Measurement{
		Name: e.Name, Writes: len(e.Treated), Finish: e.Finish.Length(), End: e.Status,
		Longest: Waits{Treated: slowest(e.Treated).Length(), Control: slowest(e.Control).Length()},
	}
	if match := jobCode.FindStringSubmatch(e.JobError); match != nil && e.Status == "failed" {
		m.End = match[1]
	}
	for _, stage := range e.Stages {
		treated, treatedCount := meanDuring(stage.Span, e.Treated)
		control, controlCount := meanDuring(stage.Span, e.Control)
		if min(treatedCount, controlCount) >= minWritesForMean {
			m.Means = append(m.Means, Waits{stage.Name, treated, control})
		}
	}
	return m
}

func slowest(writes []history.TimedWrite) (found history.TimedWrite) {
	for _, w := range writes {
		if w.Length() > found.Length() {
			found = w
		}
	}
	return found
}

// meanDuring takes in every write that was under way during the span, so a write
// that was blocked throughout counts too.
func meanDuring(span history.Span, writes []history.TimedWrite) (mean time.Duration, count int) {
	var sum time.Duration
	for _, w := range writes {
		if w.Overlaps(span) {
			sum += w.Length()
			count++
		}
	}
	return sum / time.Duration(max(count, 1)), count
}

// checkExperiments requires that a build neither delays nor refuses a write, and that it ends,
// in a way that the committed rows allow.
func (c *checker) checkExperiments() {
	for _, e := range c.Experiments {
		m := Measure(e)
		c.checkWaits(e, m)
		c.checkRefusals(e)
		c.checkEnd(e, m)
	}
}

func (c *checker) checkWaits(e *history.Experiment, m Measurement) {
	bound := func(w history.TimedWrite) time.Duration {
		return longestWait.over(m.Longest.Control * time.Duration(1+w.Copies))
	}
	late := slices.DeleteFunc(slices.Clone(e.Treated), func(w history.TimedWrite) bool { return w.Length() <= bound(w) })
	if len(late) > 0 {
		w := slowest(late)
		c.report("wait", "%s: %v %s waited %v; the control's longest wait was %v, which allows %v; %d writes were over their bound",
			e.Name, w.Span, w.Kind, rounded(w.Length()), rounded(m.Longest.Control), rounded(bound(w)), len(late))
	}
	for _, mean := range m.Means {
		if bound := meanWait.over(mean.Control); mean.Treated > bound {
			c.report("wait", "%s: while the build was %s the mean wait was %v; the control's was %v, which allows %v",
				e.Name, mean.Stage, rounded(mean.Treated), rounded(mean.Control), rounded(bound))
		}
	}
}

// checkRefusals allows a write only the errors that its kind got on the control
// table too, and a duplicate in an index that may have been readable by then.
func (c *checker) checkRefusals(e *history.Experiment) {
	type answer struct{ kind, code, constraint string }
	answerOf := func(w history.TimedWrite) answer {
		if w.Failure.Constraint == e.Index {
			return answer{w.Kind, w.Failure.Code, e.Index}
		}
		return answer{kind: w.Kind, code: w.Failure.Code}
	}
	ignored := map[answer]bool{} // explained by the control, or already reported
	for _, w := range e.Control {
		if w.Failure == nil || ignored[answerOf(w)] {
			continue
		}
		ignored[answerOf(w)] = true
		if w.Failure.Code != failedCheck {
			c.requireDocumented(w.Failure, fmt.Sprintf("%s: %v %s on the control table", e.Name, w.Span, w.Kind))
		}
	}
	for _, w := range e.Treated {
		if w.Failure == nil || ignored[answerOf(w)] {
			continue
		}
		published := e.Status == history.Done && !w.Before(e.Finish)
		if published && w.Failure.Code == "23505" && w.Failure.Constraint == e.Index {
			continue
		}
		ignored[answerOf(w)] = true
		c.report("refused", "%s: %v %s got %v, and never did on the control table", e.Name, w.Span, w.Kind, w.Failure)
	}
}

func (c *checker) checkEnd(e *history.Experiment, m Measurement) {
	switch {
	case e.Status == "":
		c.report("starved", "%s: %v the build did not end", e.Name, e.Finish)
	case !slices.Contains(e.Allowed, m.End):
		c.report("build", "%s: the build ended as %s %q, but the committed rows allow only %v", e.Name, e.Status, e.JobError, e.Allowed)
	}
	if bound := finishing.over(e.Unopposed); e.Status != "" && e.Unopposed > 0 && m.Finish > bound {
		c.report("starved", "%s: %v the build took %v to end; without writes it took %v, which allows %v",
			e.Name, e.Finish, rounded(m.Finish), rounded(e.Unopposed), rounded(bound))
	}
}

func rounded(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }
