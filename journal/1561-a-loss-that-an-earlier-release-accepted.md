# A loss that an earlier release accepted may have to be accepted again

Status: current. The bug is open (`TestKnownBugALossThatAnEarlierReleaseAcceptedMustBeAcceptedAgain`).

**How it showed.** A cluster of format version 4 built an index under a later binary, which stored a receipt ([1440](1440-a-receipt-for-each-build.md)). Its shard lost that build and some elections, and went on by `--trust-disk` under `2f7de1f`.
After the upgrade and a crash, the shard stayed down, and asked for `--trust-disk` again. That makes the indexes suspect once more. Nothing further is lost.

**The cause.** `2f7de1f` does not know the receipt, so it neither deletes it nor moves past its term. The shard waits only while its log is still behind the receipt.

**Why it stays.** The catalog counts the loss, but does not say whose it was. To take it for every shard's is the bug of [1443](1443-one-accepted-loss-released-every-shard.md).
To store no receipt until `2f7de1f` can no longer return would bring back the wrong answers of 1440 during an upgrade. Both are worse than a shard that waits and says why.
