# Shedding load

## The problem

At three times its peak, a node should refuse work clearly, stay inside `--memory`, keep its
lease and its shards, and recover. We wrote `bench/strain` to try that before changing anything.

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

Go's scheduler has no priorities. A goroutine that the network wakes joins the end of one line. A
renewal goes through etcd's client, server and Raft, and stands in that line at each step. So
the line must be short, whatever the clients do.

## Options

| Option | Against |
|---|---|
| A fixed number of statements at once | Those that wait for a lock, or for a dead leader, fill every place within milliseconds. A failover would become an outage. |
| The same, and each wait gives its place up | There are too many waits. The worst, a call to a paused node, looks like any other call. |
| Serve the newest first, and refuse the old | Better latency for the lucky. But a large pool of clients that each wait for their answer would see errors, where PostgreSQL only slows down. |
| Places that are written off when the cores are idle | It must look at the scheduler. |

We took the last, with 64 places a core and a line of at most 500 ms. If the cores have room four
times in a row while statements wait, those inside are not using them, and stop counting. Nobody has
to say what they wait for. Without the write-off, the test that pauses a node saw 122 refusals; with
it, none. Below the limit the gate costs 78 ns a statement.

A place says nothing about a scan that runs for seconds. Long loops, at the gateway and at the shard,
call `Yield` about once a millisecond, and park if more than 8 goroutines a core are ready.

## What failed

**The first version made the write flood worse:** 690/s, and lost leases. The profile showed the
collector taking over half of the CPU. Two thousand busy connections nearly filled the heap of a 256MB node.
See [61](61-memory-under-load.md).

**Places are blind to statements that never block.** With one node and one core, each ran to its end
before the next began. The node lost its time and its lease. By our reasoning one place was in use, while hundreds
of connections stood in Go's line. The bench had missed it, since with three nodes most statements wait for a peer. A test on one node found it. Now a
scout goroutine is sent to the end of the line at most every 5 ms. While one has been out for 15 ms, nobody gets
a place.

**That refused statements at half of peak,** with three nodes on one busy core: the operating system
made the scouts late. Refusing a short line relieves nothing, so now only a line longer than the number of places is cut.

**The gate itself jumped the line.** The test of small nodes, with one core each, failed in two of seven runs: a node lost
the time. We first blamed the shared disk. But Go runs a goroutine that another has woken ahead of those that the network has woken, and
the gate let one scan go on every millisecond. Now its watcher stands in the line before each look. During a flood, the slowest request
to `/ready` took 123 ms, against 233 ms. The table above is from before this change. The margin is still thin where a node has a
fraction of one core: the timekeeper must get through etcd within 1.9 s, and commits and compactions do not yield.

**A refused COPY was the most costly request.** The client sends all its data anyway. Each 64 KB message was
read into a buffer that grew from nothing: 79% of the node's CPU. CopyData is now read in place.

## Left

- Scans that were let in share the cores evenly, so they all finish late. Refusing more of them would be better.
- Only a gateway refuses. A node that is overloaded by its peers' small requests alone is protected just by their limits on connections.
- Refusing is not free. With writes, half of the peak was left. That run also refused 6,000 connections a second.

## A starved node still lost its lease

`TestABusyNodeRefusesNewWorkAndFinishesOld` failed in two of four runs of the whole suite under the race detector, each time
while other test runs crowded the machine. The node has one core, the detector slows it about tenfold, and a statement then takes
a quarter of a second. It lost its lease for some seconds, and answered 57P03. No answer was wrong.

We blamed the rule that lets a short line in all at once, and made it trickle (`2c07ef4`). The test failed again, and another saw a
refusal during a failover, which the trickle may have caused. So we took it out. The likelier cause is that evaluating
expressions never calls `Yield`, so a few dozen costly statements make the scheduler's line too long.

The tests are unchanged. For one commit `.ci/run` ran them by themselves under the race detector. That only hid the
weakness, so it was put back.

Entries [81](81-a-backlog-is-not-overload.md) and [82](82-a-flood-that-took-the-lease.md) fix both failures, and change when the gate refuses.
