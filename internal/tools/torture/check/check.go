// Package check is the history checker of a torture run. It checks linearizability of each
// key, snapshot consistency, real-time order, Adya's dependency cycles, uniqueness, and the
// promises about indexes and leases in docs/GUARANTEES.md. It knows nothing of how the
// database works.
//
// Every check of an answer is sound: it reports only what no correct database
// could have answered. Where the record leaves something open, such as the outcome
// of a commit whose connection broke, the database gets the benefit of the doubt
// until some other answer settles it. The checks of how long something took cannot
// be sound in that sense. They compare it with a control, and leave a wide margin.
package check

import (
	"fmt"

	"ledgerline/internal/tools/torture/history"
)

// maxPerCheck bounds the violations reported by one check: one bug tends to
// show in every later read.
const maxPerCheck = 5

// A Violation is a broken promise.
type Violation struct {
	Check  string `json:"check"` // as ../README.md names it
	Detail string `json:"detail"`
}

func (v Violation) String() string { return v.Check + ": " + v.Detail }

type checker struct {
	*history.History
	transactions []*transaction
	keys         map[int]*key

	violations []Violation
	counts     map[string]int
}

// All runs every check.
func All(h *history.History) []Violation {
	c := &checker{History: h, keys: map[int]*key{}, counts: map[string]int{}}
	for _, incident := range h.Incidents {
		c.report(incident.Check, "at %.3fs: %s", incident.At.Seconds(), incident.Detail)
	}
	c.checkAudits()
	c.checkChanges()
	c.checkListings()
	c.checkErrors()
	c.checkRestarts()
	c.checkLeases()
	c.checkExperiments()
	c.checkBounds()

	c.traceVersions()
	c.checkSnapshots()
	c.checkRealTime()
	c.checkUnique()
	c.checkLinearizable()
	c.checkCycles()
	return c.violations
}

func (c *checker) report(check, format string, args ...any) {
	c.counts[check]++
	if c.counts[check] <= maxPerCheck {
		c.violations = append(c.violations, Violation{check, fmt.Sprintf(format, args...)})
	}
}
