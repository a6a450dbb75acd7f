package backup

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

// restoreAfresh backs a cluster up, drops some tables, and restores them.
func restoreAfresh(t *testing.T, c *testcluster.Cluster, tables string) {
	t.Helper()
	dir := t.TempDir()
	must(backup.Backup(t.Context(), options(c, dir)))
	c.Node(1).Connect().Do("DROP TABLE " + tables)
	if _, err := backup.Restore(t.Context(), options(c, dir)); err != nil {
		t.Fatal(err)
	}
}

func TestACharColumnWithoutALengthIsRestored(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn := c.Node(1).Connect()
	conn.Do(`CREATE TABLE t (a bpchar, b bpchar[], "character" char); INSERT INTO t VALUES ('a  ', '{"b ",""}', 'c')`)
	conn.Do("CREATE TABLE u AS SELECT 'ab'::char(2) AS a UNION SELECT 'abc'::char(3)")
	if got := conn.Int("SELECT count(*) FROM ledgerline.definitions WHERE statement LIKE '% a bpchar%'"); got != 2 {
		t.Errorf("%d of the 2 definitions have a bpchar", got)
	}
	const query = `SELECT string_agg(concat(t.a, b, "character", u.a), ',' ORDER BY u.a) FROM t, u`
	want := conn.Text(query)
	restoreAfresh(t, c, "t, u")
	if got := conn.Text(query); got != want {
		t.Errorf("the rows are %q, and were %q", got, want)
	}
}

func TestAColumnOfASystemTypeDoesNotStopARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn := c.Node(1).Connect()
	conn.Fails(pgerr.FeatureNotSupported, "CREATE TABLE t AS SELECT 'pg_class'::regclass")
	conn.Fails(pgerr.InvalidTableDefinition, "SELECT pg_sleep(0) INTO t")
	conn.Fails(pgerr.FeatureNotSupported, "CREATE MATERIALIZED VIEW m AS SELECT 'pg_class'::regclass; CREATE TABLE t (LIKE m)")

	c.Node(1).SetFault("ddl.any-column-type", true)
	conn.Do(`CREATE TABLE t AS SELECT 'pg_class'::regclass AS a, ARRAY['int'::regtype] AS b, 'r'::"char" AS c, '1 2'::int2vector AS d, pg_sleep(0) AS e`)
	c.Node(1).SetFault("ddl.any-column-type", false)
	restoreAfresh(t, c, "t")
	if got := conn.Text("SELECT a, b[1], c, d, e = '' FROM t"); got != "pg_class|integer|r|1 2|t" {
		t.Errorf("the row is %q", got)
	}
}

func TestAnIdentityWhoseSequenceHasAnotherRangeIsRestored(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn := c.Node(1).Connect()
	conn.Do(`CREATE TABLE wide (id int GENERATED ALWAYS AS IDENTITY); ALTER SEQUENCE wide_id_seq AS bigint;
		CREATE TABLE limited (id int GENERATED ALWAYS AS IDENTITY (MAXVALUE 100000));
		CREATE TABLE started (id int GENERATED ALWAYS AS IDENTITY (START 100000));
		CREATE TABLE used (id int GENERATED ALWAYS AS IDENTITY);
		CREATE TABLE fit (id int GENERATED ALWAYS AS IDENTITY)`)
	conn.Do("SELECT setval('used_id_seq', 100000)")
	conn.Do("INSERT INTO fit DEFAULT VALUES")
	conn.Do("ALTER TABLE fit ALTER id TYPE smallint")
	for _, table := range []string{"limited", "started", "used"} {
		narrow := "ALTER TABLE " + table + " ALTER id TYPE smallint"
		conn.Fails(pgerr.InvalidParameterValue, narrow)
		c.Node(1).SetFault("ddl.any-column-type", true)
		conn.Do(narrow)
		c.Node(1).SetFault("ddl.any-column-type", false)
	}
	restoreAfresh(t, c, "wide, limited, started, used, fit")
	for _, table := range []string{"wide", "limited", "fit"} {
		conn.Do("INSERT INTO " + table + " DEFAULT VALUES")
	}
	for _, table := range []string{"started", "used"} {
		if conn.Try("INSERT INTO "+table+" DEFAULT VALUES") == nil {
			t.Errorf("the sequence of %s gives values again", table)
		}
	}
}

func TestAViewThatNeedsASystemTypeDoesNotStopARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, dir := c.Node(1).Connect(), t.TempDir()
	c.Node(1).SetFault("ddl.any-column-type", true)
	conn.Do("CREATE TABLE t AS SELECT 'pg_class'::regclass AS a; CREATE VIEW v AS SELECT relname FROM t JOIN pg_class ON oid = a; CREATE USER u")
	c.Node(1).SetFault("ddl.any-column-type", false)
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t CASCADE; DROP USER u")
	if _, err := backup.Restore(t.Context(), options(c, dir)); err == nil || !strings.Contains(err.Error(), "CREATE VIEW public.v") {
		t.Errorf("the restore does not list the view: %v", err)
	}
	conn.Do("DROP USER u")
}

func TestAnArrayThatStartsAtZeroDoesNotStopARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn := c.Node(1).Connect()
	c.Node(1).SetFault("ddl.any-column-type", true)
	conn.Do("CREATE TABLE t AS SELECT '1 2'::int2vector::int2[] AS a")
	c.Node(1).SetFault("ddl.any-column-type", false)
	restoreAfresh(t, c, "t")
	if got := conn.Text("SELECT a FROM t"); got != "[0:1]={1,2}" {
		t.Errorf("the row is %q", got)
	}
}
