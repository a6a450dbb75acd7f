//go:build !race

package clock

import (
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/tools/modelcheck"
	"ledgerline/internal/tools/tier"
)

// This tries every order of events in a quorum of three, with a spare node, two restarts and a change of epoch. One
// node keeps trying to pass the time 1, and another keeps reading. There is no clock: every node's may say 0 for ever.
// A message may be delayed without end, and so may a node's news of the epoch.
const (
	modelLimit    base.Timestamp = 1
	modelRestarts                = 2
	staleTime                    = "a statement's time is below one that had passed when it began"
)

type quorumModel struct{ without string }

func (m quorumModel) keeps(rule string) bool { return m.without != rule }

type modelEpoch struct {
	number  uint64
	size    int // of members
	members [3]member
	start   base.Timestamp
}

type modelRound struct {
	epoch uint8 // an index of epochs
	asked [3]bool
	tally tally
	began bool
	// owed is what had passed when the last of its callers came.
	owed base.Timestamp
}

type quorumWorld struct {
	registers [4]register
	epochs    [2]modelEpoch
	rounds    [2]modelRound // the reader's and the writer's, so a round raises to its index
	sealed    [3]bool
	bounds    [3]base.Timestamp
	restarts  int
	passed    base.Timestamp
	stale     bool
}

func newQuorumWorld(size int) (w quorumWorld) {
	for i := range w.registers {
		w.registers[i] = register{process: 1}
	}
	w.epochs[0] = modelEpoch{number: 1, size: size, members: [3]member{{0, 1}, {1, 1}, {2, 1}}}
	return w
}

func (m quorumModel) Next(w quorumWorld, visit func(string, quorumWorld)) {
	step := func(event string, change func(*quorumWorld)) {
		next := w
		change(&next)
		visit(event, next)
	}
	for i := range w.rounds {
		m.stepRound(w, i, step)
	}
	for node := range 3 {
		if w.restarts < modelRestarts {
			step("a member restarts", func(w *quorumWorld) {
				w.restarts++
				w.registers[node] = register{process: w.registers[node].process + 1}
				if m.keeps("limit") {
					w.registers[node].inherited = modelLimit
				}
			})
		}
	}
	if w.epochs[1].number == 0 {
		m.stepSuccession(w, step)
	}
}

func (m quorumModel) stepRound(w quorumWorld, i int, step func(string, func(*quorumWorld))) {
	r, e := w.rounds[i], w.epochs[w.rounds[i].epoch]
	if !r.began {
		step("a round begins", func(w *quorumWorld) { w.rounds[i].began, w.rounds[i].owed = true, w.passed })
		if w.epochs[1].number != 0 {
			step("a node learns of the epoch", func(w *quorumWorld) { w.rounds[i].epoch = 1 })
		}
		return
	}
	step("a round fails", func(w *quorumWorld) { w.rounds[i] = modelRound{epoch: r.epoch} })
	if !m.keeps("fresh round") { // for a statement, or for a relay's caller
		step("a caller joins a round that has begun", func(w *quorumWorld) { w.rounds[i].owed = w.passed })
	}
	if r.tally.answers >= majorityOf(e.size) || r.tally.answers > 0 && !m.keeps("majority") {
		step("a round ends", func(w *quorumWorld) {
			latest, passed := r.tally.high, r.tally.low
			if !m.keeps("highest") {
				latest = passed
			} else if !m.keeps("lowest") {
				passed = latest
			}
			w.stale, w.passed, w.rounds[i] = latest < r.owed, max(w.passed, passed), modelRound{epoch: r.epoch}
		})
		return
	}
	for j, to := range e.members[:e.size] {
		if r.asked[j] {
			continue
		}
		step("a member is asked", func(w *quorumWorld) {
			register := &w.registers[to.node]
			if !m.keeps("restart") {
				to.process = register.process
			}
			if value, ok := register.raise(e.number, to.process, max(base.Timestamp(i), e.start)); ok {
				w.rounds[i].asked[j] = true
				w.rounds[i].tally.add(value)
			}
		})
	}
}

func (m quorumModel) stepSuccession(w quorumWorld, step func(string, func(*quorumWorld))) {
	old := w.epochs[0]
	var bounds []base.Timestamp
	for j, to := range old.members[:old.size] {
		if w.sealed[j] {
			bounds = append(bounds, w.bounds[j])
			continue
		}
		step("a member is sealed", func(w *quorumWorld) {
			register := w.registers[to.node]
			w.sealed[j], w.bounds[j] = true, register.seal(old.number, to.process)
			if m.keeps("seal") {
				w.registers[to.node] = register
			}
		})
	}
	start, ok := nextStart(old.start, sealsNeeded(old.number, old.size), bounds)
	if !m.keeps("sealed majority") {
		start, ok = nextStart(old.start, 1, bounds)
	} else if !m.keeps("carry") {
		start = old.start
	}
	for _, nodes := range [][3]base.NodeID{{0, 1, 2}, {3, 1, 2}} {
		if ok {
			step("an epoch begins", func(w *quorumWorld) {
				w.epochs[1], w.sealed, w.bounds = modelEpoch{number: old.number + 1, size: 3, start: start}, [3]bool{}, [3]base.Timestamp{}
				for j, node := range nodes {
					w.epochs[1].members[j] = member{node, w.registers[node].process}
				}
			})
		}
	}
}

func (quorumModel) Broken(w quorumWorld) string {
	if w.stale {
		return staleTime
	}
	return ""
}

func TestTheQuorumInEveryOrder(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	modelcheck.All(quorumModel{}, newQuorumWorld(3)).ExpectSafe(t, "a round ends", "a member restarts", "an epoch begins", "a node learns of the epoch")
}

func TestAQuorumOfTwoGrowsInEveryOrder(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	modelcheck.All(quorumModel{}, newQuorumWorld(2)).ExpectSafe(t, "a round ends", "a member restarts", "an epoch begins", "a node learns of the epoch")
}

func TestTheQuorumNeedsEachRule(t *testing.T) {
	tier.Long(t)
	for _, rule := range []string{"fresh round", "majority", "highest", "lowest", "restart", "seal", "sealed majority", "carry", "limit"} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			modelcheck.All(quorumModel{rule}, newQuorumWorld(3)).ExpectBroken(t, staleTime)
		})
	}
}
