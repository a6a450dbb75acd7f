package replication

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The reader's clock is unsure, so its snapshots lie half a second in the future. None of its first statements reads the
// writer's shard, which would make that commit above the snapshot.
func TestAKeptSnapshotHasNoCommitThatBeganAfterItsStatement(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	reader, writer := c.Node(1).Connect(), c.Node(2).Connect()
	writer.Do("CREATE TABLE t (id int PRIMARY KEY)")
	c.Node(1).SetFault("clock.very-wide", true)
	const count = "SELECT count(*) FROM t"
	for _, kept := range []struct{ first, failing, then string }{
		{first: "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", then: count},
		{first: "BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s", failing: "SELECT 1 / (random() * 0)::int", then: count},
		{first: "BEGIN; DECLARE c CURSOR FOR " + count, then: "FETCH c"},
	} {
		before := writer.Int(count)
		reader.Do(kept.first)
		if kept.failing != "" {
			reader.Fails(pgerr.DivisionByZero, kept.failing)
			reader.Do("ROLLBACK TO s")
		}
		writer.Do("INSERT INTO t VALUES ($1)", before)
		if got := reader.Int(kept.then); got != before {
			t.Errorf("after %s: %d rows, of which there were %d", kept.first, got, before)
		}
		reader.Do("ROLLBACK")
	}

	shown := reader.Int("SELECT ledgerline.snapshot()")
	writer.Do("DELETE FROM t")
	if deleted := writer.Int("SELECT ledgerline.last_commit()"); deleted <= shown {
		t.Errorf("a later commit is %d ns below a snapshot that was shown", shown-deleted)
	}
}
