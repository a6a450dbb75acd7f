# Ask for all of a large commit's waivers at once

Status: removed with the waivers; see [204](204-objections-instead-of-waivers.md) and [240](240-remove-mechanisms-that-gain-nothing.md).

Found by reading, then measured.

## Symptom

While a unique index was being built, a large `INSERT` with duplicates on many shards
did not end. P4 says that an index change never blocks a write.

One run each, on a busy machine: three nodes, 12 shards, every value twice, the build held
between its phases.

| Rows | Before | After |
|---|---|---|
| 1,000 | 217 ms, 24 rounds of waivers | 29 ms, 2 |
| 20,000 | 1.3 s, 21 | 0.18 s, 2 |
| 200,000 | given up after 40 s, 95 | 1.3 s, 2 |
| 500,000 | not run | 5.2 s, 3 |

## Cause

An attempt reports one duplicate, so the commit gained one waiver with each attempt. It
needs all twelve at once. A waiver lasts 3.2 s at most, and twelve large attempts take
longer. When the first ran out the commit dropped them all, and began again.

## Fix

From its second duplicate on, a commit asks for every shard on which it writes to that
index. A write with one duplicate still asks for one waiver. The cost is that the job
may scan some shards again that had no duplicate.

That left a waiver's duration. It starts at 100 ms and doubles, which costs a slow commit many
attempts, and never gets past 3.2 s. So a commit now says how long its last attempt took,
and gets twice that, up to 10 s. With all three nodes on one core, one run each, 200,000
rows went from 12.3 s to 6.2 s, and 400,000 from 21.4 s to 8.6 s. The table above is from
before this second change.

## Why the tests missed it

They wrote one duplicate row at a time. The model of the protocol has no durations.
