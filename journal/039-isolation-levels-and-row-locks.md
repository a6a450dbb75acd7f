# Match PostgreSQL's isolation levels, with row locks at the shard leader

Status: current, but [220](220-read-committed-chooses-rows-at-the-snapshot.md) replaces the rule that a write by key locks before it filters.

**Problem.** The three levels must mean what they do in PostgreSQL. Applications depend on more than the anomalies: on
who waits, and on what a waiter sees afterwards. And each call to a shard costs as much as the work itself.

## A write by key

Calls before the client is answered, counted and not measured:

| | Calls |
|---|---|
| Read, lock, commit | 3 |
| Lock, which returns the newest row, and commit | 2 |
| Send the UPDATE to the row's shard (a pushed-down update) | 1 |

We use all three. The last needs an autocommit statement that can change no index entry. It does only the plain case. If
the new row breaks a constraint, or the row is locked for long, or the schema has moved, the shard declines and the second path
runs. So each error is made in one place.

As first specified, the second path locked the key whether or not it had a row. An UPDATE would then wait for an INSERT that it cannot
see, and hold up a later one, which PostgreSQL never does.
So a lock can be asked for "only if the row exists".

## An INSERT

In a transaction block it locks its primary key and unique values, in one batch at the end of the statement. Then 23505
comes from the statement, and a competing transaction waits for the lock. An autocommit INSERT skips that: its commit
checks the same things.

Checking at the end makes `SET id = id + 1` succeed. PostgreSQL's answer depends on the order of its rows, and ours have
none that a user could rely on.

## No waiting under a lease

A commit holds the schema lease. If it waited there for the row lock of an idle transaction, it would hold up an index
change for a lease period. So the shard refuses it, and the gateway lets go of the lease, waits, and derives again.

## How we know

`test/txn/testdata` has 32 scripts of two or three sessions, each played at all three levels with the sessions on
different nodes. The expected answers were written by hand, and then played against PostgreSQL 15.18 before Ledgerline
could run them. Both give every one.

## Where we differ from PostgreSQL

- SERIALIZABLE checks at commit that nothing it read has changed. That refuses some transactions that PostgreSQL's
  serializable snapshot isolation lets through. A transaction that only reads is never refused.
- Under READ COMMITTED, a waiter whose row was given a new primary key finds it deleted. PostgreSQL follows the row.
- A write by full primary key locks the row before it looks at the rest of the WHERE. So it can wait for a row, and keep
  a lock on it, that it then leaves alone. So does ON CONFLICT DO NOTHING.
- A rollback to a savepoint keeps the locks.
- The failure of a shard's leader loses its locks; a leadership transfer [no longer does](126-transfer-locks-with-the-leadership.md).
  A transaction that writes then commits only if its locked rows are
  unchanged, and otherwise gets 40001, under READ COMMITTED too. One that has only locked is not told.

## Found on real processes

**A scan took a node past its memory.** With `--memory 192MiB`, three scans of 250 MB peaked at 284 MiB. Go's heap
held only about 42 MiB after each. The growth was in malloc, where Pebble's cache lives.
glibc keeps an arena for each thread, and each arena kept its own freed blocks. With one arena the peak is 169 MiB. The
cost in contention for that arena was not measured.

**TRUNCATE failed with 57P03 on a healthy cluster,** once, just after its founding. The etcd write that takes a job's id
was not repeated when its outcome was unknown, though repeating it only skips a number. We infer that etcd's leader had
changed; the log did not say. That write, and the one that reserves a block of a sequence, are now tried three times.
