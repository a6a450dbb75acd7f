// Package explore tries every interleaving of a small model of a protocol. It
// is for tests. They run on one goroutine, so the race detector would only slow
// them down, and they are left out of its builds.
package explore

import (
	"slices"
	"strings"
	"testing"
)

// A Model is a small world whose states are values.
type Model[S comparable] interface {
	// Next calls visit for each thing that can happen in s.
	Next(s S, visit func(event string, s S))
	// Broken returns the promise that s breaks, or "".
	Broken(s S) string
}

// A Result is what a search found.
type Result struct {
	states int
	events map[string]bool // that happened anywhere
	broken string          // the first promise found broken
	story  []string        // a shortest way to break it
}

// All searches breadth first, until no state is new or a promise is broken.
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
		if result.broken = m.Broken(queue[i].state); result.broken != "" {
			for at := i; at > 0; at = queue[at].parent {
				result.story = append(result.story, queue[at].event)
			}
			slices.Reverse(result.story)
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

// ExpectSafe also wants the given events to have happened, since a model in
// which nothing happens is safe too.
func (e Result) ExpectSafe(t *testing.T, events ...string) {
	t.Helper()
	if e.broken != "" {
		t.Fatalf("%s, after:\n  %s", e.broken, strings.Join(e.story, "\n  "))
	}
	for _, event := range events {
		if !e.events[event] {
			t.Errorf("never reached: %s", event)
		}
	}
	t.Logf("%d states", e.states)
}

// ExpectBroken wants a counter-example to the promise, and logs it.
func (e Result) ExpectBroken(t *testing.T, promise string) {
	t.Helper()
	if e.broken != promise {
		t.Fatalf("after %d states: broken is %q, want %q\n  %s", e.states, e.broken, promise, strings.Join(e.story, "\n  "))
	}
	t.Logf("%s, after %d events:\n  %s", e.broken, len(e.story), strings.Join(e.story, "\n  "))
}
