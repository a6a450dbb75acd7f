# A dumped recursive body could be redirected

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** a reading of the code, and left open in [3080](3080-dumps-keep-their-calls.md). A dump has a `RETURN` body that needs itself as a string, whose call of `f(anyelement)` a closer overload then took.

**What does not work.** A cast cannot single out a polymorphic parameter. If we accepted a `RETURN` that calls what does not exist yet, PostgreSQL could not load our dumps. A second statement hidden in `pg_get_function_sqlbody` would not serve two routines that call each other.

**The fix.** `prosrc` and `pg_get_functiondef` begin such a string with a comment that lists the signatures which it calls. In a body that begins so, a listed routine hides its overloads. That needs no order of loading, and survives further dumps.
The comment only narrows what its own body calls, so anyone may write it.

**Limits.** PostgreSQL ignores the comment. The loaded body is still a string: it does not keep its functions from being dropped or renamed.

**The test** is `TestADumpedRecursiveBodyKeepsItsCalls`.
