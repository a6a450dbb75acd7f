# A restored polymorphic call could be redirected

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** a reading of the code ([2340](2340-pin-stored-calls-to-their-routines.md)). A backup had a `RETURN` body as a string, so a closer overload took over its call of `f(anyelement)`, with the definer's privileges.

**The fix.** The string still comes first, so that routines can call each other in any order. The `RETURN` follows as soon as all that it uses is there. If that fails, the restore names it.

**A wrong guess** was that this is enough. The closer overload may be in the backup, and then the new binding picks it. So did restored views, defaults and triggers' conditions.
No order of the routines suits all callers. So a statement is now made under `ledgerline.unseen_routines`, which hides the overloads that it does not use.
Only a superuser may set that, and no role can have it as a default: it would redirect a definer's calls by itself.

[3080](3080-dumps-keep-their-calls.md) deals with `pg_dump`, and with the defaults and checks of one table.

**The test** is `TestARestoredPolymorphicCallCannotBeRedirected`.
