# A healthy shard keeps its write intents only if a lost shard may hold the outcome

Status: current.

## The problem

An attempt is committed once every participant has prepared. [85](085-withdraw-a-prepare.md) let a gateway withdraw a prepare from a healthy shard when another
shard loses its majority, and left 13 of 227 rows blocked without tracing them. Reading the code gave three needless ways to block. Each has a test in
`internal/kv/txn/outage_test.go` that failed on the old code. We did not repeat the partitions of 85, so we do not know which of them those rows met.

| What happened | Why the keys stayed blocked | Now |
|---|---|---|
| The healthy shard changed its leader too. | Only the old leader's memory said whether anybody but the gateway had heard the prepare result, so its successor could not withdraw it. | The log says so. |
| The commit had ended, but the outcome was lost with the leader, which logs it only with its next entry. | Recovery had to ask every participant again. | The gateway remembers it. |
| One participant had refused, or knew the outcome. | Recovery still waited for the silent one, for longer than a reader waits. | The first outcome ends the recovery. |

## Final prepare results

Before a leader answers a query with "prepared", it logs that the prepare result is final. Any leader may withdraw a prepare that is not. This adds a round of
replication to recovery, and nothing to a commit that meets no failure.

A gateway that has lost an answer must be able to ask again without making the prepare result final, so it *peeks*. It may count what a peek returns only until it asks for a withdrawal.
The model of the commit has both steps, in 43,854 states. It finds a misled client if finality is not logged, and if the gateway peeks after a withdrawal.

We considered two simpler designs. One watermark for each shard, in place of a mark for each attempt, would let the recovery of a dead gateway's attempt make final the prepare results of all
live gateways. Withdrawing at once, with no peek, would abort a commit on hundreds of shards whenever one of them changed its leader.

## Remembered outcomes

A gateway keeps its latest outcomes in a table of 131,072 slots, 3 MB (4 MB since it also became the outcome cache of [184](184-one-recovery-coordinator.md)). Recovery already asked the gateway whether an attempt was still running, and the answer now
carries the outcome. Logging each outcome at once would double a commit's log entries, and would only shorten the window.

Our first version still failed its test. It announced the outcome to the leader that the node last knew of, which was the one that had been cut off. Queries
used to correct that guess as a side effect. Recovery now also gives the outcome straight to its own shard.

## What must stay blocked

If every healthy participant has prepared and the gateway is gone, the lost shard may have prepared too, and the client may have been told of a commit. Or it may have refused.
No healthy node can tell which, so the keys that the attempt writes stay blocked until that shard has a majority. A record of the decision would only move the problem to the shard that holds the record.
The same holds once recovery has made the healthy shards' prepare results final, because it could not reach the gateway.

A speculative update ([178](178-speculative-updates.md)) is a last-agent commit: the row's shard decides alone. Once the request may have reached it, even a live gateway cannot abort. Its index entries stay blocked until that shard returns.

Other keys are not affected. `TestKeysThatMustStayBlockedAreReleasedWhenTheNodesAreBack` stages these cases, and shows that all is released by itself, with the same outcome on both shards. It passed on the old code too.
