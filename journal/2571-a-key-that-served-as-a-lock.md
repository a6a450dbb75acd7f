# Two blocks held one new key, and both committed

Status: current. [2701](2701-a-commit-confirms-its-free-keys.md) fixes what it leaves open.
Subject: Transactions, isolation and locks (bug).

**How it showed.** An independent check used a row as a named lock: insert it, work, delete it, commit. After a failover or a stall of the holder's node a second block got the key too. Both committed, and an increment was lost.

**The cause.** [520](520-a-commit-confirms-its-row-locks.md) confirms no lock on a free key, since the commit finds out whether it is still free. A key that was given up again leaves nothing in the commit.
[909](909-a-key-taken-and-given-up-again.md) had met this for foreign keys, and mended only those. A unique value, and a key that an update moved away from, had the same gap.

**The fix.** The commit has a check for each key and unique value that the block took and no longer has. A shard that gets one confirms the block's locks on free keys as it does those on rows.
The key's next holder waits for a prepared check. No message or record has a new field.

**Rejected.** To ask the leaders just before the commit leaves a window until the prepare. To confirm every free key would fail a large load at each election, since a leader remembers only 8,192 grants.

**Still open.** If the first block keeps its row and only the rival gives the key up, both commit: `TestKnownBugABlockKeepsAKeyThatARivalHadMeanwhile`.
The rival would have to leave a stored mark, which a block that has lost its locks then checks for each new key. That was not tried.

**Tests.** `TestABlockThatLostAKeyWhichItGaveUpDoesNotCommit`, whose five cases committed before, and `TestABlockCommitsKeysThatItGaveUpOrPassedOn`.

**The cost.** Such a key counts toward the commit's size, and its shard takes part in it. The block can get 40001 without a rival, in the cases of [1392](1392-why-a-lost-lock-without-a-rival-still-fails.md).
