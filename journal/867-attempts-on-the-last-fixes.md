# Attempts to break the last fixes

Status: current.

- **800 and 801.** Held on a running node, with a writer between the copy and the drop: in one simple query and in a pipeline; for reads by `COPY TO`, by key, by a unique index, with a lock, in an aggregate, a lookup join,
  `CREATE TABLE AS` and a refreshed view; for a `DELETE` or an `UPDATE` by a key that was absent; and with `TRUNCATE`, or a rename by either side. Nothing ran for longer than `--retention`.
- **810 and 811.** They left [860](860-a-lost-end-stays-marked.md), [861](861-a-loss-with-a-removed-peer.md), [864](864-ranges-and-foreign-keys-after-a-loss.md) and [866](866-a-rewrite-that-spans-a-loss.md).
  By reading, `ADD CONSTRAINT ... USING INDEX` keeps a suspect index suspect, and for a primary key builds a new one.
- **707.** By reading only: every other flip of one bit in a record's type gives a type that etcd refuses, a checksum that does not match, or an empty snapshot record that it ignores.
- **704** was not attacked.
