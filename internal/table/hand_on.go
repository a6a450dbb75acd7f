package table

import (
	"slices"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/writeset"
)

// A block's COMMIT waits for a round of the time quorum before its prepares, and a hot row would be idle meanwhile. But the
// block has written all that it will. So it tells the leaders its rows first, and they pass those to the next writers as
// tentative rows (dependency.go). Their commits still follow the block's, and are checked against what it has really written.

// maxHandedBytes bounds the rows that a block so sends twice.
const maxHandedBytes = 32 << 10

// handOnRows does that for a small block that has had to queue for a row.
func (t *Txn) handOnRows() {
	if t.kv == nil || !t.kv.IsContended() || t.buffer.Len() > maxDependencies || t.buffer.Payload() > maxHandedBytes || !t.IsPlain() || !t.db.reached(wire.V7) || fault.On("table.keep-rows") {
		return
	}
	// The next writer may go on to take other locks. If the commit then needed one, the two would deadlock, which they cannot in PostgreSQL.
	if slices.ContainsFunc(t.buffer.Tables(), t.mayLockAtCommit) {
		return
	}
	for _, rows := range t.buffer.Tables() {
		for w := range t.buffer.Outcome(rows) {
			if w.Base == nil || w.Row == nil {
				continue
			}
			if key, err := t.db.locate(rows.Primary, w.Key); err == nil {
				t.kv.HandOn(key, w.Row)
			}
		}
	}
}

// mayLockAtCommit reports whether a table has a constraint whose check may have been deferred.
func (t *Txn) mayLockAtCommit(rows *writeset.Table) bool {
	keys := slices.Concat(rows.References(), t.hold.Schema.ReferencesTo(rows.ID))
	return slices.ContainsFunc(rows.Indexes, func(index *catalog.Index) bool { return index.Deferrable }) ||
		slices.ContainsFunc(keys, func(r catalog.Reference) bool { return r.Deferrable || r.Pending })
}
