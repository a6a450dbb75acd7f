package change

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A block whose DDL has changed nothing still has that DDL's locks due. It takes several nodes: only then does a query confirm the time beside its read.
func TestABlockWhoseDDLWasSkippedReadsOnlyUnderItsLock(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3, Shards: 1, Flags: []string{"--lease", "1m"}})
	block, writer := cluster.Node(1).Connect(), cluster.Node(2).Connect()
	block.Do("CREATE TABLE t (id serial PRIMARY KEY, n int); CREATE INDEX i ON t (n)")
	for _, skipped := range []string{
		"CREATE INDEX IF NOT EXISTS i ON t (n)",
		"ALTER TABLE t ADD IF NOT EXISTS n int",
		"ALTER TABLE t DROP IF EXISTS missing",
		"ALTER TABLE t DROP CONSTRAINT IF EXISTS missing",
	} {
		for _, level := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
			begin := "BEGIN ISOLATION LEVEL " + level + "; " + skipped
			t.Log(begin)

			// By itself it waits for no writer, and keeps none out.
			writer.Do("BEGIN; INSERT INTO t (n) VALUES (1)")
			block.Do(begin)
			writer.Do("COMMIT")
			writer.Do("BEGIN; INSERT INTO t (n) VALUES (2)")

			block.Do("SET LOCAL lock_timeout = 10")
			block.Fails(pgerr.LockNotAvailable, "SELECT count(*) FROM t")
			block.Do("ROLLBACK")
			writer.Do("COMMIT")

			block.Do(begin + "; SELECT count(*) FROM t")
			writer.Do("BEGIN; SET LOCAL lock_timeout = 10")
			writer.Fails(pgerr.LockNotAvailable, "INSERT INTO t (n) VALUES (3)")
			writer.Do("ROLLBACK")
			block.Do("COMMIT")
		}
	}
}
