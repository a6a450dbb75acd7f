# Checking the tests that were made steady

Status: current.
Subject: Fault tests and the checker.

An independent check of every change to an existing test from 1d06dda9 to 1e540895, a hundred files. It follows [2063](2063-checking-the-tests-and-promises-again.md).
Most were made so that a test passes on a starved machine, which is also the easiest way to make it blind. **Four were eased and are strict again. Two were eased and stay so. Two wait around the product.**

## Eased

| Change | What it let through | Now |
|---|---|---|
| 7bfda6d4, `TestMachineLostDuringBuild` | One paused node had got 72000. The change accepted that on every node, in all six cases, for any statement of over a second. But a sound node's statement that waits for a failover is just the one whose snapshot must be kept. | **Strict.** A node's lease is what keeps its snapshots, so 72000 fails the test unless that node has had to take a new one. |
| 0b89014b, the fast wall clock | The retained snapshot had to last 10 s, and before 20 s. | **Strict:** 20 s. |
| 0b89014b, a start after a loss | Only one node's log was read, and no client asked any more. | **Strict:** `check_index` must succeed too. |
| 0b89014b, the wide row's scan | Ten tries in place of 300, which a slow machine can finish before any waiter has come. | **Strict:** the tries begin once the waiters are there. |
| a1748db9, the console | A row lock may be lost twice in 22 tries. | Left. The test is about the page, the loss is a known bug (E5), and `test/txn` allows none. |
| e5fa3138 and 6db5a7d7, upserts | 100 rows in place of 600, and no limit in time. | Left. It was an expected failure, which could not fail, and now it bounds the attempts. `TestUpsertsInDifferentOrdersAllEnd` keeps 600 rows, with 12 clients. A turn lasts 250 ms, so we doubt that 80 clients with 600 rows are safe on a starved machine. |

## Waited around

395c29df adds steps to the tests of table locks. One makes a slow node learn of a queue before its writer comes, and one waits for a release that has outlasted its transaction.
PostgreSQL needs neither. No lock is granted wrongly, so L3 holds, but both differences are now in KNOWN-BUGS.md. `TestACancelOrAClosedConnectionEndsAWaitOrALock` still needs a node to learn of a queue by itself.

The same commit runs the lock tests that fail no node without elections. That avoids the known bug of E5, which keeps its own test. Their answers are the same, and the tests with a failover are unchanged.

## The rest

| Change | Verdict |
|---|---|
| 36a2c3bb, 4e632cbd, 992e8fd5, 3424e860, 8573e2b9, c01a807b | Stricter: a race that always goes the bad way, a further case or step of CI, or a wait that asks for more. |
| 86932f8e | Stricter: one more point of a split at which the torture stops a node. |
| ad735809 | Stricter: the model of the voters has new cases, and the old ones do not shun. |
| d05c9773, 35832b39, 55567605, 8fbd4cf8, bad834bb | As strict. Only the set-up changed. |
| 8025d153, 8eb47db2 | As strict about every outcome. Two statement timeouts grew, from 1 s to 30 s and from 4 s to a minute. Each only ends a hang: the test still needs the other error. |
| 5200cd97 | As strict. A commit is tried again only after the shard's whole wait, and the order is still checked. |
| 506221cb, 0157e1d2 | As strict. The relays' bounds stay, with one more size. |
| 3281080e, 71ece167 | Together they leave every drawn seed as it was. So no drawn seed forces a long lead: that takes the variant `long-lead`. |
| 763c61c3, a11e7a71, and the rest of 0b89014b and e5fa3138 | They follow deliberate changes, or turn an expected failure into an assertion. No test was lost: each of the eleven names that went has a successor. |

The others add cases or follow a signature. The golden messages changed only for version 6, and for the worker process, which runs its node's own binary.
The script of `EXPLAIN` has 17 buyers in place of 7, since a fetched row now costs 7.

## Later changes

| Change | Verdict |
|---|---|
| 5ad5f1ed | As strict about G3, with more cases. It follows a deliberate change, whose price is a 40001 with no rival. That breaks E5 in one more way, which is now listed. |
| bb08a8aa | **A limit was raised after a seed had failed, and is wider than it need be.** The old bound was wrong: a gateway without a replica does sync a receipt. But above three nodes every write now gets those two fsyncs, also one that stores no receipt. The next step is to grant them write by write. |

The others only add cases. Nobody else has yet checked our own 1349e666, and we did not see its new conditions fail on a broken product.

## The runs

Each was made once, on four cores at a low priority, beside a full run of CI. **None broke a promise.**

| Commit | Run | Result |
|---|---|---|
| 1e540895 | The 99 outside reproductions | 98 say ok, one of them after the mending below. The other shows the accepted limit of etcd's former members on old disks. |
| 1e540895 | The black-box checker, seed 452273, five nodes, a retention of 5 s | 60,958 operations, 85 index changes, 5 faults |
| dabf222e | The same, seed 452276, three nodes, with old disks and a blackout | 114,500 operations, 212 index changes, 7 faults |
| dabf222e | Its 25 probes, seed 452277 | All held |
| dabf222e | Serializable transactions replayed in PostgreSQL, seed 452274 | 6,940 agree, under 12 faults and 73 index changes |
| dabf222e | `ALTER TABLE` under traffic, seed 452275, without retyping a foreign key | ok: 132 full audits, 6 faults |

The script about the modes of a node's files had no verdict, since an empty directory no longer founds a cluster. Our copy runs `ledgerline init --alone` after the start, and is otherwise the same.
The checker did not exercise P3a, O2, O5, O6 or X2, and its load has none of the new features.

## What is still broken

The manual admits breaches of 17 of the outside list's 66 promises, against 19 before and a goal of five. S13 and O14 are mended. These are left:
P1b, P4a, P4b, P4d, P4e, P6f, S1, S9, S14, E5, O3, O5, O7, O8, O10, O11 and X3. None is a lost write or a wrong answer.
The new features have 21 promises. KNOWN-BUGS.md names those of them that are broken.
