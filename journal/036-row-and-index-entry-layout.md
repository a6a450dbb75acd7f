# Store whole rows, end index keys with the primary key, and route by key hash

Status: current.

**Problem.** The write path and the backfill must derive the same entry from the same row, to the byte. The backfill
does it once for every row, and the least that storage costs is about 550 ns a row (from an earlier experiment with Pebble, not
measured here). So deriving had to be one pure function, well below that. It is `table/codec`.

## What a row's value holds

1. Only the columns that are not in the primary key. Saves 2 to 9 bytes a row for an integer key.
2. The whole row.

Chose 2. A key cannot give back every value: `1.0` and `1.00` must have the same key, and so must `0` and `-0`. With 1,
every reader of a row needs the key, the types and that exception. With 2, a shard can filter or update a row from its
value alone, with no catalog. The cost is a few percent of a 150-byte row, and more if the key is a long text.

Secondary entries do pay for the exception, because there are many and they should be small. Their value is empty unless
the index has INCLUDE columns, or a key column of such a type. An index-only scan is tested to return the very value
that was stored.

## Where the primary key goes in a unique index

1. In the value, so that two equal values collide on one key. The store then enforces uniqueness for free.
2. At the end of the key, with a length that says how much of the key must be unique.

Chose 2. With 1, a half-built index cannot hold two duplicate rows at once. One overwrites the other, or a delete of one
erases the other's entry. TiDB's tracker has both (issues 40698 and 40730). With 2 the check is a short scan under a
prefix, and a duplicate is two adjacent entries.

## Routing

The hash is over the key bytes of the routing columns. Equal values have equal bytes, whatever their scale or integer
type, so no second encoding is needed. It also means that an entry's shard follows from its key alone. A lookup needs
that: it has only the primary key from the end of an entry.

NULL is often most of a column. One hash value cannot be split, so NULLs go to the shard of their row. The price is
that `IS NULL` asks every shard. Other very common values were later spread over several shards too: see
[131](131-spread-frequent-index-values.md).

## Limits

A key may take 4,096 bytes, and a row 8 MB. PostgreSQL's limit for a key is 2,704 bytes, but after compression, so some
long repetitive keys that it accepts are refused here.

## Measured

`BenchmarkDerive`, one bigint key column and a composite primary key: 79 ns a row, no allocation. One run, on a shared
machine.
