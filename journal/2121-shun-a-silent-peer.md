# Shun a silent peer, so that a crash need not wait for it

Status: current. It is the next step of [2000](2000-outliving-a-zone.md).
Subject: Recovery from old, empty, full and corrupt disks.

## The problem

A replica that has crashed cannot tell its disk from an old copy, and waits for both peers. From a zone's loss until its rebuild, which is five minutes plus the copying, any crash therefore stopped shards.

## The rule

B must hear from C because C may be the only witness of a vote or an acknowledgement that B has forgotten. B can make that false while it still runs. It drops all Raft messages to and from C,
has the third voter A confirm that its stored term and log are no less than B's, and records in etcd that C is *excused*. To listen to C again, B first takes the record back.

| Option | |
|---|---|
| Remove C's vote | If A then dies for good, B and C are no majority. |
| Both survivors record it, and commit an entry, as 2000 proposed | Not needed. What A does with C is nothing that B could forget. And an idle shard would have to write. |
| A record for each shard | A write to etcd for each replica, twice. |
| **One record for each node, and one call to each third voter** | Chosen. |

Three details matter.

- **A write to etcd can land late,** after the next process has read the record. So it is conditional on the disk epoch, which a start raises before it reads.
- **A leader can commit with its two followers before its own sync.** If A crashes too, C may have the only copy. So the excuse counts only while all the others are running. Two old disks thus stop a shard as they did.
- **B's requests for votes must be dropped too.** Otherwise C's late answer could count in a term that B enters a second time.

## The checks

The model of [200](200-record-voters-before-changing-them.md) has the rule now. It is safe with two elections (97,099 states), and broken in three or four steps without the third voter's word or without the dropping.
Two larger ones were run once, since they take minutes: two moves (3.7 million states), and a move with an election, for each of six pairs of nodes, with shunning and vouching as one step (520,000 each).

The last found a history that we had not thought of. A leader that has applied its own removal commits an entry on B and C alone, and leaves the voter record.
The model allowed that because nothing had relied on the contrary. Our Raft steps down at its removal, and the model with shunning now does.

## What it costs

A node with a zone calls each fellow follower once in 2.5 s, since followers exchange nothing. A peer that returns after over 5 s is ignored for up to 250 ms and a write to etcd, or for as long as etcd is down.

## What is left

- The first 5 to 6 s, a crash of both survivors at once, and a shard that had four voters when the zone was lost.
- etcd's members have their own rule. With five members and a free node one is replaced after about 15 s. On three nodes a crash still waits for the zone. The same rule would do there, but etcd's streams would have to be cut.
- Only nodes with `--zone` shun. The rule does not need zones, but it is new, and one dead node exposes few shards.
