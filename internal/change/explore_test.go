//go:build !race

package change

import (
	"slices"
	"strings"
	"testing"
)

// A model is a small world whose every interleaving can be tried. It runs on one
// goroutine, so the race detector would only slow it down.
type model[S comparable] interface {
	// next calls visit for each thing that can happen in s.
	next(s S, visit func(event string, s S))
	// broken returns the promise that s breaks, or "".
	broken(s S) string
}

type exploration struct {
	states int
	events map[string]bool // that happened anywhere
	broken string          // the first promise found broken
	story  []string        // a shortest way to break it
}

// explore searches breadth first, until no state is new or a promise is broken.
func explore[S comparable](m model[S], first S) exploration {
	type visited struct {
		state  S
		parent int
		event  string
	}
	result := exploration{events: map[string]bool{}}
	queue, seen := []visited{{state: first}}, map[S]struct{}{first: {}}
	for i := 0; i < len(queue); i++ {
		result.states++
		if result.broken = m.broken(queue[i].state); result.broken != "" {
			for at := i; at > 0; at = queue[at].parent {
				result.story = append(result.story, queue[at].event)
			}
			slices.Reverse(result.story)
			break
		}
		m.next(queue[i].state, func(event string, s S) {
			result.events[event] = true
			if _, ok := seen[s]; !ok {
				seen[s] = struct{}{}
				queue = append(queue, visited{s, i, event})
			}
		})
	}
	return result
}

// expectSafe also wants the given events to have happened, since a model in
// which nothing happens is safe too.
func (e exploration) expectSafe(t *testing.T, events ...string) {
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

func (e exploration) expectBroken(t *testing.T, promise string) {
	t.Helper()
	if e.broken != promise {
		t.Fatalf("after %d states: broken is %q, want %q\n  %s", e.states, e.broken, promise, strings.Join(e.story, "\n  "))
	}
	t.Logf("%s, after %d events:\n  %s", e.broken, len(e.story), strings.Join(e.story, "\n  "))
}
