# Savepoints are charged to their session

Status: current.

Each savepoint keeps the settings as they were, and each `SET` copies them all. So 900 settings and 20,000 savepoints took a node of 512 MB past 1.5 GB.

A savepoint is now charged to the pool of [journal 217](217-charge-what-sessions-keep.md), with its settings if they differ from those of the savepoint before it. When the pool is spent, `SAVEPOINT` gets 53200.
The test is `TestWhatSessionsKeepIsCharged/savepoints`.

The cost is that a node with less than about 256 MB refuses a savepoint before the limit of 100,000.
