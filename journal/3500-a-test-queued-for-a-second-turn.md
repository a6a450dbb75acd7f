# A test queued for a second turn

Status: current.
Subject: Fault tests and the checker.

**How it showed.** CI refused 6414b083: `TestAnEarlierBackupOfAnEnumWithABuiltInNameIsRestored timed out after 10m0s`. The test takes three seconds. The report named another test, which happened to be printing.

**The cause.** It starts two clusters, and asked for a [turn](2570-one-budget-for-all-tests.md) for each. So it queued behind the rest of its package, which takes turns with every other package, while the first turn's limit ran.
`Cluster.Beside` existed for a second cluster, but nothing made a test use it. Earlier runs hid the wait, since the report counts a test's time from its last turn.

We have only the first lines of that run's output, so the cause is inferred. With a limit of 20 s, and `flock` on `line.lock` once the test has its first turn, the old code panics with the same message and the new code passes.

**The fix.** A test's later clusters, and those of its subtests, share its turn. `Beside` is gone. A search of the tests' syntax trees found no other test that asked twice, and none that calls `t.Parallel` with a turn.
To fail a second request at once would have served too, but a test that seldom makes one would then fail by chance. No limit has changed.

**Test.** `TestATestThatHasATurnDoesNotQueueAgain`.
