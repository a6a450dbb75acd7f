# Rebuild the index first, and then change the function

Status: current.
Subject: Upgrades.

**The problem.** When a function is corrected, an index has its former values. Statements changed to the new function as soon as the cluster version rose, and the operator had to `REINDEX`.
Until then a unique index needed a protocol of its own ([1431](1431-older-constraints-go-by-corrected-values.md)): 280 lines that searched for misplaced rows, refused fit ones, and had needed two repairs.
Classes in regular expressions were next ([1842](1842-unicode-by-our-own-tables-and-automaton.md)), and far more indexes use `\w` than a repeated group.

**Options.**

1. *Rebuild automatically, and refuse new values meanwhile.* The simplest. But a rolling upgrade would stop the inserts of a large table for as long as its build takes.
2. *Rebuild, and let the old index judge meanwhile.* It admits a row that the statement's own function calls a duplicate.
3. *Keep the search.* It is the code that we wanted gone.
4. *Rebuild before statements change.* The catalog gets a *revision*, which says which functions the binder chooses. It follows the cluster version only when the indexes are ready.
   Until then the old index is simply right, is read, and no write waits. Chosen.

Option 4 needs option 1 beneath it, for an index that the revision has left behind: one of formats 3 or 4, one that was created at the last moment, or one whose rebuild fails.
So no answer rests on the order of the migration, and it keeps no record. Such an index is *invalid*. A write that adds a row or changes one of its columns waits up to 30 s for the
rebuild and runs again, also inside a block, and otherwise gets 55000. A commit that is overtaken by the revision gets 40001.
Suspect, outdated, misplaced and irreproducible indexes are now that one state, with a reason (`catalog.Flaw`).

Two traps. Whether a write changes the *entry* proves nothing: `'-2'` and `'é2'` have one former value, and two corrected ones. So the columns are compared.
And our first `ON CONFLICT` waited after it had locked the row that it met, which was the row that the operator had to delete. It now waits before it locks.

**Duplicates.** Rows that were distinct may be equal by the corrected values. We may delete neither, and without the index the table could take no row. To hold the revision back
would leave a whole cluster with wrong answers for one table's sake. But an entry's key ends with the primary key, so a unique index can *hold* duplicates. The second try skips the search for them.
That index refuses every new duplicate, and is not read, since plans assume that it has none. The first try's job lists the rows, and a `REINDEX` makes it valid once they are gone. It took a flag and two conditions.

A rebuild that fails otherwise, as on a cast that a row no longer passes, is repeated at doubling intervals of up to an hour. After three failures it no longer holds the revision back.

**Checks and defaults** have no entries, so they are evaluated with the revision's functions. A check used to stay "valid" whatever its rows were. The migration now runs `VALIDATE CONSTRAINT`, whose fence also covers
open transactions, and marks the check `NOT VALID` if a row fails. A scan of our own would have been a second way to validate.

**An index that depends on the machine,** as on `exp` or a named zone, can come only from format 2: every release refuses one. A rebuild alone does not cure it, since the next machine may differ again. We considered:

- *Portable functions.* A mathematics library of our own, and a tz database that may never be updated.
- *A scan for each new value.* Correct only under a lock on the table.
- *A fingerprint.* Chosen. It is a hash of 2,000 values of each such function, and of the tz database. The rebuild stamps it on a unique index, and fails on any node that has another.
  On a node with another fingerprint the index is invalid, so it misses nothing, and the migration rebuilds it, which succeeds once the nodes agree.

Its limits: on nodes that differ for good, that table takes no new values until the index is replaced. And a deletion on such a node can leave an entry behind, which refuses a fit value until the rebuild.
We ran on one processor only, so the test gives nodes another fingerprint by a switch.

An index that is invalid after a loss is still the operator's to rebuild. Rows may be missing there, and someone should look first.
