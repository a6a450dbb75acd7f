package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"ledgerline/internal/tools/torture/history"
)

// searchLimit bounds the search for one key. Every write names the state that it replaces, and
// reads that saw the same state are ordered, so a search takes milliseconds.
const searchLimit = time.Minute

const never = math.MaxInt64

// A view is what a read saw of a key.
type view struct {
	log     history.Log
	present bool // it saw only that there was a row
}

func (v view) fits(log history.Log) bool {
	return v.present && log != "" || !v.present && log == v.log
}

// A state is a key's log, and how many reads of each view have been linearized.
type state struct {
	log                    history.Log
	absent, present, exact int  // exact counts those of this log, which never returns
	over                   bool // every operation with a known outcome has been linearized
}

func (s *state) turns(v view) *int {
	switch {
	case v.present:
		return &s.present
	case v.log == "":
		return &s.absent
	}
	return &s.exact
}

func (s state) becomes(log history.Log) state {
	s.log, s.exact = log, 0
	return s
}

// A transition is an operation on a single key: it returns the key's next
// state, and whether it could have happened in this one.
type transition func(state) (state, bool)

var register = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(s, input, _ any) (bool, any) {
		next, possible := input.(transition)(s.(state))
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

func operation(span history.Span, t transition) porcupine.Operation {
	return porcupine.Operation{Call: int64(span.Call), Return: int64(span.Return), Input: t}
}

// operations returns the key's history for Porcupine, with rules that keep the search from
// trying every subset of the concurrent operations. None of them changes the result:
//   - Of two reads of one view, one that spans the other can go right beside it. Any others can trade places, so they are put in order.
//   - A log never returns, so it is not replaced before all its reads have been linearized.
//   - A delete whose outcome is unknown, and that did nothing, can as well come last.
func (k *key) operations() []porcupine.Operation {
	reads := k.reads()
	operations := k.changes(func(s state) bool { return s.log == "" || s.exact == len(reads[view{log: s.log}]) })
	for v, spans := range reads {
		for turn, span := range spans {
			operations = append(operations, operation(span, func(s state) (state, bool) {
				turns := s.turns(v)
				*turns++
				return s, v.fits(s.log) && *turns == turn+1
			}))
		}
	}
	return append(operations, operation(history.Span{Call: never - 1, Return: never}, func(s state) (state, bool) {
		s.over = true
		return s, true
	}))
}

func (k *key) reads() map[view][]history.Span {
	reads := map[view][]history.Span{}
	for _, s := range k.observations {
		if v := (view{s.log, s.present}); s.by.AsOf == 0 {
			if v.present {
				v.log = ""
			}
			reads[v] = append(reads[v], s.Span)
		}
	}
	for v, spans := range reads {
		reads[v] = innermost(spans)
	}
	return reads
}

// innermost returns the spans that contain no other, in the order of both their ends.
func innermost(spans []history.Span) (kept []history.Span) {
	slices.SortFunc(spans, func(a, b history.Span) int {
		return cmp.Or(cmp.Compare(a.Return, b.Return), cmp.Compare(b.Call, a.Call))
	})
	for _, span := range spans {
		if len(kept) == 0 || span.Call > kept[len(kept)-1].Call {
			kept = append(kept, span)
		}
	}
	return kept
}

func (k *key) changes(replaceable func(state) bool) (operations []porcupine.Operation) {
	for _, l := range k.lives {
		var log history.Log
		for _, w := range l.writes {
			before, after := log, log+history.Entry(w.step.Token)
			operations = append(operations, operation(w.span(), func(s state) (state, bool) {
				return s.becomes(after), s.log == before && replaceable(s)
			}))
			log = after
		}
		for _, w := range l.deletes {
			operations = append(operations, operation(w.span(), func(s state) (state, bool) {
				if s.log == l.log {
					return s.becomes(""), replaceable(s)
				}
				return s, w.by.Outcome == history.Unknown && s.over
			}))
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
	return history.Span{Call: w.step.Call, Return: never}
}
