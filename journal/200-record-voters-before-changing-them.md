# Record every possible voter in etcd before changing the members

Status: current; [236](236-withhold-a-voters-own-removal.md) removes the stall that it left.

## The problem

A replica that restarts may have an old or empty disk, so it first asks its peers what it may have promised
([12](012-ask-peers-after-a-restart.md)). After a move it cannot trust its own list of peers. [163](163-follow-member-changes-through-tombstones.md) had it follow the changes
of members through its peers' logs and tombstones, and fall back on the shard map where a peer was gone. But the map is only the desired placement.

An independent check lost acknowledged writes with one bad disk, in three ways. A shard moves from nodes 1, 2, 3 to 1, 2, 4 while 2 is cut off.
Nodes 1 and 4 acknowledge writes, 3 is removed, and 4 goes down. Node 1 returns with an old disk, or an empty one. The map no longer names 4, because the balancer
drops a newcomer that dies, or because the leader had followed a stale map. Nodes 1 and 2 then elect a leader.
The three tests in `replica/voters_test.go` each lost the writes in 3 runs of 3 before this change.

## The rule

Each shard has a *voter record* in etcd, which names every node that may vote. The leader adds a node before it proposes the promotion, and drops
one only after the removal has taken effect. A recovering replica reads the record after it has started, and uses no list of members from its own disk.

- If the record names it, it must hear from all the others in the record.
- If not, it must hear from a majority of them that have finished their own recovery. So a newcomer can replace a dead node.

To write the record, the leader reads its version, commits an empty entry, and replaces the record if the version is unchanged. A deposed leader cannot commit
that entry, and a write that it had already sent fails once its successor has written. A replica that has moved away keeps its data until the record drops it.

The tombstones are gone, and so are the lists of members in reports, the search through them, and the fallback on the map.

## Options

Weighed by argument.

| Option | Against |
|---|---|
| Have the balancer keep dead newcomers in the map | It does not stop a leader with a stale map. |
| Put the record into the map that every node copies | Each edit of that map wakes every node, and a move would make three more. A recovering replica needs a fresh read anyway. |
| Have the balancer write the record for the leader | The balancer asks only about shards that it believes to be moving, and it would have to prove that the leader still leads. |
| Order the writes by log index, without a version | After `--trust-disk` the log can be shorter than the record says, and no write would succeed. |
| A new Raft id for each lost disk | It does not cover a copy that passes for current. |

## What it costs

These are counted from the code, not measured. A move makes three writes to etcd, or one more if the leader changes, and as many empty entries.
Each new leader reads the record once. A replica reads it at the start of a recovery, and once a second while it waits. No statement waits for etcd,
and a leader that cannot write the record still serves and still transfers its leadership. Only its moves wait.

When a dead node has just been replaced, the record names it for one more commit and one write to etcd. If a majority crashes in that moment, the shard waits for that
node, as it would have a moment earlier. Our first version took those steps at ticks, and `TestTrapACrashOfAllDoesNotWaitForAFormerMember` failed. They now follow each other at once.

## The model

`replica/quorum_model_test.go` gives each of four nodes its own log and term. Leaders are elected and deposed, overwrite uncommitted entries, and lose their
last entry in a crash. Writes to the record land late. In every state each node loses its disk, each set of peers reports, and the shipped code decides.

| Histories | States, all safe |
|---|--:|
| One move, with an election | 320,102 |
| Two moves | 152,345 |
| From one voter to three, with an election | 2,761 |
| From three voters to two, with an election | 49,187 |

Taking out any of eight parts of the rule gives a counter-example. The model has one election at most, which is one step. A recovery's read of the record and its reports
are one step too. That a move between them does no harm is only argued: it is made by a majority without the silent replica, and that majority holds every committed entry.

Two of the eight concern groups of fewer than three voters, and the old rule had no answer to either. Raft changes the voters when it applies the change, so the node that joins
or leaves can acknowledge an entry as a voter while it believes that it is none. It would then not report that entry. So a learner in such a group refuses its own promotion until that
is committed, and a node that has just left reports its whole log. The price of the second: if every node crashes just as a shard shrinks to two voters, and only the departing voter has the last
entry, the shard waits until the departing voter is removed with `node remove`. The balancer shrinks a shard only after a removal that leaves it no node to use.

## A wrong guess

We thought that any majority of the record would do for a replica that it does not name. The model agreed, and an existing test lost writes. Node 3 had had its replica erased, and was
then assigned the shard again. It heard from node 2, which was stale, and node 1, which had an old disk, and voted for node 2. An erasure is no fault, so that is a single bad disk.
Journal 163 had made the same mistake, and its model had the same gap. Such a replica now counts only peers that have recovered, and the model gives one of its peers an old disk.

## The other known losses

| Case | Finding |
|---|---|
| A stale map, or a newcomer that dies as it is promoted (163) | Closed by the rule. |
| A former member with a lost disk, misled by a peer with an old one (163) | Closed: it counts only peers that have recovered. |
| Two disks of one shard rolled back at once (12) | Each waits for the third replica. A write is lost only if those two alone had it, and two of three is a majority. |
| `node remove` | It gives up that node's copy. A write is lost only if its other copy is forgotten too. The model removes nodes that are named but do not vote, and loses nothing. |
| `--trust-disk` | It gives up the copies of the silent peers. A write is lost only if one of those had it and this disk has forgotten it. |
| A shard with one voter | Its only copy is a majority. A disk that is known to be old is refused, or waits. |

The README says this under its table of promises.

## Runs

Eight runs of `ledgerline torture` passed, four with `--moves` and four with `--fleet`. Such runs passed before this change too, so they show only that the new waits end.
[voter-record.txt](../bench/results/voter-record.txt) has them, the model's output, and the failures before the change.
