package main

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
)

// A reason says why a test gets the race detector.
type reason string

const (
	isListed  reason = "race:listed"
	isChanged reason = "race:changed"
	covers    reason = "race:covers"
	isDrawn   reason = "race:drawn"
	isAsked   reason = "race:all"
)

// These budgets are shares of the CPU time of all tests. Each tenth lengthens a run on 32 cores by two minutes.
const (
	changedBudget = 0.06 // for the changed tests that no list names
	totalBudget   = 0.32 // which drawn tests fill up
	drawnBudget   = 0.02 // is for drawn tests in any case, so that the rotation never stops
)

// chooseForRace returns the tests that get the race detector. A race is found only in code that runs, and most
// tests run the same code. So it takes the tests of listedFile, and those that together reach nearly every block of
// the server that any test does. Then it takes changed tests, and then others, as far as the budgets go.
// The same draw makes the same choice, so a second run cannot hide a failure.
func chooseForRace(tests []test, draw string) map[testName]reason {
	rank, whole := map[testName]string{}, 0.0
	for _, t := range tests {
		whole += t.used
		rank[t.testName] = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, draw, t.testName)))
	}
	tests = slices.SortedFunc(slices.Values(tests), func(a, b test) int { return cmp.Compare(rank[a.testName], rank[b.testName]) })

	chosen, spent := map[testName]reason{}, 0.0
	take := func(why reason, wanted func(test) bool, enough func() bool) {
		for _, t := range tests {
			// The last test may exceed the budget. Otherwise a costly test would never be drawn.
			if chosen[t.testName] == "" && wanted(t) && !enough() {
				chosen[t.testName] = why
				spent += t.used / whole
			}
		}
	}
	never := func() bool { return false }
	upTo := func(limit float64) func() bool { return func() bool { return spent >= limit } }
	take(isListed, func(t test) bool { return t.listed }, never)
	take(covers, func(t test) bool { return t.covers }, never)
	take(isChanged, func(t test) bool { return t.changed }, upTo(spent+changedBudget))
	take(isDrawn, func(test) bool { return true }, upTo(max(totalBudget, spent+drawnBudget)))
	return chosen
}
