# Resolve a system name in one place, and fix what else an independent attack found

Status: current.

An independent check read the code of commit `bb5d111`, and attacked `ledgerline dev --secure --memory 512MB` from outside: without a login, and then as a user with grants on two tables.
It took about half an hour. All figures were measured once, on a busy machine. Each fix has a test that fails on that commit.

## What it found

| Severity | Finding | Fix | Test |
|---|---|---|---|
| Critical | Any user could call every superuser's function, by spelling it `"ledgerline.drain_node"(1)` or, if it returns rows, `ledgerline.duplicates.pg_catalog(9)`. So it could steer jobs and nodes. It could read any table, through the error of `"ledgerline.estimate"('CREATE INDEX ON secret ((card::int))')`. | One function names what is looked up | `TestASecureCluster/other_spellings_of_a_name` |
| High | A backup reported success, and its restore then stopped for good before the sequences, users and grants. It took an index on a `CASE`, an `ARRAY` or a constant, or one routed by keys with a comma, a quote or a bracket in them. | Definitions are printed so that they can be read back | `TestEverythingComesBackOnAClusterOfAnotherSize`, `TestRouteByReadsWhatADefinitionPrints` |
| High | A user's change of its own password named the role only by name. Delayed until after `DROP USER v; CREATE USER v SUPERUSER`, it set the new role's password, in three tries of three. | The change carries the role's ID | `TestADelayedChangeOfPasswordMissesANewRoleOfTheSameName` |
| High | A user with 330 sessions filled the queue of jobs with `TRUNCATE`s. Six `REVOKE`s of six got 54000. Changes of password take the same queue, and need no grant. | Users get half of the queue | `TestAUserCannotFillTheQueueOfJobs` |
| Medium | A list of `WITH` queries that each read the one before made a plan of any height. `EXPLAIN` of 10,000 took the node to 714 MB, since indentation grows with the square of the height. No node crashed. | At most 5,000 operators above a scan, and the indentation is charged | `TestSessions/DeepNestingIsRefused`, `TestExplainChargesItsIndentation` |
| Medium | SASLprep of a 3 MB password took 166 MB outside any quota, and 3.5 s under a timeout of 2 s. That is also what made the delay above easy. | At most 1,024 bytes | `TestAHugePasswordIsRefused` |
| Low | SCRAM-SHA-256-PLUS was accepted without channel binding, and the reverse. No downgrade follows from that, as the header is signed. | Refused, as by PostgreSQL | `TestASecureCluster/channel_binding` |

A backup that was taken before the second fix holds the wrong text in its manifest, so take it again.

## The decision

[Journal 331](331-check-privileges-on-the-parse-tree.md) avoided resolving scopes in the check of privileges, because a second binder could disagree with the first. It still resolved the names of functions, and there were three ways to do that.
The check took a name's last part, the binder joined its last two, and functions that return rows joined all parts but `pg_catalog`. A name that the check did not know passed as a built-in function.

Refusing dots in quoted names would have left the other spelling open. Checking inside each function would have put the rule in two places. Now all three call `bind.SystemName`, for views too, so the check sees the very key that is looked up.
Views that are defined in SQL were not given to the check at all. There is none yet, and they now start closed like the rest.

The printer of expressions had been written for `EXPLAIN` and `pg_indexes`, where nobody parses its output. After the fix, 159 definitions with different expressions, defaults and options were each printed, run and printed again, and came out the same.

## What held

- **Logins.** A wrong or empty password, a replayed proof, a stripped or forged channel binding, another user's name inside SCRAM, 15 malformed SCRAM messages, and startup packets that are too short, too long or followed by plain text. A cancel request with a wrong or empty key did nothing, on the session's node or another.
- **Certificates.** None, a user's, the administrator's, and a stranger's for a client and for a node, on SQL, gRPC, etcd's peer paths, the console and pprof, also with `..` and its encodings in the path. Only a node's reached etcd.
- **HTTP.** `/metrics` and `/status` had no name of a table or an index, nor the cluster's ID. The console refused another origin's POST, and a user that is no superuser. Its scripts never assign HTML; that was read, and not tried in a browser.
- **Privileges on tables and views.** About 50 statements with subqueries, `WITH` queries that shadow or write, odd spellings, `EXPLAIN`, `ANALYZE`, `REINDEX`, `COPY`, `copy_shard` and snapshots. The existing tests of prepared statements after a `REVOKE` and of signals were run, and the code was read.
- **Greedy statements.** Of 40 with endless recursion, deep nesting, huge joins and extreme window frames, each ended with an answer or a clear error. The nodes stayed under 330 MB until that `EXPLAIN`, whose peak hid those of the seven that followed it on its node. A timeout of 2 s ended the slowest after 4 s, as planning and execution each get their own.
- **Backups.** One was taken while six clients made transfers, and restored on one node with two shards. Every one of 100,000 balances agreed with the log of transfers. Seven kinds of damage were each refused with nothing written.

## What is left

These are in [SECURITY.md](../docs/SECURITY.md#what-it-does-not-protect-against): an error in an index's expression showed a value to a user that may only update the table, `EXPLAIN` shows it the table's size, and a user's jobs can push older ones out of the history.

The transport's own handshake, endless input before a login and floods of silent connections were left to `TestASecureCluster`. `--etcd`, the replacement of an authority and backups under faults were not attacked.
