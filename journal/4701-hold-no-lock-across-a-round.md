# Hold no lock across a round of the time quorum

Status: current.
Subject: Time.

## The problem

Each statement of a block waited for a round, and only then asked for its lock. `COMMIT` waited for another before its prepares. So a block over two rows held the first for eight one-way delays, and the second for four.
The target's busiest order gets 75 such blocks a second, and on 18 borrowed VMs its queue then grew to seconds. Between zones, ten inserts in a block took 28 round trips. [Journal 1940](1940-advance-a-snapshot-at-its-first-read.md) had left this open.

## The decision

**A write's first call for locks runs beside its round** ([`txn/lock_check.go`](../internal/kv/txn/lock_check.go)). It uses a query's check, and advances its snapshot in the same way. Of three members, the reply's vote replaces the round.
The new rule is that a reply stands if the leader's read lease reaches the round's floor. A leader that was frozen with the gateway has an older lease, and is asked again.
The round also raises the registers to the present, so it is the commit wait for the version that the lock finds. A request that queues has its round behind it when it gets the lock.

**`COMMIT` hands a contended block's rows on before its round** ([`table/hand_on.go`](../internal/table/hand_on.go)), by a one-way message with each new row. This needs no rule of safety, since a tentative row promises nothing.

No round is dropped, and the prepares still follow one. A statement whose snapshot cannot advance, because its schema has been replaced, runs again with its writes undone. It keeps the row lock that it took. The first version rolled a lone statement back, but then the row's next writers would have lost the update that they had built on, because of an index change.

| Left to confirm first | Why |
|---|---|
| Other isolation levels; blocks with DDL, advisory locks or lost locks; statements with routines | They cannot run again unseen. A volatile function, or a draw from a sequence, waits for the confirmation by itself. |
| Writes of many rows | One round is nothing to them. |
| A statement that shows its snapshot | The shard has marked the key at the request's time, and not at the floor. If the transaction leaves the row unchanged, another may commit between the two. |

## Measured

All on five cores of a busy machine, which also ran the proxies and the clients. Only large differences count.

| Round trips, on six nodes in three zones 30 ms apart; medians of 11, the three builds side by side | Before | Lock beside the round | With [4702](4702-mark-reads-by-key.md) and the hand-on | That by itself on the cores |
|---|--:|--:|--:|--:|
| A read, which shows the proxy's overhead | 1.4 | 1.3 | 1.4 | 1.1 |
| An update of an indexed column | 6.9 | 5.6 | 4.1 | 3.5 |
| A block over two rows | 10.2 | 7.9 | 6.9 | 5.8 |
| Ten inserts in a block | 27.6 | 19.7 | 17.4 | 15.1 |

| Blocks a second on one row, first in half of them; 18 clients, six nodes 2 ms apart, in turn | Before | Lock beside the round | With 4702 and the hand-on |
|---|--:|--:|--:|
| | 77, 88 | 88, 83 | 150, 160 |

So the lock beside the round does little for a hot row by itself. The row's next writer then still waits through the `COMMIT`'s round. The goal of 200 blocks was not shown.

## Checks

`TestALockBesideItsRoundInEveryOrder` runs the real rule in a model without clocks, and breaks without the round or the lease. An earlier trial, whose code and raw results were not kept, found that the simulation does not notice a lock that is trusted too early.
So `TestALockFromAFrozenLeaderShowsNoOldRow` plays that order with `txn.trust-early-lock` on and off.

## What was not built

| Option | Why not |
|---|---|
| Ask for the lock ahead of the clock, as a read does | It needs no new field, but pushes the hot row's commits into the future, and fails whenever the round is slow. |
| No lock for a key that the statement has generated | The statement still needs its round, for its lease. With the lock beside that, this would save a message and no time. |
| Hand a fresh version out as tentative | The lock's own round now covers its commit wait. |
| Hand on several rows of one shard | A holder has one stage and one row in the lock table. With hundreds of shards the case is rare. |
| Answer a lone read by key from the lease in the same way, with no lead | Nothing keeps the key from a commit below the floor. An old snapshot could then show that commit without a later one that was acknowledged before the read began. A lock does keep it, for as long as it is held. |

## A wrong guess

The first version let `nextval` run before the confirmation, in the belief that a sequence's server confirms the time itself. It does not: it compares its lease with the caller's time.
An independent check froze a server with its clock, and inserts that began after id 33 had been returned got 5 to 8, which breaks Q3. Twenty-three seeds of the simulation had passed.
The rule is that *whatever* a statement does by the node's clock waits for the round, unless the round's floor is checked against it afterwards. So an insert with a serial key gains nothing from this entry. A reply with the server's lease end would give it that.

## Found on the way

A query that failed before it took its snapshot left its way of confirming to the transaction's next step. After a `ROLLBACK TO` that could be the `COMMIT`, which then did not wait for its round. It was found by reading. A commit with a pending check is now a broken invariant.
