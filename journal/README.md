# The journal

The journal has one entry for each design decision, important bug or measurement. An entry says what the problem was,
which options were tried and with what numbers, why one was chosen, what failed, and which guesses were wrong.
It describes the code as it was when the entry was written. [ARCHITECTURE.md](../docs/ARCHITECTURE.md) describes the
system as it is now, and defines its terms.

The line under an entry's title gives its status. A *current* decision still holds. A *superseded* one has been replaced
by a later entry. A *removed* mechanism is no longer in the code, and its entry is kept for its measurements.
Numbers only identify entries, and have gaps. Older entries have been reworded to use today's terms, but test names and
commit hashes are as they were, so an old commit may use another word for the same thing.

[INDEX.md](INDEX.md) lists the hundred or so key decisions, and then every entry by subject, with the bugs apart. It is generated: run `go run ./internal/tools/journalindex` in the project's root.
A new entry has its title, then `Status: current.`, and then a line such as `Subject: Time.` with a subject from [subjects.txt](subjects.txt).
A bug has `Subject: Time (bug).` A star in that file makes an entry a key decision.

A link to a page of the manual leads to today's page. Runs and verdicts that a page once held are in git's history: `git show 32c6bd69:docs/SCALE.md`, for one.

Some phrases recur:

- *The design* is the plan that was written before the code. Entries say where we departed from it.
- *Tallow* is the main benchmark: a marketplace's table of orders under traffic, to which an index on the buyer is added.
  [4900](4900-pool-the-runs-and-judge-with-controls.md) says when that traffic counts as *unharmed*.
- *P1* to *P6* are the promises in the [README](../README.md).
- A *block* is a transaction from `BEGIN` to its end, or a query of several statements.
- The *gateway* is the node that a client is connected to. The *owner* is the elected node that runs schema changes.
- The *checker*, or `ledgerline torture`, records what clients see while its *nemesis* injects faults, and checks that
  record against the promises. A *seed* selects the faults of one run.

## Ten entries to read first

1. [0](000-the-main-job.md): **Judge the system by the time to add an index without harming the traffic.**
   It states the one number that every other decision serves.
2. [1](001-etcd-raft-and-pebble.md): **Build on etcd, etcd/raft and Pebble.**
   It says which parts come from libraries, and how MVCC versions are laid out.
3. [1710](1710-a-fixed-quorum-of-registers.md): **Have a fixed quorum of registers confirm the time.**
   Reads, commits and leases all depend on it. It builds on the interval clock of [3](003-interval-clock.md).
4. [28](028-parallel-commits.md): **Use parallel commits: a transaction is committed once all its shards have prepared.**
   It is the commit protocol, and explains recovery without a coordinator record.
5. [30](030-schema-leases.md): **Keep F1 schema leases as our own etcd records, with the end time in the key.**
   It shows how at most two schema versions are in use, with no wait for a timeout while all nodes are healthy.
6. [37](037-derive-index-entries-at-commit.md): **Derive index entries at commit, from buffered rows.**
   It explains why an open transaction neither delays an index change nor fails because of one.
7. [29](029-ingest-outside-the-raft-log.md): **Ingest a backfill's SST files outside the Raft log.**
   It explains why a backfill needs no transactions, which is where its speed comes from. [224](224-index-files-are-part-of-their-log-entry.md) completes it.
8. [204](204-objections-instead-of-waivers.md): **A write objects to a new index in its own commit, and waivers are gone.**
   It shows how a unique index is validated without refusing writes, and what was wrong with our first protocol.
9. [12](012-ask-peers-after-a-restart.md): **A restarted replica asks its peers what it may have forgotten before it votes.**
   Raft assumes that a disk never forgets, and this is how we do without that. [200](200-record-voters-before-changing-them.md) extends it to replicas that move.
10. [50](050-one-history-three-checks.md): **Record one history of append-only lists, and check it in three ways.**
    It explains how the checker tests the promises from outside, with only what clients see.

## Trade-offs that were built both ways

| Kept | Rejected, and why | Its commit | Journal |
|---|---|---|---|
| The interval clock | A batched timestamp oracle: a quarter less peak, twice the latency of a read | `c6effed` | [70](070-keep-the-interval-clock.md) |
| Pacing by feedback, which [1980](1980-idle-priority-with-a-yield.md) combines with idle priority | Fixed shares and OS priority alone: faster, with a p99 of up to hundreds of ms | `0fd170d` | [74](074-keep-feedback-pacing.md) |
| A worker process at idle priority on all cores, with frequent yields | A worker on a few cores: p99 of writes of 14.5 ms against 9.6. It stays as the fallback | | [1980](1980-idle-priority-with-a-yield.md) |
| The same | Idle priority without the yields: twice the time on shared cores, and more harm | `76582b1` | [400](400-confine-the-worker-to-a-few-cores.md) |
| One replica builds the files | Each builds its own: 1.7 times the CPU | `36e4bc2` | [78](078-build-sst-files-on-one-replica.md) |
| Our own framing | gRPC streams: 7-11% more CPU | `3531754` | [71](071-keep-our-framing-over-grpc.md) |
| Reads at the leader | Current reads at a follower: half the messages, the same CPU, slower writes | `164ca0f` | [112](112-no-follower-reads.md) |
| One node serves a sequence from memory | A write to etcd for each round of draws: about a third of the inserts a second | `001021b7` | [1811](1811-one-node-serves-a-sequence.md) |
