package locktable

import (
	"hash/maphash"

	"ledgerline/internal/base"
)

// maxHistory bounds the keys in a history. A transaction that has lost its locks with their
// leader usually commits soon after, so the first grants of a new table are those that matter.
const maxHistory = 8192

// A history has, for the hash of each key that a table has granted, the one transaction that has had
// it, or zero if there have been several. It is nil once it has overflowed.
type history[T comparable] map[uint64]T

var historySeed = maphash.MakeSeed()

func (h *history[T]) add(key lockKey, txn T) {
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

// HadNoRival reports whether it is certain that the table has never granted a lock to any transaction but txn.
func (t *Table[T]) HadNoRival(index base.IndexID, key []byte, txn T) bool {
	holder, granted := t.history[maphash.Comparable(historySeed, lockKey{index, string(key)})]
	return t.history != nil && (!granted || holder == txn)
}
