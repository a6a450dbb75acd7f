package locktable

import (
	"slices"
	"strings"

	"ledgerline/internal/base"
)

// A lock is shared without queueing: each sharer takes a lock of its own, whose key is the shared
// one followed by the sharer's name. A transaction that wants to keep sharers out takes the shared
// key itself, and then waits for each of theirs in turn. So it waits for one holder at a time, and
// queues, timeouts and the search for deadlocks work as they do for any lock.
//
// A transfer keeps the sharers' locks, but not the list of them. RestoreShares makes that again.

// Share makes txn a sharer of a key. name must be its own. The caller has made sure that the key is
// not locked by another, and may have taken the lock for that, which Share gives up.
func (t *Table[T]) Share(index base.IndexID, key, name []byte, txn T, locked bool) {
	shared, own := lockKey{index, string(key)}, lockKey{index, string(key) + string(name)}
	if t.byKey[own] == nil {
		l := t.add(own)
		l.sharedLen = len(key)
		t.grant(l, txn)
		t.shares[shared] = append(t.shares[shared], l)
	}
	if l, h := t.byKey[shared], t.byHolder[txn]; locked && l != nil && l.position(txn) >= 0 {
		h.locks = slices.DeleteFunc(h.locks, func(other *lock[T]) bool { return other == l })
		t.leave(l, l.position(txn))
	}
}

// RestoreShares finds the sharers of an index's keys among the transferred locks, by their names.
func (t *Table[T]) RestoreShares(index base.IndexID, nameOf func(T) []byte) {
	for _, l := range t.byKey {
		if l.key.index != index {
			continue
		}
		if key, ok := strings.CutSuffix(l.key.key, string(nameOf(l.holders[0].txn))); ok {
			shared := lockKey{index, key}
			l.sharedLen, t.shares[shared] = len(key), append(t.shares[shared], l)
		}
	}
}

// Shares reports whether the transaction with the given name shares a key.
func (t *Table[T]) Shares(index base.IndexID, key, name []byte) bool {
	return t.byKey[lockKey{index, string(key) + string(name)}] != nil
}

// NextShare returns the key of a sharer's lock that txn has yet to take, or nil if there is none.
func (t *Table[T]) NextShare(index base.IndexID, key []byte, txn T) []byte {
	for _, l := range t.shares[lockKey{index, string(key)}] {
		if l.owner(txn, Ended) != txn {
			return []byte(l.key.key)
		}
	}
	return nil
}

// forgetShare is called when a sharer's lock leaves the table.
func (t *Table[T]) forgetShare(l *lock[T]) {
	shared := lockKey{l.key.index, l.key.key[:l.sharedLen]}
	t.shares[shared] = slices.DeleteFunc(t.shares[shared], func(other *lock[T]) bool { return other == l })
	if len(t.shares[shared]) == 0 {
		delete(t.shares, shared)
	}
}
