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

func (l *lookupSource) next(ctx context.Context, limit int) ([]txn.Entry, error) {
	entries, err := l.entries.next(ctx, l.sizer.size(limit))
	if len(entries) == 0 {
		return nil, err
	}
	l.keys = slices.Grow(l.keys[:0], len(entries))
	for _, e := range entries {
		key, err := l.statement.txn.db.locateRow(l.path.table, l.path.index, e.Key)
		if err != nil {
			return nil, err
		}
		l.keys = append(l.keys, key)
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

// locateRow returns the address of the row that an entry belongs to.
func (db *DB) locateRow(table *codec.Table, index *codec.Index, key []byte) (txn.Key, error) {
	_, primaryKey, _, err := index.Split(key)
	if err != nil {
		return txn.Key{}, err
	}
	return db.locate(table.Primary, primaryKey)
}
