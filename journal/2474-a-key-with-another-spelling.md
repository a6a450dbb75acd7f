# A key with another spelling stopped a restore

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. A `numeric` key 1.5 became 1.50. The increment verified, and its restore found "a change to a row that the copy does not have".

**The cause.** The stored key is the same, so the feed sent an update without the old key. A batch knows its pending rows by their text.

**The fix.** The feed sends the old key whenever it is spelled otherwise. That costs printing an updated row's key twice more.

**The test** is `TestAKeyThatGetsAnotherSpellingIsReplayed`.
