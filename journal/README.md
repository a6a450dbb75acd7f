# The journal

One file for each design decision or bug: the problem, what was tried, the numbers, and
the wrong guesses. The numbers of the files group them by subject, and have gaps.

- [00](00-the-main-job.md) The main job and its target
- [01](01-parts.md) Why etcd, etcd/raft and Pebble
- [02](02-transport.md) Between nodes: our own framing over TCP
- [03](03-time.md) Time: an interval, and how it changes hands
- [04](04-etcd-members-that-forget.md) An etcd member that forgets
- [05](05-elections.md) Elections, and a client that does not hang
- [10](10-one-log-for-all-shards.md) One log for all of a node's shards
- [11](11-running-many-groups.md) Running many Raft groups on one node
- [12](12-old-and-empty-disks.md) A node that comes back with less than it had
- [13](13-snapshots.md) Snapshots beside Raft, not through it
- [14](14-placement.md) Where replicas go
- [16](16-values-and-rows.md) Flat values, and rows that describe themselves
- [17](17-keys.md) Keys
- [18](18-expressions.md) One tree for planner, catalog and shard
- [19](19-checking-against-postgresql.md) Checking expressions against PostgreSQL
- [20](20-plan-cache.md) Parse once, plan once
- [21](21-choosing-an-index.md) Choosing an index, and proving the choice harmless
- [22](22-running-statements.md) Running a statement: pulling, retrying, spilling
- [24](24-wire-protocol.md) One goroutine per client connection
- [25](25-benchmark-client.md) A benchmark client that does not measure itself
- [26](26-checking-every-answer.md) Checking every answer without storing the table
- [27](27-real-process-tests.md) Tests on real processes
- [28](28-commit.md) Commit
- [29](29-ingest-beside-the-log.md) Ingesting beside the log
- [30](30-leases.md) Schema leases
- [31](31-jobs.md) Jobs
- [32](32-waivers.md) Unique builds: waivers instead of seal rounds
- [33](33-the-ladder-explored.md) Which guard does what
- [36](36-rows-and-entries.md) Rows, entries and their shards
- [37](37-entries-at-commit.md) Writes are rows until they commit
- [38](38-scans.md) Scans over hashed shards
- [39](39-isolation-and-locks.md) Isolation, locks, and what testing them found
- [40](40-partition-then-sort.md) Partition at the source, sort at the destination
- [41](41-what-a-row-costs.md) What a row costs to index
- [42](42-ingest-without-a-bill.md) Ingesting without handing the traffic a bill
- [43](43-pacing.md) Pacing
- [46](46-baseline.md) The baseline
- [47](47-the-request-path.md) What a request costs
- [50](50-one-record-for-all-checks.md) What the checker records
- [51](51-making-the-checker-fail.md) Making the checker fail
- [52](52-what-the-checker-found.md) What the checker found
- [53](53-emulated-faults.md) Faults that a test can switch on
- [54](54-full-disks.md) Full and hung disks
- [55](55-corrupt-files.md) Corrupt files
- [56](56-a-cancellation-that-was-not.md) A cancellation that was not
- [60](60-admission.md) Shedding load
- [61](61-memory-under-load.md) Memory under load
- [62](62-twenty-failovers.md) Twenty failovers
- [63](63-others-pitfalls.md) Going through others' failures
- [65](65-a-phantom-behind-a-dropped-index.md) A phantom behind a dropped index
- [66](66-waivers-that-never-overlap.md) Waivers that never overlap
- [67](67-a-log-that-copied-itself.md) A log that copied itself
- [68](68-a-floor-that-outlived-its-node.md) A floor that outlived its node
- [69](69-collecting-a-long-history.md) Collecting a long history
- [70](70-interval-or-oracle.md) The interval clock against a timestamp oracle
- [71](71-grpc-or-our-framing.md) gRPC streams against our own framing
- [72](72-on-separate-machines.md) The first run on separate machines
- [73](73-counting-messages.md) Counting messages and fsyncs
- [74](74-feedback-share-or-priority.md) Pacing: feedback, a fixed share, or OS priority
- [76](76-separate-machines.md) The checker on separate machines
- [77](77-a-review-of-the-ingest.md) A review of the ingest
- [78](78-who-builds-the-files.md) Who builds the files
- [79](79-a-build-that-refused-writes.md) A build that got writes refused
- [80](80-one-bad-byte-in-etcd.md) One bad byte in etcd
- [81](81-a-backlog-is-not-overload.md) A backlog is not overload
- [82](82-a-flood-that-took-the-lease.md) A flood that took the lease
- [83](83-scenarios-that-wait.md) Scenarios that wait for their race
- [84](84-a-snapshot-that-crossed-an-ingest.md) A snapshot that crossed an ingest
- [85](85-two-nodes-from-three.md) Two nodes cut off from three
- [86](86-large-commits-and-statements.md) Large commits and large statements
- [87](87-three-flakes.md) Three flaky tests, and two bugs behind them
- [88](88-an-error-after-the-commit.md) An error after the commit
- [89](89-rows-that-vanished-from-a-snapshot.md) Rows that vanished from a snapshot
- [90](90-a-second-reading.md) A second reading
- [91](91-waking-threads.md) Waking threads
- [94](94-a-vote-counts-at-commit.md) A vote counts when it is committed
- [95](95-fewer-frames-and-syncs.md) Fewer frames, and no pause in the log
- [97](97-columnar-blocks.md) Columnar blocks
- [98](98-reading-past-the-memtable.md) Reading past the memtable
- [99](99-the-cost-of-collecting.md) The cost of collecting
- [100](100-a-statement-at-the-gateway.md) What a statement costs at the gateway
- [101](101-huge-pages.md) Huge pages under the heap
- [102](102-sweeping-the-files.md) Sweeping the files
- [103](103-what-is-left-of-a-row.md) What is left of a row's cost
- [104](104-parking-live-writes.md) Parking a new index's live writes
- [105](105-standing-back.md) A pace that stands back
- [107](107-a-lease-on-its-way.md) A lease on its way, and a check of changed tests
- [108](108-copy-without-the-memtable.md) COPY without the memtable
- [109](109-packed-writes.md) Packed writes, and one connection's COPY
- [110](110-a-reader-that-came-too-early.md) A reader that came too early
- [111](111-a-log-that-waited-for-a-compaction.md) A log that waited for a compaction
- [112](112-reading-at-a-follower.md) Reading at a follower: built and removed
- [113](113-a-flush-with-no-room.md) A flush with no room
- [114](114-tables-a-block-at-a-time.md) Tables, a block at a time
- [115](115-following-the-request.md) Following the request further
- [116](116-checking-large-commits.md) Checking large commits
- [117](117-a-replica-that-breaks-while-it-applies.md) A replica that breaks while it applies
- [118](118-separate-machines-again.md) On separate machines again
- [119](119-how-near-the-limit.md) How near the limit
- [120](120-claims-that-met-every-other.md) Claims that met every other
- [121](121-a-balancer.md) A balancer
- [122](122-the-map-down-a-tree.md) The map, down a tree
- [123](123-moving-under-traffic.md) Moving replicas under traffic
- [126](126-a-rolling-restart.md) A rolling restart
- [127](127-seats-that-move.md) etcd's seats move
- [128](128-roles-apart.md) Keeping the heavy roles apart
- [131](131-a-large-buyer.md) A large buyer
- [132](132-a-hot-row.md) A hot row
- [133](133-leads-by-load.md) Leads by load
- [136](136-an-idle-node.md) An idle node
- [137](137-what-every-node-asks-of-one.md) What every node asks of one
- [138](138-founding-with-hundreds.md) Founding with hundreds
- [141](141-a-build-at-800-shards.md) A build at 800 shards
- [142](142-losing-machines-in-a-large-build.md) Losing machines in a large build
- [143](143-the-floor-on-two-cores.md) The floor on two cores
- [146](146-loading-from-many-processes.md) Loading from many processes
- [147](147-commits-on-800-shards.md) Commits on 800 shards
- [148](148-a-hundred-million-rows.md) A hundred million rows on three machines
- [151](151-a-run-in-steps.md) A run in steps, for clients that may fail
- [152](152-hot-orders-and-the-audit.md) Hot orders and the audit, with 400 clients
- [153](153-first-rehearsals-of-the-fleet.md) First rehearsals of the fleet script
- [154](154-datagrams-on-quiet-connections.md) Datagrams on quiet connections
- [155](155-raft-between-distant-peers.md) Raft between distant peers
- [156](156-looking-for-a-lost-leader.md) Looking for a lost leader
- [160](160-old-disks-after-a-move.md) Old disks after a move
- [161](161-three-waits-without-an-end.md) A piece, a move and a prepare that could be left waiting
- [162](162-were-the-tests-loosened.md) Were the tests loosened?
- [163](163-who-may-vouch.md) Who may vouch
- [164](164-a-second-etcd.md) A second etcd
- [165](165-checking-a-fleet.md) Checking a fleet that changes
- [166](166-torture-on-200-nodes.md) Torture on 200 nodes
- [167](167-a-search-that-a-crowd-outgrew.md) A search that a crowd outgrew
- [168](168-the-last-check-of-a-fleet.md) The last check of a fleet, and a panic as a seat is lost
- [170](170-processes-that-vanished.md) Processes that vanished
- [171](171-a-race-inside-pebble.md) A race inside Pebble
- [174](174-many-cores-for-one-shard.md) Many cores for one shard
- [175](175-a-slow-machine.md) A slow machine
- [176](176-a-snapshot-that-kept-every-file.md) A snapshot that kept every file
- [178](178-convoys.md) Convoys
- [184](184-one-referee-for-a-wide-commit.md) One referee for a wide commit
- [185](185-renewals-while-a-member-leaves.md) Renewals while a member of etcd leaves
- [186](186-a-convoy-of-the-dead.md) A convoy of the dead
- [190](190-the-ladder.md) The ladder, and what showed only there
