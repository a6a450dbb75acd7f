# Order the updates that hand on a unique value

Status: current.
Subject: The change feed (bug).

**Found by** an independent check. The feed sent an update that takes a unique value before the one that gives it up, so a subscriber could not apply it.

**Two causes.** The feed avoids that by a deletion and an insertion, which a publication without both cannot carry. And the catalog's history had no record
of a dropped unique index, so a late reader did not know of it.

**Fix.** For such a publication, the updates of unique values are sorted topologically. Rows that have exchanged values in a circle have no such order,
since a commit keeps no value in between. Reading then fails with 55000, names the table, and says what to publish to get past it. To send a NULL in between
would invent a row, and fail on `NOT NULL`. A deferrable constraint takes any order, and is left out.
The drop of a unique index now leaves a record, unless one like it stays, as in a `REINDEX`.

**Cost.** A second sort of those updates, and some tens of bytes for each while their transaction is sent. A consumer without a unique index is stopped by a circle too.

Test: `TestAUniqueValueIsGivenUpBeforeItIsTaken`.

A second check found that a consumer which was behind stopped at a swap from before the unique index was made. The history has no record of an index's making, so the reader judged by it. It now passes over an index that became readable later, unless a `REINDEX` made it.

[3000](3000-the-unique-keys-of-a-commits-time.md) has since replaced that rule and the record, and [3001](3001-a-circle-stopped-the-feed.md) the error.
