# Wide rows are charged before they are fetched

Status: current. It completes [journal 680](680-withhold-pages-of-wide-rows.md).

## How it showed

Cursors over rows of 1.5 MB took a node of 256 MB past 320 MB, each being charged 64 KB. A search for neighbouring cases found more. With 80 rows of 6 MB, one `INSERT ... ON CONFLICT`
took a node of 512 MB to 747 MB. Reads by key, the check of a foreign key, cursors `WITH HOLD` and a window's `lead` had no bound in bytes either.

## The cause

Each of these bounded a batch by its number of rows, or guessed their size from the batch before. And a portal that was closed gave its scans' memory back only when no other was open.

## The fix

- A node has one quota for what reads hold beyond their rounds (`wideRows`, in [`table/memory.go`](../internal/table/memory.go)). It is 16% of `--memory`, and at least 32 MB.
- Every scan now sends a ceiling. The shard withholds a larger page, and the scan asks again when it has the memory.
- A read by key gives up a batch that passes 8 MB, or for which the quota has no room, and tries a quarter of it. For a single row it waits.
- A call for locks has a limit on the values that it returns. Most callers need none. `ON CONFLICT` keeps 8 MB, and locks a row again to read one that was omitted. The others fail with 54000.
- A window charges the wide blocks that it reads back. A cursor that keeps its rows lets go of a wide one after sending it.

The first attempt let a large newcomer wait at the priority of the holders. They then queued behind it to grow by a little, and all failed after 30 s. Newcomers now wait at low priority.

The tests are `TestCursorsOnWideRowsAreCharged`, `TestManyScansOfWideRowsTakeTurns`, `TestLocksOnManyWideRowsAreBounded` and `TestRowsThatCursorsAndWindowsKeepAreCharged`.
On three nodes of 512 MB, 36 clients then read rows of up to 4 MB in six ways for 25 s. No node passed 406 MB, and admission control refused 26 statements of 200.

## The cost

- A page that runs over its share by more than 256 KB divided by the scan's shards, and at least 8 KB, is read twice, unless the shard's last page was as wide.
- Scans of wide rows take turns, and get 53200 after 30 s. A transaction whose own cursors fill the quota gets it at once.
- An ordered scan whose first rows do not fit in the quota gets 54000, now on 16 shards or fewer too. So does a statement that locks more than that in one batch.

## What is not counted

The replies of one round of a read by key or of a call for locks, while they arrive: up to 12 MB from each node. Before format version 3 a scan is charged after its pages have come.

The case of 80 rows of 6 MB now peaks at 535 MB on the node of 512 MB, which held about 400 MB between those statements. That excess was not traced, and has no test.
