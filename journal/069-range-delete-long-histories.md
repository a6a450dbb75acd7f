# Collect a key's long history with a range deletion

Status: current.

Found by reading. A test shows the batch's growth; no node was run out of memory.

## Symptom

The MVCC garbage collector deleted all of a key's old versions in one batch, one
deletion for each. It must be one batch, or a tombstone could go before the versions
under it. But a build pins history for as long as it runs. A row updated 5,000 times a
second for an hour has 18 million versions. At about 40 bytes each that is 700 MB,
outside every budget, and on all three replicas at the same moment.

## Fix

After 4,096 versions of one key, the rest go by one range deletion in the same batch.
Ordinary rows still get point deletions, which cost later reads less.

## Why the tests missed it

The longest history in them had 40 versions, and no pin lasted long.

## A smaller thing, from the same reading

A build took 53000 from a shard, "too many writes are in flight", for a final error, and
would have failed. It now tries again. This was not reproduced.
