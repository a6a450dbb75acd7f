package table

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/expr"
)

// A firstWrite says how others knew a table when a transaction began to write it. DDL waits for no writer, so the commit compares that with the present.
type firstWrite struct {
	rows     *writeset.Table
	shared   *catalog.Table // nil if the transaction has made the table
	name     sharedName
	snapshot base.Timestamp
}

// A laterWrite says that, from a position on, a table's rows were written while others had another definition of it than at the firstWrite.
type laterWrite struct {
	rows   *writeset.Table
	from   int
	shared *catalog.Table
}

// noteLaterWrite comes before each write but the first to a table. from is its position.
func (u *usedDefinitions) noteLaterWrite(rows *writeset.Table, shared *catalog.Table, from int) {
	u.laterWrites = slices.DeleteFunc(u.laterWrites, func(undone laterWrite) bool { return undone.rows == rows && undone.from >= from })
	if shared != u.sharedAt(rows, from) {
		u.laterWrites = append(u.laterWrites, laterWrite{rows, from, shared})
	}
}

// sharedAt returns the definition that others had of a table at one of the writes to it, or nil.
func (u *usedDefinitions) sharedAt(rows *writeset.Table, position int) *catalog.Table {
	for _, later := range slices.Backward(u.laterWrites) {
		if later.rows == rows && later.from <= position {
			return later.shared
		}
	}
	return u.firstWriteTo(rows).shared
}

func (u *usedDefinitions) noteFirstWrite(rows *writeset.Table, published *catalog.Schema, snapshot base.Timestamp) {
	first := firstWrite{rows, published.TableByID(rows.ID), sharedNameOf(published, rows.ID), snapshot}
	u.laterWrites = slices.DeleteFunc(u.laterWrites, func(undone laterWrite) bool { return undone.rows == rows })
	if u.firstWrites == nil {
		u.firstWrites = u.oneFirstWrite[:0]
	}
	u.firstWrites = append(slices.DeleteFunc(u.firstWrites, func(undone firstWrite) bool { return undone.rows == rows }), first)
}

// firstWriteTo returns the zero value if no statement has written the rows.
func (u *usedDefinitions) firstWriteTo(rows *writeset.Table) firstWrite {
	for _, first := range u.firstWrites {
		if first.rows == rows && rows.Rows() > 0 {
			return first
		}
	}
	return firstWrite{}
}

// addKeyIndexes tells the shards what they need to know of the locks on a table's free keys: see shard/free_keys.go.
func (d *derivation) addKeyIndexes(rows *writeset.Table, table *codec.Table) error {
	shared, first := d.schema.Published().TableByID(rows.ID), d.used.firstWriteTo(rows)
	if shared == nil || first.shared == nil {
		return nil
	}
	confirms := !d.autocommit
	for _, index := range shared.Indexes {
		if index != shared.Primary() && !isInForce(index) {
			continue
		}
		keys := shardapi.KeyIndex{ID: index.ID, LockedAs: index.LockedAs}
		if confirms {
			keys = d.used.describeLocks(rows, shared, index)
		}
		if keys.Rerouted && !d.hasKeptTraces() {
			keys.Rewritten, keys.Rerouted = true, false
		}
		if compiled := table.Index(index.ID); keys.IsUnlocked() && compiled != nil {
			if err := d.listUnlocked(&keys, rows, compiled); err != nil {
				return err
			}
		}
		if confirms || keys.LockedAs != 0 {
			d.batch.KeyIndexes = append(d.batch.KeyIndexes, keys)
		}
	}
	return nil
}

// listUnlocked lists the keys that the transaction took before it knew of an index. The later ones have their locks there.
func (d *derivation) listUnlocked(keys *shardapi.KeyIndex, rows *writeset.Table, index *codec.Index) error {
	for position := range d.buffer.Len() {
		w := d.buffer.At(position)
		if w.Table != rows || w.Row == nil {
			continue
		}
		if guardsKeys(d.used.sharedAt(rows, position), index.ID) {
			continue
		}
		key, err := w.Key, error(nil)
		if !index.Primary {
			d.limitWork(index)
			key, err = w.NewUniqueValue(d.eval.env, index, w.Base)
		}
		if key != nil {
			keys.Unlocked = append(keys.Unlocked, shardapi.KeyDigest(key))
		} else if expr.Interrupted(err) { // after any other error the row had no value
			return err
		}
	}
	slices.Sort(keys.Unlocked)
	return nil
}

// describeLocks says since when the transaction may have had keys of an index, and whether its locks on them count there.
func (u *usedDefinitions) describeLocks(rows *writeset.Table, now *catalog.Table, index *catalog.Index) shardapi.KeyIndex {
	keys, write := shardapi.KeyIndex{ID: index.ID, LockedAs: index.LockedAs}, u.firstWriteTo(rows)
	write.describeLocks(&keys, now, index)
	for _, later := range u.laterWrites { // these may have locked values in an index that is newer than the first
		if later.rows == rows && later.shared != nil && !keys.IsUnlocked() && !guardsKeys(write.shared, index.ID) {
			write.shared, write.snapshot = later.shared, keys.Since
			write.describeLocks(&keys, now, index)
		}
	}
	return keys
}

// describeLocks does that for the writes under one definition.
func (f firstWrite) describeLocks(keys *shardapi.KeyIndex, now *catalog.Table, index *catalog.Index) {
	keys.Since = f.snapshot
	if index.ID == f.shared.Primary().ID || isInForce(f.shared.Index(index.ID)) {
		return
	}
	was := slices.IndexFunc(f.shared.Indexes, func(was *catalog.Index) bool { return isInForce(was) && was.LockName() == index.LockName() })
	switch {
	case now.Primary().ID != f.shared.Primary().ID:
		keys.Rewritten = true
	case was >= 0 && index.RoutesLike(f.shared.Indexes[was]):
		return
	case slices.ContainsFunc(f.shared.Indexes, func(was *catalog.Index) bool { return isInForce(was) && now.StandsFor(index, was) }):
		keys.Rerouted = true
	}
	keys.Since = max(keys.Since, index.ReadableAt)
}
