# Jobs go on without a node whose disk hangs

Status: current.
Subject: Backfill: scanning, sorting and SST ingestion (bug).

**How it showed.** An independent check froze one file system of three during a backfill. The traffic failed over, but a build of one second had not ended after a minute.

**The cause.** A job's calls end when the transport gives their node up, and a node whose disk hangs still answers. The check met one such wait: a delivery looked its shard's leader up once, and needed that node's copy.
A reading of the code found the others: tasks on that node, pulls from it, its part of a catch-up pass, a step that it had taken as a leader, and a replica's fetch from it.

**The fix.** A timeout would start slow work again for ever, so each wait looks at who leads.

- A node is *sidelined* once a write of its log has taken 5 s and it leads no shard. It then reports its tasks as failed, and ends the pulls, passes and fetches that wait for it. If all disks hang, the leaders stay, and keep their work.
- A delivery asks for the leader and the replicas every 2 s, and never cancels a copy that it needs.
- A step at a leader counts as lost once that node names another leader.
- A node redirects as soon as Raft knows another leader. Its shard learns that only between entries, and an ingest that hangs stops all applying. Repeated runs of the new test found this, as a split that never ended.

**Wrong guesses.** We blamed that split on the founding of its shards, until we had its stacks. We meant to probe the disk, since an idle node might not notice. But leaders log new GC limits every few seconds anyway.

**The test.** `TestJobsEndWhileADiskHangs` holds 14 jobs at different steps, and then hangs one disk. It also hangs one in a delivery, and in a split. With a frozen file system, four builds took 3 to 11 s; with a paused node, one took 10 s.
No test forces a hang inside a fetch.

**The cost.** A goroutine for each such call. A split still waits 10 s for the hung replica at each part of 64 MB. It needs all three disks to found its shards, and is rolled back otherwise. A disk whose reads hang while its log still syncs is not noticed.
