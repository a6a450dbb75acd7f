package catalog

import (
	"cmp"
	"slices"

	"ledgerline/internal/base"
)

// LockName returns the id under which an index's unique values are locked, however often REINDEX has replaced it.
func (ix *Index) LockName() base.IndexID { return cmp.Or(ix.LockedAs, ix.ID) }

// InheritLocks makes the locks on an index's unique values count in its Successor.
func (ix *Index) InheritLocks(old *Index) {
	if ix.Unique {
		ix.LockedAs = old.LockName()
	}
}

// StandsFor reports whether one of t's unique indexes is an earlier one, or may have taken its place: by REINDEX, or by being made before that was dropped.
func (t *Table) StandsFor(ix, earlier *Index) bool {
	still := t.Index(earlier.ID)
	return ix.LockName() == earlier.LockName() || (still == nil || !still.State.Reads()) && ix.MayStandFor(earlier)
}

// MayStandFor reports whether StandsFor will hold if the earlier index is dropped. It is enough that their keys have
// a column in common, since the new one may fold its case, have a wider type for it, or leave another out.
func (ix *Index) MayStandFor(earlier *Index) bool {
	return ix.LockName() == earlier.LockName() || slices.ContainsFunc(ix.Keys, func(key Key) bool { return slices.ContainsFunc(earlier.Keys, key.overlaps) })
}

func (k Key) overlaps(other Key) bool {
	columns := other.Expr.Columns()
	return k.Expr.Equal(other.Expr) || slices.ContainsFunc(k.Expr.Columns(), func(slot int) bool { return slices.Contains(columns, slot) })
}

// SharesLocks reports whether a lock on a value in one index keeps others from it in both.
func (ix *Index) SharesLocks(other *Index) bool {
	return ix.LockName() == other.LockName() && ix.RoutesLike(other)
}

// RoutesLike reports whether two indexes on the same keys put each value on the same shard. Routing by range depends on the id.
func (ix *Index) RoutesLike(other *Index) bool {
	return !ix.Ranged() && !other.Ranged() && slices.Equal(ix.Routing, other.Routing) && slices.Equal(ix.Heavy, other.Heavy)
}

// IndexOfLock is IndexByID, but also finds the index that has inherited the locks of one that is gone.
func (s *Schema) IndexOfLock(id base.IndexID) (*Table, *Index) {
	if t, ix := s.IndexByID(id); ix != nil {
		return t, ix
	}
	for _, t := range s.tables {
		for _, ix := range t.Indexes {
			if ix.LockName() == id {
				return t, ix
			}
		}
	}
	return nil, nil
}
