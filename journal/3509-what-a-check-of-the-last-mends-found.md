# What a check of 3551, 3660, 3670 and 3671 found

Status: current. Open.
Subject: Views, sequences and catalogs (bug).

It found no regression that loses data or answers wrongly. We have tried no fix for these, and none has a test. We keep the fixes behind the three regressions, since each ended a wrong answer.

| Bug | Cause | Our regression |
|---|---|---|
| A sequence with `CYCLE` gets a lower `MAXVALUE`, and wraps. A restore to an earlier moment repeats values. | Only a new `CYCLE` or direction records the counter. | No |
| After a higher `MAXVALUE` and two changes of direction, a sequence that is restored to an earlier moment gives 2200H. | Not traced. It was seen once. | Yes |
| `DROP COLUMN` gets 0A000 for a view's row, although the column is newer than the view, or `CASCADE` would drop that view through another. | The check asks only whether the view passes a foreign row. | Yes |
| `RENAME COLUMN` gets 0A000 if a `RETURN` body names a parameter, or another table's column, like it. | The check goes by the name. | Yes |

**A lead.** During a replacement the time quorum can have one member more than etcd, and `ledgerline.nodes` then hides the former voter. A zone was killed at that moment five times.
Once a shard then had no leader. It may have been in the middle of a move; nobody traced it.

**Verdicts.** 11b852b6 is as strict. 87875870 is stricter than the test in f4fe4ef6, but had dropped its parent's list of the voters, which is asserted again.
