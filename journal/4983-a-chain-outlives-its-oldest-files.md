# A chain outlives its oldest files

Status: current.
Subject: Backups, restores and undo.

A chain's links were numbered by counting its manifests, and its slot was named after the first. So a bucket's expiry of the first full backup failed every later backup and restore, and each run read every manifest.

- A link's number now comes from its files' names, and each manifest repeats the slot's name as `Origin`.
- A backup, and a restore of the latest moment, read manifests back to the last full backup. So a backup's report begins there too. Totals in each manifest were rejected: a prune would make them stale.
- Increments before the first full backup are ignored. A gap after it is damage: `verify` fails, and so does a restore that needs the gap.
- A run that finds files of its last full backup missing takes a new one. Before, it went on adding increments that nobody could restore.
- `prune` verifies the full backup that becomes the first before it removes anything. It removes manifests first, so an interruption leaves a chain that verifies. It takes no lock, since a backup needs nothing before the last full one.
- `--full-every` takes the increment first, which leaves uncovered only the time between two snapshots.

## The bucket

| Fault | Cause | Now |
|---|---|---|
| A stalled download hung for good | The library bounds only the wait for headers | A read or a write that stands still for a minute breaks off, and goes on from there |
| A lost answer to a completion failed a good backup | The retry got `NoSuchUpload` | Each upload marks its object, and looks for that mark |
| The library refused uploads to Google's endpoint | Unknown size with MD5 | A file under 16 MB is one request where it was three. Larger ones go in parts of known size. Not tried against that service |
| An expired token was tried 300 times | The library takes it for a passing error | The retries are ours. The profile is read again, and otherwise the error names the token |
| A store may ignore `If-None-Match` | | A full backup writes its plan twice, and warns if both succeed. A probe file was rejected, since a bucket may forbid deletions |

Still open: an increment cannot pass a change to a table's columns, and there is no `restore --table`.
