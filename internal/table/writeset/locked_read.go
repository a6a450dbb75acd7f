package writeset

import (
	"bytes"
	"iter"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
)

// A LockedRead is a row that was read under a lock. A change of leader loses
// locks, so the commit checks that the row is still the same or, in the mode txn.ForKeyShare, still there.
type LockedRead struct {
	Table *Table
	Key   []byte
	Time  base.Timestamp
	Mode  txn.LockMode
}

// Expectation returns what a check of the row expects.
func (r LockedRead) Expectation() base.Timestamp {
	if r.Mode == txn.ForKeyShare {
		return txn.Present
	}
	return r.Time
}

// AddLockedRead notes that the transaction relies on a row staying as it is.
func (b *Buffer) AddLockedRead(table *codec.Table, row txn.Entry, mode txn.LockMode) error {
	if err := b.Charge(len(row.Key) + lockedReadOverhead); err != nil {
		return err
	}
	b.lockedReads = append(b.lockedReads, LockedRead{b.Open(table), b.arena.Copy(row.Key), row.Time, mode})
	return nil
}

func (r LockedRead) isOf(key txn.Key) bool {
	return r.Table.Primary.ID == key.Index && bytes.Equal(r.Key, key.Bytes)
}

// ReliesOn reports whether the commit checks a row that was read under a lock. It searches all such reads.
func (b *Buffer) ReliesOn(key txn.Key) bool {
	return slices.ContainsFunc(b.lockedReads, func(r LockedRead) bool { return r.isOf(key) })
}

// HasLockedRead is like ReliesOn, but counts undone reads too.
func (b *Buffer) HasLockedRead(key txn.Key) bool {
	return b.ReliesOn(key) || slices.ContainsFunc(b.undoneReads, func(r LockedRead) bool { return r.isOf(key) })
}

// InsertsOverLockedRead reports whether a new row has the key of one that was read under a lock.
// The commit could not tell that duplicate from another's change of the row.
func (b *Buffer) InsertsOverLockedRead() bool {
	return slices.ContainsFunc(b.lockedReads, func(r LockedRead) bool {
		position := b.Last(r.Table, r.Key)
		return position != None && b.At(position).Base == nil
	})
}

// LockedReads returns the locked reads in their order. The caller must not change them.
func (b *Buffer) LockedReads() []LockedRead { return b.lockedReads }

// LockedRows yields the committed versions that the transaction has replaced, or read under a lock.
func (b *Buffer) LockedRows() iter.Seq[LockedRead] {
	return func(yield func(LockedRead) bool) {
		for i := range b.writes.len {
			w := b.writes.at(i)
			if !w.superseded && w.Base != nil && w.BaseTime != txn.Tentative && !yield(LockedRead{w.Table, w.Key, w.BaseTime, txn.Exclusive}) {
				return
			}
		}
		for _, read := range b.lockedReads {
			if position := b.Last(read.Table, read.Key); position != None && b.writes.at(position).BaseTime == read.Time && read.Mode != txn.ForUpdate {
				continue
			}
			if !yield(read) {
				return
			}
		}
	}
}
