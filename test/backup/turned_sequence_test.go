package backup

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/knownbug"
)

func TestAMomentBeforeASequenceTurnsHasItAsItWas(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE SEQUENCE wraps; CREATE SEQUENCE turns; CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY)")
	const draw = "SELECT nextval('wraps'), nextval('turns'), nextval('t_id_seq') FROM generate_series(1, %d)"
	conn.Do(fmt.Sprintf(draw, 50))
	chain.At = conn.Text("SELECT ledgerline.snapshot()")
	conn.Do("ALTER SEQUENCE wraps MAXVALUE 10000 CYCLE INCREMENT 10000")
	conn.Do("ALTER SEQUENCE turns INCREMENT -1")
	conn.Do("ALTER TABLE t ALTER id SET INCREMENT -1")
	conn.Do(fmt.Sprintf(draw, 20))
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE t; DROP SEQUENCE wraps, turns")
	restoreWhole(t, chain)
	expect(t, conn, "SELECT nextval('wraps') > 50, nextval('turns') > 50, nextval('t_id_seq') > 50", "t|t|t")
}

func TestAMomentBeforeATurnCommitsRepeatsNoValue(t *testing.T) {
	t.Parallel()
	node, conn, chain := startChain(t, "CREATE SEQUENCE s; CREATE TABLE t (id bigint)")
	block := node.Connect()
	block.Do("BEGIN; ALTER SEQUENCE s MAXVALUE 10000 CYCLE INCREMENT 10000")
	conn.Do("INSERT INTO t SELECT nextval('s') FROM generate_series(1, 50)")
	chain.At = conn.Text("SELECT ledgerline.snapshot()")
	block.Do("COMMIT")
	conn.Do("SELECT nextval('s') FROM generate_series(1, 20)")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE t; DROP SEQUENCE s")
	restoreWhole(t, chain)
	expect(t, conn, "SELECT nextval('s') > 50", "t")
}

func TestKnownBugASequenceThatSpinsIsRestoredInItsNextLap(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE SEQUENCE s MAXVALUE 10 CYCLE")
	const draw = "SELECT count(nextval('s')) FROM generate_series(1, %d)"
	conn.Do(fmt.Sprintf(draw, 1108)) // more reservations than are recorded at once
	chain.At = conn.Text("SELECT ledgerline.snapshot()")
	conn.Do(fmt.Sprintf(draw, 3))
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP SEQUENCE s")
	restoreWhole(t, chain)
	var bug error
	if next := conn.Int("SELECT nextval('s')"); next < 9 {
		bug = fmt.Errorf("a sequence that had given 8 goes on with %d", next)
	}
	knownbug.Intermittent(t, bug)
}
