# A restore replaced a function of the same name

Status: current.
Subject: Backups, restores and undo (bug).

An independent check restored into a cluster that had a function with the name of one in the backup. The restore replaced its body, and said nothing.

The check for an empty cluster was older than functions, and looked only at relations and enums. It now looks at routines too.
Roles stay exempt, since the user who restores must exist beforehand.

Test: `TestARestoreReplacesNoFunction`.
