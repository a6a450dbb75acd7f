// Package fault provides failpoints. A test can stop a real process at a chosen line, emulate a
// failure, or switch off one safeguard to show that a check notices. This works only in a binary
// built with the tag "faults". In any other, the calls compile to nothing.
//
// A test steers such a binary over HTTP:
//
//	GET    /fault/points/NAME            the point's State
//	PUT    /fault/points/NAME?do=ACTION  what happens to those who reach it
//	PUT    /fault/switches/NAME          On(NAME) is true from now on
//	DELETE /fault/switches/NAME          and false again
//
// [Variable] turns switches on from the start. Whoever adds a switch or a point lists it below, beside those of its
// package.
//
// # Switches for the environment
//
// Each says what the node suffers.
//
//   - cut-to/ID, cut-from/ID: Its traffic to or from that node is silently lost, through a third node too.
//   - cut-link/ID: The connections that it opens straight to that node carry nothing. A third node can still forward.
//   - hold/POINT: Set from the start: that point holds whoever reaches it, until the test releases it.
//   - advisory.keep-sessions: It does not cancel the statements that have lost their advisory locks, as if their writes were
//     on their way already.
//   - cut-etcd: It cannot reach etcd.
//   - etcd.small-quota: The quota of the control data is 4 MB.
//   - net.delay: All that it sends to other nodes is up to 50 ms late.
//   - net.judged-slow: It takes itself for much slower than its peers, whatever they say.
//   - disk.volatile: Set from the start: what it has not synced is lost when it is killed, as in a power cut.
//   - disk.slow: Each sync takes up to 200 ms.
//   - disk.hung: No sync returns.
//   - disk.full: It has no free space, and every write to a file fails.
//   - disk.fail-sync/KIND: Syncs of its files of one kind fail: log, sst, MANIFEST or RECEIPTS. As on Linux, what they
//     did not save stays readable, in later processes too, until a test calls disk.EvictCache.
//   - clock.fast, clock.slow: Its raw clock gains or loses 100 ppm, so two nodes can be at the bound.
//   - clock.stopped: Its raw clock stands still, and no other clock shows it, as on a frozen virtual machine.
//   - clock.suspended: Its raw clock stands still, and its boot clock jumps ahead, as after a suspension.
//   - clock.keep-members: As the timekeeper, it is late for ever in giving the time quorum other members.
//   - clock.relays: It asks the time quorum through a relay, however small the cluster is.
//   - clock.two-relays: Its group has two relays, as beyond 128 nodes.
//   - clock.stand-still: Its time stays where it was when this was first on, as when the time quorum is ahead of its sample.
//   - clock.leap, clock.no-step: It puts the time quorum 3.6 s ahead, once, as a new epoch can. As the timekeeper it does not
//     follow that, as if there were none.
//   - clock.long-lead: It reads keys 30 ms ahead of a snapshot whose round is under way, as if that were very slow.
//   - clock.stepped: Its wall clock steps forward by 50 ms.
//   - clock.wall-ahead, clock.wall-at-end: Set from the start: a cold start finds the wall clock two hours fast, or a
//     second short of the last timestamp.
//   - clock.wide: Its uncertainty interval is 30 ms wider on each side, as after a slow probe.
//   - clock.far: Its Earliest is 50 ms behind, and no message raises it, as if all had come over a slow link.
//   - clock.very-wide: The same by 500 ms, which outlasts a commit even on a slow machine.
//   - txn.delay-comparison: It does not compare the shards that it holds with their partners, and so serves none of them.
//   - txn.await-silent-gateways: It recovers nothing of a gateway that does not answer, so a commit that a test holds stays
//     undecided through a stall.
//   - replica.frozen: Its replicas neither tick nor exchange messages, so a deposed leader still believes that it leads.
//     The rest of the node goes on.
//   - replica.long-election-timeout: Set from the start: its replicas wait 30 s before an election, so a leader changes
//     only by a leadership transfer.
//   - replica.hasty-splits: One measurement, and any rate of requests, is enough for it to split a shard for its load.
//   - pgwire.no-drain-timeout: When it is stopped, it waits longer for its clients.
//   - placement.stale: Its copy of the shard map no longer changes.
//   - node.cannot-lead: It transfers all its leaderships to its peers.
//   - node.short-of-space: It tells the cluster that its disk is nearly full, so that history gives way.
//   - node.cannot-announce: It fails to tell the cluster that a shard has lost writes.
//   - node.busy, node.idle: It reports its processors as fully busy, or as idle, for load-based leadership transfer.
//   - shard.fail-apply: Its replicas fail to apply their logs.
//   - shard.no-lease-handler: Set from the start: it has no handler for a leader's question about its lease, like a node
//     that is starting.
//   - replica.keep-epoch: The disk epoch advances only at a start, so a copy of the disk stays as good as one from the last
//     5 s.
//   - expr.other-machine: Its arithmetic and its rules for time zones have another fingerprint.
//   - catalog.any-function: It lets an index call a function whose values depend on the machine, as format version 2 did.
//   - version.last: Set from the start: its binary supports only up to the last release's version. It is for the simulation, which cannot
//     run a release: other tests use testcluster.Options.Release.
//   - version.next: Its binary claims to support one more format version, as after an upgrade.
//   - change.eager-catch-up: As the owner of a build it makes a pass over the side logs before write-only, as it would
//     after a long backfill.
//   - change.no-side-log: Its CREATE INDEX backfills in the write-only state, as that of a new primary key does.
//   - ddl.no-name-casts: Its views are stored without added casts on the literals that name a relation or an enum, as
//     2f7de1f stored most.
//   - ddl.any-column-type: Its new tables can have columns of types such as regclass, and an identity column can become too
//     narrow for its sequence, as 4942465 allowed.
//   - feed.brief-logs: The shards' change logs outlast its change feeds by only 3 s.
//   - feed.deaf: It learns of a change to a publication only from the catalog, as if its watch were slow.
//   - relay.always: Jobs reach the nodes through relays, as they do beyond 16 nodes.
//   - shard.keep-locks: Its shards take no locks from a transaction whose gateway is silent.
//   - shard.small-validations: The check of a read from a dropped index takes four keys at a time, and queues only 16 KB of
//     writes.
//   - table.no-key-locks: Its statements take no locks for foreign keys, as if a leader had lost them all.
//   - table.no-doubts: In a unique build's last round its writes wait for others of their value, as they do at a sealed gate.
//   - table.spill-early: Its transactions count as half full at five rows, and its loads commit 16 rows at a time.
//   - bulk.small-batches: A batch of a bulk job takes at most four rows.
//   - bulk.impatient: A bulk job gives up after two turns that lack memory.
//   - table.confirm-first: Its writes have the time confirmed before their first call, as under format version 6.
//   - table.keep-rows: Its blocks hand no row on before their prepares.
//   - table.never-plain: None of its transactions counts as plain, so each statement and commit looks for the rare cases.
//   - expr.panic: Every call of the SQL function reverse panics.
//   - backfill.patient-copies: A copy of an SST set is not given up for making no progress.
//   - spool.spill: All its temporary data goes to disk, and a build's entries go to other nodes in feeds.
//   - store.flush-scans: A build's or a check's scan flushes the memtable, as it must when it cannot read that apart from
//     the files.
//   - store.flush-ingests: Every ingest flushes the memtable, so that a small store has files to corrupt.
//   - backfill.small-disk, spool.disk-full, backfill.disk-full: A build finds its disk full: in the estimate, while
//     spilling, or while receiving files.
//   - lease.late-end: Set from the start: its lease ends a period late, as if cluster time stood still after each renewal.
//   - lease.never-adopt: It stays alive, but learns of no new schema version.
//   - catalog.deaf, lease.deaf-tracker, change.deaf-owner, txn.deaf-limits: Its watch on the catalog, on leases, on jobs or on the safe point falls silent.
//
// These are emulations, with limits. The cuts and net.delay do not touch etcd's traffic. The disk switches reach
// the Raft log, the store and temporary files, but not the embedded etcd's files or the node's identity. disk.volatile
// loses or tears the unsynced data of open files, up to 8 MB of each; it never undoes the making, renaming or removal of a
// file. Only real machines test the rest.
//
// # Switches for safeguards
//
// These switch a safeguard off, to show that a check notices. Each says what is gone. The flags are those of "ledgerline torture".
//
//   - table.skip-delete-only: the delete-only state; it shows only in a job without a side log
//   - catchup.no-read-ahead: the reading of side logs during the backfill
//   - catchup.skip: the entries of the writes that a side log lists
//   - shard.no-deadline, shard.no-fence: the shard's two checks of a write's schema lease: its deadline, and its version
//   - lease.no-grant-guard: the wait for old leases before the next version
//   - lease.no-confirm-grant: the round of the time quorum between a version's grant and its use
//   - lease.expire-by-clock: the passing of a lease's end at the time quorum
//   - clock.no-confirm, clock.no-raise: the time quorum's round in Confirm, or in WaitPast
//   - clock.trust-snapshot: a query's second run, if a register is above the snapshot that it has read at
//   - txn.trust-early-lock: a second call for a lock that was granted beside the round, if the leader's lease proves older
//   - clock.no-majority: all answers of a round but one
//   - clock.ignore-restart, clock.ignore-seal: a member's refusal to answer after a restart, or once it is sealed
//   - backfill.late-timestamp: giving backfilled entries the snapshot's timestamp, and the comparison of hashes that would
//     notice
//   - table.skip-indexes, backfill.lose-entry: index maintenance by writes, or one entry of each shard in a build
//   - shard.no-pin: the pin that keeps history and tombstones during a build
//   - sql.no-snapshot-wait: the wait until a snapshot that outlasts its statement has passed
//   - txn.no-commit-wait: the wait until a commit's timestamp has passed
//   - shard.no-read-marks: a commit's place above the reads of its keys
//   - shard.no-release-mark, table.trust-first-round: a commit's place above a wait: for a row lock whose holder commits
//     nothing, and for anything outside the shards
//   - shard.no-leader-lease: the leader's read lease
//   - disk.trust-cache: writing the end of each log again at a start; the loss shows after disk.fail-sync
//   - raftlog.no-fsync: syncing the Raft log, except for its disk epochs; the loss shows when every node is killed under
//     disk.volatile
//   - shard.no-unique-lock: both guards on a unique value: the statement's lock, and the shard's write intent during a
//     commit
//   - shard.trust-tentative-rows: the check that a row has the value that its writer was given under early lock release
//   - table.ignore-marks: the check that no child has committed since a deletion searched for children; it shows once locks
//     are lost, as under table.no-key-locks
//   - change.keep-searches: the refusal, after a foreign key's fence, of deletions that searched for children before it
//   - tablelock.ignore-silence: a table lock's wait for a node that does not answer, and the revoking of its tenure
//   - replica.trust-disk: the check for an old or empty disk, and the recovery request to the peers after a crash
//   - replica.no-voter-record: the voter record, in that recovery: a replica that has data asks only the voters that its
//     own disk lists
//   - shard.trust-lost-locks: the refusal of a commit whose row lock another may have had; this and the next three switches need
//     --locks
//   - table.ignore-moves, table.skip-changed-rows: following a row to its new primary key; and the 40001 for a row that has
//     changed since the snapshot
//   - plan.aggregate-skips-locks: the locks of a FOR UPDATE under an aggregate
//   - control.ignore-silent-peers: the first node's wait for those in its --join, on a disk from when it was alone; it
//     needs --grown
//   - shard.serve-when-sealed, split.no-last-pass, shard.split-forgets-history: a split's seal, its copy of the last
//     changes, and its copy of old versions
//
// # Points that count rare races
//
//   - table.stale-lease: A shard refused a write because its schema lease was stale, and the gateway derived the write
//     again.
//   - clock.following: The timekeeper is about to give the time quorum other members.
//   - clock.sealed: The node has sealed an epoch of the time quorum, and has not written the next.
//   - lease.renewed: etcd has granted or extended the node's lease.
//   - lease.unconfirmed: Too few nodes confirmed the time for a statement, which asks again.
//   - table.objecting: A write met a possible duplicate in a unique index that was being validated, and is about to commit
//     with an objection.
//   - table.unknown-reference: A commit has a row with columns that its node does not know, in a table that may be getting
//     a foreign key, and is about to wait.
//   - shard.refused-unseen: A shard was asked about a commit that it had not seen.
//   - shard.cascading-abort: An attempt aborted because one that it depended on did.
//   - table.rebase: A tentative row turned out otherwise.
//   - table.reference-refused: A shard refused a commit for a foreign key, and the gateway did the statement's work again.
//   - feed.scan: A change feed has to scan a shard, whose change log has a gap.
//   - feed.slot-awaits-ddl: A new slot waits for a transaction with DDL that is committing.
//   - shard.lock-wait: A request queued for a lock.
//   - tablelock.wait, tablelock.jump: A request queued for a table's lock; and one jumped that queue to avoid a deadlock.
//   - shard.fetch-sst-set: A replica had missed a backfill's SST set, and fetched it.
//   - replica.snapshot-ingested: A replica was rebuilt from a snapshot.
//
// # Points at which a test can stop a node
//
//   - pgwire.login: A client of a node with certificates has named its user, who is about to be looked up.
//   - system.sample-table: A view of statistics is about to sample a table.
//   - sql.start: A statement has been parsed and bound, and has yet to take its schema.
//   - table.statement: A statement has its schema and timestamp.
//   - sql.copy-out: It is a COPY, and about to send rows.
//   - sql.copy-as-of: It copies a table as of a time, and is about to write a batch.
//   - table.replaced-confirmed: Its block drops or truncates a table, and has asked at its commit whether it still has its row locks.
//   - table.searched: It has looked for a parent's children.
//   - table.awaiting-rebuild: It needs the judgement of an invalid unique index, and is about to wait.
//   - table.commit: It has checked its lease, and not yet sent the commit.
//   - change.recording, sequence.setting: A job is about to be recorded, and a setval to be sent. Each has its fence.
//   - tablelock.firm: A table lock's record is firm, and the nodes have yet to be asked.
//   - txn.advance-snapshot, txn.stale-snapshot: A query's first read is to advance its snapshot, or the query must run again.
//   - clock.round: A round of the time quorum has begun, and has asked nobody yet.
//   - txn.locked-unconfirmed: A call for locks has returned, and the round beside it may not have.
//   - txn.locking-again: That round has shown that the answer may be old.
//   - txn.gc-asked, txn.gc-published: The nodes have been asked about a new GC safe point, or its round has ended.
//   - txn.awaiting-safe-point: The import of a snapshot waits for the end of that round.
//   - txn.compared: Held shards have been compared with all others, and any loss has been announced.
//   - txn.between-prepares: A commit has one node left to ask: itself, if it leads any of the shards.
//   - txn.after-prepare: Its prepares have returned.
//   - shard.before-prepare: A call has arrived.
//   - shard.after-prepare: A call's prepare results are committed, and not yet sent.
//   - shard.shared: A replica applies a commit that it shares with other shards.
//   - store.committing: A replica is about to store what it has applied.
//   - store.discarding: The store is about to delete a shard's part of a dropped index.
//   - shard.validation-scan: A commit that read a dropped index scans a page, which has its view of the store.
//   - backfill.scan, backfill.load, backfill.ingest, shard.ingested, backfill.verify, backfill.duplicates: The steps of a
//     backfill.
//   - backfill.follow: The dispatcher begins to poll one of a phase's last nodes directly.
//   - backfill.feed, backfill.feed-failed: A node is about to feed entries to a sort on another; that one falls back to pages.
//   - backfill.copy, shard.await-sst-set: A replica is about to receive an SST set; its log waits for that copy.
//   - backfill.duplicates-scan: It reads the whole index.
//   - change.queued: A job is queued.
//   - change.rebuilding: The migration is about to try the rebuild of an index.
//   - change.awaiting-build: The migration holds the revision back for a client's build.
//   - change.revising: The migration has dealt with the indexes, and is about to raise the revision.
//   - change.swapping: It has raised the revision, and is about to swap an index for its successor.
//   - change.up.STATE, change.down.STATE: Its index is in that state.
//   - change.logging: The side logs are open.
//   - change.pinned, change.built, change.caught-up: Steps of a build.
//   - catchup.read: A node has read its side logs.
//   - catchup.read-ahead: It has read some more of one during the backfill.
//   - catchup.held-write: A pass takes a write that was read ahead.
//   - change.settled, change.fenced: Steps in the write-only state.
//   - change.publishing: The index is validated.
//   - change.keys-scanned: A new foreign key's gate is still open.
//   - change.filled, change.validated: The rows have their volatile defaults; the gates of those and of new foreign keys are closed.
//   - change.history-recorded: The definitions that a version outdates are dated, and it is yet to be published.
//   - change.closing: A job's gate is about to close.
//   - change.awaiting-doubted: Before the wait for the commits that a gate's doubts may be about.
//   - change.locking-gate, change.closed: It closes. Also passed for a gate that an ALTER TABLE leaves open until its last.
//   - change.watching-gate: Before each of the owner's periodic looks at a gate.
//   - change.scanning-shard, change.scan-recorded: Before the scan of a shard for orphans, and after the record of such
//     scans.
//   - sql.awaiting-change: A statement is about to wait for another's change to its table.
//   - sql.committing-ddl: A commit with DDL is about to submit its job.
//   - sql.notifying: A transaction has committed, and is about to send its notifications.
//   - change.commit.PHASE: The commit of a transaction's DDL is admitting, reserved, installing or retiring.
//   - change.bulk, bulk.committing: A bulk job is about to take a step, or one of its batches to commit.
//   - change.staged: A job has done a statement's work, and its block is about to go on.
//   - table.loading: A block is about to store a batch of an index that it builds by itself.
//   - split.delivered: A part of a split's snapshot has been offered to the replicas, and is yet to be logged.
//   - shard.fetched-part: A replica that has missed such a part has read it from a peer.
//   - replica.founding: A node is about to store its replica of a split's new shard.
//   - member.promoted, member.removing-voter: etcd's leader has promoted a learner, or is about to remove a voter.
//   - admission.give-way: A request waits for a late call to etcd.
//   - pushdown.reduced, pushdown.update: A shard has run a statement's pushdown over a page, or is about to on a row.
//   - feed.calling: A change feed is about to call one of the shards, on a goroutine for that call.
//   - feed.updating: The record of a slot or of a publication is about to be written.
//   - change.transition: A job's transition is about to be made, for the next version.
//   - expr.yield: A long evaluation has run for another millisecond.
//   - shard.collected: A replica has swept for a new GC safe point, which leaves no garbage in small indexes.
//
// # Metrics for a checker
//
// ledgerline_role{role=…} is 1 on the timekeeper, the jobs' owner, the etcd-leader and each etcd-voter. On an idle cluster
// these return to 0: ledgerline_shard_pins, ledgerline_shard_locks, ledgerline_shard_attempts (each over the shards that
// the node leads) and ledgerline_temporary_bytes.
package fault

// Variable names the environment variable that lists, with commas between
// them, the faults that are on when the process starts.
const Variable = "LEDGERLINE_FAULTS"

// An Action says what happens to a goroutine that reaches a point.
type Action string

// Every action but Hold and Panic applies once, and then gives way to Pass.
const (
	Pass     Action = "pass"      // it goes on, and so does every goroutine held there
	Hold     Action = "hold"      // it waits for Pass
	HoldNext Action = "hold-next" // it waits for Pass, and later ones do not
	Pause    Action = "pause"     // the process stops until it is sent SIGCONT
	Kill     Action = "kill"      // the process dies
	Panic    Action = "panic"     // it panics, and so does each that comes before Pass
)

// State is what a test may learn about a point.
type State struct {
	Hits int // how often it has been reached
	Held int // how many goroutines wait there
}
