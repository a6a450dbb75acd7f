package table

import (
	"cmp"
	"slices"
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
)

// A block may be idle while unique indexes come and go. So its node takes note of them on its behalf: see retired.go.

// A retiredIndex is a primary or unique index in which keys are no longer taken.
type retiredIndex struct {
	*catalog.Index
	table     *catalog.Table // the last definition under which they were
	version   uint64         // of the first schema under which they are not
	at        base.Timestamp // when the node learnt of that
	succeeded bool           // another index stands for it
	// unseen says that the node had no lease while the successor was made, so that there may have been yet another between them.
	// Nothing in the successor tells: two REINDEXes look like one, and so does a rewrite with or without one.
	unseen bool
	// leftToCommit says that the block has lost locks, and need not look for that reason as long as commitLooksIn holds.
	leftToCommit bool
}

// retiredBetween compares two definitions of a table. The later is nil if it has been dropped.
func retiredBetween(before, after *catalog.Table, skipsVersions bool) (retired []retiredIndex) {
	for _, index := range before.Indexes {
		if !guardsKeys(before, index.ID) || guardsKeys(after, index.ID) {
			continue
		}
		rewritten := !guardsKeys(after, before.Primary().ID)
		r := retiredIndex{Index: index, table: before, succeeded: rewritten}
		if after != nil && !index.Primary {
			for _, next := range after.Indexes {
				if isInForce(next) && !next.Primary && (rewritten || after.StandsFor(next, index)) { // a rewrite may change the keys' types
					r.succeeded = true
					r.unseen = r.unseen || skipsVersions && before.Index(next.ID) == nil
				}
			}
		}
		retired = append(retired, r)
	}
	return retired
}

// guardsKeys reports whether a statement under a definition, which may be nil, locks the keys that it takes in an index.
func guardsKeys(table *catalog.Table, id base.IndexID) bool {
	return table != nil && (table.Primary().ID == id || isInForce(table.Index(id)))
}

// keyWatches are those of a node's open blocks.
type keyWatches struct {
	mu     sync.Mutex
	schema *catalog.Schema // the last that the node has asked to lease
	recent []retiredIndex  // for statements that began before them, and have yet to take a key
	open   map[*keyWatch]bool
}

// A keyWatch is what a node notes for one block. The mutex of the keyWatches guards it.
type keyWatch struct {
	tables  []*catalog.Table // the definitions under which the block has written; only the block changes this
	retired []retiredIndex   // of those tables, oldest first, until the block has looked there
	// pin holds garbage collection back once an index may get to have the block's values without their locks. It does not keep what
	// has been collected before, nor outlast the node's lease. So all the traces are there only while the safe point is below pinnedAt.
	pin      *txn.Txn
	pinnedAt base.Timestamp
	lapses   uint64 // the node's, at that time
}

// watchKeys comes before a statement locks the keys that it has taken in a table.
func (s *Statement) watchKeys(id catalog.TableID) {
	db, w, published := s.txn.db, &s.txn.keyWatch, s.schema.Published()
	table := published.TableByID(id)
	if s.txn.autocommit || table == nil || slices.Contains(w.tables, table) {
		return
	}
	all := &db.keyWatches
	all.mu.Lock()
	defer all.mu.Unlock()
	isNew := !w.watches(id)
	all.open[w], w.tables = true, append(w.tables, table)
	if all.schema != nil && all.schema.Version > published.Version {
		for _, r := range all.recent {
			if isNew && r.table.ID == id && r.version > published.Version {
				w.retired = append(w.retired, r)
			}
		}
		published = all.schema
	}
	w.pinIfExposed(db, published, s.snapshot)
}

func (w *keyWatch) watches(id catalog.TableID) bool {
	return slices.ContainsFunc(w.tables, func(t *catalog.Table) bool { return t.ID == id })
}

func (w *keyWatch) pinIfExposed(db *DB, schema *catalog.Schema, now base.Timestamp) {
	if w.pin == nil && slices.ContainsFunc(w.tables, func(then *catalog.Table) bool { return mayLoseLocks(then, schema.TableByID(then.ID)) }) {
		w.pin, w.pinnedAt, w.lapses = db.txns.Begin(txn.ReadCommitted), now, db.leases.Lapses()
		w.pin.SetSnapshot(max(db.txns.SafePoint(), 1))
	}
}

// mayLoseLocks reports whether a table has an index that could take the place of one in an earlier definition, but not its locks.
func mayLoseLocks(then, now *catalog.Table) bool {
	return guardsKeys(now, then.Primary().ID) && slices.ContainsFunc(now.Indexes, func(next *catalog.Index) bool {
		return next.Unique && next.State.Inserts() && !next.ForTarget && !guardsKeys(then, next.ID) &&
			slices.ContainsFunc(then.Indexes, func(was *catalog.Index) bool {
				return isInForce(was) && !was.Primary && next.MayStandFor(was) && !next.SharesLocks(was)
			})
	})
}

// noteSchema is a lease.Watcher.
func (db *DB) noteSchema(leased, schema *catalog.Schema, now base.Timestamp) {
	all := &db.keyWatches
	all.mu.Lock()
	defer all.mu.Unlock()
	before := cmp.Or(all.schema, leased)
	if before == nil || schema.Version <= before.Version {
		return
	}
	all.schema = schema
	all.recent = slices.DeleteFunc(all.recent, func(r retiredIndex) bool { return r.at < db.txns.SafePoint() })
	known, skipsVersions := len(all.recent), schema.Version > before.Version+1
	for _, table := range before.Tables() {
		if after := schema.TableByID(table.ID); after != nil && after != table {
			for _, r := range retiredBetween(table, after, skipsVersions) {
				r.version, r.at = schema.Version, now
				all.recent = append(all.recent, r)
			}
		}
	}
	if skipsVersions { // the pin may come too late
		now = 0
	}
	for w := range all.open {
		for _, r := range all.recent[known:] {
			if w.watches(r.table.ID) {
				w.retired = append(w.retired, r)
			}
		}
		w.pinIfExposed(db, schema, now)
	}
}

// retiredBy returns the indexes that a schema has retired, and in which the transaction has yet to look.
func (t *Txn) retiredBy(schema *catalog.Schema) []retiredIndex {
	if len(t.keyWatch.tables) == 0 {
		return nil
	}
	t.db.keyWatches.mu.Lock()
	defer t.db.keyWatches.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(t.keyWatch.retired), func(r retiredIndex) bool {
		return r.version > schema.Published().Version || r.leftToCommit && commitLooksIn(schema, r)
	})
}

func (t *Txn) leaveToCommit(index *catalog.Index) {
	t.db.keyWatches.mu.Lock()
	defer t.db.keyWatches.mu.Unlock()
	for i := range t.keyWatch.retired {
		if r := &t.keyWatch.retired[i]; r.Index == index {
			r.leftToCommit = true
		}
	}
}

func (t *Txn) forgetRetired(index *catalog.Index) {
	t.db.keyWatches.mu.Lock()
	defer t.db.keyWatches.mu.Unlock()
	t.keyWatch.retired = slices.DeleteFunc(t.keyWatch.retired, func(r retiredIndex) bool { return r.Index == index })
}

// hasKeptTraces reports whether the pin has kept all that rivals have left in indexes which replaced others.
// After a lapse the node cannot say so, since it may not have heard yet where the safe point has got to.
func (t *Txn) hasKeptTraces() bool {
	t.db.keyWatches.mu.Lock()
	defer t.db.keyWatches.mu.Unlock()
	return t.db.txns.SafePoint() < t.keyWatch.pinnedAt && !t.db.leases.LapsedSince(t.keyWatch.lapses)
}

func (t *Txn) endKeyWatch() {
	if len(t.keyWatch.tables) == 0 {
		return
	}
	t.db.keyWatches.mu.Lock()
	defer t.db.keyWatches.mu.Unlock()
	delete(t.db.keyWatches.open, &t.keyWatch)
	if t.keyWatch.pin != nil {
		t.keyWatch.pin.Rollback()
	}
	t.keyWatch = keyWatch{}
}
