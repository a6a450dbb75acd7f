# Derive index entries at commit, from buffered rows

Status: current.

**Problem.** A transaction may stay open for minutes, while an index goes through all its states. It must not hold the
change up, and must not fail because of it. Yet it must see its own rows through every index, even one that is younger
than those rows.

## When entries are derived

1. At the statement, and the change waits for old transactions. PostgreSQL does this. One idle session stalls a build.
2. At the statement, and the commit fails if the schema has moved on. Every change then aborts transactions.
3. At the statement, and the commit patches the entries. TiDB tried it, and missed a unique check (its issue 20910).
4. Only at commit, from buffered rows, under the lease held then.

Chose 4, as the design proposed. There is one path, and it is the path for every write. If a shard refuses the version,
the same rows are derived again. Each buffered write keeps the row that it replaces and that row's timestamp, so the old
entries are known without a read, and the commit fails if they are stale.

The cost is memory at the gateway. A transaction may write 64 MB, entries included. So an index that appears while a
transaction is just under that limit can push it over. That is the one way left for a change to fail a transaction.

## Entries that do not change

Most updates touch no indexed column. Writing their entries anyway would turn a one-shard commit into one on several
shards. Skipping them has lost data elsewhere (YugabyteDB 30653, CockroachDB 166122): the entry may not exist yet.

Here it is safe. If a write leaves an entry as it was, then either an earlier write put it there, or it is the entry of
the row in the backfill's snapshot. We did not want to rely on that argument alone, so `maintain_test.go` runs the real
`maintain` over every history of two rows, of any length, in every mix of neighbouring states.

| Sequence of index states | Final states reached | Index equals table |
|---|---|---|
| as shipped | 679 | in all |
| with the backfill repeated at a later snapshot | 1,160 | in all |
| without delete-only | 1,336 | no |
| with three versions in use | 1,336 | no |
| with the backfill before every node writes | 1,958 | no |
| with a drop that skips write-only | 891 | no |

The model has no crashes and no garbage collection. Tests on real processes cover those.

## Seeing one's own rows

1. Derive the entries of all buffered rows for each scan. Simple, but a transaction of n statements costs n².
2. Keep a sorted index of entries for each version of each row, and undo it at a rollback to a savepoint.
3. Keep a sorted set of every key that any version has had. A key counts only if the version that the reader sees
   derives it again.

Chose 3. No key is ever removed from the set, so savepoints and open portals need no code of their own. A row that is updated a
thousand times under one key is one element. The set is built only when a statement needs it, so an autocommit COPY
builds none.

A scan of a table that the transaction has written sends no filter to the shards. They would run it on rows that the
transaction has replaced: delete the rows with `qty = 0`, select on `100 / qty`, and the shard divides by zero. So such
a scan ships whole rows, which is slow on a large table.

## Checks

`TestEveryReadAgreesWithAModel` runs random transactions with savepoints against a map, and reads through five forms of
index with random ranges. It passed at its first run, which proved nothing about it. So seven faults were put into the
code by hand, one at a time, in the overlay, the bounds, the merge and the unique check. The package's tests caught each.
