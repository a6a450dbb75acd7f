package locktable

import (
	"hash/maphash"

	"ledgerline/internal/base"
)

// maxHistory bounds the keys in a history. A transaction that has lost its locks with their
// leader usually commits soon after, so the first grants of a new table are those that matter.
const maxHistory = 8192

// A history has, for the hash of each key and mode that a table has granted, the one transaction that has had
// it, or zero if there have been several. It is nil once it has overflowed.
type history[T comparable] map[uint64]T

var historySeed = maphash.MakeSeed()

type grantKey struct {
	lockKey
	mode Mode
}

func (h *history[T]) add(key grantKey, txn T) {
	if *h == nil {
		return
	}
	hash := maphash.Comparable(historySeed, key)
	if earlier, ok := (*h)[hash]; ok && earlier != txn {
		txn = *new(T)
	}
	(*h)[hash] = txn
	if len(*h) > maxHistory {
		*h = nil
	}
}

// NoteUse adds to the history a commit that does without a lock what the lock in that mode would allow.
func (t *Table[T]) NoteUse(index base.IndexID, key []byte, txn T, mode Mode) {
	if t.history != nil {
		t.history.add(grantKey{lockKey{index, string(key)}, mode}, txn)
	}
}

// HadNoRival reports whether it is certain that the table has never granted a lock to any transaction but txn,
// in a mode that conflicts with the given one.
func (t *Table[T]) HadNoRival(index base.IndexID, key []byte, txn T, mode Mode) bool {
	for other := range KeyShare + 1 {
		holder, granted := t.history[maphash.Comparable(historySeed, grantKey{lockKey{index, string(key)}, other})]
		if granted && holder != txn && other.conflictsWith(mode) {
			return false
		}
	}
	return t.history != nil
}
