# A gateway lists the rows that its transactions claim with SKIP LOCKED

Status: current.
Subject: Hot rows and skew.

## The problem

The workers of a queue all run `ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED`. Each locks one row at a time, since it must lock no more than it takes. With 64 workers a job took 38 remote calls for locks,
or about 58 in all, and 64 workers did no more than 8. The floor is one call.

## Options

| | |
|---|---|
| Ask the leaders which of the next rows are locked, in one round | Not built. It helps while jobs are held for long. Workers that commit at once would all be sent to the same free row |
| Have a shard lock the first free of several rows | Not built. Consecutive rows are on different shards, so it gives up the order |
| **A list at the gateway, of the rows that its transactions have or are asking for** | No new message. It helps only among the workers of one gateway |

The first version skipped any row that another was asking for. That can hide a free row: the leader answers "locked", the holder rolls back, and a new statement begins before the answer arrives.
So a statement trusts only questions that were asked after its own first. A transaction that has any other lock does not use the list, or it might skip a row of its own.

## Measured

Jobs a second on four cores of a busy machine, each run on a new cluster, the two binaries in turn. The newer also had other changes of the same hour.

| Workers | Before | After |
|---|---|---|
| 8 on one gateway, autocommit | 820, 480 | 1,340, 1,190 |
| 64 on one gateway, autocommit | 550, 400 | 1,190, 1,040 |
| 64 on one gateway, holding each job for 20 ms | 770, 620 | 1,250, 1,240 |
| 21 on each of three gateways, autocommit | 490, 450, 200 | 550, 770, 520 |

The last row is from a series in which the faster binary had left more dead entries at the queue's head. In that series it did worse with jobs held for 20 ms (350 to 420 against 470 to 630), which a fresh table reversed.

## What is left

**Workers still do not scale:** 64 that hold a job for 20 ms could do 3,200 a second. Each scans and passes all the others' rows.

A bulk `DELETE` was only profiled. Of 1.3 s for 100,000 rows with an index, the gateway's own work, the locks, and the commit follow each other, and the locks go from shard to shard.
Taking those in parallel needs a way to give back the later ones before a wait, or two statements could deadlock.
