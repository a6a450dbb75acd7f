# Keep the cluster's time on starved nodes

Status: current.
Subject: Overload and memory.

**The problem.** `TestSmallNodesStayInsideTheirMemory` still got 57P03 on a loaded machine ([2161](2161-a-key-range-wins-a-tie.md)). We took execution traces of nodes with a third and a sixth of a core.

**What they showed.** A goroutine that the network wakes waited 45 to 100 ms for the core, and at worst 560. A write to etcd has some twenty such waits, so about a second.
We had guessed at statements and refused clients. But clients' goroutines had only 2 to 16% of the time: admission held them. The collector had up to a quarter, and one compaction a fifth.

1. The timekeeper's term of 1.9 s and its limit count from the request, but the pause before the next ran from the answer. So it fell silent between renewals once a write took 0.75 s.
2. After one failed probe a node asked etcd for the timekeeper, and sent no probe until etcd answered. That can take 5 s of a sample's 6. If the call failed, it forgot the timekeeper.
3. A compaction that is behind never yielded. It and its writer wake each other, and so pass the run queue. They ran for 246 ms of one wait of 561.
4. With a full heap, the check of memory forced 20 of 56 collections in six seconds. Scans' pages were about a third of that heap, and scans still read ahead.

The test is slow because long work gets one slice of 1 ms for each pass through the run queue, a hundred statements share those, and the test waits for all 300 clients' last requests.

**The decision.** Both pauses count from the request. A node probes the timekeeper that it knows while it asks etcd. A compaction that is behind goes to the back of the run queue every 10 ms, or every 1 ms while a call is late.
It does not join admission's queue, as in 2161, where it stood behind every scan. Forced collections are spaced by ten times their length, up to 3 s. No scan reads ahead while the heap is full. No term or lease is longer.

**Measured.** Clusters side by side, with a sixth of a core for each node. The changes were not measured one by one.
Without the change of the pauses, four minutes had 83 and 94 failed renewals, against 165 and 441 before.
With all, three clusters had 3, 7 and 24 in 140 s, and 0, 0 and 1 lapses. One beside them with none had 129, and 3 lapses. So the margin is wider, but a sixth of a core can still lose the time for a moment.

**What is left.** Once a write to etcd takes 1.9 s, no term is ever valid, and at 2 s the client also leaves its member. The next steps are to overlap a term's renewals, and to admit fewer long statements at once on a small heap.
