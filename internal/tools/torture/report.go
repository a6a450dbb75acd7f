package torture

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"ledgerline/internal/tools/torture/check"
	"ledgerline/internal/tools/torture/history"
)

// A Report says how much a run tried, and what it found.
type Report struct {
	Seed         uint64              `json:"seed"`
	Passed       bool                `json:"passed"`
	Faults       int                 `json:"faults"`
	FaultKinds   map[string]int      `json:"fault_kinds"`
	MostAtOnce   int                 `json:"most_nodes_at_once"` // under a fault, not counting kill-all
	Skipped      []string            `json:"skipped_faults,omitempty"`
	Changes      int                 `json:"index_changes"`
	ChangeEnds   map[string]int      `json:"index_change_ends"`
	Transactions int                 `json:"transactions"`
	Outcomes     map[string]int      `json:"outcomes"`
	Errors       map[string]int      `json:"errors"`
	Audits       int                 `json:"index_audits"` // those that EXPLAIN confirmed
	Races        map[string]int      `json:"rare_races"`
	Files        int                 `json:"files_from_large_commits"`
	Reached      map[string]int      `json:"reached,omitempty"`
	Experiments  []check.Measurement `json:"experiments,omitempty"`
	Longest      history.Bounds      `json:"longest_waits"`
	Violations   []check.Violation   `json:"violations"`
	Gaps         []string            `json:"gaps,omitempty"` // coverage that the run needed and missed
}

// Judge checks a history, and counts what is in it.
func Judge(h *history.History) *Report {
	r := &Report{
		Seed: h.Seed, Races: h.Races, Files: h.Files, Skipped: h.Skipped, Reached: h.Reached,
		Faults: len(h.Faults), Transactions: len(h.Transactions), Violations: check.All(h), Longest: check.LongestWaits(h),
		FaultKinds: map[string]int{}, ChangeEnds: map[string]int{}, Outcomes: map[string]int{}, Errors: map[string]int{},
	}
	for _, fault := range h.Faults {
		r.FaultKinds[fault.Kind]++
		r.MostAtOnce = max(r.MostAtOnce, nodesUnderFault(h, fault.Call))
	}
	r.Faults -= r.FaultKinds[history.Restart] // Each restart is also recorded as a clean stop.
	for _, t := range h.Transactions {
		r.Outcomes[string(t.Outcome)]++
		if t.Failure != nil {
			r.Errors[cmp.Or(t.Failure.Code, "lost")]++
		}
	}
	for _, index := range h.Indexes {
		r.countChange("create", &index.Create)
		r.countChange("drop", index.Drop)
	}
	for _, e := range h.Experiments {
		r.Experiments = append(r.Experiments, check.Measure(e))
	}
	for _, audit := range h.Audits {
		if audit.Index != "" {
			r.Audits++
		}
	}
	if r.Audits == 0 {
		r.Gaps = append(r.Gaps, "no index was compared with its table")
	}
	if len(r.Races) == 0 {
		r.Gaps = append(r.Gaps, "no rare race was reached")
	}
	for _, what := range h.Wanted {
		if h.Reached[what] == 0 {
			r.Gaps = append(r.Gaps, "it never reached: "+what)
		}
	}
	r.Passed = len(r.Violations) == 0 && len(r.Gaps) == 0
	return r
}

func nodesUnderFault(h *history.History, at time.Duration) int {
	nodes := map[int]bool{}
	for _, fault := range h.Faults {
		if fault.Kind != history.KillAll && fault.Call <= at && at <= fault.Return {
			for _, node := range fault.Nodes {
				nodes[node] = true
			}
		}
	}
	return len(nodes)
}

func (r *Report) countChange(kind string, change *history.Change) {
	if change != nil && change.Status != "" {
		r.Changes++
		r.ChangeEnds[kind+" "+change.Status]++
	}
}

// String is a line or two, and one more for each experiment and each thing that is wrong.
func (r *Report) String() string {
	result := "FAILED"
	if r.Passed {
		result = "passed"
	}
	lines := []string{fmt.Sprintf("seed %d %s: %d faults, %d index changes, %d transactions (%d committed, %d unknown), %d index audits, %d files from large commits, up to %d nodes harmed at once, rare races %s",
		r.Seed, result, r.Faults, r.Changes, r.Transactions, r.Outcomes[string(history.Committed)], r.Outcomes[string(history.Unknown)],
		r.Audits, r.Files, r.MostAtOnce, strings.TrimPrefix(fmt.Sprint(r.Races), "map"))}
	if len(r.Reached) > 0 {
		lines = append(lines, "reached "+strings.TrimPrefix(fmt.Sprint(r.Reached), "map"))
	}
	for _, measurement := range r.Experiments {
		lines = append(lines, measurement.String())
	}
	if len(r.Skipped) > 0 {
		lines = append(lines, "skipped, for want of -tags faults: "+strings.Join(r.Skipped, ", "))
	}
	for _, violation := range r.Violations {
		lines = append(lines, violation.String())
	}
	return strings.Join(append(lines, r.Gaps...), "\n  ")
}
