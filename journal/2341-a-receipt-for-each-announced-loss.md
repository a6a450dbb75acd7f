# Keep a receipt for each announced loss

Status: current.
Subject: Recovery from old, empty, full and corrupt disks (bug).

## The problem

A comparison passes over a shard's commits from before its last announced loss ([2122](2122-known-bugs-by-kind.md)). If the shard went back again, and lost only such commits, nobody was told.
A finished `REINDEX` has a receipt, but a build that is under way, or a `VALIDATE CONSTRAINT`, has none.
`TestTrapASecondLossDoesNotPassForTheFirst` shows the shard electing a leader without an acknowledged write. We did not go on to read a wrong index in SQL.

## Options

At the roofline only a loss pays. Only the last option was built, and none was timed.

| Option | Against it |
|---|---|
| Announce every time | Each restart undoes the operator's `REINDEX`. |
| Keep the lost commits' ids in etcd | Partners name only their last commits, so a deeper loss shows the same ids. |
| Keep the time in the shard's own state, so that a loss forgets it | The shard would stay up, but the log and the store need a new field. |
| **Store a build's receipt before the time is remembered** | A second loss stops the shard until `--trust-disk`, which announces it. |

The comparison asks the shard for a commit that nobody has made, with the announcement's time. The shard logs that it accepts no earlier attempt, as for any that it has not seen, and so the receipt covers them all.
Our first idea was a receipt with every answer that reports a loss. But then the report itself would fail while etcd is slow, and the shard would be let go.

## Next

A leader of the last release answers that question and stores no receipt, so the gap stays during an upgrade. [2438](2438-remember-no-loss-during-an-upgrade.md) closes it.
