# A scan of many shards bounds its pages of wide rows

Status: current.

A page has at least one row, whatever its share of the round. So `ORDER BY id LIMIT 1`, on 256 shards with rows of 2 MB, took a node of 256 MB to 566 MB.
The gateway cannot bound that by counting replies, because all its calls are under way at once.

A scan of more than 16 streams now sends a *ceiling* with each request. A shard withholds a page that is larger, and reports only its size. The gateway asks again for as many such pages as fit in
16% of its memory, or 32 MB. An unordered scan takes turns with them. An ordered one needs a row of every shard at once, and gets 54000 if those do not fit.

The test is `TestAScanOfWideRowsOnManyShardsIsBounded`.

The costs: two more fields in format version 3; a withheld page is read twice; and an ordered scan that used to pass `--memory`, or to come near it, now fails.
The bound is for each scan, and is not drawn from a quota. Many such scans at once can still pass `--memory`, as `TestKnownBugManyScansOfWideRowsPassTheMemory` shows.
