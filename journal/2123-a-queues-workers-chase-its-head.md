# A queue's workers chase its head through deleted rows

Status: current. The attempt failed, and is the commit `e1522a9e`. It follows [1924](1924-a-gateway-lists-its-claims.md).
Subject: Hot rows and skew.

## The guess

Workers with `SKIP LOCKED` on several gateways do not scale. We took the cause to be a call for each row that another gateway's worker holds, and a wait for each commit that a worker meets.
So a leader that skipped a row named all its locked rows, and a commit that was later than the search's start counted as a lock.

## Measured

`bench/stress -duration 3s -rows 60000 queue`, on three nodes with two cores each of a quiet machine. Jobs a second, in three runs of each version in turn:

| Workers | Before | With the list |
|---|---|---|
| 6, in one statement | 771, 786, 706 | 734, 726, 786 |
| 24 | 677, 695, 720 | 749, 754, 755 |
| 96 | 365, 374, 423 | 399, 368, 420 |
| 24, holding a job for 20 ms | 647, 614, 658 | 671, 657, 643 |
| 96 | 348, 359, 366 | 382, 406, 376 |

That is a tenth at best, where the last row's roofline is 4,800. It does not pay for two new fields.

## What the stacks showed

We should have looked first. With 96 workers, those that we saw were as often in `followMoves` as in a call for a lock. That is reached only for a row that has been deleted since the statement's snapshot, to see whether it has a new key.
So each job that another worker finishes costs everyone who is behind it two round trips, one after the other. A worker that passes rows no faster than the others delete them never arrives.
That fits both a ceiling that is the same for 6 and 24 workers, and a p99 of 3 to 4 s.

## The next step

A worker must pass deleted rows in bulk. After its first miss it could read the next rows at the present time, in one round, and drop those that are gone. A row that changed after the search began was locked during it, and needs no search for a new key.
