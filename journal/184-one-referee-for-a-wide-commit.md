# One referee for a wide commit

## Symptom

`torture` on 200 nodes and 800 shards, with commits of about 700 shards each, collapsed twice before any fault (seeds 16102 and 16103). The machine was starved.
But on 20 sampled nodes, 543 recoveries had sent 106,673 resolves and 6,597 inquiries, against 1,614 prepares.

## Cause

[147](147-commits-on-800-shards.md) made participants take turns at looking. It did not bound how many recover. Each that found the gateway silent, or done, and
learned of an abort, told all 200 nodes. When those messages are slow, the next turn comes before they arrive. So a commit cost nodes squared, and only under overload.
One participant's bad connection to the gateway was also enough to abort a commit that was merely slow.

147 measured a load that was no longer overloaded, and its test counts looks, not what follows from them.

## Options

Weighed by argument.

| Option | Against |
|---|---|
| A recoverer tells only its own shard | Each then asks up to all the others: still the square, if all have prepared |
| Longer turns | Any period is too short for some overload, and readers wait for it |
| One participant alone looks | It may never have got its part |
| A record of the outcome on one shard | A second round for every wide commit |
| **All look, and refer to the same node** | Chosen |

A node that suspects an attempt of more than 16 shards makes one call, whichever of its shards suspect it. It goes to the gateway, which answers when it has the
outcome. So a slow gateway is asked once by each node, and one whose announcement was lost answers from memory. If it cannot be reached, the call goes to the
home of a participant that the attempt's ID picks, and then to the next. That node asks the gateway itself, polls the shards once, announces once, and remembers the outcome.

Safety does not rest on there being one referee. Nodes that disagree about who can be reached only add another. The turns stay, and so does everything for 16 shards or fewer.

The price: when a gateway is paused, a wide attempt may wait out its silence twice, at the participant and at the referee. We did not measure that.

## Measured

`TestAWideAttemptIsRecoveredOnceHoweverManySuspectIt`, with 28 participants on 8 nodes. "Before" is two runs with no attempt counted as wide.

| | Before | After |
|---|--:|--:|
| Questions about a gateway that is slow for a second | 120, 128 | 7 |
| Inquiries once it is dead | 524, 240 | 24 |
| Resolves | 132, 48 | 6 |

The two seeds, once each, on 18 cores of a shared machine, with a limit of 300 s ([wide-commits-200.txt](../bench/results/wide-commits-200.txt)).
The load average was 90-310, against 290-700 when they collapsed. So this is no controlled comparison.

- **16103 passed** in 203 s: 83 faults, 69,277 commits. The 20 sampled nodes made 3 recoveries.
- **16102 has no verdict.** By mistake it ran without `-tags faults`, and so drew other faults. It was slow, with schema steps of several seconds, but got through the restarts
  and the faults. Its sampled nodes, which had next to no clients, sent a few dozen resolves. Then it was cut off, two minutes after its last job had ended. We think that it was in the last
  check, which scans every table through every node, but did not confirm that. It passed later, in 208 s on 30 cores ([168](168-the-last-check-of-a-fleet.md)).

Six more seeds passed, on 6 or 12 nodes with 48 or 200 shards. Two of them also lacked the tag.
