package table

import (
	"bytes"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
)

// Maintain says what a write does to an index in the given state. before and
// after are the entries of the row that it replaces and of the row that it
// leaves, nil where there is no row or a partial index omits it.
//
//	              removes before   adds after   is read
//	absent             no              no          no
//	delete-only        yes             no          no
//	write-only         yes             yes         no
//	backfilled         yes             yes         no
//	readable           yes             yes         yes
//
// This is the core of F1's online schema change. Schema leases let nodes be one state
// apart and no more, and any two neighbouring states are safe together:
//
//   - No entry is added until every node removes entries, or a node that has not
//     heard of the index would delete a row and leave its entry behind.
//   - The index counts as backfilled only when every node adds entries, and the job
//     has added those of all earlier writes.
//
// The job takes the entries of a snapshot from the backfill. For each later write that did not
// maintain the index in full, it calls Maintain as write-only, and stores the result with that
// write's timestamp (package catchup). That is safe because an earlier state never does anything
// that write-only would not.
//
// A removal is written even if the entry is not there yet. Under MVCC its tombstone hides
// the entry that the job adds later, with an older timestamp.
//
// An entry that stays the same is not written, even if it is not there yet: the job will add it.
func Maintain(state catalog.State, before, after *codec.Entry) (remove, add *codec.Entry) {
	moves := before == nil || after == nil || !bytes.Equal(before.Key, after.Key)
	if state.Deletes() && moves {
		remove = before
	}
	if state.Inserts() && (moves || !bytes.Equal(before.Value, after.Value)) {
		add = after
	}
	return remove, add
}
