package sql

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func differs(got, want string) error {
	if got == want {
		return nil
	}
	return fmt.Errorf("got %q, and PostgreSQL gives %q", got, want)
}

func TestAMaterializedRegclassFollowsARename(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("CREATE MATERIALIZED VIEW m AS SELECT 't'::regclass AS r")
	conn.Do("ALTER TABLE t RENAME TO renamed")
	conn.Do("CREATE MATERIALIZED VIEW n AS SELECT id, r, ARRAY[r, NULL] AS a FROM m, renamed; CREATE INDEX ON n (id); CREATE VIEW w AS SELECT * FROM n x(i)")
	expect := func(query, want string) {
		t.Helper()
		if err := differs(conn.Text(query), want); err != nil {
			t.Errorf("%s: %v", query, err)
		}
	}
	expect("SELECT r::text FROM m", "renamed")
	conn.Do("ALTER TABLE renamed RENAME TO again")
	expect("SELECT * FROM w WHERE i = 2", "2|again|{again,NULL}")
	expect("SELECT public.n.r, count(*) FROM n JOIN pg_class ON oid = r GROUP BY r", "again|2")
	expect("SELECT to_json(m) FROM m", `{"r":"again"}`)
	conn.Fails(pgerr.DependentObjectsStillExist, "DROP MATERIALIZED VIEW n")
	conn.Do("REFRESH MATERIALIZED VIEW n WITH NO DATA")
	conn.Fails(pgerr.NotInPrerequisiteState, "SELECT * FROM n")
}

func TestAMaterializedRegclassKeepsANameThatCannotBeLookedUp(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); CREATE USER u")
	conn.Do("CREATE MATERIALIZED VIEW m AS SELECT oid::regclass AS r FROM pg_class WHERE relname IN ('t', 't_pkey'); GRANT SELECT ON m TO u")
	const query, want = "SELECT string_agg(r::text, ' ' ORDER BY r::text) FROM m", "t t_pkey"
	user := testcluster.Connect(t, n.DSN+"&user=u")
	if err := differs(user.Text("SELECT current_user, ("+query+")"), "u|"+want); err != nil {
		t.Errorf("without a privilege on the table: %v", err)
	}
	conn.Do("TRUNCATE t")
	if err := differs(conn.Text(query), want); err != nil {
		t.Errorf("after the index got a new OID: %v", err)
	}
}

func TestAMaterializedRegclassOfADroppedTableIsANumber(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("CREATE MATERIALIZED VIEW m AS SELECT oid::regclass AS r FROM pg_class WHERE relname = 't'")
	conn.Do("DROP TABLE t")
	for _, then := range []string{"SELECT", "CREATE TABLE t ()"} {
		conn.Do(then)
		if err := differs(conn.Text("SELECT r::text FROM m"), conn.Text("SELECT r::oid FROM m")); err != nil {
			t.Error(err)
		}
	}
}

func TestARegclassInAnEarlierTableFollowsARename(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE t (id int)")
	n.SetFault("ddl.any-column-type", true)
	conn.Do("CREATE TABLE earlier AS SELECT 't'::regclass AS r")
	n.SetFault("ddl.any-column-type", false)
	conn.Do("ALTER TABLE t RENAME TO renamed")
	conn.Do("CREATE USER u; GRANT SELECT, UPDATE, DELETE ON earlier TO u")
	for _, conn := range []*testcluster.Conn{testcluster.Connect(t, n.DSN+"&user=u"), conn} {
		for _, query := range []string{
			"SELECT r::text FROM earlier", "SELECT to_json(e) ->> 'r' FROM earlier e (x) WHERE x::text = 'renamed' FOR UPDATE",
			"UPDATE earlier SET r = r WHERE r::text = 'renamed' RETURNING r::text",
		} {
			if err := differs(conn.Text(query), "renamed"); err != nil {
				t.Errorf("%s: %v", query, err)
			}
		}
	}
}

func TestAViewCannotNameAMissingRelation(t *testing.T) {
	conn, _ := twoSessions(t)
	const view = "CREATE VIEW w AS SELECT 'nosuch'::regclass"
	conn.Fails(pgerr.UndefinedTable, view)
	conn.Do("CREATE VIEW others AS SELECT 'pg_class'::regclass AS a, '1259'::regclass AS b, 'information_schema.tables'::regclass AS c, 't_pkey'::regclass AS d")
	conn.Do("SET check_function_bodies = off")
	conn.Do(view)
	conn.Fails(pgerr.UndefinedTable, "TABLE w")
}

func TestAForeignKeyIsAddedAndValidatedInOneStatement(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("CREATE TABLE tree (id int PRIMARY KEY, up int); INSERT INTO tree VALUES (1, 2)")
	const alter = "ALTER TABLE tree ADD CONSTRAINT f FOREIGN KEY (up) REFERENCES tree NOT VALID, VALIDATE CONSTRAINT f"
	conn.Fails(pgerr.ForeignKeyViolation, alter)
	conn.Do("UPDATE tree SET up = 1")
	conn.Do(alter)
	if got := conn.Text("SELECT convalidated FROM pg_constraint WHERE conname = 'f'"); got != "t" {
		t.Errorf("that it is valid is %s", got)
	}
}

func TestLikeCopiesComments(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("COMMENT ON COLUMN t.v IS 'kept'; CREATE TABLE copied (LIKE t INCLUDING COMMENTS)")
	if err := differs(conn.Text("SELECT count(*) FROM pg_description WHERE description = 'kept'"), "2"); err != nil {
		t.Error(err)
	}
	conn.Do("ALTER TABLE t ADD CONSTRAINT c CHECK (v > 0); CREATE INDEX i ON t (v)")
	conn.Do("COMMENT ON CONSTRAINT c ON t IS 'part'; COMMENT ON INDEX i IS 'part'; COMMENT ON INDEX t_pkey IS 'part'")
	conn.Do("CREATE TABLE whole (LIKE t INCLUDING ALL); CREATE TABLE bare (LIKE t INCLUDING ALL EXCLUDING COMMENTS)")
	if err := differs(conn.Text("SELECT count(*) FROM pg_description WHERE description = 'part'"), "6"); err != nil {
		t.Error(err)
	}
}

func TestADropMayNameAnObjectTwice(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("CREATE VIEW w AS SELECT 1")
	conn.Fails(pgerr.UndefinedTable, "DROP VIEW w, pg_catalog.w")
	conn.Do("DROP VIEW w, w")
	conn.Do("CREATE SEQUENCE w; DROP SEQUENCE w, public.w")
	conn.Do("CREATE MATERIALIZED VIEW w AS SELECT 1; DROP MATERIALIZED VIEW w, w")
	conn.Fails(pgerr.UndefinedTable, "SELECT * FROM w")
}

func TestAPreparedEnumLiteralKeepsItsValueThroughARename(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE moods AS SELECT 'sad'::mood AS m")
	conn.Do("PREPARE q AS SELECT count(*) FROM moods WHERE m = 'sad'")
	conn.Do("EXECUTE q")
	conn.Do("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'")
	if got := conn.Int("EXECUTE q"); got != 1 {
		t.Errorf("it finds %d rows", got)
	}
	conn.Do("ALTER TYPE mood ADD VALUE 'sad'")
	conn.Do("CREATE VIEW blues AS SELECT * FROM moods")
	conn.Do("PREPARE r AS SELECT count(*) FROM blues WHERE m = ANY ('{blue}')")
	conn.Do("ALTER TYPE mood RENAME VALUE 'blue' TO 'low'")
	conn.Do("CREATE OR REPLACE VIEW blues AS SELECT * FROM moods WHERE m = 'low'")
	for query, want := range map[string]int64{"EXECUTE q": 1, "EXECUTE r": 1, "SELECT count(*) FROM moods WHERE m = 'sad'": 0} {
		if got := conn.Int(query); got != want {
			t.Errorf("%s finds %d rows", query, got)
		}
	}
}
