// Package check judges a history against the promises of docs/GUARANTEES.md. It
// knows nothing of how the database works.
//
// Every check is sound: it reports only what no correct database could have
// answered. Where the record leaves something open, such as the outcome of a
// commit whose connection broke, the database gets the benefit of the doubt
// until some other answer settles it.
package check

import (
	"fmt"

	"ledgerline/internal/torture/history"
)

// mostOfAKind bounds the violations reported by one check: one bug tends to
// show in every later read.
const mostOfAKind = 5

// A Violation is a broken promise.
type Violation struct {
	Check  string `json:"check"` // as docs/GUARANTEES.md names it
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

	c.traceVersions()
	c.checkSnapshots()
	c.checkRealTime()
	c.checkUnique()
	c.checkLinearizable()
	c.checkCycles()
	return c.violations
}

func (c *checker) report(check, format string, args ...any) {
	if c.counts[check]++; c.counts[check] <= mostOfAKind {
		c.violations = append(c.violations, Violation{check, fmt.Sprintf(format, args...)})
	}
}
