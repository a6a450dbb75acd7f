package backup

import (
	"testing"

	"ledgerline/internal/tools/backup"
)

func TestAMomentBeforeItsDropHasASequenceThatNoTableFollows(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE SEQUENCE s")
	conn.Do("SELECT nextval('s') FROM generate_series(1, 500)")
	chain.At = conn.Text("SELECT ledgerline.snapshot()")
	conn.Do("DROP SEQUENCE s")
	must(backup.Backup(t.Context(), chain))
	restoreWhole(t, chain)
	expect(t, conn, "SELECT nextval('s') > 500", "t")
}
