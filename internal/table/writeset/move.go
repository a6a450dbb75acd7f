package writeset

import (
	"iter"
	"maps"
	"slices"
)

// A row whose primary key changes is two writes, a deletion and an insertion, which the buffer links.

// Move is Insert for a row that has left another key with the deletion at a position.
func (b *Buffer) Move(t *Table, key, row []byte, deletion int) error {
	if err := b.Insert(t, key, row); err != nil {
		return err
	}
	if b.moves == nil {
		b.moves, b.movedFrom = map[int]int{}, map[int]int{}
	}
	b.moves[deletion], b.movedFrom[b.writes.len-1] = b.writes.len-1, deletion
	return nil
}

// MovedTo returns the position of the insertion that goes with a deletion, if that is half of a move.
func (b *Buffer) MovedTo(deletion int) (insertion int, moved bool) {
	insertion, moved = b.moves[deletion]
	return insertion, moved
}

// Moves yields, for each committed row of a table that is now under another key, its first deletion and its last write.
func (b *Buffer) Moves(t *Table) iter.Seq2[*Write, *Write] {
	return func(yield func(*Write, *Write) bool) {
		if len(b.moves) == 0 {
			return
		}
		for _, position := range slices.Sorted(maps.Keys(b.moves)) {
			w := b.writes.at(position)
			if w.Table != t || w.Base == nil || b.firstDeletion(w, None) != position {
				continue
			}
			if last := b.destination(position); last.Row != nil && !yield(w, last) {
				return
			}
		}
	}
}

// firstDeletion returns the position of the first deletion of a write's key after a position, or None.
func (b *Buffer) firstDeletion(of *Write, after int) int {
	first := None
	for position := b.Last(of.Table, of.Key); position > after; position = int(b.writes.at(position).previous) {
		if b.writes.at(position).Row == nil {
			first = position
		}
	}
	return first
}

// destination returns a row's last write, under whatever key, given a deletion of it. That has no row if the row is gone.
func (b *Buffer) destination(deletion int) *Write {
	for {
		insertion, moved := b.moves[deletion]
		if !moved {
			return b.writes.at(deletion)
		}
		w := b.writes.at(insertion)
		deletion = b.firstDeletion(w, insertion)
		if deletion == None {
			return b.writes.at(b.Last(w.Table, w.Key))
		}
	}
}

// Fate returns the last version of the committed row that a key's last write replaces, and whether the row was then deleted.
// The write itself may be of another row, which has taken the key.
func (b *Buffer) Fate(last *Write) (row []byte, deleted bool) {
	if last.Row != nil && last.previous == None {
		return last.Row, false
	}
	if deletion := b.firstDeletion(last, None); deletion != None {
		last = b.destination(deletion)
	}
	switch {
	case last.Row != nil:
		return last.Row, false
	case last.previous == None:
		return last.Base, true
	}
	return b.writes.at(int(last.previous)).Row, true
}

// IsNewRow reports whether a key's last write is of a row that the transaction has inserted, if only in the place of a deleted one.
func (b *Buffer) IsNewRow(last *Write) bool {
	return last.Row != nil && b.VersionBefore(b.Last(last.Table, last.Key), 0, true) == nil
}

// VersionBefore returns what the row of the write at a position was before the writes from start on, or nil if it has been
// inserted since. Another row that had its key does not count. Unless acrossMoves is set, a change of key counts as an insertion.
func (b *Buffer) VersionBefore(position, start int, acrossMoves bool) []byte {
	for position >= start && b.writes.at(position).Row != nil {
		if deletion, moved := b.movedFrom[position]; moved && acrossMoves {
			position = deletion
		}
		w := b.writes.at(position)
		if w.previous == None {
			return w.Base
		}
		position = int(w.previous)
	}
	return b.writes.at(position).Row
}
