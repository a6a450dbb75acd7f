# A job delays only itself

Status: current.
Subject: Pacing a build.

## The problem

The governor had one clock for all work in the node's process. A slice could add 2 ms of work to it, but `Worker.Account` any amount. Four batches of 5 s put it 50 s ahead.
Flushes waited on that clock, the memtables filled, and no shard of the node applied its log. The clocks of the disk, the network and the worker process had no bound either.

## The rule

One charge keeps other workers waiting for at most 200 ms. Its own worker sleeps off the rest, until its context ends. Work that is longer than a slice has a clock of its own,
so flushes and compactions wait only for slices. A build's usual charges are below the bound, and are paced as before.

## Options

- **Cap the charge, as a slice's is.** A job of slow batches would then hardly be paced.
- **Never pace a flush.** That undoes what pacing flushes gains for the tail latency, and leaves builds behind a slow job.
- **Bound the clock's lead, and not each charge.** Many workers with small charges could then exceed the share together.

The first version let every second long charge go free: the time that its worker had slept alone looked like unused time. `TestLongChargesKeepToTheShare` has that.

## Costs

Several workers whose charges pass the bound can together exceed the share, and so can a bulk job beside compactions. The controller sees all that they use, and cuts the share for it.
No build's tail latency was measured again.

## A store that stalls

Whatever the reason, a node whose store has ended no commit for 3 s, while one is under way, now counts as one with a hung log, and hands its shards on (`kv/replica/health.go`).
Pebble's own event for a stall would not do: an excise that waits for a flush holds up all writes without it. `TestALeaderWhoseStoreHasStalledHandsItsShardsOn` is the test.
