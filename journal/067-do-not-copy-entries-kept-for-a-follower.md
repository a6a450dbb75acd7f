# Do not copy forward log entries that are kept only for a follower

Status: current.

Found by reading, then shown by a test.

## Symptom

With one node away and many shards, the other nodes rewrote their logs ten times a
second, and flushed their stores each time, with no writes coming in. In the test, 60
shards took 393 KB of commands. The two logs then grew by 2.0 to 4.5 MB in six idle
seconds (four runs). The bound there is 128 KB. At the real bound of 32 MB the same
would be hundreds of megabytes a second; that figure is scaled, not measured.

## Cause

Two rules, each sound alone, interacted. A leader keeps entries for a follower that
is behind. And a small group that pins an old segment is copied to the end of the
log. With enough groups, the copies alone are over the bound, and count as new
writes, which start the next round. A copied entry also counts as recent again, so
the limit on waiting for the follower never reached it.

## Fix

Entries that are kept only for a follower stay where they are. The log grows to its
limit for that, 96 to 512 MB, and then they go and the follower gets a snapshot.

## Why the tests missed it

They had one or two shards, and watched the log's size, not how much was written to it.
