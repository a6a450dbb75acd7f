# A write waits for about a second at most in the last round

Status: superseded in part by [2762](2762-a-write-leaves-a-doubt.md). The shorter wait remains, and some wait must.

**How it showed.** In the last round of a unique build, one insert was prepared and its outcome held back. Another of the same value waited for as long as that lasted. A very large commit can last for minutes.

**Why some wait must remain.** Suppose that no write waits or is refused until the gate closes. Writers can then always keep one write of a value undecided, while another of that value has committed.
The job may not close the gate then, for the first may commit. Nor may it fail, for the first may abort. By the time that it knows, there is another such pair.
It cannot abort the first write either, which is committed as soon as all its shards have prepared. So a build that always ends, and fails only for committed rows, has to make some write wait.

**Fix.** The wait is bounded. A shard that refuses an attempt as busy now names the oldest index in which it met the other. If for one second that is an unpublished index in its last round, the write leaves out its entries there.
It commits with an inconclusive objection, and the build starts again ([journal 1030](1030-start-a-build-again.md)). A shard keeps an attempt for up to a second, so the whole wait is below two.
A write that also conflicts on a row, or in an older index, would wait without the build too. It goes on waiting, and the build is left alone.

The refusal had a field for the key already. A leader of the last release leaves it empty, and the write then waits as before. So does a write that is too large to be sent to all its shards at once, if its unsent parts hide the reason.

**Tests.** `TestInTheLastRoundAWriteOvertakesACommitThatIsStuck` and `TestAnAlterTableStartsAgainWhenAWriteHasOvertakenAnother`.

**Cost.** A build that would have ended after the slow commit now does its backfill again.

**Rejected by reasoning.** With no wait at all, a value that moves from row to row would restart the build for ever, because a commit's outcome reaches the shards after its client.
