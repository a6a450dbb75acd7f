# Attempts on the builds that start again

Status: current.

An independent check of journals 1030 to 1033. It found [journal 1200](1200-an-incomplete-index-proves-nothing.md) and [journal 1201](1201-a-cancelled-alter-table-started-again.md), and no index that was published with a wrong entry.

## What was run, and held

- The owner was killed at four points of a restart: twice in the rollback, at the new index's first step, and once it was pinned. Each build ended whole and unique, and left no pin.
- 20 unique builds ran beside 18 writers, which moved values between rows or sent doomed inserts of one value. The network was delayed, and most had slow disks or a node that kept pausing. None failed, and no `ALTER TABLE` needed a second job.
- Four inserts of 150,000 rows, under a lease of 1 s, slow disks and a delayed network. All committed. Only one needed a lease of its own, and one retry.
- Torture seeds 77101 to 77103, of 45 s each, with the two fixes. 16 seeds of the simulation from 1798875000 on, before them.

## Only read

The race with the gate's closing, REINDEX, a rewrite, DDL in a block, the paused split, and an owner or gateway of the last release, with the new key of a dropped index's record.

## Changes to existing tests

| Commit | Verdict |
|---|---|
| change: start a build again when a write has left out entries that it could hold | Right to change: the old test asserted the bug. The workload is the same, and it wants a whole index. But nothing showed any longer that the write left out its entries; a later commit adds that assertion. |
| test/unique: leave the large write's rows in place for the second build | Stricter: the second build must hold all the rows. It took 45 s under the race detector on busy cores, against waits of 2 minutes. |
| shard: hold a slow commit to its node's lease too | Stricter, by reading: a known bug's test became an ordinary one, with the same steps. |
| table: let a write overtake a stuck commit of its value in a build's last round | As strict, by reading: it only adds tests. |
| change: have a paused split give way to a build | As strict, by reading: it only adds a case. |
| docs: record what builds and slow commits now wait for, with a test of what stays open | As strict, by reading: it only adds a test and an assertion. |
| test/disk: bound the rows that fill a small disk | As strict, by reading: the test is new, and still requires the disk to fill, now by the node's own report. |
| change: have a test wait for a lock, and record the attempts on the fixes for SQL | As strict, by reading: the case is new, the write still commits after the statement's snapshot, and the same refusal is required. |
| table: do not follow a rewrite that another has overtaken | As strict, by reading: it only adds steps. |
| table: a commit that has only locked a row waits for the end of a rewrite | As strict, by reading: it only adds a case. |
| transport, store: restore a fuzz seed and the most changes during a scan | Stricter, by reading: both ranges of inputs grow. |
| membership: release the snapshots of a move whose target has died | Stricter, by reading: it adds checks after the old ones. |
| cli: dev has a lease of 3 s again, and its status is asked once | Stricter: a shorter lease and no retry. It passed 6 of 6 runs on busy cores. |
| overload: restore the bursts in a failover, and the clients that never pause | Stricter, by reading: one test gains a workload, and the other's load comes in bursts again, with the same checks. |
| cost: both tests allow one confirmation of the time for each statement | Stricter, by reading: one bound is lower, and one is new. |
| test/membership: put a sleep on a line of its own | As strict, by reading: only the layout changes. |
| sql, table: notice five more copies, and postpone a DROP COLUMN only if that changes nothing | As strict, by reading: it only adds cases. |
| sql: an old snapshot keeps a row of NULLs, and a parallel dump notices new labels | Stricter, by reading: two tests of known bugs became ordinary ones, with more cases. |
| member: remove a dead voter at once, and stay unready until a voter has caught up; documents | As strict, by reading: it only adds a test. |
| sql: keep the locks of a statement that is run again, and bound its retries by time | As strict, by reading: it only adds tests. |
| node: a full node deletes dropped indexes ahead of its log, and idle files are scrubbed | As strict, by reading: it only adds tests. |
| crash: a crash inside the embedded etcd starts the node again | Stricter, by reading: a known bug's test now requires the restart and a working node. The rule on host calls exempts one more package, which only the command imports, so no simulated node runs it. |
| split: give way to a build while waiting for a transaction's locks | As strict, by reading: it only adds a test. |
| replica, shard: a broken replica fetches and serves SST sets, and one that waits for a set does not lead | As strict, by reading: the harness gains a fault that is off unless a test sets it. |
