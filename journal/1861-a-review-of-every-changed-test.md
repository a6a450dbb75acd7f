# A review of every changed test since 32c6bd69

Status: current.
Subject: Fault tests and the checker.

Two redesigns (the time quorum; hidden jobs with table locks) and the end of mixed old clusters removed or renamed about 100 test functions, and changed many more.
An independent check read each change to an existing test, script of answers, checker and `.ci/run`, up to commit f27d0da3.
It compared the names of all tests before and after, and looked for the case of each that had gone. Four changes of promise were accepted beforehand: three cases of old disks,
no statements without the time quorum, writers that wait for a mixed block, and a node that stops at a failed sync.

## What was eased, and is undone

| Commit | The easing | Now |
|---|---|---|
| a6ed1aa4 | 19 cases of a write in a block could end "as on PostgreSQL". On PostgreSQL 15, 7 of those outcomes came with the write at that place, and 12 only with an earlier write. | **A bug**, below. The 12 are gone. |
| a0124dc5 | Deleted the expected failure about a restarted gateway. The crash test that took its place has no limit on waiting. | **The bug was still there**, below. |
| a0124dc5 | Deleted the cases with no second writer: own values across jobs, a view's swap, any type, `COPY` in a query, the same `ALTER` after a write, three on the retention. Two were expected failures. | `block_alone_test.go`. They pass. |
| a0124dc5 | The open writer before a migration became an `UPDATE`, which a row lock alone keeps safe. The truncation got a `LOCK TABLE` that only one of its two tests needs. | Both writers; the lock only where PostgreSQL needs it. |
| c0283c94 | Deleted three races of a write with an upgrade, and the test of functions that return rows. Version 6 corrects functions too, so their subject remains. | `migration_race_test.go`, from the real last release. They pass. A write must now fail whole or be filed under the corrected value. |
| 351d4286 | Lags of 50 and 200 ms became a minute. The woken node that becomes the timekeeper, and the time that passed ahead of the timekeeper, were deleted. | The short lags and both cases are back. |
| 4fb70f93 | Tests that always ran now need git's history. Without it they were skipped, and CI passed. | They fail in the long tier. |

**A write that was lost.** `BEGIN; CREATE TABLE copy AS TABLE t; CREATE INDEX ON t ...`, then another client's acknowledged `INSERT`, then `DROP TABLE t` or a swap of names.
32c6bd69 failed that block, and PostgreSQL has the insert wait. Here both committed: work on rows made a block mixed only *after* DDL, and a first `CREATE TABLE AS` did not count as following itself.
It does now, and 11 cases fail without that. The tempting argument was that PostgreSQL loses a slightly earlier write too. That is true, but our window was the whole block, with all its jobs.
We did not go further, and lock at any DDL that follows a read: migration tools read their own tables first, and their index builds must block nobody.
So `INSERT INTO copy SELECT ...` before a block's first DDL still needs `LOCK TABLE`, as the manual says.

**A table that stayed offline.** The owner waits for a gateway's commit for as long as that node has a lease, up to its patience, and a restarted node has a lease again. A write waited 11 s.
The owner now asks the gateway whether it still has the commit, by the call that held jobs use. That leaves 1 to 2 s at a load of 250, most of it the owner's own start.
So the old test's limit of 1 s would measure the machine. We first made the wait longer with a lease of two minutes, which failed for a sound reason: the dead process's lease must run out.
The test now commits 13 MB, for which the patience is a minute, and allows 10 s.

## Do the changed tests still reach their races?

| Test | Fails without |
|---|---|
| The clock's tests of frozen sets, the commit wait and the restart | each of `clock.no-confirm` and `clock.no-majority`; the first two also `clock.no-raise` |
| Two frozen machines; the gateway with an old map | `clock.no-confirm` |
| The frozen majority and the catalog | each of `clock.no-confirm` and `clock.no-majority` |
| Most machines frozen | `clock.no-majority`; or `clock.no-confirm` and `clock.no-raise` together, but neither alone |
| `TestSleeperReader` | the shard's check for a removed index: it reads 4 rows of 20. Its twin outside a block runs again and passes, so it could not have replaced it. |

## The other verdicts

| Commits | Verdict |
|---|---|
| b25cf38f | **Required, and as strict.** The shard that outlives most nodes: the same five of seven die. The two must refuse with 57P03, and serve after just enough members return or are removed. A second test keeps the unaided case. Both pass, and the changelog has the narrower promise. |
| 351d4286, 71e16e73, b941bfe9 | **Stricter,** but for the above: six expected failures are asserted. Where the frozen nodes are most of the quorum they hear the write after 15 s, which is required, as nothing can commit without them. |
| 7aac84ce, 107efe86 | Subject gone (witnesses, vouching), or the new reaction to a timestamp is tested in place of the old. |
| 1d4270ab, fe8220d1 | As strict: the set-up waits for its own condition. Stricter. |
| c07dc2a7, 1921ee00, 7972dd59 | Costs, not faults. A read gets no round of its own, where it had one. A write with indexes may take two, as the design says. Probes were never counted. |
| c8d8daae | As strict: the same pause and errors, in a block. |
| a0124dc5 (the 226 cases), 35ca8ede | Stricter: all rows are compared, and 2D000 is forbidden. The other expected failures about blocks are among these cases, or are asserted in `block_test.go` (25001 for a detached job; a hidden constraint refuses no write) and the script `rollback`. |
| c9f5fa3b, 81006035 | Required by the design: above READ COMMITTED, a write between snapshot and lock gives 40001. **One loss:** a block with a snapshot that builds an index on a table written since, and then reads it, used to go on, as in PostgreSQL. It now gets 40001. The manual lists it. The lagging node's case is stricter. |
| 5dc4d47f, 5922209d, d68d1928, 2819e45f, 5e7b2e71, b31d50cc, 25a42d64, ddf7065e | Required: a second change waits, where it got 55006 or 40001. The checks of rows stay. |
| 848fe07e, 18cdd0f9 | As strict: one lock fewer exists to wait for, and views are filtered to row locks. |
| 7bbe38d7 | Required, and as strict: the three `TestLimit` tests keep their histories, and must serve exactly what their disks hold. |
| 74153a28, cf6bf942, 8fdbbf85, 68016102, 12ce4a6a | Required by `init` and the cold start's wait. The founder's expected failure is asserted. Removing `nodes.json` keeps the late partners' race reachable. |
| cf5a813e, ac7d5ce9, a95007b1 | Stricter: expected failures are asserted on the same histories. |
| 64aa9ccd, dd7d3984, 196f44fd, c0283c94 (the rest) | Subject gone: no cluster below version 5 serves, and no release wrote version 2. |
| 4fb70f93, e929ad4d, 3f1bbc68, 0f8e99cb | Stricter: real releases in place of a switch, and more migrations under the same traffic. |
| d861306c, aca4707e, 29b6fd10, 67a9b66d, 214a8817 | Answers that now are PostgreSQL's. The comparison with Go's regexps uses × for é, which Go takes for no letter. |
| a6548af1, d95e103e, 8793e9d6 | Stricter: a real failed sync now hits the entry that matters. As strict: steps move unchanged into a function. Two scripts of a lock kind that was taken back give way to `waitForAStagedTable`, with the same two races. |
| b42a3f9a, 09201152, b104d4a5 | The models reach the same rules in a new way. Version 2 is gone. A file of the SQL corpus gets 20 minutes for 10: a longer limit, but of the harness, on a run with no faults that now shares its cores. |
| 463fbc61, 21bca333 | Not fault tests, and not in CI. The second ends a random series at a real difference from PostgreSQL, an error and no wrong row. |
| e8e52eb6, 967e9ab9 | As strict. A plain build of 32c6bd69 fails its first experiment with "conn closed", which we reproduced. The report names the skip, and builds with hooks are unchanged. |
| 28213b99, d8b7e849, 708945db, 566beb30, 49963360, 62632c3e, bb4a309a, 8d0f6cec | Stricter: more load, freezes and failed syncs. The kept seeds keep their designs. A few seeds trade their calm period and failovers for an upgrade. |
| c60c90b3, a27f0bad, 0f7fe3c8, 6949b905 | As strict. Every step is still there, with and without the race detector, and a skipped long test fails CI. Twice as many clusters share the cores. Three steps have their timeout for each test, and no longer for the package. The simulation runs three fresh seeds a core. Eleven took 42 s of CPU each on average, so its former minute started about two. |

Other commits only add tests, follow a signature or regenerate a record of the formats.

## What we learned

Both bugs hid behind a true sentence in a commit message: "PostgreSQL's own outcome", and "now a case of the crash test". Running the claim took minutes, and reading it found nothing.
When a test goes with its mechanism, keep its history and change only what it expects.
