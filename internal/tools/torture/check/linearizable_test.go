package check

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"ledgerline/internal/tools/torture/history"
)

// drawKey returns a key that is inserted, updated and deleted twice over, one step each
// second. Each read saw it as it was at some moment, or up to stale seconds before that. No
// operation begins or ends further than width from its moment.
func drawKey(random *rand.Rand, reads, width, stale int) *key {
	around := func(second int) history.Span {
		return span(float64(second-random.IntN(width+1)), float64(second+random.IntN(width+1)))
	}
	k, logs := &key{lives: map[int64]*life{}}, []history.Log{""}
	next := func(log history.Log) *write {
		at, token := around(len(logs)), int64(len(logs))
		logs = append(logs, log)
		by := &transaction{Transaction: &history.Transaction{Span: at, Outcome: history.Committed}}
		return &write{by: by, step: &history.Step{Span: at, Token: token}}
	}
	for id := range int64(2) {
		l := new(life)
		for range 2 {
			l.log += history.Entry(int64(len(logs)))
			l.writes = append(l.writes, next(l.log))
		}
		l.deletes, k.lives[id] = []*write{next("")}, l
		if random.IntN(3) == 0 {
			l.deletes[0].by.Outcome = history.Unknown
		}
		if random.IntN(3) == 0 {
			lost := &transaction{Transaction: &history.Transaction{Outcome: history.Unknown}}
			l.deletes = append(l.deletes, &write{by: lost, step: &history.Step{Span: around(len(logs) - 1)}})
		}
	}
	for range reads {
		second := random.IntN(len(logs))
		s := observation{Span: around(second + random.IntN(stale+1)), by: &transaction{Transaction: new(history.Transaction)}, log: logs[second]}
		s.present = s.log != "" && random.IntN(3) == 0
		k.observations = append(k.observations, s)
	}
	return k
}

// inAnyOrder is key.operations without its pruning rules.
func inAnyOrder(k *key) (operations []porcupine.Operation) {
	for _, change := range k.changes(func(state) bool { return true }) {
		step := change.Input.(transition)
		change.Input = transition(func(s state) (state, bool) { return step(state{log: s.log, over: true}) })
		operations = append(operations, change)
	}
	for _, seen := range k.observations {
		operations = append(operations, operation(seen.Span, func(s state) (state, bool) { return s, view{seen.log, seen.present}.fits(s.log) }))
	}
	return operations
}

func TestTheRulesOfTheSearchChangeNoResult(t *testing.T) {
	random, results := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for round := range 2000 {
		k := drawKey(random, 8, 2, 3)
		want := porcupine.CheckOperations(register, inAnyOrder(k))
		results[want]++
		if porcupine.CheckOperations(register, k.operations()) != want {
			t.Fatalf("history %d: the result should be %t", round, want)
		}
	}
	if min(results[true], results[false]) < 200 {
		t.Errorf("the results are too much alike: %v", results)
	}
}

// To refuse a history, the search must try every order that there is.
func TestAStaleReadIsFoundAmongManyConcurrentReads(t *testing.T) {
	k := drawKey(rand.New(rand.NewPCG(1, 1)), 0, 0, 0)
	by := &transaction{Transaction: new(history.Transaction)}
	for i := range time.Duration(100) {
		k.observations = append(k.observations, observation{Span: history.Span{Call: i, Return: time.Minute + i}, by: by})
	}
	k.observations = append(k.observations, observation{Span: span(90, 91), by: by, log: k.lives[0].log})
	if result := porcupine.CheckOperationsTimeout(register, k.operations(), searchLimit); result != porcupine.Illegal {
		t.Errorf("the result is %s", result)
	}
}
