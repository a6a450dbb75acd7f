# Claims that met every other

**Symptom.** At three times the peak, with 4,500 connections that only write, throughput fell to a third and nothing was refused
([116](116-checking-large-commits.md)).

**Cause.** A new claim is compared with every claim in flight, under the shard's lock. That was 38% of a node's profile. Writes queued for
the lock, so the node used 1.3 of its cores. The gate took idle cores to mean that those inside were only waiting, and let everyone in, which made the lists longer.
Leaders have kept their claims longer since they began to apply in batches.

| Option | |
|---|---|
| Have the gate keep its places while statements are ending | It would hide the cost, and the gate's rules are delicate. Not built. |
| An index of the claims by key | Values of unique indexes and read spans would need a second kind. Not built. |
| **64 bits for each claim, by the hashes of its keys** | Chosen. The search is still linear, but most steps are one AND. |

A guard on a unique value sets all the bits, so a flood of writes to a unique index gains less. We did not measure that.

Measured with `bench/strain -mix writes overload`, on eight cores of a busy machine, one run each:

| | Peak a second | Under overload | p99, ms |
|---|--:|--:|--:|
| Before | 16,397 | 7,729 | 2,687 |
| After | 16,909 | 20,647 | 434 |

**Why tests missed it.** They run overload on one core, where the gate closes long before the lists grow. Speed is not asserted in tests.
