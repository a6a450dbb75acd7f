# What a check of the tools left open

Status: current.
Subject: Backups, restores and undo (bug).

An independent check saw each of these once. We have neither repeated nor tried to fix them, and they have no test.

- The `restore` of `32c6bd69` loads only the first full backup of a newer chain, and reports success, since the manifest's format is still 1. A new format would make it refuse. The changelog says to restore with the new binary.
- A dump cannot be loaded if a parameter's default calls its own routine, and with an overload beside it the loaded view calls that. A backup makes such a routine twice ([3347](3347-a-backup-lacked-a-routine.md)), and a dump only once.
- PostgreSQL refuses a dumped default that names an index as a `regclass`.
