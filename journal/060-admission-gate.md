# Shed load with an admission gate that ignores statements which only wait

Status: current; [81](081-refuse-only-a-standing-queue.md) and [82](082-yield-by-time.md) change when the gate refuses.

## The problem

At three times its peak, a node should refuse work clearly, stay inside `--memory`, keep its
lease and its shards, and recover. We wrote `bench/stress` to try that before changing anything.

All figures here were measured, one run each of 10 or 12 s. Three nodes shared two cores, on a
machine that others kept at a load of 30 to 140. They show orders of magnitude and no more. The
request path also got faster between the two columns.

| Load, `--memory` | Before | Now |
|---|---|---|
| 80% reads, 4,500 connections, 256MB | 7,700/s of a peak of 6,800; p99 3.4 s; no error; 1 failed renewal | 11,000/s of 13,500; p99 0.9 s; 53000 and 53300; 184 MB |
| The same, 6,000 connections, 512MB | not run | 16,800/s of 16,800; p99 0.7 s; 53000; 365 MB |
| Writes, 6,000 connections, 256MB | 900/s of 4,400; p99 9.2 s; no error | 3,000/s of 5,900; p99 1.8 s; 53000 and 53300; 187 MB |
| 300 COPYs of 20,000 rows, 256MB | none finished; 642 of 57P03; 241 failed renewals; 7 changes of etcd's leader seen | 0.9/s of 2.4; 53200; 222 MB |
| 300 scans and sorts of 100,000 rows, 256MB | the run had not ended after 70 s | none finished in the 10 s, and all that were let in 41 s later; 53200; 191 MB |
| 300 of all those together, 512MB | 7,398 of 57P03; 389 failed renewals; 66 changes of shard leadership; 543 MB | 1.6/s of 6.4, and the rest within 66 s; 53200; 419 MB |

In no run of the last column did a leader change or a renewal fail. Each answered half of its peak
straight afterwards, without an error, and had exactly the rows that were acknowledged.

## Why a node loses its lease

Go's scheduler has no priorities. A goroutine that the network wakes joins the end of one run queue. A lease renewal goes through
etcd's client, server and Raft, and waits in that queue at each step. So the run queue must be short, whatever the clients do.

## Options

| Option | Against |
|---|---|
| A fixed number of statements at once | Those that wait for a lock, or for a dead leader, fill every slot within milliseconds. A failover would become an outage. |
| The same, and each wait gives its slot up | There are too many waits. The worst, a call to a paused node, looks like any other call. |
| Serve the newest first, and refuse the old | Better latency for those that are served. But a large pool of clients that each wait for their answer would see errors, where PostgreSQL only slows down. |
| A fixed number of slots, whose holders stop counting when the cores are idle | It must look at the scheduler. |

We took the last. The admission gate has 64 slots a core, and a statement waits in its queue for at most 500 ms. If the gate
finds idle cores four times in a row while statements wait, then the admitted statements are not using the cores, and it stops
counting them against the limit. So no code has to tell the gate that it is about to wait. Without that rule, the test that
pauses a node saw 122 refusals; with it, none. Below the limit the gate costs 78 ns a statement.

A slot says nothing about a scan that runs for seconds. Long loops, at the gateway and at the shard,
call `Yield` about once a millisecond, and wait if more than 8 goroutines a core are ready.

## What failed

**The first version made an overload of writes worse:** 690/s, and lost leases. The profile showed Go's garbage collector taking
over half of the CPU. Two thousand busy connections nearly filled the heap of a 256MB node. See [61](061-derive-memory-bounds-from-one-flag.md).

**Slots do not limit statements that never block.** With one node and one core, each ran to its end before the next began. The
node lost the cluster's time and its lease. By our reasoning one slot was in use, while hundreds of connections waited in Go's
run queue. The bench had missed it, since with three nodes most statements wait for a peer. A test on one node found it. Now a
scheduler probe, a goroutine that times its own wait, is put at the end of the run queue at most every 5 ms. While a probe has
been waiting for 15 ms, no statement is admitted.

**That refused statements at half of peak,** with three nodes on one busy core: the operating system made the probes late.
Refusing a short queue relieves nothing, so now the gate refuses only when its queue is longer than the number of slots.

**The gate itself jumped the run queue.** The test of small nodes, with one core each, failed in two of seven runs: a node lost
the cluster's time. We first blamed the shared disk. But Go runs a goroutine that another has woken ahead of those that the
network has woken, and the gate let one scan go on every millisecond. Now the gate's own goroutine goes to the end of the run
queue before each decision. Under overload, the slowest request to `/ready` took 123 ms, against 233 ms. The table above is from
before this change. The margin is still thin where a node has a fraction of one core: the timekeeper must get through etcd within
1.9 s, and commits and compactions do not yield.

**A refused COPY was the most costly request.** The client sends all its data anyway. Each 64 KB message was
read into a buffer that grew from nothing: 79% of the node's CPU. CopyData is now read in place.

## Left

- Scans that were let in share the cores evenly, so they all finish late. Refusing more of them would be better.
- Only a gateway refuses. A node that is overloaded by its peers' small requests alone is protected just by their limits on connections.
- Refusing is not free. With writes, half of the peak was left. That run also refused 6,000 connections a second.

## A starved node still lost its lease

`TestABusyNodeRefusesNewWorkAndFinishesOld` failed in two of four runs of the whole suite under the race detector, each time
while other test runs loaded the machine. The node has one core, the detector slows it about tenfold, and a statement then takes
a quarter of a second. It lost its lease for some seconds, and answered 57P03. No answer was wrong.

We blamed the rule that admits a short queue all at once, and made it admit statements gradually (`2c07ef4`). The test failed
again, and another saw a refusal during a failover, which the gradual admission may have caused. So we took it out. The likelier
cause is that evaluating expressions never calls `Yield`, so a few dozen costly statements make the run queue too long.

The tests are unchanged. For one commit `.ci/run` ran them by themselves under the race detector. That only hid the
weakness, so it was put back.

Entries [81](081-refuse-only-a-standing-queue.md) and [82](082-yield-by-time.md) fix both failures, and change when the gate refuses.
