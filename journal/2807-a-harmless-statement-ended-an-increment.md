# A harmless statement ended an increment

Status: current.
Subject: Backups, restores and undo (bug).

An independent check granted a privilege on a schema, wrote rows, and dropped a table by mistake. The moment before the drop could not be restored, though the manual promises it.
An increment ends at the first change that rows cannot be replayed across. Any record of a schema or database counted as one. So did the hidden column that a failed `ADD COLUMN` leaves.

A scope now counts only if it loses its name. Columns are compared by slot, without the hidden ones. To compare just the visible ones in order would miss a last column that is dropped and added again.

Test: the last two cases of `TestAMomentHasEachNameAsItWasThen`.
