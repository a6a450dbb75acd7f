# A bulk job lost a counter that it kept in a setting

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it. A trigger numbered the rows by `set_config`, and began again at 1 in each batch. Settings were in no footprint ([6100](6100-a-bulk-job-keeps-a-footprint.md)).

A batch now fails its job unless the settings are those with which it began, at its end and before each outermost trigger. The end alone would pass a `BEFORE` trigger that counts with an `AFTER` trigger that resets.
To refuse every `set_config` would have refused the flag that a trigger sets and clears against recursion. A flag that is cleared to another value than it had is refused all the same.

`TestABulkJobKeepsNothingInASetting` is the test.
