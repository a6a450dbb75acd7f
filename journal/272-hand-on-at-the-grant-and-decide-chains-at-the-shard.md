# Hand an autocommit update's lock on at the grant, and decide long chains at the row's shard

Status: current; extends [270](270-release-row-locks-at-the-prepare.md).

## The problem

Entry 270 counted 225 round trips in a second of the busiest order's load, with room for 300. That guess was too hopeful. On four half-loaded VMs a read took 3 to 4 ms at the median and far more in the tail, and the holder of a lock
pays the mean. The row held 2,800 requests a second with a p99 of 41 ms, and at 3,750 its queue grew: `ledgerline.hot_keys` showed a mean wait of 555 ms.

Two stages are serial. The **lock** is held for a round trip by a change of buyer, and for one or two by a transaction. And each multi-shard commit in a **chain** of dependencies takes a round trip,
because its prepare result goes to its gateway only after the one before has committed, and its outcome must come back.

## The two changes

**The lock.** A statement that is its whole transaction waits for no client. It sends its update with the request for the lock, so the leader computes the next tentative row at once, and hands the lock on. This is Bamboo's rule of retiring a lock
after the last write, where we know which write is the last. Attempts then wait for their turn to be checked. If a holder fails, the rows computed from its own are no longer handed on, or each newcomer would inherit the error for ever.

**The chain.** A gateway whose transaction has three or more holders ahead of it tells the row's shard when the other participants have prepared. The shard then has all prepare results but its own, and decides a whole chain without a message.
Recovery is unchanged, but that gateway may no longer withdraw a prepare ([85](085-withdraw-a-prepare.md)). Speculative updates had the same cost, from eight waiters on. We did not try other thresholds.

This is close to a last-agent commit. It differs in that all prepares are still sent at once, and in that the message is only a hint: if it is lost, the commit goes on as any other.

## Measured

Four eight-core VMs about 2 ms apart, at 37,500 requests a second, which is half of their peak. The busiest order gets 3,750 of them. The hosts were shared, and "stolen" is the median of the cores that each VM lost. Raw results: `bench/results/early-lock-release.txt`.

| p99 of writes, ms (stolen) | Runs of 10 to 12 s | Runs of 60 s |
|---|---|---|
| Speculative updates | 7,340 (1.6), 5,636 (2.0), 94 (0.2); over 25 s, 2,916 (0.8) | |
| Hand on at the prepare | 3,260 (2.4), 1,532 (1.3) | |
| And at the grant | 3,178 (0.3), 39 (0.6) | |
| **And decide chains at the shard** | 49 (0.4) | 135 (1.1), 35 (0.4), 24 (0.2) |
| The same, in a later build that kept moving leaderships | | 38 (0.5), 42 (0.5), 221 (0.5) |

All six runs of 60 s held their rate, and four kept p99 within 100 ms. The two that missed had a p99 over 100 ms for reads too, and 34 and 72 leadership changes.
The later build took healthy nodes for slow ones, by a bug that 34b74f2 fixes: in its last run one node led 18 of the 24 shards. We have not run it again since.
The noise is large: on quiet hosts the old design kept up for 12 s as well, and we do not know why one run of the third row failed on fairly quiet ones.

| pgbench on idle machines, 32 clients, commits a second | Speculative updates | Now |
|---|--:|--:|
| A block that ends by updating one hot row (`one.sql`) | 154, 138, 113, 201 | 366, 564, 531 |
| Like TPC-B, with 4 branches (`tpcb.sql`) | 384, 281, 412, 359 | 772, 472, 618 |
| A block that updates the hot row and then reads it (`read.sql`) | 187, 175, 108, 126 | 216, 157, 128 |
| Pushed-down updates of one row (`auto.sql`) | 6,125, 8,558, 6,307, 5,400 | 8,030, 5,654, 6,647 |
| Autocommit updates of one row's indexed column (`ix.sql`) | 2,239, 1,639, 1,780 | 1,475, 1,674, 2,997 |

The last is the case that speculative updates were made for. Without the second change it fell to 583. Its 1,475 is from a build that dropped the gateway's message if the attempt was still waiting for its turn; the shard now keeps it.
The newer builds also have other work of the same day, so only the large differences say much.

## Not built

**Letting a lock holder's messages go first.** A frame waits in no queue of ours but the socket's writer, and the delay on these machines is mostly in the network and in stolen time. We did not measure that split.
A second connection for urgent frames is the next thing to try if the lock stage is the limit again.

**Blocks that read the row.** `SELECT FOR UPDATE`, RETURNING or a further condition in a block still wait for the last writer's outcome, and must: their client would learn of a row that may never commit.
