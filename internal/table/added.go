package table

import (
	"bytes"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/value/datum"
)

// Once a job has committed a block's ADD COLUMN, others can write the new column, and the block's backfill could overwrite that
// from an older read. Versions decide that for a tainted backfill (tainted.go). Any other works from the latest rows, so it simply
// comes after the other's write. Even so, it fails if the values show that it replaces one which another has stored since the read.

// overwritesAdded reports whether the transaction does that.
func (t *Txn) overwritesAdded(ctx context.Context, r *firstRead, altered Altered) (bool, error) {
	if !r.reread || !r.wouldBeLocked(altered) || t.KeepsSnapshot() {
		return false, nil
	}
	since, old := r.unwrittenSince(), r.oldColumns(altered)
	var suspects []*write
	var keys []txn.Key
	for i := range t.buffer.writes.len {
		w := t.buffer.writes.at(i)
		if w.table.Primary.ID != r.primary() || w.superseded || w.base == nil || w.row == nil ||
			!isNewer(w.baseTime, since) || len(replacedValues(w, old)) == 0 {
			continue
		}
		key, err := t.db.locate(w.table.Primary, w.key)
		if err != nil {
			return false, err
		}
		suspects, keys = append(suspects, w), append(keys, key)
	}
	return t.db.anyRowAt(ctx, since, keys, func(i int, then txn.Entry) bool { return r.replacesNewerValue(suspects[i], old, then) })
}

// unwrittenSince returns the earliest time, from the first read on, after which neither the block nor its jobs have stored a row of the table.
func (r *firstRead) unwrittenSince() base.Timestamp {
	since := r.at
	for _, in := range slices.Backward(r.past) {
		if in.filled || in.table.Primary().ID != r.primary() {
			break
		}
		if in.own.at != 0 {
			return in.own.at
		}
		since = in.from
	}
	return since
}

// replacedValues returns, by slot, the values that an update replaces in the columns after the first n. It omits those that every row got with its column.
func replacedValues(w *write, n int) map[int]datum.Datum {
	before, after := make([]datum.Datum, len(w.table.Columns)), make([]datum.Datum, len(w.table.Columns))
	if w.table.Decode(w.base, before) != nil || w.table.Decode(w.row, after) != nil {
		return nil // changesColumns reports it
	}
	values := map[int]datum.Datum{}
	for slot, column := range w.table.Columns {
		initial := column.Missing != nil && sameValue(before[slot], column.Missing.Value)
		if slot >= n && !column.Dropped && !initial && !sameValue(before[slot], after[slot]) {
			values[slot] = before[slot]
		}
	}
	return values
}

// replacesNewerValue reports whether one of an update's replacedValues was not in an earlier version of its row. If there was none,
// a column's default may have given the value.
func (r *firstRead) replacesNewerValue(w *write, n int, then txn.Entry) bool {
	earlier := make([]datum.Datum, len(w.table.Columns))
	if !absent(then) && w.table.Decode(then.Value, earlier) != nil {
		return true
	}
	for slot, value := range replacedValues(w, n) {
		if column := w.table.Columns[slot]; absent(then) {
			if column.Default == nil && column.Sequence == nil && !column.Filled && !r.hadDefault(slot) && !value.IsNull() {
				return true
			}
		} else if !sameValue(value, earlier[slot]) {
			return true
		}
	}
	return false
}

// hadDefault reports whether others have seen a column with a default since the first read. The block may have dropped it.
func (r *firstRead) hadDefault(slot int) bool {
	return slices.Contains(r.defaults, slot) || slot < len(r.table.Columns) && r.table.Columns[slot].Default != nil
}

// noteDefaults comes before r.table is replaced.
func (r *firstRead) noteDefaults() {
	for slot, column := range r.table.Columns {
		if column.Default != nil && !slices.Contains(r.defaults, slot) {
			r.defaults = append(r.defaults, slot)
		}
	}
}

func sameValue(a, b datum.Datum) bool {
	return bytes.Equal(datum.AppendValues(nil, []datum.Datum{a}), datum.AppendValues(nil, []datum.Datum{b}))
}
