package exec

import (
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A virtualTable has the rows of a logical.Source. A statement computes them once, so that all its readers see the same.
type virtualTable struct {
	rows    [][]datum.Datum
	indexes []virtualIndex
}

// A virtualIndex finds rows by some columns. It is filled at its second use, because only
// a correlated subquery or a lateral join repays a hash table.
type virtualIndex struct {
	columns []int
	rows    map[string][][]datum.Datum
}

// maxVirtualIndexes keeps the indexes of a virtual table about as small as its rows.
const maxVirtualIndexes = 8

func (x *Execution) virtualTable(source *logical.Source) (*virtualTable, error) {
	shared := x.share()
	if table := shared.virtual[source]; table != nil {
		return table, nil
	}
	rows, err := source.Rows(&x.Env, nil)
	if err != nil {
		return nil, err
	}
	if shared.virtual == nil {
		shared.virtual = map[*logical.Source]*virtualTable{}
	}
	shared.virtual[source] = &virtualTable{rows: rows}
	return shared.virtual[source], nil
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
