# One quota type serves every byte budget

Status: current.

## The problem

A review counted twelve throttles in the server. The nine budgets of bytes that we found had six implementations: a queue under a
mutex, four kinds of atomic counter, and `x/sync`'s weighted semaphore. Each had its own name for taking and giving back.

## Before and after

| What is bounded | Before | After |
|---|---|---|
| Large messages; large statements | `admission.Room` | `Quota.Acquire` or `AcquireLow`, through `admission.Reserve`, which words the errors |
| Expressions, sorts and groups; what sessions keep | `admission.Pool` and its accounts | `Quota.Account` |
| Uncommitted writes | `table.budget` | `Quota.TryAcquireWithin`, and `Charge` for a small transaction |
| Large commits under way | `table.commitRoom`, a semaphore | `Quota.Acquire` |
| Long scans | `table.scanRoom`, a count of scans | `Quota.TryAcquire` of the least that a scan needs |
| One attempt's prepares under way | a semaphore in `txn.window` | `Quota.Acquire` |
| Temporary data kept off the disk | a counter in `spool.Space` | `Quota.TryAcquire` |
| Shards in wide commits; recoveries of wide commits (counts, not bytes) | two semaphores | `Quota` |

No limit and no error message changed. These throttles stay, because they are not budgets that a user takes from and gives back to:

- CPU: the admission gate, `pace`, and the backfill's worker slots.
- Rate: the limiter of replica moves, and the pause of a bulk load when Pebble's level 0 is deep.
- Backpressure on a measured quantity: Raft's backlog, a lagging follower, the full heap, and the check of free disk before a build.
- The limits on connections.

## Options

| Option | Against |
|---|---|
| `x/sync/semaphore` everywhere | It has no priorities and does not say how much is free. Every call takes a mutex, and every write is charged. |
| One mutex around the counter and the queues | The same mutex on every write. |
| An atomic counter, and a mutex only for waiters (chosen) | A release must not miss a waiter that is just arriving. The order of two atomic operations prevents that, and a concurrent test checks it. |

The options were judged by reading, not measured. We expected the change to remove lines, and it did not: the policies and
their error messages were most of the old code, and they stay with their callers. The gain is one implementation in place of six.

## Runtime tuning

The same change gathered the tuning of the garbage collector, huge pages ([101](101-huge-pages.md)), malloc, time slices and timer slack into package
`tuning`. Its off switch, `LEDGERLINE_TUNING=off`, is an environment variable and not a flag, because malloc is configured before Go parses any flag.
