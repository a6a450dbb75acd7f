package insight

import (
	"errors"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestAllThatIsMarkedCanBeDroppedTogether(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	const marks = "SELECT name, unused, coalesce(redundant_with, '-') FROM ledgerline.indexes WHERE unused OR redundant_with IS NOT NULL"
	const drops = "SELECT statement FROM ledgerline.advice WHERE action = 'drop'"
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, a int, b int, u int)")
	conn.Do("INSERT INTO t SELECT n, n, n, n FROM generate_series(1, 2000) AS n")
	conn.Do("CREATE UNIQUE INDEX by_u ON t (u)")
	conn.Do("ALTER TABLE t ADD UNIQUE (u)")
	conn.Do("CREATE INDEX by_a ON t (a)")
	gives(t, conn, marks)
	gives(t, conn, drops)

	conn.Rows("SELECT u FROM t WHERE a = 5") // of b it would be faster with the wider index, which the advice would then keep
	testcluster.Eventually(t, "the read to be counted", func() error {
		if conn.Int("SELECT reads FROM ledgerline.indexes WHERE name = 'by_a'") == 0 {
			return errors.New("it is not")
		}
		return nil
	})
	conn.Do("CREATE INDEX by_a_and_b ON t (a, b)")
	gives(t, conn, marks, "by_a|f|by_a_and_b")
	gives(t, conn, drops, "DROP INDEX by_a")

	conn.Do("SET ledgerline.new_index_grace = 0")
	gives(t, conn, marks, "by_a_and_b|t|-")
	gives(t, conn, drops, "DROP INDEX by_a_and_b")
}
