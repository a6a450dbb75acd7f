# Start etcd from a checksummed checkpoint and its log, never from its database file

Status: current.

## The problem

[80](080-checksum-etcd-values.md) put a checksum in every value that we store in etcd, and left deletions, leases and the structure of the pages without one.
We had assumed that such damage would mostly crash a node, and had never tried it. Two experiments showed that one flipped bit on one disk could lose committed data.
The figures are measured, and the raw results are in `bench/results/etcd-bit-flips.txt`.

## One member

This experiment is not in the tree, because a member no longer reads the file that it damaged.
The database has 32 KB: 40 keys, three leases, and updates and deletions on both sides of a compaction. The test flips one bit of each byte in turn, and every bit of the pages' headers.
If the inspection accepts the file, and a record or the structure of a page has changed, a child process starts etcd on it and reports what etcd serves.

| Outcome | Flips |
|---|---:|
| No record changes, or etcd serves the same contents | 27,637 |
| The inspection rejects the file | 5,582 |
| The inspection itself crashes or does not end | 17 |
| The inspection accepts the file, and etcd fails, crashes, or does not answer within 3 s | 239 |
| The inspection accepts the file, and etcd serves other contents | **189** |
| All | 33,664 |

Of the 189, a key was missing in 6, a deleted key was back in 38, and a key had another value in 2 (an older one, in the case that was logged).
The rest changed only revisions (87), leases (32) or the membership (24). The test does not compare the applied index itself, and does not write to the damaged database.
The pages' layout varies from run to run, so the counts will too. The machine was busy, which may account for some of the 19 timeouts among the 239.

A first version of the test inspected more of the files in its own process, and ran out of memory: a damaged page had sent bbolt's cursor into an endless descent. A node would do the same at its start.

## Three nodes

    go test ./test/disk -v -run OneFlippedBit

The test, which passes now, creates 60 tables with a row each, and kills all three nodes. On one node it flips the lowest bit of a leaf page's count of records, which hides the record of one table.
Every remaining record still has the right checksum, and bbolt's own consistency check finds nothing. The test reads the table on every node after the restart, and again after a rolling restart.

In each of the three trials of the complete run, at least two nodes answered that the table does not exist (42P01). In one trial, all three did so after the rolling restart.
An earlier draft saw the error in two trials of three, and no node logged any damage. We did not follow what then becomes of the table's rows.

## Options

These were weighed by argument, except the first.

- **Run bbolt's consistency check in the inspection.** It passed the file in every trial above, since a tree that lacks one record is still a valid tree.
- **Check etcd's history against itself:** no gaps between revisions, consecutive versions of each key, and no deletion of an absent key. Compaction leaves one record for each live key and gaps everywhere, so nothing shows that an old record is missing.
- **Rebuild the database from the log.** The log has checksums, but it is cut after a few thousand entries, and the database is the only snapshot.
- **Always copy from a peer.** A member does so already when there is a leader. When there is none, some member has to start from its own file.
- **Write a digest at a clean stop.** That does nothing after a crash, and it certifies any damage that arose while the member ran.
- **Keep a digest of all records, updated in the transaction that changes them.** This would close the bug. etcd offers an embedding program no hook in that transaction, so it needs a change to etcd.
- **Have the members compare digests at one applied index before any of them serves.** This would close it for a cluster. But a bare majority of two that disagree must wait for the third member, which changes the rules of [237](237-a-restarted-etcd-member-begins-a-new-term.md) and needs their models.

- **Keep the database in memory,** on a tmpfs. Nothing on a disk could then damage it. But a container's `/dev/shm` is 64 MB, and a killed node would leave its file there.
- **Keep our own checkpoints, and replay the log.** We chose this. It is what Raft describes: a snapshot and a log, each with checksums, and a state machine that can be recomputed from them.

## The decision

A running member copies its database to a checkpoint every 2,000 entries and after each change of the membership, and spends at most a twentieth of its time on that.
The file's name holds a checksum of the whole. Every start deletes etcd's database, copies the newest checkpoint in its place, and replays the log from there.
A checkpoint that fails its checksum counts as a lost disk, for which there were rules already. The check is local, so it also protects a cluster of one node.

We first thought that this needed a change to etcd, because etcd records snapshots of its own in the log and refuses a database that is older than the last of them.
But it takes the last record in the file, whatever its index. So a start appends a record for our checkpoint. We also cut the log ourselves, and only before a checkpoint.

Three details matter.

- **A leader's snapshot replaces the log.** So the receiver stores it as a checkpoint before etcd sees it, and that checkpoint counts only once the log has Raft's record of it.
- **A checksum certifies whatever was copied.** A page can be damaged on disk and read again while the member runs. So a copy is first compared with what etcd holds in memory: every key with its revisions, and the membership.
  Each value has its own checksum, and each key's lease must exist. A snapshot is compared with its sender's memory in the same way. A member whose database fails that stops, and its next start repairs it.
- **The old check for a log that has lost its end** compared it with the database's applied index. That index now has a small file of its own.

A directory that was written before this change has no checkpoint. Its database is inspected as before, once, and becomes the first.

## What it does not cover

The comparison with memory does not cover a lease's duration, a key's record losing its lease, or the list of removed member IDs. Damage to one of those would have to happen under a running member, and be read back from disk, before a checkpoint.
The inspection of a damaged copy can still run out of memory. That ends the process, and the next start is sound.

A sector at the end of the log that reads back as zeros cannot be told from a torn write, unless the recorded applied index is beyond it. That is a disk that has forgotten a write, and P6 says when that loses data.

## What an independent check found

Each but the last has a test that failed before its fix.

- **Compactions looked like damage.** A member over its quota compacts four times a second, so the copy's revision was gone before the comparison. Six such attempts stop a member, and every snapshot was refused.
  The digest is now read while the copy is made, and a leader pauses its compactions for a receiver that asked too late.
- **A record's type in etcd's log has no checksum.** One flipped bit turned a hard state into an entry, which took the place of a committed one. Entries' types and terms are now checked.
- **etcd's reader returns overwritten entries** if it starts at the last entry that overwrote them. A member takes no checkpoint at such an index, and such a log counts as damaged.
- **A member that joins by replaying the log** has later members in memory than in its database. It takes no checkpoint until it has reached them.
- **A record's length has no checksum either,** and etcd takes a damaged one for a torn write. A start now looks for a whole record behind the last one that etcd can read.
- **A lone member that elected itself during a long replay** once made etcd panic. Such a member now waits for its election timeout.
