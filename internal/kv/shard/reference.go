package shard

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard/locktable"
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
// Locks on the mark make the two kinds of transaction wait for each other, instead of finding out at
// their commits. Like all locks they may be lost.

// Present, as the expectation of a Check, demands that some live key begins with the write's bytes.
// No version has this timestamp.
const Present base.Timestamp = 1

// A LockMode says what a Lock keeps out. All but Exclusive are new in wire.V3.
type LockMode uint8

const (
	Exclusive LockMode = iota
	KeyShare           // of a reference mark: keeps out KeyRemove
	KeyRemove          // of a reference mark: keeps out both, and commits that delete the mark without KeyShare
	Peek               // takes no lock, and returns the entry without its value; under a prefix of marks, the key of one
	IfFree             // of a unique value: Exclusive, unless a row has the value, whose lock then stands for it
)

// newLockTable returns a table with the locks that an earlier leader has transferred.
func newLockTable(transferred []locktable.Held[ID]) *locktable.Table[ID] {
	t := locktable.New(transferred)
	t.RestoreShares(store.ReferenceIndex, func(txn ID) []byte { return txn.appendTo(nil) })
	return t
}

// addsOrRemoves reports whether the intent may change whether one of some keys is present.
func (in *intent) addsOrRemoves(keys prefixList) bool {
	return keys.len() > 0 && in.changes.intersects(keys) && in.Writes.contains(func(w Write) bool {
		updates := w.Op == Check || w.Op == Put && (w.Expect > 0 || w.Replaces)
		return !updates && keys.overlaps(PrefixSpan(w.Index, w.Bytes))
	})
}

func checkPresent(reader *store.Reader, w *Write) (*Refusal, error) {
	var deleted base.Timestamp
	cursor := PrefixSpan(w.Index, w.Bytes).scanNewest(reader)
	for cursor.Step() {
		if cursor.Live {
			return nil, nil
		}
		deleted = max(deleted, cursor.Time)
	}
	return &Refusal{Reason: Missing, Seen: deleted}, cursor.Err()
}

// checkUnchangedSince also refuses an expectation so old that a newer tombstone may have been collected.
func (m *machine) checkUnchangedSince(reader *store.Reader, w *Write) (*Refusal, error) {
	newest, err := reader.Get(w.Index, w.Bytes, store.Newest)
	if err == nil && (newest.Time > w.Expect || w.Expect < m.current().SafePoint) {
		return &Refusal{Reason: Changed, Seen: newest.Time}, nil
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
	return &Refusal{Reason: Changed, Key: Key{Shard: l.id, Index: store.ReferenceIndex}, Seen: l.searchesFrom}
}

// isMarkLocked reports whether a write would delete a reference mark that another transaction has
// locked. One that shared the mark before that is waited for, so it may go on.
func (l *leader) isMarkLocked(w *Write, txn ID) bool {
	return w.Index == store.ReferenceIndex && w.Op == Delete &&
		l.locks.Blocks(w.Index, w.Bytes, txn, locktable.Ended) && !l.locks.Shares(w.Index, w.Bytes, txn.appendTo(nil))
}

// lockInMode is lockOne for the modes other than Exclusive.
func (l *leader) lockInMode(ctx context.Context, request locktable.Request[ID], target Lock) (entry LockedEntry, holder ID, err error) {
	txn := request.Txn
	switch target.Mode {
	case KeyShare:
		blocked := l.isMarkLocked(&Write{Key: target.Key, Op: Delete}, txn)
		if blocked {
			if holder, err := l.acquire(ctx, target.Key, request, true); err != nil || holder != txn {
				return LockedEntry{Skipped: true}, holder, err
			}
		}
		l.locks.Share(target.Index, target.Bytes, txn.appendTo(nil), txn, blocked)
		return entry, txn, nil
	case IfFree:
		entry, err = l.readLocked(ctx, target)
		if err != nil || entry.Time != 0 {
			return entry, txn, err
		}
		if holder, err := l.acquire(ctx, target.Key, request, true); err != nil || holder != txn {
			return LockedEntry{Skipped: true}, holder, err
		}
	case KeyRemove:
		for key := target.Key; key.Bytes != nil; key.Bytes = l.locks.NextShare(target.Index, target.Bytes, txn) {
			if holder, err := l.acquire(ctx, key, request, true); err != nil || holder != txn {
				return LockedEntry{Skipped: true}, holder, err
			}
			request.MayDeadlock = true
		}
	}
	entry, err = l.readLocked(ctx, target)
	entry.Value = nil
	return entry, txn, err
}
