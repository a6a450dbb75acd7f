package check

import (
	"slices"
	"testing"
	"time"

	. "ledgerline/internal/tools/torture/history"
)

// inserts are a hundred writes, one each 10 ms from a given second on, that each wait so many seconds.
func inserts(from, wait float64) (writes []TimedWrite) {
	for i := range 100 {
		call := from + float64(i)/100
		writes = append(writes, TimedWrite{Span: span(call, call+wait), Kind: "insert"})
	}
	return writes
}

// healthy is a build that was running in second 1 and paused in second 2, and then
// took a second to finish. Its index doubles a write's wait.
func healthy() *Experiment {
	return &Experiment{
		Name: "test", Index: "i", Allowed: []string{Done}, Status: Done, Finish: span(3, 4),
		Stages:  []Stage{{Name: "running", Span: span(1, 1.999)}, {Name: "paused", Span: span(2, 2.999)}},
		Treated: slices.Concat(inserts(1, 0.01), inserts(2, 0.01)),
		Control: slices.Concat(inserts(1, 0.005), inserts(2, 0.005)),
	}
}

func add(writes *[]TimedWrite, s Span, kind string, failure *Failure) {
	*writes = append(*writes, TimedWrite{Span: s, Kind: kind, Failure: failure})
}

func failWith(e *Experiment, code string) {
	e.Status, e.JobError = "failed", "no (SQLSTATE "+code+")"
}

var (
	tooLarge   = &Failure{Code: "54000"}
	takenKey   = &Failure{Code: "23505", Constraint: "t_pkey"}
	byTheIndex = &Failure{Code: "23505", Constraint: "i"}
)

var experiments = []struct {
	name   string
	change func(*Experiment) // of a healthy one
	want   []string
}{
	{"a healthy build", func(*Experiment) {}, nil},
	{"one write starves", func(e *Experiment) { add(&e.Treated, span(1, 2.1), "insert", nil) }, []string{"wait"}},
	{"one write starves outside any stage", func(e *Experiment) { add(&e.Treated, span(3, 5), "insert", nil) }, []string{"wait"}},
	{"the machine stalls", func(e *Experiment) {
		add(&e.Treated, span(1, 9), "insert", nil)
		add(&e.Control, span(1, 6), "insert", nil)
	}, nil},
	{"a write starves while the machine stalls", func(e *Experiment) {
		add(&e.Treated, span(3, 14), "insert", nil)
		add(&e.Control, span(3, 5), "insert", nil)
	}, []string{"wait"}},
	{"the machine is slow throughout", func(e *Experiment) { e.Treated, e.Control = inserts(1, 3), inserts(1, 1) }, nil},
	{"writers queue, each for under a second", func(e *Experiment) { e.Treated = inserts(1, 0.3) }, []string{"wait"}},
	{"writers queue only while the build is paused", func(e *Experiment) {
		e.Treated = slices.Concat(inserts(1, 0.005), inserts(2, 0.08))
	}, []string{"wait"}},
	{"writers are blocked from before a stage until after it", func(e *Experiment) {
		e.Stages, e.Treated = []Stage{{Name: "paused", Span: span(1.1, 1.7)}}, nil
		for range 60 {
			add(&e.Treated, span(1, 1.9), "insert", nil)
		}
	}, []string{"wait"}},
	{"a few writes make no mean", func(e *Experiment) { e.Treated = inserts(1, 0.3)[:5] }, nil},
	{"a large write takes as long as its copies", func(e *Experiment) {
		e.Treated = append(e.Treated, TimedWrite{Span: span(3, 10), Kind: "large", Copies: 2})
		add(&e.Control, span(3, 4), "large", nil)
	}, nil},
	{"a large write takes far longer than its copies", func(e *Experiment) {
		e.Treated = append(e.Treated, TimedWrite{Span: span(3, 20), Kind: "large", Copies: 2})
		add(&e.Control, span(3, 4), "large", nil)
	}, []string{"wait"}},
	{"a small write takes as long as a large one may", func(e *Experiment) {
		e.Treated = append(e.Treated, TimedWrite{Span: span(3, 11), Kind: "large", Copies: 2}, TimedWrite{Span: span(3, 10), Kind: "insert"})
		add(&e.Control, span(3, 4), "large", nil)
	}, []string{"wait"}},

	{"a write is too large only with the index", func(e *Experiment) {
		add(&e.Treated, span(2, 2.1), "large", tooLarge)
		add(&e.Control, span(2, 2.1), "large", nil)
	}, []string{"refused"}},
	{"a write is too large for both tables", func(e *Experiment) {
		add(&e.Treated, span(2, 2.1), "large", tooLarge)
		add(&e.Control, span(2, 2.1), "large", tooLarge)
	}, nil},
	{"both tables give an internal error", func(e *Experiment) {
		add(&e.Treated, span(2, 2.1), "insert", &Failure{Code: "XX000"})
		add(&e.Control, span(2, 2.1), "insert", &Failure{Code: "XX000"})
	}, []string{"sqlstate"}},
	{"the control refuses only another kind of write", func(e *Experiment) {
		add(&e.Treated, span(2, 2.1), "insert", tooLarge)
		add(&e.Control, span(2, 2.1), "large", tooLarge)
	}, []string{"refused"}},
	{"the paused index refuses what the primary key should", func(e *Experiment) {
		add(&e.Treated, span(2, 2.1), "duplicate", byTheIndex)
		add(&e.Control, span(2, 2.1), "duplicate", takenKey)
	}, []string{"refused"}},
	{"the published index refuses a duplicate", func(e *Experiment) { add(&e.Treated, span(3.5, 3.6), "duplicate", byTheIndex) }, nil},
	{"an index refuses a duplicate, and then fails", func(e *Experiment) {
		add(&e.Treated, span(3.5, 3.6), "duplicate", byTheIndex)
		e.Allowed = []string{Done, "23505"}
		failWith(e, "23505")
	}, []string{"refused"}},

	{"a row that was never committed fails the build", func(e *Experiment) { failWith(e, "22012") }, []string{"build"}},
	{"a committed long key fails the build", func(e *Experiment) {
		e.Allowed = []string{"54000"}
		failWith(e, "54000")
	}, nil},
	{"a build succeeds over a committed long key", func(e *Experiment) { e.Allowed = []string{"54000"} }, []string{"build"}},
	{"a build is cancelled by nobody", func(e *Experiment) { e.Status = "cancelled" }, []string{"build"}},

	{"a build never ends", func(e *Experiment) { e.Status = "" }, []string{"starved"}},
	{"a build takes 86 s to publish", func(e *Experiment) { e.Finish, e.Unopposed = span(3, 89), time.Second }, []string{"starved"}},
	{"both builds are slow", func(e *Experiment) { e.Finish, e.Unopposed = span(3, 89), 30*time.Second }, nil},
}

func TestHandMadeExperiments(t *testing.T) {
	for _, test := range experiments {
		t.Run(test.name, func(t *testing.T) {
			e := healthy()
			test.change(e)
			violations := All(&History{Experiments: []*Experiment{e}})
			var got []string
			for _, violation := range violations {
				got = append(got, violation.Check)
			}
			got = slices.Compact(got)
			if !slices.Equal(got, test.want) {
				t.Errorf("failed the checks %v, want %v\n%v", got, test.want, violations)
			}
		})
	}
}
