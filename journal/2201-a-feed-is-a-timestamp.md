# A feed is a timestamp, and the change log only makes it cheap

Status: superseded in part by [4100](4100-the-feed-sends-writes.md) and [4101](4101-positions-and-ids-in-the-feed-rise.md).
Subject: The change feed.

**The problem.** Whole transactions must leave the cluster in commit order, through failovers, splits and DDL, in PostgreSQL's protocol, which assumes one log.

**The position** is a commit timestamp, and serves as the LSN. A gateway reads a period from each shard as it would a snapshot, so the shard commits nothing into it afterwards.
[1900](1900-keep-the-layout-and-put-memory-in-front.md) meant to group by attempt. Grouping by timestamp is simpler, and survives a split, whose copies have no attempts.

## Who holds the change log

Only the last was built.

1. *A pin, as for a build.* It stops the safe point, and excludes splits.
2. *A flag in the GC limits.* Turning it off races with turning it on. A split's children would also need their parent's log, but get their versions as files.
3. *A lease.* A reader asks for logging until 20 minutes ahead. A shard knows which period its log covers, and scans its versions for any other. Nothing has to be turned off or inherited, and an absent consumer costs writes nothing.

The price is a scan of each child after a split, which is not paced. Reading the sealed parent's log would spare it.

## Order

A period's changes go through the external sort, so neither a large transaction nor a scan needs a merge of its own. A commit keeps no order of statements, and a subscriber checks unique indexes row by row.
So deletions come first, and an update whose unique value another takes becomes a deletion and an insertion.

Rows reach a new primary index in four ways: a truncation, a rewrite by a job, a block's own copy, and a block that drops and makes a table of one name. We follow none of them. When a table's primary index changes, the feed sends a truncation and that index's snapshot.
Such a transaction therefore arrives in two parts. The feed waits while DDL is reserved, since an install's time is chosen before it shows.

## Measured

The floor is one small record a commit on each replica, and a look-up of two adjacent versions for each changed row. Two clusters of three nodes shared four cores of a busy machine, with 100,000 rows and 2,500 requests a second each. One then got `pg_recvlogical`.

| µs of CPU a request | Before | After |
|---|---|---|
| No consumer | 494, 508 | 479, 460, 466 |
| One consumer | 499, 501 | 499, 481, 486 |

That is 4%, or 20 µs a request. At peak a request costs far less, and how much of the 20 µs is the fixed cost of polling is not known: **the cost at half of peak is not measured.**
From an INSERT to its arrival took 107 ms in the median and 255 at most, over 238 probes. Polling is every 200 ms.

Debezium has not been tried. It tells the changes of a transaction apart by their LSNs, so each has its own.
