# Cluster tests are long by default, and CI's steps share the machine's slots

Status: current.
Subject: Fault tests and the checker.

`go test ./...` took about 40 minutes on two cores, and `.ci/run` 33 on 32. The aims were 3 minutes on 8 cores, and 15 on 32, with no test dropped or eased.

All figures here are from a machine of 32 cores that had other work, with a load average of 50 to 180. So the CPU times are good, and the elapsed times are too long.

## What bounded CI

We sampled `/proc` during a run of the old script, and ran the tests with `-json`.

| Step | Elapsed | What bounded it |
|---|--:|---|
| vet and staticcheck, twice | 85 s | CPU, with nothing beside them |
| unit tests | 82 s | `kv/replica` and `member`, which wait. All packages together use about 230 CPU-s |
| cluster tests | 535 s | 16 turns, and then one package. About 4,600 CPU-s, a quarter of the machine |
| sqllogictest | 134 s | 12 clusters, about 300 CPU-s |
| acceptance | 61 s | one test |
| clients | 64 + 155 s | the network, then the slowest client |
| unit tests, race detector | 237 s | a few packages |

- **A plain cluster keeps about two thirds of a core busy**, and had two.
- **A test whose cases are parallel, but which is not, stops its package** until its slowest case ends. `test/disk` had eight. It ran two or three clusters at a time for minutes, and its 46 parallel tests began when most other packages had ended.
- **The race detector costs five times the CPU**: 627 s against 120 for the same 33 clusters. Three idle nodes take 0.45 cores under it. That step is bound by CPU, and no schedule shortens it much.

## The tiers

| Option | Verdict |
|---|---|
| `tier.Long(t)` in each long test | Kept for unit tests: 19 marks. For clusters it is over 500 insertions, and each new test would be quick until somebody noticed. |
| `AwaitTurn` skips unless the test has said that it is quick | One line, but the tests behind the tags `acceptance` and `clients` would all need a mark, or pass without running. |
| A build tag on long files | Files mix both kinds, and vet would need another pass. |
| **A package's `TestMain` names its quick tests** | Chosen. No test is edited, a new one is long, and `test/layers` checks the names and bounds their number. |

The quick tier has about 1,580 tests and cases, and 540 CPU-s. With a warm build cache it took 128 s on 8 cores and 379 s on two, where the slowest package took 80 s of its 600.
After a change that rebuilt most packages it took 227 s on 8. Each is a single run.

Two traps came with it.

- The go command records which variables a test reads only once `m.Run` has begun. It would have cached the quick pass, and reported it for `LEDGERLINE_LONG=1`. `tier.Quick` therefore keeps a narrowed run out of the cache.
- `go test -run TestX` or `-rewrite` would have printed `ok` and done nothing. So `-run`, and any flag of the package's own, turn the long tier on.

CI runs the quick tests again in the long run. To leave them out would save some seconds, and need a list to be passed between the runs.

We converted no unit test to `testing/synctest`. The slow packages were parallel already, and use real sockets and files, whose waits stop a bubble's clock from advancing.

## The schedule

- There is a slot for each core. A plain cluster takes one, and one under the race detector two, as before. Both builds share the slots, so the tail of one is filled by the other.
  Only the head of the line takes slots. Otherwise a cluster that needs two would wait until no plain one was left.
- 24 tests with parallel cases became parallel themselves. `test/hostile` and `test/overload` stay in sequence, since they set `GOMAXPROCS` and some take ten cores.
- What does not mind being slow runs under `nice`: the linters, the simulation, and through `-toolexec` every compiler and linker. The simulation's minute of fresh seeds became three seeds for each core, so that a low priority cannot cost it any.
- Unit tests take no turns, so only one package for each eight cores, and one more, runs at once. [Journal 500](500-tests-that-assumed-an-idle-machine.md) says what starving them does.
- Under the race detector a node does not ask for huge pages. The 2 GB object that it needs for that was a sixth of the profile of a cluster's first ten seconds.
  Three nodes' first four seconds took 5.1, 5.4 and 10.7 CPU-s with it, and 4.8, 4.8 and 4.6 without.
- With under eight cores the steps run in sequence.

A wrong guess: the first samples under the race detector showed 0.8 cores for a cluster, and we nearly gave it fewer slots. Those clusters were starved. Only the CPU time for a fixed piece of work tells what one needs.

## Three other schedules

The first whole run, with both builds side by side, shared the machine with other work, at a load of 150 to 300. The plain build's packages that ended passed there, but for two wrong tests.
Under the race detector, eight more tests, of four packages, failed within the first half hour: nodes lost the time (57P03), statements timed out, and counts of messages rose with the waits.
The other work was part of that, but those clusters are bound by CPU, so nothing is gained by running steps beside them except in the tail. We first ran them last and alone. They then waited for the simulation, whose first stages use two cores at a low priority for minutes.
Next we ran them straight after the quick tier, with only the linters and the simulation beside them. None failed of starvation, but the run was heading for over half an hour.
So both builds share the slots again, and CI needs a machine that is otherwise idle. The simulation runs two fresh seeds for each core, which is about what its one minute used to allow.
