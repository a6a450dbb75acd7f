# A name changed its meaning under a transaction

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check added a column, backfilled it, dropped the old one and gave the new one its name. A `REPEATABLE READ` block that had read the table then read NULLs, and so did a cursor's `STABLE` function. A block that had locked a row in dollars wrote dollars into the cents. A replaced view did the same, and a call that only read saw both sides of `USING v * 100`.

Each statement finds names in the newest schema, while every check on a transaction went by ids and slots. In PostgreSQL the DDL waits.

A transaction now keeps a `catalog.Meaning` for each relation in its plans. That is lost when the relation's name or a column's leads to another, or a view has another query. The transaction gets 40001 where it would carry something across: a snapshot, what it has read, or its rows. The last was not in the report: an open insert missed the backfill, and committed its value into the dropped column. A call keeps its own meanings, since its statements have several snapshots.

We rejected a failure at every second use, which is simpler: a new query at `READ COMMITTED` carries nothing over. A plain rename or drop loses no meaning, since the old name gets an error.

The cost: a swap fails users of the table's other columns too, and any other text counts as another query. A call that only reads now also fails across a new primary key or a block's rewrite, since the catalog does not say whether those kept the values.

A second check read dollars through a view and wrote them by the table's name. Only tables had counted as read, and now views do.
It also showed needless failures: when stacked views are made again, and when a rename rewrites a `regclass` in a view. Those stay, and now also meet a write that follows the read. To mend them we would have to hold an inner view's meaning by name. `TestKnownBugABlockIsOvertakenByWhatWouldWaitForIt` has them.

Tests: `TestATransactionCarriesNothingAcrossAChangeOfMeaning`, and the cases `rereads` of `TestACallNeverMixesTheTwoSidesOfAMigration`.
