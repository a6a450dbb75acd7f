# A passing error deleted etcd's only current copies

Status: current.
Subject: The control plane: etcd and the elected roles (bug).

## The problem

An independent check stopped one node of three, made a table, and restarted all three with one `open` of etcd's log failing on the other two. Both took their files for damaged, followed the third's old copy, and deleted their own. The table was gone, and `status` said healthy.

There were three causes. `readDisk` counted any error as an empty log. Two members that knew that they had forgotten counted toward each other's recovery quorum. And `discardDisk` deleted at once.

## The fix

- `disk.MayPass` tells a failed system call from a verdict on a file. A reading is made three times, and an error that may pass then ends the start. The member answers nobody meanwhile.
- Only `EIO` that repeats counts as damage, or a bad sector would need an operator. A member that waits with it reads again every 5 s.
- A damaged member says so in its status, and another damaged one does not count it. `status` reports both.
- Damaged files move to `damaged/` ([2431](2431-a-passing-error-dropped-sound-stores.md)).

The same mistake was in the listing of the log and of the checkpoints, and in the reading of the applied index, the mark of a fork, `nodes.json` and `RECEIPTS`. Each took an error for an absent file.

`TestTwoDamagedMembersOfEtcdDoNotFollowAThirdThatIsBehind` shows the quorum. [2439](2439-fail-each-call-of-a-start.md) has the tests that fail system calls.

## A wrong guess

The first reproduction passed before the fix. A start had since gained an earlier `open` of the log, whose error it ignored, so the failure had to be aimed at a later one.

## Cost

Two damaged members of three now wait for `--trust-disk` or a sound disk, even if the third is current: nobody can know that. Real damage is believed 0.2 s later. The status has one more JSON field, which the last release ignores.
