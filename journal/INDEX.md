# The journal by subject

This page is generated. [README.md](README.md) says how.

## Key decisions

| Entry | Title | Subject |
|--:|---|---|
| [0](000-the-main-job.md) | Judge the system by the time to add an index without harming the traffic | Goal and foundations |
| [1](001-etcd-raft-and-pebble.md) | Build on etcd, etcd/raft and Pebble | Goal and foundations |
| [240](240-remove-mechanisms-that-gain-nothing.md) | Remove every mechanism that closes no fault and gains less than 5% | Goal and foundations |
| [30](030-schema-leases.md) | Keep F1 schema leases as our own etcd records, with the end time in the key | Index changes: schema leases, jobs and uniqueness |
| [31](031-job-steps-from-the-record.md) | Derive a job's next step from its record, and let jobs share schema versions | Index changes: schema leases, jobs and uniqueness |
| [37](037-derive-index-entries-at-commit.md) | Derive index entries at commit, from buffered rows | Index changes: schema leases, jobs and uniqueness |
| [204](204-objections-instead-of-waivers.md) | A write objects to a new index in its own commit, and waivers are gone | Index changes: schema leases, jobs and uniqueness |
| [205](205-a-slow-commit-takes-its-own-lease.md) | A commit that outlasts its lease takes a longer lease of its own | Index changes: schema leases, jobs and uniqueness |
| [222](222-indexes-use-only-reproducible-expressions.md) | An index may use only expressions that every node computes alike | Index changes: schema leases, jobs and uniqueness |
| [2762](2762-a-write-leaves-a-doubt.md) | In the last round a write leaves a doubt, and does not wait | Index changes: schema leases, jobs and uniqueness |
| [4820](4820-the-fixed-cost-of-a-schema-change.md) | The fixed cost of a schema change | Index changes: schema leases, jobs and uniqueness |
| [29](029-ingest-outside-the-raft-log.md) | Ingest a backfill's SST files outside the Raft log | Backfill: scanning, sorting and SST ingestion |
| [40](040-partition-then-sort.md) | Partition index entries at the source, and sort them at the destination | Backfill: scanning, sorting and SST ingestion |
| [78](078-build-sst-files-on-one-replica.md) | Build a shard's SST files on one replica, and copy them to the others | Backfill: scanning, sorting and SST ingestion |
| [102](102-scan-sst-files-directly.md) | Scan SST files directly for a build, bypassing Pebble's iterator and cache | Backfill: scanning, sorting and SST ingestion |
| [224](224-index-files-are-part-of-their-log-entry.md) | A replica appends the log entry for an SST set only once it has the files | Backfill: scanning, sorting and SST ingestion |
| [260](260-backfill-while-absent-and-catch-up.md) | Backfill while the index is absent, and catch up from the GC queue | Backfill: scanning, sorting and SST ingestion |
| [261](261-look-for-duplicates-among-new-values.md) | Look for duplicates only among the values written since the snapshot | Backfill: scanning, sorting and SST ingestion |
| [1960](1960-a-build-works-in-batches.md) | A build handles a block's entries at a time, and no format changes | Backfill: scanning, sorting and SST ingestion |
| [4780](4780-workers-copy-the-files.md) | The worker processes copy an index's files, on sockets that the nodes hand over | Backfill: scanning, sorting and SST ingestion |
| [4782](4782-workers-shuffle-through-files-and-feeds.md) | A scan's entries wait in the page cache, and go from worker to worker | Backfill: scanning, sorting and SST ingestion |
| [4830](4830-race-the-tail-of-a-phase.md) | Race the last nodes of a phase early, and poll them directly | Backfill: scanning, sorting and SST ingestion |
| [43](043-pace-builds-by-feedback.md) | Pace a build by feedback on the traffic's latency | Pacing a build |
| [74](074-keep-feedback-pacing.md) | Keep feedback pacing: a fixed share and OS priority both harm the tail | Pacing a build |
| [250](250-bulk-work-in-a-worker-process.md) | Do a build's bulk work in a child process at idle priority | Pacing a build |
| [1980](1980-idle-priority-with-a-yield.md) | Run the worker process at idle priority on all cores, with a yield every 200 µs | Pacing a build |
| [4781](4781-leave-idle-priority-by-changing-threads.md) | Work leaves idle priority by moving to another thread, and keeps to a container's quota | Pacing a build |
| [450](450-commit-ddl-at-a-gate.md) | A transaction edits a private schema, and its rows decide the commit of its DDL by closing a gate | Migrations and DDL in blocks |
| [451](451-alter-table-builds-hidden-indexes.md) | ALTER TABLE validates and rewrites by building hidden indexes, and old nodes keep the columns that they do not know | Migrations and DDL in blocks |
| [1730](1730-a-blocks-jobs-stay-hidden.md) | A block's jobs stay hidden until its commit | Migrations and DDL in blocks |
| [1751](1751-ddl-makes-a-lock-due.md) | DDL makes a lock due, and the block's next statement on rows takes it | Migrations and DDL in blocks |
| [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) | A block keeps writers out of what it drops, empties or renames | Migrations and DDL in blocks |
| [3](003-interval-clock.md) | Take timestamps from a TrueTime-style interval clock | Time |
| [70](070-keep-the-interval-clock.md) | Keep the interval clock: a timestamp oracle measured slower | Time |
| [1710](1710-a-fixed-quorum-of-registers.md) | A fixed quorum of registers in place of witnesses | Time |
| [1711](1711-hide-the-rounds-of-the-time-quorum.md) | Hide the rounds of the time quorum | Time |
| [2180](2180-rounds-between-many-machines.md) | Read keys ahead of their round, and give each node a share of the members | Time |
| [4402](4402-a-timeline-between-the-clocks.md) | One timeline converts between cluster time and the wall clock | Time |
| [4701](4701-hold-no-lock-across-a-round.md) | Hold no lock across a round of the time quorum | Time |
| [4702](4702-mark-reads-by-key.md) | Mark reads by key, and run the commit wait beside replication | Time |
| [4704](4704-let-slow-rounds-mean-fewer.md) | In a large cluster, let slow rounds mean fewer calls | Time |
| [28](028-parallel-commits.md) | Use parallel commits: a transaction is committed once all its shards have prepared | Transactions, isolation and locks |
| [39](039-isolation-levels-and-row-locks.md) | Match PostgreSQL's isolation levels, with row locks at the shard leader | Transactions, isolation and locks |
| [85](085-withdraw-a-prepare.md) | Withdraw a prepare when another shard of the commit is unreachable | Transactions, isolation and locks |
| [1750](1750-table-locks-on-a-fast-path.md) | Table locks: a fast path in memory, a record in etcd, and the schema lease as the fence | Transactions, isolation and locks |
| [4941](4941-bulk-jobs-commit-their-cursors.md) | A bulk job's batch is the whole statement on one page of rows, and commits its cursor | Transactions, isolation and locks |
| [6100](6100-a-bulk-job-keeps-a-footprint.md) | A bulk job keeps a footprint, and has its statement's result or fails | Transactions, isolation and locks |
| [461](461-enforce-foreign-keys-at-the-parents-shard.md) | Enforce a foreign key at the shard of the parent's key, with a durable mark | Foreign keys and constraints |
| [1790](1790-a-child-locks-its-parents-row.md) | A child locks its parent's row, in one of PostgreSQL's four modes | Foreign keys and constraints |
| [131](131-spread-frequent-index-values.md) | Spread an index's most frequent values over several shards | Hot rows and skew |
| [270](270-release-row-locks-at-the-prepare.md) | Release row locks at the prepare, with commit dependencies | Hot rows and skew |
| [17](017-order-preserving-keys.md) | Encode keys so that bytes sort as values do, and equal values have equal bytes | SQL, values and keys |
| [20](020-cache-generic-plans.md) | Cache generic plans, keyed by the statement without its literals | SQL, values and keys |
| [36](036-row-and-index-entry-layout.md) | Store whole rows, end index keys with the primary key, and route by key hash | SQL, values and keys |
| [301](301-statistics-are-a-sample-on-each-node.md) | Statistics are a sample of rows in each node's memory, and a plan that overruns is replaced | SQL, values and keys |
| [431](431-route-by-range.md) | Route by range with a pure function of the key, and keep one record of the buckets in use | SQL, values and keys |
| [2040](2040-inverted-entries-live-with-their-rows.md) | Inverted entries live with their rows, and a search is a scan that skips | SQL, values and keys |
| [4400](4400-dates-follow-postgresqls-rules.md) | Dates follow PostgreSQL's rules, and no grammar of our own | SQL, values and keys |
| [1811](1811-one-node-serves-a-sequence.md) | One node serves a sequence | Views, sequences and catalogs |
| [2220](2220-schemas-and-databases-are-records.md) | Schemas and databases are records of the catalog | Views, sequences and catalogs |
| [4350](4350-ddl-compares-what-a-text-means.md) | DDL compares what a stored text means before and after | Views, sequences and catalogs |
| [2240](2240-run-functions-at-the-gateway.md) | Run functions at the gateway, as statements that interrupt their caller | Functions and triggers |
| [4200](4200-work-in-the-order-of-postgresql.md) | A statement that can reach a routine works in PostgreSQL's order | Functions and triggers |
| [4300](4300-one-table-of-postgresqls-names.md) | One table of PostgreSQL's names | Functions and triggers |
| [4351](4351-a-row-has-the-type-of-its-fields-table.md) | A row has the type of the table that its fields come from | Functions and triggers |
| [2200](2200-the-catalog-keeps-its-history.md) | The catalog keeps its history as long as the rows | The change feed |
| [2201](2201-a-feed-is-a-timestamp.md) | A feed is a timestamp, and the change log only makes it cheap | The change feed |
| [4100](4100-the-feed-sends-writes.md) | The feed sends writes, and not just outcomes | The change feed |
| [334](334-logical-backups.md) | Back up with COPY at one retained snapshot, and restore in recorded batches | Backups, restores and undo |
| [2202](2202-increments-and-imports-replay-a-feed.md) | Increments and imports replay a feed | Backups, restores and undo |
| [4250](4250-a-restore-has-the-definitions-of-its-moment.md) | A restore has the definitions and the counters of its moment | Backups, restores and undo |
| [5001](5001-one-table-is-restored-in-a-schema-of-its-own.md) | One table is restored in a schema of its own | Backups, restores and undo |
| [10](010-one-raft-log-per-node.md) | Share one Raft log among all of a node's shards | Raft and its log |
| [280](280-one-failure-detector.md) | Replace a silent leader after 300 ms, with one failure detector and a read lease that is as short | Raft and its log |
| [1921](1921-propose-a-groups-commands-together.md) | Propose a group's commands together, just before the log's next write | Raft and its log |
| [12](012-ask-peers-after-a-restart.md) | A restarted replica asks its peers what it may have forgotten before it votes | Recovery from old, empty, full and corrupt disks |
| [55](055-rebuild-a-corrupt-store.md) | Drop a corrupt store whole, and rebuild it from the peers | Recovery from old, empty, full and corrupt disks |
| [200](200-record-voters-before-changing-them.md) | Record every possible voter in etcd before changing the members | Recovery from old, empty, full and corrupt disks |
| [650](650-gateways-witness-what-a-shard-has-committed.md) | Gateways keep receipts, so that a shard which has lost every copy of a write stops | Recovery from old, empty, full and corrupt disks |
| [121](121-one-elected-balancer.md) | Move replicas with one elected balancer that edits the desired placement | Placement and leadership |
| [420](420-split-by-copying-into-new-shards.md) | Split a shard by copying it into new Raft groups, and retire the parent | Placement and leadership |
| [2000](2000-outliving-a-zone.md) | Spread etcd's members over the zones, and rebuild a lost zone in the others | Placement and leadership |
| [2181](2181-a-split-moves-files.md) | A split gives its children files | Placement and leadership |
| [4865](4865-split-a-shard-that-fits-nowhere.md) | Split a shard whose load fits on no other node | Placement and leadership |
| [5](005-elect-roles-through-etcd.md) | Elect roles by rewriting an etcd key, and leave a silent etcd member quickly | The control plane: etcd and the elected roles |
| [231](231-a-restarted-etcd-member-keeps-a-minimum-log-position.md) | A restarted etcd member votes for no log below the best that it has heard of | The control plane: etcd and the elected roles |
| [238](238-start-etcd-from-a-checksummed-checkpoint.md) | Start etcd from a checksummed checkpoint and its log, never from its database file | The control plane: etcd and the elected roles |
| [1770](1770-found-a-cluster-only-on-request.md) | A cluster is founded only on request | The control plane: etcd and the elected roles |
| [108](108-bulk-ingest-large-commits.md) | Store large commits by bulk ingest, bypassing the memtable | The storage engine and bulk loads |
| [1900](1900-keep-the-layout-and-put-memory-in-front.md) | Keep the store's layout: the newest versions go in memory, and history goes in bulk | The storage engine and bulk loads |
| [1902](1902-sweep-garbage-in-key-order.md) | Sweep garbage in key order, paid for by the writes, and compact where it pays | The storage engine and bulk loads |
| [4940](4940-spill-into-new-indexes.md) | Fill an empty table of any size by spilling into new, private indexes | The storage engine and bulk loads |
| [2](002-own-framing-over-tcp.md) | Use our own framing over TCP between nodes | The network |
| [71](071-keep-our-framing-over-grpc.md) | Keep our own framing: gRPC streams cost 7-11% more CPU | The network |
| [4861](4861-a-detour-around-a-cut-link.md) | Reach a peer through a third node while its link is cut | The network |
| [47](047-row-cache-and-short-time-slices.md) | Cache rows at the shard leader, and ask the kernel for short time slices | The CPU cost of a request |
| [1901](1901-a-row-cache-that-knows-what-is-absent.md) | A row cache that loads its index, knows what is absent, and keeps the heads of scans | The CPU cost of a request |
| [1922](1922-checkpoints-and-lazy-followers.md) | A leader stores its records at checkpoints, followers apply lazily, and intents are found by extent | The CPU cost of a request |
| [4740](4740-where-a-requests-cpu-goes.md) | Where a request's CPU goes, and what did not lower it | The CPU cost of a request |
| [60](060-admission-gate.md) | Shed load with an admission gate that ignores statements which only wait | Overload and memory |
| [61](061-derive-memory-bounds-from-one-flag.md) | Derive every memory bound from --memory | Overload and memory |
| [216](216-meter-every-expression.md) | Evaluate every expression under one meter | Overload and memory |
| [4641](4641-a-breaker-for-each-shard.md) | A gateway refuses at once for a shard that is known to be down | Overload and memory |
| [4863](4863-refuse-only-once-callers-give-up.md) | An overloaded shard or row refuses work, but only once its callers give up | Overload and memory |
| [242](242-every-encoding-carries-its-version.md) | Every encoding carries its version, and a cluster version gates new fields | Upgrades |
| [1120](1120-a-function-keeps-its-values.md) | A function keeps its values, and format version 4 corrects them by new ones | Upgrades |
| [1840](1840-test-upgrades-with-the-releases-themselves.md) | Test upgrades with the releases themselves, and do not serve below version 5 | Upgrades |
| [1841](1841-rebuild-first-and-then-change-the-function.md) | Rebuild the index first, and then change the function | Upgrades |
| [4000](4000-serve-only-from-format-6.md) | Serve only from the last release's format | Upgrades |
| [330](330-tls-at-the-port.md) | End TLS at the node's port, and check there whether the caller is a node | Security and operations |
| [5060](5060-name-the-culprit.md) | Nodes measure themselves, and a survey names the culprit | Security and operations |
| [50](050-one-history-three-checks.md) | Record one history of append-only lists, and check it in three ways | Fault tests and the checker |
| [51](051-switch-off-each-safeguard.md) | Switch off each safeguard in turn, to show that the checker can fail | Fault tests and the checker |
| [345](345-simulate-beneath-the-standard-library.md) | Simulate the shipped cluster beneath Go's standard library, with a scheduler of our own | Fault tests and the checker |
| [4050](4050-the-race-detector-takes-a-third.md) | The race detector takes a third of the cluster tests | Fault tests and the checker |
| [190](190-limits-up-to-96-machines.md) | Up to 96 machines, packets, slow machines and one hot row limit scaling | Benchmarks and runs on separate machines |
| [384](384-measure-on-26-and-64-machines.md) | Keep the side log and the worker process: on 26 and 64 machines a build takes 17 and 8 s, and the tail now limits the rate | Benchmarks and runs on separate machines |
| [4900](4900-pool-the-runs-and-judge-with-controls.md) | Pool a series' runs, and judge them beside controls | Benchmarks and runs on separate machines |
| [4901](4901-a-fleets-test-that-can-pass-or-fail.md) | Judge a fleet against a server that only sends our messages | Benchmarks and runs on separate machines |

## Goal and foundations

| Entry | Title | Status |
|--:|---|---|
| [0](000-the-main-job.md) | Judge the system by the time to add an index without harming the traffic | current. [4900](4900-pool-the-runs-and-judge-with-controls.md) replaces its rule for *unharmed* |
| [1](001-etcd-raft-and-pebble.md) | Build on etcd, etcd/raft and Pebble | current |
| [240](240-remove-mechanisms-that-gain-nothing.md) | Remove every mechanism that closes no fault and gains less than 5% | current |
| [245](245-split-the-shards-leader-and-machine.md) | Give the lock table, the write intents, the row cache and index ingest their own APIs | current |
| [246](246-a-newcomer-reads-the-tour.md) | Have a newcomer explain the design back, and rename what they had to guess | current |
| [4450](4450-a-manual-of-rules.md) | The manual gives rules, and one page keeps the rare cases | current |

## Index changes: schema leases, jobs and uniqueness

| Entry | Title | Status |
|--:|---|---|
| [30](030-schema-leases.md) | Keep F1 schema leases as our own etcd records, with the end time in the key | current |
| [31](031-job-steps-from-the-record.md) | Derive a job's next step from its record, and let jobs share schema versions | current |
| [32](032-waivers.md) | Let a write that duplicates a key in an unpublished unique index take a waiver | removed; see [204](204-objections-instead-of-waivers.md) and [240](240-remove-mechanisms-that-gain-nothing.md) |
| [33](033-model-of-the-index-states.md) | A model shows what each guard of the F1 index states prevents | current, but the deadline's test changed when waivers were removed; see [204](204-objections-instead-of-waivers.md) |
| [37](037-derive-index-entries-at-commit.md) | Derive index entries at commit, from buffered rows | current |
| [56](056-report-only-recorded-cancellations.md) | Report a build as cancelled only once etcd has recorded the cancellation | current |
| [63](063-test-other-systems-failures.md) | Test each way in which other systems' online index builds have failed | current |
| [66](066-ask-for-all-waivers-at-once.md) | Ask for all of a large commit's waivers at once | removed with the waivers; see [204](204-objections-instead-of-waivers.md) and [240](240-remove-mechanisms-that-gain-nothing.md) |
| [87](087-three-flaky-tests.md) | Three flaky tests exposed a lagging jobs view and a needless reset of etcd sessions | current |
| [107](107-wait-for-a-lease-renewal.md) | A statement waits up to 10 s for a lease renewal that may still succeed | current |
| [185](185-retry-lease-renewals-at-once.md) | Retry lease renewals at once when an etcd member stops | current |
| [204](204-objections-instead-of-waivers.md) | A write objects to a new index in its own commit, and waivers are gone | current |
| [205](205-a-slow-commit-takes-its-own-lease.md) | A commit that outlasts its lease takes a longer lease of its own | current |
| [222](222-indexes-use-only-reproducible-expressions.md) | An index may use only expressions that every node computes alike | current; [588](588-do-not-read-an-irreproducible-index.md) covers the indexes that were made before it |
| [1870](1870-a-type-for-each-kind-of-job.md) | A type for each kind of job, over one flat record | current |
| [2535](2535-a-resumed-build-keeps-its-fence.md) | A resumed build replayed all the writes of its pause | current |
| [2760](2760-a-list-of-duplicates-held-up-a-connection.md) | A list of duplicates held up a connection | current |
| [2762](2762-a-write-leaves-a-doubt.md) | In the last round a write leaves a doubt, and does not wait | current. A much shorter window remains |
| [2763](2763-start-again-as-often-as-it-must.md) | A build starts again as often as it must | current. Part of the bug is open |
| [4002](4002-a-build-replayed-each-minute-of-an-outage.md) | A build replayed each minute of an outage | current |
| [4785](4785-what-is-left-of-p4-for-an-index-change.md) | The exceptions to P4 that an index change still has, and a way out of each | open. This is reasoning from [1033](1033-what-a-schema-change-waits-for.md), [2762](2762-a-write-leaves-a-doubt.md) and [2763](2763-start-again-as-often-as-it-must.md). No code was tried |
| [4820](4820-the-fixed-cost-of-a-schema-change.md) | The fixed cost of a schema change | current |
| [6012](6012-an-absent-key-counts-only-in-a-live-index.md) | An absent key counts only in an index that still gets writes | current |
| [6803](6803-a-committed-duplicate-may-fail-a-build.md) | A duplicate that was committed during a unique build may fail it | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [555](555-if-not-exists-waits-for-what-it-finds.md) | IF NOT EXISTS waits for what it finds | current |
| [558](558-sizes-say-when-shards-are-missing.md) | Sizes say when shards are missing | current |
| [751](751-if-not-exists-does-not-wait-for-a-job-that-waits-for-it.md) | IF NOT EXISTS does not wait for a job that waits for it | current |
| [760](760-a-freed-value-failed-an-alter-table.md) | A freed value failed an ALTER TABLE with several builds | current |
| [1030](1030-start-a-build-again.md) | A build starts again when a write has left out its entries | current. Part of the bug is open. [Journal 2763](2763-start-again-as-often-as-it-must.md) lifts the limit on restarts |
| [1031](1031-bound-the-wait-of-the-last-round.md) | A write waits for about a second at most in the last round | superseded in part by [2762](2762-a-write-leaves-a-doubt.md). The shorter wait remains, and some wait must |
| [1033](1033-what-a-schema-change-waits-for.md) | A paused split gives way, and other waits that must stay | current |
| [1200](1200-an-incomplete-index-proves-nothing.md) | An index that lacks a write's entries proves nothing about the rows | current |
| [1201](1201-a-cancelled-alter-table-started-again.md) | A cancelled ALTER TABLE started again | current |
| [1202](1202-attempts-on-the-builds-that-start-again.md) | Attempts on the builds that start again | current |
| [1423](1423-a-build-that-always-gives-way-starves.md) | A build that always gives way starves | current. The attempt failed, and its code was not kept. [Journal 2762](2762-a-write-leaves-a-doubt.md) builds what was left |
| [1436](1436-a-search-outlasts-its-statement.md) | A search for misplaced rows outlasts its statement | current |
| [1437](1437-a-commit-slipped-past-a-search.md) | A commit slipped past a search for misplaced rows | current |
| [1480](1480-the-drop-of-a-searched-index-failed-writes.md) | The drop of a searched index failed every write | current |
| [2122](2122-known-bugs-by-kind.md) | Known bugs that needed no new protocol after all | current |
| [2403](2403-indexes-in-doubt.md) | Indexes that an earlier release may have spoiled | current |
| [2804](2804-a-build-across-the-upgrade-ended-invalid.md) | A build across the upgrade ended invalid, and failed writers | current |
| [3360](3360-an-index-came-and-went-in-a-lapse.md) | An index came and went while a block's node had no lease | current |
| [3361](3361-a-block-forgot-its-first-index.md) | A block that had lost its lock forgot its first index | current |
| [3362](3362-a-blocks-own-reindex-hid-a-lost-lock.md) | A block's own REINDEX hid a lost lock | current |
| [3363](3363-a-successor-with-other-keys.md) | A successor with other keys was not taken for one | current |
| [6013](6013-a-duplicate-passed-across-a-reindex.md) | A duplicate passed its statement across a `REINDEX` | current |
| [6017](6017-a-refusal-rested-on-a-row-that-was-gone.md) | A refusal rested on a row that was gone | current |
| [6900](6900-open-bugs-of-memory-builds-and-cut-links.md) | Open bugs of memory, builds and cut links | current |

## Backfill: scanning, sorting and SST ingestion

| Entry | Title | Status |
|--:|---|---|
| [29](029-ingest-outside-the-raft-log.md) | Ingest a backfill's SST files outside the Raft log | current, but [224](224-index-files-are-part-of-their-log-entry.md) replaces when a replica fetches missing files, [42](042-ingest-into-the-last-level.md) and [104](104-side-write-buffer.md) replace the flushes, and SST sets have no numbers since [240](240-remove-mechanisms-that-gain-nothing.md) |
| [40](040-partition-then-sort.md) | Partition index entries at the source, and sort them at the destination | current, but [141](141-shuffle-at-800-shards.md) replaces the owner's calls and the streams |
| [41](041-cpu-cost-of-indexing-a-row.md) | Indexing runs at 0.62-0.72 million rows a CPU-second, and reading Pebble costs most | superseded by [102](102-scan-sst-files-directly.md), [103](103-sort-in-small-runs.md) and [114](114-own-sst-block-code.md), which have newer figures |
| [42](042-ingest-into-the-last-level.md) | Ingest into Pebble's last level, so that a build leaves no compaction debt | current, but [104](104-side-write-buffer.md) replaces the lifting of live writes |
| [77](077-review-of-sst-ingestion.md) | A review of SST ingestion found four ways to lose entries or stop a shard | superseded in part: [104](104-side-write-buffer.md) replaces the first fix, and [224](224-index-files-are-part-of-their-log-entry.md) the second |
| [78](078-build-sst-files-on-one-replica.md) | Build a shard's SST files on one replica, and copy them to the others | current |
| [84](084-decline-a-snapshot-that-erases-an-sst-set.md) | A replica declines a snapshot that would erase its SST set | superseded by [224](224-index-files-are-part-of-their-log-entry.md) |
| [102](102-scan-sst-files-directly.md) | Scan SST files directly for a build, bypassing Pebble's iterator and cache | current; [251](251-scan-the-memtable-without-a-flush.md) removes the flush |
| [103](103-sort-in-small-runs.md) | Sort in 2 MB runs: a build reaches about a million rows a CPU-second | current; [114](114-own-sst-block-code.md) has newer figures |
| [104](104-side-write-buffer.md) | Keep a new index's live writes in a side-write buffer until its files are ingested | removed. Since [260](260-backfill-while-absent-and-catch-up.md), no write touches an index before its files are ingested |
| [111](111-log-apply-must-not-wait-for-gc.md) | Applying the log must not wait for dropped-index GC or for other shards' ingests | current |
| [114](114-own-sst-block-code.md) | Write and scan SST blocks with our own column code | current |
| [141](141-shuffle-at-800-shards.md) | Shuffle with one call for each pair of nodes, and relay the owner's polls | current |
| [142](142-rescan-only-lost-nodes-shards.md) | Have the job owner name unreachable nodes, and rescan only their shards | current |
| [148](148-wait-for-a-slow-network.md) | At 100 million rows, make file copies and bulk loads wait for a slow network | current |
| [161](161-three-unbounded-waits.md) | End three unbounded waits: for an SST set, a stuck move and a wide prepare | current, but [224](224-index-files-are-part-of-their-log-entry.md) replaces the first fix, and [230](230-check-for-a-deadlock-once-and-ask-the-leader.md) finds the late deadlocks early |
| [174](174-helpers-within-a-build-task.md) | Let helper goroutines share one shard's build task | current |
| [175](175-race-a-slow-machines-tasks.md) | Start a slow machine's build tasks on another replica too | current |
| [224](224-index-files-are-part-of-their-log-entry.md) | A replica appends the log entry for an SST set only once it has the files | current |
| [251](251-scan-the-memtable-without-a-flush.md) | Copy the memtable into a scan, in place of flushing it | current. It changes [102](102-scan-sst-files-directly.md) |
| [252](252-steal-queued-tasks-and-verify-at-once.md) | Move queued tasks to idle replicas, and verify each shard as soon as it is loaded | current. It adds to [175](175-race-a-slow-machines-tasks.md) |
| [253](253-share-a-scan-between-builds.md) | Let builds on one table share a scan, and nothing else | current |
| [260](260-backfill-while-absent-and-catch-up.md) | Backfill while the index is absent, and catch up from the GC queue | current |
| [261](261-look-for-duplicates-among-new-values.md) | Look for duplicates only among the values written since the snapshot | current |
| [262](262-leave-a-participants-messages-as-they-are.md) | Leave a participant's messages as they are: two ways to cut them saved no CPU | current |
| [282](282-throttle-a-load-by-the-whole-log.md) | Slow a bulk load down by a follower's distance in the node's whole log | current |
| [283](283-a-slow-leader-is-not-a-missing-one.md) | Count at most a second of each round of a read as time without a leader | current |
| [412](412-a-returning-node-needs-no-new-mechanism.md) | Add nothing for a paused node's return: it delays requests by 30 ms here, and the failover itself sets p99 | current |
| [1960](1960-a-build-works-in-batches.md) | A build handles a block's entries at a time, and no format changes | current |
| [1961](1961-read-the-side-log-ahead.md) | Read the side log during the backfill, and hold its writes | current |
| [1962](1962-forecast-the-load-from-the-scan.md) | Forecast a build's load from what its scans derive | current |
| [2140](2140-a-sample-sort-and-short-loops.md) | Sort short entries in one buffer, and spend fewer instructions on a row | current. It changes the sort of [1960](1960-a-build-works-in-batches.md) |
| [4780](4780-workers-copy-the-files.md) | The worker processes copy an index's files, on sockets that the nodes hand over | current. It changes [250](250-bulk-work-in-a-worker-process.md) |
| [4782](4782-workers-shuffle-through-files-and-feeds.md) | A scan's entries wait in the page cache, and go from worker to worker | current. It changes [250](250-bulk-work-in-a-worker-process.md), and builds on [4780](4780-workers-copy-the-files.md) |
| [4783](4783-a-load-does-not-wait-for-its-slowest-copy.md) | A load ends soon after a majority has its files, and the other copies go on behind it | current. It changes [78](078-build-sst-files-on-one-replica.md) |
| [4790](4790-where-a-builds-cpu-goes.md) | Write tables in aligned pieces, report by work done, and touch less memory | current. It follows [2140](2140-a-sample-sort-and-short-loops.md) and [4782](4782-workers-shuffle-through-files-and-feeds.md) |
| [4791](4791-remember-a-predicates-verdicts.md) | A build remembers a predicate's verdict on each value of its column | current. It follows [4790](4790-where-a-builds-cpu-goes.md) |
| [4830](4830-race-the-tail-of-a-phase.md) | Race the last nodes of a phase early, and poll them directly | current. It adds to [175](175-race-a-slow-machines-tasks.md) |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [556](556-a-block-too-large-to-compress.md) | A build sends a block that is too large to compress as it is | current |
| [557](557-a-build-leaves-the-disks-reserve.md) | A build leaves the disk's reserve | current |
| [645](645-check-a-builds-files-before-ingesting-them.md) | Each replica checks a build's files before it ingests them | current |
| [708](708-a-paused-sort-leaves-its-slot.md) | A paused sort that waits for pages leaves its slot | current |
| [770](770-a-load-gives-up-on-a-full-disk.md) | A build on a single node gives up if the disk fills during a load | current |
| [1011](1011-a-build-waited-for-a-client-behind-a-split.md) | A build waited for a client, behind a split | current |
| [2061](2061-a-check-of-the-row-cache-the-sweep-and-the-batches.md) | An independent check of the row cache, the sweep and the build's batches: wide values pay for their sweep | current |
| [2726](2726-hundreds-of-builds-took-the-store-past-its-descriptors.md) | Hundreds of builds took the store past its descriptors | current |
| [2740](2740-jobs-go-on-without-a-hung-disk.md) | Jobs go on without a node whose disk hangs | current |

## Pacing a build

| Entry | Title | Status |
|--:|---|---|
| [43](043-pace-builds-by-feedback.md) | Pace a build by feedback on the traffic's latency | current; [74](074-keep-feedback-pacing.md) and [105](105-build-workers-sleep-for-others.md) change the controller |
| [74](074-keep-feedback-pacing.md) | Keep feedback pacing: a fixed share and OS priority both harm the tail | current; [105](105-build-workers-sleep-for-others.md) changes how workers yield; [250](250-bulk-work-in-a-worker-process.md) moves the work to a process at idle priority |
| [105](105-build-workers-sleep-for-others.md) | Make build workers sleep when others want the core, and use a median baseline | current |
| [119](119-leave-the-pace-as-it-is.md) | Leave the pace as it is: no setting was shown to avoid harm better | current |
| [143](143-minimum-share-of-a-quarter-core.md) | Give a build at least a quarter of a core | current |
| [250](250-bulk-work-in-a-worker-process.md) | Do a build's bulk work in a child process at idle priority | current. [400](400-confine-the-worker-to-a-few-cores.md) replaced the idle priority, and [1980](1980-idle-priority-with-a-yield.md) brought it back. It changes [43](043-pace-builds-by-feedback.md), [74](074-keep-feedback-pacing.md) and [174](174-helpers-within-a-build-task.md); [254](254-a-share-for-each-resource.md) has the shares |
| [254](254-a-share-for-each-resource.md) | Give a build's cores, disk writes and copies a share each | superseded in part: [1980](1980-idle-priority-with-a-yield.md) changes the shares. It adds to [43](043-pace-builds-by-feedback.md) |
| [255](255-do-not-stagger-garbage-collection-yet.md) | Do not stagger garbage collection yet: it removes a five-second spike, but no run showed a lower p99 | reversed by [401](401-spread-the-work-around-a-build.md). All figures are measured ([raw results](../bench/results/staggered-gc.txt)) |
| [400](400-confine-the-worker-to-a-few-cores.md) | Confine the worker process to a few cores at ordinary priority, in place of idle priority on all | superseded by [1980](1980-idle-priority-with-a-yield.md), which keeps this design as its fallback. It changes [250](250-bulk-work-in-a-worker-process.md) and [254](254-a-share-for-each-resource.md). All figures are measured ([raw results](../bench/results/confined-worker.txt)), most of them once |
| [401](401-spread-the-work-around-a-build.md) | Pace the catch-up and the planner's sample, and have MVCC garbage collection wait for a build | current. It reverses [255](255-do-not-stagger-garbage-collection-yet.md). Figures are measured ([raw results](../bench/results/confined-worker.txt)) unless it says otherwise |
| [484](484-keep-the-cap-on-garbage.md) | Keep the cap on the heap's garbage: measured alone, it does not lower the peak | current. Figures are measured ([raw results](../bench/results/garbage-cap-and-split.txt)) |
| [1980](1980-idle-priority-with-a-yield.md) | Run the worker process at idle priority on all cores, with a yield every 200 µs | current. It changes [400](400-confine-the-worker-to-a-few-cores.md), whose design stays as the fallback, and the shares of [254](254-a-share-for-each-resource.md) |
| [1982](1982-pace-drops-samples-and-scrapes.md) | Pace the deletion of a dropped index and the planner's samples, and make a scrape cheap | current |
| [2141](2141-keep-other-work-out-of-a-short-build.md) | Keep other work out of a short build, and spread its own | current. It changes the numbers of [1980](1980-idle-priority-with-a-yield.md) |
| [2350](2350-the-first-build-pays-for-fresh-memory.md) | Leave the pace as it is: the first build pays for fresh memory | current. It adds to [2141](2141-keep-other-work-out-of-a-short-build.md) |
| [4781](4781-leave-idle-priority-by-changing-threads.md) | Work leaves idle priority by moving to another thread, and keeps to a container's quota | current. It changes [1980](1980-idle-priority-with-a-yield.md) |
| [4784](4784-more-timer-slack.md) | A node's timer slack is 1.5 ms | current. It changes [91](091-wake-fewer-threads.md) and [1941](1941-the-path-from-socket-to-shard.md) |
| [6120](6120-a-job-delays-only-itself.md) | A job delays only itself | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [6121](6121-a-slow-bulk-job-stopped-all-writes.md) | A slow bulk job stopped all writes | current |

## Migrations and DDL in blocks

| Entry | Title | Status |
|--:|---|---|
| [450](450-commit-ddl-at-a-gate.md) | A transaction edits a private schema, and its rows decide the commit of its DDL by closing a gate | superseded in part: since [1730](1730-a-blocks-jobs-stay-hidden.md), a job no longer commits its block. It replaces the first half of [221](221-a-rollback-fails-if-ddl-has-committed.md), whose rule now applies only to jobs, and the one-by-one drops of [90](090-check-all-objects-before-ddl.md) |
| [451](451-alter-table-builds-hidden-indexes.md) | ALTER TABLE validates and rewrites by building hidden indexes, and old nodes keep the columns that they do not know | current |
| [1730](1730-a-blocks-jobs-stay-hidden.md) | A block's jobs stay hidden until its commit | current |
| [1751](1751-ddl-makes-a-lock-due.md) | DDL makes a lock due, and the block's next statement on rows takes it | current |
| [1812](1812-what-a-job-has-looked-up-keeps-its-meaning.md) | What a job has looked up keeps its meaning | current |
| [1860](1860-breaking-hidden-jobs-and-table-locks.md) | Breaking hidden jobs and table locks | current |
| [1862](1862-a-second-look-at-foreign-keys.md) | A second look at foreign keys, and at DDL beside jobs | current |
| [1883](1883-where-ddl-on-a-small-table-spends-its-time.md) | DDL on a small table has no one slow step | current. Nothing was changed |
| [2764](2764-four-waits-that-stay.md) | Four known bugs of schema changes that stay | current. All are open. These are arguments, and no code was tried |
| [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) | A block keeps writers out of what it drops, empties or renames | current |
| [4151](4151-a-star-gets-the-whole-row-or-an-error.md) | A statement with a star gets the whole row, or an error | current |
| [4152](4152-a-copy-ends-at-an-unexplained-primary-index.md) | A COPY ends at a new primary index that nothing explains | current |
| [4831](4831-a-key-for-an-empty-table.md) | An empty table gets its primary key without a job | current. It adds to [4820](4820-the-fixed-cost-of-a-schema-change.md) |
| [4981](4981-generated-columns.md) | Stored generated columns | current |
| [6200](6200-list-what-is-harmless.md) | Compare definitions by listing what is harmless | current |
| [6201](6201-rows-and-ddl-in-either-order.md) | A block's rows and its DDL act together, in either order | current |
| [6210](6210-a-backfill-shuts-out-older-writers.md) | A backfill shuts out the writers from before its ALTER TABLE | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [553](553-a-job-keeps-the-snapshot-of-its-block.md) | A job does not replace the snapshot of its block | current |
| [559](559-close-a-statements-gates-together.md) | An ALTER TABLE closes all its gates together | current |
| [560](560-two-waits-that-remain.md) | Two waits under a schema change remain | current. [Journal 1031](1031-bound-the-wait-of-the-last-round.md) bounds the second wait |
| [700](700-a-rename-frees-a-name.md) | A rename frees a name as a drop does | current |
| [710](710-a-migration-loses-no-write.md) | A migration in one block loses no write | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [711](711-validate-a-block-that-has-only-ddl.md) | Validate the reads of a SERIALIZABLE block that has only DDL | current |
| [730](730-a-waiting-statement-meets-a-widened-column.md) | Fail a statement that meets a value which its definition does not allow | current |
| [800](800-a-copy-by-key-or-of-a-replaced-table.md) | Count every read as a migration's copy | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [801](801-a-long-copy-before-the-ddl.md) | Keep the history of a copy that comes before its DDL | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [802](802-attempts-on-the-migration-and-key-fixes.md) | Attempts to break the fixes for migrations and new keys | current |
| [820](820-a-migration-around-a-job.md) | A migration around a job loses no write | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [822](822-hold-every-widened-type.md) | Hold every widened type to its old limit for a version | current |
| [823](823-no-rows-under-a-changed-definition.md) | Show no row under a definition that its transaction has changed | current |
| [900](900-a-row-lock-and-a-rewrite.md) | A row's lock had two holders after a rewrite | current |
| [901](901-a-moved-row-after-a-rewrite.md) | An update skipped a row that had followed a rewrite and then moved | current |
| [902](902-own-rows-and-a-volatile-default.md) | An open transaction's rows lost a volatile default | current |
| [905](905-a-check-and-a-new-time-zone.md) | A check was not validated when its column gained a time zone | current |
| [908](908-a-whole-row-and-a-later-not-null.md) | A whole row was NULL at a snapshot from before SET NOT NULL | current |
| [992](992-a-postponed-drop-changed-its-statement.md) | A postponed DROP COLUMN changed what its statement did | replaced by [1610](1610-half-an-alter-table.md) |
| [993](993-five-more-copies.md) | Five more ways in which a migration lost a write | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [994](994-a-lock-at-the-end-of-a-rewrite.md) | A row's lock had two holders at the end of a rewrite | current |
| [995](995-attempts-on-the-fixes-for-sql.md) | Attempts on the fixes for migrations, locks, foreign keys and the planner | current |
| [1140](1140-a-block-forgot-what-it-had-altered.md) | A block forgot what it had altered | current |
| [1141](1141-attempts-on-migrations-and-row-locks.md) | Attempts on the fixes for migrations and row locks | current |
| [1242](1242-ddl-obeys-lock-timeout.md) | DDL's wait for another's change obeys lock_timeout | current. [Journal 1420](1420-a-job-obeys-lock-timeout.md) fixes the case that was left open |
| [1270](1270-breaking-what-a-block-remembers.md) | Breaking what a block remembers | current. Since [1610](1610-half-an-alter-table.md), no drop is postponed and no column keeps old values |
| [1300](1300-writes-lost-between-a-blocks-commits.md) | Writes lost between a block's commits | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1301](1301-a-block-took-its-job-for-a-writer.md) | A block took its own job for another writer | current |
| [1340](1340-breaking-the-fixes-between-commits.md) | Breaking the fixes for writes between a block's commits | current. [1350](1350-a-refill-brought-a-deleted-row-back.md) fixes the open case, except for rows that pass through the client |
| [1345](1345-a-backfill-overwrote-its-new-column.md) | A backfill overwrote a write to its new column | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1350](1350-a-refill-brought-a-deleted-row-back.md) | A refill brought a deleted row back under another key | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1355](1355-breaking-the-fix-for-a-backfill.md) | Breaking the fix for a backfill's new column | current |
| [1400](1400-judge-tainted-writes-by-versions.md) | A backfill overwrote a write that no value showed | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1401](1401-a-client-brought-a-deleted-row-back.md) | A client brought a deleted row back under another key | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1402](1402-a-backfill-gave-a-row-anothers-value.md) | A backfill gave a row another's value | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1403](1403-a-block-took-its-own-job-for-a-writer.md) | A block with one snapshot took its own job for a writer | current |
| [1404](1404-three-limits-of-taint-are-bugs.md) | Three limits of taint are open bugs | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1420](1420-a-job-obeys-lock-timeout.md) | A job obeys its client's lock_timeout | current |
| [1422](1422-a-detached-alter-table-starts-again.md) | A detached ALTER TABLE starts again by itself | current |
| [1450](1450-a-deadlock-through-a-job.md) | A deadlock through a job was never found | current |
| [1454](1454-a-dead-sessions-job-lock-gave-a-false-deadlock.md) | A dead session's job lock gave a false deadlock | current |
| [1540](1540-a-block-read-rows-that-a-newer-constraint-forbids.md) | A block read rows that a newer constraint forbids | current. It fixes the second bug of [journal 1395](1395-breaking-the-check-of-a-blocks-reads.md) |
| [1542](1542-breaking-the-check-of-newer-constraints.md) | Breaking the check of newer constraints | current. An independent check of [journal 1540](1540-a-block-read-rows-that-a-newer-constraint-forbids.md) ran 57 scripts of two sessions on it and on `4942465`. It found three new bugs, and a part of the old one |
| [1543](1543-a-query-ran-a-newer-cascade.md) | A query ran a newer cascade | current. It corrects [journal 1540](1540-a-block-read-rows-that-a-newer-constraint-forbids.md) |
| [1544](1544-a-write-returned-forbidden-rows.md) | A write returned rows that a newer constraint forbids | current. It fixes what [journal 1542](1542-breaking-the-check-of-newer-constraints.md) left open |
| [1546](1546-an-index-change-failed-a-write-with-returning.md) | An index change failed a write with RETURNING | current. It corrects [journal 1544](1544-a-write-returned-forbidden-rows.md), and comes from an independent check of it |
| [1547](1547-a-job-ran-a-newer-cascade.md) | A job in a block ran a newer cascade | current. It completes [journal 1543](1543-a-query-ran-a-newer-cascade.md), and comes from an independent check of it. `4942465` has the bug too |
| [1550](1550-a-block-watches-the-columns-it-has-added.md) | A backfill overwrote a write from before its first read | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1551](1551-a-backfill-missed-a-changed-row.md) | A backfill from a copy missed a row whose key had changed | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1552](1552-a-hint-brought-a-deleted-row-back.md) | A setting, a count or an error brought a deleted row back | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1553](1553-a-commit-mistook-what-it-assigned.md) | A commit before a job took its own backfill for an earlier one | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1554](1554-the-last-statement-of-a-query.md) | The last statement of a query overwrote a write to its new column | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1555](1555-breaking-the-checks-of-a-migration-block.md) | Breaking the checks of a migration block | current. The cases below are open, except where the table names a fix |
| [1570](1570-a-deadlock-through-wait-job.md) | A deadlock through `wait_job` was never found | current |
| [1571](1571-a-clients-lock-hid-a-wait-for-a-job.md) | A client's advisory lock hid a wait for a job | current |
| [1610](1610-half-an-alter-table.md) | Half an ALTER TABLE | current |
| [1611](1611-a-retry-after-a-commit.md) | A job's failure invited a retry of what was committed | current |
| [1612](1612-a-cascade-by-a-key-that-was-rolled-back.md) | A key that was rolled back had deleted a row | current. It was found by an independent check of [1610](1610-half-an-alter-table.md), and is in no release |
| [1660](1660-a-block-discarded-what-it-had-added.md) | A block discarded a write to what it had added | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1661](1661-a-conversion-overwrote-a-new-column.md) | A conversion overwrote a write to a new column | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1662](1662-the-column-of-a-detached-job.md) | A backfill overwrote a write to the column of a detached job | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1663](1663-a-value-that-later-became-the-default.md) | A backfill overwrote a value that later became the default | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1664](1664-an-insert-that-leaves-out-unnamed-columns.md) | An attempt to tell a named NULL from an unnamed one | the attempt failed, and the bug is open (`TestKnownBugABackfillOverwritesAValueThatTheRowWouldHaveHadAnyway`) |
| [1665](1665-a-block-with-a-snapshot-did-not-watch.md) | A block with a snapshot discarded a write to what it had added | superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks |
| [1666](1666-breaking-the-watch-on-added-columns.md) | An independent check of the watch on added columns | current |
| [2400](2400-one-judge-of-whether-an-index-outlives-a-change.md) | One judge of whether an index outlives a change | current |
| [2401](2401-a-row-that-expired-came-back.md) | A row that expired during a rewrite came back | current |
| [2402](2402-a-unique-index-kept-a-deleted-row.md) | A unique index that came with a check kept a deleted row | current |
| [2404](2404-a-rewrite-read-the-clock-for-each-index.md) | A rewrite read the clock for each index | current |
| [2405](2405-a-rewrite-differed-between-unlike-machines.md) | A rewrite differed between unlike machines | current |
| [2406](2406-a-widened-column-kept-an-index-it-could-not-derive.md) | A widened column kept an index that it could not derive | current |
| [2407](2407-a-change-of-type-weakened-predicates.md) | A change of type weakened a predicate and a check | current |
| [2408](2408-a-change-of-type-rounded-a-default.md) | A change of type rounded a default | current |
| [2409](2409-two-changes-of-type-were-bound-halfway.md) | Two changes of type were bound halfway | current |
| [2410](2410-a-check-on-now-beside-inserts.md) | A check on now() could not be added beside inserts | current |
| [2411](2411-a-commit-failed-a-check-that-it-had-met.md) | A commit failed a check that it had met | current |
| [2412](2412-one-snapshot-saw-rows-before-and-after-their-conversion.md) | One snapshot saw rows before and after their conversion | current |
| [2413](2413-a-failing-new-column-refused-writes.md) | A failing new column refused writes | current |
| [2414](2414-a-node-behind-refused-a-looser-row.md) | A node a version behind refused a row of a looser column | current |
| [2415](2415-a-duplicate-named-a-temporary-index.md) | A duplicate named a temporary index | current |
| [2572](2572-ddl-that-made-no-lock-due.md) | SET SCHEMA and a cascade made no lock due | current |
| [2573](2573-work-that-named-no-table.md) | A function, a sequence or a trigger was read before the block's locks | current |
| [2574](2574-rollback-to-released-a-lock-of-earlier-ddl.md) | ROLLBACK TO released the lock of earlier DDL | current |
| [2575](2575-lock-table-skipped-the-check-of-the-snapshot.md) | LOCK TABLE skipped the check of a block's snapshot | current |
| [2576](2576-a-commit-into-a-rotated-table.md) | A writer committed into a table that had been rotated away | current. [2700](2700-a-commit-after-a-rename.md) extends it to every rename |
| [2577](2577-a-rewrite-forgot-a-lost-row-lock.md) | A block's rewrite forgot that it had lost a row lock | current. [2702](2702-row-locks-in-a-table-that-goes.md) fixes what it leaves open |
| [2600](2600-a-value-was-carried-past-its-conversion.md) | A transaction that has read a table cannot write once another has converted it | current |
| [2700](2700-a-commit-after-a-rename.md) | A block committed into a table that had been renamed | current |
| [2702](2702-row-locks-in-a-table-that-goes.md) | Row locks went unnoticed with a dropped or truncated table | current |
| [2703](2703-a-unique-value-stays-locked-across-a-reindex.md) | A REINDEX forgot the locks on unique values | current |
| [2705](2705-a-wait-across-a-rewrite.md) | FOR UPDATE showed half of a commit after a rewrite | current |
| [2706](2706-a-move-without-a-new-column.md) | A waiting statement moved a row without a new column's value | current |
| [2707](2707-a-read-of-an-undone-table.md) | A serializable block failed for a table that it had undone | current |
| [2708](2708-a-function-that-refills-a-table.md) | A write failed for good if its function refilled a table | current |
| [2805](2805-a-write-after-a-blocks-truncate-was-lost.md) | A write after a block's TRUNCATE was lost | current |
| [2812](2812-a-chosen-name-was-taken-meanwhile.md) | A name that was chosen for a key was taken meanwhile | current |
| [2830](2830-a-name-changed-its-meaning.md) | A name changed its meaning under a transaction | current |
| [2831](2831-write-skew-across-a-swap.md) | Write skew across a swap of tables | current |
| [2832](2832-an-open-insert-missed-a-volatile-default.md) | An open insert missed a volatile default | current |
| [2833](2833-a-backfill-missed-an-open-insert.md) | A backfill after SET DEFAULT missed an open insert | current |
| [2834](2834-own-rows-vanished.md) | A block did not see its rows in a retyped table | current |
| [3100](3100-a-blocks-truncate-locks-its-table.md) | A block's TRUNCATE emptied a later write | superseded in part: [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) locks at every drop and rename too |
| [3101](3101-a-copy-in-the-client-missed-a-write.md) | A copy that the client held missed a write | superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) |
| [3102](3102-a-copy-without-a-lock.md) | A copy without a lock lost writes | superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) |
| [3103](3103-an-open-insert-kept-a-replaced-default.md) | An open insert kept a replaced default | current |
| [3104](3104-a-commit-under-an-old-name.md) | A commit under an old name followed a read under the new | current |
| [3105](3105-stacked-views-made-again.md) | Stacked views that were made again failed their readers | current |
| [3106](3106-a-write-between-a-copy-and-its-drop.md) | A write between a copy and its drop was lost | superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) |
| [3107](3107-a-trigger-came-and-went.md) | An open write missed a trigger or a default that came and went | current |
| [3108](3108-a-conversion-read-a-dropped-default.md) | An open insert was converted from a dropped default | current |
| [3109](3109-an-open-insert-outlasted-a-move.md) | An open insert outlasted the move of a column | current |
| [3110](3110-a-waiting-truncate-deadlocked.md) | A waiting TRUNCATE deadlocked with a migration | current |
| [3111](3111-an-earlier-lock-hid-a-missed-write.md) | An earlier lock hid a missed write | superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) |
| [3113](3113-a-converted-row-kept-a-replaced-default.md) | A converted row kept a replaced default | current |
| [3114](3114-other-heirs-of-a-dropped-table.md) | A write was lost beside other heirs of a dropped table | superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) |
| [3120](3120-a-copied-row-lost-a-new-column.md) | A copied row lost a new or wider column | current |
| [3123](3123-a-cascade-into-a-blocks-own-rewrite.md) | A cascade into a block's own rewrite always failed | current |
| [3124](3124-a-replaced-version-failed-a-block.md) | A replaced version of a row failed a block after a rewrite | current |
| [3202](3202-a-message-of-ddl-counted-as-an-open-block.md) | Two DDL statements in one message counted as an open block | current |
| [3300](3300-judge-a-copy-by-its-columns.md) | A copy from before any lock lost a write | superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) |
| [3301](3301-a-begin-after-a-drop-and-a-create.md) | A BEGIN after a DROP and a CREATE kept no writer out | superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) |
| [3302](3302-a-write-between-a-drop-and-a-create.md) | A write between a DROP and a CREATE is still dropped | superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) |
| [3303](3303-a-client-moved-a-part-of-a-row.md) | A client moved a row without its new column | superseded by [4151](4151-a-star-gets-the-whole-row-or-an-error.md) |
| [3304](3304-one-returned-column-failed-a-block.md) | One returned column failed a block | superseded by [4151](4151-a-star-gets-the-whole-row-or-an-error.md) |
| [3305](3305-an-old-copy-was-not-checked.md) | An old copy was not checked after a fill | superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) |
| [3306](3306-a-look-passed-for-a-copy.md) | A look at no rows passed for a copy | superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) |
| [3364](3364-an-update-kept-a-replaced-default.md) | An open update committed a replaced default | current |
| [3367](3367-holding-the-safe-point-for-an-old-insert.md) | Holding the safe point for an old insert costs too much | current |
| [3369](3369-a-block-trusted-an-old-safe-point.md) | A block trusted its node's old safe point | current |
| [3370](3370-an-upsert-kept-a-replaced-default.md) | An upsert or a reinsert committed a replaced default | current |
| [3552](3552-a-skipped-create-index-took-no-lock.md) | A block whose CREATE INDEX was skipped kept no writer out | current |
| [3603](3603-dropping-a-key-waits-for-a-locked-row.md) | Dropping a primary key waits for a locked row | current |
| [6015](6015-an-upsert-judged-a-row-from-before-a-rewrite.md) | An upsert judged a row from before a rewrite | current |
| [6202](6202-an-old-ttl-deleted-a-blocks-rows.md) | An old ttl deleted a block's rows | current |
| [6203](6203-a-dropped-cascade-deleted-a-blocks-rows.md) | A dropped cascade deleted a block's rows | current |
| [6204](6204-a-waiting-writer-missed-a-trigger.md) | A waiting writer missed a block's trigger | current |
| [6205](6205-a-restore-had-half-a-block.md) | A restore had a block's rows without its DDL | current |
| [6211](6211-a-backfill-missed-an-open-transaction.md) | A backfill missed the row of an open transaction | current |
| [6212](6212-a-later-cascade-ran-for-an-open-deletion.md) | A later cascade ran for an open deletion | current |
| [6220](6220-a-panic-after-the-commit-point.md) | A panic after the commit point reported a failed block | current |
| [6221](6221-a-complete-copy-reported-an-error.md) | A batched COPY reported an error after its last commit | current |

## Time

| Entry | Title | Status |
|--:|---|---|
| [3](003-interval-clock.md) | Take timestamps from a TrueTime-style interval clock | superseded in part: since [1710](1710-a-fixed-quorum-of-registers.md), a quorum confirms the time, and clocks decide only how long things take |
| [70](070-keep-the-interval-clock.md) | Keep the interval clock: a timestamp oracle measured slower | current |
| [1710](1710-a-fixed-quorum-of-registers.md) | A fixed quorum of registers in place of witnesses | current |
| [1711](1711-hide-the-rounds-of-the-time-quorum.md) | Hide the rounds of the time quorum | current |
| [1712](1712-what-the-time-quorum-costs-at-the-peak.md) | What the time quorum costs at the peak | current |
| [1863](1863-what-may-rest-on-an-unconfirmed-time.md) | What may rest on an unconfirmed time | current |
| [1940](1940-advance-a-snapshot-at-its-first-read.md) | Let a query's first read advance its snapshot | current |
| [2180](2180-rounds-between-many-machines.md) | Read keys ahead of their round, and give each node a share of the members | current |
| [2580](2580-check-index-took-an-unconfirmed-snapshot.md) | check_index took a snapshot without the time quorum | current |
| [4402](4402-a-timeline-between-the-clocks.md) | One timeline converts between cluster time and the wall clock | current |
| [4701](4701-hold-no-lock-across-a-round.md) | Hold no lock across a round of the time quorum | current |
| [4702](4702-mark-reads-by-key.md) | Mark reads by key, and run the commit wait beside replication | current; [6300](6300-a-commit-follows-what-it-waited-for.md) limits the early timestamp |
| [4703](4703-ask-two-relays.md) | Ask two relays in a large cluster | current |
| [4704](4704-let-slow-rounds-mean-fewer.md) | In a large cluster, let slow rounds mean fewer calls | current. [4910](4910-a-read-waited-for-its-round.md) lets the ration rise while the members answer quickly |
| [4910](4910-a-read-waited-for-its-round.md) | Shorten the wait for a round in a large cluster | current. It adds to [4704](4704-let-slow-rounds-mean-fewer.md) |
| [6300](6300-a-commit-follows-what-it-waited-for.md) | A commit follows all that passed while it waited | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [672](672-forget-the-time-after-a-suspension.md) | A node forgets the time after a suspension | current |
| [674](674-a-wait-for-the-time-ends.md) | A wait for a timestamp ends if the node has no time | current |
| [679](679-a-machine-whose-clocks-all-stop.md) | If all of a machine's clocks stop, only another machine can tell | superseded by [journal 880](880-confirm-the-time-before-each-statement.md). One attempt was built and taken out again |
| [880](880-confirm-the-time-before-each-statement.md) | Other nodes confirm the time before each statement | superseded by [1710](1710-a-fixed-quorum-of-registers.md) |
| [881](881-a-slow-commit-needs-the-nodes-lease.md) | A slow commit is sent only while its node has a lease | current. [Journal 1032](1032-ask-the-gateway-for-its-lease.md) fixes the rest |
| [1010](1010-a-frozen-node-went-by-old-users.md) | A node that was frozen went by its old users and tables | current |
| [1032](1032-ask-the-gateway-for-its-lease.md) | A leader asks a slow commit's gateway for its node's lease | current. [Journal 1320](1320-a-starting-node-has-no-lease.md) closes the last case below from format version 4 on |
| [1320](1320-a-starting-node-has-no-lease.md) | A node that is starting has no lease for a slow commit | current. The case of an upgrade is open: see the end |
| [1470](1470-a-start-in-2262-made-rows-unreadable.md) | One start with an absurd wall clock made all rows unreadable | current |
| [1471](1471-what-the-wall-clock-can-still-end.md) | The wall clock can still end advisory locks and retained snapshots | current. [2122](2122-known-bugs-by-kind.md) fixes both. Each gives an error, and neither loses data or gives a wrong answer |
| [1490](1490-more-witnesses-and-the-timekeeper.md) | A majority of up to 15 nodes confirms the time, or else the timekeeper | superseded by [1710](1710-a-fixed-quorum-of-registers.md) |
| [1491](1491-a-woken-node-becomes-the-timekeeper.md) | A woken node can become the timekeeper, and confirm its own time | superseded by [journal 1530](1530-the-timekeeper-asks-whoever-may-be-ahead.md), which fixes the bug |
| [1530](1530-the-timekeeper-asks-whoever-may-be-ahead.md) | The timekeeper asks every node that may be ahead of it | superseded by [1710](1710-a-fixed-quorum-of-registers.md) |
| [1531](1531-witnesses-from-every-shard.md) | The witnesses must leave no shard a majority | superseded by [1710](1710-a-fixed-quorum-of-registers.md). It closes a part of the bug: see the end |
| [1532](1532-no-bound-on-the-witnesses.md) | A round has no bound on its witnesses | superseded by [1710](1710-a-fixed-quorum-of-registers.md) |
| [1533](1533-a-lease-that-was-granted-late.md) | A false alarm for a lease that was granted late | current |
| [1534](1534-a-node-that-probes-but-cannot-be-asked.md) | A node that probed, but could not be asked, stopped all statements | current |
| [1535](1535-breaking-the-witnesses.md) | Breaking the witnesses of the time | superseded by [1710](1710-a-fixed-quorum-of-registers.md) |
| [1536](1536-every-host-as-a-witness.md) | Every host as a witness: an attempt that failed | superseded by [1710](1710-a-fixed-quorum-of-registers.md). No code was kept |
| [1537](1537-every-node-but-one-as-a-witness.md) | Every node but one as a witness: an attempt that failed | superseded by [1710](1710-a-fixed-quorum-of-registers.md). No code was kept |
| [1538](1538-a-restarted-node-waits-out-the-limit.md) | A restarted node waits out the timestamp limit: an attempt that was not kept | superseded by [1710](1710-a-fixed-quorum-of-registers.md) |
| [1626](1626-a-timekeeper-that-cannot-call-out.md) | A timekeeper that cannot call a node takes its time away | current |
| [2814](2814-cluster-time-stood-still-in-a-cold-start.md) | Cluster time stood still in a cold start, and a lease with it | current |
| [3205](3205-a-former-voter-was-still-needed.md) | A node was shown as no voter, or drained, while the time quorum still counted on it | current |
| [3380](3380-one-of-two-members-ends-an-epoch.md) | One of two members ends an epoch | current |
| [3388](3388-a-cold-start-asks-for-expired-samples.md) | A cold start asks for expired samples | current |
| [3391](3391-a-lease-ends-by-its-holders-clock-too.md) | A lease ends by its holder's clock too | current |
| [3422](3422-a-frozen-node-called-itself-ready.md) | A frozen node called itself ready | current |
| [3506](3506-a-lease-was-renewed-by-a-time-that-stood-still.md) | A lease was renewed by a time that stood still | current |
| [3550](3550-a-commit-ends-by-its-nodes-clock-too.md) | A commit ends by its node's clock too | current; [6310](6310-count-a-lease-from-elapsed-time.md) mends what it left |
| [4700](4700-a-kept-snapshot-must-have-passed.md) | A snapshot that outlasts its statement must have passed | current |
| [4866](4866-a-timekeeper-that-nobody-reaches-resigns.md) | A timekeeper that nobody reaches resigns | current |
| [6301](6301-a-snapshot-had-an-update-that-was-waiting.md) | A snapshot had an update that was still waiting | current |
| [6302](6302-a-waiter-preceded-the-holder-of-its-advisory-lock.md) | A waiter committed before the holder of its advisory lock | current |
| [6310](6310-count-a-lease-from-elapsed-time.md) | A lease is counted from the time that has elapsed | current |

## Transactions, isolation and locks

| Entry | Title | Status |
|--:|---|---|
| [28](028-parallel-commits.md) | Use parallel commits: a transaction is committed once all its shards have prepared | current; [226](226-block-keys-only-when-nobody-can-know-the-outcome.md) refines recovery, and [230](230-check-for-a-deadlock-once-and-ask-the-leader.md) deadlock detection |
| [39](039-isolation-levels-and-row-locks.md) | Match PostgreSQL's isolation levels, with row locks at the shard leader | current, but [220](220-read-committed-chooses-rows-at-the-snapshot.md) replaces the rule that a write by key locks before it filters |
| [65](065-validate-reads-of-a-dropped-index.md) | Validate a read through a dropped index against the whole table | superseded by [232](232-validate-a-dropped-index-against-the-rows.md) |
| [85](085-withdraw-a-prepare.md) | Withdraw a prepare when another shard of the commit is unreachable | current; superseded in part by [226](226-block-keys-only-when-nobody-can-know-the-outcome.md) |
| [88](088-no-pushdown-if-returning-can-fail.md) | Push an UPDATE down only if nothing can fail after its commit | current |
| [89](089-refuse-snapshots-from-before-truncate.md) | Refuse a snapshot from before a TRUNCATE or a re-created table | current; narrowed by [90](090-check-all-objects-before-ddl.md) |
| [90](090-check-all-objects-before-ddl.md) | Check all objects before multi-object DDL, and let old snapshots read new tables | current, but its last section's two needless errors are gone; see [232](232-validate-a-dropped-index-against-the-rows.md) |
| [94](094-send-prepare-results-at-raft-commit.md) | Send the prepare result when Raft commits the entry, before it is applied | current |
| [120](120-key-summaries-for-write-intents.md) | Compare write intents by a 64-bit key summary first | current |
| [147](147-stagger-recovery-of-wide-commits.md) | Stagger recovery checks and bound the parts in flight for commits on many shards | current; [184](184-one-recovery-coordinator.md) replaces who recovers an attempt |
| [184](184-one-recovery-coordinator.md) | Recover a commit on many shards through one recovery coordinator | current |
| [220](220-read-committed-chooses-rows-at-the-snapshot.md) | READ COMMITTED chooses rows at the snapshot, on every path | current |
| [226](226-block-keys-only-when-nobody-can-know-the-outcome.md) | A healthy shard keeps its write intents only if a lost shard may hold the outcome | current |
| [230](230-check-for-a-deadlock-once-and-ask-the-leader.md) | Check for a deadlock once, early, and ask the leader who waits for whom | current |
| [232](232-validate-a-dropped-index-against-the-rows.md) | Validate a read of a dropped index against the changed rows | current |
| [460](460-keep-advisory-locks-in-etcd.md) | Keep advisory locks in etcd, under a lease that the shards enforce | current |
| [1750](1750-table-locks-on-a-fast-path.md) | Table locks: a fast path in memory, a record in etcd, and the schema lease as the fence | current |
| [1813](1813-a-recheck-keeps-the-row-of-a-semi-join.md) | After a lock wait, a semi-join keeps its row | current |
| [1871](1871-splitting-the-transaction.md) | Splitting table.Txn, and the shard's messages | current |
| [1920](1920-a-waiter-keeps-its-place.md) | A waiter for a row lock keeps its place while it is back at its gateway | current. It fixes the failure at the end of [1871](1871-splitting-the-transaction.md) |
| [2100](2100-a-lock-on-a-table-that-is-being-replaced.md) | Lock under the schema that the statement runs in | current |
| [2300](2300-a-victim-finds-its-deadlock-twice.md) | A victim finds its deadlock twice before it aborts | current. It corrects [230](230-check-for-a-deadlock-once-and-ask-the-leader.md) for [1920](1920-a-waiter-keeps-its-place.md) |
| [2534](2534-a-snapshot-lost-with-the-lease.md) | A statement that lost its snapshot with its node's lease was told not to retry | current |
| [3004](3004-a-snapshot-lost-between-statements.md) | A block that lost its snapshot between two statements was told not to retry | current |
| [4201](4201-advisory-locks-belong-to-a-database.md) | Advisory locks belong to a database | current |
| [4862](4862-waiters-share-one-copy-of-a-queue.md) | Waiters share one copy of a lock's queue, and clients get a ration of etcd | current |
| [4941](4941-bulk-jobs-commit-their-cursors.md) | A bulk job's batch is the whole statement on one page of rows, and commits its cursor | current |
| [6001](6001-bound-the-calls-of-an-advisory-lock.md) | A request for an advisory lock takes a bounded number of calls | current |
| [6005](6005-one-rule-of-who-blocks-whom.md) | One rule says who blocks whom among advisory locks | current |
| [6100](6100-a-bulk-job-keeps-a-footprint.md) | A bulk job keeps a footprint, and has its statement's result or fails | current |
| [6110](6110-a-called-job-begins-with-the-commit.md) | A job that a function asks for begins with the commit | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [520](520-a-commit-confirms-its-row-locks.md) | A commit confirms its row locks | current. It replaces the rule that only the rows under a lock are checked at the commit |
| [521](521-serializable-remembers-a-failed-scan.md) | SERIALIZABLE remembers a scan that failed, and remembers long keys by their beginnings | current |
| [522](522-find-deadlocks-of-any-length.md) | Find deadlocks of any length | current |
| [523](523-lock-only-rows-that-are-returned.md) | FOR UPDATE locks only the rows that it returns, and skips those that its transaction has overwritten | current |
| [524](524-follow-a-row-to-its-new-key.md) | Follow a row to its new primary key | current |
| [525](525-a-taken-unique-value-is-locked-by-its-row.md) | A unique value that is taken is locked by its row | current |
| [552](552-own-rows-through-an-index.md) | A transaction's own rows are the same through any index | current |
| [752](752-trying-to-break-the-fixes-for-locks-and-portals.md) | Trying to break the fixes for locks and portals | current |
| [842](842-an-insert-hides-no-deleted-row.md) | An insert hides no deleted row from its snapshot | current |
| [843](843-lock-only-what-the-outer-query-wants.md) | A subquery locks only what the outer query wants | current |
| [940](940-serializable-remembers-a-missing-parent.md) | SERIALIZABLE remembers a parent that was missing | current |
| [941](941-a-lost-lock-is-not-waited-for.md) | A transaction does not wait for a row lock that it has lost | current |
| [942](942-row-locks-through-a-split.md) | A split keeps every row lock, and a statement's order of locking | current |
| [1051](1051-deadlocks-of-advisory-and-row-locks.md) | Deadlocks that have both advisory locks and row locks are found | current |
| [1090](1090-small-writes-starved-a-large-statement.md) | A statement that is run again keeps its locks | current |
| [1130](1130-a-stalled-gateway-keeps-its-locks.md) | A gateway keeps its row locks until its connection fails | current. A stall of the shard's leader can still cost a lock: see the end |
| [1186](1186-kept-locks-cost-others-no-deadlock.md) | Kept locks cost no other transaction a deadlock | current, but [journal 1290](1290-attempts-on-giving-way-and-deadlock-victims.md) narrows the mark |
| [1255](1255-attempts-on-a-commit-that-gives-up.md) | Attempts on a commit that gives up | current |
| [1360](1360-deadlocks-used-up-the-retries.md) | Lost deadlocks used up a statement's time for retries | current, but since [journal 1391](1391-retries-after-deadlocks-starved.md) a statement keeps its age |
| [1380](1380-a-false-duplicate-after-a-lost-lock.md) | A row was reported as its own duplicate after a lost lock | [journal 1390](1390-a-false-error-after-a-lost-lock.md) completes the fix |
| [1390](1390-a-false-error-after-a-lost-lock.md) | A lost lock gave false errors of every kind that depends on rows | current. It completes [journal 1380](1380-a-false-duplicate-after-a-lost-lock.md) |
| [1391](1391-retries-after-deadlocks-starved.md) | Statements that were run again after deadlocks starved | current |
| [1392](1392-why-a-lost-lock-without-a-rival-still-fails.md) | Why a transaction that has lost a lock can fail without a rival | current. The bug is open (`TestKnownBugFailoversFailATransactionThatHasNoRival`) |
| [1393](1393-false-errors-after-a-lost-lock-on-a-free-key.md) | A lost lock on a free key still gave false errors | current. It completes [journal 1390](1390-a-false-error-after-a-lost-lock.md) |
| [1394](1394-impossible-rows-after-a-lost-lock.md) | A block that had lost a lock read two rows with one unique value | current. It completes [journal 1393](1393-false-errors-after-a-lost-lock-on-a-free-key.md) |
| [1395](1395-breaking-the-check-of-a-blocks-reads.md) | Breaking the check of a block's reads | current. An independent check of [journal 1394](1394-impossible-rows-after-a-lost-lock.md) found two bugs. [Journal 1540](1540-a-block-read-rows-that-a-newer-constraint-forbids.md) has since fixed the second, and [journal 1541](1541-a-block-takes-its-lost-locks-again.md) the first |
| [1541](1541-a-block-takes-its-lost-locks-again.md) | A block takes its lost locks again | current. It fixes the first bug of [journal 1395](1395-breaking-the-check-of-a-blocks-reads.md) |
| [2060](2060-checking-the-quicker-reads-and-commits.md) | An independent check of the quicker reads and commits | current |
| [2500](2500-a-snapshot-under-a-savepoint.md) | No snapshot is imported under a savepoint | current |
| [2504](2504-lateral-values-after-a-wait.md) | LATERAL values are computed again after a wait | current |
| [2571](2571-a-key-that-served-as-a-lock.md) | Two blocks held one new key, and both committed | current. [2701](2701-a-commit-confirms-its-free-keys.md) fixes what it leaves open |
| [2701](2701-a-commit-confirms-its-free-keys.md) | A block kept a key that a rival had meanwhile | current |
| [2704](2704-a-dead-nodes-advisory-locks.md) | A dead node's advisory locks stayed in pg_locks, and its pids were given again | current |
| [2709](2709-nowait-and-a-commit-in-doubt.md) | NOWAIT waits for a commit in doubt | current |
| [2741](2741-an-imported-snapshot-was-collected.md) | An imported snapshot was collected while it was open | current |
| [2742](2742-restarts-ended-a-retained-snapshot.md) | Restarts ended a retained snapshot early | current |
| [2745](2745-a-snapshot-was-retained-too-late.md) | A snapshot was retained too late, and the call said true | current |
| [3020](3020-a-block-looks-in-each-index-that-it-leaves.md) | A rival's trace went with its index | current |
| [3021](3021-nowait-gives-up-on-an-overdue-commit.md) | NOWAIT gives up on an overdue commit | current |
| [3022](3022-a-failover-fails-an-old-insert.md) | A failover fails an insert that is older than the retention | current |
| [3040](3040-a-lateral-union-after-a-wait.md) | A LATERAL UNION ALL kept its old values after a wait | current |
| [3201](3201-a-duplicate-of-a-locked-row.md) | A duplicate of a row that the statement had locked was called a conflict | current |
| [3327](3327-a-setting-stopped-the-recheck.md) | A subquery that read a setting was not checked again as a join | current |
| [3365](3365-skip-locked-passes-an-overdue-commit.md) | A scan with SKIP LOCKED waited for an overdue commit | current |
| [3385](3385-one-cut-link.md) | One cut link fails statements | superseded by [4861](4861-a-detour-around-a-cut-link.md) |
| [4860](4860-leave-a-hung-leader.md) | A gateway leaves a hung leader for its successor | current |
| [4871](4871-a-read-gives-up-as-its-later-lock-would.md) | A read gives up as its later lock would | current |
| [6002](6002-a-crowd-wedged-a-nodes-advisory-locks.md) | A crowd wedged a node's advisory locks | current |
| [6003](6003-shared-tries-failed-each-other.md) | Tries for a shared lock failed each other | current |
| [6004](6004-a-dead-nodes-lock-outlasted-its-lease.md) | A dead node's advisory lock outlasted its lease | current |
| [6006](6006-an-upgrade-was-taken-for-a-deadlock.md) | An upgrade of an advisory lock was taken for a deadlock | current |
| [6007](6007-the-order-of-a-queue-gave-a-deadlock.md) | The order of an advisory queue gave a deadlock | current |
| [6008](6008-a-lost-advisory-lock-fenced-no-write-to-etcd.md) | A lost advisory lock fenced no write to etcd | current |
| [6018](6018-a-check-of-the-fixes-of-locks-and-keys.md) | A check of the fixes of advisory locks, keys and `DISCARD ALL` | current |
| [6101](6101-a-bulk-job-saw-its-own-cascade.md) | A bulk job saw its own cascade | current |
| [6102](6102-a-bulk-job-changed-its-meaning.md) | A bulk job changed its meaning after DDL | current |
| [6103](6103-a-bulk-job-fired-statement-triggers-for-each-batch.md) | A bulk job fired statement triggers for each batch | current |
| [6104](6104-a-bulk-job-read-its-whole-list-for-each-batch.md) | A bulk job read its whole list for each batch | current |
| [6105](6105-a-bulk-jobs-tasks-fought-over-a-counter.md) | A bulk job's tasks fought over a counter | current |
| [6106](6106-the-console-hid-what-a-job-had-changed.md) | The console hid what a bulk job had changed | current |
| [6111](6111-a-refused-statement-ran-its-bulk-job.md) | A refused statement ran its bulk job | current |
| [6112](6112-a-cancelled-statement-left-its-bulk-job-running.md) | A cancelled statement left its bulk job running | current |
| [6122](6122-a-handler-took-the-end-of-a-turn.md) | A trigger's handler took the end of a job's turn for an error | current |
| [6123](6123-a-full-disk-stopped-a-bulk-delete.md) | A full disk stopped a bulk DELETE | current |
| [6124](6124-expired-rows-stayed-for-good.md) | Expired rows stayed for good | current |
| [6125](6125-a-bulk-job-retried-one-row-for-ever.md) | A bulk job retried one row for ever | current |
| [6305](6305-a-blocks-first-statement-took-no-snapshot.md) | A block's first statement took no snapshot | current |
| [6307](6307-a-statement-kept-the-lock-of-a-deleted-row.md) | A statement kept the lock of a row that was deleted | current |
| [6802](6802-a-late-request-confirmed-a-lost-lock.md) | A late copy of a request confirmed a lost lock | current |
| [6950](6950-a-bulk-job-read-through-a-key.md) | A bulk job read its own writes through the check of a key | current |
| [6951](6951-a-bulk-job-lost-a-setting.md) | A bulk job lost a counter that it kept in a setting | current |
| [6952](6952-an-expiry-waited-for-a-nowait.md) | An expiry waited for a lock that its trigger would not wait for | current |
| [6953](6953-a-bulk-jobs-batches-broke-ties-differently.md) | A bulk job's batches could break ties differently | current |
| [6955](6955-a-triggers-child-fails-its-parents-delete.md) | A child that a BEFORE trigger adds fails its parent's delete | current |

## Foreign keys and constraints

| Entry | Title | Status |
|--:|---|---|
| [461](461-enforce-foreign-keys-at-the-parents-shard.md) | Enforce a foreign key at the shard of the parent's key, with a durable mark | superseded in part: since [1790](1790-a-child-locks-its-parents-row.md), a child locks its parent's row, and not the mark |
| [1790](1790-a-child-locks-its-parents-row.md) | A child locks its parent's row, in one of PostgreSQL's four modes | current |
| [1791](1791-a-foreign-key-under-changes-of-type-and-index.md) | A change of type keeps a foreign key's values, and the key remembers its index | current |
| [1882](1882-a-deferred-unique-constraint-is-left-to-the-commit.md) | A deferred unique constraint is left to the commit, and equal NULLs are routed by value | current |
| [4743](4743-gather-waves-before-locking.md) | Gather the waves of a scan before its rows are fetched and locked | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [731](731-a-cascade-at-commit-follows-the-row.md) | Follow a parent to its last write when the commit runs an action | current |
| [732](732-a-node-that-lacks-a-keys-column.md) | Have a node wait before it writes a reference that it cannot see | current |
| [733](733-a-reference-to-a-parent-that-the-statement-deletes.md) | Refuse a reference to a parent that the same statement then deletes | current |
| [840](840-a-replaced-child-marks-its-parent.md) | A child that is deleted and inserted again marks its parent | current |
| [841](841-an-old-orphan-may-change-its-key.md) | An old orphan may change its primary key | current |
| [903](903-a-cascade-through-a-duplicate.md) | A cascade through a duplicate deleted another row's children | current |
| [904](904-a-new-orphan-under-a-key-that-is-not-valid.md) | A new orphan under a deferred key that its transaction had added | current |
| [906](906-a-commit-ran-an-action-in-place-of-a-check.md) | A commit ran an action in place of a deferred check | current |
| [907](907-set-default-is-not-deferred.md) | The check after SET DEFAULT was deferred | current |
| [909](909-a-key-taken-and-given-up-again.md) | A key that a transaction took and gave up again left an orphan, or lost another's children | current |
| [910](910-attempts-on-foreign-keys-and-alter-table.md) | Attempts to break foreign keys and ALTER TABLE | current |
| [1421](1421-a-foreign-keys-scan-goes-on.md) | A foreign key's scan goes on after a restart | current |
| [2062](2062-a-second-look-at-deferred-keys-and-new-plans.md) | A second look at deferred unique constraints, the new plans and inverted indexes | current |
| [2578](2578-a-deferred-key-after-ddl.md) | A deferred foreign key let orphans in after DDL | current |
| [3368](3368-a-late-deferral-left-no-mark.md) | A late SET CONSTRAINTS hid a given-up value | current |
| [6014](6014-a-child-missed-its-parent-across-a-reindex.md) | A child missed its parent across a `REINDEX` | current |
| [6019](6019-a-fill-escaped-a-key-that-was-made-immediate.md) | A fill escaped a foreign key that was made immediate | current |
| [6213](6213-a-replaced-key-ran-no-action.md) | A foreign key that was replaced during a statement ran no action | current |

## Hot rows and skew

| Entry | Title | Status |
|--:|---|---|
| [131](131-spread-frequent-index-values.md) | Spread an index's most frequent values over several shards | current |
| [132](132-back-off-in-long-lock-queues.md) | Back off waiters in a long lock queue, and batch single-shard updates ahead of them | current; extended by [230](230-check-for-a-deadlock-once-and-ask-the-leader.md) and [270](270-release-row-locks-at-the-prepare.md) |
| [178](178-speculative-updates.md) | Commit a hot row's waiting updates as one speculative batch | replaced by [270](270-release-row-locks-at-the-prepare.md) |
| [186](186-skip-dead-speculative-updates.md) | Skip a dead gateway's speculative updates when the lock moves on | replaced by [270](270-release-row-locks-at-the-prepare.md) |
| [270](270-release-row-locks-at-the-prepare.md) | Release row locks at the prepare, with commit dependencies | current; replaces [178](178-speculative-updates.md) and [186](186-skip-dead-speculative-updates.md). [272](272-hand-on-at-the-grant-and-decide-chains-at-the-shard.md) extends it, and has the measurements |
| [271](271-lock-timeout-and-hot-keys.md) | Time a lock wait at the shard's leader, and count waits for the 32 hottest keys | current |
| [272](272-hand-on-at-the-grant-and-decide-chains-at-the-shard.md) | Hand an autocommit update's lock on at the grant, and decide long chains at the row's shard | current; extends [270](270-release-row-locks-at-the-prepare.md) |
| [391](391-confirm-locks-at-the-end-of-a-statement.md) | Under READ COMMITTED, a statement that has met a newer row confirms its locks | current |
| [411](411-shorten-the-run-queue-while-a-lock-has-a-queue.md) | Write a lock holder's messages at once, and keep the run queue short while transactions queue for a lock | current; extends [272](272-hand-on-at-the-grant-and-decide-chains-at-the-shard.md) |
| [1924](1924-a-gateway-lists-its-claims.md) | A gateway lists the rows that its transactions claim with SKIP LOCKED | current |
| [2123](2123-a-queues-workers-chase-its-head.md) | A queue's workers chase its head through deleted rows | current. The attempt failed, and is the commit `e1522a9e`. It follows [1924](1924-a-gateway-lists-its-claims.md) |

## SQL, values and keys

| Entry | Title | Status |
|--:|---|---|
| [16](016-flat-values-and-self-describing-rows.md) | Keep values in a flat struct, and make rows self-describing | current |
| [17](017-order-preserving-keys.md) | Encode keys so that bytes sort as values do, and equal values have equal bytes | current |
| [18](018-expressions.md) | Represent an expression as one tree, for the planner, the catalog and the shards | current; [222](222-indexes-use-only-reproducible-expressions.md) closes the problem that it left open |
| [19](019-check-expressions-against-postgresql.md) | Check expressions against PostgreSQL, with recorded answers and a generator | current |
| [20](020-cache-generic-plans.md) | Cache generic plans, keyed by the statement without its literals | current, but since [86](086-bound-large-commits-and-statements.md) statement trees count against the memory budget |
| [21](021-choose-indexes-from-value-sets.md) | Choose indexes from sets of values, with no statistics | current, but the planner now has statistics; see [301](301-statistics-are-a-sample-on-each-node.md) |
| [22](022-pull-retry-and-spill.md) | Pull rows through operators, retry only unseen statements, and spill sorts | current; [221](221-a-rollback-fails-if-ddl-has-committed.md) adds what a rollback reports after DDL |
| [36](036-row-and-index-entry-layout.md) | Store whole rows, end index keys with the primary key, and route by key hash | current |
| [38](038-merge-scans-over-hashed-shards.md) | Merge scans over hashed shards, and fetch for all streams in one round | current |
| [221](221-a-rollback-fails-if-ddl-has-committed.md) | A rollback fails if DDL has committed part of the transaction | current, for jobs; other DDL is transactional since [450](450-commit-ddl-at-a-gate.md) |
| [300](300-logical-tree-and-joins.md) | Plan from a logical tree, and look rows up by pushing a batch of keys down as a condition | current |
| [301](301-statistics-are-a-sample-on-each-node.md) | Statistics are a sample of rows in each node's memory, and a plan that overruns is replaced | current, but [430](430-look-at-a-batch-before-probing.md) catches most of the first runs that doubled, and bounds a sample in bytes |
| [302](302-estimate-reindex-and-counts-of-reads.md) | Size an index by writing a made-up run of it; REINDEX is a build that becomes a drop; each node keeps its own counts of reads | current |
| [430](430-look-at-a-batch-before-probing.md) | A lookup join prices each batch by its actual keys, and turns to a plan that was made for the commonest key | current |
| [431](431-route-by-range.md) | Route by range with a pure function of the key, and keep one record of the buckets in use | current |
| [470](470-store-jsonb-as-normalized-text.md) | Store jsonb as its normalized text | current |
| [1810](1810-types-from-the-schema-a-statement-runs-under.md) | A statement takes its types from the schema that it runs under | current |
| [1842](1842-unicode-by-our-own-tables-and-automaton.md) | Follow Unicode by our own tables, and our own automaton | current |
| [1880](1880-work-on-one-run-of-ties-at-a-time.md) | Work on one run of ties at a time, and read an OR arm by arm | current |
| [2021](2021-ask-the-planner-which-index-to-build.md) | Ask the planner which index to build | current |
| [2040](2040-inverted-entries-live-with-their-rows.md) | Inverted entries live with their rows, and a search is a scan that skips | current |
| [2041](2041-text-search-gives-postgresqls-lexemes.md) | Text search gives PostgreSQL's lexemes | current |
| [2042](2042-a-pattern-carries-its-collation.md) | A pattern carries its collation | current |
| [4400](4400-dates-follow-postgresqls-rules.md) | Dates follow PostgreSQL's rules, and no grammar of our own | current |
| [4401](4401-a-comparisons-cast-does-not-fail.md) | The cast of a comparison's operand does not fail | current |
| [4742](4742-skip-an-offset-without-its-rows.md) | Skip an OFFSET without its rows | current |
| [4980](4980-what-job-queues-and-debezium-need.md) | What job queues and Debezium need | current |
| [4982](4982-grouping-sets-are-one-grouping.md) | Grouping sets are one grouping | current |
| [4984](4984-a-check-before-an-import.md) | A check before an import | current |
| [4985](4985-headlines-templates-and-rows-from-json.md) | Headlines, templates, and rows from JSON | current |
| [4986](4986-one-rule-for-marks-and-advice.md) | One rule for the marks and the advice | current |
| [5000](5000-encodings-day-first-dates-and-first-ranks.md) | Other encodings, day-first dates, and the first ranks | current |
| [6714](6714-a-with-that-deletes-and-inserts.md) | Why a `WITH` that deletes and inserts can end otherwise than in PostgreSQL | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [581](581-share-a-plan-only-if-literals-do-not-matter.md) | Share a plan only where a parameter means what its literal does | current |
| [582](582-compute-a-volatile-key-once.md) | Compute a volatile key once, and other volatile columns after the sort | current |
| [583](583-now-is-the-time-of-the-transaction.md) | Read the words now and today at the time of the transaction | current |
| [584](584-refuse-what-would-mean-something-else.md) | Give PostgreSQL's value, or refuse | current |
| [585](585-translate-regular-expressions.md) | Translate regular expressions, and do not pass them on | current |
| [586](586-null-in-a-key-routed-by-range.md) | Route a search for a NULL primary key like any other key | current |
| [762](762-attempts-to-break-fixes-of-sql-backups-and-builds.md) | Attempts to break the fixes of SQL, backups, limits and builds | current |
| [781](781-json-paths-through-equal-keys.md) | A JSON path tries each of an object's equal keys | current |
| [782](782-volatile-aggregates-are-not-merged.md) | Equal aggregates with a volatile argument are computed apart | current |
| [791](791-wait-for-a-sample-that-was-pausing.md) | Planning waits for a sample that was pausing | current |
| [844](844-divide-a-match-as-postgresql-does.md) | Divide a match among its groups as PostgreSQL does | current |
| [846](846-three-small-differences.md) | Sort keys, schemas in column names, and the time zone of a portal | current |
| [847](847-listed-differences-and-older-fixes.md) | The listed differences, and attempts on older fixes | current |
| [920](920-a-join-reads-a-subquery-with-ties-once.md) | A join reads a subquery with ties only once | current |
| [921](921-six-small-differences-in-queries.md) | Six small differences from PostgreSQL in queries | current |
| [922](922-a-key-may-repeat-a-subquery.md) | A key may repeat a subquery of the select list | current |
| [923](923-attempts-on-the-planner.md) | Attempts on the planner and the executor | current |
| [990](990-the-row-id-tells-a-whole-row.md) | The row id tells whether an outer join has found a row | current |
| [1244](1244-substring-took-a-pattern-for-a-position.md) | `substring` took a pattern for a position | current |
| [1331](1331-the-scale-of-a-logarithm.md) | A logarithm had one digit fewer than in PostgreSQL | current |
| [1332](1332-the-last-bit-of-an-intervals-epoch.md) | The last bit of an interval's epoch | superseded by [1430](1430-date-part-rounds-as-postgresql-does.md), which fixes it |
| [1333](1333-a-cost-of-two-digits.md) | A function's cost of two digits was read as its first | current |
| [1435](1435-substring-similar.md) | `substring` takes a `SIMILAR` pattern | current |
| [1623](1623-a-condition-inside-except.md) | A condition was pushed into EXCEPT and INTERSECT | current |
| [1652](1652-like-copies-comments.md) | `LIKE ... INCLUDING COMMENTS` copied no comments | current |
| [2501](2501-conditions-guard-each-other.md) | A condition does not fail on a row that another rejects | current |
| [2502](2502-case-guards-a-subquery.md) | CASE guards a subquery | current |
| [2503](2503-an-error-that-was-put-off-was-lost.md) | A subquery's error that was put off could be lost | current |
| [2508](2508-functions-that-differed.md) | Functions that differed from PostgreSQL in plain use | current |
| [2509](2509-small-differences-in-queries.md) | Small differences from PostgreSQL in queries | current |
| [2801](2801-two-more-things-that-drivers-send.md) | A parameter beside a `cidr`, and the list of prepared statements | current |
| [2854](2854-more-small-differences.md) | More small differences from PostgreSQL | current |
| [3042](3042-a-setting-was-no-guard.md) | A condition on current_setting was no guard | current |
| [3043](3043-a-far-date-as-a-bound.md) | A far date failed as the bound of a scan | superseded by [4401](4401-a-comparisons-cast-does-not-fail.md) |
| [3082](3082-a-subquery-in-coalesce-lost-its-index.md) | A subquery in coalesce lost its index | current |
| [3323](3323-one-time-for-a-whole-statement.md) | Parts of a statement had times of their own | current |
| [3331](3331-a-moved-column-cost-a-join-its-key.md) | A moved column cost a join its key | current |
| [3503](3503-small-differences-that-are-left.md) | Small differences that are left | current |
| [3602](3602-a-field-could-not-be-grouped-by.md) | A field of a function's row could not be grouped by | current |
| [3643](3643-a-day-of-the-year-after-a-time.md) | A day of the year was read after a time | superseded by [4400](4400-dates-follow-postgresqls-rules.md) |
| [3663](3663-two-more-corners-of-trigrams.md) | Two more corners of trigrams | current |
| [3672](3672-three-needless-or-misleading-errors.md) | Three needless or misleading errors | superseded in part by [4350](4350-ddl-compares-what-a-text-means.md) and [4351](4351-a-row-has-the-type-of-its-fields-table.md). The backup's message is still open |
| [6706](6706-a-rows-literal-exchanged-day-and-month.md) | A row's literal exchanged day and month | current |
| [6708](6708-listed-differences-gave-other-values.md) | Differences that the manual listed gave other values | current |
| [6711](6711-an-upsert-ignored-its-argument.md) | An upsert's argument could not name a partial index | current |
| [6712](6712-a-whole-row-lost-a-field-to-rollup.md) | A whole row lost a field to `ROLLUP` | current |

## Views, sequences and catalogs

| Entry | Title | Status |
|--:|---|---|
| [440](440-catalogs-from-a-snapshot.md) | Compute the system catalogs from a snapshot for each user, keep it until the next garbage collection, and look rows up by key | current |
| [441](441-a-regclass-carries-its-name.md) | A regclass carries its name in its value, and a vector is an array with a modifier | current |
| [462](462-a-materialized-view-is-a-table.md) | A materialized view is a table, and REFRESH truncates it | current |
| [471](471-an-enum-value-carries-its-rank-and-label.md) | Store an enum's value as a rank and its first label, so that adding one takes a single version | current |
| [472](472-setval-publishes-a-version.md) | setval ends other nodes' blocks by publishing a version of the catalog | superseded in part: since [1811](1811-one-node-serves-a-sequence.md), nodes have blocks of their own only under `CACHE` |
| [473](473-a-view-is-its-text-and-its-bindings.md) | Store a view as its text, with what each name in it meant | current |
| [1811](1811-one-node-serves-a-sequence.md) | One node serves a sequence | current |
| [2220](2220-schemas-and-databases-are-records.md) | Schemas and databases are records of the catalog | current |
| [4251](4251-sequences-have-privileges.md) | Sequences have privileges, and are found only on the path | current |
| [4350](4350-ddl-compares-what-a-text-means.md) | DDL compares what a stored text means before and after | current |
| [6700](6700-a-name-carries-its-database.md) | Whatever names an object or a statement carries its database | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [587](587-check-the-text-of-a-view.md) | Check that a view's stored text means what was written | current |
| [701](701-no-draw-from-a-reversed-sequence.md) | Refuse to draw from a sequence that an open transaction has reversed | current |
| [713](713-catalogs-during-a-large-install.md) | Read the catalogs during a large install | current |
| [735](735-a-view-with-a-cast-to-boolean.md) | Accept a view with `'t'::boolean` again | current |
| [737](737-a-whole-row-in-a-view.md) | A whole row in a view has its table's present columns | current |
| [821](821-a-view-keeps-what-its-literals-name.md) | A view keeps the relations that its literals name | current |
| [1240](1240-a-view-keeps-an-index-that-it-names.md) | A view keeps an index that it names | current |
| [1460](1460-a-label-with-escapes-in-a-view.md) | `RENAME VALUE` finds a label in a view however it is spelled | superseded by [4350](4350-ddl-compares-what-a-text-means.md) |
| [1461](1461-an-empty-label.md) | `ALTER TYPE` can refer to the empty label | current |
| [1465](1465-a-label-in-an-older-view.md) | `RENAME VALUE` finds a label in an older view that does not list its enum | superseded by [4350](4350-ddl-compares-what-a-text-means.md) |
| [1466](1466-a-view-that-needs-no-key.md) | A view that reads only grouped columns does not depend on a key | superseded in part by [1501](1501-the-binder-finds-a-views-keys.md). Of the open case at the end, collations have since been [fixed](2042-a-pattern-carries-its-collation.md) |
| [1467](1467-a-star-over-a-join-with-aliases.md) | A star over a join with column aliases is printed | current |
| [1468](1468-a-name-in-a-regtype.md) | A view does not follow a name in a `regtype` or an array of `regclass` | superseded by [1500](1500-a-view-follows-a-regtype.md) |
| [1500](1500-a-view-follows-a-regtype.md) | A view follows a name in a `regtype` or an array of `regclass` | current |
| [1501](1501-the-binder-finds-a-views-keys.md) | The binder says on which keys a view relies | current |
| [1502](1502-a-string-taken-for-a-name.md) | A view's string was taken for a name in the view under it | current |
| [1503](1503-an-index-that-an-older-view-names.md) | `DROP INDEX` missed a name without a cast in an older view | current |
| [1545](1545-a-view-can-name-a-missing-relation.md) | A view can name a missing relation | current. [2122](2122-known-bugs-by-kind.md) fixes it |
| [1572](1572-a-view-named-an-index-that-was-being-dropped.md) | A view could name an index that was being dropped | current |
| [1651](1651-a-drop-with-one-name-twice.md) | A `DROP` that named a view or a sequence twice failed | current |
| [2785](2785-an-old-view-followed-the-readers-path.md) | An old view followed its reader's path | current |
| [2787](2787-a-running-statement-missed-a-setval.md) | A running statement missed a setval | current |
| [2850](2850-a-draw-beside-a-restart.md) | A draw beside a restart was given again | current |
| [3005](3005-lent-values-are-repaid.md) | A setval waited for values that nobody held any longer | current |
| [3041](3041-a-views-column-failed-on-a-skipped-row.md) | A view's column failed on a row that its reader skips | current |
| [3044](3044-an-old-views-name-without-a-cast.md) | An old view's name without a cast followed the reader's path | current |
| [3324](3324-costly-columns-move-too.md) | A view's column with a subquery or a user's function failed on a skipped row | current |
| [3403](3403-a-columns-collation-was-not-listed.md) | The information schema lacked a column's collation | current |
| [3501](3501-a-new-column-broke-a-view-with-a-row-argument.md) | A new column broke a view with a row argument | current |
| [3509](3509-what-a-check-of-the-last-mends-found.md) | What a check of 3551, 3660, 3670 and 3671 found | current. Open |
| [3600](3600-a-new-column-broke-a-subquerys-row.md) | A new column broke a view that passes a subquery's row | superseded by [4351](4351-a-row-has-the-type-of-its-fields-table.md) |
| [3671](3671-a-dropped-column-shifted-a-views-row.md) | A dropped column shifted a view's row | superseded by [4350](4350-ddl-compares-what-a-text-means.md) |
| [6701](6701-pasted-advice-dropped-a-namesake.md) | Pasted advice dropped another database's index | current |
| [6702](6702-statistics-mixed-databases.md) | Statistics and locks named the wrong database | current |
| [6703](6703-a-new-index-counted-as-unused.md) | An index that came with its table had no grace | current |
| [6704](6704-one-tables-statistics-sampled-all.md) | One table's statistics sampled every table | current |
| [6713](6713-a-primary-key-forgot-its-include.md) | A primary key forgot its `INCLUDE`, and `template1` both existed and did not | current |

## Functions and triggers

| Entry | Title | Status |
|--:|---|---|
| [2240](2240-run-functions-at-the-gateway.md) | Run functions at the gateway, as statements that interrupt their caller | current |
| [2241](2241-an-index-keeps-a-copy-of-its-function.md) | An index keeps a copy of its function | current |
| [2242](2242-add-a-trigger-and-then-wait-for-earlier-writers.md) | Add a trigger, and then wait for the earlier writers | superseded by [2270](2270-a-commit-that-missed-a-trigger-fails.md) |
| [2270](2270-a-commit-that-missed-a-trigger-fails.md) | A commit that has missed a trigger fails | current |
| [2340](2340-pin-stored-calls-to-their-routines.md) | Pin stored calls to their routines | current |
| [4200](4200-work-in-the-order-of-postgresql.md) | A statement that can reach a routine works in PostgreSQL's order | current |
| [4300](4300-one-table-of-postgresqls-names.md) | One table of PostgreSQL's names | current |
| [4301](4301-a-database-has-the-extensions-made-in-it.md) | A database has the extensions that were made in it | current |
| [4351](4351-a-row-has-the-type-of-its-fields-table.md) | A row has the type of the table that its fields come from | current |
| [4741](4741-a-function-that-only-computes.md) | A volatile function that only computes keeps a write's batches | current |
| [6707](6707-after-triggers-fire-among-the-actions.md) | AFTER triggers fire among the foreign keys' actions | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [2505](2505-a-call-mixed-two-schemas.md) | A call does not mix the two sides of a migration | current |
| [2506](2506-a-routine-runs-in-its-database.md) | A routine runs in its own database | current |
| [2507](2507-literals-in-stored-expressions.md) | Literals in WHEN, RETURN and defaults keep their meaning | current |
| [2579](2579-a-trigger-deleted-an-unchecked-duplicate.md) | A trigger deleted a duplicate before it was checked | current |
| [2605](2605-an-indexed-function-was-bound-again.md) | A function's copy keeps the functions that it calls | current |
| [2800](2800-an-overload-raced-an-index.md) | An overload and an index that it would change both committed | current |
| [2802](2802-a-handler-swallowed-a-retry.md) | A handler swallowed the error that asks for a retry | current |
| [2811](2811-routines-ran-with-other-rights.md) | Routines ran with other rights than in PostgreSQL | current |
| [3070](3070-a-stable-call-saw-its-expressions-writes.md) | A STABLE call saw the writes of its own expression | current |
| [3071](3071-variables-lost-their-collation.md) | Variables lost COLLATE "C" | current |
| [3072](3072-tg-argv-began-at-1.md) | TG_ARGV began at 1 after an operation | current |
| [3073](3073-a-stored-row-went-by-position.md) | A stored ROW went by position after its table had changed | superseded by [4350](4350-ddl-compares-what-a-text-means.md) |
| [3074](3074-a-refresh-showed-its-view-empty.md) | A function found a materialized view empty during its REFRESH | current |
| [3075](3075-an-unneeded-subquery-ran-a-function.md) | An unneeded subquery ran a writing function | current |
| [3076](3076-an-overload-of-an-aggregate.md) | An overload of an aggregate was passed over | current |
| [3077](3077-a-trigger-hid-a-duplicate.md) | A trigger hid a duplicate | current |
| [3078](3078-a-dropped-constraint-judged-its-caller.md) | A constraint that a function had dropped judged its caller | current |
| [3079](3079-functions-in-arguments-of-execute.md) | A function in an argument of EXECUTE got 42883 | current |
| [3081](3081-a-return-body-took-a-collation.md) | A RETURN body took its argument's collation | current |
| [3083](3083-an-overload-of-generate-series.md) | An overload of generate_series got XX000 | current |
| [3084](3084-right-uses-of-tg-argv-were-refused.md) | Right uses of TG_ARGV were refused | current |
| [3121](3121-a-routines-statement-time.md) | Each statement of a routine had its own statement_timestamp | current |
| [3122](3122-a-default-kept-an-old-argument.md) | A column's default kept a function's old default argument | current |
| [3320](3320-namesakes-of-built-in-functions.md) | A user's function was taken for a built-in one of its name | current |
| [3321](3321-a-respelled-default-was-refused.md) | A parameter's default that was only respelled was refused | current |
| [3322](3322-an-unneeded-subquery-drew-a-value.md) | An unneeded subquery drew from a sequence | current |
| [3326](3326-a-check-kept-an-old-argument.md) | A check kept a function's old default argument | current |
| [3328](3328-a-triggers-condition-saw-its-own-statement.md) | A trigger's condition saw what its statement had written | current |
| [3329](3329-a-handler-swallowed-a-migration.md) | A trigger's statement did not fit the schema after a migration | current |
| [3330](3330-a-handler-swallowed-an-outage.md) | A handler caught an outage | current |
| [3332](3332-a-handler-ended-an-error-of-an-outdated-row.md) | A handler ended the error of an outdated row | current |
| [3333](3333-a-replaced-routing-trigger-lost-rows.md) | A replaced trigger that routes rows lost them | current |
| [3334](3334-a-function-took-another-tables-row.md) | A function took another table's row | superseded by [4351](4351-a-row-has-the-type-of-its-fields-table.md) |
| [3335](3335-others-cannot-tell-bad-input-from-a-limit.md) | OTHERS cannot tell all bad input from our limits | current |
| [3400](3400-others-caught-our-limits.md) | A handler for OTHERS caught our own limits | current |
| [3401](3401-a-handler-ended-an-error-of-outdated-code.md) | A handler ended an error of outdated code | current |
| [3404](3404-corners-that-are-left.md) | Two corners still differ from PostgreSQL | superseded by [4401](4401-a-comparisons-cast-does-not-fail.md) |
| [3405](3405-a-timeout-let-a-caught-error-escape.md) | A timeout let a caught error escape | current |
| [3406](3406-arguments-of-execute-saw-each-other.md) | An argument of EXECUTE saw another's write | current |
| [3502](3502-an-outer-join-skipped-a-users-to-json.md) | An outer join skipped a user's to_json | current |
| [3530](3530-others-caught-an-upgrades-refusal.md) | OTHERS caught the refusal of an upgrade or an invalid index | current |
| [3531](3531-others-missed-bad-input.md) | OTHERS missed plain bad input | current |
| [3532](3532-a-condition-saw-its-own-action.md) | A trigger's condition saw its foreign key's action | superseded by [4200](4200-work-in-the-order-of-postgresql.md) |
| [3534](3534-for-update-returned-a-rewritten-row.md) | FOR UPDATE returned a row that its own list had written | superseded by [4200](4200-work-in-the-order-of-postgresql.md) |
| [3535](3535-others-caught-a-missing-overload.md) | OTHERS caught a missing overload | superseded by [4300](4300-one-table-of-postgresqls-names.md) |
| [3580](3580-an-extension-hid-a-users-function.md) | An extension's function hid a user's | superseded by [4301](4301-a-database-has-the-extensions-made-in-it.md) |
| [3640](3640-others-missed-a-users-table.md) | OTHERS missed a user's missing table | current |
| [3641](3641-others-caught-a-large-pattern-and-a-namesake.md) | OTHERS caught a large pattern, and a missing form with a namesake | superseded by [4300](4300-one-table-of-postgresqls-names.md) |
| [3642](3642-a-loop-skips-a-row-that-it-has-written.md) | A loop skips a row that it has written | superseded by [4200](4200-work-in-the-order-of-postgresql.md) |
| [3661](3661-a-later-twin-takes-over-stored-calls.md) | A later twin takes over stored calls | superseded by [4301](4301-a-database-has-the-extensions-made-in-it.md) |
| [3670](3670-a-return-body-read-another-column.md) | A RETURN body read another column | superseded by [4350](4350-ddl-compares-what-a-text-means.md) |
| [4540](4540-a-check-of-order-rows-and-dates.md) | An independent check of the order of work, row types and dates | current |
| [4600](4600-others-still-hid-some-names.md) | A check of the rules for blocks, names and extensions | current |
| [6000](6000-a-newer-postgresql-refuses-more.md) | A newer PostgreSQL refuses more changes, and a test took that for an answer | current |
| [6705](6705-a-row-could-not-be-told-from-null.md) | `OLD IS DISTINCT FROM NULL` was a syntax error | current |
| [6715](6715-a-dump-could-mean-another-object.md) | A dump could mean another sequence or function | current |

## Sessions, the wire protocol and COPY

| Entry | Title | Status |
|--:|---|---|
| [24](024-one-goroutine-per-connection.md) | Serve each client connection with one goroutine | current, but since [86](086-bound-large-commits-and-statements.md) large messages count against the memory budget |
| [2221](2221-notifications-pass-through-etcd.md) | Notifications pass through etcd | current |
| [2331](2331-listen-waits-for-committed-ddl.md) | LISTEN waits for committed DDL | current |
| [2333](2333-copy-reads-files-as-they-are-saved.md) | COPY reads files as they are saved | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [550](550-a-portal-reads-as-of-its-bind.md) | A portal reads as of its Bind | current |
| [551](551-a-batched-copy-commits-only-itself.md) | A batched COPY commits only itself | current |
| [554](554-a-suspended-portal-keeps-its-snapshot-and-needs-a-lease.md) | A suspended portal keeps its snapshot, and needs a lease | current |
| [734](734-a-last-csv-value-like-the-end-marker.md) | Keep a last CSV value that looks like the end marker | current |
| [1052](1052-one-timeout-for-a-statement.md) | A timeout covers all of a statement, and its commit | current |
| [1241](1241-a-portal-in-a-failed-block.md) | A portal in a failed block reports the failure | current |
| [1412](1412-count-waits-before-a-statement.md) | `statement_timeout` did not count the waits before a statement | current |
| [1434](1434-fetch-from-a-bound-portal.md) | `FETCH` finds a portal that Bind has made | current |
| [1451](1451-a-stale-lock-timeout.md) | `FETCH` and `COMMIT` went by an earlier `lock_timeout` | current |
| [1452](1452-a-volatile-default-emptied-a-cursor.md) | A volatile default emptied a cursor `FOR UPDATE` | current |
| [1700](1700-a-sleep-outlasted-its-timeout.md) | A sleep outlasted its timeout | current |
| [2490](2490-nothing-fails-after-a-commit.md) | Nothing that can fail follows a statement's commit | current |
| [2491](2491-a-failed-cursor-stays-failed.md) | A cursor that has failed stays failed | current |
| [2492](2492-a-sync-during-copy.md) | A Sync during COPY does not end the transaction | current |
| [2493](2493-no-retry-after-a-lasting-effect.md) | A statement is not run again after a lasting effect | current |
| [2494](2494-rows-without-columns.md) | A write in a query without columns lost its rows | current |
| [2495](2495-an-open-pipeline.md) | The last statement of an open pipeline runs | current |
| [2496](2496-cancel-requests-were-dropped.md) | Cancel requests through another node were dropped | current |
| [2497](2497-the-count-of-an-ended-copy.md) | A batched COPY whose session is ended gives its count | current |
| [2498](2498-copy-beside-a-widening.md) | A COPY goes on when its columns are widened | current |
| [2499](2499-long-names-in-messages.md) | Names in messages are cut as those in SQL are | current |
| [2601](2601-a-removed-node-lost-its-temporary-tables.md) | A session ends if its temporary tables have been taken | current |
| [2602](2602-a-session-followed-its-databases-name.md) | A session ends if another database takes the name of its own | current |
| [2609](2609-listening-again-lost-a-notification.md) | UNLISTEN and LISTEN in one block lost a notification | current |
| [2781](2781-copy-long-arrays-in-pieces.md) | COPY takes long arrays in pieces | current |
| [2789](2789-a-batched-copy-missed-a-rewrite.md) | A batched COPY missed a rewrite | superseded in part: [4152](4152-a-copy-ends-at-an-unexplained-primary-index.md) replaces its test for a conversion |
| [3200](3200-a-cut-name-kept-its-whole.md) | A prepared statement kept all of a name that had been cut | current |
| [3402](3402-a-batched-copy-met-a-new-column.md) | A batched COPY ended at a new column | current |
| [3533](3533-a-new-column-ended-a-first-batch.md) | A new column ended the first batch of a COPY | current |
| [3601](3601-a-prepared-copy-failed-after-ddl.md) | A prepared COPY TO failed after DDL | current |
| [3650](3650-a-retried-copy-skipped-a-conversion.md) | A COPY that ran again skipped a conversion | superseded in part: [4152](4152-a-copy-ends-at-an-unexplained-primary-index.md) replaces its test for a conversion |
| [6010](6010-a-failed-discard-all-leaked-a-session.md) | A failed `DISCARD ALL` gave a session to the next client | current |
| [6016](6016-a-bound-write-followed-a-later-search-path.md) | A bound write followed a later `search_path` | current |
| [6306](6306-notifications-came-out-of-order.md) | Notifications came in another order than their commits | current |
| [6709](6709-a-listener-missed-a-notification.md) | A listener in another encoding missed a notification | current |
| [6710](6710-a-write-in-another-encoding-was-not-retried.md) | A lone write in another encoding was not run again | current |

## The change feed

| Entry | Title | Status |
|--:|---|---|
| [2200](2200-the-catalog-keeps-its-history.md) | The catalog keeps its history as long as the rows | current |
| [2201](2201-a-feed-is-a-timestamp.md) | A feed is a timestamp, and the change log only makes it cheap | superseded in part by [4100](4100-the-feed-sends-writes.md) and [4101](4101-positions-and-ids-in-the-feed-rise.md) |
| [4100](4100-the-feed-sends-writes.md) | The feed sends writes, and not just outcomes | current |
| [4101](4101-positions-and-ids-in-the-feed-rise.md) | Positions and ids in the feed rise | current; [6303](6303-commits-lie-on-a-grid-and-leave-room.md) changes the positions of changes |
| [6303](6303-commits-lie-on-a-grid-and-leave-room.md) | Commits lie on a grid, and leave room for their changes | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [2272](2272-breaking-the-feed-undo-and-increments.md) | Breaking the feed, undo and increments | current |
| [2330](2330-only-a-copy-gets-an-alterations-rows.md) | Only a copy gets an alteration's rows | current |
| [2603](2603-the-feed-lost-the-writes-of-a-name-swap.md) | The feed has the writes to a table that takes another's name | superseded in part by [4100](4100-the-feed-sends-writes.md) |
| [2604](2604-the-feed-truncated-an-unknown-schema.md) | The feed truncated a table in a schema called ??? | current |
| [2606](2606-a-table-that-was-logged-for-a-while.md) | A late consumer missed a table that was logged only for a while | current |
| [2607](2607-the-defaults-of-a-rewrite-were-not-sent.md) | The feed did not send the defaults that a rewrite gave | current |
| [2608](2608-a-failed-block-dropped-a-publication.md) | A failed block dropped a publication | current |
| [2782](2782-a-listed-table-stays-logged.md) | A table that a publication lists stays logged | current |
| [2783](2783-order-updates-that-hand-on-a-value.md) | Order the updates that hand on a unique value | current |
| [2784](2784-the-feed-waited-for-a-pause-in-ddl.md) | The feed waited for a pause in DDL | current |
| [3000](3000-the-unique-keys-of-a-commits-time.md) | The feed did not know the unique keys of a commit's time | current |
| [3001](3001-a-circle-stopped-the-feed.md) | A circle of unique values stopped the feed | superseded in part by [4100](4100-the-feed-sends-writes.md) |
| [3216](3216-the-feed-lacked-writes-before-a-truncate.md) | The feed lacked a transaction's writes before its TRUNCATE | superseded by [4100](4100-the-feed-sends-writes.md) |
| [3340](3340-writes-between-an-alter-and-a-truncate.md) | The feed lacked writes between an ALTER TABLE and a TRUNCATE | superseded by [4100](4100-the-feed-sends-writes.md) |
| [3341](3341-a-past-reader-saw-a-commit-before-its-record.md) | A reader of past definitions saw a commit before its record | current |
| [3351](3351-the-feed-lost-a-value-before-a-drop-column.md) | The feed lost a value that was written before a DROP COLUMN | superseded by [4100](4100-the-feed-sends-writes.md) |
| [3353](3353-a-past-reader-saw-moved-rows-twice.md) | A reader of past definitions saw moved rows twice | current |
| [3511](3511-an-old-row-lacked-a-dropped-column.md) | A subscriber skipped an update whose old row lacked a dropped column | current |
| [3512](3512-a-rewrite-sends-no-dropped-column.md) | A rewrite sends no column that its block has dropped | superseded by [4100](4100-the-feed-sends-writes.md) |
| [4500](4500-a-check-of-the-feed-and-of-panics.md) | An independent check of transcripts, panics and advisory locks | current |
| [5040](5040-no-row-moves-between-the-parts-of-a-feed.md) | No row moves between the parts of a feed | current |
| [6304](6304-debezium-skipped-changes.md) | Debezium skipped changes after a restart | current |
| [6603](6603-a-fill-arrived-apart.md) | A fill reached the feed late, under a later definition, or without its truncation | current |
| [6610](6610-a-truncation-arrived-after-its-transaction.md) | A truncation arrived after the rest of its transaction | current |
| [6611](6611-a-write-had-a-later-schema-or-label.md) | A write arrived under its schema's later name, or with a later label | current |
| [6612](6612-a-recurring-row-stopped-a-subscriber.md) | A row that recurred within a statement stopped a subscriber | current |
| [6613](6613-a-first-copy-missed-a-new-column.md) | A first copy missed a new column's values | current |
| [6614](6614-a-subscription-left-out-a-table.md) | A subscription silently left out a table | current |
| [6615](6615-a-cancelled-publication-had-changed.md) | A cancelled change of a publication had taken effect | current |
| [6616](6616-a-slot-outlived-its-database.md) | A slot outlived its database | current |
| [6617](6617-a-copy-of-the-past-stopped-a-subscriber.md) | `copy_as_of` stopped a subscriber of all tables | current |
| [6620](6620-a-unique-value-passes-between-parts.md) | A unique value that passes between the parts of a feed can stop a subscriber | current |

## Backups, restores and undo

| Entry | Title | Status |
|--:|---|---|
| [334](334-logical-backups.md) | Back up with COPY at one retained snapshot, and restore in recorded batches | current |
| [2202](2202-increments-and-imports-replay-a-feed.md) | Increments and imports replay a feed | current |
| [2332](2332-which-changes-end-an-increment.md) | Which changes end an increment | current |
| [4250](4250-a-restore-has-the-definitions-of-its-moment.md) | A restore has the definitions and the counters of its moment | current |
| [4983](4983-a-chain-outlives-its-oldest-files.md) | A chain outlives its oldest files | current |
| [5001](5001-one-table-is-restored-in-a-schema-of-its-own.md) | One table is restored in a schema of its own | current |
| [5002](5002-a-design-for-increments-across-ddl.md) | A design for increments across DDL | current |
| [6500](6500-go-on-only-when-the-earlier-try-cannot-act.md) | Go on only when the earlier try can no longer act | current |
| [6510](6510-a-copy-must-read-back-like-its-source.md) | A tool succeeds only when its copy reads back like the source | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [702](702-restore-defaults-that-draw-from-identities.md) | Restore a default that draws from an identity after the tables | current |
| [703](703-a-renamed-label-fails-a-backup.md) | A renamed label fails the backup that is running | current |
| [704](704-an-altered-table-ends-a-backup-at-once.md) | An altered table ends a backup at once | current |
| [736](736-restore-a-check-that-depends-on-the-session.md) | Restore a check that is not immutable after the rows | current |
| [761](761-a-change-that-is-undone-fails-a-backup.md) | A change that is undone during a COPY still fails the backup | current |
| [824](824-a-dump-beside-a-migration.md) | A dump beside a migration is right, or fails | current |
| [960](960-a-backup-beside-a-node-that-is-behind.md) | A backup's definitions fit its rows while a node is a version behind | current |
| [961](961-a-restore-waits-for-its-own-jobs.md) | A restore waits for the jobs of its earlier tries | current |
| [962](962-a-restore-took-other-objects-for-its-own.md) | A restore took other objects for its own | current |
| [963](963-three-definitions-that-came-back-otherwise.md) | Three definitions that came back otherwise | current |
| [967](967-a-restore-locked-itself-out.md) | A restore locked itself out | current |
| [968](968-a-backup-stays-in-its-directory.md) | A backup stays in its directory | current |
| [991](991-a-parallel-dump-notices-new-labels.md) | A parallel dump notices new names and labels | current |
| [1230](1230-restore-rows-that-met-former-values.md) | Restore rows that met only a pattern's former values | current. The case that it left open is fixed in [1433](1433-a-restore-sets-a-check-aside.md) |
| [1381](1381-a-restore-left-out-a-refresh.md) | A restore's list of statements to run lacked a `REFRESH` | current |
| [1432](1432-a-view-does-not-fail-a-backup.md) | A view that cannot be printed does not fail a backup | current. A neighbouring case is open: see the end |
| [1433](1433-a-restore-sets-a-check-aside.md) | A restore sets aside a check that the rows no longer meet | current |
| [1462](1462-a-grouped-view-over-a-grown-table.md) | A view that groups by a primary key is restored after its table has grown | current |
| [1463](1463-a-view-depends-on-a-key.md) | `pg_dump` puts a view after the primary key that it groups by | current |
| [1464](1464-a-view-depends-on-what-it-names.md) | The dump of a view that names a relation in a literal loads | current |
| [1620](1620-a-dump-lost-a-security-barrier.md) | A dump lost a security barrier | current |
| [1640](1640-a-restore-cut-bpchar-to-one-character.md) | A restore cut a `bpchar` column to one character | current |
| [1641](1641-a-table-that-no-restore-could-make.md) | `CREATE TABLE AS` made a table that no restore could make | current |
| [1642](1642-an-identity-that-stopped-a-restore.md) | An identity column's sequence could stop a restore | current |
| [1646](1646-restoring-what-an-earlier-release-wrote.md) | An earlier backup of a system type or a narrowed identity could not be restored | current |
| [1647](1647-a-view-of-a-column-that-became-text.md) | A view of a column that had become `text` stopped a restore | current |
| [1648](1648-an-array-that-starts-at-zero.md) | An array that starts at 0 stopped a restore | current |
| [1649](1649-a-materialized-regclass.md) | A `regclass` in a materialized view kept its old name | current |
| [1650](1650-refresh-after-the-users.md) | A restore refreshed materialized views before it made the users | current |
| [1653](1653-an-enum-whose-name-begins-with-char.md) | An enum whose name began with `char"` stopped a restore | current |
| [1654](1654-a-materialized-name-became-a-number.md) | A name in a materialized view became a number | current |
| [2462](2462-a-restore-stops-at-no-refusal.md) | A restore stops at no refusal | current |
| [2463](2463-duplicates-cost-a-restore-whole-batches.md) | Duplicates cost a restore whole batches | current |
| [2464](2464-a-restore-that-was-interrupted-twice.md) | A restore that was interrupted twice never ended | current |
| [2465](2465-a-restore-changed-its-own-password.md) | A restore changed its own password | current |
| [2466](2466-a-width-that-no-statement-takes.md) | A width that no statement takes | current |
| [2467](2467-a-view-over-an-unpopulated-one.md) | A materialized view over an unpopulated one came back empty | current |
| [2468](2468-a-setval-backwards-is-recorded.md) | A restore to before a backward setval repeated values | superseded by [4250](4250-a-restore-has-the-definitions-of-its-moment.md) |
| [2469](2469-restored-calls-keep-their-routines.md) | A restored polymorphic call could be redirected | current |
| [2470](2470-a-copied-default-lost-its-sequence.md) | A copied default lost its sequence | current |
| [2471](2471-a-table-between-two-runs.md) | A restore lacked a table that lived between two runs | current |
| [2472](2472-a-time-beside-a-leap.md) | A restore to a time gave a later moment | current |
| [2473](2473-an-increment-passed-a-change-of-type.md) | An increment passed a change of type | current |
| [2474](2474-a-key-with-another-spelling.md) | A key with another spelling stopped a restore | current |
| [2475](2475-a-batch-that-replaces-wide-rows.md) | A batch that replaced wide rows could never be applied | current |
| [2476](2476-functions-that-a-restore-could-not-use.md) | Functions that a restore could not use | current |
| [2477](2477-an-import-skipped-its-comparison.md) | An import skipped its comparison | current |
| [2478](2478-tables-of-no-columns-and-of-many.md) | Tables of no columns, and of very many, stopped increments | current |
| [2479](2479-a-row-that-is-too-wide-to-restore.md) | A row that is too wide to restore | current |
| [2780](2780-a-restore-has-room-for-later-columns.md) | A restore has room for later columns | current |
| [2786](2786-a-restore-gives-its-user-nothing.md) | A restore gives its user nothing | current |
| [2788](2788-a-long-array-stopped-an-increment.md) | A long array stopped the replay of an increment | current |
| [2790](2790-a-full-catalog-had-no-room-for-a-restore.md) | A full catalog had no room for a restore | current |
| [2806](2806-a-moment-had-the-names-of-another.md) | A restored moment had the names of another | current |
| [2807](2807-a-harmless-statement-ended-an-increment.md) | A harmless statement ended an increment | current |
| [2808](2808-increments-went-on-across-a-loss.md) | Increments went on across an accepted loss | current |
| [2809](2809-a-time-an-hour-into-an-increment-was-refused.md) | A time over an hour into an increment was refused | current |
| [2852](2852-a-cut-increment-ended-before-it-began.md) | A cut increment ended before it began | current |
| [3080](3080-dumps-keep-their-calls.md) | A dump or a restore could still redirect a call | current |
| [3206](3206-equal-rows-stopped-a-restore.md) | Many equal rows stopped the restore of an increment | current |
| [3207](3207-an-increment-followed-that-of-a-copy.md) | An increment followed one that was taken from a copy | current |
| [3208](3208-a-small-shift-at-a-cold-start.md) | `restore --at` was off by up to half a second after a restart | current |
| [3209](3209-a-restored-view-was-filled-in-utc.md) | A restore filled materialized views in UTC | current |
| [3210](3210-a-restore-called-a-users-overload.md) | A restore called a user's overload, as a superuser | current |
| [3211](3211-an-old-enum-became-a-built-in-type.md) | An earlier backup's enum was restored as a built-in type | current |
| [3215](3215-a-restore-replaced-a-function.md) | A restore replaced a function of the same name | current |
| [3325](3325-a-dumped-string-keeps-its-calls.md) | A dumped recursive body could be redirected | current |
| [3342](3342-an-increment-ended-within-a-commit.md) | An increment that ended within a commit lost a dropped sequence's value | superseded by [4250](4250-a-restore-has-the-definitions-of-its-moment.md) |
| [3343](3343-a-backup-leaves-a-record.md) | An increment followed a plain backup of a copy | current |
| [3344](3344-a-lost-manifest-looked-like-an-interruption.md) | A lost manifest looked like an interruption | current |
| [3345](3345-a-restore-kept-a-roles-own-rights.md) | A restore kept the rights of a role that existed | current |
| [3347](3347-a-backup-lacked-a-routine.md) | A backup lacked a routine with a sequence in a default | current |
| [3348](3348-an-import-computed-in-utc.md) | An import computed in UTC | current |
| [3349](3349-a-restore-heeded-the-output-style.md) | A restore heeded its session's output style | current |
| [3350](3350-rows-that-ran-together-alike.md) | Rows without a key ran together alike | current |
| [3352](3352-a-lost-manifest-stopped-all-backups.md) | A full backup's lost manifest stopped all later backups | current |
| [3354](3354-a-restore-to-a-moment-skipped-a-counter.md) | A restore to a moment skipped a sequence's counter | current |
| [3355](3355-a-dump-had-a-routine-before-its-default.md) | A dump had a routine before the serial in its default | current |
| [3505](3505-a-backup-was-resumed-from-another-database.md) | A backup was resumed from another database | current |
| [3510](3510-ddl-stopped-a-chain-of-backups.md) | One DROP COLUMN stopped a chain of backups | current |
| [3581](3581-a-restore-repeated-a-dropped-sequence.md) | A restore to a moment repeated a dropped sequence | superseded by [4250](4250-a-restore-has-the-definitions-of-its-moment.md) |
| [3582](3582-a-dump-had-bare-trigram-names.md) | A dump had the bare names of pg_trgm | current |
| [3583](3583-an-import-failed-a-check-of-another-zone.md) | An import failed a check that was met in another zone | current |
| [3584](3584-what-a-check-of-the-tools-left-open.md) | What a check of the tools left open | current |
| [3660](3660-a-moment-had-the-counter-of-a-later-turn.md) | A moment had the counter of a later turn | superseded by [4250](4250-a-restore-has-the-definitions-of-its-moment.md) |
| [3662](3662-a-dump-lacked-an-extension-for-a-wrapper.md) | A dump lacked an extension for a wrapper | superseded by [4301](4301-a-database-has-the-extensions-made-in-it.md) |
| [4520](4520-a-check-of-restores-and-upgrades.md) | A check of restores, undo and the upgrade from format 6 | current |
| [6501](6501-a-paused-node-undid-a-finished-restore.md) | A paused node brought deleted rows back, and set a sequence back, after a restore | current |
| [6502](6502-overlapping-runs-spoiled-a-chain-in-a-bucket.md) | Overlapping runs spoiled a chain in a bucket | current |
| [6503](6503-a-removed-old-node-wrote-under-the-new-format.md) | A removed node of the old release wrote under the new format | current |
| [6504](6504-a-restore-did-not-say-how-to-resume.md) | A restore did not say how to go on after a new increment | current |
| [6511](6511-a-dump-and-its-ttl.md) | A dump with a ttl lost rows here, and its table in PostgreSQL | current |
| [6512](6512-a-users-dump-silently-lacked-a-table.md) | A user's dump silently lacked a table | current |
| [6513](6513-an-import-succeeded-with-another-schema.md) | An import succeeded with another schema than its source's | current |
| [6514](6514-an-import-compared-the-wrong-text.md) | An import did not compare generated columns, and never ended with large floats | current |
| [6515](6515-a-restore-gave-default-privileges.md) | A restore gave default privileges, and took REPLICATION away | current |
| [6516](6516-the-tools-ran-a-users-overload.md) | import and restore ran a user's overload as the superuser | current |
| [6517](6517-an-import-and-newer-sources.md) | An import broke the writes of PostgreSQL 18, and its check missed MERGE | current |
| [6518](6518-one-profiles-keys-went-to-anothers-store.md) | One profile's keys went to another profile's store | current |
| [6519](6519-a-spinning-sequence-is-restored-late.md) | A sequence that spins is restored in its next lap | current |

## Raft and its log

| Entry | Title | Status |
|--:|---|---|
| [10](010-one-raft-log-per-node.md) | Share one Raft log among all of a node's shards | current |
| [11](011-step-raft-under-a-lock.md) | Step each Raft group under its lock, with no goroutine of its own | current |
| [13](013-install-snapshots-outside-raft.md) | Install snapshots outside Raft, and restart the replica | current |
| [67](067-do-not-copy-entries-kept-for-a-follower.md) | Do not copy forward log entries that are kept only for a follower | current |
| [95](095-hold-proposals-during-a-sync.md) | Hold proposals during a log sync, and do not space the syncs out | current, but since [290](290-space-log-syncs-by-the-commit-latency.md) the syncs are spaced out |
| [156](156-one-search-for-a-lost-leader.md) | Let one request search for a lost leader while the others wait | current |
| [176](176-send-snapshots-without-keeping-files.md) | Send a Raft snapshot from a Pebble snapshot, with a new iterator each second | current |
| [280](280-one-failure-detector.md) | Replace a silent leader after 300 ms, with one failure detector and a read lease that is as short | current |
| [290](290-space-log-syncs-by-the-commit-latency.md) | Space the log's syncs by a third of the commit latency, and give a node on shared cores twice its share | current, but for the number of processors, which [410](410-fewer-processors-on-shared-cores.md) lowers. It reverses a decision of [95](095-hold-proposals-during-a-sync.md) |
| [390](390-large-commits-stall-nodes.md) | Allow a longer silence while large messages stall the nodes, and store a large prepare in pieces | current |
| [1921](1921-propose-a-groups-commands-together.md) | Propose a group's commands together, just before the log's next write | current. It replaces the held messages of [95](095-hold-proposals-during-a-sync.md) |
| [1923](1923-quiesce-groups-and-ration-renewals.md) | With hundreds of shards on a node, groups quiesce and read leases are renewed less often | current. It adds to [136](136-cheap-idle-nodes.md) |
| [2761](2761-no-third-sync-on-a-slow-disk.md) | A commit waits for no third sync on a slow disk | current. It limits the queue of [1921](1921-propose-a-groups-commands-together.md) to fast disks |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [646](646-give-up-a-snapshot-for-a-hung-disk.md) | A snapshot's sender gives up on a receiver that hangs | current |
| [647](647-a-commit-does-not-wait-for-ever-for-hung-disks.md) | A leader stops waiting for a commit that its followers cannot log | current |
| [649](649-count-a-long-frame-as-heartbeats.md) | The bytes of a long frame count as heartbeats | current |

## Recovery from old, empty, full and corrupt disks

| Entry | Title | Status |
|--:|---|---|
| [12](012-ask-peers-after-a-restart.md) | A restarted replica asks its peers what it may have forgotten before it votes | current, but [200](200-record-voters-before-changing-them.md) replaces how a replica learns which peers to ask, and [346](346-what-the-simulation-found.md) changes two rules for lowering the minimum log position |
| [54](054-wait-on-a-full-disk.md) | Wait for space on a full disk, and refuse new data early | current |
| [55](055-rebuild-a-corrupt-store.md) | Drop a corrupt store whole, and rebuild it from the peers | current, but [233](233-a-damaged-node-decides-shard-by-shard.md) replaces the rule for when dropping is safe |
| [68](068-ignore-a-removed-nodes-log.md) | A removed node's log no longer sets the minimum log position for a vote | current |
| [110](110-reused-iterator-missed-a-commit.md) | A reused iterator could miss a commit, and a replica that failed to load blocked elections | removed in part: the reading past the memtable that had the first bug is gone; see [240](240-remove-mechanisms-that-gain-nothing.md). [225](225-a-broken-replica-stays-in-raft-and-retries.md) extends the second fix |
| [113](113-fail-flushes-on-a-full-disk.md) | Fail work that needs a flush when the disk is full | current |
| [117](117-failed-replica-stays-in-raft.md) | A replica that fails while applying the log stays in Raft | current; superseded in part by [225](225-a-broken-replica-stays-in-raft-and-retries.md) |
| [160](160-old-disk-bugs-after-a-move.md) | Recovery from an old disk had four bugs after a replica move | superseded by [163](163-follow-member-changes-through-tombstones.md), and then by [200](200-record-voters-before-changing-them.md) |
| [163](163-follow-member-changes-through-tombstones.md) | A recovering replica follows changes of members through its peers' tombstones | superseded by [200](200-record-voters-before-changing-them.md) |
| [200](200-record-voters-before-changing-them.md) | Record every possible voter in etcd before changing the members | current; [236](236-withhold-a-voters-own-removal.md) removes the stall that it left |
| [225](225-a-broken-replica-stays-in-raft-and-retries.md) | A broken replica stays in Raft, and tries again | current |
| [233](233-a-damaged-node-decides-shard-by-shard.md) | A damaged node decides shard by shard whether it may rebuild | current |
| [236](236-withhold-a-voters-own-removal.md) | A leader does not send one of three voters its own removal until it has applied it | current |
| [1771](1771-write-the-end-of-each-log-again.md) | Write the end of each log again at a start, and stop at any failed sync | current |
| [1772](1772-check-for-a-loss-after-the-read.md) | Check for a loss after the read, and hold a shard whose peers restart together | current |
| [1773](1773-a-cold-start-hears-from-the-other-nodes.md) | A cold start hears from most of the other nodes | current |
| [1864](1864-breaking-the-disks-and-the-upgrade.md) | Breaking the disks, the founding and the upgrade | current |
| [2001](2001-a-proof-of-a-clean-stop.md) | A member of etcd leaves the proof of a clean stop in the memory of others | current |
| [2120](2120-two-windows-in-growing-to-two-nodes.md) | Two windows in growing from one node to two | current |
| [2121](2121-shun-a-silent-peer.md) | Shun a silent peer, so that a crash need not wait for it | current. It is the next step of [2000](2000-outliving-a-zone.md) |
| [2277](2277-an-excise-next-to-a-corrupt-block.md) | An excise next to a corrupt block | current |
| [2530](2530-a-scan-waited-for-the-manifest.md) | On a full disk, a scan waited for the manifest | current |
| [2531](2531-a-flush-behind-stalled-writes.md) | A scan's flush waited behind stalled writes | current |
| [2532](2532-a-build-waited-for-a-dropped-index.md) | On a full disk, a build waited for the removal of another index | current |
| [2533](2533-a-build-waited-for-a-full-log.md) | A build waited for a log that had no space | current |
| [2583](2583-a-cold-start-waits-for-a-lost-node.md) | A restart of all nodes waits for one that was lost just before | current. The wait remains |
| [2803](2803-a-start-without-its-store-erased-the-log.md) | A start without its store erased the log | current |
| [3387](3387-a-third-voter-was-reported-too-soon.md) | A third voter was reported too soon | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [640](640-an-old-store-beside-an-empty-log.md) | The log records how far the store must reach, even when it has no entries | current |
| [641](641-check-the-store-before-pebble-deletes.md) | Check a store against its log before Pebble deletes any file | current |
| [642](642-a-leaving-replica-still-counts.md) | A damaged node keeps its files for the shards that it is leaving, and until it has caught up | current |
| [643](643-mark-how-far-an-only-copy-is-synced.md) | A shard's only replica records how far its log is synced | current |
| [644](644-ready-means-caught-up.md) | A node is ready only once its replicas have caught up | current |
| [650](650-gateways-witness-what-a-shard-has-committed.md) | Gateways keep receipts, so that a shard which has lost every copy of a write stops | current, but since [865](865-receipts-outlast-a-restart.md) receipts are kept on disk |
| [651](651-indexes-after-an-accepted-loss.md) | Indexes are not rebuilt after an operator has accepted a loss | replaced by [780](780-distrust-indexes-after-an-accepted-loss.md) |
| [771](771-trust-disk-keeps-the-log-before-a-bad-end.md) | --trust-disk keeps an only copy's log up to its damaged end | current |
| [772](772-an-independent-check-of-the-fixes-for-disks-and-etcd.md) | An independent check of the fixes for etcd and for damaged disks | current. It found [770](770-a-load-gives-up-on-a-full-disk.md) and [771](771-trust-disk-keeps-the-log-before-a-bad-end.md) |
| [780](780-distrust-indexes-after-an-accepted-loss.md) | After an accepted loss, no index is trusted until it is rebuilt | current |
| [810](810-a-suspect-index-refuses-the-statement.md) | A suspect index refuses the statement, and not only the commit | current |
| [811](811-nothing-keeps-a-loss-from-being-noted.md) | A restart or a full queue does not keep a loss from being noted | current |
| [812](812-attempts-on-the-late-fixes.md) | Attempts to break the late fixes | current |
| [860](860-a-lost-end-stays-marked.md) | A log that has lost its end stays marked until the loss is recorded | current |
| [861](861-a-loss-with-a-removed-peer.md) | A replica that has lost data announces that, if one of its peers has been removed | current |
| [864](864-ranges-and-foreign-keys-after-a-loss.md) | After a loss, no occupancy record is trusted, and no foreign key counts as proven | current |
| [865](865-receipts-outlast-a-restart.md) | Receipts are kept on a third disk | current. It narrows what [650](650-gateways-witness-what-a-shard-has-committed.md) left open |
| [866](866-a-rewrite-that-spans-a-loss.md) | A rewrite that spans a loss fails | current |
| [867](867-attempts-on-the-last-fixes.md) | Attempts to break the last fixes | current |
| [1012](1012-two-old-disks-of-three.md) | Two old disks of three: no fix is possible, and their age does not matter | current. The bug is open (`TestKnownBugTwoOldDisksLoseAWriteThatNoNodeRemembers`) |
| [1013](1013-attempts-on-disks-time-locks-and-backups.md) | Attempts on the fixes for disks, time, locks and backups | current |
| [1070](1070-a-full-node-deletes-what-was-dropped.md) | A full node deletes what was dropped, ahead of its log | current |
| [1071](1071-a-broken-replica-and-sst-sets.md) | A broken replica fetches and serves SST sets, and one that waits for a set does not lead | current |
| [1074](1074-scrub-idle-files.md) | Scrub the store's files in the background | current |
| [1155](1155-breaking-the-fixes-for-full-disks-and-crashes.md) | Breaking the fixes for full disks, broken replicas and crashes in etcd | current. An independent check of [1070](1070-a-full-node-deletes-what-was-dropped.md) to [1074](1074-scrub-idle-files.md) found three bugs |
| [1370](1370-a-drained-nodes-removal-counted-as-a-loss.md) | A drained node's removal counted as a loss | current |
| [1440](1440-a-receipt-for-each-build.md) | etcd keeps a receipt for each shard's last build | current. It narrows what [780](780-distrust-indexes-after-an-accepted-loss.md) left open. [1560](1560-compare-shards-after-a-start.md) deals with what remains |
| [1443](1443-one-accepted-loss-released-every-shard.md) | The accepted loss of one shard's build released every shard | current. It corrects [1440](1440-a-receipt-for-each-build.md) |
| [1445](1445-a-clean-stop-released-a-lost-build.md) | A clean stop released a shard that had lost a build | current. It corrects [1440](1440-a-receipt-for-each-build.md) |
| [1560](1560-compare-shards-after-a-start.md) | A node that starts has its shards compared with their partners | current. It narrows what [1440](1440-a-receipt-for-each-build.md) left open |
| [1562](1562-breaking-the-comparison-of-shards.md) | Breaking the comparison of shards | current. [2003](2003-failure-at-peak.md) fixes the first bug, and [2122](2122-known-bugs-by-kind.md) the second |
| [2271](2271-an-excuse-needs-a-voter-that-has-caught-up.md) | An excuse needs a voter that has caught up | current. It corrects [2121](2121-shun-a-silent-peer.md) |
| [2341](2341-a-receipt-for-each-announced-loss.md) | Keep a receipt for each announced loss | current |
| [2431](2431-a-passing-error-dropped-sound-stores.md) | A passing error made two nodes drop sound stores | current |
| [2432](2432-a-lone-node-deleted-a-rewritten-table.md) | A lone node deleted the only copy of a rewritten table | current |
| [2437](2437-a-removed-node-that-ran-erased-the-only-copy.md) | A removed node that ran erased the only copy of a write | current |
| [2853](2853-an-arriving-replica-is-no-copy.md) | An arriving replica is no copy | current |
| [3381](3381-a-drop-stopped-every-full-node.md) | A drop stopped every full node | current |
| [3382](3382-deletions-took-the-whole-reserve.md) | Deletions took the whole reserve | current |
| [3383](3383-a-disk-without-inodes.md) | A disk without inodes counted as hung | current |
| [3420](3420-a-starting-node-gives-its-receipts.md) | A starting node gives its receipts | current |
| [3421](3421-real-disks-count-as-old-after-a-start-on-copies.md) | Real disks count as old after a start on copies | current |
| [3504](3504-full-followers-refuse-a-delete.md) | Full followers refuse a DELETE | current. Open |
| [6009](6009-status-advised-old-copies-for-a-majority.md) | `status` advised old copies for two nodes of three | current |

## Placement and leadership

| Entry | Title | Status |
|--:|---|---|
| [14](014-place-replicas-in-pools.md) | Place replicas in pools of nodes, and treat the shard map as desired placement | current, but since [121](121-one-elected-balancer.md) pools are only a preference |
| [121](121-one-elected-balancer.md) | Move replicas with one elected balancer that edits the desired placement | current |
| [122](122-shard-map-tree.md) | Distribute changes of the shard map down a tree of nodes | removed: every node now reads the changes from etcd; see [240](240-remove-mechanisms-that-gain-nothing.md) |
| [123](123-throttle-replica-moves.md) | Throttle a move's snapshot by bytes and by CPU | current; [224](224-index-files-are-part-of-their-log-entry.md) replaces the counting of an SST set's holders |
| [126](126-transfer-locks-with-the-leadership.md) | Transfer row locks with the leadership, and report ready only when caught up | current |
| [133](133-load-based-leadership-transfer.md) | Transfer leaderships away from a busy node by load | current; measured again, and kept, in [241](241-keep-load-based-leadership-transfer.md) |
| [241](241-keep-load-based-leadership-transfer.md) | Keep load-based leadership transfer, because it gains 15-31% when one machine is slow | current |
| [281](281-peers-judge-a-slow-node.md) | Let its peers judge whether a node is slow, and have it shed its leaderships | current |
| [420](420-split-by-copying-into-new-shards.md) | Split a shard by copying it into new Raft groups, and retire the parent | superseded in part: [2181](2181-a-split-moves-files.md) copies the snapshot as files |
| [421](421-founding-a-shard-with-untrusted-disks.md) | Found a new shard as if its first state were an old disk | current |
| [422](422-balance-bytes-by-swaps.md) | Even out bytes by swapping replicas, after the counts are even | current |
| [2000](2000-outliving-a-zone.md) | Spread etcd's members over the zones, and rebuild a lost zone in the others | current. It changes the rule of [121](121-one-elected-balancer.md) for a lost zone. [2121](2121-shun-a-silent-peer.md) takes its next step |
| [2003](2003-failure-at-peak.md) | Count a peer's separate stalls, and hand no shard to a node that still holds it | current. It adds to [281](281-peers-judge-a-slow-node.md) |
| [2181](2181-a-split-moves-files.md) | A split gives its children files | current. It changes how [420](420-split-by-copying-into-new-shards.md) copies the snapshot |
| [2182](2182-an-edit-of-the-map-says-what-it-wrote.md) | An edit of the shard map says what it wrote, and a node starts from one key | current. It closes what [122](122-shard-map-tree.md) left |
| [4640](4640-spread-a-nodes-heirs.md) | A failed node's shards go to several heirs | current |
| [4865](4865-split-a-shard-that-fits-nowhere.md) | Split a shard whose load fits on no other node | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [706](706-a-new-shard-waits-for-all-its-founders.md) | A new shard waits for all its founders | current |
| [750](750-a-child-cancels-its-inherited-locks-before-it-grants-more.md) | A new shard cancels the log's copy of its inherited locks before it grants more | current |
| [862](862-a-founder-answers-once-its-log-is-synced.md) | A founder of a new shard answers only once its log has the shard | current |
| [1446](1446-disks-from-before-a-split.md) | Disks from before a split leave the new shards down | superseded by [1520](1520-keep-a-parent-until-its-children-serve.md) and [1521](1521-a-parent-fills-its-children-again.md), which fix the bug |
| [1520](1520-keep-a-parent-until-its-children-serve.md) | Keep a parent until its children serve | current |
| [1521](1521-a-parent-fills-its-children-again.md) | A parent fills its children again | current |
| [1522](1522-a-deposed-leader-of-a-child.md) | A deposed leader of a child had a loss announced | current |
| [1523](1523-disks-from-before-a-split-under-way.md) | Disks from before a split that is under way left it waiting for ever | current |
| [1524](1524-a-kept-parent-was-not-counted.md) | A kept parent was not counted as a replica | current |
| [1525](1525-a-stale-map-had-a-loss-announced.md) | A stale map had a loss announced | current |
| [3214](3214-no-split-after-many-dropped-indexes.md) | No shard could be split after 20,000 dropped indexes | current |

## The control plane: etcd and the elected roles

| Entry | Title | Status |
|--:|---|---|
| [4](004-restart-etcd-members-empty.md) | Restart an etcd member empty, and control which members may start | current; extended by [127](127-replace-etcd-members.md) and [231](231-a-restarted-etcd-member-keeps-a-minimum-log-position.md), which shows that votes can be filtered after all |
| [5](005-elect-roles-through-etcd.md) | Elect roles by rewriting an etcd key, and leave a silent etcd member quickly | current |
| [80](080-checksum-etcd-values.md) | Checksum every value in etcd | current. What it left unchecked could lose a table, until [238](238-start-etcd-from-a-checksummed-checkpoint.md) |
| [127](127-replace-etcd-members.md) | Let etcd's leader replace etcd members one step at a time | current; [213](213-a-founder-that-was-once-alone.md), [214](214-a-learner-may-have-been-promoted.md) and [231](231-a-restarted-etcd-member-keeps-a-minimum-log-position.md) close cases that it left open, and [237](237-a-restarted-etcd-member-begins-a-new-term.md) removes a dead voter only after its successor is promoted |
| [128](128-keep-roles-on-different-nodes.md) | Keep etcd's leader, the timekeeper and the job owner on different nodes | removed; see [240](240-remove-mechanisms-that-gain-nothing.md) |
| [137](137-fewer-calls-to-etcd.md) | Make fewer calls to etcd and the timekeeper as the cluster grows | current, but the renewal batchers are removed; see [240](240-remove-mechanisms-that-gain-nothing.md) |
| [138](138-found-a-cluster-of-hundreds.md) | Let only five founders poll while a cluster of hundreds is founded | current |
| [164](164-stop-a-second-etcd-cluster.md) | Stop former etcd members that have formed a second cluster | current; extended by [213](213-a-founder-that-was-once-alone.md) |
| [168](168-stop-serving-before-etcd-closes.md) | A removed etcd member must stop serving clients before its database closes | current |
| [212](212-a-quota-that-refuses-only-growth.md) | Bound what is written to etcd, and let its quota refuse only growth | current, but a member no longer clears an alarm that an earlier build raised, since no directory of such a build opens |
| [213](213-a-founder-that-was-once-alone.md) | A founder that was once etcd's only member waits for the nodes in its --join | current, but [614](614-a-cluster-of-one-grows-only-by-its-command-line.md) now refuses joiners until the founder names one |
| [214](214-a-learner-may-have-been-promoted.md) | A cold start of etcd counts a learner as a possible voter | superseded by [215](215-one-rule-for-a-restarted-etcd-member.md), which joins it with [231](231-a-restarted-etcd-member-keeps-a-minimum-log-position.md) in one rule |
| [215](215-one-rule-for-a-restarted-etcd-member.md) | A restarted etcd member takes the membership from the logs, and ranks every log that may be a voter's | current; [237](237-a-restarted-etcd-member-begins-a-new-term.md) closes the cases that it left open, and no longer ranks a learner's log |
| [231](231-a-restarted-etcd-member-keeps-a-minimum-log-position.md) | A restarted etcd member votes for no log below the best that it has heard of | current; [215](215-one-rule-for-a-restarted-etcd-member.md) changes how the minimum is computed |
| [237](237-a-restarted-etcd-member-begins-a-new-term.md) | A restarted etcd member begins a new term, and no change of members leaves an entry on one voter's disk | current |
| [238](238-start-etcd-from-a-checksummed-checkpoint.md) | Start etcd from a checksummed checkpoint and its log, never from its database file | current |
| [1770](1770-found-a-cluster-only-on-request.md) | A cluster is founded only on request | current |
| [6800](6800-the-time-quorum-notarizes-etcd.md) | The time quorum notarizes the operator's etcd | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [501](501-a-joiner-read-its-log-for-each-message.md) | A member that joined etcd read its whole log for each message | current |
| [610](610-never-follow-an-etcd-that-has-gone-back.md) | A node never follows an etcd that is behind what it has seen, nor empties its disk for one | current |
| [611](611-an-etcd-log-without-a-commit-is-empty.md) | An etcd log that has committed nothing counts as an empty disk | current |
| [612](612-two-nodes-both-run-etcd.md) | Two nodes both run a member of etcd | current |
| [613](613-ask-beyond-the-members-before-a-cold-start.md) | Former members listen, and ask the nodes in --join, before they start without a leader | current; one case is still open, and cannot be closed |
| [614](614-a-cluster-of-one-grows-only-by-its-command-line.md) | A cluster of one grows only once its command line names another node | current. It replaces the choice in [213](213-a-founder-that-was-once-alone.md) |
| [615](615-a-bad-page-under-a-running-member.md) | A bad page under a running member of etcd restarts its node | current; [1072](1072-a-crash-in-etcd-restarts-the-node.md) closes what remained |
| [648](648-start-again-after-a-twin.md) | A node starts again when another process has started under its name | current |
| [707](707-an-entry-that-reads-as-a-hard-state.md) | Notice an entry of etcd's log that reads as a hard state | current |
| [863](863-a-node-of-several-keeps-its-join.md) | A node of a cluster of several refuses to run without its --join | current. It narrows what [614](614-a-cluster-of-one-grows-only-by-its-command-line.md) left open; the rest cannot be closed |
| [1072](1072-a-crash-in-etcd-restarts-the-node.md) | A crash inside etcd starts the node again | current |
| [1073](1073-remove-a-dead-voter-at-once.md) | Remove a dead voter of etcd as soon as its successor votes | current. One wait remains |
| [1131](1131-live-before-serving.md) | A node is live before it serves | current |
| [1185](1185-a-stopping-node-waits-for-a-successor.md) | A stopping node waits for a successor | current |
| [1442](1442-rejoin-without-asking-a-silent-member.md) | A member of etcd rejoins without asking a silent one | current |
| [1510](1510-a-silent-stream-between-etcds-members.md) | etcd's members kept silent streams after a partition | current |
| [1511](1511-a-stalled-snapshot-of-etcd.md) | A stalled snapshot of etcd kept out the next | current |
| [2430](2430-a-passing-error-deleted-etcds-only-copies.md) | A passing error deleted etcd's only current copies | current |
| [2433](2433-nodes-served-an-old-snapshot-of-etcd.md) | Nodes served an old snapshot of the operator's etcd | current |
| [2434](2434-an-emptied-etcd-ended-every-node.md) | An emptied etcd ended every node | current |
| [2435](2435-a-second-cluster-joined-the-first.md) | The founders of a second cluster joined the first | current |
| [2436](2436-a-copied-address-restarted-a-sound-node.md) | A copied --advertise restarted a sound node | current |
| [2810](2810-former-members-never-asked-a-drained-node.md) | Former members never asked a drained node | current |
| [3002](3002-peers-and-shards-remember-etcd.md) | Peers and shards remember the operator's etcd too | current, but its proof is wrong: see [6800](6800-the-time-quorum-notarizes-etcd.md) |
| [3003](3003-a-lone-node-joined-a-cluster.md) | A node that was meant to be alone joined a cluster | current |
| [3551](3551-a-node-was-lost-while-etcd-had-three-voters.md) | The simulation lost a node for good while etcd had three voters | current |
| [6011](6011-an-old-etcd-repeated-a-sequence.md) | An old copy of the operator's etcd repeated a sequence's values | superseded by [6800](6800-the-time-quorum-notarizes-etcd.md), whose mark covers every write |
| [6801](6801-one-node-alone-remembered-ddl.md) | One node alone remembered confirmed DDL | current |

## The storage engine and bulk loads

| Entry | Title | Status |
|--:|---|---|
| [69](069-range-delete-long-histories.md) | Collect a key's long history with a range deletion | current |
| [97](097-columnar-blocks.md) | Use Pebble's columnar blocks with MinLZ compression | current |
| [98](098-skip-the-memtable.md) | Skip the memtable when a key's last write has been flushed | removed; see [240](240-remove-mechanisms-that-gain-nothing.md) |
| [99](099-cheaper-garbage-collection.md) | Delete an overwritten version by its timestamp, and compact less eagerly | current for compactions; [1902](1902-sweep-garbage-in-key-order.md) replaces the queue |
| [108](108-bulk-ingest-large-commits.md) | Store large commits by bulk ingest, bypassing the memtable | current |
| [109](109-packed-writes.md) | Keep a commit's writes packed in one byte string from gateway to store | current, except that a batched COPY no longer reads one batch while the one before commits. That overlap closed no fault, |
| [146](146-one-shard-per-copy.md) | Load one shard's rows in each COPY, and build the indexes afterwards | current |
| [171](171-avoid-estimate-disk-usage.md) | Avoid Pebble's EstimateDiskUsage, which has a data race | current |
| [1900](1900-keep-the-layout-and-put-memory-in-front.md) | Keep the store's layout: the newest versions go in memory, and history goes in bulk | current |
| [1902](1902-sweep-garbage-in-key-order.md) | Sweep garbage in key order, paid for by the writes, and compact where it pays | current |
| [4940](4940-spill-into-new-indexes.md) | Fill an empty table of any size by spilling into new, private indexes | current |
| [6600](6600-size-changes-no-answer.md) | A fill acts as the small statement would, or gets 54000 | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [6023](6023-a-child-missed-the-refill-of-its-parent.md) | A child missed the refill of its parent | current |
| [6601](6601-a-second-fill-replaced-rows.md) | A second fill replaced the first one's rows | current |
| [6602](6602-a-fill-checked-a-deferred-key.md) | A fill checked a deferred foreign key in the middle of its statement | current |
| [6604](6604-a-fill-got-40001-without-a-rival.md) | A fill got 40001 without a rival, and gave it to others | current |
| [6605](6605-an-insert-failed-a-backup.md) | A plain insert failed a backup | current |
| [6606](6606-empty-tables-refused-ordinary-loads.md) | Empty tables refused ordinary loads | current |

## The network

| Entry | Title | Status |
|--:|---|---|
| [2](002-own-framing-over-tcp.md) | Use our own framing over TCP between nodes | current, but the UDP datagrams that it mentions are removed; see [240](240-remove-mechanisms-that-gain-nothing.md) |
| [71](071-keep-our-framing-over-grpc.md) | Keep our own framing: gRPC streams cost 7-11% more CPU | current |
| [73](073-test-message-and-fsync-counts.md) | Test the counts of messages and fsyncs, and batch idle Raft traffic by peer | current |
| [154](154-udp-on-quiet-connections.md) | Send small batches by UDP on quiet connections | removed; see [240](240-remove-mechanisms-that-gain-nothing.md) |
| [155](155-shared-raft-connection.md) | Share one connection for Raft between a pair of nodes | removed; see [240](240-remove-mechanisms-that-gain-nothing.md) |
| [4861](4861-a-detour-around-a-cut-link.md) | Reach a peer through a third node while its link is cut | current |

## The CPU cost of a request

| Entry | Title | Status |
|--:|---|---|
| [47](047-row-cache-and-short-time-slices.md) | Cache rows at the shard leader, and ask the kernel for short time slices | current, but [1901](1901-a-row-cache-that-knows-what-is-absent.md) replaces the cache |
| [91](091-wake-fewer-threads.md) | Wake fewer threads: write from the sender, and use fewer processors with timer slack | removed, but for the timer slack and the number of processors; see [240](240-remove-mechanisms-that-gain-nothing.md) |
| [100](100-fewer-allocations-at-the-gateway.md) | Cut the gateway's allocations for a read by key from 23 to 1 | current |
| [101](101-huge-pages.md) | Use huge pages for the first quarter of Go's heap | current |
| [112](112-no-follower-reads.md) | Do not read at followers: it saved no CPU | removed; this entry records the removal |
| [115](115-batch-on-congested-connections.md) | Keep a congested connection on its batching writer; four other changes gained nothing | removed: every write now goes through the batching writer; see [240](240-remove-mechanisms-that-gain-nothing.md) |
| [136](136-cheap-idle-nodes.md) | Align tickers and let unused read leases lapse, to make an idle node cheap | current |
| [291](291-coalesce-writes-while-calls-are-slow.md) | Coalesce a node's writes to its peers while its calls are slow | current, but only just within the 5% rule of [240](240-remove-mechanisms-that-gain-nothing.md). Measure it on dozens of machines, and remove it if it gains less there |
| [410](410-fewer-processors-on-shared-cores.md) | Give a node on shared cores two processors more than its share, and leave the inline handlers removed | current. It replaces the number of processors of [290](290-space-log-syncs-by-the-commit-latency.md) |
| [1901](1901-a-row-cache-that-knows-what-is-absent.md) | A row cache that loads its index, knows what is absent, and keeps the heads of scans | current |
| [1922](1922-checkpoints-and-lazy-followers.md) | A leader stores its records at checkpoints, followers apply lazily, and intents are found by extent | current |
| [1941](1941-the-path-from-socket-to-shard.md) | Serve short calls on the reader, and keep the runtime out of small socket calls | current |
| [2101](2101-where-a-large-query-spent-its-time.md) | Read scans ahead, and keep a join's table flat | current |
| [2102](2102-short-scans-and-probes.md) | Rehearse probes, and answer short ranges from the row cache | current |
| [2160](2160-half-load-trades-latency-for-cores.md) | Leave the scheduling as it is: at half load, only fewer threads free cores | current. It adds to [1941](1941-the-path-from-socket-to-shard.md) |
| [2361](2361-a-read-after-idling-and-the-profiles.md) | A read after idling pays for a lease; the profiles of short statements are flat | current. It adds to [2101](2101-where-a-large-query-spent-its-time.md) and [2102](2102-short-scans-and-probes.md) |
| [4560](4560-one-test-for-a-plain-statement.md) | One test for a plain statement, and one loop that runs it again | current |
| [4740](4740-where-a-requests-cpu-goes.md) | Where a request's CPU goes, and what did not lower it | current |
| [4750](4750-prefetch-a-batch-of-rows.md) | Prefetch the cached rows of a batch of keys | current |
| [4751](4751-half-load-trades-cpu-for-latency.md) | At half load, each way to wake fewer threads costs latency | current. It follows [4740](4740-where-a-requests-cpu-goes.md), and changes nothing |
| [4752](4752-a-lull-breaks-the-heaps-huge-pages.md) | A lull breaks the heap's huge pages up | removed. The change is in `28810d81`. The loss that it answers is still there |

## Overload and memory

| Entry | Title | Status |
|--:|---|---|
| [60](060-admission-gate.md) | Shed load with an admission gate that ignores statements which only wait | current; [81](081-refuse-only-a-standing-queue.md) and [82](082-yield-by-time.md) change when the gate refuses |
| [61](061-derive-memory-bounds-from-one-flag.md) | Derive every memory bound from --memory | current; [86](086-bound-large-commits-and-statements.md) and [109](109-packed-writes.md) lower the charge for a write, and [240](240-remove-mechanisms-that-gain-nothing.md) merges the budgets into one quota type |
| [79](079-bound-a-builds-memory.md) | Bound a build's memory by the free heap, and always admit sixteen statements | current |
| [81](081-refuse-only-a-standing-queue.md) | Refuse statements only when the admission queue has stood for 5 s of CPU time | current |
| [82](082-yield-by-time.md) | Make long loops yield by time, so that overload cannot starve lease renewals | current |
| [86](086-bound-large-commits-and-statements.md) | Send large commits through a window, and charge large statements to memory | current; [217](217-charge-what-sessions-keep.md) charges the statements and portals that it left uncounted |
| [216](216-meter-every-expression.md) | Evaluate every expression under one meter | current |
| [217](217-charge-what-sessions-keep.md) | Charge prepared statements and portals, and keep only the text when memory is short | current |
| [243](243-one-quota-type-for-every-byte-budget.md) | One quota type serves every byte budget | current |
| [1832](1832-few-threads-for-a-small-node.md) | A node with little memory runs few threads | current |
| [1881](1881-every-grouping-spills.md) | Every grouping spills, and a spilled join is ordered by hash | current |
| [1981](1981-long-work-yields-to-the-network.md) | Long work parks until the network has been polled | current. It changes [82](082-yield-by-time.md) |
| [2161](2161-a-key-range-wins-a-tie.md) | A range of the primary key wins a tie with a full scan | current |
| [2275](2275-keep-the-time-on-starved-nodes.md) | Keep the cluster's time on starved nodes | current |
| [2278](2278-an-idle-node-outgrew-its-small-pages.md) | An idle node outgrew its small pages | current |
| [2311](2311-a-wide-commit-waits-for-a-compaction.md) | A wide commit waits for a compaction | current |
| [4202](4202-contain-a-panic-by-where-it-arises.md) | Contain a panic by where it arises | current |
| [4641](4641-a-breaker-for-each-shard.md) | A gateway refuses at once for a shard that is known to be down | current |
| [4863](4863-refuse-only-once-callers-give-up.md) | An overloaded shard or row refuses work, but only once its callers give up | current |
| [4870](4870-what-an-overload-still-wasted.md) | What an overloaded row and shard still wasted | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [580](580-no-text-hides-its-depth.md) | Let no text hide its depth from the guard on the parser's stack | current |
| [673](673-bound-sockets-by-the-limit-on-descriptors.md) | Connections cannot take the descriptors that files need | current |
| [675](675-charge-savepoints.md) | Savepoints are charged to their session | current |
| [676](676-bound-proofs-and-stored-expressions.md) | Two costs of planning that no limit saw | current |
| [677](677-count-index-entries-as-they-are-derived.md) | A commit counts its index entries as it derives them | current |
| [678](678-end-a-client-that-stalls-with-shared-memory.md) | A client that stalls with memory that others wait for is disconnected | current |
| [680](680-withhold-pages-of-wide-rows.md) | A scan of many shards bounds its pages of wide rows | current |
| [882](882-attempts-on-the-bounds-for-hostile-clients.md) | Attempts on the bounds for hostile clients | current |
| [964](964-held-http-connections-keep-nobody-out.md) | HTTP connections that are held open keep nobody out | current |
| [965](965-a-slow-reader-gives-up-shared-memory.md) | A slow reader gives up memory that others wait for | current |
| [1050](1050-charge-wide-rows.md) | Wide rows are charged before they are fetched | current. It completes [journal 680](680-withhold-pages-of-wide-rows.md) |
| [1053](1053-a-hunt-with-hostile-statements.md) | What some 200 hostile statements found | current |
| [1170](1170-give-way-to-a-late-renewal.md) | Clients give way to a late renewal | current |
| [1215](1215-trying-to-break-the-fixes-for-wide-rows-and-timeouts.md) | Trying to break the fixes for wide rows and timeouts | current. An independent check of journals [1050](1050-charge-wide-rows.md) to 1053 |
| [1290](1290-attempts-on-giving-way-and-deadlock-victims.md) | Attempts on giving way, stopping, and deadlock victims | current |
| [1410](1410-charge-locked-wide-rows.md) | Locks on wide rows, and the blocks under them, passed the memory | current |
| [1411](1411-charge-locks-that-no-write-covers.md) | Locks that no write covered were not charged | current |
| [1413](1413-charge-a-long-row-of-a-copy.md) | A long row of a `COPY` was not charged | current |
| [1414](1414-charge-cursors-on-own-rows.md) | Cursors on a transaction's own rows were not charged | current |
| [1415](1415-a-scan-kept-its-turn.md) | A slow scan kept its turn, and stalled the node's other reads | current |
| [1416](1416-a-locks-holder-waited-for-its-waiters.md) | The holder of a wide row's lock waited for its waiters' memory | current |
| [1417](1417-locked-rows-took-the-room-for-ordinary-ones.md) | Locked wide rows took the room for ordinary ones | current |
| [1418](1418-a-locks-holder-could-not-read-its-row.md) | The holder of a wide row's lock could not read the row | current |
| [1419](1419-rollback-to-hid-a-lock-from-its-holder.md) | ROLLBACK TO hid a wide row's lock from its holder | current |
| [2002](2002-the-printers-stack.md) | Measure a tree before the C printer gets it | current. It adds to [580](580-no-text-hides-its-depth.md) |
| [2720](2720-temporary-files-used-up-the-descriptors.md) | Temporary files used up a node's descriptors | current |
| [2721](2721-idle-sessions-kept-their-last-transaction.md) | Idle sessions kept their last transaction | current |
| [2722](2722-transactions-kept-copies-of-the-catalog.md) | Transactions kept copies of the catalog, uncharged | current |
| [2723](2723-serializable-reads-were-not-charged.md) | What SERIALIZABLE transactions had read was not charged | current |
| [2724](2724-a-holder-of-locks-waited-for-its-waiters-memory.md) | A holder of locks waited for its waiters' memory | current |
| [2725](2725-describing-one-table-built-every-column.md) | Describing one table built the rows of every column | current |

## Upgrades

| Entry | Title | Status |
|--:|---|---|
| [242](242-every-encoding-carries-its-version.md) | Every encoding carries its version, and a cluster version gates new fields | current |
| [1840](1840-test-upgrades-with-the-releases-themselves.md) | Test upgrades with the releases themselves, and do not serve below version 5 | superseded in part: since [4000](4000-serve-only-from-format-6.md), a running cluster upgrades only from the last release |
| [1841](1841-rebuild-first-and-then-change-the-function.md) | Rebuild the index first, and then change the function | current |
| [1843](1843-two-indexes-wait-for-the-revision.md) | Two indexes wait for the revision | current |
| [4000](4000-serve-only-from-format-6.md) | Serve only from the last release's format | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [502](502-test-the-upgrade-without-an-old-commit.md) | The upgrade was not tested, and a cluster of version 1 was refused for the wrong reason | current |
| [588](588-do-not-read-an-irreproducible-index.md) | Do not read an older index whose entries depend on the machine | current |
| [845](845-do-not-read-an-index-of-older-patterns.md) | Do not read an index that holds older values of a pattern | current for indexes of format version 2. For those of version 3, [1120](1120-a-function-keeps-its-values.md) replaces it |
| [1120](1120-a-function-keeps-its-values.md) | A function keeps its values, and format version 4 corrects them by new ones | current. The case that it left open is fixed in [1431](1431-older-constraints-go-by-corrected-values.md) |
| [1231](1231-trying-to-break-format-version-4.md) | Trying to break format version 4 | current. An independent check of [1120](1120-a-function-keeps-its-values.md), with the real `ee25312` |
| [1430](1430-date-part-rounds-as-postgresql-does.md) | `date_part` rounds as PostgreSQL does, from format version 5 | current |
| [1431](1431-older-constraints-go-by-corrected-values.md) | Older constraints go by the corrected values | current |
| [1441](1441-no-loss-before-the-upgrade.md) | A cluster of format version 2 accepts no loss until it is upgraded | current. It closes a case that [780](780-distrust-indexes-after-an-accepted-loss.md) left open |
| [1561](1561-a-loss-that-an-earlier-release-accepted.md) | A loss that an earlier release accepted may have to be accepted again | current. The bug is open (`TestKnownBugALossThatAnEarlierReleaseAcceptedMustBeAcceptedAgain`) |
| [2438](2438-remember-no-loss-during-an-upgrade.md) | Remember no loss until the upgrade has ended | current |
| [3045](3045-casts-of-addresses-get-a-revision.md) | Casts of addresses get a revision | current |
| [3112](3112-a-constraint-failed-an-insert-in-an-upgrade.md) | A new constraint failed an insert during an upgrade | current |
| [3204](3204-compare-an-index-that-nothing-betrays.md) | The upgrade left a spoiled index that the catalog did not betray | current |
| [3366](3366-defaults-came-and-went-in-an-upgrade.md) | An open insert missed a default during an upgrade | current |

## Security and operations

| Entry | Title | Status |
|--:|---|---|
| [330](330-tls-at-the-port.md) | End TLS at the node's port, and check there whether the caller is a node | current |
| [331](331-check-privileges-on-the-parse-tree.md) | Keep users in the catalog, and check privileges on the parse tree | current |
| [332](332-status-asks-every-node.md) | Have `status` ask every node about itself, and judge in the client | current |
| [333](333-a-console-on-the-system-views.md) | Build the console on the system views, in plain JavaScript | current |
| [335](335-a-pid-names-its-node.md) | Put the node in a session's PID, and the session in a transaction's ID | current |
| [2020](2020-count-statements-at-the-gateway.md) | Count statements at the gateway, with atomics | current |
| [2022](2022-a-console-that-shows-only-what-it-knows.md) | A console that shows only what it knows | current |
| [4001](4001-two-tools-guessed-what-their-user-meant.md) | A tool does not go on with a default where its user has said something else | current |
| [4864](4864-ready-fails-only-for-a-nodes-own-fault.md) | `/ready` fails for a node's own fault, and for no other | current |
| [5060](5060-name-the-culprit.md) | Nodes measure themselves, and a survey names the culprit | current, but for `slow` and the exit status, which [5066](5066-five-incidents.md) has |
| [5065](5065-where-a-statements-time-goes.md) | Each connection adds up its waits, and each minute keeps a weighted few | current |
| [5066](5066-five-incidents.md) | Five incidents, and what makes a node slow | current. It replaces two rows of [5060](5060-name-the-culprit.md): when the cluster is degraded, and where `slow` is |
| [6400](6400-a-view-or-code-acts-as-its-present-owner.md) | A view or code acts with its present owner's rights, and an unknown owner has none | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [670](670-keep-web-pages-out.md) | Loopback is no defence against a web page | current |
| [671](671-keep-a-nodes-files-private.md) | A node's files are its owner's alone | current |
| [712](712-a-revoke-takes-effect-with-its-rows.md) | A REVOKE takes effect with its transaction's rows | current |
| [714](714-a-dropped-user-cannot-fetch-or-commit.md) | A dropped user cannot fetch or commit | current |
| [966](966-an-open-block-undid-a-demotion.md) | An open block undid a demotion | current |
| [969](969-a-new-user-saw-a-namesakes-sessions.md) | A new user saw the sessions of a dropped namesake | current |
| [1371](1371-a-count-was-shown-before-it-was-stored.md) | A count of reads was shown before it was stored | current |
| [1372](1372-a-clean-stop-lost-counts-of-reads.md) | A clean stop lost some counts of reads | current |
| [1453](1453-a-stop-of-all-nodes-lost-counts-of-reads.md) | A clean stop of all nodes lost counts of reads | current |
| [1455](1455-a-damaged-file-raised-counts-of-reads.md) | A damaged file raised the counts of reads | current |
| [1621](1621-a-revoke-from-the-owner.md) | A REVOKE from the owner did nothing | current |
| [1622](1622-a-snapshot-from-before-a-grant.md) | A made-up snapshot showed rows from before a GRANT | current |
| [1624](1624-a-user-dropped-twice.md) | DROP USER with one name twice stopped half way | current |
| [1625](1625-a-former-owner-kept-its-grants.md) | A former owner kept its grants | current |
| [1643](1643-half-a-revoke.md) | A `REVOKE` from several users could stop half way | current |
| [1644](1644-conflicting-options-of-a-role.md) | Of two conflicting options of a role, the last one won | current |
| [2460](2460-a-new-authority-certified-the-leaked-key.md) | A new authority certified the leaked key | current |
| [2461](2461-a-url-with-several-hosts-lost-its-options.md) | A URL with several hosts lost its options | current |
| [2743](2743-status-was-healthy-while-writes-failed.md) | Status was healthy while writes failed | current |
| [2744](2744-status-advised-a-useless-removal.md) | Status advised a removal that left shards down | current |
| [2851](2851-issuing-dropped-the-old-authority.md) | Issuing dropped the old authority too early | current |
| [3212](3212-healthy-with-a-removed-voter.md) | `status` was healthy while a removed node still voted | current |
| [3213](3213-an-empty-node-whose-join-was-gone.md) | `status` misadvised an empty node whose `--join` was gone | current |
| [3346](3346-status-called-a-running-node-down.md) | status called a running node down | current |
| [3384](3384-status-did-not-name-lost-writes.md) | Status did not name lost writes | current |
| [5025](5025-privileges-of-work-that-outlives-its-statement.md) | Work that outlives its statement keeps no privilege, and lends none | current |
| [6020](6020-a-check-of-the-fixes-of-rights-and-restores.md) | A check of the fixes of rights, restores, fills and the notaries | current |
| [6021](6021-a-notary-needed-a-free-block.md) | A notary needed a free block | current |
| [6022](6022-an-import-missed-ddl-on-its-copy.md) | An import missed DDL on its copy | current |
| [6401](6401-an-expiry-ran-a-users-trigger-as-the-superuser.md) | An expiry ran a user's trigger as the superuser | current |
| [6402](6402-a-loaded-view-read-any-table.md) | A view that was loaded for a user read any table | current |
| [6403](6403-a-superuser-lifted-the-check-of-a-view.md) | A superuser lifted the check of a user's view | current |
| [6404](6404-a-restore-ran-a-dropped-users-code.md) | A restore ran a dropped user's code as the superuser | current |
| [6405](6405-a-restore-refreshed-a-users-view.md) | A restore refreshed a user's view as the superuser | current |
| [6406](6406-an-import-opened-a-definer-function.md) | An import opened a SECURITY DEFINER function to everyone | current |
| [6407](6407-an-expiry-ignored-search-path.md) | An expiry ignored the database's search_path | current |
| [6408](6408-an-old-snapshot-preceded-the-right.md) | An old snapshot showed rows from before the right to them | current |
| [6409](6409-a-former-owner-kept-its-grants.md) | A former owner kept its grants | current |
| [6410](6410-ddl-needed-no-usage.md) | DDL and enums needed no USAGE of the schema | current |
| [6411](6411-a-block-granted-a-lost-table.md) | An open block granted a table that it had lost | current |
| [6412](6412-a-fill-locked-a-parent.md) | A fill locked a parent that its user might not use | current |
| [6413](6413-a-user-set-a-superusers-setting.md) | A user set what only a superuser may | current |
| [6414](6414-a-cursor-read-on-after-a-revoke.md) | A cursor read on after a REVOKE | current |
| [6415](6415-three-checks-asked-the-wrong-question.md) | Three checks asked for too much or too little | current |
| [6416](6416-a-revoke-from-an-owner-did-nothing.md) | A REVOKE from the owner of a schema did nothing | current |
| [6804](6804-the-image-and-the-unit.md) | The image had no root certificates, and the unit stopped with its worker | current |
| [6954](6954-the-catalogs-listed-every-sequence.md) | The catalogs listed every sequence to every user | current |

## Fault tests and the checker

| Entry | Title | Status |
|--:|---|---|
| [27](027-test-on-real-processes.md) | Test on real processes, under the supervisor that users run | current |
| [50](050-one-history-three-checks.md) | Record one history of append-only lists, and check it in three ways | current |
| [51](051-switch-off-each-safeguard.md) | Switch off each safeguard in turn, to show that the checker can fail | current; [83](083-scenarios-wait-for-their-race.md) rewrites the scenarios |
| [52](052-first-checker-findings.md) | The checker's first runs found crashes on bad disks and a false cancellation | current |
| [53](053-emulate-faults-in-process.md) | Emulate power cuts, bad disks and clock drift with switches in the process | current |
| [76](076-checker-with-real-power-cuts.md) | The checker passes on five machines with real power cuts | current; [118](118-second-run-on-separate-machines.md) repeats the check |
| [83](083-scenarios-wait-for-their-race.md) | Make each safeguard's scenario wait for its race instead of sleeping | current |
| [116](116-check-large-commits.md) | Check large commits by letting one key stand for a run of rows | current |
| [162](162-reviews-of-changed-tests.md) | Independent reviews of changed tests found several eased, and restored them | current; [229](229-restore-the-four-eased-tests.md) restores four more that these reviews missed |
| [165](165-check-a-changing-fleet.md) | Have the checker add, drain and remove nodes while faults run | current |
| [166](166-torture-on-200-nodes.md) | Aim the faults at busy nodes when torturing 200 nodes | current |
| [167](167-prune-the-linearizability-search.md) | Prune the linearizability search instead of reducing the hot-row workload | current |
| [170](170-supervisor-killed-unrelated-processes.md) | Two bugs in the test supervisor killed unrelated processes | current |
| [209](209-judge-waits-against-a-concurrent-control.md) | Judge a write's wait against a control table that is written at the same time | current |
| [229](229-restore-the-four-eased-tests.md) | Restore the four tests that were eased without a check | current |
| [235](235-review-of-the-changed-tests.md) | Keep the tests that changed with the new protocols, and repair two | current |
| [249](249-past-checks.md) | Keep the details of past checks here, and only a table in GUARANTEES.md | current |
| [344](344-check-security-by-attack.md) | Resolve a system name in one place, and fix what else an independent attack found | current |
| [345](345-simulate-beneath-the-standard-library.md) | Simulate the shipped cluster beneath Go's standard library, with a scheduler of our own | current. [SIMULATION.md](../docs/CONTRIBUTING.md#the-simulation) says how to use it, and [346](346-what-the-simulation-found.md) what it has found |
| [346](346-what-the-simulation-found.md) | Fix what the simulation finds, and keep its seeds | current |
| [380](380-review-of-the-second-rounds-protocols-and-tests.md) | Keep most changed tests, restore seven, and make an INSERT wait for tentative rows | current |
| [382](382-check-the-promises-after-the-second-round.md) | Check joins, REINDEX and early lock release under faults, and commit above the snapshot | current |
| [480](480-review-the-third-round.md) | Keep the new schema features, with eleven fixes that an independent review found where they meet | current |
| [482](482-check-the-promises-where-features-meet.md) | Check the promises with several features on the same tables, and against a twin that is not migrated | current |
| [1830](1830-two-tiers-and-a-ci-that-fills-the-machine.md) | Cluster tests are long by default, and CI's steps share the machine's slots | current |
| [1831](1831-torture-needs-hooks-for-its-experiments.md) | Torture runs its experiments only on a binary with fault hooks | current |
| [1861](1861-a-review-of-every-changed-test.md) | A review of every changed test since 32c6bd69 | current |
| [1865](1865-checking-the-promises-of-format-6.md) | Checking the promises of format 6 | current |
| [2063](2063-checking-the-tests-and-promises-again.md) | Checking the changed tests, the proof of a clean stop, and the promises again | current |
| [2203](2203-tests-that-met-the-migration.md) | Three tests that met the migration | current |
| [2273](2273-checking-the-steadied-tests.md) | Checking the tests that were made steady | current |
| [2276](2276-the-bound-on-a-write-left-out-its-receipt.md) | The simulation's bound on a write left out its receipt | current |
| [2301](2301-unit-tests-under-stalls.md) | Unit tests under stalls and late threads | current |
| [2310](2310-how-near-the-cluster-tests-run-to-their-limits.md) | How near the cluster tests run to their limits | current |
| [2320](2320-what-fresh-seeds-fail-on.md) | What fresh seeds of the simulation fail on | current |
| [2321](2321-two-ways-in-which-a-unique-build-delays-an-insert.md) | Two ways in which a unique build delays an insert | current. Journals [2760](2760-a-list-of-duplicates-held-up-a-connection.md) and [2761](2761-no-third-sync-on-a-slow-disk.md) fix both |
| [2360](2360-tests-of-plans-and-counts.md) | Tests of plans and counts wait for what they rest on | current |
| [2381](2381-give-ci-room.md) | Give CI room, at the cost of its time | current |
| [2390](2390-a-check-of-the-steadied-tests.md) | An independent check of the steadied tests, and of the fixes beside them | current |
| [2439](2439-fail-each-call-of-a-start.md) | Fail each system call of a start | current |
| [2536](2536-expected-failures-that-must-show.md) | An expected failure that depended on etcd keeping its leader | current |
| [2537](2537-a-prepare-whose-result-is-unknown.md) | Unit tests took a slow prepare for a failed one | current |
| [2538](2538-the-other-tests-that-failed-by-chance.md) | The other tests that had failed by chance | current |
| [2570](2570-one-budget-for-all-tests.md) | One budget for all tests | current, but for its last paragraph: see [4050](4050-the-race-detector-takes-a-third.md) |
| [2581](2581-a-skip-of-time-ended-a-lease.md) | The checker overlooked a lease that a skip of time had ended | current |
| [2582](2582-verdicts-on-changed-tests.md) | Verdicts on the tests that changed with these fixes | current |
| [2813](2813-a-short-run-without-hooks-reached-no-race.md) | A short run without hooks reached no rare race | current |
| [3150](3150-a-check-of-the-fault-tests-since-the-release.md) | A check of the fault tests that changed since the release | current |
| [3217](3217-nodes-of-unit-tests-shared-a-directory.md) | The nodes of some unit tests shared one scratch directory | current |
| [3386](3386-three-easings-undone.md) | Three easings undone | current |
| [3500](3500-a-test-queued-for-a-second-turn.md) | A test queued for a second turn | current |
| [3507](3507-verdicts-on-the-last-changed-tests.md) | Verdicts on the last changed tests | current |
| [3570](3570-a-check-of-tests-that-could-fail-by-chance.md) | A check of the latest tests, and three that could fail by chance | current |
| [4003](4003-the-first-whole-run-of-the-shorter-ci.md) | The first whole run of the shorter CI | current |
| [4050](4050-the-race-detector-takes-a-third.md) | The race detector takes a third of the cluster tests | current |
| [4051](4051-a-clock-for-limits-and-a-count-of-elections.md) | A clock for a test's limits, and a count of elections | current |
| [4580](4580-a-check-of-the-promises-and-of-ci.md) | A check of the promises, and of the shorter CI | current |
| [4601](4601-a-check-of-the-tests-that-the-block-rule-changed.md) | A check of the tests that changed with the rule for blocks | current |
| [5020](5020-a-check-of-the-commit-protocol-and-of-bulk-work.md) | An independent check of the commit protocol, detours, worker copies and bulk work | current |
| [5026](5026-a-check-of-upgrades-power-cuts-and-the-feed.md) | An independent check of the upgrade, power cuts, the feed and the new privileges | current |
| [5030](5030-a-check-of-every-changed-fault-test.md) | A check of every fault test that has changed since `e213b35d` | current |
| [5031](5031-the-last-fault-check-of-the-redesigns.md) | The last fault check of the redesigns | current |
| [5032](5032-the-full-ci-and-the-old-reproductions.md) | The full CI, the reproductions of earlier bugs, and the stress cases | current |
| [6090](6090-a-check-of-the-tests-changed-for-format-8.md) | A check of the tests that have changed since `6a23687c` | current |

### Bugs that independent checks found

| Entry | Title | Status |
|--:|---|---|
| [500](500-tests-that-assumed-an-idle-machine.md) | Tests that raced, or assumed an idle machine | current |
| [705](705-the-checker-left-a-split-paused.md) | The checker resumes a split that it has paused | current |
| [790](790-the-check-of-the-changed-tests.md) | An independent check of the changed tests | current |
| [1075](1075-kills-during-changes-of-a-cluster.md) | Kills during a first start, a join, a split, a drain, a removal, an upgrade and a restore | current. No bug was found |
| [1091](1091-row-locks-and-growth-in-the-checker.md) | Row locks, growth and missing files in torture and the simulation | current |
| [1110](1110-a-second-check-of-the-changed-tests.md) | A second independent check of the changed tests | current |
| [1132](1132-failures-under-a-load-of-200.md) | Failures under the race detector, at a load of 200 | current |
| [1243](1243-a-test-for-each-open-bug.md) | A test for each open wrong answer and error | current |
| [1280](1280-a-third-check-of-changed-tests.md) | An independent check of the last changes to tests | current |
| [1310](1310-attempts-on-the-last-small-fixes.md) | Attempts on the last small fixes | current |
| [1330](1330-check-the-promises-before-the-release.md) | An independent check of the promises at c440a16 | current |
| [1444](1444-a-build-receipt-hid-a-missing-fsync.md) | A build's receipt hid a missing fsync from the checker | current. It corrects [1440](1440-a-receipt-for-each-build.md) |
| [1600](1600-a-fourth-check-of-changed-tests.md) | A fourth independent check of the changed fault tests | current |
| [1680](1680-the-last-check-of-the-promises.md) | The last check of the promises | current |
| [3390](3390-what-the-last-check-left.md) | What the last check of these fixes left | current |
| [3508](3508-what-the-last-check-found.md) | What a check of 3506, 3552, 3641 and 3650 found | current. Open |
| [6024](6024-a-stolen-scan-looked-like-a-new-start.md) | A stolen scan looked like a new start | current |

## Benchmarks and runs on separate machines

| Entry | Title | Status |
|--:|---|---|
| [25](025-benchmark-client-timing.md) | Time the benchmark client with a timerfd, on two threads | current |
| [26](026-check-every-benchmark-answer.md) | Check every benchmark answer by computing rows from the seed | current |
| [46](046-untuned-baseline.md) | The untuned baseline builds an index three times slower than PostgreSQL | current, as the record of the baseline |
| [62](062-twenty-failovers.md) | In twenty failovers, writes stopped for at most 2.01 s | current; [116](116-check-large-commits.md) repeats the measurement |
| [72](072-first-run-on-separate-machines.md) | On six small VMs builds gave right answers, but harmed the traffic | current; [118](118-second-run-on-separate-machines.md) repeats the measurement |
| [118](118-second-run-on-separate-machines.md) | After the rewrites the checker still passes real power cuts, but builds harm small VMs | current |
| [151](151-benchmark-in-steps.md) | Run the large benchmark in steps, with clients that outlive each step | current |
| [152](152-shared-hot-orders-and-digest-audit.md) | Share the hot orders among all benchmark clients, and audit by digests | current |
| [153](153-rehearsals-on-small-vms.md) | Rehearsals on small VMs show no knee in latency, and a costly client | current |
| [190](190-limits-up-to-96-machines.md) | Up to 96 machines, packets, slow machines and one hot row limit scaling | current, but the datagrams and the shared connection that it kept are removed; see [240](240-remove-mechanisms-that-gain-nothing.md) |
| [384](384-measure-on-26-and-64-machines.md) | Keep the side log and the worker process: on 26 and 64 machines a build takes 17 and 8 s, and the tail now limits the rate | current |
| [2260](2260-the-first-fleet-of-format-6.md) | What only separate machines can tell of format 6 | current |
| [2370](2370-what-the-fleets-logs-say.md) | Audit at one snapshot, and three things that the fleets' logs correct | current. It corrects [2260](2260-the-first-fleet-of-format-6.md) |
| [2371](2371-no-slower-load-but-a-lower-rate.md) | The load has not become slower, but the rate of many nodes has fallen | current. It adds to [2260](2260-the-first-fleet-of-format-6.md) |
| [2380](2380-the-last-fleets-of-format-6.md) | What a request costs on 400 machines, and a build beyond memory | current |
| [2584](2584-what-these-fixes-cost-the-main-job.md) | What the fixes from 5bde22ab to 1a2b514d cost the main job | current |
| [3203](3203-what-the-second-batch-of-fixes-cost.md) | What the fixes from 335c6a24 to 9f16402e cost the main job | current |
| [3389](3389-what-the-rounds-fixes-cost.md) | What the fixes from 5bde22ab to 91fec8d8 cost the main job | current |
| [4620](4620-what-the-fixes-cost-the-main-job.md) | The fixes of wrong answers show no cost to the main job | current |
| [4900](4900-pool-the-runs-and-judge-with-controls.md) | Pool a series' runs, and judge them beside controls | current. It replaces the rule of [0](000-the-main-job.md) for *unharmed* |
| [4901](4901-a-fleets-test-that-can-pass-or-fail.md) | Judge a fleet against a server that only sends our messages | current |
| [4902](4902-where-the-time-goes-on-250-machines.md) | Where the time goes, on 250 machines and on the slice | current. [4903](4903-the-relays-on-250-machines.md) has the same table after the relays were mended |
| [4903](4903-the-relays-on-250-machines.md) | Do the relays relieve the members on 250 machines? | current |
| [4911](4911-faults-and-the-hot-order-on-250-machines.md) | Faults and the hot order, on 250 machines | current. It follows [4903](4903-the-relays-on-250-machines.md) |
| [4915](4915-four-systems-side-by-side.md) | The baseline, the last release, this code and PostgreSQL, side by side | current. It follows the first series of [4900](4900-pool-the-runs-and-judge-with-controls.md) |
