package check

import (
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"ledgerline/internal/torture/history"
)

// searchLimit bounds the search for one key. Every write names the state that
// it replaces, so a search takes milliseconds.
const searchLimit = time.Minute

// A transition is an operation on a single key: it returns the key's next
// state, and whether it could have happened in this one.
type transition func(state history.Log) (history.Log, bool)

var register = porcupine.Model{
	Init: func() any { return history.Log("") },
	Step: func(state, input, _ any) (bool, any) {
		next, possible := input.(transition)(state.(history.Log))
		return possible, next
	},
}

// checkLinearizable requires that each key, taken alone, behaves as one copy in
// real time. It uses none of the database's timestamps.
func (c *checker) checkLinearizable() {
	for _, k := range c.sortedKeys() {
		if result := porcupine.CheckOperationsTimeout(register, k.operations(), searchLimit); result != porcupine.Ok {
			c.report("linearizable", "key %d: %s", k.id, result)
		}
	}
}

func (k *key) operations() []porcupine.Operation {
	var operations []porcupine.Operation
	add := func(span history.Span, t transition) {
		operations = append(operations, porcupine.Operation{Call: int64(span.Call), Return: int64(span.Return), Input: t})
	}
	for _, s := range k.sightings {
		if s.by.AsOf == 0 {
			add(s.Span, func(state history.Log) (history.Log, bool) {
				return state, s.present && state != "" || !s.present && state == s.log
			})
		}
	}
	for _, l := range k.lives {
		var log history.Log
		for _, w := range l.writes {
			before, after := log, log+history.Entry(w.step.Token)
			add(w.span(), func(state history.Log) (history.Log, bool) { return after, state == before })
			log = after
		}
		for _, w := range l.deletes {
			add(w.span(), func(state history.Log) (history.Log, bool) {
				if state == l.log {
					return "", true
				}
				return state, w.by.Outcome == history.Unknown
			})
		}
	}
	return operations
}

// span returns the time in which a write may take effect. One whose outcome is
// unknown may do so at any later time.
func (w *write) span() history.Span {
	if w.by.Outcome == history.Committed {
		return history.Span{Call: w.step.Call, Return: w.by.Return}
	}
	return history.Span{Call: w.step.Call, Return: math.MaxInt64}
}
