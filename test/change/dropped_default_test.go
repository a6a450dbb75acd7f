package change

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// The writer never names the new column. Its row has the value of a default that the block drops before its backfill.
func TestABackfillReplacesTheValueOfADroppedDefault(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	for _, between := range []string{"", jobOnOther} {
		migrator.Do(freshTables + twoRows)
		migrator.Do("BEGIN; " + copyOfTable + "ALTER TABLE t ADD n int, ALTER n SET DEFAULT 5; " + jobOnOther)
		writer.Do("INSERT INTO t (id, v) VALUES (3, 77)")
		migrator.Do("ALTER TABLE t ALTER n DROP DEFAULT; " + between + "UPDATE t SET n = v; COMMIT")
		if got := writer.Int("SELECT n FROM t WHERE id = 3"); got != 77 {
			t.Errorf("n is %d, want 77", got)
		}
	}
}
