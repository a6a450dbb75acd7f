# Two ways in which a unique build delays an insert

Status: current. Journals [2760](2760-a-list-of-duplicates-held-up-a-connection.md) and [2761](2761-no-third-sync-on-a-slow-disk.md) fix both.
Subject: Fault tests and the checker.

**How it showed.** In the simulation's experiment `unique-few-values`, 60 writers insert duplicates while a unique index is built. In 4 of about 180 seeds with it, an insert was 2 to 5% over its bound.
Three were seeds of 7b2b99bc with the faults cut out by a temporary change, and we replayed those with each attempt timed. The fourth is 1799520000472 as drawn.
We estimate that this fails 3 runs of CI in 100.

## A refused attempt waits for the other shards

Two of 65 seeds with fsyncs of 5 ms and a network of 0.1 ms, where the bound is 24.4 ms:

| Whole insert, ms | The attempt refused as a duplicate | The attempt with an objection |
|--:|--:|--:|
| 25.7 | 13.0 | 12.2 |
| 25.2 | 9.7 | 15.1 |

A refusal alone takes 0.2 ms. But `prepareAll` waits until the other shards have logged their prepares. And an attempt can take three fsyncs, where the bound has two ([2276](2276-the-bound-on-a-write-left-out-its-receipt.md)).

**Next step.** Return at the first such refusal. The abort must then not overtake its prepare, and which error wins must not change.

## A large message holds up a connection

With a network of 2 ms, one gateway's attempts stalled for up to 45 ms and then ended together. None was refused, and none waited for an intent. It was the same node in each of twelve builds.
Both failed seeds, and the three nearest to failing with fast disks, have sockets of 64 KB, which half of all seeds draw. Those carry a megabyte in about 40 ms.
So we infer that the build sends about that much over a connection that calls share. We have not identified the message. In 1799520000472 many gateways stalled at once.

**Next step.** Print each frame of over 256 KB in a replay, and page that message or give it a stream.

## A wrong guess

We first blamed the last round's wait for other writes of the value ([1031](1031-bound-the-wait-of-the-last-round.md)), and had an overtaken write look for a stored duplicate.
All three traces stayed the same, so the code was not kept. Timing the attempts first would have saved a quarter of an hour.
