# A clean stop released a shard that had lost a build

Status: current. It corrects [1440](1440-a-receipt-for-each-build.md).

**How it showed.** In an independent check, a shard was down because it had lost a table's rewrite. Its node was stopped with SIGTERM and started again,
and the shard then served the table as empty. With `--trust-disk`, which is the restart that the log asks for, no loss was announced, so a lost index stayed in use.

**The cause.** Only a replica's recovery reads the build's receipt, and a replica that was shut down cleanly has no recovery. A replica that lacked a build did not keep its node's shutdown from counting as clean.

**The fix.** It does now, as one that is below its minimum log position already did.

**The test.** `TestACleanStopDoesNotReleaseAShardThatHasLostABuild`.

**The cost.** After such a stop, all of the node's replicas wait for their peers, as after a crash. No format or message changes.
