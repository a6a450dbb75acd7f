# A full backup's lost manifest stopped all later backups

Status: current.
Subject: Backups, restores and undo (bug).

An independent check removed the manifest of a chain's later full backup, and let the changes expire. Every further run said that the directory was not empty, and named a sound file of the first backup.

[3344](3344-a-lost-manifest-looked-like-an-interruption.md) let a run overwrite only what an increment leaves. The error had the file's name without its link's number.

A later link's files are all our own, so a run now overwrites whatever has neither plan nor manifest. Parts that the new backup has no use for stay.
The exception is a list of finished parts, which would pass old rows off as new. That is refused by its full name.

Test: `TestAFullBackupTakesThePlaceOfOneThatHasLostItsManifest`.
