# A passing error made two nodes drop sound stores

Status: current.
Subject: Recovery from old, empty, full and corrupt disks (bug).

## The problem

An independent check held a lock on `store/LOCK` while two nodes of three started. Both set their stores aside, and no shard had a leader again. With `--trust-disk` the shards went on from the third, which was behind, and both nodes then deleted the only copies of the last writes.

`openOrReplaceStore` took every error but `EACCES` for corruption. `discardDamaged` took healthy peers for proof of a copy that is as new, which they are not after an accepted loss.

## The fix

- The store is opened up to three times. An error that may pass then ends the start, with the files untouched. For a repeated `EIO` the store is dropped only if the peers say that they can restore it.
- A failed read of a table is repeated before it counts as corruption.
- A node that has `--trust-disk`, or has announced a loss, says so to its peers. It and they then write `damaged/KEEP`, and never delete that folder.
- `status` names `damaged/`.

`TestAStoreThatAnotherProcessHasLockedIsKept` and `TestWhatWasSetAsideOutlastsAnAcceptedLoss` show it.

## What we did not do

- **Ask the peers before every drop at a start.** After a power cut they cannot vote until they have heard from this node's replicas, so all would wait.
- **Reopen what was set aside.** That now takes proven damage, so it would fail again. What an earlier release has set aside is moved back by hand, as the manual says.
- **Wait for a descriptor while Pebble cuts a file.** We guessed that it drops a side of a file that it cannot open, as after a failed seek. A test showed no loss.

## Cost

A node exits where it used to repair itself, if the error lasts. With a bad sector in the manifest it exits until its peers vote. After `--trust-disk`, `status` is degraded until the operator has removed `damaged/`.
A peer learns of an accepted loss by asking each second, so it misses one if it is down for as long as that process runs.
