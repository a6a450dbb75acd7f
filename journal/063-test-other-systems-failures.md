# Test each way in which other systems' online index builds have failed

Status: current.

[docs/PITFALLS.md](../test/PITFALLS.md) lists 32 ways in which online index builds have failed elsewhere. We looked for a test of each.
Most had one. These did not, or had one for a single case:

| Rows | What was missing | Test |
|---|---|---|
| 1, 2 | Only a plain insert was held across a build. An update that runs at the shard takes another path, and no table was empty. | `TestEveryWritePathHeldAcrossABuild` |
| 4 | Prepared writes, in each state | `TestPreparedStatementsFollowEveryState` |
| 5 | COPY | `TestCopyUnderWayMeetsANewIndex` |
| 10, 24 | Two losses in one build, with collection after each | `TestBuildOutlastsTwoLostDisks` |
| 13 | Locked rows | `TestBuildIgnoresLocks` |
| 14 | Replicas that move | `TestShardsMoveDuringABuild` |
| 20 | That both duplicates are still in the table | a line in `TestTrapDuplicateAtEveryMoment` |
| 25 | A cancel during the rollback of a failure | `TestCancelledDuringARollback` |
| 30 | A thousand dead leases | `TestLeasesOfDeadNodesAreDeleted` |
| 31 | A large catalog | `TestLargeCatalog` |

All passed the first time, so they found no bug. To see that the first can fail, we switched off the shard's deadline and fence: it then
reported entries missing from the indexes. We did not do the like for the others.

Still thin: the catalog has 400 tables, where the reports concern far more, and its etcd is not slowed. Row 22, an owner
that returns and meets its own old work, cannot be staged: a node campaigns again only once all the work of its last term has ended.
