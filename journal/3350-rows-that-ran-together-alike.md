# Rows without a key ran together alike

Status: current.
Subject: Backups, restores and undo (bug).

An independent check deleted the row (11, 1) from a table without a key, beside 200,000 copies of (1, 11). The increment verified, but its restore took minutes and failed with 54000.

A replay finds such rows by their values run together, and inserts again those that it did not mean. Both rows read 111, so it deleted copy after copy in one transaction. NULL and the empty text were alike too.

Each value now ends with whether it is NULL, and a bar. Only texts that have that ending inside can still be alike, and those are still put right. To quote each value would cost a call for every column of every scanned row.

The cost is three arguments for each column in that scan, in place of one. In one run each on a busy machine, a backup and restore with 800 deletions from a table of 1,590 columns took 12 s in place of 4.

Test: `TestAReplayDeletesNoRowThatOnlyRunsTogetherAlike`.
