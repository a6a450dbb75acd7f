# A restored moment had the names of another

Status: current.
Subject: Backups, restores and undo (bug).

An independent check swapped two tables' names twice between two incremental backups, and restored a moment between the swaps. Each table's rows were under the other name, and the restore succeeded.
With `DROP SEQUENCE s; CREATE SEQUENCE s` after the moment, the old sequence got the new one's counter, and repeated numbers.

Both runs saw the same definitions, so the history was asked whether anything had changed in between. That compared columns and counters, but no names, and passed over objects that are gone.
It now asks what `Unaltered` asks, by the same function, and notices a sequence whose name has an heir.

The record of a backward `setval` had the same mistake: it kept a statement with the sequence's name of that instant. It now keeps the id, and is spelled by the catalog as of the increment's start.

Test: `TestAMomentHasEachNameAsItWasThen`.
