# A member of etcd leaves the proof of a clean stop in the memory of others

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

## The problem

With one of three members down, or two of five, a clean restart of another stopped the cluster until an operator came. The member could not tell its disk from an old copy, and waited for a recovery quorum.
Replicas record a clean stop in etcd. A member cannot: etcd has no leader without it.

## Options

| Option | |
|---|---|
| A mark on the disk | It is copied with the disk. |
| A random token, on the disk and at others, which the next start uses up | A start on an *empty* disk uses nothing up. It votes, and a copy with the token would still be believed afterwards. |
| **Others hold the log's end and the term, and the proof lasts only while their own terms stay as they are** | Chosen. Every kind of start already begins a new term, so nothing has to be used up, and nothing new is on disk. |

## Why it is safe

After its server has stopped, a member that had caught up asks the others for their terms. The first n/2 to answer, rounded down, are its witnesses. Each gets the member's term and log position, and the list of witnesses with their terms.
A start may go by the proof if its disk matches, the listed terms are equal ([2063](2063-checking-the-tests-and-promises-again.md)), and *every* listed witness shows the proof, is still in the listed term, and has the same voters as the disk.

The disk then has all that the member had at that stop. It remains to show that the member has not run since. A start sends or takes a Raft message only after one of these:

1. It used the proof, and every witness stored a new term.
2. A recovery quorum stored a new term. That is n/2 + 1 of the n − 1 others, so it includes a witness. The term is 1,000 ahead, and a witness was at most one ahead of the member.
3. A majority without the member committed an entry and elected a new leader. That includes a witness too.

The sets also meet if one voter has been added or removed. A second change is committed only by a quorum that includes a witness, whose log then shows the first, and so other voters than the disk's.
A proof that arrives late names terms that are past. A witness that restarts has no proof, so an old disk of its own cannot bring one back.

Any two of the four others would not do in place of a fixed list: the disk could start with one pair, and its copy with the other.

`TestTrapTheProofOfACleanStopServesOnce` starts an older copy while the proof is valid, then the true disk, and then a copy that was made after the stop. Only the second may start. It fails if a witness's term may have risen.
With two nodes of five down, each of four clean restarts was serving again in 2 to 4 s.

## What it does not cover

A crash; a witness that restarts or dies while the member is stopped; a stop that gets no answer in 2 s. The member then waits as before.
