# A restore to a moment skipped a sequence's counter

Status: current.
Subject: Backups, restores and undo (bug).

A reading of the code suspected that `restore --at` would call a user's `setval`, since the history's statement does not name a schema. That was wrong: the restore adds `pg_catalog` to every such call.

But the test for it failed. Its sequence began again at 1, where it had been at 500.

The counters of a moment were put after the last table or the last `setval`. A sequence that no table follows is made later, as in a cluster without tables.
If it was unused at the backup before, its counter came first. That was skipped without a word, since a counter's sequence need not exist.

The counters now come after every sequence.

Test: `TestARestoreToAMomentSetsASequenceThatNoTableFollows`, which also has such a function.
