# A circle of unique values stopped the feed

Status: superseded in part by [4100](4100-the-feed-sends-writes.md).
Subject: The change feed (bug).

**Found by** an independent check. If two rows swapped unique values, a publication without inserts or deletes failed with 55000. PostgreSQL goes on.

**Cause.** That was chosen in [2783](2783-order-updates-that-hand-on-a-value.md), since no order of the two updates suits a subscriber with the index. But it stopped every other consumer too.

**Fix.** The updates are sent, in the order of the table's other keys. That is right for a consumer without the index, or with a deferrable one.
One that has it rolls the transaction back, and so loses nothing. The remedy is as before, and the node's log now gives it.

**What is left, and why.** That subscriber needs a third update, to a value in between. PostgreSQL has the one that the client used. A commit here keeps only each row's outcome,
so two blocks that went by different values leave the same versions, and the feed cannot tell which to send.
A made-up value would show a row that never was. It may also break a check, or belong to a row that only the subscriber still has.
To keep the client's own takes several versions of a row at one timestamp, in the stored format. We did not build that.

Tests: `TestAUniqueValueIsGivenUpBeforeItIsTaken`, and `TestKnownBugASwapArrivesWithoutTheValueInBetween` for what is left.
