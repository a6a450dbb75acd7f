# Stacked views that were made again failed their readers

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check dropped a view and the one under it, and made both again with the same queries. A block that had read the upper one got 40001. [2830](2830-a-name-changed-its-meaning.md) had caused that, by comparing the ids of what a view reads.

It said that an inner view's meaning would have to be held by name. But the transaction has that view's old definition already, among its meanings. Where the ids of two inner views differ, their queries are now compared in turn. A call that is running just then still compares the ids.

A view that has got another column still fails its readers. Its text does not show that the rows are the same, as with `DISTINCT` or a function that returns a set. So does one whose `regclass` has been renamed.

Test: `TestViewsThatAreMadeAgainKeepTheirMeaning`.
