# Let a write that duplicates a key in an unpublished unique index take a waiver

Status: removed; see [204](204-objections-instead-of-waivers.md) and [240](240-remove-mechanisms-that-gain-nothing.md).

## The problem

A unique index must refuse no write unless it becomes readable, must fail only if two
committed rows were duplicates, and must hold no duplicate once published.

## Options

We built only the third. A *waiver* is a record in etcd that allows writes to put duplicates
into one shard of the unpublished index, until a stated time. The comparison is by counting,
not by measurement.

| | Replicated shard state | Publishing, with no duplicate | A write of a duplicate |
|---|---|---|---|
| Refuse from write-only on, as F1 and PostgreSQL do | none | one scan | refused, by an index that may then fail |
| Open and seal rounds, the first design | open or sealed, the round, and the noted values, which need a bound | scan; seal every shard; recheck; swap | noted if open; if sealed, voids the round for all shards |
| Waivers | none | drain and scan; swap | one write to etcd, shared by a node's writes for a while |

With waivers a shard has one rule, in every state: refuse a duplicate unless the write is
marked as waived. A waiver ends at a cluster time, and the shard's check of a commit's
deadline, which schema leases need anyway, enforces that. The price: after a waiver, the job
waits for it to end (0.1 to 3.2 s) and scans that whole shard again, where a seal round
would recheck only the noted values. We accept that because a write of a duplicate nearly
always fails the build.

## The check

`change/unique_model_test.go` explores three rows that contend for one value, with delays,
aborts, late commits, cached waivers, stale gateways, crashes of the owner and cancellation.
It runs the shipped `prove` by replaying it against recorded answers. The shard is a model.
All three promises hold in 1,235,215 states. Each of nine guards, removed, gives a
counter-example. It has one shard, four ticks and two waivers; it says nothing of liveness.

## What we got wrong

We first thought that a waived write could ignore prepared writes of its value, as long as
the job drained the shard (waited for its prepared writes to be resolved) after the waiver's
end. That assumed that a write's timestamp is never below the time at which it arrives.
Reading the shard's code showed that a delayed write could get an earlier one. With that in
the model there is a counter-example: a checked write prepares after the drain, a delayed
waived one commits beside it, and the first then commits above the scan. So a waived write
skips the check for duplicates, but still takes the lock on its value. The shard now also
gives no write a timestamp below its own `earliest`, whenever its clock has a valid
interval.

## What remains

Publication of the index can be delayed, though never made wrong, by a steady stream of
writes that take a waiver and leave no duplicate behind. The likely source is a write that
some other rule refuses anyway, such as an older unique index on the same column. So other
refusals are reported first, and such a write takes no waiver. A client that keeps making
and removing duplicates will sooner or later be caught by a scan. Seal rounds have the same
weakness.
