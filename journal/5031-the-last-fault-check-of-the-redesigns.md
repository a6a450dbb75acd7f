# The last fault check of the redesigns

Status: current.
Subject: Fault tests and the checker.

An independent check read the product's changes since `311ea93b`, aimed probes at them, and ran the older checkers on fresh seeds. **It found no lost write, wrong row, leak or outage,** and so changed no code.
It ran twice, as processes on a very busy machine: first on `9d7bb594` and the commits that followed it, and last on `ffc51d32`. Only the text of one error has changed in the product since. Apart from torture and the simulation, its scripts are not in the project.

## The loads

Each records what clients send and get back. Nodes were killed, paused, frozen together, cut off in one direction or both, and restarted on old and empty disks, beside index changes.

| | First | Last |
|---|---|---|
| The main promises, on 5 or 7 nodes | seeds 7301, 7302: 212,000 operations, 472 index changes, 18 faults | 8401, 8402, 8409: 295,000 operations, 918 changes, 45 faults. 8402 had `clock.long-lead` and relays; 8409 had joins, drains and rolling restarts. |
| Its directed cases | 7308 | 8403 |
| Splits, cursors, sequences and foreign keys; the same under power cuts on ext4 images | 7307, 7303: 52,600 and 32,100 operations | 8408, 8404: 37,200 and 20,600 |
| The row cache, undo and the feed; `ALTER TABLE` under traffic | 7304, 7305 | 8405, 8406 |
| `SERIALIZABLE`, replayed in PostgreSQL | 7306: 3,828 transactions | 8407: 1,255 |
| Migration blocks beside writers; the known wrong answers | 7332: 40 of 40; 34 of 34 | 8432: the same |
| Random queries, values and joins against PostgreSQL | 7330, 7331 | 8430, 8431, 8440. In 8430 two statements and one index met the fuzzer's limit of 3 s, at a load of over 100. |
| [5026](5026-a-check-of-upgrades-power-cuts-and-the-feed.md)'s scripts: two upgrades, power cuts, blocks that spill, privileges and packets | | 8421 to 8424 |
| `DURATION=60s test/torture/seeds.sh 84401 84413` | | 13 of 13 runs passed: 413 faults, 1,412 index changes, 280,593 transactions |
| `test/simulation/run.sh 8400000001 8400000029` | | all passed: 1,847 faults, 2,266 schema changes, 49,260 transactions |

## The probes

| Suspicion | What was tried, in both runs together |
|---|---|
| [`SKIP LOCKED`](4871-a-read-gives-up-as-its-later-lock-would.md) hands a job out twice, skips a free row, or thins a table that is only read | Eight shapes of claim with sorts, joins and keys, while two nodes of five were down: 8,821 acknowledged claims and 2,317 reads of free rows, under 20 faults. Seeds 7311, 8413. |
| A waiter that is [passed over](4870-what-an-overload-still-wasted.md) still writes, or loses another's update | 90 clients with short timeouts on one row: 20,000 timeouts and refusals, and no number given twice. We could not tell a waiter that was passed over from one refused on arrival. 7312, 8414. |
| A [key on an empty table](4831-a-key-for-an-empty-table.md) loses an insert, or admits a duplicate | 234 races with plain and open inserts, under 14 faults. 7313, 8415. Old snapshots, cursors and undo answered as in `e213b35d`. |
| A [remembered verdict](4791-remember-a-predicates-verdicts.md), the memtable's plain copy or a [raced task](4830-race-the-tail-of-a-phase.md) spoils an index | 417 partial indexes on 26 predicates, with values such as `-0`, `1.00` and a column added later, each compared with its table. One run had ten nodes behind relays, which stalled in turn. 7314, 7315, 8411, 8412. |
| A [buffered](4790-where-a-builds-cpu-goes.md) file is cut off by a full disk | Two of those runs shrank a real file system to what it held. Five writes of the store's files failed, and all 634 wide commits came back whole. |
| [`restore --table`](5001-one-table-is-restored-in-a-schema-of-its-own.md) touches the live table, or repeats a serial value | 20 tables with renamed sequences, quotes, dots and taken names, twice; and six restores that were each killed up to five times, often with a node. The live rows, definitions and sequences stayed as they were. 7321, 7322, 8416, 8417. |
| [`DMY`](5000-encodings-day-first-dates-and-first-ranks.md), `LATIN1`, first ranks or `ANY` change an answer | 3,300 statements against PostgreSQL, twice, with views, defaults, bulk jobs and two sessions that share plans |
| The new views, or `EXPLAIN ANALYZE`, show another's statements or rows | A few cases by hand, with two users and a barrier view |

**Could they fail?** With `catchup.skip` the partial indexes were reported, and the first three probes reported a write that was taken out of their results.
`shard.trust-lost-locks` did not show in one short run of the hot row, so that probe is not proved against lost locks. The comparison of restores had no control.

**Two small differences** from PostgreSQL showed, and are now in the manual: a `"char"` beyond ASCII becomes `?`, and `set_config` changes `DateStyle` only after its statement. The two cases that [5000](5000-encodings-day-first-dates-and-first-ranks.md) leaves failing still fail.
One older checker had itself gone stale, since it used trigrams without creating their extension. A corrected copy ran.

**A changed fault test.** `TestCrashesDuringMigrations` failed in the full CI, because it held a fill only on the job's owner, who need not lead a shard. The log shows that job done in 0.3 s, so no fault of the product hid behind it.
`3cd24191` holds the fill on every node. That is no easing: the same node is killed, a held leader has filled 256 of some 1,500 rows, and the assertions are the same. Four runs passed.

## The promises

GUARANTEES.md has 154, which include all those of the README.

- **Still broken, in the corners that [KNOWN-BUGS.md](../docs/KNOWN-BUGS.md) lists** with what was tried: P1b, P3a, P4a, P4b, P4d, P4e, P6f, S1, S9, S14, E5, L2, F4, A5, A6, R2, R5, N1, G1, O3, O5, O7, O8, O10, O11, O15, B2, B4, U1, U4 and X3. This check did not aim at those corners. The four cases of old disks stay outside the fault model.
- **Judged here:** P1 to P6, S1 to S16, E1 to E5, R1, R6, R7, L1, L3, F1, A1, A2, A8, D1, D4, Q1, V1 to V3, H1, C1, I1, O1 to O8, O11, O13, U1, U2 and X1. B1, B3, B8, T1, X4 to X6 and X10 were judged in part.
- **Left to the project's own tests:** the others, among them names, functions, notifications, zones, buckets, imports, a real subscriber and the data of earlier releases.
- **Checked by neither:** D7, O20, X2 and X9.

Nothing here ran on more than one machine, so the [longer lead of reads](4910-a-read-waited-for-its-round.md) was forced by a switch, and not by a slow network.
