# A range of the primary key wins a tie with a full scan

Status: current.
Subject: Overload and memory.

**The problem.** `TestSmallNodesStayInsideTheirMemory` took up to 390 s, and twice lost its schema leases on a machine at a load of 200 to 400. We guessed that syncs held each node's only processor.
But a profile showed scans of `id <= 20000` decompressing rows far beyond that key, for over three minutes each. By the statistics the range had every row, so it cost the same as a full scan, and that came first.
Any table that grows at its end after it is analysed is open to this.

**The decision.** The range comes first, since it can never read more. The test then passed in 98 and 77 s, on four busy cores where it had not ended after 220 s.

**What is left.** With a sixth of a core for each node, the test still loses leases. Go's collector takes about two fifths of such a node, and compactions a quarter, and neither gives way to a late renewal.
We had compactions call `admission.GiveWay` at each write. In two pairs of runs side by side that gave 894 and 3,125 errors, against 346 and 132 without, so it is not in the product.
The next step is to trace one late renewal through the run queue.
