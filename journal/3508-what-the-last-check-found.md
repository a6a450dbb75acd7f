# What a check of 3506, 3552, 3641 and 3650 found

Status: current. Open.
Subject: Fault tests and the checker (bug).

It found no regression that loses data. We have tried no fix for these, and none has a test.

| Bug | Cause |
|---|---|
| A block converts an empty table during an upgrade, and commits after it. A `COPY` that began in between stores unconverted rows. | The conversion is not counted before format 6, and the `COPY` trusts the count. |
| During an upgrade, a `COPY`'s later batches miss a conversion and a `TRUNCATE`, also without a block. | There is no count yet. |
| A skipped `DROP TRIGGER IF EXISTS` makes a lock due. | Not traced |
| A batched `COPY` can get 0A000 after all its rows have committed. | Not traced |
| `OTHERS` catches `'pg_class_oid_index'::regclass`, which PostgreSQL can read. | Its list of system relations has no indexes. |

It judged d8ea4f47 stricter, and 96dc2577 as strict. `TestKnownBugFullFollowersRefuseALargeDeletionThatWouldFit` takes any error for its bug, and not only 53100.
