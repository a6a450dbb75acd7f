// Package report turns what the benchmark's clients saw into a pass or fail, a table for
// people, JSON for scripts and a plot. It measures nothing itself.
package report

import (
	"fmt"
	"time"
)

// The phases of a run, in order. All count for right answers; judgedPhases
// count for latency too. The two peaks run flat out.
const (
	Peak      = "peak"
	WarmUp    = "warm-up"
	Before    = "before"
	During    = "during"
	Settle    = "settle"   // the index is readable, and the nodes end the build's own work
	SameMix   = "same mix" // after the build, but with no request that reads the new index: what its upkeep costs
	After     = "after"
	Drop      = "drop"
	Retain    = "retain"  // the dropped index is kept for older snapshots; it does not count for latency
	Free      = "free"    // its space is given back; it counts as Drop does
	Failing   = "failing" // a unique build that must fail, if one was asked for
	PeakAfter = "peak after"
	Steady    = "steady" // traffic alone, as a step of its own
)

// A Run is the result of one run of the benchmark, or of one step of it.
type Run struct {
	Step          string  `json:"step,omitempty"`
	Nodes         int     `json:"nodes"`
	Server        string  `json:"server"`
	Variant       string  `json:"variant"`
	Writes        int     `json:"writes_percent"`
	Busiest       float64 `json:"busiest_order_percent"`
	Rows          int64   `json:"rows"`
	Seed          int64   `json:"seed"`
	Processes     int     `json:"processes"`
	Connections   int     `json:"connections"`
	Rate          float64 `json:"offered_rate"`
	CeilingMillis float64 `json:"p99_ceiling_ms"`

	Statement    string   `json:"statement"`
	BuildSeconds float64  `json:"build_seconds"`
	BuildError   string   `json:"build_error,omitempty"` // the expected end of a build on duplicates
	DropSeconds  float64  `json:"drop_seconds"`
	FreeSeconds  float64  `json:"free_seconds,omitempty"` // from the drop until its space was free, if the run waited for that
	BuildCost    *Usage   `json:"build_cost,omitempty"`   // beyond what the traffic alone used before
	PeakAfter    float64  `json:"peak_rate_after"`        // with the new index in use; zero if it was not measured
	RoundTrip    *Latency `json:"round_trip,omitempty"`
	Held         float64  `json:"peak_held,omitempty"`  // the highest rate of a ramp that was held
	HeldLimit    string   `json:"peak_limit,omitempty"` // why no higher one was
	Progress     []Moment `json:"progress,omitempty"`
	JobProfiles  []string `json:"job_profiles,omitempty"` // where the server says that each change spent its time
	Phases       []Phase  `json:"phases"`

	LeftOut  []string `json:"left_out,omitempty"` // clients, each with the reason
	Failure  string   `json:"failure,omitempty"`  // what ended the run early
	Audited  []string `json:"audited"`
	Errors   []string `json:"errors"` // what makes the run wrong, not just slow
	Harms    []string `json:"harms"`
	Correct  bool     `json:"correct"`
	Unharmed bool     `json:"unharmed"`
}

// A Moment is a state that a build was seen in.
type Moment struct {
	Seconds    float64 `json:"seconds"`
	State      string  `json:"state"`
	RowsDone   int64   `json:"rows_done"`
	WaitingFor string  `json:"waiting_for,omitempty"`
}

// A Phase is a stretch of a run.
type Phase struct {
	Name           string    `json:"name"`
	Began          time.Time `json:"began"`
	Seconds        float64   `json:"seconds"`
	Offered        float64   `json:"offered_rate"` // zero for flat out
	Rate           float64   `json:"rate"`         // of right answers
	Reads          Latency   `json:"reads"`
	Writes         Latency   `json:"writes"`
	Unsent         int64     `json:"unsent"`
	Failed         int64     `json:"failed"`
	Wrong          int64     `json:"wrong"`
	Examples       []string  `json:"examples,omitempty"`
	MissedBySecond []int64   `json:"missed_by_second"`
	NotHeld        string    `json:"not_held,omitempty"` // why a stage of a ramp does not count
	Usage          *Usage    `json:"usage,omitempty"`    // of the nodes that reported it
	Silent         []string  `json:"silent,omitempty"`   // the others
	Fleet          *Fleet    `json:"fleet,omitempty"`
}

// Usage is what all the nodes together have spent.
type Usage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	Bytes      float64 `json:"bytes_between_nodes"`
	Messages   float64 `json:"messages_between_nodes"` // replies included
	Fsyncs     float64 `json:"fsyncs"`                 // of the Raft logs
	Statements float64 `json:"statements"`
	Commits    float64 `json:"commits"` // of transactions that wrote
}

// Less returns u less scale times other, or nil if either is unknown.
func (u *Usage) Less(scale float64, other *Usage) *Usage {
	if u == nil || other == nil {
		return nil
	}
	return &Usage{
		CPUSeconds: u.CPUSeconds - scale*other.CPUSeconds,
		Bytes:      u.Bytes - scale*other.Bytes,
		Messages:   u.Messages - scale*other.Messages,
		Fsyncs:     u.Fsyncs - scale*other.Fsyncs,
		Statements: u.Statements - scale*other.Statements,
		Commits:    u.Commits - scale*other.Commits,
	}
}

// Phase returns the named phase, or nil if the run had none.
func (r *Run) Phase(name string) *Phase { return findPhase(r.Phases, name) }

func findPhase(phases []Phase, name string) *Phase {
	for i := range phases {
		if phases[i].Name == name {
			return &phases[i]
		}
	}
	return nil
}

// Judge decides whether a run that has ended was correct, and its traffic unharmed.
func (r *Run) Judge() {
	before, during := r.Phase(Before), r.Phase(During)
	if during != nil && len(before.Silent)+len(during.Silent) == 0 {
		r.BuildCost = during.Usage.Less(during.Seconds/before.Seconds, before.Usage)
	}
	if peak := r.Phase(PeakAfter); peak != nil {
		r.PeakAfter = peak.Rate
	}
	for _, p := range r.Phases {
		if p.Wrong > 0 {
			r.Errors = append(r.Errors, fmt.Sprintf("%s: %d wrong answers", p.Name, p.Wrong))
		}
	}
	r.Harms = r.harms()
	r.Correct = len(r.Errors) == 0
	r.Unharmed = r.Correct && len(r.Harms) == 0 && during != nil && r.Failure == ""
}

// Overload says which limit a stage of a ramp exceeded, or returns "" if it exceeded none. One
// client in hundreds that falls behind does not show in p99, so p99.9 has a limit too.
func (p *Phase) Overload(limit time.Duration) string {
	const tailFactor, strayFailures = 10, 1e-4
	limitMillis := limit.Seconds() * 1000
	p99, p999 := max(p.Reads.P99, p.Writes.P99), max(p.Reads.P999, p.Writes.P999)
	switch {
	case float64(p.Failed+p.Wrong) > strayFailures*p.Offered*p.Seconds:
		return fmt.Sprintf("%d requests failed", p.Failed+p.Wrong)
	case p.Unsent > 0:
		return fmt.Sprintf("%d requests were still waiting for a connection", p.Unsent)
	case p99 > limitMillis:
		return fmt.Sprintf("p99 was %s ms, above %g", millis(p99), limitMillis)
	case p999 > tailFactor*limitMillis:
		return fmt.Sprintf("p99.9 was %s ms, above %g", millis(p999), tailFactor*limitMillis)
	case p.Rate < heldShare*p.Offered:
		return fmt.Sprintf("only %s a second were answered", count(p.Rate))
	}
	return ""
}
