# A commit follows all that passed while it waited

Status: current.
Subject: Time.

## The problem

Since [4702](4702-mark-reads-by-key.md) a lone statement commits at a timestamp from its first round, and the leader keeps that.
If the statement then waits for another session, a snapshot from during the wait can show it ([6301](6301-a-snapshot-had-an-update-that-was-waiting.md), [6302](6302-a-waiter-preceded-the-holder-of-its-advisory-lock.md)).

## The rule

A commit lies above every time that had passed when its last wait could end. No part of that rests on a clock.

- **A row lock.** A holder that commits on the shard puts the next commit above its own, as before. One that ends in any other way now has the time confirmed, and then releases.
  That message raises the leader's clock, and the leader puts all later proposals above its `Latest` (`releaseUncommitted`).
- **Anything else.** What comes from a client, from etcd or from a timer carries no time. A statement that has heard from one notes that (`NoteOutside`), and commits as a block does, after a round of its own.
  Every volatile function of the system counts, but for a short list. So do a `COPY`, a wait for a sequence's lock, and a commit's wait for a table lock.

A broken lock, and a rollback that gets no round within a second, go by the leader's clock alone. So does a new leader, which is why the mark needs no read lease.

| Option | Why not |
|---|---|
| Raise every commit to the leader's clock | It undoes 4702, and a leader's clock may be behind. |
| Raise only those in the lock's queue | A request that is still on its way has the same old timestamp, and its client cannot tell the difference. |
| Mark only the holder's keys | A unique value is a prefix, and a parent is checked but not written, so the marks by key miss both. Rollbacks are rare, and one costs the shard what a scan does. |
| Have the leader make the round | It would have to keep the locks meanwhile, and `SKIP LOCKED` would pass over them after the `ROLLBACK` has returned. |
| A second round for whoever has queued for a row | That is every writer of a hot row, with the lock held: what [4701](4701-hold-no-lock-across-a-round.md) removed. |
| Count `nextval` too | Every insert with a serial key would pay a round. A draw waits for no commit. A snapshot can still show a row whose value was drawn up to a clock's uncertainty later. |

## The cost

One round for the rollback of a block that has locked rows, and one for a lone write with `COPY`, `pg_notify`, an advisory lock or the like. That was counted from the code, and not timed.
Plain inserts, updates and blocks make the rounds that they made.

## Tests

`TestACommitFollowsAllThatPassedWhileItWaited` crosses 14 waits with five ways to end them, in the queue and on the way, on a node whose clock is 50 ms behind.
Without the rule 52 of its 106 cases failed, in 12 of the waits and in the `COPY`. A statement that waits for a table, or in a function, already had a later round.
`TestARollbackConfirmsTheTimeBeforeItReleasesLocks` shows only that the round is made.

Torture and the simulation have the variant `--waits`, and `TestCatchesMissingSafeguard` runs it without the mark. A `ROLLBACK` does not say whether its locks were lost,
so the client judges only a write that `pg_locks` has shown waiting after the snapshot. To lock the row again would prove more, but would raise the timestamp and hide the bug.
