# The exceptions to P4 that an index change still has, and a way out of each

Status: open. This is reasoning from [1033](1033-what-a-schema-change-waits-for.md), [2762](2762-a-write-leaves-a-doubt.md) and [2763](2763-start-again-as-often-as-it-must.md). No code was tried.
Subject: Index changes: schema leases, jobs and uniqueness.

The goal is that no write waits at a unique build's gate, no build of fit rows fails, and none waits for a split. None of the three holds yet. They are in the order in which we would take them.

## A build waits for a split that is copying (P4e)

This is the likeliest to be met, and its wait grows with the shard. A build needs the same shards from its side logs to its validation. It does not need the split to have ended, only that no split *takes effect* meanwhile.

| | |
|---|---|
| Roll the split back, as a paused one is | Simple, but frequent builds would let a shard grow without limit. |
| Roll it back once, and make the next build wait | That bounds the growth, and keeps the exception. |
| **Let the split copy on, and hold only its switch until the build has ended** | The split must then copy the new index too, as one more round. Builds without a gap still hold it up, as they do now. |

The third removes the exception. Its risk is that ingested files are in no log, so a split that has copied a shard before the ingest would miss them. The switch must therefore fail unless the set of indexes is the one that was copied. That wants a model check first.

## A build of fit rows fails, or starts again for ever (P4d)

A written row whose expression takes over a second fails the build, because it cannot be told from one that never ends. But the backfill already puts no limit on a row that was there before, and PostgreSQL puts none on any.
So the build could start again, as it does for other writes that leave their entries out, and be ended by a cancel or its `statement_timeout`. `TestASlowIndexThatIsCatchingUpGivesWayToAWrite` demands the failure, and would have to be replaced by a test that the write is not held up and the build can be cancelled.

A steady stream of such writes, or of very large ones, would then restart the build for ever. The cure for both is that a write which leaves its entries out records its rows' keys, and the job derives just those. That turns a restart into one more round of catching up.
It cannot be complete: once the index is readable, every writer must derive its own entries, however slowly.

## A write waits at a sealed gate (P4a)

By the argument of [1031](1031-bound-the-wait-of-the-last-round.md) there must be a last moment at which a duplicate can still fail the build, and a first at which it fails the write. A write of a contested value between the two has to learn which side it is on.
It waits only for another write of the same value, which the finished index would make it do a moment later. We see no way to remove that, and would state it in the promise: a write waits no longer than it would under the finished index.
Showing that bound needs a test. The longer waits, under new primary keys and for over 4 MB of doubts, are limits of the doubts and can be lifted.

## A slow commit

A change waits for a commit that was derived under an older version. [1033](1033-what-a-schema-change-waits-for.md) shows that the alternative lets changes block a write for ever, so that one stays.
