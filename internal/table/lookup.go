package table

import (
	"context"
	"slices"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/txn"
)

// A lookupSource turns a secondary index's entries into their rows.
type lookupSource struct {
	statement *Statement
	path      path
	entries   source
	sizer     batchSizer
	keys      []txn.Key
}

// nextKeys takes a batch of entries, and sets keys to the addresses of their rows.
func (l *lookupSource) nextKeys(ctx context.Context, limit int) ([]txn.Entry, error) {
	entries, err := l.entries.next(ctx, l.sizer.size(limit))
	l.keys = slices.Grow(l.keys[:0], len(entries))
	for _, e := range entries {
		key, err := l.statement.txn.db.locateRow(l.path.table, l.path.index, e.Key)
		if err != nil {
			return nil, err
		}
		l.keys = append(l.keys, key)
	}
	return entries, err
}

func (l *lookupSource) next(ctx context.Context, limit int) ([]txn.Entry, error) {
	entries, err := l.nextKeys(ctx, limit)
	if len(entries) == 0 {
		return nil, err
	}
	rows, err := l.statement.get(ctx, l.path.own, nil, l.keys)
	if err != nil {
		return nil, err
	}
	// Both reads were at one snapshot. To skip the entry would hide a broken
	// promise.
	if i := slices.IndexFunc(rows, absent); i >= 0 {
		d := l.path.index.Describe(entries[i].Key)
		return nil, pgerr.New(pgerr.IndexCorrupted, "index %q has an entry without a row", l.path.index.Name).
			WithDetail("The entry is (%s)=(%s), for (%s)=(%s), at %d.", d.Columns, d.Values, d.PrimaryColumns, d.PrimaryKey, l.statement.snapshot)
	}
	l.sizer.observe(rows, l.statement.txn.db.scans.roundBytes())
	return rows, nil
}

// A lockingLookup gets the rows of a secondary index's entries by locking them.
// They may have changed since the snapshot, so the caller must check them again.
type lockingLookup struct{ lookupSource }

func (l *lockingLookup) next(ctx context.Context, limit int) ([]txn.Entry, error) {
	for {
		if entries, err := l.nextKeys(ctx, limit); len(entries) == 0 {
			return nil, err
		}
		rows, err := l.statement.newLocker(l.path.table, *l.path.Lock, l.path.Ordered).lockKeys(ctx, l.keys, nil)
		if err != nil {
			return nil, err
		}
		l.sizer.observe(rows, l.statement.txn.db.scans.roundBytes())
		if rows = slices.DeleteFunc(rows, absent); len(rows) > 0 {
			return rows, nil
		}
	}
}

// locateRow returns the address of the row that an entry belongs to.
func (db *DB) locateRow(table *codec.Table, index *codec.Index, key []byte) (txn.Key, error) {
	_, primaryKey, _, err := index.Split(key)
	if err != nil {
		return txn.Key{}, err
	}
	return db.locate(table.Primary, primaryKey)
}
