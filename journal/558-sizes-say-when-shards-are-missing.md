# Sizes say when shards are missing

Status: current.

**How it showed.** By reading: `ledgerline.indexes` and `pg_relation_size` added up the shards that answered within 3 s, and gave the sum without a word.

**Fix.** The client gets a warning with the number of shards that are left out. It is no error, because an operator needs these sizes when disks are full and shards are down.

**Test.** The last case of `TestAdviceOnIndexes`.

**Cost.** None.
