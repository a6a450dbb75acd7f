package table

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/writeset"
)

// A pointSource reads, or locks, rows by their primary keys.
type pointSource struct {
	statement *Statement
	path      path
	keys      []txn.Key // in the order of the scan
	sizer     batchSizer
	wide      wideRows

	// Storage for a single short key and its row, which saves allocations.
	firstRow   [1]txn.Entry
	firstKey   [1]txn.Key
	firstBytes [32]byte
}

func (p *pointSource) init(s *Statement, path path) error {
	p.statement, p.path, p.keys, p.wide.txn = s, path, p.firstKey[:0], s.txn
	encoded := p.firstBytes[:0]
	for _, r := range path.Ranges {
		encoded = appendFields(encoded[len(encoded):], path.index, 0, r.Equal)
		key, err := s.txn.db.locate(path.index, slices.Clip(encoded))
		if err != nil {
			return err
		}
		p.keys = append(p.keys, key)
	}
	slices.SortFunc(p.keys, func(a, b txn.Key) int { return bytes.Compare(a.Bytes, b.Bytes) })
	p.keys = slices.CompactFunc(p.keys, func(a, b txn.Key) bool { return bytes.Equal(a.Bytes, b.Bytes) })
	if path.Reverse {
		slices.Reverse(p.keys)
	}
	return nil
}

func (p *pointSource) next(ctx context.Context, limit int) (rows []txn.Entry, err error) {
	p.wide.release()
	for len(rows) == 0 && len(p.keys) > 0 {
		keys := p.keys[:min(p.sizer.size(limit), len(p.keys))]
		if !p.path.locksUnread() {
			rows, err = p.statement.getSome(ctx, &p.path, p.firstRow[:0], keys, &p.wide)
		} else {
			rows, err = locker{p.statement, p.path.table, *p.path.Lock, p.path.Ordered}.lockKeys(ctx, keys, &p.wide)
		}
		if err != nil {
			return nil, err
		}
		take(&p.keys, len(rows))
		rows = slices.DeleteFunc(rows, absentOrSkipped)
		p.sizer.observe(rows, p.statement.txn.db.roundBytes())
	}
	return rows, nil
}

func absent(e txn.Entry) bool { return e.Time == 0 }

// getSome returns the rows with the first of some primary keys as the statement sees them, absent and skipped ones too.
// They are as many as it has memory for in wide, and at least one. It may put them in dst.
func (s *Statement) getSome(ctx context.Context, p *path, dst []txn.Entry, keys []txn.Key, wide *wideRows) (rows []txn.Entry, err error) {
	own, bytes := p.own, 0
	fetch := func(keys []txn.Key) ([]txn.Entry, error) {
		stored, err := s.getForScan(ctx, p.Scan, dst, keys, 2*maxRoundBytes)
		for i := range stored {
			bytes += len(stored[i].Value)
		}
		return stored, err
	}
	for ; ; bytes = 0 {
		if own == nil {
			rows, err = fetch(keys)
		} else {
			rows, err = s.overlayRows(own, keys, fetch)
		}
		if err != txn.ErrTooWide && (err != nil || wide.tryResize(bytes)) {
			return rows, err
		}
		if err == nil && len(keys) == 1 && s.txn.buffer.HasLockedRead(keys[0]) && wide.tryGrowAfterLock(bytes) {
			return rows, nil
		}
		clear(rows)
		clear(dst[:cap(dst)])
		if len(keys) > 1 {
			keys = keys[:max(len(keys)/growth, 1)]
		} else if err := wide.resizeForRow(ctx, bytes); err != nil {
			return nil, err
		}
	}
}

func (s *Statement) getStored(ctx context.Context, dst []txn.Entry, keys []txn.Key) ([]txn.Entry, error) {
	return s.getWithin(ctx, dst, keys, 0)
}

func (s *Statement) getWithin(ctx context.Context, dst []txn.Entry, keys []txn.Key, maxBytes int) (_ []txn.Entry, err error) {
	if err := s.work.add(Work{Calls: 1, Fetches: int64(len(keys))}); err != nil {
		return nil, err
	}
	if s.rehearsal != nil {
		return nil, s.rehearsal.noteKeys(keys)
	}
	rows, prefetched := s.appendPrefetched(dst, keys)
	if !prefetched {
		if rows, err = s.reads().GetWithin(ctx, dst, keys, maxBytes); err != nil {
			return nil, err
		}
	}
	if err := s.txn.db.requireLease(ctx); err != nil {
		return nil, err
	}
	return rows, nil
}

// overlayRows returns a row for each key: from the buffer if it is there, and
// otherwise from one call of fetch. If that returns only the first rows, so does this.
func (s *Statement) overlayRows(own *writeset.Table, keys []txn.Key, fetch func([]txn.Key) ([]txn.Entry, error)) (_ []txn.Entry, err error) {
	isOwn := func(key txn.Key) bool { return s.ownWrite(own, key.Bytes) != nil }
	if !slices.ContainsFunc(keys, isOwn) {
		return fetch(keys)
	}
	var stored []txn.Entry
	if others := slices.DeleteFunc(slices.Clone(keys), isOwn); len(others) > 0 {
		if stored, err = fetch(others); err != nil {
			return nil, err
		}
	}
	rows := make([]txn.Entry, len(keys))
	for i, key := range keys {
		if w := s.ownWrite(own, key.Bytes); w != nil {
			rows[i] = w.Entry()
		} else if len(stored) == 0 {
			return rows[:i], nil
		} else {
			rows[i] = take(&stored, 1)[0]
		}
	}
	return rows, nil
}

// A batchSizer keeps a batch of rows that are asked for by key near the size
// of a round, by learning how large they are.
type batchSizer struct{ rows int }

// firstBatch is how many rows are asked for before any has been seen.
const firstBatch = 32

func (b *batchSizer) size(limit int) int { return min(limit, cmp.Or(b.rows, firstBatch)) }

func (b *batchSizer) observe(rows []txn.Entry, roundBytes int) {
	largest := 1
	for _, row := range rows {
		largest = max(largest, len(row.Value))
	}
	b.rows = max(1, min(roundBytes/largest, 2*growth*b.size(maxBatch)))
}
