package table

import (
	"maps"
	"slices"
	"sort"

	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/expr"
)

// A client may use a key as a lock: it inserts a row, does its work, and deletes the row before COMMIT.
// No write is left of that. So the commit has a check of the key, for which its shard confirms the lock.
// It also leaves a mark, for any block that had the key before and has lost its lock.

// A replacedWrite has a row that the transaction has written again.
type replacedWrite struct {
	*writeset.Write
	position, replacedAt int
}

// standsIn reports whether the row was there in one of some periods, which are in order.
func (w replacedWrite) standsIn(periods []period) bool {
	i := sort.Search(len(periods), func(i int) bool { return periods[i].end > w.position })
	return i < len(periods) && periods[i].start <= w.replacedAt
}

// addGivenUpKeys adds those checks, for the keys and unique values that the transaction has taken and no longer has.
func (d *derivation) addGivenUpKeys() error {
	if d.autocommit { // its locks end with it, so no client relies on them
		return nil
	}
	replaced := map[*writeset.Table][]replacedWrite{}
	for position := range d.buffer.Len() {
		if previous := d.buffer.At(position).Previous(); previous != writeset.None {
			if w := d.buffer.At(previous); w.Row != nil {
				replaced[w.Table] = append(replaced[w.Table], replacedWrite{w, previous, position})
			}
		}
	}
	for _, buffered := range d.buffer.Tables() {
		if len(replaced[buffered]) == 0 || d.replacedByItself(buffered.Primary.ID) {
			continue
		}
		table, err := d.current(buffered)
		if err != nil {
			return err
		}
		if err := d.addGivenUp(table.Primary, replaced[buffered]); err != nil {
			return err
		}
		for _, index := range table.Secondary {
			if index.Unique && index.Published && index.State.Inserts() && !index.ForTarget {
				if err := d.addGivenUp(index, replaced[buffered]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// addGivenUp checks the keys that some replaced writes took in an index, unless the batch has a write of them.
func (d *derivation) addGivenUp(index *codec.Index, replaced []replacedWrite) error {
	givenUp, immediate := map[string]bool{}, d.keyChecks.whenImmediate(index)
	for _, w := range replaced {
		if index.Primary {
			if w.Base == nil {
				givenUp[string(w.Key)] = true
			}
			continue
		}
		if !w.standsIn(immediate) { // it has had no lock, and may well have been a duplicate
			continue
		}
		d.limitWork(index)
		if value, err := w.NewUniqueValue(d.eval.env, index, w.Base); value != nil {
			givenUp[string(value)] = true
		} else if expr.Interrupted(err) { // after any other error the row had no value
			return err
		}
	}
	for i := 0; i < len(d.batch.Writes) && len(givenUp) > 0; i++ {
		if w := &d.batch.Writes[i]; w.Index == index.ID && w.Op != txn.Check {
			value, _, _, err := index.Split(w.Bytes)
			if err != nil {
				return err
			}
			delete(givenUp, string(value))
		}
	}
	shared, _ := d.schema.Published().IndexByID(index.ID)
	for _, value := range slices.Sorted(maps.Keys(givenUp)) {
		key, err := d.db.locate(index, []byte(value))
		if err != nil {
			return err
		}
		d.addOnce(txn.Write{Key: key, Op: txn.Check, Expect: txn.Absent})
		if shared != nil {
			key.Index, key.Bytes = store.ReferenceIndex, shardapi.GivenUpMark(index.LockName(), key.Bytes)
			before := len(d.batch.Writes)
			d.addOnce(txn.Write{Key: key, Op: txn.Delete})
			d.unreadable += txn.Charge(d.batch.Writes[before:])
		}
	}
	return nil
}
