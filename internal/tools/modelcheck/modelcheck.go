// Package modelcheck is an explicit-state model checker for tests: it explores every
// interleaving of a small model of a protocol, and checks the invariants in each state. The
// search runs on one goroutine, so the race detector would only slow it down, and model tests
// are excluded from race builds.
package modelcheck

import (
	"slices"
	"strings"
	"testing"
)

// A Model is a state machine whose states are comparable values.
type Model[S comparable] interface {
	// Next calls visit for each transition out of s.
	Next(s S, visit func(event string, s S))
	// Broken returns the invariant that s violates, or "".
	Broken(s S) string
}

// A Result is what a search found.
type Result struct {
	states int
	events map[string]bool // those that occurred on any path
	broken string          // the first invariant found violated
	trace  []string        // a shortest sequence of events that violates it
}

// All searches breadth first, until no state is new or an invariant is violated.
func All[S comparable](m Model[S], first S) Result {
	type visited struct {
		state  S
		parent int
		event  string
	}
	result := Result{events: map[string]bool{}}
	queue, seen := []visited{{state: first}}, map[S]struct{}{first: {}}
	for i := 0; i < len(queue); i++ {
		result.states++
		result.broken = m.Broken(queue[i].state)
		if result.broken != "" {
			for at := i; at > 0; at = queue[at].parent {
				result.trace = append(result.trace, queue[at].event)
			}
			slices.Reverse(result.trace)
			break
		}
		m.Next(queue[i].state, func(event string, s S) {
			result.events[event] = true
			if _, ok := seen[s]; !ok {
				seen[s] = struct{}{}
				queue = append(queue, visited{s, i, event})
			}
		})
	}
	return result
}

// ExpectSafe fails the test if an invariant was violated. It also requires that the given
// events occurred, because a model in which nothing happens is trivially safe.
func (e Result) ExpectSafe(t *testing.T, events ...string) {
	t.Helper()
	if e.broken != "" {
		t.Fatalf("%s, after:\n  %s", e.broken, strings.Join(e.trace, "\n  "))
	}
	for _, event := range events {
		if !e.events[event] {
			t.Errorf("never reached: %s", event)
		}
	}
	t.Logf("%d states", e.states)
}

// ExpectBroken requires a counter-example to the named invariant, and logs it.
func (e Result) ExpectBroken(t *testing.T, promise string) {
	t.Helper()
	if e.broken != promise {
		t.Fatalf("after %d states: broken is %q, want %q\n  %s", e.states, e.broken, promise, strings.Join(e.trace, "\n  "))
	}
	t.Logf("%s, after %d events:\n  %s", e.broken, len(e.trace), strings.Join(e.trace, "\n  "))
}
