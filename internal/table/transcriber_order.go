package table

import (
	"slices"

	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
)

// A step of a transcript must end where a row recurs, even in the middle of a statement. Another row may then still have
// a unique value that the step has taken, since we check at the statement's end. But a subscriber checks after each row.
// So the write that gives the value up joins the step, and likewise for the values which that write takes.

// advanceGivers comes before a table's step ends at a position in the middle of a statement.
func (t *transcriber) advanceGivers(table *transcribedTable, end int) {
	if table.givers == nil {
		table.givers = map[keyName][]int{}
		for position := end; position < table.eraEnd; position++ {
			if w := t.buffer.At(position); w.Table == table.rows {
				for _, value := range t.uniqueValues(w, t.buffer.Before(w), w.Row) {
					table.givers[value] = append(table.givers[value], position)
				}
			}
		}
	}
	var takers []int
	for position := table.stepStart; position < end && len(table.givers) > 0; position++ {
		if t.buffer.At(position).Table == table.rows && t.advanced[position] == 0 {
			takers = append(takers, position)
		}
	}
	for i := 0; i < len(takers); i++ {
		w := t.buffer.At(takers[i])
		for _, value := range t.uniqueValues(w, w.Row, t.buffer.Before(w)) {
			givers := table.givers[value]
			for len(givers) > 0 && (givers[0] < end || t.advanced[givers[0]] != 0) {
				givers = givers[1:]
			}
			table.givers[value] = givers
			if len(givers) > 0 && t.isBeforeStep(table, t.buffer.At(givers[0]).Previous()) {
				t.advanced[givers[0]], takers = table.step, append(takers, givers[0])
			}
		}
	}
}

// isBeforeStep reports whether the write at a position, which may be none, is in an earlier step than a table's last.
func (t *transcriber) isBeforeStep(table *transcribedTable, position int) bool {
	step := t.advanced[position]
	return position < table.stepStart || step != 0 && step < table.step
}

// uniqueValues returns those that one version of a write's row has, and another lacks. Either may be nil.
func (t *transcriber) uniqueValues(w *writeset.Write, row, other []byte) (values []keyName) {
	for _, index := range w.Table.Secondary {
		if row == nil || !index.Unique || index.Hidden {
			continue
		}
		deriver := index.BorrowDeriver()
		valueOf := func(row []byte) []byte {
			if row == nil {
				return nil
			}
			return uniqueValueOf(deriver.Derive(t.eval.env, w.Key, row))
		}
		if value := valueOf(row); value != nil && !slices.Equal(value, valueOf(other)) {
			values = append(values, keyName{index.ID, string(value)})
		}
		deriver.Return()
	}
	return values
}

// uniqueValueOf returns nil after an error, which means that the index is younger than the row.
func uniqueValueOf(e codec.Entry, indexed bool, err error) []byte {
	if err != nil || !indexed || e.UniqueLen == 0 {
		return nil
	}
	return slices.Clone(e.Key[:e.UniqueLen])
}
