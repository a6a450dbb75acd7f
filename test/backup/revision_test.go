package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

// For 'aab' this is 'aa' in format version 3, and empty since version 4. For 'b' it is empty in both.
const group = "substring(s from '(a*)+b')"

// migrated is true once statements call the newest functions, and by_group is the only index that is left of its rebuilds.
const migrated = `SELECT 'é' ~ '\w' AND bool_and(name = 'by_group' AND invalid LIKE '%duplicates') FROM ledgerline.indexes WHERE name LIKE 'by_group%'`

// A restore makes checks and indexes from their text, so with the corrected functions, which the rows may violate.
func TestRowsThatMetOnlyAPatternsFormerValuesAreRestored(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Release: testcluster.Releases[0]})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id serial, s text CONSTRAINT plain CHECK (s ~ 'b$') CONSTRAINT former CHECK (s = 'b' OR " + group + " = 'aa'))")
	conn.Do("CREATE UNIQUE INDEX by_group ON t (" + group + ")")
	conn.Do("CREATE UNIQUE INDEX by_id ON t (id)")
	conn.Do("COMMENT ON INDEX by_group IS 'a comment'")
	conn.Do("INSERT INTO t (s) VALUES ('aab'), ('b')")
	n := c.Node(1)
	n.Stop()
	n.Upgrade()
	n.Restart()
	conn = n.Connect()
	testcluster.Eventually(t, "the migration", func() error {
		if conn.Text("SELECT convalidated FROM pg_constraint WHERE conname = 'former'") != "f" {
			return errors.New("the check is still valid")
		}
		if conn.Text(migrated) != "t" {
			return errors.New("the index has yet to be replaced")
		}
		return nil
	})

	dir := t.TempDir()
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t")
	refused(t, "CREATE UNIQUE INDEX by_group")(backup.Restore(t.Context(), options(c, dir)))
	got := conn.Text(`SELECT count(*), nextval('t_id_seq') > 2, (SELECT string_agg(indexname, ',') FROM pg_indexes WHERE tablename = 't'),
		(SELECT string_agg(conname, ',') FROM pg_constraint WHERE contype = 'c' AND convalidated) FROM t`)
	if got != "2|t|by_id|plain" {
		t.Errorf("the rows, the sequence, the indexes and the valid checks are %s", got)
	}
	conn.Fails(pgerr.CheckViolation, "INSERT INTO t (s) VALUES ('aab')")
}

// The last release put every valid check into its table's definition, as this test does by hand.
func TestAnOlderBackupsCheckDoesNotStopItsRestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (s text CONSTRAINT former CHECK (s <> 'placeholder')); INSERT INTO t VALUES ('aab')")
	dir := t.TempDir()
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t")
	path := filepath.Join(dir, "manifest.json")
	var stored struct{ Manifest json.RawMessage }
	must(0, json.Unmarshal(must(os.ReadFile(path)), &stored))
	manifest := bytes.Replace(stored.Manifest, []byte("'placeholder'"), []byte("replace(s, "+group+", '')"), 1)
	must(0, os.WriteFile(path, fmt.Appendf(nil, `{"SHA256": "%x", "Manifest": %s}`, sha256.Sum256(manifest), manifest), 0o600))

	must(backup.Restore(t.Context(), options(c, dir)))
	if got := conn.Text("TABLE t"); got != "aab" {
		t.Fatalf("the table has %q", got)
	}
	if got := conn.Text("SELECT conname, convalidated, (SELECT count(*) FROM pg_tables) FROM pg_constraint WHERE contype = 'c'"); got != "former|f|1" {
		t.Errorf("the check, its validity and the number of tables are %s", got)
	}
	conn.Fails(pgerr.CheckViolation, "INSERT INTO t VALUES ('aab')")
}

// The last release took two quoted numbers for a position and a length, and put them into its backups.
func TestAViewThatIsNowRefusedDoesNotStopARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (s text); INSERT INTO t VALUES ('abc')")
	conn.Do("CREATE MATERIALIZED VIEW older AS SELECT substring(s, 111, 444) AS part FROM t; CREATE VIEW above AS TABLE older; CREATE VIEW other AS TABLE t")
	conn.Do("CREATE INDEX by_part ON older (part)")
	conn.Do("CREATE ROLE reader LOGIN; GRANT SELECT ON above TO reader")
	dir := t.TempDir()
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t CASCADE")
	conn.Do("DROP ROLE reader")
	path := filepath.Join(dir, "manifest.json")
	var stored struct{ Manifest json.RawMessage }
	must(0, json.Unmarshal(must(os.ReadFile(path)), &stored))
	manifest := bytes.Replace(stored.Manifest, []byte("111, 444"), []byte("'1', '4'"), 1)
	must(0, os.WriteFile(path, fmt.Appendf(nil, `{"SHA256": "%x", "Manifest": %s}`, sha256.Sum256(manifest), manifest), 0o600))

	summary, err := backup.Restore(t.Context(), options(c, dir))
	for _, statement := range []string{"CREATE MATERIALIZED VIEW public.older", "CREATE INDEX by_part", "REFRESH MATERIALIZED VIEW public.older", "CREATE VIEW public.above", "GRANT SELECT ON public.above"} {
		refused(t, statement)(summary, err)
	}
	got := conn.Text("SELECT s, (SELECT string_agg(tablename, ',') FROM pg_tables), (SELECT rolcanlogin FROM pg_roles WHERE rolname = 'reader') FROM other")
	if got != "abc|t|t" {
		t.Errorf("the other view, the tables and the user's login are %s", got)
	}
}

func TestAViewThatCannotBePrintedStopsNeitherABackupNorItsRestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
	conn.Do("CREATE VIEW whole AS SELECT 1 FROM (SELECT * FROM (t JOIN t AS u ON to_json(t) IS NOT NULL) j) AS twice; CREATE VIEW above AS TABLE whole; CREATE VIEW other AS TABLE t")
	conn.Do("ALTER TABLE t ADD later int")
	dir := t.TempDir()
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t CASCADE")
	summary, err := backup.Restore(t.Context(), options(c, dir))
	for _, statement := range []string{"CREATE VIEW public.whole", "CREATE VIEW public.above"} {
		refused(t, statement)(summary, err)
	}
	if got := conn.Text("SELECT n, to_regclass('whole') IS NULL FROM other"); got != "1|t" {
		t.Errorf("the row, and whether the view is missing, are %s", got)
	}
}
