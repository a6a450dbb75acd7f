# A write objects to a new index in its own commit, and waivers are gone

Status: current.

## The problem

P4 says that an index change never blocks a write. An independent check broke it in four ways.

1. A unique build on a column with three values made inserts wait for 11 to 53 s. Shards checked
   every write from write-only on, and a write waited for every prepared write of its value, even
   with a waiver ([journal 32](032-waivers.md)). Multi-shard inserts then kept giving way to each other.
2. A write that the index could not hold failed the job through etcd before it committed. So a
   row that the primary key then refused failed a build.
3. The entries of a half-built index counted toward the 64 MB that a transaction may write.
4. Publication was conditional on no new waiver, so a client that kept making and removing a
   duplicate put it off without bound. The check saw 86 s on 2,000 rows.

The second, and the calls to etcd on a write's path, have one cause: the write committed in the shards,
and the job's fate was decided in etcd, so the two could not be atomic.

## Options

Only the last was built. The others were rejected by reasoning.

| | Why not |
|---|---|
| Keep waivers, and let waived writes skip the wait | Journal 32 has the counter-example. It also leaves etcd on the write's path, and problems 2 and 4. |
| Refuse duplicates from some state on, as F1 does | The build may still fail, and has then refused a write. |
| One round, in which checks wait and any committed duplicate fails the build | Simplest, and it ends. But writes of one value would wait for each other during every validation. |
| Any number of rounds, in which checks never wait | Writes that meet and then abort would put publication off for ever. |
| Two rounds that never wait, then one that does | Chosen. |

We found no protocol that has both no waiting and a bound. If a write meets a prepared write of its value,
it must wait, or be refused, or be accepted in doubt. While such pairs keep overlapping, the job can
neither publish (there may be a duplicate) nor fail (there may be none). So something has to wait in the end.
We made that the last resort, and it is the wait that the index imposes anyway once it is readable.

## The design

Each index has a gate: a few ordinary keys on one shard (`table/gate`). A write that disagrees with an
unpublished index adds an objection to its own transaction, and checks that the gate is not closed.
The job closes the gate in a transaction that checks that there is no objection. The commit protocol
does the rest. Shards gained one flag, `NoWait`, in place of `Waived`, and no replicated state.

- Until the index is backfilled, nothing is checked. The scan has to cover those writes anyway.
- A round is a schema version, so the lease and the fence that exist already separate the rounds.
- A gateway that has committed an objection knows that the round is lost, and stops asking for checks.
- The job records in etcd that it is about to close the gate. From then on it ignores a pause, and a
  cancellation waits for the result, because a closed gate may already have refused a write.
- The first shard to report duplicates fails the job. The search goes on beside the rollback.
- Indexes that are not readable have their own size allowance in a commit, up to 112 MB in all, which is what fits
  in a message. A transaction beyond that commits without the new index's entries, and fails the build.

## Measured

One run each, on a busy machine: [raw results](../bench/results/unique-objections.txt).

| | Waivers | Objections |
|---|---|---|
| Longest insert during a unique build over three values (during a plain build) | 17.33 s (0.05 s) | 0.04 s (0.03 s) |
| Inserts a second, of 1,000 offered | 48 | 1,004 |
| Attempts that shards refused | 99,948 | 57 |
| Five builds on 2,000 rows, while a duplicate comes and goes | four not ended after 20 s, one failed after 2.7 s | all published, in 0.24 to 0.29 s |

`change/unique_model_test.go` explores 414,337 states, with delays, aborts, stale gateways, crashed and
deposed owners and cancellation. Each of 14 guards, removed, gives a counter-example. The model has two
rows and one value, orders commits without timestamps, and runs the shipped job steps but not the shipped
shard or gateway.

## Wrong guesses

- The job first locked the gate and then waited for prepared objections. One slow commit then held up
  every other write that objected. It now waits first, by reading, and locks afterwards.
- The first test of that lock had 48 clients object and abort as fast as they could. It passed without the
  lock. The test now holds objections so that they overlap.

## What it costs, and what remains

- A lost round scans every shard again, where a waiver cost a scan of one shard.
- Every build, plain ones too, makes one more write to etcd and one small transaction. That was not measured.
- In the third round, and while the job holds the gate's lock, a write that meets a possible duplicate may wait for another's commit.
- While a unique index is backfilled but not readable, updates of its columns in one hot row are not batched.
- A cancellation that arrives while the gate is closing waits for the gate's shard.
- Uniqueness no longer needs the lease's deadline, so that guard's test ([journal 33](033-model-of-the-index-states.md))
  now delays an insert past a TRUNCATE.
