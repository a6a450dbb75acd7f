package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

// rewriteManifests replaces texts in pairs, to make a backup as it would be of a cluster that a bug has harmed.
func rewriteManifests(t *testing.T, dir string, pairs ...string) {
	t.Helper()
	for _, path := range must(filepath.Glob(filepath.Join(dir, "*manifest.json"))) {
		var sealed struct{ Manifest json.RawMessage }
		must(0, json.Unmarshal(must(os.ReadFile(path)), &sealed))
		text := []byte(sealed.Manifest)
		for i := 0; i < len(pairs); i += 2 {
			if !bytes.Contains(text, []byte(pairs[i])) {
				t.Fatalf("the manifest lacks %q: %s", pairs[i], text)
			}
			text = bytes.ReplaceAll(text, []byte(pairs[i]), []byte(pairs[i+1]))
		}
		must(0, os.WriteFile(path, fmt.Appendf(nil, `{"SHA256": "%x", "Manifest": %s}`, sha256.Sum256(text), text), 0o600))
	}
}

// restoreNaming expects a restore to end with an error that has each of some phrases.
func restoreNaming(t *testing.T, options backup.Options, phrases ...string) {
	t.Helper()
	summary, err := backup.Restore(t.Context(), options)
	for _, phrase := range append(phrases, "everything is restored but") {
		refused(t, phrase)(summary, err)
	}
}

func expect(t *testing.T, conn *testcluster.Conn, query, want string) {
	t.Helper()
	if got := conn.Text(query); got != want {
		t.Errorf("%s gives %s, want %s", query, got, want)
	}
}

func TestAPartOfATableThatCannotBeMadeCostsNothingElse(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do(`CREATE SEQUENCE ids; CREATE TYPE size AS ENUM ('s'); CREATE SCHEMA "a (b"; CREATE USER app;
		CREATE TABLE "a (b".archive (id int DEFAULT nextval('ids') PRIMARY KEY, "it's" text DEFAULT E''',\n    x', s size, n serial UNIQUE);
		CREATE TABLE ranged (id int PRIMARY KEY WITH (route_by = 'range(id, 777)'), n int); CREATE INDEX by_n ON ranged (n) WITH (route_by = 'range(n, 777)');
		CREATE UNLOGGED TABLE hopeless (n int); GRANT SELECT ON hopeless, ranged TO app;
		INSERT INTO "a (b".archive (s) VALUES ('s'); INSERT INTO ranged VALUES (1); INSERT INTO hopeless VALUES (1)`)
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do(`DROP SCHEMA "a (b" CASCADE; DROP TABLE ranged, hopeless; DROP SEQUENCE ids; DROP TYPE size; DROP USER app`)
	rewriteManifests(t, dir, "nextval('ids'", "nextval('gone'", "AS ENUM", "AS NOTHING", ", 777)", ", -1)", "UNLOGGED", "UNHEARD OF")

	restoreNaming(t, options(c, dir), "ALTER id SET DEFAULT", "text in place of: s ", "range(id, -1)", "range(n, -1)", `"hopeless" and all its rows`)
	expect(t, conn, `INSERT INTO "a (b".archive (id) VALUES (7) RETURNING "it's", n > 1`, "',\n    x|t")
	expect(t, conn, `SELECT s, has_table_privilege('app', 'ranged', 'SELECT'), to_regclass('by_n') FROM "a (b".archive JOIN ranged USING (id)`, "s|t|by_n")
	expect(t, conn, "SELECT count(*) FROM pg_tables", "2")
	conn.Fails(pgerr.UniqueViolation, "INSERT INTO ranged VALUES (1)")
	conn.Fails(pgerr.UniqueViolation, `INSERT INTO "a (b".archive (id, n) VALUES (8, 1)`)
}

func TestRowsThatViolateAConstraintAreRestored(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn := c.Node(1).Connect()
	for _, incremental := range []bool{false, true} {
		chain := options(c, t.TempDir())
		conn.Do(`CREATE USER app; CREATE TABLE t (id serial PRIMARY KEY, email text, spare text CONSTRAINT one UNIQUE, n int UNIQUE CONSTRAINT computed CHECK (10 / (n - 999) < 99),
			parent int, unused int CONSTRAINT fk REFERENCES t); COMMENT ON CONSTRAINT one ON t IS 'one'; ALTER TABLE t OWNER TO app`)
		chain.Incremental = incremental
		if incremental {
			must(backup.Backup(t.Context(), chain))
		}
		conn.Do("INSERT INTO t (email, n, parent) SELECT 'same', n, 0 FROM generate_series(1, 20) n")
		must(backup.Backup(t.Context(), chain))
		conn.Do("DROP TABLE t; DROP USER app")
		rewriteManifests(t, chain.Dir, "UNIQUE (spare)", "UNIQUE (email)", "- 999", "- 5", "KEY (unused)", "KEY (parent)")

		restoreNaming(t, chain, "ADD CONSTRAINT one UNIQUE", "ADD CONSTRAINT computed", `"fk" is NOT VALID`)
		expect(t, conn, "SELECT count(*), nextval('t_id_seq') > 20, (SELECT tableowner FROM pg_tables) FROM t", "20|t|app")
		conn.Fails(pgerr.UniqueViolation, "INSERT INTO t (n) VALUES (1)")
		conn.Fails(pgerr.ForeignKeyViolation, "INSERT INTO t (parent) VALUES (0)")
		conn.Do("DROP TABLE t; DROP USER app")
	}
}

func TestARowThatIsRefusedCostsNoOther(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, chain := c.Node(1).Connect(), options(c, t.TempDir())
	chain.Incremental = true
	conn.Do(`CREATE TABLE keyed (id int PRIMARY KEY, n bigint); CREATE TABLE keyless (id int, n bigint);
		INSERT INTO keyed SELECT n, CASE WHEN n IN (3, 7) THEN 100000 * n END FROM generate_series(1, 9) n; INSERT INTO keyless TABLE keyed`)
	must(backup.Backup(t.Context(), chain))
	for _, table := range []string{"keyed", "keyless"} {
		conn.Do(fmt.Sprintf("UPDATE %s SET n = 1 WHERE id = 3; INSERT INTO %[1]s VALUES (10, 900000), (11, 1)", table))
	}
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE keyed, keyless")
	rewriteManifests(t, chain.Dir, "n bigint", "n smallint")

	restoreNaming(t, chain, `"7\t700000\n"`, `"10\t900000\n"`)
	for _, table := range []string{"keyed", "keyless"} {
		expect(t, conn, "SELECT array_agg(id ORDER BY id) FROM "+table, "{1,2,3,4,5,6,8,9,11}")
	}
}

func TestARangeKeyThatHasBecomeATimestampIsRestored(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (taken bigint PRIMARY KEY WITH (route_by = 'range(taken, 31536000000000000)')); INSERT INTO t VALUES (0)")
	conn.Do("ALTER TABLE t ALTER taken TYPE timestamptz USING to_timestamp(taken / 1e9)")
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t")
	if _, err := backup.Restore(t.Context(), options(c, dir)); err != nil {
		t.Fatal(err)
	}
	expect(t, conn, "SELECT count(*) FROM t", "1")
}

func TestAMaterializedViewOverAnUnpopulatedOneIsFilled(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t AS SELECT 3 AS n; CREATE MATERIALIZED VIEW staging AS TABLE t; CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM staging")
	conn.Do("REFRESH MATERIALIZED VIEW staging WITH NO DATA")
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t CASCADE")
	must(backup.Restore(t.Context(), options(c, dir)))
	expect(t, conn, "TABLE total", "3")
	conn.Fails(pgerr.NotInPrerequisiteState, "TABLE staging")
}

func TestAMaterializedViewIsFilledUnderItsDatabasesSettings(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	c.Node(1).Connect().Do("ALTER DATABASE ledgerline SET timezone = 'America/New_York'; ALTER ROLE ALL SET app.shop = 'a; b'")
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t AS SELECT timestamptz '2027-01-08 21:00' AS at")
	conn.Do("CREATE MATERIALIZED VIEW days AS SELECT at::date || ' ' || current_setting('app.shop', true) FROM t")
	restoreAfresh(t, c, "t CASCADE")
	expect(t, conn, "TABLE days", "2027-01-08 a; b")
}
