package backup

import (
	"testing"

	"ledgerline/internal/tools/backup"
)

// A restart makes cluster time skip ahead, the first time by two hours. The second increment is cut before its skip.
func TestATimeIsRestoredOnEitherSideOfARestart(t *testing.T) {
	t.Parallel()
	node, conn, chain := startChain(t, "CREATE TABLE t AS SELECT 0 AS n")
	moments := map[string]string{}
	mark := func() {
		conn.Do("SELECT pg_sleep(0.5)")
		moments[conn.Text("SELECT now()::text")] = conn.Text("SELECT n FROM t")
		conn.Do("SELECT pg_sleep(0.5)")
		conn.Do("UPDATE t SET n = n + 1")
	}
	restart := func() {
		node.RestartWith("clock.wall-ahead")
		conn = node.Connect()
	}
	mark()
	restart()
	mark()
	must(backup.Backup(t.Context(), chain))
	mark()
	conn.Do("ALTER TABLE t ADD ends_the_increment int")
	restart()
	must(backup.Backup(t.Context(), chain))
	for at, want := range moments {
		conn.Do("DROP TABLE t")
		chain.At = at
		restoreWhole(t, chain)
		expect(t, conn, "SELECT n FROM t", want)
	}
}
