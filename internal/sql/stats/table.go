// Package stats gives the planner statistics of tables: how many rows they have, and how
// their values are distributed.
//
// What a node keeps of a table is a random sample of its rows. Distinct counts, common values
// and histograms are derived from the sample when they are first asked for. So an index has
// statistics before it exists, whatever its expressions and its predicate, and the planner can
// try several conditions on the same rows to see how they are correlated.
//
// Invariants:
//
//   - Statistics are only advice. No result depends on them, and a statement never fails for their lack.
//   - They live in a bounded cache in each node's memory. Nothing is stored, and no schema version changes.
//   - Only the tables for which the node's planner has had a choice to make are sampled, and those
//     on which an index is being built.
package stats

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Table is a sample of a table's rows. It is immutable, but for what it derives.
type Table struct {
	Rows   float64 // in the whole table
	Sample []Row

	columns []atomic.Pointer[Distribution] // by slot

	mu          sync.Mutex
	expressions []*Distribution // of what is not a column; the oldest make room
}

// A Row of a sample stands for a Share of the table. The shares add up to 1.
type Row struct {
	Values []datum.Datum
	Share  float64
}

// NewTable returns the statistics of a table with so many rows. The shares of the sample need only be in proportion.
func NewTable(rows float64, sample []Row) *Table {
	t, total := &Table{Rows: rows, Sample: sample}, 0.0
	for _, row := range sample {
		total += row.Share
	}
	for i := range sample {
		sample[i].Share /= total
	}
	if len(sample) > 0 {
		t.columns = make([]atomic.Pointer[Distribution], len(sample[0].Values))
	}
	return t
}

// Resolution is the share of the table that one row of the sample stands for.
func (t *Table) Resolution() float64 { return 1 / float64(len(t.Sample)) }

// maxExpressions bounds the distributions that a table keeps beside those of its columns.
const maxExpressions = 8

// Distribution returns that of an immutable expression over the table's rows. It returns nil if
// the expression fails on the sample, or is costly.
func (t *Table) Distribution(e *expr.Expr) *Distribution {
	if e.Op == expr.Column {
		d := t.columns[e.Index].Load()
		if d == nil {
			d = t.distribute(e)
			t.columns[e.Index].Store(d)
		}
		return d
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.expressions, func(d *Distribution) bool { return d.of.Equal(e) })
	if i < 0 {
		t.expressions = append(slices.Delete(t.expressions, 0, max(0, len(t.expressions)+1-maxExpressions)), t.distribute(e))
		i = len(t.expressions) - 1
	}
	if t.expressions[i].Distinct == 0 {
		return nil
	}
	return t.expressions[i]
}

// A Distribution is a histogram with a bucket for each value in the sample.
type Distribution struct {
	Distinct float64 // values in the whole table, without NULL; at least 1
	Nulls    float64 // the share of the rows
	// Skewed says that the sample has a value that is clearly more common than the average.
	// Otherwise Equal is about the same for all values.
	Skewed bool
	// Common has the few values that are far more common than the average, the commonest first.
	Common []CommonValue

	of      *expr.Expr
	buckets []bucket // in the order of their values
	rare    float64  // the share of one value that is not common
}

// A CommonValue is in a Share of the rows.
type CommonValue struct {
	Value datum.Datum
	Share float64
}

type bucket struct {
	value        datum.Datum
	below, share float64 // of the rows with smaller values, and with this one
	count        int     // in the sample
}

// commonCount is how often a value must be in the sample for its share there to be believed.
const commonCount = 3

// Evaluate calls visit with the value of e for each row of the sample. It gives up, and
// reports false, if e fails or takes more than a few milliseconds in all.
func (t *Table) Evaluate(e *expr.Expr, visit func(row int, value datum.Datum)) bool {
	const maxWork, maxBytes = 8 << 20, 1 << 20
	env, bytes := new(expr.Env), 0
	env.LimitWork(maxWork)
	if _, err := e.Eval(nil, t.Sample[0].Values); err != nil { // a nil Env also bounds the memory
		return false
	}
	for i := range t.Sample {
		value, err := e.Eval(env, t.Sample[i].Values)
		bytes += len(value.Text())
		if err != nil || bytes > maxBytes && e.Op != expr.Column {
			return false
		}
		env.ReleaseTo(0)
		visit(i, value)
	}
	return true
}

func (t *Table) distribute(e *expr.Expr) *Distribution {
	d := &Distribution{of: e}
	all := make([]bucket, 0, len(t.Sample))
	if !t.Evaluate(e, func(row int, value datum.Datum) {
		if value.IsNull() {
			d.Nulls += t.Sample[row].Share
		} else {
			all = append(all, bucket{value: value, share: t.Sample[row].Share, count: 1})
		}
	}) {
		return &Distribution{of: e}
	}
	slices.SortFunc(all, func(a, b bucket) int { return datum.Compare(a.value, b.value) })
	below := 0.0
	for _, b := range all {
		if last := len(d.buckets) - 1; last >= 0 && datum.Compare(d.buckets[last].value, b.value) == 0 {
			d.buckets[last].share, d.buckets[last].count = d.buckets[last].share+b.share, d.buckets[last].count+1
		} else {
			d.buckets = append(d.buckets, bucket{b.value, below, b.share, 1})
		}
		below += b.share
	}
	d.estimateDistinct(float64(len(all)), t)
	return d
}

// distinctOf estimates the distinct values among so many rows, from a sample that has some values, of which
// some occur only once. It is the estimator of Haas and Stokes, which PostgreSQL uses too.
func distinctOf(sampled, values, once, rows float64) float64 {
	rows = max(rows, sampled, 1)
	return max(1, min(rows, sampled*values/max(sampled-once+once*sampled/rows, 1e-9)))
}

func (d *Distribution) estimateDistinct(sampled float64, t *Table) {
	once, common, commonShare := 0.0, 0.0, 0.0
	for _, b := range d.buckets {
		if b.count == 1 {
			once++
		}
		if b.count >= commonCount {
			common, commonShare = common+1, commonShare+b.share
		}
	}
	d.Distinct = distinctOf(sampled, float64(len(d.buckets)), once, t.Rows*(1-d.Nulls))
	// A value that the sample lacks altogether is rarer than one row of it.
	d.rare = max(1-d.Nulls-commonShare, t.Resolution()/4) / max(d.Distinct-common, 1)
	d.Skewed = common > 0
	const farMore, maxCommon = 4, 64
	for _, b := range d.buckets {
		if b.count > commonCount && b.share > farMore*d.Average() {
			d.Common = append(d.Common, CommonValue{b.value, b.share})
		}
	}
	slices.SortStableFunc(d.Common, func(a, b CommonValue) int { return cmp.Compare(b.Share, a.Share) })
	d.Common = d.Common[:min(len(d.Common), maxCommon)]
}

// find returns the position of the first bucket that is not below a value, and whether it has that value.
func (d *Distribution) find(value datum.Datum) (int, bool) {
	i := sort.Search(len(d.buckets), func(i int) bool { return datum.Compare(d.buckets[i].value, value) >= 0 })
	return i, i < len(d.buckets) && datum.Compare(d.buckets[i].value, value) == 0
}

// Equal returns the share of the rows that have a value.
func (d *Distribution) Equal(value datum.Datum) float64 {
	if i, found := d.find(value); found && d.buckets[i].count >= commonCount {
		return d.buckets[i].share
	}
	return d.rare
}

// Average returns the share of the rows that have a value which is not known yet.
func (d *Distribution) Average() float64 { return max(1-d.Nulls, d.rare) / d.Distinct }

// Below returns the share of the rows whose values are less than the given one, or also equal to it.
// A value that is not common stands for the rows between it and the one before. Those are taken to be
// spread evenly, which gives a range its size even if no row of the sample lies in it.
func (d *Distribution) Below(value datum.Datum, orEqual bool) float64 {
	i, found := d.find(value)
	if i == len(d.buckets) {
		return 1 - d.Nulls
	}
	switch b := d.buckets[i]; {
	case found && orEqual:
		return b.below + b.share
	case found:
		return b.below + max(b.share-d.Equal(value), 0)
	case i == 0 || b.count >= commonCount:
		return b.below
	default:
		return b.below + b.share*position(d.of.Type, d.buckets[i-1].value, value, b.value)
	}
}

// Between returns the share of the rows in a range, given Below for its ends. It is never nothing: the sample
// is small and may be old. Above all, the newest values of a rising key are never in it.
func (d *Distribution) Between(low, high float64) float64 {
	if len(d.buckets) > 0 && low >= 1-d.Nulls {
		return max(d.rare, d.buckets[len(d.buckets)-1].share/float64(2*d.buckets[len(d.buckets)-1].count))
	}
	return max(high-low, d.rare)
}

// position returns how far a value lies between two others, from 0 to 1.
func position(t datum.Type, low, value, high datum.Datum) float64 {
	number := func(d datum.Datum) float64 { return float64(d.Int()) }
	switch {
	case t.Is(datum.Float4), t.Is(datum.Float8):
		number = datum.Datum.Float
	case t.IsInteger(), t.Is(datum.Date), t.Is(datum.Time), t.Is(datum.Timestamp), t.Is(datum.TimestampTZ):
	default:
		return 0.5
	}
	if fraction := (number(value) - number(low)) / (number(high) - number(low)); fraction >= 0 && fraction <= 1 {
		return fraction
	}
	return 0.5
}
