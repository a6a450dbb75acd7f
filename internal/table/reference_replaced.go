package table

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
)

// A child may refer to a parent that is newer than its snapshot, but not if the snapshot has another row under that
// key. The child was meant for that one, and would have missed its action.

// A foundParent is the newest entry under a key, with the row that it belongs to.
type foundParent struct {
	txn.LockedEntry
	row txn.Entry // without its Key, and zero unless it has been locked
}

// parentValues bounds the rows that a check keeps of those that it locks. It needs only those that have changed, and asks again for them.
var parentValues = txn.ValueLimit{Bytes: 64 << 10, Omit: true}

// confirmNotReplaced returns 40001 if one of the keys has passed to another row since the snapshot.
func (c *parentCheck) confirmNotReplaced(ctx context.Context, found []foundParent) error {
	t, fk := c.txn, c.fk
	if t.snapshot == 0 { // READ COMMITTED has none between statements
		return nil
	}
	if precursor := fk.parent.PrecursorAt(t.snapshot); precursor != nil && c.share && t.KeepsSnapshot() {
		return c.confirmNotRefilled(ctx, t.spills.reading(fk.parent.Table, precursor))
	}
	since := max(t.snapshot, fk.parent.Primary.ReadableAt) // a rewrite's copies do not tell what became of their rows before
	past := cmp.Or(c.former, fk)
	var values []keyValue
	takers := map[string][]byte{} // by key, the primary key of its row, or nil if that has been inserted since
	for i, parent := range found {
		if parent.row.Time <= since {
			continue
		}
		key, err := t.db.locateRow(fk.parent, fk.index, parent.Key)
		if err != nil {
			return err
		}
		inserted, err := t.insertTime(ctx, key, parent.row)
		if err != nil {
			return err
		}
		if inserted > since {
			key.Bytes = nil
		} else if fk.index.Primary || parent.Time <= since {
			continue
		}
		values, takers[string(past.encode(past.index, c.values[i]))] = append(values, c.values[i]), key.Bytes
	}
	if len(values) == 0 {
		return nil
	}
	if since > t.snapshot { // the table cannot tell what the snapshot has
		return errConcurrentUpdate
	}
	s, err := t.snapshotStatement(ctx)
	if err != nil {
		return err
	}
	defer s.reader.Rollback()
	if !past.index.UsableAt(since) {
		return s.confirmKeysKept(ctx, past, takers)
	}
	return s.eachParent(ctx, past, values, true, func(encoded []byte, row *Row) error {
		if !bytes.Equal(takers[string(encoded)], row.Ref.entry.Key) {
			return errConcurrentUpdate
		}
		return nil
	})
}

// snapshotStatement is like presentStatement, but reads the transaction's snapshot without its writes.
func (t *Txn) snapshotStatement(ctx context.Context) (*Statement, error) {
	s, err := t.presentStatement(ctx)
	if err == nil {
		s.snapshot, s.start = t.snapshot, 0
		s.reader.SetSnapshot(t.snapshot)
	}
	return s, err
}

// confirmNotRefilled is for a snapshot from before a spill into the parent, whose new indexes show no removals.
// The table was empty by then, so each key that the snapshot has was removed.
func (c *parentCheck) confirmNotRefilled(ctx context.Context, precursor *catalog.Table) error {
	if !c.fk.index.Primary { // a precursor has no other index to ask
		return errConcurrentUpdate
	}
	s, err := c.txn.snapshotStatement(ctx)
	if err != nil {
		return err
	}
	defer s.reader.Rollback()
	past := *c.fk
	past.parent = c.txn.db.compile(precursor)
	past.index = past.parent.Primary
	return s.eachParent(ctx, &past, c.values, false, func([]byte, *Row) error { return errConcurrentUpdate })
}

// confirmKeysKept is for an index that is newer than the snapshot, and so cannot tell which row had a key there. It returns 40001 unless the same one did.
func (s *Statement) confirmKeysKept(ctx context.Context, fk *foreignKey, takers map[string][]byte) error {
	for encoded, primaryKey := range takers {
		if primaryKey == nil {
			return errConcurrentUpdate
		}
		key, err := s.txn.db.locate(fk.parent.Primary, primaryKey)
		if err != nil {
			return err
		}
		rows, err := s.getWithin(ctx, nil, []txn.Key{key}, s.txn.db.allValues().Bytes)
		if err != nil {
			return err
		}
		had, err := fk.keyOf(rows[0].Value)
		if err == nil && string(fk.encode(fk.index, had)) != encoded {
			err = errConcurrentUpdate
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// insertTime returns when a row was inserted, whose lock the transaction shares.
func (t *Txn) insertTime(ctx context.Context, key txn.Key, row txn.Entry) (base.Timestamp, error) {
	if txn.IsOmitted(row) {
		locked, err := t.lock(ctx, []txn.Lock{{Key: key, Mode: txn.ForKeyShare}}, txn.Block, t.db.allValues())
		if err != nil {
			return 0, err
		}
		row = locked[0].Entry
	}
	return codec.InsertTime(row.Value, row.Time), nil
}

// confirmNoNewChildren follows moveLocks. A child of a primary key may commit without any lock, so it has not waited
// for a transaction that had its parent FOR UPDATE in the old index. It has left its mark in the new one.
func (t *Txn) confirmNoNewChildren(ctx context.Context, buffered *writeset.Table, table *codec.Table) error {
	var marks []txn.Lock
	for _, read := range t.buffer.LockedReads() {
		if read.Table == buffered && read.Mode == txn.ForUpdate {
			mark, err := t.db.markOf(table.Primary, read.Key)
			if err != nil {
				return err
			}
			marks = append(marks, txn.Lock{Key: mark, Mode: txn.Peek})
		}
	}
	for some := range slices.Chunk(marks, maxBatch) {
		found, err := t.kv.LockWithin(ctx, some, txn.Block, txn.NoValues)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(found, func(mark txn.LockedEntry) bool { return mark.Changed != 0 }) {
			return errConcurrentUpdate
		}
	}
	return nil
}
