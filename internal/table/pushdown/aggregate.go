package pushdown

import (
	"bytes"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A grouping is a GROUP BY with its aggregates.
type grouping struct {
	keys       []*expr.Expr
	aggregates []expr.Aggregate
}

func (g *grouping) Wire(c *wire.Codec) {
	wire.Slice(c, &g.keys, wire.Optional[expr.Expr])
	wire.Messages(c, &g.aggregates)
}

// Aggregate returns a pushdown that filters an index's entries, and yields what a Grouper makes of
// those that pass. columns are the ones that the keys and the aggregates read.
func Aggregate(table *codec.Table, index *codec.Index, filter *expr.Expr, columns []int, keys []*expr.Expr, aggregates []expr.Aggregate) []byte {
	reader := index.Reader(append(filter.Columns(), columns...))
	return wire.Marshal(&scanPushdown{width: len(table.Columns), reader: reader, filter: filter, grouping: &grouping{keys, aggregates}})
}

// A Grouper aggregates rows by group, in bounded memory.
type Grouper struct {
	grouping
	bytes int

	// Groups are numbered in the order of their arrival, and share these slices, which outlast a Drain.
	byKey        map[string]int
	accumulators []expr.Accumulator
	encoded      []byte // their values
	ends         []int  // of those

	values       []datum.Datum
	key, lastKey []byte
	last         int // the group of the row before, which is often that of the next
}

// maxGrouperBytes is the size at which a Grouper emits its partial results and starts
// afresh. With that many groups, grouping further saves little.
const maxGrouperBytes = 256 << 10

// NewGrouper returns an empty Grouper for a GROUP BY.
func NewGrouper(keys []*expr.Expr, aggregates []expr.Aggregate) *Grouper {
	return &Grouper{grouping: grouping{keys, aggregates}, byKey: map[string]int{}, values: make([]datum.Datum, len(keys))}
}

// Add takes in a row, and reports whether the Grouper should be drained.
func (g *Grouper) Add(env *expr.Env, row []datum.Datum) (full bool, err error) {
	if env == nil {
		env = new(expr.Env)
	}
	defer env.ReleaseTo(env.Held())
	if err := env.EvalRow(g.values, g.keys, row, new(int)); err != nil {
		return false, err
	}
	g.key, g.lastKey = g.lastKey[:0], g.key
	for _, value := range g.values {
		g.key = datum.AppendKey(g.key, value, datum.Order{})
	}
	before := g.bytes
	if len(g.ends) == 0 || !bytes.Equal(g.key, g.lastKey) {
		g.last = g.find()
	}
	for i := range g.aggregates {
		accumulator := &g.accumulators[g.last*len(g.aggregates)+i]
		size := accumulator.Size()
		if err := accumulator.Add(env, row); err != nil {
			return false, err
		}
		g.bytes += accumulator.Size() - size
	}
	// A partial result travels like a row, with its key counted twice above.
	if g.bytes-before > 2*codec.MaxRowBytes {
		return false, pgerr.New(pgerr.ProgramLimitExceeded, "a group's keys and aggregates are too large: %d bytes", g.bytes-before)
	}
	return g.bytes > maxGrouperBytes, nil
}

// find returns the number of the group with the present key, and adds that if it is new.
func (g *Grouper) find() int {
	if number, found := g.byKey[string(g.key)]; found {
		return number
	}
	number, before := len(g.ends), len(g.encoded)
	g.encoded = datum.AppendValues(g.encoded, g.values)
	g.bytes += len(g.key) + len(g.encoded) - before
	for i := range g.aggregates {
		g.accumulators = append(g.accumulators, *g.aggregates[i].NewAccumulator())
		g.bytes += g.accumulators[len(g.accumulators)-1].Size()
	}
	g.byKey[string(g.key)], g.ends = number, append(g.ends, len(g.encoded))
	return number
}

// Drain empties the Grouper. It yields each group's values, followed by the partial
// states of its aggregates. Those bytes are valid until it yields the next.
func (g *Grouper) Drain(yield func([]byte) bool) {
	var partial []byte
	for number, start := 0, 0; number < len(g.ends); number++ {
		partial, start = append(partial[:0], g.encoded[start:g.ends[number]]...), g.ends[number]
		for i := range g.aggregates {
			partial = g.accumulators[number*len(g.aggregates)+i].AppendPartial(partial)
		}
		if !yield(partial) {
			break
		}
	}
	clear(g.byKey)
	clear(g.accumulators)
	g.accumulators, g.encoded, g.ends, g.bytes = g.accumulators[:0], g.encoded[:0], g.ends[:0], 0
}
