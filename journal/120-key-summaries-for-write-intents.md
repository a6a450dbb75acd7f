# Compare write intents by a 64-bit key summary first

Status: current.

**Symptom.** At three times the peak, with 4,500 connections that only write, throughput fell to a third and nothing was refused
([116](116-check-large-commits.md)).

**Cause.** A new write intent is compared with every intent in flight, under the shard's lock. That was 38% of a node's profile. Writes
queued for the lock, so the node used 1.3 of its cores. The admission gate took the idle cores to mean that the admitted statements were
only waiting, and admitted all the others, which made the lists longer. Leaders have kept their intents longer since they began to apply
in batches.

| Option | |
|---|---|
| Have the gate keep counting its slots while statements are ending | It would hide the cost, and the gate's rules are delicate. Not built. |
| An index of the intents by key | Values of unique indexes and read spans would need a second kind. Not built. |
| **64 bits for each intent, by the hashes of its keys** | Chosen. The search is still linear, but most steps are one AND. |

A latch on a unique value sets all the bits, so an overload of writes to a unique index gains less. We did not measure that.

Measured with `bench/stress -mix writes overload`, on eight cores of a busy machine, one run each:

| | Peak a second | Under overload | p99, ms |
|---|--:|--:|--:|
| Before | 16,397 | 7,729 | 2,687 |
| After | 16,909 | 20,647 | 434 |

**Why tests missed it.** They run overload on one core, where the gate closes long before the lists grow. Speed is not asserted in tests.
