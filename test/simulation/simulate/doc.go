//go:build simulation

// Command simulate runs one seed of the simulation. test/simulation/run.sh builds and starts it, and
// docs/CONTRIBUTING.md says how to use it and what it cannot see.
//
// The nodes are the shipped code, with their embedded etcd, Pebble and the SQL parser. The clients, the history
// and the checks are those of "ledgerline torture". A run has 100 s of faults, under traffic and index changes.
// Then it heals, and everything must settle. Some of its updates have no RETURNING, so that they can work on
// tentative rows.
//
// # How it works
//
//   - Package base/machine replaces a node's network, raw clock, CPU signals and process. A node's fault switches,
//     metrics and other package variables belong to its machine. test/layers refuses code that goes round this.
//   - ../overlay makes some forty small edits of Go's standard library, at compile time, and adds a scheduler.
//     Each goroutine belongs to a simulated process, which can be paused or killed. etcd dials and writes files
//     by itself, so the overlay also passes those calls to the simulator.
//   - This command is the kernel: processes and signals, TCP, and the durability of files.
//
// The word "trace" in a seed's line is followed by a hash of every byte that was sent, with its time, and of every
// choice of the scheduler. A build with -cover has runs of its own, which repeat if GOCOVERDIR is set each time.
//
// # What a seed decides
//
//   - The cluster: 3 to 12 nodes of 1 to 8 cores, 1 to 8 shards, the lease period and the retention. Sometimes up
//     to five more nodes join.
//   - The hardware: how long a message and an fsync take, how much a socket holds, and how many kills are power cuts.
//   - The traffic: its rate, how often indexes change, a hot row, and switches that make a small cluster take a
//     large one's paths.
//   - The mix of faults: four kinds, eight, half of them or all; or one that takes a node down, one that leaves it
//     behind and one that makes it forget. Also how closely they follow each other, and whether some last for many
//     seconds. A race that needs one kind three times is rare in a mix of them all.
//   - A turnover, in every ninth seed: the four or five nodes are replaced one by one. Faults come in overlapping
//     bursts of three, and an old disk may predate all the moves. MATCHING=turnover runs only these.
//   - Foreign keys, in every fourth seed. Half of those take no locks for them. MATCHING=foreign-keys runs only these.
//   - Table locks, and blocks with both DDL and rows, in every fifth seed. MATCHING=table-locks runs only these.
//   - Splits, in a quarter of the seeds. MATCHING=splits runs only these.
//   - The schedule: which goroutine runs next, whether it loses its turn before it takes a mutex, each message's
//     delay, and each random number of the nodes.
//
// # Faults
//
// It has all of torture's faults and, with its variants, the drains, joins, removals and rolling restarts. It adds:
//
//   - A power cut. Each file, etcd's too, keeps only some of its unsynced writes, and the next is torn at a sector.
//     Connections fall silent and are not closed. The raw clock restarts.
//   - partition, partition-pair: One node or two are cut off from all others or from some, in one direction or
//     both. Unlike torture's cuts, this takes in etcd's own traffic.
//   - slow-network, reset-connections: A node's packets take up to half a second, or its connections keep breaking.
//   - stall: Now and then one goroutine of a node stops for up to 3 s, while the others go on.
//   - kill-at-any, pause-at-any, hold-at-any: As torture's faults at a point, at some thirty more points.
//   - frozen-replicas: A node's replicas neither tick nor hear.
//   - A slow, hung or full disk, also for etcd's files and the node's identity.
//
// # Waits are judged exactly
//
// Computing takes next to no simulated time, so a wait is the network's, the disk's, or the database's own doing.
//
// The check "wait": while nothing but index changes go on, a write to rows that nobody else writes takes at most
// twelve round trips and four fsyncs, which is 4 ms on the fastest hardware and 70 ms on the slowest. That is a
// commit, and the same again after a stale schema lease. With more than three nodes, a write whose gateway syncs a
// receipt for it may take two more fsyncs. A fifth of the seeds begin with such a time, and hold the jobs at each
// step. One in forty ends with torture's experiments, whose inserts have the same bound.
//
// The check "election": from the cluster's start to the end of that time, no replica of a shard gives up on its leader.
//
// The check "failover": in a fifth of the seeds, one node that has a role is killed, paused or cut off, while
// nothing else is wrong. Every other node keeps writing to all shards, and none may go without an acknowledged
// write for longer than 2 s.
//
// # Tracing a failure
//
//  1. Run the seed with LOGS, at the commit that showed the failure. The logs and the violation have the same
//     simulated times.
//  2. Build it with "test/simulation/build.sh /tmp/simulate". Then
//     "GOMAXPROCS=1 /tmp/simulate -seed 7 -dir EMPTY -stop-after 93.5s" prints every goroutine's stack at that moment.
//  3. To see more, add a println. It takes no lock and draws no random number, so as a rule the run stays the same.
//     A call of slog may change it.
//  4. Fix the bug, write a directed test, and add the seed to ../seeds.txt. At a later commit the seed has the same
//     faults but another interleaving, so it is the test that guards the fix.
//
// If two runs of a seed differ, compare their output under -turns. Something depends on an address, the garbage
// collector or the real machine.
package main
