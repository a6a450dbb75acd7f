# A list of duplicates held up a connection

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness.

**How it showed.** The simulation found it in CI ([2321](2321-two-ways-in-which-a-unique-build-delays-an-insert.md)): on a slow network, one gateway's inserts stalled for 45 ms while a unique build failed.
We ran only that experiment, with a network of 2 ms and sockets of 64 KB, and printed each frame of over 32 KB. One seed of four failed, with 51.1 ms against a bound of 50.4. A frame of 2,015,945 bytes had left 9 ms into that insert.

**The cause.** It was the answer to the owner's poll, with one shard's 1,000 pairs of duplicates. Each key had a kilobyte, and the largest keys would make 8 MB for each shard.
The replies to the prepares of the owner's own clients waited behind it.

**The fix.** A shard stops at 128 KB of keys, which is the size of a build's other pages. A node that has several such lists gives one to each poll.

**The tests.** `TestTheListOfWideDuplicatesIsShort` and `TestAPollGetsOnePageOfDuplicates`.

**The cost.** `ledgerline.duplicates` lists fewer than 1,000 rows of a shard if their keys have over 64 bytes.

**What is left.** The next largest frames were the planner's samples, of up to 260 KB, and replays of 90 KB. The transport still sends each message in one piece ([649](649-count-a-long-frame-as-heartbeats.md)).
A second connection for large replies would cure the whole kind, but doubles the sockets of a large cluster, and was not built.

**A seed that no longer shows it.** 1799520000472 passes at 59ae876a, where it has another trace.
