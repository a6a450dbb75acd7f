package locktable

import (
	"slices"
	"strings"

	"ledgerline/internal/base"
)

// Before wire.V6, a foreign key's children and removers wait for each other at the key's reference mark.
// Its lock is shared without a Mode, which older nodes lack: each sharer takes a lock of its own, whose key is the shared
// one followed by the sharer's name. A transaction that wants to keep sharers out takes the shared
// key itself, and then waits for each of theirs in turn. So it waits for one holder at a time, and
// queues, timeouts and the search for deadlocks work as they do for any lock.
//
// A transfer keeps the sharers' locks, but not the list of them. RestoreShares makes that again.

// ShareMark makes txn a sharer of a key. name must be its own. The caller has made sure that the key is
// not locked by another, and may have taken the lock for that, which ShareMark gives up.
func (t *Table[T]) ShareMark(index base.IndexID, key, name []byte, txn T, locked bool) {
	shared, own := lockKey{index, string(key)}, lockKey{index, string(key) + string(name)}
	if t.byKey[own] == nil {
		l := t.add(own)
		l.sharedLen = len(key)
		t.grant(l, txn, NoKeyUpdate)
		t.shares[shared] = append(t.shares[shared], l)
	}
	if l := t.byKey[shared]; locked && l != nil {
		t.giveUp(l, txn)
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
		if l.owner(&Request[T]{Txn: txn}) != txn {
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
