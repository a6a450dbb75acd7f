# Attempts to break the late fixes

Status: current.

- **780.** It broke in the ways of [810](810-a-suspect-index-refuses-the-statement.md) and [811](811-nothing-keeps-a-loss-from-being-noted.md). With two of three disks emptied, it held for joins, `min` and `max`, updates and deletes by the lost value,
  and a cascade through a child's lost index. `REINDEX` restored a unique constraint and the foreign key that refers to it. By reading, a cached plan is made again, and a sound disk with a dead peer marks nothing.
  Also by reading: an emptied replica whose only up-to-date peer has been removed from the cluster waits for nobody, and so announces nothing unless there is a receipt.
- **781.** A later match that is null, and a negative subscript under equal keys: held.
- **782.** `sum(nextval(...))` under `CASE`, `NULLIF`, `COALESCE`, `IN` and `DISTINCT` is computed once: held.

704, 501, 750 to 771, 800 and 801 were not attacked.
