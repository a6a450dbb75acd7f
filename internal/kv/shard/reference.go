package shard

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// This file is a shard's part in foreign keys. table/reference.go says how the parts add up.
//
// A commit that makes a row refer to a key expects that key to be Present. That conflicts only with
// an attempt that adds or removes the key, so any number of such commits go ahead together, beside
// updates of the key's row. The commit also deletes the key's reference mark, in store.ReferenceIndex,
// which leaves a tombstone with its timestamp. A commit that removes the key checks that the mark is
// Unchanged since it last looked for rows that refer to the key.
//
// The lock of the parent's row makes the two kinds of transaction wait for each other, instead of finding out at
// their commits.

// addsOrRemoves reports whether the intent may change whether one of some keys is present.
func (in *intent) addsOrRemoves(keys prefixList) bool {
	return keys.len() > 0 && in.changes.intersects(keys) && in.Writes.Contains(func(w shardapi.Write) bool {
		updates := w.Op == shardapi.Check || w.Op == shardapi.Put && (w.Expect > 0 || w.Replaces)
		return !updates && keys.overlaps(shardapi.PrefixSpan(w.Index, w.Bytes))
	})
}

func checkPresent(reader *store.Reader, w *shardapi.Write) (*shardapi.Refusal, error) {
	var deleted base.Timestamp
	cursor := scanNewest(shardapi.PrefixSpan(w.Index, w.Bytes), reader)
	for cursor.Step() {
		if cursor.Live {
			return nil, nil
		}
		deleted = max(deleted, cursor.Time)
	}
	return &shardapi.Refusal{Reason: shardapi.Missing, Seen: deleted}, cursor.Err()
}

// checkUnchangedSince also refuses an expectation so old that a newer tombstone may have been collected.
func (m *machine) checkUnchangedSince(reader *store.Reader, w *shardapi.Write) (*shardapi.Refusal, error) {
	newest, err := reader.Get(w.Index, w.Bytes, store.Newest)
	if err == nil && (newest.Time > w.Expect || w.Expect < m.current().SafePoint) {
		return &shardapi.Refusal{Reason: shardapi.Changed, Seen: newest.Time}, nil
	}
	return nil, err
}

// expireSearches is for the job that adds a foreign key. A node that did not know of the key may have
// committed a child, without a mark, after another node had looked for children. The job gives a
// timestamp above all such commits. A later leader starts above it too, since it has been served.
func (l *leader) expireSearches(ctx context.Context, before base.Timestamp) error {
	if err := l.markServed(ctx, before); err != nil {
		return err
	}
	l.searchesFrom = max(l.searchesFrom, before)
	return l.awaitIntents(ctx, func(*intent) bool { return true })
}

func (l *leader) admitSearches(in *intent) error {
	if in.searched == 0 || in.searched >= l.searchesFrom {
		return nil
	}
	return &shardapi.Refusal{Reason: shardapi.Changed, Key: shardapi.Key{Shard: l.id, Index: store.ReferenceIndex}, Seen: l.searchesFrom}
}

// lockInMode is lockOne for the modes that are not those of a row.
func (l *leader) lockInMode(ctx context.Context, request locktable.Request[shardapi.ID], target shardapi.Lock) (entry shardapi.LockedEntry, holder shardapi.ID, err error) {
	txn := request.Txn
	if target.Mode == shardapi.IfFree {
		entry, err = l.readLocked(ctx, target)
		if err != nil || entry.Time != 0 {
			return entry, txn, err
		}
		if holder, err := l.acquireAll(ctx, target, request, true); err != nil || holder != txn {
			return shardapi.LockedEntry{Skipped: true}, holder, err
		}
	}
	entry, err = l.readLocked(ctx, target)
	entry.Value = nil
	return entry, txn, err
}
