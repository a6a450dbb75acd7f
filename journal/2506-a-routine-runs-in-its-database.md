# A routine runs in its own database

Status: current.
Subject: Functions and triggers (bug).

An independent check had a superuser insert into `shop.public.t` from another database. The trigger's `public.audit` meant the session's table, which got the row.
A body's names were read by the session's path. For the time of a call, that path now has the routine's database.

Test: `TestATriggerRunsInItsOwnDatabase`.
