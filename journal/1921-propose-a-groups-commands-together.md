# Propose a group's commands together, just before the log's next write

Status: current. It replaces the held messages of [95](095-hold-proposals-during-a-sync.md).
Subject: Raft and its log.

## The problem

A write of the Tallow mix makes 2.2 Raft entries. Each was stepped by itself, although its messages then waited for the log's write and were merged.
Two fifths of a write's 360 allocations were inside Raft, nearly all for messages and `Ready` structs. The roofline: an entry costs 10 µs on three replicas alone, and 1.7 in batches of 16.

## Options

| | Result |
|---|---|
| **Queue the commands, and have the log's writer propose each group's in one message** | Below. No format changes |
| Several commands in one entry | Not built. What is left for an entry is a copy, a checksum and a slot, and it needs a new format |
| One loop that drives all groups | Not built. Groups have no goroutine for Raft ([11](011-step-raft-under-a-lock.md)), so a loop would add a hand-off to each message received. The log's writer is now that loop for proposals, and had to be woken anyway |
| Propose at the end of a write, in the frame of its acknowledgements | Not built. It saves a frame, but the leader's own write then comes a whole interval later, and a lone node waits for that |

A queued command is promised its index, and a shard counts on every accepted proposal being logged unless it stops leading. Raft drops proposals during a leadership transfer,
so the queue is emptied before one, and not used again until Raft has taken a proposal. A write that takes longer than a commit usually does is not waited for.

## Measured

Three nodes and their clients on four cores of a busy machine, 300,000 rows. A temporary switch changed the setting every 1.2 s, ten times each, in one cluster.

| 99% writes, flat out | CPU a request | Allocations | Syncs | Writes to peers | A write takes |
|---|--:|--:|--:|--:|--:|
| As it is now | 375 µs | 203 | 0.103 | 1.01 | 18.5 ms |
| Each command proposed and sent at once | 423 | 350 | 0.114 | 1.07 | 21.1 |
| That, and without [1922](1922-checkpoints-and-lazy-followers.md)'s changes | 452 | 364 | 0.117 | 1.09 | 22.8 |

The CPU figures are medians, and their paired differences have standard errors of 12%: a cycle of Go's collector or a compaction falls into one turn. The counts are steady.
The old and new binaries, in turn, cost 499 and 599 µs against 432 and 441, with 1.24 against 0.97 Raft frames and 2.6 to 2.9 against 2.5 sleeps of a thread.

**At half load there is no gain:** 341 µs a request of the mix either way (±1.2%, 8,000 a second). A group then has about one command for each write of the log.

## What did not help at half load

We guessed that syncs were the cost there, since a write caused 2.6 of them.

| Least time between syncs | Syncs a request | Writes to peers | CPU | A write takes |
|---|--:|--:|--:|--:|
| A third of the commit latency, as before | 0.52 | 3.2 | | 3.1 ms |
| 1 ms | 0.29 | 3.0 | -0.3 ±1.3% | 4.3 |
| 2 ms | 0.17 | 3.1 | -4.6 ±0.9% | 4.1 |

Two thirds fewer syncs bought under 5%, and would slow a few clients that only write severalfold. The writes to sockets did not fall. The rule stays.

We also guessed that hand-offs were. Commit ea310e2c serves prepares and locks on the connection's reader, by the ordinary code under a context that refuses to wait,
and lets an insert's outcome leave with the next frame. The commit after it takes both out. The CPU of a request **without** each, in 8 to 10 turns:

| | The mix, 8,000 a second | Writes, 3,000 a second | Writes, flat out |
|---|--:|--:|--:|
| Prepares on the reader | -2.2 ±1.6% | +0.8 ±1.4% | +0.5 ±7.8% |
| Later outcomes | -1.7 ±1.1% | -1.2 ±1.7% | -2.3 ±4.9% |

A prepare must wake the log's writer anyway, and Go runs a woken worker on the waker's thread. Later outcomes saved at most 0.3 of a write's 6 writes to sockets, and cost a timer.

## A second stream of syncs

A gateway answers only once its own disk has the entry or a receipt for it. When its replica was the last of three to sync, it synced the file of receipts too, which took 0.7 to 1.0% of all CPU.
It now waits for the log's write if that holds the entry and is prompt, and the file has left the profile. The total could not show so little (0 ±1%).

## Next

Flushes and compactions were 18% of one long profile. The log's bound of 32 MB forces a flush long before the memtable is full. A larger bound would make them rarer and longer,
and a restart slower; it should be tried together with a build's harm.
