# Checking the promises of format 6

Status: current.
Subject: Fault tests and the checker.

An independent check ran the outside reproductions and checkers on fresh seeds, judged the changed tests that [1861](1861-a-review-of-every-changed-test.md) does not cover, and read the manual against the code.
The reproductions were stopped half-way to leave the CI more room, and went on at a later commit. The runs had eight cores at a low priority, beside the full CI, at a load of 40 to 120. Each was made once. **None lost a write or gave a wrong answer. One found a bug.**

## The runs

| Commit | Run | Result |
|---|---|---|
| 1bf4680b | The first 51 of the 99 reproductions | 49 ok. Former members on old disks fork, which is a limit of the fault model. **A lone node exited at 2 of 379 starts:** see below. |
| debde4fd | The other 48 | 47 ok. One about the modes of files gave no verdict, since it empties a node's directory and never ran `init`. A copy that only adds `init --alone` says ok. |
| debde4fd | The black-box checker, seed 451801, 120 s, five nodes, no probes | No promise broken in 133,599 operations and 241 index changes, with kills, old and empty disks, a missed move, a straggler and frozen Raft. The seed drew no cut and no rolling restart. |
| debde4fd | `ALTER TABLE` under traffic, seed 451804, nothing skipped | ok: 175 full audits, 9 faults. At 32c6bd69 no such run ended on ok. |
| debde4fd | `torture --seed 451805 --duration 90s --light --migrations --table-locks --foreign-keys` | Passed: 50 faults, 134 index changes, 17,003 transactions |
| debde4fd | Migration blocks beside writers, seeds 451802 and 451803 | 40 of 40 each |
| debde4fd | Serializable transactions replayed in PostgreSQL, seed 451806 | 10,994 agree, with all 87 shapes, under 13 faults and 136 index changes |
| debde4fd | The reported cases | 16 of 32, from 1. The rest are features that are not built: seven plans, six kinds of file for `COPY`, `NULLS NOT DISTINCT`, generated columns and deferrable `UNIQUE`. |

The checker's probes were not run.

## A copy of a lone node uses the original's etcd

The script restarts four copies of one lone node side by side, one of them at the original's address. Two starts ended with "the disk is an old copy".
The first suspect was the new rewrite of the log's end. But every start had the same bytes, so the difference had to come from outside the disk.

If its own etcd is slow to start, a node asks the addresses that it knows (`askForMembers`). A node that has moved still has its former address among the founders, and whoever answers there has the same cluster ID.
So the copy used the other's etcd, registered its own address for node 1 there, read a later disk epoch and exited.

| Experiment | Result |
|---|---|
| The same script, with no copy at the original's address | 423 of 423 starts |
| A copy at another port beside its running original, paused again and again as it starts | It fails at the first try, and on 32c6bd69 at the third. The original then lists the copy's address as its own, and goes on serving. |
| The same with a copy of the running node, and then `DROP TABLE` on the copy | The original kept its table. The copy had either found its own etcd or exited. |

So the system is at fault, and was in the last release. By reading, a copy that turns to the other etcd *after* its boot would run its DDL there. That was not seen.
The first idea was that a lone founder never looks at its former address. But the copy's `--join` may name it too. So a node now ignores any peer that has its own node ID or member ID:
when it looks for etcd, when its member looks for the newest membership, and when it asks, on a full disk, which indexes have been dropped.

## The changed tests

These were judged by reading.

| Commits | Verdict |
|---|---|
| 29c4a8ec, a821d0e1, 5f17abe9, a81e4356, c5c4782d | Stricter: outcomes are no longer allowed, cases are added, and a skip is a failure. |
| cd912bda, fad5fecb | They only add tests, which assert their answers. |
| 88917540 | It catches the bug: the owner's patience is 60 s there, and the write may take 10. **Its limit is wider** than the 1 s of the expected failure, so nothing notices a wait between the two. |
| 64fffb9e | As strict. The expected failure is asserted. The rolling upgrade now waits for the swap, and another test holds the cluster in the gap. |
| 1712ae2a | Stricter on crashes: all nodes, at two points. **One loss:** no test now restarts a node while writes wait for the swap. The two writes outside a block could have kept that. |
| e0bbae24 | As strict. The manual promises that *a* node logs the loss, the checks of the rows are the same, and another test still requires the line of the one node that must log it. |
| d9c5d833 | Stricter: the same body, and a second test that forces the race. |
| 77439108 | As strict for what the tests assert: the set-up waits for the condition of `/ready`. They no longer restart a node by chance while another is still joining, when the time may step forward. |
| da6e8f71, 61b3f32a, 40b5a276, 1bf4680b | They follow a signature, a package's name or a list of fields. |
| 8043a8f2, debde4fd, 14966fb1 | The CI has the same steps and limits, in another order. |

## What is still broken

Every id of the outside list of 66 is in the manual. Beside the four accepted changes, the manual itself admits breaches of 20 of them, against 43 at 32c6bd69 and a goal of five:
P1b, P4a, P4b, P4d, P4e, P6f, S1, S9, S13, S14, E5, O3, O5, O7, O8, O9, O10, O11, O14 and X3. Only P6f was seen here. All are waits, errors or exits.
Of the project's further promises, it admits A5, F4, L2, R2, R5, R8, B2, B4 and U1.

The list of bugs lacked U1, P4b and O11, whose exceptions stood only on other pages. The changelog lacked two of the refusals during an upgrade. Every test and metric that the manual names exists, and every expected failure is listed.
