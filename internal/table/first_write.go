package table

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/writeset"
)

// A firstWrite says how others knew a table when a transaction began to write it. DDL waits for no writer, so the commit compares that with the present.
type firstWrite struct {
	rows     *writeset.Table
	shared   *catalog.Table // nil if the transaction has made the table
	name     sharedName
	snapshot base.Timestamp
}

func (u *usedDefinitions) noteFirstWrite(rows *writeset.Table, published *catalog.Schema, snapshot base.Timestamp) {
	first := firstWrite{rows, published.TableByID(rows.ID), sharedNameOf(published, rows.ID), snapshot}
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
func (d *derivation) addKeyIndexes(rows *writeset.Table) {
	shared, first := d.schema.Published().TableByID(rows.ID), d.used.firstWriteTo(rows)
	if shared == nil || first.shared == nil {
		return
	}
	confirms := !d.autocommit && d.db.reached(wire.V6)
	for _, index := range shared.Indexes {
		if index != shared.Primary() && !isInForce(index) {
			continue
		}
		keys := shardapi.KeyIndex{ID: index.ID, LockedAs: index.LockedAs}
		if confirms {
			first.describeLocks(&keys, shared, index)
		}
		if confirms || keys.LockedAs != 0 {
			d.batch.KeyIndexes = append(d.batch.KeyIndexes, keys)
		}
	}
}

// describeLocks says since when the transaction may have had keys of an index, and whether its locks on them count there.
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
