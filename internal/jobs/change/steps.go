// Package change runs online schema changes, by the protocol of F1 (Rae et al., VLDB 2013).
// It is the counterpart of TiDB's DDL owner. The protocol has two other parts: the index
// states are in catalog/state.go, and the schema leases in lease/rule.go.
//
// Any node records a change as a job in etcd. One elected owner runs all jobs
// concurrently. It keeps nothing that matters in memory: a job's next step follows from
// its record alone (job.next, below), and every step can be repeated. A transition is a
// job's edit of the catalog. The cluster has settled on a catalog version when no node
// holds a lease on an earlier one.
//
// # The path of a CREATE INDEX
//
//  1. The gateway calls Jobs.CreateIndex (jobs.go), which tries the change on its own copy
//     of the catalog, samples the table and records the job. It then calls Jobs.Wait.
//  2. The owner sees the record (owner.go), and starts a goroutine for it (run.go). The
//     publisher (publisher.go) makes a catalog version that gives the index its name and id
//     (transition.go). Its state is absent, so writes ignore it.
//  3. The owner has every shard open its side log, which lists the rows that change from then
//     on (shard_command.go). It records a snapshot above all the earlier writes (build.go).
//  4. It pins the snapshot on every shard, which stops MVCC garbage collection there, and
//     calls backfill.Service.Build. That scans the table at the snapshot and ingests the
//     entries as SST files: see package backfill.
//  5. It adds the entries of the writes since the snapshot, from the side logs, until it is
//     not far behind (catch_up.go). The index becomes delete-only, and then write-only.
//  6. Once the cluster has settled on that, the owner fences every shard, so that it refuses
//     writes made under older versions. It catches up with all the writes that the shards had
//     accepted. The index becomes backfilled.
//  7. The owner looks for duplicates in a unique index, and ends the pin. It closes the index's
//     build gate, which fails if a committed write has objected (validate.go). The index
//     becomes readable.
//  8. Once the cluster has settled on that, the job is recorded as ended, and Wait returns.
//
// Nodes of version 2 have no side log. A job that was recorded while there were any follows F1
// to the letter: it goes to write-only first, and takes its snapshot at the fence of step 6.
//
// A REINDEX builds a new index in this way, swaps the names of the two, and drops the old one.
//
// All other DDL is a job of the kind changeTables: see commit.go, and then alter.go.
//
// A DROP INDEX, or a build that fails or is cancelled, takes the index down to absent.
// Dropped-index GC deletes its keys later (index_gc.go).
//
// # Invariants
//
//   - A version is published only when the cluster has settled on the one
//     before, and it moves an index by at most one state.
//   - A step commits together with the job's record, and only if the record and
//     the owner's term are unchanged. So a cancellation, a deposed owner and a
//     step can race, and exactly one wins.
//   - An index becomes backfilled only when it has the entries of every write up to a
//     fence at write-only. Its gate is closed only while it is backfilled.
//   - A job is reported as ended only when no lease on an earlier version is left.
//   - An index that does not become readable never refuses a write (validate.go).
//   - A rollback is a drop. It finds the index by id, and never by name.
//
// The order of the locks is owner.beginningSplits, owner.mu, then run.mu.
package change

import "ledgerline/internal/schema/catalog"

// A step is what the owner does next for a job.
type step uint8

const (
	// Publish a catalog version with the job's next transition (transition.go).
	stepTransition step = iota
	// Record a snapshot, above which every write is in a side log or maintains the index.
	stepSnapshot
	// Pin that snapshot, and add the entries of its rows.
	stepBackfill
	// Add the entries of the writes since then until few are left, and move to delete-only.
	stepCatchUp
	// Wait until every node writes the index, fence out the writes of those that did
	// not, add the entries of all that they wrote, and move to backfilled.
	stepFinalCatchUp
	// Show that a unique index holds no duplicate, and record that the gate may close.
	stepValidate
	// Close the index's gate and move to readable, unless a write has objected.
	stepPublish
	// Make a transaction's reservation ready for its commit point, and learn if that has passed (commit.go).
	stepPrepare
	stepDecide
	// Give the rows their volatile defaults, and validate foreign keys (alter.go).
	stepFill
	stepReferences
	// Do nothing until the job is resumed or cancelled.
	stepPaused
	// Wait until every node has the last version, and report the job as ended.
	stepFinish
	// Have shards split, or roll back the splits that are under way (split.go).
	stepSplit
)

func (j *job) next() step {
	building := j.Kind == createIndex && j.Error == nil && j.started()
	backfilling := building && j.State == j.backfillState() && j.CaughtUp == 0
	switch {
	case j.Kind == splitShards && !j.InFinalState:
		return stepSplit
	case j.InFinalState, j.Error != nil && !j.started():
		return stepFinish
	case j.Kind == changeTables:
		return j.nextForTables()
	case backfilling && j.Snapshot != 0:
		return stepBackfill // the backfill pauses by itself, and so keeps its work
	case building && j.Closing:
		return stepPublish // even if paused: the index may be refusing writes already
	case j.Kind == dropIndex && j.State == catalog.WriteOnly:
		return stepTransition // even if paused: the index refuses writes until it is delete-only
	case j.Paused && j.Error == nil:
		return stepPaused
	case backfilling:
		return stepSnapshot
	case building && j.State == catalog.Absent:
		return stepCatchUp
	case building && j.State == catalog.WriteOnly:
		return stepFinalCatchUp
	case building && j.State == catalog.Backfilled:
		return stepValidate
	default:
		return stepTransition
	}
}

func (j *job) nextForTables() step {
	switch {
	case j.Error != nil:
		return stepTransition
	case j.Phase == reserved && j.Ready:
		return stepDecide
	case j.Phase == reserved:
		return stepPrepare
	case j.Phase == filling:
		return stepFill // it pauses by itself, as does the next
	case j.Phase == validating:
		return stepReferences
	case j.Phase == building && j.Paused && !j.Closing:
		return stepPaused
	default:
		return stepTransition
	}
}

// firstState returns the state in which a new index enters the catalog.
func (j *job) firstState() catalog.State { return min(j.backfillState(), catalog.DeleteOnly) }

// backfillState returns the state in which a new index is backfilled.
func (j *job) backfillState() catalog.State {
	if j.SideLog {
		return catalog.Absent
	}
	return catalog.WriteOnly
}

// advanceState moves the job's index one state: up for a build, and down for a drop
// or for a build that has failed.
func (j *job) advanceState() {
	if j.Kind == createIndex && j.Error == nil {
		j.State = j.State.Up()
	} else {
		j.State = j.State.Down()
	}
	j.InFinalState, j.Closing = j.State == catalog.Readable && j.Replaces == 0 || j.State == catalog.Absent, false
}

// isSwapDue reports whether the job is a REINDEX whose new index has become readable. Every node has that
// version before the next is published, so each can read one of the two indexes at all times.
func (j *job) isSwapDue() bool {
	return j.Kind == createIndex && j.Replaces != 0 && j.State == catalog.Readable
}

// beginNextRound makes the job's next transition start a new round of validation, and leave the state as it is.
func (j *job) beginNextRound() { j.Round, j.Closing = j.Round+1, false }

// cancellable reports whether the job may be cancelled. An index whose gate may be closed may have
// refused a write, and one that is being dropped may have missed a write, so neither change can be
// undone.
func (j *job) cancellable() bool {
	return !j.InFinalState && !j.Closing && !j.isSwapDue() && (j.Kind == createIndex || !j.started() || j.Kind == changeTables && (j.Phase == admitting || j.Phase >= filling))
}
