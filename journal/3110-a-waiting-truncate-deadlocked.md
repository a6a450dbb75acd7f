# A waiting TRUNCATE deadlocked with a migration

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check had a block read a table while another block's `TRUNCATE` waited for it. Its next DDL got 40P01. Since [3100](3100-a-blocks-truncate-locks-its-table.md), the `TRUNCATE` held the due lock while it waited for the real one.

It now takes the real lock first, so it holds nothing on that table while it waits, as in PostgreSQL.

Other DDL still waits with its due lock, since only its result, or a later statement, shows that it needs the real one.

Test: `TestAWriteComesAfterABlockThatWouldDiscardIt`.
