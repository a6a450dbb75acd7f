package shard

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// A leader applies small batches, since reads wait for their versions. The records of such a batch (prepares,
// outcomes, shared commits and watermarks) would outnumber its versions. So they are stored only at a checkpoint
// (replica.Machine), by when most prepares have their outcomes and need no record at all.
//
// After a crash the entries since the last checkpoint are applied again, over versions that may be stored already.
// That is harmless. Whatever lets versions be removed, such as a new safe point, is applied with a checkpoint.

// unstoredRecords says what the next checkpoint has to store, beside the prepares and outcomes.
type unstoredRecords struct {
	oldMarks marks                          // as stored
	obsolete [][]byte                       // the keys of resolved prepares' records
	commits  map[base.ShardID]sharedCommits // the new ones, by partner
	outcomes bundle                         // space for storeRecords
}

// notePrepared notes that a prepare is new, or has a new timestamp.
func (a *applier) notePrepared(p *prepare) {
	p.changed = true
	a.results = append(a.results, shardapi.Outcome{ID: p.ID, PrepareResult: shardapi.PrepareResult{Status: shardapi.Prepared, Time: p.time, Result: p.result}})
}

// noteResolved notes that a prepare's records are to be deleted.
func (a *applier) noteResolved(p *prepare) {
	for piece := range p.pieces {
		a.unstored.obsolete = append(a.unstored.obsolete, pieceKey(a.id, p.ID, piece))
	}
	if p.irrevocable.Load() {
		a.unstored.obsolete = append(a.unstored.obsolete, attemptKey(a.id, irrevocableKind, p.ID))
	}
}

// storeRecords brings the shard's records up to date.
func (a *applier) storeRecords() {
	for _, key := range a.unstored.obsolete {
		a.delete(key)
	}
	outcomes := a.unstored.outcomes[:0] // a leader may be reading the results
	for _, result := range a.results {
		if result.IsOutcome() {
			outcomes = append(outcomes, result)
		}
	}
	a.setOutcomes(outcomes)
	for _, p := range a.prepares {
		if p.changed {
			p.changed = false
			a.storePrepare(p)
		}
	}
	a.storeShared()
	if a.next.marks != a.unstored.oldMarks {
		a.setRecord(store.RecordKey(a.id, marksKind, nil), &a.next.marks)
	}
	clear(outcomes)
	a.unstored = unstoredRecords{oldMarks: a.next.marks, commits: a.unstored.commits, outcomes: outcomes}
}

// appliedResult returns the last prepare result or outcome that has applied for an attempt.
func (l *leader) appliedResult(id shardapi.ID) (result shardapi.PrepareResult, found bool, err error) {
	for _, r := range slices.Backward(l.unstoredResults) {
		if r.ID == id {
			return r.PrepareResult, true, nil
		}
	}
	return l.storedResult(id)
}
