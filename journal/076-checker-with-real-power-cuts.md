# The checker passes on five machines with real power cuts

Status: current; [118](118-second-run-on-separate-machines.md) repeats the check.

Emulated faults do not reach etcd's files or its traffic, and cannot move a wall clock.
Only a real power cut shows that everything which must be synced is. So the checker was run
against a cluster that it did not start, by someone who had not read the implementation.
All figures here were measured.

## Set-up

Five two-core VMs ran one node each: a release build, 12 shards, `--memory 2GB`. A sixth, with
one core and no faults of its own, ran `ledgerline torture --dsn` at its default rate. Each round began
with empty directories, and built the newest commit. Faults followed a timetable, and often
overlapped. Some targets were drawn from the round's seed, and some were named. A power cut kills
the process without closing its connections, and drops what it had not synced.

Five founders made five members of etcd. Round 2 had four, so three members, and a fifth node that joined.

## Results

Four rounds were run, and all passed. No node panicked or ended by itself, in the logs that
were kept: those of the two destroyed VMs went with them.

| Round | 1 | 2 | 3 | 4 | All |
|---|---|---|---|---|---|
| Commit | 576e56e | d28fdad | c41574a | 4e451cf | |
| Seed | 7601 | 7602 | 7603 | 7604 | |
| Seconds | 190 | 205 | 230 | 180 | 805 |
| Lease | 3 s | 10 s | 3 s | 3 s | |
| Power cut, all at once | 3 | 2 | 4 | 5 | 14 |
| Power cut, one machine | 3 | 1 | 2 | 2 | 8 |
| Partition | 2 | 0 | 1 | 1 | 4 |
| Partition, one way | 2 | 1 | 1 | 1 | 5 |
| 3-10% loss, delay and reordering | 1 | 1 | 1 | 1 | 4 |
| Pause, 6-13 s | 2 | 1 | 2 | 1 | 6 |
| Slow disks, 20-300 operations a second | 1 | 1 | 1 | 1 | 4 |
| Wall clock moved, 30 s to a day, either way | 3 | 2 | 3 | 2 | 10 |
| Machine destroyed and replaced | 0 | 1 | 1 | 0 | 2 |
| Index changes | 487 | 338 | 527 | 267 | 1,619 |
| Transactions | 38,965 | 42,207 | 45,783 | 20,954 | 147,909 |
| of unknown outcome | 24 | 19 | 29 | 40 | 112 |
| Indexes compared with their table | 571 | 435 | 652 | 309 | 1,967 |
| Races: commit recovered | 64 | 49 | 33 | 82 | 228 |
| Races: waived | 104 | 244 | 318 | 67 | 733 |
| Races: snapshot | 0 | 9 | 7 | 0 | 16 |
| Median CPU as the faults ended | 60% | 23% | 61% | 58% | |
| Violations | 0 | 0 | 0 | 0 | 0 |

Round 2 destroyed a node with shards and no etcd. Round 3 destroyed a member of etcd, and cut the power
of all five about two seconds after its replacement had started. Both replacements came back with the same command and an
empty directory. Three of the pauses were aimed: at the timekeeper, the jobs' owner and etcd's leader,
each as its wall clock jumped.

After a power cut of all, with every node restarted 2-3 s later, no write committed for 4.7 to 6.6 s
(ten cases). Under a partition that lasted five seconds longer it was 11.6 s. Once, a partition of two nodes from
three stopped all the checker's writes for 7.6 s of its 9. Its clients may all have been waiting on the
smaller side. [85](085-withdraw-a-prepare.md) looks into it.

## What went wrong, in the test

- In round 2, replacing the machine put the timetable back by 50 s. A partition, a power cut of all
  and a pause came after the checker had finished. They are not counted.
- In round 4, the restart script twice took two nodes to be running a second after a power cut, and did
  not start them. The other three had crashed too, so their etcd waited and named the silent two, as
  [OPERATIONS.md](../docs/OPERATIONS.md#failures) says. No write committed for 79 s. Two of the round's five cuts of all,
  one single cut, a clock change and both partitions began in that time, so they hit recovery and not traffic. A pause
  aimed at the timekeeper found none, and is not counted. Writes resumed within 4 s of all five being up and connected.

## What this does not show

- 57 faults in 13 minutes, on five machines, with small tables and light traffic.
- With `--dsn` the checker cannot judge `lease`, `held-up` or `exit`.
- No round was run with fsync switched off, to show that these power cuts would catch it.
  They drop whole blocks, and never tear one.

Two things make the logs noisy. A build's task that fails with "not the leader" is a warning, 136 to 309
times in each of the first three rounds. The store's "compaction cancelled by a concurrent operation, will retry" is logged as an error.
Neither is logged any more.
