package table

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
)

// What a block has read of a table can reach a later write to it in three ways: through a table that the writing statement reads,
// through a column of the same row that an earlier commit or job of the block has assigned, or through the client, which sends it
// back as values. A write for which one of them is open is tainted. It may be out of date, whatever its values and its keys are,
// so it is judged by versions alone (copied.go). Any other write does what it would do in a transaction of its own (but see added.go).

// A Target says what a statement does to a table that it writes.
type Target struct {
	ID               catalog.TableID
	Inserts, Deletes bool
	Reads, Assigns   []int // slots
	HasValues        bool  // it has a constant, a parameter, a subquery or a FROM
	Joined           bool  // the statement uses another table too, or this one twice
}

// A writtenTable sums up a transaction's Targets for one table. A savepoint undoes none of it.
type writtenTable struct {
	tainted  bool
	refilled bool // by a tainted INSERT
	deleted  bool // by a DELETE, even one that found no row
	assigned []int
	matched  []int // the slots that its tainted statements have read, by which they may have chosen rows
}

func (t *Txn) wrote(r *firstRead) writtenTable { return t.targets[r.table.ID] }

// ReturnsRows says that the client may learn what the statement reads.
func (s *Statement) ReturnsRows() { s.returnsRows = true }

// MayHint says that the statement's count of rows, or its effect on a setting or a sequence, may depend on the values that it reads.
func (s *Statement) MayHint() { s.mayHint = true }

// Hint says that the client may have learned of a row without being sent it, as it can from an error. That taints later inserts, which could
// bring the row back. It taints no update, or a backfill in several statements would fail beside inserts.
func (t *Txn) Hint() {
	for i := range t.firstReads {
		t.firstReads[i].hinted = true
	}
}

// MayCopy says that the statement writes, and which tables it reads other than as the target of a write.
func (s *Statement) MayCopy(sources []catalog.TableID, targets []Target) {
	t := s.txn
	t.mayCopy, s.sources, s.readsOnlyTargets = true, sources, len(sources) == 0
	if t.targets == nil {
		t.targets = map[catalog.TableID]writtenTable{}
	}
	for _, target := range targets {
		tainted := target.Joined
		if r := t.readOf(target.ID); r != nil {
			tainted = tainted || r.shown && (target.Inserts || target.HasValues) || r.hinted && target.Inserts || target.readsCopy(r)
			r.reread = r.reread || tainted && target.Inserts // which is a use of the read, though it need not scan
		}
		w := t.targets[target.ID]
		w.tainted = w.tainted || tainted
		w.refilled = w.refilled || target.Inserts && tainted
		w.deleted = w.deleted || target.Deletes
		w.assigned = addSlots(w.assigned, target.Assigns)
		if tainted {
			w.matched = addSlots(w.matched, target.Reads)
		}
		t.targets[target.ID] = w
	}
}

func addSlots(set, slots []int) []int {
	for _, slot := range slots {
		if !slices.Contains(set, slot) {
			set = append(set, slot)
		}
	}
	return set
}

// readsCopy reports whether a statement may take a column's value from another column, which the block has filled before a job.
func (target Target) readsCopy(r *firstRead) bool {
	return slices.ContainsFunc(target.Reads, func(read int) bool {
		return slices.Contains(r.copies, read) && slices.ContainsFunc(target.Assigns, func(slot int) bool { return slot != read })
	})
}

// writtenColumns returns how many columns another may have given their values since a time, in the version that an update replaces.
// A row that has been inserted or has got its key since then is not the one that was read, so the columns that it lacks count too.
func writtenColumns(w *write, since base.Timestamp) int {
	stored := codec.RemainderOf(w.base, 0, w.baseTime)
	if isNewer(stored.Inserted, since) {
		return len(w.table.Columns)
	}
	return stored.Columns
}
