# The console hid what a bulk job had changed

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check cancelled a job that had multiplied 447,744 rows, and the console said only "cancelled". The count was in the error's hint, which `ledgerline.jobs` leaves out,
and the card counted rows that were read. A bulk job and a split had no buttons, since those went by an index's state.

`ledgerline.jobs` now has `rows_changed`, also while the job runs, and its `error` ends with that count. The console shows both, and steers both kinds of job.
`TestABulkJobKeepsItsMeaningOrFails` checks the view, and the console's test of an operator's day the page.
