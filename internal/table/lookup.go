package table

import (
	"context"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
)

// A lookupSource turns a secondary index's entries into their rows.
type lookupSource struct {
	statement *Statement
	path      path
	entries   source
	locking   bool // it gets the rows by locking them, and not by reading them at the snapshot
	sizer     batchSizer
	keys      []txn.Key
	waiting   []txn.Entry // whose rows have not been fetched
	wide      wideRows
}

func (l *lookupSource) next(ctx context.Context, limit int) ([]txn.Entry, error) {
	for size := l.sizer.size(limit); ; size = l.sizer.size(limit) {
		l.wide.release()
		if len(l.waiting) == 0 {
			reading := ctx
			if l.locking {
				reading = l.statement.txn.kv.BeforeLocking(ctx, l.path.Lock.Wait)
			}
			entries, err := l.entries.next(reading, size)
			if len(entries) == 0 {
				return nil, err
			}
			l.waiting = entries
		}
		rows, err := l.fetch(ctx, l.waiting[:min(size, len(l.waiting))])
		if err != nil {
			return nil, err
		}
		take(&l.waiting, len(rows))
		l.sizer.observe(rows, l.statement.txn.db.roundBytes())
		rows = slices.DeleteFunc(rows, absentOrSkipped)
		if len(rows) > 0 {
			return rows, nil
		}
	}
}

// fetch returns the rows of the first of some entries. Only a row that was locked may be absent.
func (l *lookupSource) fetch(ctx context.Context, entries []txn.Entry) ([]txn.Entry, error) {
	s, p := l.statement, &l.path
	l.keys = slices.Grow(l.keys[:0], len(entries))
	for _, e := range entries {
		key, err := s.txn.db.locateRow(p.table, p.index, e.Key)
		if err != nil {
			return nil, err
		}
		l.keys = append(l.keys, key)
	}
	if l.locking {
		return locker{s, p.table, *p.Lock, p.Ordered}.lockKeys(ctx, l.keys, &l.wide)
	}
	rows, err := s.getSome(ctx, p, nil, l.keys, &l.wide)
	// The entry and the row were read at one snapshot, so a missing row means that the
	// index is corrupt. Skipping the entry would hide that.
	if i := slices.IndexFunc(rows, absent); i >= 0 {
		d := p.index.Describe(entries[i].Key)
		return nil, pgerr.New(pgerr.IndexCorrupted, "index %q has an entry without a row", p.index.Name).
			WithDetail("The entry is (%s)=(%s), for (%s)=(%s), at %d.", d.Columns, d.Values, d.PrimaryColumns, d.PrimaryKey, s.snapshot)
	}
	return rows, err
}

// locateRow returns the address of the row that an entry belongs to.
func (db *DB) locateRow(table *codec.Table, index *codec.Index, key []byte) (txn.Key, error) {
	_, primaryKey, _, err := index.Split(key)
	if err != nil {
		return txn.Key{}, err
	}
	return db.locate(table.Primary, primaryKey)
}
