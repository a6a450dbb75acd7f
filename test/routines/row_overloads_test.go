package routines

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// Each way to come by a row meets each set of overloads. The answer, or the error's code, must be PostgreSQL's.
func TestRowsChooseOverloadsAsInPostgres(t *testing.T) {
	t.Parallel()
	both := startTwoServers(t)
	both.do(`BEGIN; CREATE TABLE a (x int, y int); CREATE TABLE b (y int, x int); CREATE TYPE c AS (x int, y int);
		INSERT INTO a VALUES (1, 2); INSERT INTO b VALUES (3, 4); CREATE VIEW v AS TABLE a; CREATE TABLE log (said text);
		CREATE FUNCTION an_a() RETURNS a LANGUAGE sql AS 'TABLE a'; CREATE FUNCTION a_b() RETURNS b LANGUAGE sql AS 'TABLE b';
		CREATE FUNCTION all_b() RETURNS SETOF b LANGUAGE sql AS 'TABLE b'; CREATE VIEW holds AS SELECT a_b() AS r;
		CREATE TYPE one AS (s varchar(2)); CREATE FUNCTION ones() RETURNS SETOF one LANGUAGE sql AS $$SELECT 'ab'::varchar(2)$$;
		CREATE FUNCTION outs(OUT x int, OUT y int) LANGUAGE sql AS 'SELECT 5, 6';
		CREATE FUNCTION nests(OUT n int, OUT r b) LANGUAGE sql AS 'SELECT 5, a_b()'`)
	var statements []string
	for _, query := range []string{
		"@(a) FROM a", "@(t.*) FROM b t (p, q)", "@(v) FROM v", "@(an_a())", "@(a_b())", "@(all_b())", "@(outs())",
		"@(t) FROM all_b() t", "@(t) FROM all_b() WITH ORDINALITY t", "@(t) FROM outs() t", "@((nests()).r)", "@(r) FROM nests()",
		"@(s) FROM (TABLE b) s", "@(s) FROM (SELECT 1) s", "@(s) FROM (SELECT 1, true) s", "@(j) FROM (a JOIN v USING (x, y)) j",
		"@(b) FROM a LEFT JOIN (TABLE b) o ON false, b", "@(r) FROM holds", "@(r) FROM (SELECT an_a() AS r) s", "@((SELECT a_b()))",
		"@(r) FROM (SELECT a_b() UNION ALL SELECT a_b()) s (r)", "@(r) FROM (SELECT a_b() UNION ALL SELECT an_a()) s (r)",
		"@(r) FROM (VALUES (a_b())) s (r)", "@(lag(a_b(), 0) OVER ())", "@(coalesce(NULL, a_b()))", "@(coalesce(an_a(), a_b()))",
		"@(CASE WHEN true THEN an_a() END)", "@(ROW(1, 2))", "@(ROW('1', NULL))", "@(ROW(1))", "@(ROW(1, 2, 3))", "@(ROW(1.5, 2))",
		"@(ROW(1.5, 2)::a)", "@(ROW(1, 2)::c)", "@('(1,2)')", "@('(1)')", "@('(1,2)'::text)", "@('(1,2)'::text::b)", "@(NULL)",
		"@(NULL::b)", "@(a_b()::text)", "@(a_b()::a)", "@(a::a) FROM a", "@(b::a) FROM b", "@(s::a) FROM (TABLE b) s", "@(7)",
		"@(t) FROM ones() t", "@(('(abc)'::text::one).s::text)",
	} {
		statements = append(statements, "SELECT "+query)
	}
	statements = append(statements, "UPDATE b SET x = x RETURNING @(b)")
	const say = "INSERT INTO log VALUES (@(r))"
	for _, body := range []string{
		"DECLARE r a; BEGIN SELECT * INTO r FROM b; " + say, "DECLARE r b%ROWTYPE; BEGIN r := an_a(); " + say,
		"DECLARE r c := ROW(1, 2); BEGIN " + say, "DECLARE r b; BEGIN " + say,
		"DECLARE r record := a_b(); BEGIN " + say, "DECLARE s a := an_a(); r record := s; BEGIN " + say,
		"DECLARE r record; BEGIN SELECT * INTO r FROM a; " + say, "DECLARE r record := ROW(1, 2); BEGIN " + say,
		"DECLARE r record; BEGIN r := an_a(); " + say + "; r := a_b(); " + say,
		"DECLARE r record; BEGIN SELECT a_b() AS f INTO r; INSERT INTO log VALUES (@(r.f))",
		"DECLARE r b := a_b(); BEGIN INSERT INTO log VALUES (@(ROW(r.*)))",
		"DECLARE r b := a_b(); BEGIN EXECUTE 'INSERT INTO log VALUES (@($1))' USING r",
	} {
		statements = append(statements, "DO $$"+body+"; END$$; TABLE log")
	}
	statements = append(statements,
		"CREATE FUNCTION p(r b) RETURNS void LANGUAGE sql AS $$"+say+"$$; SELECT p(ROW(1, 2)); TABLE log",
		"CREATE FUNCTION p(r b) RETURNS text RETURN @(r)::text; SELECT p(a_b())",
		"CREATE VIEW w AS SELECT @(a_b())::text; TABLE w",
		`CREATE FUNCTION p() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES (@(NEW)); RETURN NEW; END$$;
		 CREATE TRIGGER g BEFORE UPDATE ON b FOR EACH ROW EXECUTE FUNCTION p(); UPDATE b SET x = 9; TABLE log`)
	for _, overloads := range []string{"f a", "f b", "f text", "f a b", "f b text", "f a v c int", "f one varchar", "to_jsonb a", "to_jsonb b"} {
		name, types, _ := strings.Cut(overloads, " ")
		both.do("SAVEPOINT overloads")
		for _, taken := range strings.Fields(types) {
			both.do(fmt.Sprintf("CREATE FUNCTION %s(r %s) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN '%[2]s' || r::text; END$$", name, taken))
		}
		for _, statement := range statements {
			statement = strings.ReplaceAll(statement, "@", name)
			if got, want := answer(both.ours, statement), answer(both.postgres, statement); got != want {
				t.Errorf("with %s, %s gives %s, and PostgreSQL %s", overloads, statement, got, want)
			}
		}
		both.do("ROLLBACK TO overloads")
	}
}

// A client is told that a row is text, so it may send one as text.
func TestAClientsParameterPassesForARow(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(usersAndOrders + "PREPARE named (text) AS SELECT name_of($1)")
	gives(t, conn, "EXECUTE named('(1,bob,x)')", "bob")
	if got := conn.Text("SELECT name_of($1), name_of($1), name_of(ROW($2, $3, NULL))", "(1,bob,x)", "2", "eve"); got != "bob|bob|eve" {
		t.Errorf("got %s", got)
	}
}
