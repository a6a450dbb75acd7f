# An independent check of the last changes to tests

Status: current.

## The final check's locks on the large table ([1132](1132-failures-under-a-load-of-200.md))

**It still finds a row that stays locked.** On three nodes, with 2,051 rows, another session held one row at a time: one in each of the 16 parts, the ends of runs, and the first and last filler row.
The check got 55P03 all 20 times, and passed after each rollback. For the one lock that we left past its wait it reported "a row stays locked". It reported a deleted filler row as a lost write.

**But it was an easing in builds without the race detector.** To lock the table could take 16 times 3 s, in every build, while Pebble takes its stack traces only under the detector.
Without it the single statement took 46 to 202 ms on busy cores, so there the limit is a sound check. Those builds now have the single statement again.

Under the detector the parts stay. The test was wrong there, since it reported the detector's own cost as a lock. We confirmed that cause in Pebble's source, and did not repeat the profile.

## The others

| Change | Verdict |
|---|---|
| The large write must leave out its entries | Stricter: one more assertion. It passes. |
| The slow readers measure their literal once | As strict. With the rule that ends such a client removed, `TestASlowReaderGivesUpMemoryThatOthersWaitFor` still fails. The stalled client's test has the same statement, but failed in its other case first. |
| `TestALongAlterTableEndsSoon` has smaller statements | By reading, it still needs both limits, and a duplicate name shows the order of the checks. It no longer bounds the time for 80,000 columns. It is no fault test. |
| A stopping node's deadline, and a renamed field in a golden file | As strict, by reading. The bytes are the same. |
| Version 4 in a golden file, and revised functions in a helper | As strict, by reading. |
| The tests of restores move to `test/backup` | As strict, by reading: the same assertions. |
| The parent-death signal after a crash in etcd | Stricter, by reading. |
| Torture's variants `locks` and `grown` | As strict, by reading: they are off unless asked for. |
| Tests of known bugs that went with their fixes | We read only that each commit adds or changes tests of its own. |

## The black-box check of mixed versions

The old script was wrong twice: it founded a cluster with both releases ([1231](1231-trying-to-break-format-version-4.md)), and it could start the old binary after the version had risen.
Its proposed replacement has the same checks, but never upgrades the fifth node. So the version rises under load only if that node is retired, and it is not as strict.
A script should upgrade that node too, and start only the new binary once every node has it. We ran such a one with every restart an upgrade: the version rose to 4 under load, and no promise was seen broken.
