package exec

import (
	"errors"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
)

// This file has the two operators that give up a plan while it runs, and go on with another. Both plans
// read the same snapshot, so the second yields the rows that the first has yielded already, and those are skipped.

// maxHedgedRows bounds the rows that such an operator remembers. Beyond them it stays with its first plan.
const maxHedgedRows = 4096

// A yieldedRows counts the rows that a plan has yielded, by some encoding of them.
type yieldedRows struct {
	x      *Execution
	encode func(dst []byte, row []datum.Datum) []byte
	counts map[string]int
	rows   int
	bytes  int // charged to the execution
	key    []byte
}

// full reports whether rows have gone unrecorded, or the next would.
func (y *yieldedRows) full() bool { return y.rows >= maxHedgedRows }

func (y *yieldedRows) add(row []datum.Datum) {
	if y.full() {
		return
	}
	y.key = y.encode(y.key[:0], row)
	size := len(y.key) + mapEntryBytes
	if y.bytes+size > y.x.spillThreshold() || !y.x.Env.Memory.TryGrow(size) {
		y.rows = maxHedgedRows
		return
	}
	if y.counts == nil {
		y.counts = map[string]int{}
	}
	y.counts[string(y.key)]++
	y.rows, y.bytes = y.rows+1, y.bytes+size
}

// resume opens the second plan, without the rows that have been yielded.
func (y *yieldedRows) resume(node plan.Node, want demand) (operator, error) {
	rows, err := y.x.open(node, want)
	return filterRows(rows, func(row []datum.Datum) (bool, error) {
		y.key = y.encode(y.key[:0], row)
		if y.counts[string(y.key)] == 0 {
			return true, nil
		}
		y.counts[string(y.key)]--
		return false, nil
	}), err
}

// A hedgedScanner is the operator of a plan.Scan that has a fallback.
type hedgedScanner struct {
	*scanner
	want     demand
	yielded  yieldedRows // by primary key
	fallback operator
}

func (s *scanner) hedged(node *plan.Scan, want demand) *hedgedScanner {
	return &hedgedScanner{scanner: s, want: want, yielded: yieldedRows{x: s.x, encode: func(key []byte, row []datum.Datum) []byte {
		for _, part := range node.Table.Primary().Keys {
			key = datum.AppendKey(key, row[part.Expr.Index], datum.Order{})
		}
		return key
	}}}
}

func (h *hedgedScanner) next() ([]datum.Datum, error) {
	if h.fallback != nil {
		return h.fallback.next()
	}
	if h.yielded.full() {
		return h.scanner.next()
	}
	h.x.Statement.LimitWork(h.x.work() + max(h.node.Budget-h.spent, 1))
	row, err := h.scanner.next()
	h.x.Statement.LimitWork(0)
	if errors.Is(err, table.ErrOverWorked) {
		return h.fallBack()
	}
	if row != nil {
		h.yielded.add(row)
	}
	return row, err
}

func (h *hedgedScanner) fallBack() (_ []datum.Datum, err error) {
	h.close()
	if h.tally == nil {
		h.startTally(h.spent)
	}
	h.tally.spent += h.node.Fallback.Estimated().Cost // taking this path has meant taking both
	if h.fallback, err = h.yielded.resume(h.node.Fallback, h.want); err != nil {
		return nil, err
	}
	return h.fallback.next()
}

// A hedgedJoin is the operator of a plan.Hedge. Its first plan has a run of its own, through which that plan's joins find it.
type hedgedJoin struct {
	node     *plan.Hedge
	want     demand
	first    *run
	yielded  yieldedRows // by all their values
	foreseen float64     // the cost of the common keys that the first plan has met
	fallback operator
}

// errCommonKeys passes from a join to its hedgedJoin, and no further.
var errCommonKeys = errors.New("exec: the keys of a lookup join are too common")

func (x *Execution) hedge(node *plan.Hedge, want demand) (operator, error) {
	h := &hedgedJoin{node: node, want: want, first: x.newRun(), yielded: yieldedRows{x: x, encode: func(key []byte, row []datum.Datum) []byte {
		return datum.AppendValues(key, row[:node.Width])
	}}}
	err := h.first.start(x, node.Input, want)
	h.first.x.hedged = h
	return h, err
}

// foresee is told what the common keys of a batch will cost, before they are looked up. h may be nil.
func (h *hedgedJoin) foresee(cost float64) error {
	if h == nil || h.yielded.full() || h.yielded.rows > 0 && !h.node.Repeatable {
		return nil
	}
	h.foreseen += cost
	if h.foreseen > h.node.Threshold {
		return errCommonKeys
	}
	return nil
}

func (h *hedgedJoin) next() ([]datum.Datum, error) {
	if h.fallback != nil {
		return h.fallback.next()
	}
	row, err := h.first.next()
	if errors.Is(err, errCommonKeys) {
		h.first.close()
		if h.fallback, err = h.yielded.resume(h.node.Fallback, h.want); err != nil {
			return nil, err
		}
		return h.fallback.next()
	}
	if row != nil && err == nil {
		h.yielded.add(row)
	}
	return row, err
}
