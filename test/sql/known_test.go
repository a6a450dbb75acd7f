package sql

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestSubstringSimilar(t *testing.T) {
	conn, _ := twoSessions(t)
	const query = `SELECT substring('foobar' SIMILAR '%#"o_b#"%' ESCAPE '#')`
	conn.Do("CREATE VIEW part AS " + query)
	for _, query := range []string{query, "TABLE part", conn.Text("SELECT pg_get_viewdef('part')")} {
		if got := conn.Text(query); got != "oob" {
			t.Errorf("%s gives %q", query, got)
		}
	}
}

func TestSubstringTakesNoPatternForAPosition(t *testing.T) {
	conn, _ := twoSessions(t)
	for _, form := range []string{"SIMILAR '2' ESCAPE '3'", "FROM '2' FOR '3'", ", '2', '3'"} {
		if err := conn.Try("SELECT substring('foobar' " + form + ")"); testcluster.Code(err) != pgerr.FeatureNotSupported {
			t.Errorf("%s: got %v", form, err)
		}
	}
	if got := conn.Text("SELECT substring('foobar' FROM 2 FOR '3') || substr('foobar', '2', '3')"); got != "ooboob" {
		t.Errorf("got %q", got)
	}
}

// The dump's statements are pg_dump's.
func TestAMigrationWaitsForADump(t *testing.T) {
	dump, migration := twoSessions(t)
	dump.Do("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SELECT count(*) FROM pg_class; LOCK TABLE t IN ACCESS SHARE MODE")
	migration.Do("SET lock_timeout = 100")
	migration.Fails(pgerr.LockNotAvailable, "ALTER TABLE t RENAME v TO w")
	dump.Do("SELECT id, v FROM t; COMMIT")
	migration.Do("ALTER TABLE t RENAME v TO w")
}

// A backup reads ledgerline.definitions.
func TestAViewWithAWholeRowAndAFunctionDoesNotFailABackup(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("CREATE VIEW whole AS SELECT to_json(t)::text, * FROM t JOIN generate_series(1, 2) AS g (id) USING (id)")
	conn.Do("ALTER TABLE t ADD later int")
	conn.Do("SELECT * FROM whole")
	conn.Do("SELECT * FROM ledgerline.definitions")
}

func TestAStarOverAJoinWithColumnAliasesIsPrinted(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("CREATE VIEW whole AS SELECT * FROM (t JOIN abs(1) ON to_json(t) IS NOT NULL) j (p, q, r)")
	conn.Do("ALTER TABLE t ADD later int")
	if got, want := conn.Text("SELECT * FROM ("+strings.TrimSuffix(conn.Text("SELECT pg_get_viewdef('whole')"), ";")+") q ORDER BY 1 LIMIT 1"), conn.Text("TABLE whole ORDER BY 1 LIMIT 1"); got != want {
		t.Errorf("the printed query gives %s, and the view %s", got, want)
	}
}

func TestAStarOverAJoinWithASystemCatalogIsPrinted(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("CREATE VIEW whole AS SELECT * FROM (t JOIN pg_am ON to_json(t) IS NOT NULL) j")
	conn.Do("ALTER TABLE t ADD later int")
	conn.Do("CREATE VIEW again AS " + conn.Text("SELECT pg_get_viewdef('whole')"))
	const columns = "SELECT string_agg(attname, ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = $1::text::regclass"
	if got, want := conn.Text(columns, "again"), conn.Text(columns, "whole"); got != want {
		t.Errorf("its text gives the columns %s, want %s", got, want)
	}
}

func TestAViewFollowsANameInARegtypeOrAnArray(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do(`CREATE TYPE e AS ENUM ('a'); CREATE TYPE date AS ENUM ('a'); CREATE TABLE int4 (); CREATE TABLE u ();
		CREATE VIEW typed AS SELECT concat_ws(' ', 'e'::regtype, 'public.E []'::regtype, '_e'::regtype, '{e,date,int4}'::regtype[], pg_typeof(NULL::e) IN ('e', 'text'));
		CREATE VIEW listed AS SELECT concat_ws(' ', '{t,NULL,pg_class}'::regclass[], ARRAY['t']::regclass[], array_cat(ARRAY['u'::regclass], '{t}'))`)
	conn.Do(`ALTER TYPE e RENAME TO "F f"; ALTER TABLE t RENAME TO renamed; ALTER TYPE public.date RENAME TO day; ALTER TABLE int4 RENAME TO other`)
	conn.Do("CREATE TYPE e AS ENUM ('b'); CREATE TABLE t ()")
	for view, want := range map[string]string{
		"typed":  `"F f" "F f"[] "F f"[] {"\"F f\"",date,integer} t`,
		"listed": "{renamed,NULL,pg_class} {renamed} {u,renamed}",
	} {
		if got := conn.Text("TABLE " + view); got != want {
			t.Errorf("%s has %s, want %s", view, got, want)
		}
	}
	conn.Do("CREATE VIEW before AS SELECT '_e'::regtype::text; CREATE TYPE _e AS ENUM (); CREATE VIEW after AS SELECT '_e'::regtype::text")
	conn.Do("ALTER TYPE e RENAME TO h; CREATE TYPE e AS ENUM ()")
	if got := conn.Text("SELECT b.text || ' ' || a.text FROM before b, after a"); got != "h[] _e" {
		t.Errorf("an array and an enum of its name became %s", got)
	}
	conn.Do("CREATE TYPE g AS ENUM (); CREATE VIEW only_named AS SELECT 'g'::regtype::text")
	conn.Fails(pgerr.DependentObjectsStillExist, "DROP TYPE g")
	conn.Fails(pgerr.DependentObjectsStillExist, "DROP TABLE renamed")
	conn.Do("DROP TYPE g CASCADE; DROP TYPE e; DROP TABLE t")
	conn.Fails(pgerr.UndefinedTable, "TABLE only_named")
}

// PostgreSQL rounds each of the floats that it adds up, so these are not the nearest to the exact values.
func TestDatePartRoundsAsPostgresDoes(t *testing.T) {
	conn, _ := twoSessions(t)
	for args, want := range map[string]string{
		"'epoch', '1 year 5 mons 20.37 secs'::interval":     "44517620.370000005",
		"'second', '-1.118 secs'::interval":                 "-1.1179999999999999",
		"'second', '00:00:01.118'::time":                    "1.1179999999999999",
		"'second', '2020-01-01 00:00:01.118Z'::timestamptz": "1.1179999999999999",
		"'epoch', 'infinity'::timestamp":                    "Infinity",
	} {
		if got := conn.Text("SELECT date_part(" + args + ")::text"); got != want {
			t.Errorf("date_part(%s) is %s, want %s", args, got, want)
		}
	}
}
