# Count statements at the gateway, with atomics

Status: current.
Subject: Security and operations.

A new user could not find the slow query: there was no `pg_stat_statements`, `log_min_duration_statement` logged nothing, and `pg_stat_user_tables` was NULL.
The budget was 2% of a request of 60 µs, so 1.2 µs. The floor is two readings of the clock and two cache lines that other cores write, about 150 ns.

## Where the counts live

| Option | Verdict |
|---|---|
| A map under a mutex, as in PostgreSQL | Not built. It hashes on each call, and a goroutine that is preempted with the lock stalls every session. |
| Counts in each session, merged by the reader | Not built. No line is shared, but memory is sessions × statements. |
| **One entry a node, with atomic counts, and a pointer to it in each prepared statement** | Chosen. At 500,000 calls a second of one statement, its line would be in transit about 5% of the time. That is computed, not measured. |

An evicted entry is flagged and gives up its text, so a pointer keeps only its counters. Eviction goes by recent time, and not by calls as in PostgreSQL: the rare slow query is the one to keep.
A reader asks four nodes at a time and merges as it goes. The relays were no use here, since each would hold a whole group's replies.

The fingerprint and the shown text come from our lexer. libpg_query has both, but each would parse the statement again in C. The lexer also takes out every string, so no password is kept.
Unlike PostgreSQL's, the fingerprint tells `t` from `public.t`, and `true` from `false`.

## Cost, on a shared machine

| | |
|---|---|
| `BenchmarkRecord`: the clock twice, one statement, one table | 191 ns on one core; 178 ns a call in all when four cores do nothing else; no allocation |
| Share of a gateway's profile, reads by key at 46 µs each, prepared | `record` 0.46%, counting rows and scans 0.65%; the clock is extra |
| The same in the simple protocol, which looks its entry up under a read lock | 1.7% and 0.3% |
| A new statement, with its share of evictions | 10.5 µs |
| Reading 5,598 statements from three nodes | 15 ms |

## Wrong guesses

- I keyed entries by the login's role. Without passwords a login does not look its role up, so every user was the administrator, and saw its statements. A dropped user's role has the id 0 too, and is now refused.
- Failed statements are not counted, as in PostgreSQL. But the slowest query of an application with a `statement_timeout` never succeeds. Its time is kept apart, for the advice.

## Next

The counts end with the process; PostgreSQL saves them at a clean stop. The work of foreign keys is missing from the tables' counts. `pg_stat_reset` is missing.
