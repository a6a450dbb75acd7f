# A restore called a user's overload, as a superuser

Status: current.
Subject: Backups, restores and undo (bug).

An independent check had an ordinary user define `setval(text, int, boolean)`. That matches the restore's own call better than the built-in function does. It ran with the privileges of whoever restored, and no sequence was set.

We had guarded the calls in users' definitions ([2469](2469-restored-calls-keep-their-routines.md)), and not our own. Every call that the restore, the replay and the import make with inexact types now names `pg_catalog`.
The restore adds that to `setval` itself, so backups that exist are safe too. The console and `status` make no such call.

Test: `TestARestoreCallsNoUsersOverload`.
