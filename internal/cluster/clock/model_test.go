//go:build !race

package clock

import (
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/tools/modelcheck"
)

// Where rules_test.go samples long runs, this tries every order of events in a
// short one: two nodes whose clocks drift apart by the whole bound, one
// failover and one restart. An answer may be delayed, as by a pause, for ever.
const (
	// modelTick is just over a term, on either clock.
	modelTick  = simulatedTerm + time.Millisecond
	modelTerms = 2
)

type failoverModel struct {
	broken guard
	size
}

// A size bounds a run. A long one with many probes has too many states.
type size struct {
	ticks  time.Duration
	probes int
}

var long, medium, busy = size{5, 1}, size{4, 2}, size{2, 3}

type modelNode struct {
	follower   follower
	timekeeper timekeeper // zero unless it has been elected
	termEnd    rawtime.Instant
	answer     reading // on its way here
	sent       rawtime.Instant
}

type failoverWorld struct {
	nodes           [2]modelNode
	real, termOver  time.Duration
	term            uint64
	limit           base.Timestamp
	passed, highest base.Timestamp
	probes          int
	restarted       bool
	backwards       bool
}

func (w failoverWorld) now(i int) rawtime.Instant {
	return rawtime.Instant(time.Hour).Add(w.real + time.Duration(i)*w.real/(driftDivisor+1))
}

func (m failoverModel) Next(w failoverWorld, visit func(string, failoverWorld)) {
	step := func(event string, change func(*failoverWorld)) {
		next := w
		change(&next)
		visit(event, next.observed())
	}
	if w.real < m.ticks*modelTick {
		step("time passes", func(w *failoverWorld) { w.real += modelTick })
	}
	for i, n := range w.nodes {
		for j := range w.nodes {
			if r := m.answer(w, j); r.term != 0 && n.answer.term == 0 && w.probes < m.probes {
				step("a probe is answered", func(w *failoverWorld) { w.nodes[i].answer, w.nodes[i].sent, w.probes = r, w.now(i), w.probes+1 })
			}
		}
		if n.answer.term != 0 {
			step("an answer arrives", func(w *failoverWorld) {
				w.nodes[i].follower = n.follower.learn(n.answer, n.sent, w.now(i))
				w.nodes[i].answer, w.nodes[i].sent = reading{}, 0
			})
		}
		if w.term > 0 && n.timekeeper.origin.term == w.term {
			step("a term is extended", func(w *failoverWorld) { w.extend(i) })
			step("the timestamp limit is raised", func(w *failoverWorld) { w.raiseLimit(i) })
		}
		if !w.restarted {
			step("a node restarts", func(w *failoverWorld) { w.nodes[i], w.restarted = modelNode{}, true })
		}
		if w.real >= w.termOver && w.term < modelTerms {
			step("a node is elected, and hears from the other", func(w *failoverWorld) { m.elect(w, i, []int{i, 1 - i}) })
			step("a node is elected, and hears nothing", func(w *failoverWorld) { m.elect(w, i, []int{i}) })
		}
	}
}

func (m failoverModel) answer(w failoverWorld, i int) reading {
	k, end := w.nodes[i].timekeeper, w.nodes[i].termEnd
	switch m.broken {
	case termEnd:
		end = w.now(i) + 1
	case limitCheck:
		k.limit = k.highestDerivable(w.now(i))
	case wholeInterval:
		k.origin.expires = 0
	}
	return k.read(w.now(i), end)
}

func (w *failoverWorld) extend(i int) {
	w.nodes[i].termEnd, w.termOver = w.now(i).Add(simulatedTerm), w.real+modelTick
}

func (w *failoverWorld) raiseLimit(i int) {
	w.limit = max(w.limit, w.nodes[i].timekeeper.nextLimit(w.now(i)))
	w.nodes[i].timekeeper.limit = w.limit
}

func (m failoverModel) elect(w *failoverWorld, i int, heard []int) {
	w.term++
	var inherited reading
	for _, j := range heard {
		next, r := w.nodes[j].follower.answerNewTerm(w.term, w.now(j))
		if m.broken != minTermCheck {
			w.nodes[j].follower = next
		}
		inherited = r
		if r.term != 0 {
			break
		}
	}
	if inherited.term == 0 {
		if len(heard) < len(w.nodes) && m.broken != coldWait {
			w.real += atMost(sampleLifetime)
		}
		inherited.Interval = coldStart(w.limit, 0)
		w.backwards = w.backwards || inherited.Earliest <= w.highest
	}
	w.nodes[i].timekeeper = newTimekeeper(w.term, inherited.Interval, w.now(i))
	w.extend(i)
	w.raiseLimit(i)
}

// observed has every node read its clock, twice so that each follows the other.
func (w failoverWorld) observed() failoverWorld {
	for _, i := range []int{0, 1, 0} {
		if f := w.nodes[i].follower.sample; f.validAt(w.now(i)) {
			now := f.at(w.now(i))
			w.backwards = w.backwards || now.Latest < w.passed
			w.passed, w.highest = max(w.passed, now.Earliest), max(w.highest, now.Latest)
		}
	}
	return w
}

const ranBackwards = "time runs backwards"

func (failoverModel) Broken(w failoverWorld) string {
	if w.backwards {
		return ranBackwards
	}
	return ""
}

func TestEveryInterleavingOfAFailoverKeepsTime(t *testing.T) {
	for _, s := range []size{long, medium, busy} {
		modelcheck.All(failoverModel{none, s}, failoverWorld{}).ExpectSafe(t, "an answer arrives", "a node restarts", "a node is elected, and hears nothing")
	}
}

func TestEachGuardOfAFailoverIsNeeded(t *testing.T) {
	for g, s := range map[guard]size{termEnd: medium, coldWait: medium, minTermCheck: medium, limitCheck: long, wholeInterval: busy} {
		t.Run(string(g), func(t *testing.T) { modelcheck.All(failoverModel{g, s}, failoverWorld{}).ExpectBroken(t, ranBackwards) })
	}
}
