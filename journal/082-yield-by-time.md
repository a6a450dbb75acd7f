# Make long loops yield by time, so that overload cannot starve lease renewals

Status: current.

## Symptom

`TestABusyNodeRefusesNewWorkAndFinishesOld` got 57P03 now and then under the race detector. Under CPU contention as in
[81](081-refuse-only-a-standing-queue.md), it failed six of six runs. The node answered at most two requests in two minutes, and sent 57P03 tens of
thousands of times. All figures here were measured.

## Causes

1. **Loops yielded by a count of rows,** every 1,024 or 2,048. The test's statement has 300 rows, and takes 6 ms, or 37 ms under the detector. It never
   yielded. Each such statement held the core for Go's whole slice, at every hop of a renewal.
2. **One loop did not count at all:** an aggregate over rows fetched by key, which is what the test runs. We first fixed only the
   executor and the shard, and two of three runs still got 57P03. A profile showed the third place.
3. **The admission gate woke many statements together.** It admitted a short queue all at once. It also refused a long one at once, and those
   hundreds of clients came straight back.

We changed the first and the third together, so we do not know each one's share. Earlier runs missed all this because with a whole core
the renewals were late, but mostly in time.

## Options

| Option | Against |
|---|---|
| A spare processor in Go's scheduler | Nothing reserves it. Statements would fill it like the others. |
| As many running statements as cores | Each wait would have to give its slot up. Entry [60](060-admission-gate.md) says why that fails. |
| Yield by time, and wake only a few at each round of the scheduler | A single costly value still cannot be interrupted. |

We built only the last. Each loop keeps a time slice, which looks at the clock every 8 to 256 rows, by what they cost, and yields each millisecond.
It costs 1.8 ns a row. It sits where a table's rows are read, so no caller can forget it. When Go's run queue is slow, one long loop resumes in each
round of the scheduler, and at most 8 statements a core are refused. The length of a round no longer depends on how many statements were let in.

## A second bug behind it

The node now kept its lease, and the test still failed three of three runs: about 15 requests were answered in two minutes, against 20,000 refusals.
A request there is two statements. Each was admitted independently, with a chance of about one in fifty. So the node spent its core on first
statements whose second was then refused. Any client that sends several statements outside a transaction would fare the same.

Now, while the gate is refusing, a session that gets in may run three more statements without waiting. Then it joins the queue like any
other, so no session can keep the node to itself. At other times the queue is strictly in order.

## What the fix broke

`TestSmallNodesStayInsideTheirMemory` then saw a node take 365 MB of 320. Go's heap was no larger than before. But a shard's scan now waited in
mid-page, with its iterator open, and an iterator keeps Pebble's old memtables alive. The scan now closes it before it waits, and seeks again afterwards.
Twelve nodes then peaked at 223 to 238 MB.

## Result

With the same contention the test passed nine of nine runs. Of six more on the final code, the first three got 57P03. They overlapped
a further load of ours, and took about twice as long. So there is still a share of a core too small to keep a lease. The other three passed.

An overload of COPYs, scans and sorts on three nodes of 256MB and four cores (300 connections, one run) was answered at 18/s of a peak of 21,
with 53200 for the rest. No renewal failed and no leader changed. Scans of 30,000 rows on two cores peaked at 71/s, against 59/s before (one run each, without the
last fix).

## Left

Commits and compactions do not yield. In the test of small nodes, with about a sixth of a core each, two of four runs still saw 57P03. So did the one
run of the old code that we saw end.
