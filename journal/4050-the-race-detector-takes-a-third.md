# The race detector takes a third of the cluster tests

Status: current.
Subject: Fault tests and the checker.

**The problem.** A whole `.ci/run` took 36 to 40 minutes on 32 cores. In one run of 2,118 s the cluster tests began at 557 s, and took 1,560 s with and without the race detector.
That part is bound by CPU, so no order of the steps shortens it much, and [an earlier try](1830-two-tiers-and-a-ci-that-fills-the-machine.md) only overbooked the machine. The aim was 20 minutes, with every test in every run.

## What the tests cost

We ran each of the 967 cluster tests of `e213b35d` in a process of its own, against a server built with `-cover`. The machine's load was 100 to 370, and the tests had the lowest priority.
So the elapsed times are too long, and the CPU times probably are too. They are good for an order and for shares, which is how `testrun` uses them.

They took 10,182 CPU-s, where a sample of 33 tests had suggested 5,500. The eleven heaviest took 25% of that. Under the race detector, 385 light tests took 3.9 times their CPU, and 15 others, mostly of the build, 4.6 times.

A greedy list adds the test with the most new blocks for its CPU time. The suite reaches 47,772 blocks.

| Share of those blocks | Tests | CPU-s | Share of the CPU |
|--:|--:|--:|--:|
| 90% | 168 | 403 | 4% |
| 95% | 218 | 851 | 8% |
| **98%** | **357** | **1,650** | **16%** |
| 99% | 451 | 2,503 | 25% |
| 99.9% | 545 | 4,693 | 46% |
| 100% | 572 | 6,684 | 66% |

**A wrong guess:** we had meant the list to reach every block, and expected it to be small. But nearly every heavy fault test reaches a few blocks that no other does, so that list would have saved only a third.

## The choice

The race detector takes the fault tests in `.ci/race.txt` and the list of 98%, which together are 439 tests and 27% of the CPU. Changed tests add up to 6%, and a draw fills up to 32%, but adds at least 2%.
No test was left out for having failed: the lists were made from costs, blocks and subjects alone.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to get a test's CPU time | A process for each test. Its resource usage includes every node that it has waited for. A panic or a hang now ends one test, and not its package. | To sum the nodes in `testcluster` misses torture, the command line's tests, PostgreSQL and the clients. |
| How to start the longest first | `testrun` starts processes in order, and keeps four in the line for turns. | Priorities in the line: `go test` runs a package's serial tests first, in the order of the source. |
| Who takes the turn | The test, as before, but charged its recorded load. One idle node now costs one slot, not three. | The runner: one test has 34 subtests with a cluster each. |
| What "changed" is measured from | The last release, which any clone can name. | A branch's name, which a clone may lack. |
| Budgets | Shares of the recorded CPU time. | Seconds, which would change their meaning when the records are made on another machine. |
| Clusters beside the unit tests | No. | It might save two minutes, but a starved unit test fails ([500](500-tests-that-assumed-an-idle-machine.md)). |

The budgets come from scaling: with a share *s* under the race detector, the cluster tests should take 1,560 s × (1 + 4.5 *s*) / 5.5. That is 700 to 800 s, and about 22 minutes in all. It is an estimate, made without a quiet machine.

The committed records come from a script whose nodes wrote their counters also when a test killed them. `testrun -record` gets counters only from nodes that stop cleanly, so its list will differ a little.

## Planted races

The same blocks are not the same interleavings, so we measured what the lists find. On the path of requests, 131 functions that the suite reaches begin with `Lock` and a deferred `Unlock`. We drew ten at random, and deleted those two lines.
Two of them gave no data race, as reading their callers showed, and we drew two more. `tablelock.Service.apply` guards only an atomic pointer, and every caller of `child.Process.SetIdle` holds another lock.

Only the two fixed lists ran, cheapest test first, with no changed or drawn test. A race counted as found if the function was in the stack of one of a report's two accesses. A test was left out once all that it could reach had been found.

| Function without its lock | Tests that reach it | Of those, in the lists | Reported it |
|---|--:|--:|--:|
| `replica.peer.queue` | 456 | 151 | 149 |
| `transport.outbox.cork` | 455 | 151 | 89 |
| `replica.broadcast.next` | 209 | 63 | 45 |
| `sql.queryCache.add` | 929 | 434 | 41 |
| `clock.Clock.setTimekeeperTerm` | 934 | 436 | 26 |
| `lease.broadcast.Next` | 936 | 437 | 15, of 15 that ran |
| `stats.Cache.Wrote` | 273 | 90 | 9 |
| `pace.Governor.PrefersJob` | 117 | 54 | 9 |
| `pgwire.control.interrupt` | 30 | 15 | 1 |
| `admission.controller.occupants` | 14 | 9 | 1 |

The lists found all ten, so we did not run the whole suite. **The last two were each found by one test.** For `occupants` that was `TestTheRace`, which only `race.txt` names, so coverage alone would have missed that race in this run.
So `.ci/run full` still comes before a release, and a soak is still worth its time.

## Fresh seeds follow from the sources

[Journal 2570](2570-one-budget-for-all-tests.md) dropped this idea, for fear that it hides bugs. But about one fresh seed in 300 has failed, so with 65 from the clock one run in five was red for a bug that the change had not caused, and the next run hid that bug.
With the hash, a failing seed fails until the code changes. Tests are left out of the hash, so that mending a test draws no new seeds. `FRESH` lets a soak draw by the clock.
