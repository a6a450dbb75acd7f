# Recover a commit on many shards through one recovery coordinator

Status: current.

## Symptom

`torture` on 200 nodes and 800 shards, with commits of about 700 shards each, collapsed twice before any fault (seeds 16102 and 16103). The machine was starved.
But on 20 sampled nodes, 543 recoveries had sent 106,673 messages that announce an outcome (resolves) and 6,597 queries for prepare results, against 1,614 prepares.

## Cause

[147](147-stagger-recovery-of-wide-commits.md) made participants take turns at checking on an old prepare. It did not bound how many recover. Each that found the gateway silent, or
done, and learned of an abort, told all 200 nodes. When those messages are slow, the next turn comes before they arrive. So a commit's messages grew with the square of the
nodes, and only under overload. One participant's bad connection to the gateway was also enough to abort a commit that was merely slow.

147 measured a load that was no longer overloaded, and its test counts checks, not what follows from them.

## Options

Weighed by argument.

| Option | Against |
|---|---|
| A recoverer tells only its own shard | Each then asks up to all the others: still quadratic, if all have prepared |
| Longer turns | Any period is too short for some overload, and readers wait for it |
| One participant alone checks | It may never have got its part |
| A record of the outcome on one shard | A second round for every wide commit |
| **All check, and ask the same node to recover the attempt** | Chosen |

A node that suspects an attempt of more than 16 shards makes one call, whichever of its shards suspect it. It goes to the gateway, which answers when it has the outcome. So a
slow gateway is asked once by each node, and one whose announcement was lost answers from memory. If it cannot be reached, the call goes to the preferred leader of a
participant that the attempt's ID picks, and then to the next. That node is the recovery coordinator. It asks the gateway itself, queries the shards once, announces the
outcome once, and keeps it in its outcome cache.

Safety does not rest on there being one recovery coordinator. Nodes that disagree about who can be reached only add another. The turns stay, and so does everything for 16
shards or fewer.

The price: when a gateway is paused, a wide attempt may wait twice for the gateway to be found silent, at the participant and at the recovery coordinator. We did not measure that.

## Measured

`TestAWideAttemptIsRecoveredOnceHoweverManySuspectIt`, with 28 participants on 8 nodes. "Before" is two runs with no attempt counted as wide.

| | Before | After |
|---|--:|--:|
| Questions about a gateway that is slow for a second | 120, 128 | 7 |
| Queries for prepare results once it is dead | 524, 240 | 24 |
| Resolves | 132, 48 | 6 |

The two seeds, once each, on 18 cores of a shared machine, with a limit of 300 s ([wide-commits-200.txt](../bench/results/wide-commits-200.txt)).
The load average was 90-310, against 290-700 when they collapsed. So this is no controlled comparison.

- **16103 passed** in 203 s: 83 faults, 69,277 commits. The 20 sampled nodes made 3 recoveries.
- **16102 has no result.** By mistake it ran without `-tags faults`, and so drew other faults. It was slow, with schema steps of several seconds, but got through the restarts
  and the faults. Its sampled nodes, which had next to no clients, sent a few dozen resolves. Then it was cut off, two minutes after its last job had ended. We think that it was in the last
  check, which scans every table through every node, but did not confirm that. It passed later, in 208 s on 30 cores ([168](168-stop-serving-before-etcd-closes.md)).

Six more seeds passed, on 6 or 12 nodes with 48 or 200 shards. Two of them also lacked the tag.
