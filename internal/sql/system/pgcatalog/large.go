package pgcatalog

import (
	"errors"
	"slices"

	"ledgerline/internal/value/expr"
)

var errEnough = errors.New("pgcatalog: no more rows are wanted")

// A largeSource is the logical.LargeSource of a table that has one of the fillers.
type largeSource struct {
	catalog *Catalog
	table   *table
}

func (l largeSource) RowsWithin(env *expr.Env, bytes int) ([]row, bool, error) {
	rows, err := l.catalog.snapshot(env).rowsOf(l.table, env, bytes)
	if err == errEnough {
		return nil, false, nil
	}
	return rows, err == nil, err
}

func (l largeSource) Each(env *expr.Env, keys []int, values row, yield func(row) bool) error {
	w := &writer{table: l.table, env: env, yield: yield, keys: keys, values: values}
	fillers[l.table.name](l.catalog.snapshot(env), w)
	if w.err == errEnough {
		return nil
	}
	return w.err
}

// pass hands a row to the reader, if it has the values that are asked for.
func (w *writer) pass(added row) {
	for i, column := range w.keys {
		if added[column] != w.values[i] {
			return
		}
	}
	if !w.yield(added) {
		w.err = errEnough
	}
}

// relationsFor returns the relations whose rows may be wanted, of a table that has their OIDs in the named column.
func (s *snapshot) relationsFor(w *writer, column string) []*relation {
	i := slices.IndexFunc(w.keys, func(key int) bool { return w.table.columns[key].Name == column })
	if i < 0 {
		return s.relations
	}
	if oid := w.values[i]; !oid.IsNull() && s.byOID[uint32(oid.Int())] != nil {
		return []*relation{s.byOID[uint32(oid.Int())]}
	}
	return nil
}
