# A block takes its lost locks again

Status: current. It fixes the first bug of [journal 1395](1395-breaking-the-check-of-a-blocks-reads.md).

**How it showed.** After a failover, a block that kept reading its own inserts got 40001 at its 512th query, without a rival.

**The cause.** A loss was never forgotten. So each query compared all the block's keys, until their sum reached the bound of [journal 1390](1390-a-false-error-after-a-lost-lock.md).

**The fix.** After a comparison that found no rival, the block's next statement first takes the locks of its rows and keys again, and compares once more. If it got them all and nothing has changed, the loss is forgotten.
That is done between statements, because a running one has locks that the buffer does not show. Three things keep the wrong answers of journals 1390 and 1394 away.

- Requests to a shard ask about any loss since the last one, so a second failover is noticed. No message has changed.
- A cursor from before that statement still compares, since its snapshot may have a rival's row that is gone.
- The commit forgets nothing. It is still refused if another may have had one of the row locks.

The block waits for none of these locks. If another has one, it goes on comparing.
A block with over 1,024 locks first uses half its bound. A leader that has granted 8,192 locks vouches for no lost one, so taking them early could fail a commit that would have passed.

**The tests.** `TestALongBlockThatReadsItsInsertsOutlastsAFailover` was the known bug's. The four tests after it cover a second failover, a lock that is taken, an older cursor and the commit.

**The cost.** One statement after a failover locks and reads all the block's rows and keys, and gets 57P03 if one of their shards is down. A block that cannot get a lock back tries after each comparison.
One that restores so many locks on a shard, and has also updated a row there, gets 40001 at its commit, as in journal 1392.

**Not fixed by this.** `TestKnownBugFailoversFailATransactionThatHasNoRival` stays. To find a row unchanged says nothing of a rival that only locked it, so the argument of [journal 1392](1392-why-a-lost-lock-without-a-rival-still-fails.md) holds.
