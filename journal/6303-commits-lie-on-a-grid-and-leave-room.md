# Commits lie on a grid, and leave room for their changes

Status: current.
Subject: The change feed.

## The problem

A commit's LSN is its timestamp, and its changes take positions just below that ([4101](4101-positions-and-ids-in-the-feed-rise.md)). Debezium stores the last LSN that it has seen, and after a restart passes over all up to that LSN, wherever it finds it.
So it loses changes if two of them share an LSN, or if one has the LSN of an earlier commit or of a keepalive ([6304](6304-debezium-skipped-changes.md)).

## The rule

- **Commits have timestamps that are multiples of 4.** Their ends, keepalives and a new slot's position are one above a multiple. Changes are two above. So no change has the position of any of those, on whichever shards they are.
- **An attempt lies 256 ns, and 16 ns for each of its writes, above all that came before on each of its shards.** So its changes fit above the last commit to any of its rows. The feed no longer asks when that was.

The spacing is a field of the logged attempt, since a later leader must raise a dependent attempt to the very timestamp that its predecessor may have reported.
The gateway proposes a timestamp that already obeys both rules. If the leader added even a nanosecond, the early round of [4702](4702-mark-reads-by-key.md) would not cover the commit.

| Option | Why not |
|---|---|
| Room alone | It holds for one shard. A commit on another falls among the changes of a large transaction as a matter of course. |
| No commit among another's changes, anywhere | Shards would have to agree on each timestamp. Debezium needs only that none is equal. |
| Skip the positions of earlier commits as the feed is sent | A consumer that comes back has not been sent those commits, so the same change would get another LSN. And keepalives are not commits. |
| A coarse grid, which gives the room for nothing | Commits of one timestamp are one transaction of the feed. At a microsecond, a busy cluster would merge a tenth of them. |

## Upgrades

A consumer may have stored a change's LSN under the old formula. If the new one gave that to a later change, the consumer would skip. So the new positions all lie below the old, and such a consumer gets the transaction again.
Commits from before format 8 have no room. Their changes now have distinct LSNs too, but those of a hot row may not rise, and one may still equal the end of such a commit.
The rows of a rewrite that has no commit point are dated by the catalog, off the grid, and have no room either.

## The cost

Two bytes in each attempt, and a commit of 10,000 writes lies up to 0.16 ms later. Neither was timed.

Tests: `TestNoPositionIsUsedTwiceOnAHotRow`, `TestChangesFitBetweenTwoCommitsAndOffTheirGrid`.
