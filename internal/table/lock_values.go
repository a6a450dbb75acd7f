package table

import (
	"context"
	"slices"

	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/writeset"
)

// lockSome locks rows by their primary keys, and returns the newest versions of the first of them. They are as many
// as it has memory for in wide, and at least one. It asks for all the locks at first, which keeps their order. To ask
// again for the rest of the rows is then no wait.
//
// If the caller has read the rows, read has them, among others that are uncommitted. One that is unchanged takes no more memory.
func (l locker) lockSome(ctx context.Context, keys []txn.Key, read []txn.Entry, wide *wideRows) ([]txn.Entry, error) {
	granted := len(l.grants.list) // an attempt that is given up adds none
	for ; len(keys) > 1; l.grants.list = l.grants.list[:granted] {
		charged := 0
		rows, bytes, err := l.lockNewest(ctx, keys, read, txn.ValueLimit{Bytes: 2 * maxRoundBytes, Omit: true, Charge: func(bytes int) bool {
			charged += bytes
			return wide.tryGrowBeforeWait(charged)
		}})
		if bytes == 0 { // otherwise its values keep whole replies alive
			wide.release()
		}
		if err != txn.ErrTooWide {
			return rows, err
		}
		keys = keys[:max(len(keys)/growth, 1)]
	}
	for {
		rows, bytes, err := l.lockNewest(ctx, keys, read, l.txn.db.allValues())
		if err != nil || wide.tryResize(bytes) || wide.tryGrowAfterLock(bytes) {
			return rows, err
		}
		if err := wide.resizeForRow(ctx, bytes); err != nil {
			return nil, err
		}
	}
}

// lockNewest is one attempt of lockSome. It also returns the size of the values that it has not found in read.
// The error is txn.ErrTooWide if the limit has left out one that is needed.
func (l locker) lockNewest(ctx context.Context, keys []txn.Key, read []txn.Entry, limit txn.ValueLimit) (rows []txn.Entry, bytes int, err error) {
	changeIsConflict := read != nil && l.txn.isolation != txn.ReadCommitted && l.how.Mode != txn.ForKeyShare
	if changeIsConflict {
		limit = txn.NoValues
	}
	if rows, err = l.acquire(ctx, keys, limit); err != nil {
		return nil, 0, err
	}
	shared := 0
	for i, rest := 0, read; i < len(rows) && len(rest) > 0; rest = rest[1:] {
		if rest[0].Time == writeset.Uncommitted {
			continue
		}
		if rows[i].Time == rest[0].Time {
			rows[i].Value, shared = rest[0].Value, shared+len(rest[0].Value)
		}
		i++
	}
	if changeIsConflict {
		return rows, 0, nil
	}
	if slices.ContainsFunc(rows, txn.IsOmitted) {
		return nil, 0, txn.ErrTooWide
	}
	if err := l.followMoves(ctx, keys, rows, limit); err != nil {
		return nil, 0, err
	}
	return rows, valueBytes(rows) - shared, nil
}

func valueBytes(rows []txn.Entry) (bytes int) {
	for i := range rows {
		bytes += len(rows[i].Value)
	}
	return bytes
}
