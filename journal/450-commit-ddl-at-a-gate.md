# A transaction edits a private schema, and its rows decide the commit of its DDL by closing a gate

Status: superseded in part: since [1730](1730-a-blocks-jobs-stay-hidden.md), a job no longer commits its block. It replaces the first half of [221](221-a-rollback-fails-if-ddl-has-committed.md), whose rule now applies only to jobs, and the one-by-one drops of [90](090-check-all-objects-before-ddl.md).

## The problem

Rails, Django, Alembic, Flyway and Prisma wrap each migration in a transaction that mixes DDL with rows, and end it by recording its number in a table. Our DDL committed as it went.
A migration that failed half way left a schema that its tool could neither repeat nor undo. The catalog is in etcd and the rows are on the shards, so no one commit covers both.

## Options

None but the last was built.

1. **Move the catalog into the shards,** as CockroachDB has it. Leases, the owner's terms and jobs all rest on etcd's compare-and-swap with the catalog's version, so this rewrites the project's core, and cannot be upgraded to node by node.
2. **Publish each statement at once, as a hidden object, and undo it at a rollback.** Each statement then waits for a version to settle, and one paused node stalls every statement for a lease period. A client that disappears leaves work to clean up.
3. **Let every statement read a pending commit's outcome at its own snapshot,** as it does with a write intent. That would be strictly serializable, but puts a read of one key in front of every statement of the cluster.
4. **Keep the DDL in the gateway's memory, and commit in two phases.** A statement costs no round trip, and a rollback nothing.

## The design

A DDL statement copies the transaction's schema and edits the copy. Ids come from a counter of their own, in blocks, since rows are written under them before the catalog knows. Nothing is locked.
Whenever the node leases a new version the copy is rebased on it, and fails with 40001 if one of its objects has changed. Index entries were already derived only at commit, so an index on the transaction's own rows needs no build.

`COMMIT` records one job with all the changes:

1. **Reserve.** One version reserves the objects and new names. It takes offline only the tables whose two definitions cannot be served side by side.
2. **Decide.** The gateway commits the rows, and in the same transaction closes a gate. The gate is the one of index builds, used the other way round: if the gateway does not report in time, the owner objects, and the gate's shard orders the two.
3. **Install,** in one version, or in several while the tables stay offline if they exceed etcd's 128 operations.
4. **Retire** what was dropped, by F1's states.

Without rows and with nothing offline, the first version installs.

## What a crash leaves

| Who stops, and when | What is left | What happens |
|---|---|---|
| The gateway, before `COMMIT` | Row locks, and a counter in etcd for each new sequence that was used | The locks end with the node's transaction. The counters stay: see KNOWN-BUGS |
| The gateway, before its rows commit | The reservation | The owner sees that the node has no lease, or waits a lease period and a second for each 256 KB. It objects at the gate and ends the reservation. A late commit is refused by the objection, then by the missing reservation, then by the fence |
| The gateway, while they commit | Prepared writes | The shards recover the outcome as for any transaction. The owner's read of the gate waits for that |
| The gateway, after they commit | A closed gate | The owner finds it closed, and installs |
| The owner, at any step | The job's record | Each version commits with the record, so its successor goes on |

`commit_model_test.go` explores these with the shipped transitions (299 states), and finds a counter-example without the gate, without the check of the reservation, and without the fence.

## What it gives up

- **The rows are visible one version before the definitions,** where a table stays online. A statement that fails on an unknown name therefore waits for the reservations and tries again, but `SELECT *` and the catalogs can show the old definition meanwhile. Taking every written table offline would close that, and would stall a busy table for each migration that updates a row of it.
- **A small table that has rows is not altered inside the transaction.** That would have to lock its rows until `COMMIT`, and fail the migration if anybody inserted. A job does neither. An empty table has no rows to lock, so it is altered inside, and the owner checks after a fence that it is still empty.

A node that has just failed would keep a table offline for its lease period. So a commit that takes a table offline which is to stay in service first publishes a version that changes nothing, and waits that node out while the table still serves.
