package exec

import (
	"iter"
	"math"
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A virtualTable has the rows of a logical.Source. A statement computes them once, so that all its readers see the same.
// Those of a logical.LargeSource that take too much memory are computed for each reader instead.
type virtualTable struct {
	rows    [][]datum.Datum
	indexes []virtualIndex
	kept    bool // it has the rows
	reads   int  // before it had them
}

// A virtualIndex finds rows by some columns. It is filled at its second use, because only
// a correlated subquery or a lateral join repays a hash table.
type virtualIndex struct {
	columns []int
	rows    map[string][][]datum.Datum
}

// maxVirtualIndexes keeps the indexes of a virtual table about as small as its rows.
const maxVirtualIndexes = 8

// manyVirtualReads is how often a statement computes the rows of a large table before it gives them all the memory that it can get.
const manyVirtualReads = 8

func (x *Execution) virtualTable(source *logical.Source) (_ *virtualTable, err error) {
	shared := x.share()
	if shared.virtual == nil {
		shared.virtual = map[*logical.Source]*virtualTable{}
	}
	t := shared.virtual[source]
	if t == nil {
		t = new(virtualTable)
		shared.virtual[source] = t
	}
	switch {
	case t.kept:
		return t, nil
	case source.Large == nil:
		t.rows, err = source.Rows(&x.Env, nil)
		t.kept = err == nil
	case t.reads == 0:
		t.rows, t.kept, err = source.Large.RowsWithin(&x.Env, x.spillThreshold())
	case t.reads == manyVirtualReads:
		t.rows, t.kept, err = source.Large.RowsWithin(&x.Env, math.MaxInt)
	}
	t.reads++
	return t, err
}

// A virtualStream is the function that stops a streamVirtual.
type virtualStream func()

func (stop virtualStream) close() { stop() }

// streamVirtual reads a large table one row at a time.
func (x *Execution) streamVirtual(call *logical.Call, values []datum.Datum) logical.Iterator {
	var err error
	next, stop := iter.Pull(func(yield func([]datum.Datum) bool) { err = call.Table.Large.Each(&x.Env, call.Keys, values, yield) })
	x.own(virtualStream(stop))
	return func(row []datum.Datum) (bool, error) {
		found, ok := next()
		copy(row, found)
		return ok, err
	}
}

// find returns the rows that have the given values in the call's Keys.
func (t *virtualTable) find(env *expr.Env, call *logical.Call, values []datum.Datum) (found [][]datum.Datum, err error) {
	if len(call.Keys) == 0 {
		return t.rows, nil
	}
	at := slices.IndexFunc(t.indexes, func(index virtualIndex) bool { return slices.Equal(index.columns, call.Keys) })
	if at < 0 {
		if len(t.indexes) < maxVirtualIndexes {
			t.indexes = append(t.indexes, virtualIndex{columns: call.Keys})
		}
		for _, row := range t.rows {
			if slices.EqualFunc(call.Keys, values, func(column int, value datum.Datum) bool { return row[column] == value }) {
				found = append(found, row)
			}
		}
		return found, env.Step(len(t.rows) * len(values))
	}
	index := &t.indexes[at]
	if index.rows == nil {
		index.rows = t.index(call.Keys)
	}
	return index.rows[string(datum.AppendValues(nil, values))], nil
}

func (t *virtualTable) index(columns []int) map[string][][]datum.Datum {
	index := map[string][][]datum.Datum{}
	var key []byte
	for _, row := range t.rows {
		key = key[:0]
		for _, column := range columns {
			key = datum.AppendValues(key, row[column:column+1])
		}
		index[string(key)] = append(index[string(key)], row)
	}
	return index
}
