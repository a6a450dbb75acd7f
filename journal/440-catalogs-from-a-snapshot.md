# Compute the system catalogs from a snapshot for each user, keep it until the next garbage collection, and look rows up by key

Status: current.

Every migration tool failed at its first catalog query, and one `pg_dump` reads 49 catalogs. Their SQL changes with each version, so the catalogs had to be relations that any query can read.

## Where the rows come from

- **Stored tables, as in PostgreSQL.** Every schema change would have to write them atomically with etcd, and a transaction's private schema would need private rows. Not built.
- **A function for each table that walks the schema.** The few views that we had worked so. But each must repeat the check of privileges, and one omission leaks a table.
- **A snapshot (chosen).** One function lists the objects that a user may see in one schema. All tables and all functions read only that list, so there is one check. A private schema is just another schema.
  `information_schema` is SQL over `pg_catalog`, and inherits the check. A test reads every relation as an unprivileged user and looks for a hidden table's names.

`tables.txt` declares all the columns with their constant values, so a catalog of things that cannot exist here costs no code.

## Speed

With 500 tables `pg_attribute` has about 11,000 rows, or 10 MB by calculation, and at the limit of 10,000 tables twenty times that. Computing them for each statement makes a tool's hundreds of queries slow,
and keeping them costs every node memory for nothing. So the node holds a snapshot by a weak pointer: a run of queries shares it, and the garbage collector takes it afterwards. The statement that computes a table is charged for it.

Tools run a correlated subquery for each column or index, and a scan for each is quadratic. The planner now passes equalities down to a virtual table, and the executor builds a hash index at the second lookup.
Measured once each with `go test ./test/sql -run '^$' -bench Catalogs`, on three cores of a busy machine, so only the large ratios mean anything:

| 500 tables, ms | Scans | Lookups | PostgreSQL 15 |
|---|--:|--:|--:|
| One table's columns | 33 | 2.9 | 0.4 |
| The same from `information_schema` | 22 | 6.4 | 2.3 |
| A subquery for every column | 2,129 | 27 | 14 |
| Every index, with a subquery | 2,225 | 15 | 46 |

The first column averages 2 runs and the others 10, so its first two rows are mostly the cost of computing the snapshot.

A function of the session with arguments used to be declared volatile, to keep it off the shards. That also made the planner apply `attrelid = 't'::regclass` after all joins.
Such functions are now stable, and `Expr.NeedsSession` keeps them at the gateway.

## OIDs

A table, an index, a sequence and a foreign key use their ids. Other constraints, defaults and labels have none, and storing one would change the catalog's format for a number that only clients use.
They get a hash of their table's id and their name, so every node agrees.

## Other applications

The schemas that Debian ships for Roundcube, PowerDNS, Request Tracker, MediaWiki, Icinga and Zabbix were loaded once each, directly and as dumps from PostgreSQL. The only statements refused were the stored functions
and triggers of the last two. Redmine's migrations, run by ActiveRecord with stand-ins for its models, left the same `schema.rb` as on PostgreSQL, but for the line about `plpgsql`; 20 of its 301 need more of Redmine, and failed on both.
These runs led to two changes: `DEFAULT NULL` is not shown as a default, and `DROP FUNCTION IF EXISTS` succeeds. None of them is kept as a test.

## Wrong guesses

- I listed the schema `ledgerline` at first. `\dn` showed it as a user's, and any tool that dumps or empties all schemas would have treated it so. It is left out.
- I made the administrator the owner of `public`, with no ACL. A dump then changed that schema's owner in the database that it was restored into; with the owner corrected, it revoked everybody's `USAGE`.
  Only comparing the dump of the restored copy with the original showed these.
- A dump writes `lower((email)::text)` where a query has `lower(email)`, and the binder kept only the first cast. It now drops both. An index of format version 2 that spells the cast out no longer matches, and must be made again to be used.
