# A broken replica stays in Raft, and tries again

Status: current.

## The problem

[117](117-failed-replica-stays-in-raft.md) kept a replica in Raft when its state machine failed, and listed three cases in which that was not enough.
Reading the code showed a fourth. Each now has a test in `internal/kv/replica/broken_test.go`, and on the old code each test waited out its minute.

- Raft lets no replica stand for election while it has a committed change of members to apply. If only the broken replica had the whole log, nobody was elected.
- A broken leader sent no snapshot, so it could not bring up a peer that was behind the start of its log.
- A replica whose snapshot failed to install left Raft.
- Nothing but a restart or a snapshot ended a breakdown, even after an error that had passed. A shard with one replica stayed down.

## The rule

Every failure of the store takes one path, and none is final. The replica goes on with all that needs only its log.

- It tells Raft that committed entries are applied, and passes on their changes of members. Its stored position does not move, so the log keeps those entries.
- It sends snapshots. 117 forbade that so that damage would not spread, but a damaged block fails its checksum when it is read.
- After a failed install it starts Raft again on its log, which the install has not touched. It opens no state machine until it has read its position from the store again.
- After 2 s it restarts itself from the store, as after a crash. The pause doubles up to 32 s. It counts as broken until it has applied past the place where it failed.

## Options for the retry

We first meant to open a new state machine under the running Raft node, which would cost a broken leader no election. But a second state machine
could then lead in the same term as the first, and would meet proposals in flight that it knows nothing of. Restarting Raft rules that out, and reuses the path of a snapshot.

## What remains

A replica whose files are unreadable cannot send what is in them, and one without a state machine serves no fetch of an index's files ([224](224-index-files-are-part-of-their-log-entry.md)).
If a second replica has lost its disk and the third needs that data, a majority has lost it, and the shard stays down as OPERATIONS.md describes.
