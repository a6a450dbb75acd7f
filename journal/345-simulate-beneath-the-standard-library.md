# Simulate the shipped cluster beneath Go's standard library, with a scheduler of our own

Status: current. [SIMULATION.md](../docs/CONTRIBUTING.md#the-simulation) says how to use it, and [346](346-what-the-simulation-found.md) what it has found.

## The problem

Nearly every serious bug so far was a rare interleaving, found by reading or by luck. A seed of `torture` fixes the faults but not the timing, so a failure may never repeat.
A trial had shown that whole nodes can run in one `testing/synctest` bubble. It had no crashes, pauses or disk faults, ran with the garbage collector off, and did not always replay on 50 nodes.

## Where to cut

| Option | Against |
|---|---|
| Rewrite the protocols as state machines, and simulate only those | It leaves out the goroutines, locks and retries around them, where our bugs have been. The model checks already cover the cores. |
| Pass a network, a disk, a clock and a registry of metrics to every constructor | It changes some 200 call sites, and is still not enough. The embedded etcd dials, opens files, maps them and reads the time by itself. And no interface can stop a node's goroutines, as a crash must. |
| **Give each goroutine a simulated process, and replace what lies beneath `net`, `os` and `time`** | It needs an overlay of the runtime, which must be ported to each release of Go. |

Since the overlay is needed in any case, the shipped code changed little. Package `machine` provides what the standard library does not: the raw clock, the CPU signals, and variables that belong to a node.
A node is started on a machine, and its goroutines inherit that. In an ordinary build the machine is a concrete empty type, so the calls are direct. No call of `fault.On` or of a metric changed.
Disks have no interface of ours: the simulator sees each `write` and `fsync`, etcd's too, and undoes unsynced writes at a power cut.

## The scheduler

The trial kept Go's scheduler, and removed what was random in it. Ours replaces it for the program's goroutines. One has the turn, and keeps it through system calls, preemption and garbage collection until it blocks.
So the collector can stay on, a run can be long, and pausing or killing a process is only a matter of not giving its goroutines a turn. The seed picks the next goroutine among all that can run, and may take the turn away before any mutex of ours.

Four things still broke replay. Each was found by printing every random draw with its caller in two runs, and comparing them.

| Cause | Remedy |
|---|---|
| A `select` arms its timers in the order of their channels' addresses. About one turn in a million went differently. | Channels are numbered as they are made. |
| The timer heap skips its cleaning if the collector wants the goroutine to stop. (We suspected this one first, and do not know that it ever struck.) | It no longer does. |
| With the build tag `invariants`, Pebble turns off an optimization by an iterator's address. Our own assertions use the same tag. | The tag `simulation` turns on ours alone. |
| The order of a map whose keys hold addresses, such as a context's children. (Foreseen, not observed.) | Such keys all hash alike. That limits those maps to 7,168 entries, so the checker's graph is now keyed by number. |

## A wrong turn

A goroutine that polls would keep simulated time from passing. We first made every turn take 200 µs once the cluster had been busy for 20,000 turns without a break.
A healthy cluster of eleven nodes then could not keep up with its own timers, stayed busy for good, and lost its etcd leader. Five of about 250 seeds reported outages. We traced one to this, and put the others down to it.
The stacks showed it: dozens of goroutines were runnable. Now only a single goroutine that locks 50,000 mutexes in one turn loses time.

## What it costs

Measured on one core of a busy machine: a seed of three to five nodes simulates 85 to 170 s in 10 to 25 s, and takes 0.5 to 1 GB, since a dead process's memory is never freed.
The profile is flat. The scheduler, the simulated network and the disk take under a tenth, and the rest is the database's and etcd's own work. So a core injects two to five faults a second, where `torture` manages one in three seconds.

## What it cannot see

Data races, since one goroutine runs at a time. Real preemption, between two instructions that are not a lock. The kernel: TCP is a model, and changes to directories are durable at once.
Load, since computing takes no time. `torture` and the race detector remain for those.
