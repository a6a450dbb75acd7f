# An independent check of the upgrade, power cuts, the feed and the new privileges

Status: current.
Subject: Fault tests and the checker.

It took up what [5020](5020-a-check-of-the-commit-protocol-and-of-bulk-work.md) had left without a verdict, on three to five processes and four cores of a very busy machine. Its scripts are not in the project.
It found [four leaks of privileges](5025-privileges-of-work-that-outlives-its-statement.md), and no lost write or wrong answer. Reading the code, with one short probe for each suspicion, found all four. The long runs found nothing.

One load ran throughout: rows whose writer knows what they may hold, transfers, snapshots, builds of which half were unique, bulk jobs of `n = n + 1`, expiry beside renewals, and fills. Later runs added volatile defaults and generated columns.
A consumer of the feed named its position at any node, and kept a copy. Each update had to add exactly one to that, and each commit had to leave the transfers and the fills whole.

| What | Runs | Counts |
|---|---|---|
| A roll from `e213b35d`, with a return to it, kills and a cut link in the mixed state; the last three also with a split | 5, two with certificates | 42 restarts, 30,700 acknowledged writes, 95 checks of an index, 11 restores of a chain that the old release had begun |
| Power cuts on ext4 images, old and empty disks, kills, pauses, cut links, killed workers and splits | 5, two with certificates | 71 faults, 21 with a power cut; 40,000 acknowledged writes, 243 bulk jobs, 234 expiries, 114 checks of an index, 4.8 million changes in the feed. Of 79 fills, 33 were certainly large enough to spill. |
| An older load under power cuts | 1 | 25,600 operations |
| Random blocks with `table.spill-early`, against a node without it, with the feed's copy | 2 | 730 blocks, of which 85 ended in 54000 |
| A sample of a build's packets, direct and by a detour | 1 | No row showed with certificates; hundreds of packets had one without. Only a node's certificate got an answer from the transport. |
| A bulk job's settings, and an expiry's column through DDL | 1 | 17 and 20 cases. A job does not have its session's `application_name`. |

Before version 7, bulk jobs, a `ttl` and generated columns were refused, no detour was taken, and the vitals had only their own node. Marks by key do not wait for that version: they are a leader's own, and it hands on their highest in a field that the old release reads.

**Could the checks fail?** With `catchup.skip`, every index that was checked was reported. Stray writes just before the verdict were reported by the checks of rows, bulk jobs, transfers, fills, expiry and the feed. No safeguard of the bulk jobs or of the feed was itself switched off.

**Two false alarms,** both in upgrades. The load's own `ALTER TABLE` failed two backups, as documented. And an old node answered `run_in_batches` with 42883.

**No verdict.** Relays, which need over 16 nodes; zones and moves of replicas; a divided feed; a real subscriber; a bucket; releases before `e213b35d`. That deadlines and spills stay off before version 7 was only read.
