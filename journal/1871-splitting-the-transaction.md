# Splitting table.Txn, and the shard's messages

Status: current.
Subject: Transactions, isolation and locks.

## The problem

Every feature had added to `table.Txn`. At 32c6bd69 it had 106 methods and 43 fields, and `Statement` had 113 methods. The files were small, which
hid that. All of them could reach into the write buffer: `alter.go` and `rewritten.go` kept its count of bytes by hand, `dependency.go` changed a write's
base, and `newer.go` and `unique.go` edited its list of checks. The code that a shard runs for a pushdown sat in the same files as the gateway's,
although it must use no transaction, catalog or lease, and nothing enforced that. And `kv/shard` held both a state machine and the messages of its callers.

## What was done

| | 32c6bd69 | Just before | After |
|---|--:|--:|--:|
| `Txn`: fields | 43 | 40 | 24 |
| `Txn`: methods (exported) | 106 (43) | 98 (41) | 84 (41) |
| `Statement`: fields | 29 | 28 | 24 |
| `Statement`: methods (exported) | 113 (33) | 115 (33) | 111 (33) |
| Lines of package `table`, without tests | 10,862 | 10,274 | about 9,300 |

Fields are counted as lines of the struct. The middle column has the deletion of the analysis of tainted blocks, and other fixes.

- **`table/writeset`** (950 lines) is the buffer, its log, overlays, moves, locked reads and its charge of memory. Only `Buffer` changes a write.
  The three ways in which a write changes in place, which were spread over their callers, are `Rebase`, `Fill` and `Follow`.
- **`table/pushdown`** (450 lines) has functions that encode a filter, an aggregate, an index read or an update, and the `Evaluator` that runs them.
  Its messages stay unexported.
- **`kv/shardapi`** has the calls and messages of reads, locks and commits. What only a leader does with a write, such as the span that it latches, stayed behind.
- **Eight types took 23 of `Txn`'s fields**, each beside the code that uses it: `session`, `openScans`, `evaluation`, `usedDefinitions`, `upserts`,
  `lockRecovery`, `keyChecks` and `loading`. `Statement` got `grantLog` and `workMeter`. All are values inside their owner, so a transaction is still one allocation.

The golden encodings changed only in the names of packages. For `writeset`, the compiler's escape analysis was compared before and after, since an iterator that
is no longer inlined would put a commit's state on the heap: no variable newly moves there. Nothing was timed.

## What was rejected

- **A small API for `writeset`.** The plan counted 553 lines, and hoped for one. `Buffer` has 36 exported methods, because the overlay, the moves and the checks
  read the log's chain of versions, and had to come along. Leaving them behind meant exporting the log, the payload and the row finder, which is no interface.
- **Getters for a write's key, row and base.** They would hide nothing, as a slice can be changed through a getter too. Those are fields; the chain and the counts are private.
- **The statement's Env in the buffer**, where it was. Five places swapped or set it for reasons that have nothing to do with the buffer. It is now a parameter of the three methods that evaluate.
- **Embedding the groups in `Txn`.** No call would have changed and the count would have fallen, but every method would still be `Txn`'s.
- **Moving all of the shard's messages.** Those of jobs and reports carry the shard's own state, such as its locks and what a split's child inherits.
  They stay beside the code that serves them, so `kv/txn` still imports `kv/shard`.

## What is left

`Txn` and `Statement` are still large. Of their remaining methods, 36 are in the files of foreign keys, and they lock, scan and write through the
transaction, so moving their fields does not move them. They need an interface for constraints first. A block's DDL has 16 more, most of them exported.

## A failure that was not the split's

On a starved machine, the script "DELETE skips a row that an earlier waiter inserts in place of the deleted one" hung once. It passed 883 times in a row by itself, and 885 on
the code before the split. A waiter leaves a lock's queue every 200 ms, so that its gateway can look for a deadlock. If the holder ends in that gap, a later waiter gets the lock first,
and here keeps it until its block ends. With a pause of about 170 ms before the holder's commit, the code before the split failed in the eighth try. No answer is wrong, but the queue is not quite fair. It is not fixed.
