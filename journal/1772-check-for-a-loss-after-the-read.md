# Check for a loss after the read, and hold a shard whose peers restart together

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

## The problem

[1560](1560-compare-shards-after-a-start.md) holds a restarted node's shards until any loss is announced, and still an index was read that differed from its table. It left two ways open.

1. A statement takes its schema, waits for the held shard, and is served the moment that the announcement ends. The hold made that more likely, not less.
2. The replica that did not restart holds nothing, and may lead.

## The options

| For the first | |
|---|---|
| Hold 12 s longer, so that waiting statements give up | Tried in 1560, and did not help. A portal can wait for any time. |
| Send the schema version with each read, and fence reads as writes are | A new field on the hottest message, and a fence that needs the very shard that is held. |
| **Compare the count of losses again after the read** | The announcement ends only when every lease shows it, and every read is followed by a check of the lease already. One more load and comparison. Chosen. |

The check follows each page of a secondary index, each read of an occupancy record, `check_index`, an upsert, and a unique or foreign key violation. Reads by primary key are left alone: an announcement makes no difference to them.
The statement gets XX002. To run it again unseen would work only before its first row, for an event that a cluster may never meet.

| For the second | |
|---|---|
| Every new leader compares before it serves | A call to every shard in each failover. |
| A restarted replica votes for nobody until it has compared | A comparison needs a leader. |
| **A replica holds its shard when two peers ask to recover with no commit in between** | One peer that recovers alone learns from the other what it has lost. So a rolling restart never pays. Chosen. |

## The numbers

`TestTrapNoIndexIsReadUntilALossIsAnnounced` failed 5 runs of 6 without the two changes, each time with 44 entries missing and 37 extra. With them it failed none of 9.
An independent trial of the first change alone went from 8 of 14 to none. So the second rests on reading: that test does not choose who leads, and we have none that fails without it alone.

## What remains

The loss itself is outside the fault model, and is found only by evidence. There is none if the partners are down, have since been split, or had not logged the outcome.
A replica that was partly caught up by one peer just before that peer's disk went back sees a commit in between, and does not hold.
