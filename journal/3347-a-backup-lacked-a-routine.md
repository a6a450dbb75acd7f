# A backup lacked a routine with a sequence in a default

Status: current.
Subject: Backups, restores and undo (bug).

An independent check made a function whose parameter defaults to `nextval`. The backup passed `verify`, and had no trace of the function, nor of those whose defaults call it.

A routine waits until all that its signature uses has been listed. Sequences were never counted as listed, and whatever still waited at the end was dropped without a word.
So was a routine whose default calls itself. A `RETURN` body with `nextval` came back as a string, and could then call another overload.

Sequences come before all routines, so none waits for them now. Those that are left at the end wait only for each other: they are made with NULL for their defaults, and then replaced.
To do that earlier would let a check copy the NULL.

Test: `TestARoutineComesBackWhateverItsDefaultsNeed`.

`pg_dump` had a like fault: see [3355](3355-a-dump-had-a-routine-before-its-default.md).
