# A node a version behind refused a row of a looser column

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. During a widening, `DROP NOT NULL` or the drop of a check, one node stored a value that only the new definition allows. On a node that was a version behind, an `UPDATE` of another column of that row got 22003, 22001, 23502 or 23514.

**Cause.** The node held the whole row to its own definition.

**Fix.** Every committed row has met each valid, immutable check. So if one fails on values that an update leaves as they are, a later version has dropped it, and `Table.CheckUpdate` passes over it.
That is not true of a check that is `NOT VALID`, or whose functions can change, nor of the transaction's own rows, which may be older than the check.
To ask etcd for a newer version at each violation would cover those too, but would let any client load etcd.

**Limit.** In that moment, such a check still refuses the update, and so does any at a block's second update of the row.

**Test.** `TestAnUpdateMayKeepWhatALaterVersionHasAllowed`.
