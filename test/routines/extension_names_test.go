package routines

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

func TestARoutineHidesItsTwinOfAnExtension(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("CREATE VIEW older AS SELECT similarity('a', 'a')")
	for _, c := range []struct{ name, params, args string }{
		{"similarity", "text, text", "'a', 'b'"},
		{"word_similarity", "text, text", "'a', 'b'"},
		{"strict_word_similarity", "text, text", "'a', 'b'"},
		{"similarity_dist", "text, text", "'a', 'b'"},
		{"show_trgm", "text", "'a'"},
		{"show_limit", "", ""},
		{"set_limit", "real", "0.5"},
		{"pg_stat_statements_reset", "", ""},
	} {
		conn.Do(fmt.Sprintf("CREATE FUNCTION %s(%s) RETURNS int IMMUTABLE RETURN 7", c.name, c.params))
		gives(t, conn, fmt.Sprintf("SELECT %s(%s), public.%[1]s(%[2]s)", c.name, c.args), "7|7")
	}
	gives(t, conn, "SELECT *, 'a' % 'b' FROM older", "1|f")
	conn.Do(`DROP VIEW older; CREATE VIEW v AS SELECT similarity('a', 'b');
		CREATE TABLE t (s text CHECK (similarity(s, 'b') = 7)); INSERT INTO t VALUES ('a');
		CREATE FUNCTION f() RETURNS int RETURN similarity('a', 'b')`)
	gives(t, conn, "SELECT *, f() FROM v", "7|7")
	gives(t, conn, "SELECT count(*) FROM pg_extension WHERE extname <> 'plpgsql'", "0")
}

func TestAnExtensionIsListedWhileADefinitionNeedsIt(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	const listed = "SELECT count(*) FROM pg_extension WHERE extname = 'pg_trgm'"
	conn.Do(`CREATE TABLE t (n int CHECK (n % 2 = 0), q tsquery, s text); CREATE VIEW others AS SELECT n % 3 AS rest, q <-> q AS phrase FROM t;
		CREATE FUNCTION cosine_similarity(int) RETURNS int RETURN 1; CREATE FUNCTION f() RETURNS int RETURN cosine_similarity(1)`)
	gives(t, conn, listed, "0")
	for _, c := range [][2]string{
		{"CREATE VIEW v AS SELECT s % 'a' FROM t", "DROP VIEW v"},
		{"ALTER TABLE t ADD CONSTRAINT c CHECK (s <-> 'a' > 0)", "ALTER TABLE t DROP CONSTRAINT c"},
		{"CREATE FUNCTION g(s text) RETURNS bool RETURN s <% 'a'", "DROP FUNCTION g"},
		{"CREATE TRIGGER w BEFORE UPDATE ON t FOR EACH ROW WHEN (similarity(old.s, new.s) > 0) EXECUTE FUNCTION suppress_redundant_updates_trigger()", "DROP TRIGGER w ON t"},
	} {
		conn.Do(c[0])
		gives(t, conn, listed, "1")
		conn.Fails(pgerr.DependentObjectsStillExist, "DROP EXTENSION pg_trgm")
		conn.Do(c[1])
	}
	conn.Do("CREATE FUNCTION g(s text) RETURNS real LANGUAGE sql AS 'SELECT similarity(s, s)'")
	gives(t, conn, listed, "1")
	conn.Do("DROP EXTENSION pg_trgm")
}

func TestKnownBugAnExtensionThatNobodyMadeWinsACall(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("CREATE FUNCTION similarity(varchar, varchar) RETURNS int RETURN 7")
	var bug error
	if got := conn.Text("SELECT similarity('a', 'b')"); got != "7" {
		bug = fmt.Errorf("the call gives %s, and not 7", got)
	}
	knownbug.Expect(t, bug)
}

// listsTrigrams reports whether a dump of a new database would have pg_trgm after some statements.
func listsTrigrams(conn *testcluster.Conn, statements string) bool {
	conn.Do("BEGIN; " + statements)
	defer conn.Do("ROLLBACK")
	return conn.Int("SELECT count(*) FROM pg_extension WHERE extname = 'pg_trgm'") == 1
}

func TestAnExtensionIsListedForAWrapperAndASpacedCall(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	const own = "CREATE SCHEMA app; CREATE FUNCTION app.similarity(a text, b text) RETURNS real RETURN "
	for statements, want := range map[string]bool{
		own + "public.similarity(lower(a), lower(b))":                                       true,
		own + "7; CREATE FUNCTION f() RETURNS real RETURN app.similarity('a', 'b')":         false,
		"CREATE FUNCTION f(a text) RETURNS real LANGUAGE sql AS 'SELECT similarity (a, a)'": true,
	} {
		if got := listsTrigrams(conn, statements); got != want {
			t.Errorf("pg_trgm is listed: %t, after %s", got, statements)
		}
	}
}

func TestKnownBugADumpLacksAnExtensionThatARoutineNeeds(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	for _, statement := range []string{
		"CREATE FUNCTION similarity(a int, b int) RETURNS real RETURN similarity(a::text, b::text)",
		"CREATE FUNCTION f(a text) RETURNS bool LANGUAGE sql AS $$SELECT a % 'cat'$$",
	} {
		var bug error
		if !listsTrigrams(conn, statement) {
			bug = fmt.Errorf("pg_trgm is not listed after %s", statement)
		}
		knownbug.Expect(t, bug)
	}
}
