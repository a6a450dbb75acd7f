package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

// startChain starts a node, runs some statements, and takes the first backup of a chain.
func startChain(t *testing.T, statements string, flags ...string) (*testcluster.Node, *testcluster.Conn, backup.Options) {
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: append(flags, "--retention", "1h")})
	conn, chain := c.Node(1).Connect(), options(c, t.TempDir())
	chain.Incremental, chain.FullPace = true, true
	conn.Do(statements)
	must(backup.Backup(t.Context(), chain))
	return c.Node(1), conn, chain
}

func restoreWhole(t *testing.T, options backup.Options) {
	t.Helper()
	if _, err := backup.Restore(t.Context(), options); err != nil {
		t.Fatal(err)
	}
}

func TestAMomentBeforeASetvalHasTheSequenceAsItWas(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE TABLE t (up serial, down int GENERATED ALWAYS AS IDENTITY (INCREMENT -1))")
	var moments []string
	for _, then := range []string{"", "CREATE TABLE ends_the_increment AS SELECT 1"} {
		conn.Do("INSERT INTO t SELECT FROM generate_series(1, 5)")
		moments = append(moments, conn.Text("SELECT ledgerline.snapshot()"))
		conn.Do("SELECT 1;" + then)
		conn.Do("SELECT setval('t_up_seq', 3), setval('t_down_seq', -5, false)")
		conn.Do("SELECT setval('t_up_seq', 1, false), setval('t_down_seq', -1, false)")
		must(backup.Backup(t.Context(), chain))
	}
	for _, chain.At = range moments {
		conn.Do("DROP TABLE IF EXISTS t, ends_the_increment")
		restoreWhole(t, chain)
		expect(t, conn, "INSERT INTO t DEFAULT VALUES RETURNING up > 5, down < -5", "t|t")
	}
}

func TestAMomentWithATableThatNoBackupHasIsRefused(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE TABLE orders AS SELECT 1 AS id")
	conn.Do("CREATE TEMP TABLE scratch AS TABLE orders; CREATE MATERIALIZED VIEW m AS TABLE orders")
	conn.Do("DROP TABLE scratch; DROP MATERIALIZED VIEW m")
	before := conn.Text("SELECT ledgerline.snapshot()")
	conn.Do("CREATE TABLE archive (id int)")
	conn.Do("WITH moved AS (DELETE FROM orders RETURNING id) INSERT INTO archive TABLE moved")
	during := conn.Text("SELECT ledgerline.snapshot()")
	conn.Do("DROP TABLE archive")
	conn.Do("INSERT INTO orders VALUES (2), (3)")
	after := conn.Text("SELECT ledgerline.snapshot()")
	conn.Do("DELETE FROM orders")
	must(backup.Backup(t.Context(), chain))
	chain.At = during
	refused(t, "does not cover")(backup.Restore(t.Context(), chain))
	for moment, want := range map[string]string{before: "1", after: "2", "": "0"} {
		conn.Do("DROP TABLE orders")
		chain.At = moment
		restoreWhole(t, chain)
		expect(t, conn, "SELECT count(*) FROM orders", want)
	}
}

func TestAChangeThatIsDatedBeforeABackupEndsTheNextIncrement(t *testing.T) {
	t.Parallel()
	node, conn, chain := startChain(t, "CREATE TABLE t (s varchar(1))")
	recorded := node.Point("change.history-recorded")
	recorded.Hold()
	altered := node.Connect().Go("ALTER TABLE t ALTER s TYPE varchar(9)")
	recorded.AwaitHeld()
	must(backup.Backup(t.Context(), chain))
	recorded.Release()
	must(0, <-altered)
	conn.Do("INSERT INTO t VALUES ('a  ')")
	moment := conn.Text("SELECT ledgerline.snapshot()")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE t")
	chain.At = moment
	refused(t, "does not cover")(backup.Restore(t.Context(), chain))
}

func TestAKeyThatGetsAnotherSpellingIsReplayed(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE TABLE levels (price numeric PRIMARY KEY, n int)")
	conn.Do("INSERT INTO levels VALUES (1.5, 1)")
	conn.Do("UPDATE levels SET price = 1.50, n = 2")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE levels")
	restoreWhole(t, chain)
	expect(t, conn, "TABLE levels", "1.50|2")
}

func TestDeletionsOfWideRowsAreReplayed(t *testing.T) {
	t.Parallel()
	const rows, atOnce = 1900, 100
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "512MB"}})
	conn, chain := c.Node(1).Connect(), options(c, t.TempDir())
	chain.Incremental, chain.FullPace = true, true
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, body text)")
	for _, statement := range []string{"INSERT INTO t SELECT n, repeat('x', 50000) FROM generate_series(%d, %d) n", "DELETE FROM t WHERE id BETWEEN %d AND %d AND id <> 7"} {
		for first := 0; first < rows; first += atOnce {
			conn.Do(fmt.Sprintf(statement, first, first+atOnce-1))
		}
		must(backup.Backup(t.Context(), chain))
	}
	conn.Do("DROP TABLE t")
	restoreWhole(t, chain)
	expect(t, conn, "SELECT array_agg(id) FROM t", "{7}")
}

func TestTablesOfNoColumnsAndOfVeryManyAreReplayed(t *testing.T) {
	t.Parallel()
	columns := "n int"
	for i := range 1100 {
		columns += fmt.Sprintf(", c%d bool DEFAULT true", i)
	}
	_, conn, chain := startChain(t, "CREATE TABLE bare (); CREATE TABLE broad ("+columns+"); INSERT INTO bare DEFAULT VALUES; INSERT INTO broad VALUES (1), (2)")
	conn.Do("DELETE FROM bare; UPDATE broad SET n = 5 WHERE n = 1")
	conn.Do("INSERT INTO bare SELECT FROM generate_series(1, 3)")
	filled := must(backup.Backup(t.Context(), chain))
	conn.Do("DELETE FROM bare")
	must(backup.Backup(t.Context(), chain))
	for moment, want := range map[string]string{fmt.Sprint(filled.Snapshot): "3|7", "": "0|7"} {
		conn.Do("DROP TABLE bare, broad")
		chain.At = moment
		restoreWhole(t, chain)
		expect(t, conn, "SELECT (SELECT count(*) FROM bare), sum(n) FROM broad", want)
	}
}

func TestAMomentHasEachNameAsItWasThen(t *testing.T) {
	t.Parallel()
	const (
		define = `CREATE SCHEMA a; CREATE SCHEMA b; CREATE SEQUENCE a.numbers; CREATE TABLE a.t (n bigint); CREATE TABLE a.u (n bigint);
			CREATE TABLE b.t (n bigint); INSERT INTO b.t VALUES (0)`
		tables  = "ALTER TABLE a.t RENAME TO x; ALTER TABLE a.u RENAME TO t; ALTER TABLE a.x RENAME TO u"
		schemas = "ALTER SCHEMA a RENAME TO x; ALTER SCHEMA b RENAME TO a; ALTER SCHEMA x RENAME TO b"
		anew    = "DROP SEQUENCE a.numbers; CREATE SEQUENCE a.numbers"
	)
	_, conn, chain := startChain(t, define)
	for _, c := range []struct {
		before, fails string
		after         []string
		refused       bool
	}{
		{before: tables, after: []string{tables}, refused: true},
		{before: schemas, after: []string{schemas}, refused: true},
		{after: []string{anew, "SELECT nextval('a.numbers')"}},
		{after: []string{anew, "SELECT nextval('a.numbers')", "SELECT setval('a.numbers', 1, false)"}},
		{after: []string{"ALTER SEQUENCE a.numbers RENAME TO other", "SELECT setval('a.other', 1)"}},
		{before: "GRANT USAGE ON SCHEMA a TO PUBLIC", after: []string{"DROP TABLE a.t"}},
		{fails: "ALTER TABLE b.t ADD z int DEFAULT 1 / (random() * 0)::int", after: []string{"DROP TABLE a.t"}},
	} {
		chain.Dir, chain.At = t.TempDir(), ""
		conn.Do("DROP SCHEMA IF EXISTS a, b CASCADE")
		conn.Do(define)
		must(backup.Backup(t.Context(), chain))
		conn.Do("INSERT INTO a.t SELECT nextval('a.numbers') FROM generate_series(1, 5)")
		conn.Do("SELECT 1;" + c.before)
		if c.fails != "" {
			conn.Fails(pgerr.DivisionByZero, c.fails)
		}
		chain.At = conn.Text("SELECT ledgerline.snapshot()")
		for _, statement := range c.after {
			conn.Do(statement)
		}
		must(backup.Backup(t.Context(), chain))
		conn.Do("DROP SCHEMA a, b CASCADE")
		_, err := backup.Restore(t.Context(), chain)
		if isRefused := err != nil && strings.Contains(err.Error(), "does not cover"); isRefused != c.refused || err != nil && !isRefused {
			t.Errorf("%+v: the restore gave %v", c, err)
		} else if err == nil && conn.Text("SELECT count(*) = 5 AND nextval('a.numbers') > 5 FROM a.t") != "t" {
			t.Errorf("%+v: rows are missing, or the sequence repeats their numbers", c)
		}
	}
}

func TestOneOfVeryManyEqualRowsIsReplayed(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE TABLE t (body text, n int); CREATE SEQUENCE s; INSERT INTO t VALUES ('a1', NULL), ('a', 1), ('a', 1)", "--memory", "512MB")
	for range 15 {
		conn.Do("INSERT INTO t SELECT repeat('x', 50000) FROM generate_series(1, 100)")
	}
	conn.Do("CREATE TABLE ends_the_increment ()")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DELETE FROM t WHERE CASE WHEN body LIKE 'x%' THEN nextval('s') % 500 = 0 ELSE n IS NULL END")
	const contents = "SELECT count(*) || ' ' || count(n) FROM t"
	want := conn.Text(contents)
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE t, ends_the_increment; DROP SEQUENCE s")
	restoreWhole(t, chain)
	expect(t, conn, contents, want)
}

func TestAnIncrementDoesNotFollowThatOfACopy(t *testing.T) {
	t.Parallel()
	node, _, chain := startChain(t, "CREATE TABLE t (k text PRIMARY KEY)")
	chains := []backup.Options{chain, chain}
	chains[1].Dir = t.TempDir() // which the copy begins
	node.Stop()
	original := node.CopyDisk()
	node.Restart()
	node.Connect().Do("INSERT INTO t VALUES ('copy')")
	for _, chain := range chains {
		must(backup.Backup(t.Context(), chain))
	}
	node.Stop()
	node.RestoreDisk(original)
	node.Restart()
	conn := node.Connect()
	conn.Do("INSERT INTO t VALUES ('original')")
	for _, chain := range chains {
		must(backup.Backup(t.Context(), chain))
	}
	for _, chain := range chains {
		conn.Do("DROP TABLE t")
		restoreWhole(t, chain)
		expect(t, conn, "SELECT array_agg(k) FROM t", "{original}")
	}
}

func TestAnIncrementDoesNotFollowAPlainBackupOfACopy(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}})
	node, chain := c.Node(1), options(c, t.TempDir())
	node.Connect().Do("CREATE TABLE t (k text PRIMARY KEY)")
	node.Stop()
	original := node.CopyDisk()
	node.Restart()
	node.Connect().Do("INSERT INTO t VALUES ('copy')")
	must(backup.Backup(t.Context(), chain))
	unfinished := options(c, t.TempDir())
	must(backup.Backup(t.Context(), unfinished))
	must(0, os.Rename(filepath.Join(unfinished.Dir, "manifest.json"), filepath.Join(unfinished.Dir, "plan.json")))
	copied := node.Connect().Int("SELECT ledgerline.snapshot()")
	node.Stop()
	node.RestoreDisk(original)
	node.Restart()
	conn := node.Connect()
	testcluster.Eventually(t, "the original's time to pass the copy's", func() error {
		if now := conn.Int("SELECT ledgerline.snapshot()"); now <= copied {
			return fmt.Errorf("it is %d", now)
		}
		return nil
	})
	refused(t, "has no record")(backup.Backup(t.Context(), unfinished))
	chain.Incremental = true
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE t")
	restoreWhole(t, chain)
	expect(t, conn, "SELECT count(*) FROM t", "0")
}

func TestADroppedSequenceIsKeptByAnIncrementThatEndsWithinACommit(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE TABLE t AS SELECT 0 AS n; CREATE SEQUENCE s")
	conn.Do("UPDATE t SET n = (SELECT max(nextval('s')) FROM generate_series(1, 5))")
	chain.At = conn.Text("SELECT ledgerline.snapshot()")
	conn.Do("BEGIN; UPDATE t SET n = 0; TRUNCATE t; CREATE TABLE ends_the_increment AS SELECT 1; COMMIT")
	conn.Do("DROP SEQUENCE s")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE t, ends_the_increment")
	restoreWhole(t, chain)
	expect(t, conn, "SELECT n, nextval('s') > n FROM t", "5|t")
}

func TestTheLossOfTheLastManifestIsNoticed(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE TABLE t (n int)")
	remove := func(name string) { must(0, os.Remove(filepath.Join(chain.Dir, name))) }
	first := must(backup.Verify(t.Context(), chain.Dir))
	conn.Do("INSERT INTO t VALUES (1)")
	must(backup.Backup(t.Context(), chain))
	remove("000001.manifest.json")
	refused(t, "000001.manifest.json is missing")(backup.Verify(t.Context(), chain.Dir))
	refused(t, "000001.manifest.json is missing")(backup.Restore(t.Context(), chain))
	refused(t, fmt.Sprint("--at ", first.Snapshot))(backup.Verify(t.Context(), chain.Dir))

	conn.Do("CREATE TABLE needs_a_full_backup AS SELECT 1")
	must(backup.Backup(t.Context(), chain))
	must(backup.Verify(t.Context(), chain.Dir))
	remove("000002.manifest.json")
	refused(t, "000002.manifest.json is missing")(backup.Verify(t.Context(), chain.Dir))
	conn.Do("DROP TABLE t, needs_a_full_backup")
	chain.At = fmt.Sprint(first.Snapshot)
	restoreWhole(t, chain)

	remove("000002.finished") // as after an interruption
	must(backup.Verify(t.Context(), chain.Dir))
}

func TestAFullBackupTakesThePlaceOfOneThatHasLostItsManifest(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE TABLE t (n int)")
	conn.Do("CREATE TABLE u AS SELECT 1 AS n")
	must(backup.Backup(t.Context(), chain))
	must(0, os.Remove(filepath.Join(chain.Dir, "000002.manifest.json")))
	conn.Do("UPDATE u SET n = 2")
	// The next run ends an increment at once, and meets these files with its full backup.
	for _, name := range must(filepath.Glob(filepath.Join(chain.Dir, "000002.*"))) {
		must(0, os.WriteFile(strings.Replace(name, "000002.", "000003.", 1), must(os.ReadFile(name)), 0o600))
	}
	must(backup.Backup(t.Context(), chain))
	must(backup.Verify(t.Context(), chain.Dir))
	conn.Do("DROP TABLE t, u")
	restoreWhole(t, chain)
	expect(t, conn, "TABLE u", "2")
}

func TestARestoreToAMomentSetsASequenceThatNoTableFollows(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, `CREATE SEQUENCE s; -- nor does it call this:
		CREATE FUNCTION setval(text, int, bool) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RAISE ''called''; END'`)
	conn.Do("SELECT pg_catalog.setval('s', 500)")
	chain.At = conn.Text("SELECT ledgerline.snapshot()")
	conn.Do("SELECT pg_catalog.setval('s', 1)")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP SEQUENCE s; DROP FUNCTION public.setval")
	restoreWhole(t, chain)
	expect(t, conn, "SELECT nextval('s')", "501")
}

func TestARoleThatExistsGetsTheRightsOfTheBackup(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, `CREATE ROLE "A b"; CREATE ROLE maker CREATEDB; CREATE ROLE staff; CREATE ROLE "All"; GRANT staff TO maker; GRANT "All" TO staff`)
	const rights = `SELECT string_agg(format('%s %s %s', m.rolname, m.rolcreatedb, g.rolname), ', ' ORDER BY m.rolname, g.rolname)
		FROM pg_roles m LEFT JOIN pg_auth_members a ON a.member = m.oid LEFT JOIN pg_roles g ON g.oid = a.roleid WHERE m.rolname <> 'local'`
	want := conn.Text(rights)
	conn.Do(`ALTER ROLE "A b" CREATEDB; ALTER ROLE maker NOCREATEDB; REVOKE staff FROM maker; GRANT maker TO staff; GRANT "All" TO "A b"; CREATE ROLE local CREATEDB; GRANT staff TO local`)
	restoreWhole(t, chain)
	expect(t, conn, rights, want)
	expect(t, conn, "SELECT rolcreatedb, pg_has_role('local', 'staff', 'member') FROM pg_roles WHERE rolname = 'local'", "t|t")
}

func TestAnIncrementFollowsOneThatDidNotMoveItsSlot(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE TABLE t (n int)")
	first := must(backup.Verify(t.Context(), chain.Dir))
	must(backup.Backup(t.Context(), chain))
	conn.Do(fmt.Sprintf("SELECT ledgerline.hold_changes('ledgerline_backup_%d', %[1]d)", first.Snapshot)) // as after a crash just before that
	conn.Do("INSERT INTO t VALUES (1)")
	chain.At = conn.Text("SELECT ledgerline.snapshot()")
	conn.Do("INSERT INTO t VALUES (2)")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE t")
	restoreWhole(t, chain)
	expect(t, conn, "TABLE t", "1")
}

func TestRowsWithoutAKeyAreReplayedInAnyOutputStyle(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE TABLE t (n int, took interval, hash bytea); INSERT INTO t VALUES (1, '1 day', 'a'), (2, '1 day', 'a')")
	conn.Do("DELETE FROM t WHERE n = 1; UPDATE t SET n = 3")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE t; ALTER ROLE ALL SET IntervalStyle = iso_8601; ALTER ROLE ALL SET bytea_output = escape")
	restoreWhole(t, chain)
	expect(t, conn, "SELECT array_agg(n) FROM t", "{3}")
}
