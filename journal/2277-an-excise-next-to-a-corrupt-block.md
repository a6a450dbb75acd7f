# An excise next to a corrupt block

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

Seed 1799442401014 lost committed rows. We suspected the recent changes to recovery, moves and the row cache. It was none of them.

A node's log had the stack of a failed checksum, inside Pebble's `determineRightTableBounds`, under the discard of a cancelled index.
Pebble 2.1.7 does not check the iterator's error there, nor on the left. It concludes that the file has no keys on that side, and writes a manifest without them.
The node knew of the damage, but could not rebuild yet, and was killed. It came back with a store that had no bad block, and lacked rows.

| Option | Verdict |
|---|---|
| A newer Pebble | There is none. |
| A patched copy of Pebble | The exact fix, two checks, but a whole fork to keep. |
| Remember damage across restarts | The node would still answer without the rows until it can rebuild. |
| Make the same seeks first | Chosen. `Replace` fails and its callers retry. Alone it misses damage that comes between the two reads, and the cuts that ingests make. |
| Restart from the corruption callback, before the manifest is written | Chosen for those cases. Alone it could restart a node again and again. It finds the case by the names on the stack, which a test pins. |

`Replace` also keeps cancellation from Pebble, since a cancelled read would be misread in the same way.

Next: report the bug to Pebble, and delete `store/excise.go` once a release checks the error.
