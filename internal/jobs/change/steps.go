// Package change runs online schema changes, by the protocol of F1 (Rae et al., VLDB 2013).
// It is the counterpart of TiDB's DDL owner. The protocol has two other parts: the index
// states are in catalog/state.go, and the schema leases in lease/rule.go.
//
// Any node records a change as a job in etcd. One elected owner runs all jobs
// concurrently. It keeps nothing that matters in memory: a job's next step follows from
// its record alone (job.next, below), and every step can be repeated. Each kind of job has
// its own state and rules: kinds.go lists them. A transition is a job's edit of the catalog. The
// cluster has settled on a catalog version when no node holds a lease on an earlier one.
//
// # The path of a CREATE INDEX
//
//  1. The gateway calls Jobs.CreateIndex (create_index.go), which tries the change on its own copy
//     of the catalog, samples the table and records the job. It then calls Jobs.Wait.
//  2. The owner sees the record (owner.go), and starts a goroutine for it (run.go). The
//     publisher (publisher.go) makes a catalog version that gives the index its name and id
//     (buildJob.addIndex). Its state is absent, so writes ignore it.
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
// A build without a side log, such as that of a new primary key (alter.go), follows F1 to the
// letter: it goes to write-only first, and takes its snapshot at the fence of step 6.
//
// A REINDEX builds a new index in this way, swaps the names of the two, and drops the old one.
//
// All other DDL is a job of the kind changeTables: see commit.go, and then alter.go and stage.go.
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

import "context"

// A step is what the owner does next for a job. Each kind declares its own beside these.
type step string

const (
	// Publish a catalog version with the job's next transition (transition.go).
	stepTransition step = "transition"
	// Do nothing until the job is resumed or cancelled.
	stepPaused step = "paused"
	// Wait until every node has the last version, and report the job as ended.
	stepFinish step = "finish"
)

// An action takes a step. It gets a copy of the whole record, since it ends by saving or proposing that.
type action func(*run, context.Context, job) error

func (j *job) next() step { return j.rules().next() }
