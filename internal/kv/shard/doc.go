// Package shard is the Raft state machine of one shard. It is an MVCC key-value store, a
// participant in parallel commits (two-phase commit with no coordinator record), and the
// place where F1 schema leases are enforced and backfilled SSTs are ingested. It knows
// keys and values only as bytes.
//
// A transaction commits in attempts, and an attempt that is in flight at a shard's leader
// is a write intent. The leader latches the intent's keys, checks it against the stored
// versions, gives it a timestamp and proposes it to Raft. Every replica then applies the
// entry without deciding anything again. The gateway gets its prepare result once the
// entry is committed, and the intent lasts until its versions are stored or it aborts.
// An attempt on one shard commits with that one entry: a one-phase commit. An attempt on
// several is committed once all of them have prepared it, unless its gateway withdraws a
// prepare (invariant 5), and each logs the outcome later. A Raft term's entries commit as a
// prefix, so an attempt that was checked on top of another never commits without it.
//
// # Invariants
//
//  1. No key gets a version at or below a timestamp at which the shard has served a read of it. A
//     leader assigns timestamps above all such reads (readmarks.go). It serves only up to the end
//     of its read lease, which is in the log, and its successor starts above that.
//     Only an index that nobody reads yet gets older versions: see ingest.go and replay.go.
//  2. A read at T waits for every intent on its keys that could commit at or below T.
//  3. An attempt commits only if what it expects of its keys holds until its outcome.
//     That check does not rest on row locks, which may be lost. An attempt can also ask to be
//     refused if another may have had one of its locks. A row's next holder then sees all that it has committed.
//  4. An attempt commits only at a timestamp inside the schema lease that it was derived
//     under, and only if that schema version is not fenced off.
//  5. An attempt that the shard was asked about, and had not seen, is refused for good. An
//     outcome is forgotten only when no shard can need it. A prepare is withdrawn only for
//     its gateway, and only if nobody else has heard of it: before anybody else does, the
//     log records that the prepare is irrevocable.
//  6. A read below the GC safe point, or of a removed index, is an error.
//  7. An attempt that was checked on top of an undecided prepare depends on it. It commits only
//     if that one does, and at a later timestamp. Until that is known, the shard reports no
//     prepare result for it (dependency.go).
//  8. A shard that is sealed for a split has no prepare, and serves no read, lock or attempt. Nor
//     does a new shard, until it has all of its parent's versions and watermarks (split.go, child.go).
//  9. An attempt that a row lock could have held up commits above every time that had passed when the lock's holder
//     was asked to end. Either the holder commits here, or its release closes the past (releaseUncommitted).
//
// # Parts
//
// A Host has a machine for each of the node's replicas, and a machine has a leader while
// it leads. The leader owns a locktable.Table, an intentSet, a readValidationSet and a
// rowcache.Cache. The machine owns an ingester, for an index build's SSTs.
// Each is reached only through its methods.
//
// # Order of the locks
//
// A goroutine that holds one of these may take only those further down:
//
//	machine.aheadOfLog       storing a commit before its outcome is logged, against GC
//	ingester.mu              ingesting a build's SSTs, against GC
//	machine.mu               the replicated state, and all that the leader owns
//	the replica.Group's lock
//
// Nothing is taken under ingestPolicy.mu.
//
// Every method of leader is called with machine.mu held, and returns with it held. A method
// may release it in between only if it takes a context or its name ends in Unlocking. After
// such a call the leader's state may have changed, and the leader may have been deposed.
package shard
