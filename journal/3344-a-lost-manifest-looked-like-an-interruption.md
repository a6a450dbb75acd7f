# A lost manifest looked like an interruption

Status: current.
Subject: Backups, restores and undo (bug).

An independent check removed the last increment's manifest. `backup verify` passed, and a restore gave the rows of the run before, without a word. The same held for a later full backup.

An interrupted run leaves just those files, so the two could not be told apart.

Each later link now ends with an empty file, `finished`. Without a manifest beside it, `verify` fails, and so does a restore to the latest moment. The error names the last moment that `--at` can still give.
The next run takes a lost increment again, or a full backup if the cluster no longer has those changes.

A file that says "begun" and is then removed would have no window between two writes. But a bucket may forbid deletions, and there it would never notice.

The cost is one more file for each run. The loss of both files, or of all of the last run's, still cannot be noticed from the backup alone.

Test: `TestTheLossOfTheLastManifestIsNoticed`.
