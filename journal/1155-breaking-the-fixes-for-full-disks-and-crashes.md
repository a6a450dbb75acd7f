# Breaking the fixes for full disks, broken replicas and crashes in etcd

Status: current. An independent check of [1070](1070-a-full-node-deletes-what-was-dropped.md) to [1074](1074-scrub-idle-files.md) found three bugs.

## A leader read an index that it had deleted ahead of its log

1070 assumed that a replica applies a committed removal before it next serves. But a leader whose applying lags goes on serving, while its followers already report the removal.
A scan at an old snapshot then returned no rows, and no error. In a cluster that also takes a reader whose snapshot no longer holds the safe point back, as on a node that was paused.

The shard host now remembers what it has discarded, and such a read fails with `72000`, as it does after the removal has applied. `TestALeaderReadsNothingThatItDiscardedAheadOfItsLog` got the empty answer before that.
It costs one atomic load for each key or span that is read.

## A restart after a crash in etcd

- The process lost its parent-death signal, since `execve` keeps only the thread that crashed. A node of `ledgerline dev` or of a test would have outlived its supervisor. The handler now sets it again.
- Nothing spaced the restarts out: one came 12 ms after the start. A crash at every start would have filled the log with stacks. The handler now waits out the process's first second, as other restarts do. SIGTERM and SIGINT end that wait.

`TestOnlyACrashInEtcdStartsTheProcessAgain` failed on both points.

## What held, by reading only

| Guess | Why not |
|---|---|
| An index ID is used again after its removal. | A shard's phase of an index only advances, so the removal is final on that shard anyway. |
| A snapshot, an SST set or a split's child comes from the emptied replica. | The receiver applies or inherits the removal before it serves. |
| The last release answers `RemovedOn` wrongly, or scans the whole index. | It reports the same phase, and reads at most one page. |
| A fetch sees half a snapshot or half an erasure. | Both replace the shard atomically, and each page checks the marker. |
| A rebuild waits for a fetch for ever. | Halting the replica cancels the fetch. |
| A restart hides a panic of etcd's Raft from the tests. | They search the logs for it. |
| The scrub takes a deleted file for damage. | Files are unlinked and never cut short, and a failure to open one is ignored. |
| `removeReplaced` removes a voter that stays. | It removes only one that is both down and leaving, and only beyond the wanted size. |
| `/ready` stays 503 on a former voter. | A node that knows itself as a voter repeats its discovery while its member is stopped. |
