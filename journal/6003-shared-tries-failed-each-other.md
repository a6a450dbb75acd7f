# Tries for a shared lock failed each other

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check had 600 sessions call `pg_try_advisory_lock_shared` at once. They took minutes, and ignored `statement_timeout`.
A try wrote only if no record of the lock had changed, so each success sent all the others round again, and that loop never looked at its context.

The rule is in [6001](6001-bound-the-calls-of-an-advisory-lock.md). The test is `TestSharedTriesDoNotFailEachOther`.
