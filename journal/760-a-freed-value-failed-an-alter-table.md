# A freed value failed an ALTER TABLE with several builds

Status: current.

**How it showed.** Clients deleted rows and gave their values to new ones, so that no two rows ever had one value. Beside them, 6 of 36 statements such as `ALTER TABLE t ADD UNIQUE (a), ADD UNIQUE (b)` failed with 23505.

**Cause.** A shard confirms a replay of the side log when it has committed, and applies it a little later. A write's check in between meets an entry that the replay removes. In the first round that only asks for another scan.
Since [559](559-close-a-statements-gates-together.md), an index that is left open begins in the last round, where it counts as proof.

**Fix.** Such a build fences the shards again after its last replay, before any write is checked. A fence returns only when the entries before it have applied. The same traffic then failed none of 61 statements.

**Test.** `TestAFreedValueFailsNoAlterTable`.

**Cost.** One more round of calls to the shards for each index that is left open.
