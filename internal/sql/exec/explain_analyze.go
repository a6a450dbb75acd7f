package exec

import (
	"time"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// An actual is what EXPLAIN ANALYZE has measured of a node, summed over its runs. Its times include those of its inputs.
type actual struct {
	rows, runs     int64
	startup, total time.Duration // until the first row, and until the last
}

func (a *actual) rowsEach() int64 { return (a.rows + a.runs/2) / a.runs }

// msEach returns the mean of the runs, as PostgreSQL does.
func (a *actual) msEach(d time.Duration) float64 { return milliseconds(d) / float64(a.runs) }

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// openMeasured is open under EXPLAIN ANALYZE.
func (x *Execution) openMeasured(node plan.Node, want demand) (operator, error) {
	opened := time.Now()
	op, err := x.operatorFor(node, want)
	if err != nil {
		return op, err
	}
	a := x.shared.counts[node]
	if a == nil {
		a = new(actual)
		x.shared.counts[node] = a
	}
	opening, first := time.Since(opened), true
	a.runs, a.startup, a.total = a.runs+1, a.startup+opening, a.total+opening
	return operatorFunc(func() ([]datum.Datum, error) {
		before := time.Since(opened)
		row, err := op.next()
		took := time.Since(opened) - before
		a.total += took
		if first {
			a.startup, first = a.startup+took, false
		}
		if row != nil {
			a.rows++
		}
		return row, err
	}), nil
}
