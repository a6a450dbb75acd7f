package backup

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/knownbug"
)

func TestARestoredCallOfAnExtensionIgnoresANewerRoutine(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, `CREATE TABLE t (s text CHECK (similarity(s, s) = 1)); INSERT INTO t VALUES ('a');
		CREATE FUNCTION similarity(a int, b int) RETURNS real RETURN similarity(a::text, b::text);
		CREATE VIEW below AS SELECT similarity(1, 1) AS a;
		CREATE VIEW older AS SELECT a, similarity(s, s), s % s AS alike FROM t, below;
		CREATE TRIGGER skip BEFORE UPDATE ON t FOR EACH ROW WHEN (similarity(old.s, new.s) = 1) EXECUTE FUNCTION suppress_redundant_updates_trigger();
		CREATE FUNCTION similarity(text, text) RETURNS real RETURN 7;
		CREATE VIEW newer AS SELECT similarity('a', 'a')`)
	conn.Do("DROP VIEW older, below, newer; DROP TABLE t; DROP FUNCTION similarity(int, int), similarity(text, text)")
	restoreWhole(t, chain)
	expect(t, conn, "SELECT * FROM older, newer", "1|1|t|7")
	expect(t, conn, "WITH changed AS (UPDATE t SET s = s RETURNING s) SELECT count(*) FROM changed", "0")
}

func TestKnownBugALaterTwinTakesOverAStoredCall(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, `CREATE FUNCTION g(x real DEFAULT similarity('a', 'a')) RETURNS real RETURN x;
		CREATE TABLE t (s varchar(20), CHECK (similarity(s, s) = 1));
		CREATE FUNCTION similarity(text, text) RETURNS real IMMUTABLE RETURN 7`)
	isTakenOver := func(query string) {
		t.Helper()
		var bug error
		if got := conn.Text(query); got != "1" {
			bug = fmt.Errorf("%s gives %s, and not 1", query, got)
		}
		knownbug.Expect(t, bug)
	}
	expect(t, conn, "SELECT g()", "1")
	conn.Do("DROP TABLE t; DROP FUNCTION g, similarity(text, text)")
	restoreWhole(t, chain)
	isTakenOver("SELECT g()")

	conn.Do(`CREATE FUNCTION fit() RETURNS int LANGUAGE plpgsql AS $$BEGIN
		INSERT INTO t VALUES ('a'); DELETE FROM t; RETURN 1; EXCEPTION WHEN check_violation THEN RETURN 0; END$$`)
	expect(t, conn, "SELECT fit()", "1")
	conn.Do("ALTER TABLE t ALTER s TYPE text")
	isTakenOver("SELECT fit()")
}
