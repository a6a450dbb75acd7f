# A restore heeded its session's output style

Status: current.
Subject: Backups, restores and undo (bug).

An independent check restored increments with `IntervalStyle` or `bytea_output` set for its session. A table without a key kept its deleted and old rows, and the error blamed the backup.

Such rows are found by their text. The command reset the time zone, but not those two settings. It now does, for a backup too. `DateStyle` and `extra_float_digits` have no value here that changes a text.

Test: `TestRowsWithoutAKeyAreReplayedInAnyOutputStyle`.
