# A third voter was reported too soon

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

**How it showed.** `TestATimeQuorumOfTwoTakesInTheThirdNodeAfterALoss` failed once in ten runs under the race detector. It kills the founder as soon as no replica is moving. The time quorum recovered, but the shard never had a leader again.

**The cause.** The logs show that only the founder had applied the third node's promotion. The second had stored it without knowing that it was committed, so it still needed the founder's vote. The third lacked it, and so could not stand.
The move counted as settled, since most of the three had stored the change ([2120](2120-two-windows-in-growing-to-two-nodes.md)).

**The fix.** A move also waits until every voter has stored its last change, but for at most 5 s. 2120 had turned that down, because a newcomer that dies would keep the move open. The bound answers that.

**The cost.** A move of a shard that has a dead voter is reported up to 5 s later. The window itself remains, as for any group of two: it is only no longer called safe.

**Test.** `TestTrapAThirdVoterSettlesOnlyOnceItHasStoredItsPromotion`.
