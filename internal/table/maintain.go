package table

import (
	"bytes"

	"ledgerline/internal/catalog"
	"ledgerline/internal/fault"
	"ledgerline/internal/table/codec"
)

// maintain says what a write does to an index in the given state. before and
// after are the entries of the row that it replaces and of the row that it
// leaves, nil where there is no row or a partial index omits it.
//
//	              removes before   adds after   is read
//	delete-only        yes             no          no
//	write-only         yes             yes         no
//	backfilled         yes             yes         no
//	readable           yes             yes         yes
//
// This is the heart of F1's online schema change. Leases let nodes be one state
// apart and no more, and any two neighbouring states agree:
//
//   - No entry is added until every node removes entries, or a node that has not
//     heard of the index would delete a row and leave its entry behind.
//   - The backfill starts only when every node adds entries, so a row is either
//     in its snapshot or has been given its entry by a later write.
//
// A removal is written even if the entry is not there yet. Its tombstone
// outranks the entry that the backfill brings later, from its older snapshot.
//
// An entry that stays the same is not written, even if it is not there yet. It
// is then the entry of the row in the backfill's snapshot, and will come.
func maintain(state catalog.State, before, after *codec.Entry) (remove, add *codec.Entry) {
	if !state.Deletes() || fault.On("table.skip-indexes") || state == catalog.DeleteOnly && fault.On("table.skip-delete-only") {
		return nil, nil
	}
	if !state.Inserts() {
		return before, nil
	}
	if before == nil || after == nil || !bytes.Equal(before.Key, after.Key) {
		return before, after
	}
	if !bytes.Equal(before.Value, after.Value) {
		return nil, after
	}
	return nil, nil
}
