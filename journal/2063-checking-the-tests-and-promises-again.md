# Checking the changed tests, the proof of a clean stop, and the promises again

Status: current.
Subject: Fault tests and the checker.

An independent check of 6824ac63 to 46b8480c, which follows [1865](1865-checking-the-promises-of-format-6.md). **No run broke a promise.** Reading found a gap in a proof, and three easings of tests, which are undone.

## The changed tests

| Change | Verdict |
|---|---|
| 6ae132a0 | **Eased, and undone.** New tests were written over the file of `TestACachedWriteKeepsItsTime`, and the message does not say so. It is back, and passes. A list of the removed `func Test` lines shows such a loss at once. |
| 10d38fd5, `TestSleeperReader` | As strict about its trap. But it left no test for a block at READ COMMITTED, which is the path that had changed. **That case is back:** it must fail or return every row. |
| 3fd96406 | It cut two new tests to about half their cases, and also halved the share of searches that must find rows. **The share is restored.** The cases stay fewer, for their cost. |
| ce4a8950 | **Eased, and left:** the simulation tries two fresh seeds a core, and not three. The other steps and all limits are the same. |
| 69299a05 | Wider, as the design is: the worker may have either low priority. No cluster test requires the idle one. |
| bd2c9b26 | Stricter about the cause, since the old test passed either way. But no shard is down in the new one. So we ran the old body as a plain test, with its limit of a second: it passed three times of three. |
| 8525a8d9 | As strict. The bounds are the same, and only probes are subtracted. |
| f40747d0 | As strict. The entry is still larger than the room, and the write must still fail. |
| 9190820b | As strict: 132 groups in place of 200 still quiesce, which it waits for, and the power still fails. |
| eb1ee01c | As strict. It follows a new meaning of `Writing`, whose flag no caller uses. |
| d55fac8f | Stricter: the model's machine now forgets all that is in no checkpoint. |
| eeebeda3, 045548d6, 9d1e4599, 4437bd93, ec157c69, dee80d48, cf21a7bd, f0dac918 | Stricter: more states, assertions or judged phases, and lower bounds. |
| 74d43688, 46378d4d, fa739ec4 | As strict. The first two follow deliberate changes. The last has fixed sizes in place of a ratio. |
| Garbage collection, debee013 | As strict. Two names and a helper changed, and no assertion. |
| The row cache, 525c7fc8 | Its model test is replaced by a wider one, which has 24 fixed seeds and no fresh ones. |
| 3074e00f | Stricter: the scanner also meets deletions and other indexes' keys. |
| 374e2b16 | The expected least share of the worker doubled with its constant. That is right, but a merge is no place for it. |

The rest only add cases or follow a signature.

## The proof of a clean stop

| Hypothesis about [2001](2001-a-proof-of-a-clean-stop.md) and [2000](2000-outliving-a-zone.md) | By reading |
|---|---|
| A start beside a leader ends no witness's term | **It can, with five voters.** See below. |
| A copy has the term and the log, but lacks a vote | Harmless. The member and its witnesses are a majority, and leave that term first. |
| A witness loses its disk after it has testified | Harmless. The member's disk is proved by then, and the proof is gone. |
| An empty or damaged disk uses the proof | No: the member's ID and log must match. |
| One change of the voters, from three, four or five, lets a quorum avoid the witnesses | No. |
| A start with `--trust-disk` leaves the proof valid at silent witnesses | Yes, but that gives their copies up, so the fault model excludes it. |
| Declaring a zone dead lets a replica recover without it | No. Only a removed node counts as gone. |

The argument takes one witness from the majority that commits, and one from the majority that elects. They need not be the same, and a proof could name two terms.
Say one witness is a candidate in term T + 1, whose requests are slow. The leader commits with the other, in T, and the candidate then wins without that other. Both are still in their listed terms.
The member runs, and a copy of its disk could later use the proof. We did not stage this on a cluster. A proof now holds only if its witnesses were in one term, and a unit test fails without that.
It should cost nothing, since a witness that is behind soon moves on, which ended the proof anyway.

## The runs

Each was made once, with the fault points, on four cores at a low priority, at a load of 130 to 200. Torture's retention is 2 s, and the black-box checker's was 5 s.

| Commit | Run | Result |
|---|---|---|
| be3fdaf8 | The black-box checker, seed 452063, three nodes | No promise broken: 74,066 operations, 178 index changes, 3 faults |
| be3fdaf8 | `torture --seed 452064 --duration 75s --nodes 3 --light --inverted --more-sql` | Passed: 36 faults, 164 index changes, 82 audits of inverted indexes |
| be3fdaf8 | Serializable transactions replayed in PostgreSQL, seed 452065 | 9,698 agree, under 9 faults and 105 index changes |
| be3fdaf8 | `ALTER TABLE` under traffic, seed 452066 | ok: 160 full audits, 8 faults |
| 5e1aa6c5 | Eight writers at three levels race for six values of a deferred `UNIQUE` and of `NULLS NOT DISTINCT` | No duplicate in 8,123 commits |
| 5e1aa6c5 | Two nodes of five down; four clean restarts; then a copy from the last stop, and an empty disk | Each restart served in under 4 s. Neither bad disk served, in 15 and 12 s, and no DDL was lost. |
| 5e1aa6c5 | The black-box checker, seed 452068, five nodes, with old and empty disks and cuts | No promise broken: 78,890 operations, 153 index changes, 9 faults |
| 5e1aa6c5 | `torture --seed 452069 --duration 75s --nodes 3 --shards 140 --light`, enough shards for quiescence | Passed: 42 faults, 67 index changes |
| 46b8480c | `torture --seed 452070 --duration 75s --nodes 5 --splits --hot-row --locks`, with the invariants | Passed: 38 faults, 153 index changes, 7 splits |

The checker's probes and the outside reproductions were not run.

## What is still broken

The manual admits breaches of 19 of the outside list's 66 promises, against 20 before and a goal of five. O9 is mended. These are left:
P1b, P4a, P4b, P4d, P4e, P6f, S1, S9, S13, S14, E5, O3, O5, O7, O8, O10, O11, O14 and X3. None is a lost write or a wrong answer.
Of the project's further promises it admits the same nine, and none of the new features'. There are 22 expected failures, all listed.

Two new promises have thin checks, which are the next step: no test in the project has two sessions race for a deferred `UNIQUE` (A7), and none rebuilds a zone on a running cluster (O23).
