# A restore did not say how to go on after a new increment

Status: current.
Subject: Backups, restores and undo (bug).

An independent check interrupted a restore of the latest moment, took another increment, and ran the same command. It was told only that the cluster was not empty, since the marker's name has the moment.

It cannot go on to the new moment: its last batch of changes and its definitions are those of the old. To finish the old moment silently would be worse than the error, as the new increment may be the last before a switch. So it now names the `--at` that finishes it.

Test: `TestAnUnfinishedRestoreOfAnEarlierMomentSaysHowToGoOn`.
