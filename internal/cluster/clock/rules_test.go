package clock

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/rawtime"
)

// A guard is a rule that a world can be told to break.
type guard string

const (
	none           guard = ""
	termEnd        guard = "answer only within the term"
	limitCheck     guard = "answer only below the timestamp limit"
	wholeInterval  guard = "hand out the whole inherited interval"
	coldWait       guard = "wait out old samples before a cold start"
	minTermCheck   guard = "refuse old answers after answering a new timekeeper"
	simulatedTerm        = 2 * time.Second
	simulatedNodes       = 3
)

// A world runs the shipped rules on clocks that drift by the whole bound, with
// messages that take up to seconds, and timekeepers that come and go. It stands
// in for the I/O of follow.go and term.go, and for the election.
type world struct {
	*rand.Rand
	broken guard
	real   time.Duration
	nodes  [simulatedNodes]simulatedNode

	term     uint64
	termOver time.Duration // in real time, the earliest at which the next may begin
	limit    base.Timestamp
	answers  []simulatedAnswer

	passed, highest base.Timestamp // the greatest Earliest and Latest so far
}

type simulatedNode struct {
	boot       rawtime.Instant
	fast       bool
	follower   follower
	timekeeper *timekeeper
	termEnd    rawtime.Instant
}

type simulatedAnswer struct {
	to   int
	sent rawtime.Instant
	reading
}

func (w *world) now(i int) rawtime.Instant {
	if w.nodes[i].fast {
		return w.nodes[i].boot.Add(w.real + w.real/(driftDivisor+1))
	}
	return w.nodes[i].boot.Add(w.real)
}

func (w *world) step() error {
	i := w.IntN(simulatedNodes)
	n := &w.nodes[i]
	switch action := w.IntN(100); {
	case action < 20:
		w.real += time.Duration(w.Int64N(int64(time.Second) >> w.IntN(12)))
	case action < 23:
		w.real += time.Duration(w.Int64N(int64(sampleLifetime)))
	case action < 50:
		w.probe(i, w.IntN(simulatedNodes))
	case action < 75 && len(w.answers) > 0:
		k := w.IntN(len(w.answers))
		a := w.answers[k]
		w.answers[k] = w.answers[len(w.answers)-1]
		w.answers = w.answers[:len(w.answers)-1]
		if a.sent >= w.nodes[a.to].boot {
			w.nodes[a.to].follower = w.nodes[a.to].follower.learn(a.reading, a.sent, w.now(a.to))
		}
	case action < 90 && n.timekeeper != nil && n.timekeeper.origin.term == w.term:
		n.termEnd, w.termOver = w.now(i).Add(simulatedTerm), w.real+atMost(simulatedTerm)
		if w.IntN(4) == 0 {
			w.limit = max(w.limit, n.timekeeper.nextLimit(w.now(i)))
			n.timekeeper.limit = w.limit
		}
	case action < 93: // a restart, which also orphans the answers on their way
		*n = simulatedNode{boot: w.now(i) + 1, fast: n.fast}
	case w.real >= w.termOver:
		if err := w.elect(i); err != nil {
			return err
		}
	}
	return w.check()
}

func (w *world) probe(from, to int) {
	n := w.nodes[to]
	if n.timekeeper == nil {
		return
	}
	k := *n.timekeeper
	switch w.broken {
	case termEnd:
		n.termEnd = w.now(to) + 1
	case limitCheck:
		k.limit = k.highestDerivable(w.now(to))
	case wholeInterval:
		k.origin.expires = 0
	}
	if r := k.read(w.now(to), n.termEnd); r.term != 0 {
		w.answers = append(w.answers, simulatedAnswer{from, w.now(from), r})
	}
}

func (w *world) elect(i int) error {
	w.term++
	var inherited *Interval
	allAnswered := true
	for j := range w.nodes {
		if j != i && w.IntN(4) == 0 {
			allAnswered = false
			continue
		}
		next, r := w.nodes[j].follower.answerNewTerm(w.term, w.now(j))
		if w.broken != minTermCheck {
			w.nodes[j].follower = next
		}
		if r.term != 0 {
			inherited = &r.Interval
			break
		}
	}
	if inherited == nil {
		if !allAnswered && w.broken != coldWait {
			w.real += atMost(sampleLifetime)
		}
		wildWallClock := base.Timestamp(w.Int64N(int64(w.limit) + int64(time.Second)))
		inherited = new(coldStart(w.limit, wildWallClock))
		if inherited.Earliest <= w.highest {
			return fmt.Errorf("cold start at %d, but %d was in use", inherited.Earliest, w.highest)
		}
	}
	w.nodes[i].timekeeper = new(newTimekeeper(w.term, *inherited, w.now(i)))
	return nil
}

// check tests every node's interval against the package's invariant.
func (w *world) check() error {
	for range 2 { // so that each node is also compared with those after it
		for i, n := range w.nodes {
			if !n.follower.sample.validAt(w.now(i)) {
				continue
			}
			now := n.follower.sample.at(w.now(i))
			if now.Latest < w.passed {
				return fmt.Errorf("node %d is %v behind a time that has passed", i, w.passed.Sub(now.Latest))
			}
			w.passed, w.highest = max(w.passed, now.Earliest), max(w.highest, now.Latest)
		}
	}
	return nil
}

// simulate returns the first violation in many random runs.
func simulate(broken guard) error {
	for seed := range uint64(500) {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), broken: broken}
		for i := range w.nodes {
			w.nodes[i] = simulatedNode{boot: rawtime.Instant(1 + w.Int64N(int64(time.Hour))), fast: w.IntN(2) == 0}
		}
		for step := range 3000 {
			if err := w.step(); err != nil {
				return fmt.Errorf("seed %d, step %d: %w", seed, step, err)
			}
		}
	}
	return nil
}

func TestTimeNeverRunsBackwards(t *testing.T) {
	if err := simulate(none); err != nil {
		t.Fatal(err)
	}
}

func TestEveryGuardIsNeeded(t *testing.T) {
	for _, g := range []guard{termEnd, limitCheck, wholeInterval, coldWait, minTermCheck} {
		if simulate(g) == nil {
			t.Errorf("no run needed the rule %q", g)
		}
	}
}

// A deposed timekeeper must not go on answering.
func TestTrapDeposedTimekeeperFallsSilent(t *testing.T) {
	began := rawtime.Instant(time.Hour)
	k := newTimekeeper(7, Interval{1000, 2000}, began)
	end := began.Add(time.Second)
	if r := k.read(began, end); r.term != 0 {
		t.Errorf("answered %v before a timestamp limit was stored", r)
	}
	k.limit = k.nextLimit(began)
	if r := k.read(end-1, end); r.term != 7 {
		t.Errorf("no answer within its term")
	}
	if r := k.read(end, end); r.term != 0 {
		t.Errorf("answered %v after its term", r)
	}
	if late := began.Add(limitHeadroom) + 1; k.read(late, late+1).term != 0 {
		t.Errorf("answered with a time that can pass the timestamp limit")
	}
}

func TestSlowProbeDoesNotWidenTheInterval(t *testing.T) {
	const start = rawtime.Instant(time.Hour)
	exact := func(at time.Duration) reading { return reading{Interval{base.Timestamp(at), base.Timestamp(at)}, 1} }
	f := follower{}.learn(exact(50*time.Microsecond), start, start.Add(100*time.Microsecond))
	f = f.learn(exact(150*time.Millisecond), start.Add(100*time.Millisecond), start.Add(200*time.Millisecond))
	if width := f.sample.Latest.Sub(f.sample.Earliest); width > 200*time.Microsecond {
		t.Errorf("the interval is %v wide", width)
	}
	if sent := start.Add(100 * time.Millisecond); f.sample.validAt(sent.Add(sampleLifetime)) {
		t.Error("the sample outlives its probe")
	}
}
