package table

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

// A tainted statement (tainted.go) may choose its rows by values from an earlier read. It passes over a row in which another has
// changed those, and since it does not write that row, no version is compared. So the commit compares the columns that such statements
// have read, in all rows. A new primary key is stored as a deletion and an insert, so those two together count as a change.

// checkMatches fails if another may have made such a change since the block's first read. At one snapshot, the row matches and conflicts by itself.
func (t *Txn) checkMatches(ctx context.Context, r *firstRead, altered Altered) error {
	slots := t.wrote(r).matched
	if len(slots) == 0 || !r.reread || !r.wouldBeLocked(altered) || t.KeepsSnapshot() {
		return nil
	}
	spans := []interval{{table: r.table, from: r.at}}
	for _, in := range r.past {
		if in.own.at != 0 { // which is left out
			spans = append(spans, interval{table: in.table, from: in.from, to: in.own.at - 1})
			in.from = in.own.at
		}
		spans = append(spans, in)
	}
	for _, in := range spans {
		if changed, err := t.db.changedColumns(ctx, in.table, slots, in.from, in.to); err != nil {
			return err
		} else if changed {
			return errMissedWrite(r)
		}
	}
	return nil
}

// changedColumns reports whether a row may have got other values in some columns, or another key, between two times. to is 0 for the present.
func (db *DB) changedColumns(ctx context.Context, table *catalog.Table, slots []int, from, to base.Timestamp) (bool, error) {
	slots = slices.DeleteFunc(slices.Clone(slots), func(slot int) bool { return slot >= len(table.Columns) || table.Columns[slot].Hidden })
	if len(slots) == 0 || to != 0 && to <= from {
		return false, nil
	}
	var encoded []byte
	hash := func(row *Row) (key, keyAndValues uint64) {
		encoded = append(encoded[:0], row.Ref.entry.Key...)
		for _, slot := range slots {
			encoded = datum.AppendValues(encoded, row.Values[slot:slot+1])
		}
		return xxhash.Sum64(row.Ref.entry.Key), xxhash.Sum64(encoded)
	}
	written := map[uint64]uint64{}
	var others int      // the rows that are not in written, less those of the earlier time
	var checksum uint64 // likewise
	err := db.eachRow(ctx, table, to, func(row *Row) {
		if key, values := hash(row); isNewer(row.Ref.entry.Time, from) && len(written) < maxWrittenKeys {
			written[key] = values
		} else {
			others, checksum = others+1, checksum+values
		}
	})
	if err != nil || len(written) == 0 {
		return false, err
	}
	isFull, changed := len(written) == maxWrittenKeys, false
	err = db.eachRow(ctx, table, from, func(row *Row) {
		key, values := hash(row)
		if later, found := written[key]; found {
			changed = changed || later != values
			delete(written, key)
		} else {
			others, checksum = others-1, checksum-values
		}
	})
	deleted, inserted := others < 0, len(written) > 0
	return changed || deleted && inserted || isFull && checksum != 0, err
}
