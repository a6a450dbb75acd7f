# Positions and ids in the feed rise

Status: current; [6303](6303-commits-lie-on-a-grid-and-leave-room.md) changes the positions of changes.
Subject: The change feed.

**The problem,** from a reading of the code. A transaction's nth change had the LSN of its commit minus n, and its id was the low 32 bits of its timestamp, which wrap every 4.3 s.
A consumer that keeps the change with the highest of either kept the wrong one. With [transcripts](4100-the-feed-sends-writes.md), which have several changes to a row, that would have been common.

## Positions

A commit's LSN stays its timestamp, so the positions of slots and consumers stay valid. A change may not lie above it: a client that reconnects names the highest that it has seen, and would skip the rest of the transaction.

| Option | Why not |
|---|---|
| Scale the timestamp, to make room | Only three bits are spare, and stored positions would change their meaning. |
| The commit's LSN for all | It does not order a row's changes, and some clients tell changes apart by it. |
| Count up from the stream's last position | A transaction that is sent again would have other LSNs. |
| Count up to the commit | A shard may put two commits to a row 1 ns apart. The second one's changes would then begin below the first's. |
| Likewise, but above the feed's previous commit | Any commit just before, even to other rows, would give all changes one LSN. |

We count up to the commit, but begin above the last commit to any of *the transaction's own rows*, which the shards now report. Changes share an LSN only if that is fewer nanoseconds ago than the transaction has changes.
The count must be known before the first change is sent. It goes through the period's sort, ahead of the changes.

## Ids

No function of the timestamp will do in 32 bits. Microseconds wrap in 71 minutes, and milliseconds give many transactions one id. A counter that never falls behind a coarse clock runs ahead of it under load, and falls back at a reconnect.

So a slot counts its transactions, and stores the count with its position. A reader that is asked for a later position reads from the slot's all the same, and only counts up to there.
A transaction that is sent again then has the same id, at any node. If over 16,384 are unconfirmed, the node forgets some, and ids may skip at the next reconnect, but never repeat.

The cost is that two slots, such as two parts, give one transaction different ids. Its commit's LSN is the same in both.

Test: `TestIdsAndPositionsRiseAndRepeatAfterAReconnect`.
