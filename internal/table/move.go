package table

import (
	"context"
	"encoding/binary"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

// A row whose primary key is changed is stored as a deletion and an insertion. A READ COMMITTED statement
// that has chosen the row must go on with it under its new key. So the commit leaves a move mark on the
// old key's shard: a tombstone whose key names the row, by its old key and the time of its insertion, and
// ends in the new key. It is collected like any other, once no snapshot is older.

// moveOverhead is what it costs to remember a moved row, beyond its bytes.
const moveOverhead = 48

// moveMark returns the beginning of the key of a row's move mark. Where a reference mark has an index, it has 0.
func (db *DB) moveMark(primary *codec.Index, key []byte, inserted base.Timestamp) (txn.Key, error) {
	hash, err := primary.Hash(key)
	name := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, hash), 0)
	name = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(name, uint32(primary.ID)), uint64(inserted))
	return db.txns.KeyAt(hash, store.ReferenceIndex, append(name, key...)), err
}

// addMoveMarks adds a mark for each committed row of a table that the transaction has given another key.
func (d *derivation) addMoveMarks(buffered *writeset.Table, table *codec.Table) error {
	for w, last := range d.buffer.Moves(buffered) {
		mark, err := d.db.moveMark(table.Primary, w.Key, codec.InsertTime(w.Base, w.BaseTime))
		if err != nil {
			return err
		}
		mark.Bytes = append(mark.Bytes, last.Key...)
		d.batch.Writes = append(d.batch.Writes, txn.Write{Key: mark, Op: txn.Delete})
	}
	return nil
}

// A trail is the search for a row that has left its key.
type trail struct {
	row      *txn.Entry // where the result goes
	chosen   []byte     // the row's value at the snapshot
	key      []byte     // the last one that the row is known to have had
	inserted base.Timestamp
}

// followMoves is given the newest versions under some locked keys. Where the row that the snapshot has is no
// longer there, it puts that row in its place, locked, or else nothing. A row that was inserted after the snapshot is
// not the one that the statement chose, although it has the same key. If the values on the way pass the limit, the error is txn.ErrTooWide.
func (l locker) followMoves(ctx context.Context, keys []txn.Key, rows []txn.Entry, limit txn.ValueLimit) error {
	if !l.grants.passedSnapshot || l.txn.isolation != txn.ReadCommitted {
		return nil
	}
	var left []txn.Key
	var trails []trail
	for i, row := range rows {
		if absent(row) || row.Time > l.snapshot && codec.InsertTime(row.Value, row.Time) > l.snapshot {
			rows[i], left, trails = txn.Entry{}, append(left, keys[i]), append(trails, trail{row: &rows[i]})
		}
	}
	if len(left) == 0 || fault.On("table.ignore-moves") {
		return nil
	}
	seen, err := l.getWithin(ctx, nil, left, limit.Bytes)
	if err == nil && limit.Charge != nil && !limit.Charge(valueBytes(seen)) {
		return txn.ErrTooWide
	}
	for i, row := range seen {
		trails[i].chosen, trails[i].key, trails[i].inserted = row.Value, row.Key, codec.InsertTime(row.Value, row.Time)
		if absent(row) {
			trails[i].row = nil
		}
	}
	trails = slices.DeleteFunc(trails, func(t trail) bool { return t.row == nil })
	for len(trails) > 0 && err == nil {
		trails, err = l.followOnce(ctx, trails, limit)
	}
	return err
}

// followOnce takes each trail one move further, and returns those whose rows have left that key too.
func (l locker) followOnce(ctx context.Context, trails []trail, limit txn.ValueLimit) (further []trail, err error) {
	db, peeks := l.txn.db, make([]txn.Lock, len(trails))
	for i, t := range trails {
		peeks[i] = txn.Lock{Prefix: true, Mode: txn.Peek}
		if peeks[i].Key, err = db.moveMark(l.table.Primary, t.key, t.inserted); err != nil {
			return nil, err
		}
	}
	marks, err := l.txn.lock(ctx, peeks, txn.Block, l.txn.db.allValues())
	if err != nil {
		return nil, err
	}
	var moved []trail
	var keys []txn.Key
	for i, t := range trails {
		if marks[i].Changed == 0 {
			continue // the row was deleted
		}
		t.key, t.inserted = marks[i].Key[len(peeks[i].Bytes):], marks[i].Changed
		key, err := db.locate(l.table.Primary, t.key)
		if err != nil {
			return nil, err
		}
		moved, keys = append(moved, t), append(keys, key)
	}
	rows, err := l.acquire(ctx, keys, limit)
	if slices.ContainsFunc(rows, txn.IsOmitted) {
		return nil, txn.ErrTooWide
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		switch t, row := moved[i], rows[i]; {
		case row.Time == skipped:
		case absent(row) || codec.InsertTime(row.Value, row.Time) != t.inserted:
			further = append(further, t)
		default:
			if l.followedFrom == nil {
				l.followedFrom = map[keyName][]byte{}
			}
			*t.row, l.followedFrom[keyName{l.table.Primary.ID, string(row.Key)}] = row, slices.Clone(t.chosen)
			err = l.txn.buffer.Charge(len(row.Key) + len(t.chosen) + moveOverhead)
		}
	}
	return further, err
}

// Chosen returns values that have the primary key under which a scan chose the row that it has just locked.
func (r *Rows) Chosen() ([]datum.Datum, error) {
	chosen, moved := r.statement.followedFrom[keyName{r.format.ID, string(r.row.Ref.entry.Key)}]
	if !moved {
		return r.row.Values, nil
	}
	values := make([]datum.Datum, len(r.row.Values))
	return values, r.statement.txn.db.compile(r.table).Decode(chosen, values)
}
