# The catalog keeps its history as long as the rows

Status: current.
Subject: The change feed.

**The problem.** The retention was fixed at founding. A dropped or truncated table's rows stayed on the shards for that long, but no definition was left to read them with.

## Where former definitions live

Only the last was built.

| Option | Why not |
|---|---|
| Read etcd at an old revision | etcd is compacted within minutes, and nothing maps a timestamp to a revision |
| The records of dropped indexes, which have definitions for splits | They miss every change that keeps the primary index |
| Write the old definition in the version's transaction | That is already sized to etcd's 128 operations |
| Write it just before, as a fact: "at this time the object was so" | Chosen. The fact is true even if the version then fails, so nothing has to be atomic |

It costs one write to etcd for a version that drops or alters something. An index build or a new table costs none. A past catalog is the present one with each object's first later record put back.
`copy_as_of` is then only two sessions, one of which reads under that catalog. Past definitions are opt-in, because `pg_dump --jobs` and backups rely on an imported snapshot failing across DDL.

**A wrong guess.** We dated each record at its version. But a block that adds a column and fills it commits its rows one version earlier, and the feed ([2201](2201-a-feed-is-a-timestamp.md)) sent them without the column. Its first test showed that.
Such a record is now dated at the reservation. For the same reason the owner waits until a record's time has passed.

## The default is still a minute

With a retention of an hour, taking a job from a queue that 100,000 had passed through took 0.4 ms, as from a new one, and a filtered scan 0.71 against 0.58 ms. That is the leader's row cache, and was measured only warm and with a small table.
What we could not cure is in the main job: the stale index would give its space back an hour after its drop. The store's growth over an hour at peak, and hot rows, are not measured.

Next: free a dropped secondary index by the oldest *open* snapshot, since no new reader can choose it. Then measure an hour at peak.

## Giving way

A node whose store cannot grow by a tenth says so in etcd, and history falls to a minute at once. Halving it step by step would end in the same place, since the sweep frees space later than the steps come.
