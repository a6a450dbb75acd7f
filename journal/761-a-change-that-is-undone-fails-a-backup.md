# A change that is undone during a COPY still fails the backup

Status: current.

**How it showed.** We took a backup's steps by hand. A label was renamed before a `COPY` began, and renamed back while it ran. The rows had the other label, and the check of [703](703-a-renamed-label-fails-a-backup.md) passed.
A column that was added before and dropped meanwhile likewise left a field too many in each row.

**Cause.** The check compares the table after the `COPY` with the table at the snapshot, and those two were alike again.

**Fix.** What it compares never comes back. It has the number of a table's slots, which a dropped column keeps, and the number of times that each label has been renamed.

**Test.** `TestAChangeThatIsUndoneLeavesAnotherLayout`.

**Cost.** An enum's value has one more field in the catalog. A backup also fails for such a change that no `COPY` has seen.
