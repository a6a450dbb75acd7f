package routines

import (
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// A write takes one row at a time under a volatile condition, unless the function cannot tell. It then has the plan of a STABLE one.
func TestAFunctionThatOnlyComputesKeepsAWritesBatches(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE a (id int PRIMARY KEY, n int); CREATE SEQUENCE s;
		CREATE FUNCTION abs(text) RETURNS int LANGUAGE sql AS 'SELECT count(*)::int FROM a'`)
	plan := func(volatility, language, body string) []string {
		conn.Do(fmt.Sprintf("CREATE OR REPLACE FUNCTION f(x int) RETURNS int %s LANGUAGE %s AS $$%s$$", volatility, language, body))
		return conn.Rows("EXPLAIN (COSTS OFF) UPDATE a SET n = 1 WHERE f(n) = 1")
	}
	batched := plan("STABLE", "plpgsql", "BEGIN RETURN x; END")
	for _, c := range []struct {
		onlyComputes   bool
		language, body string
	}{
		{true, "sql", "SELECT length(lower(x::text)) + 1"},
		{true, "plpgsql", "BEGIN RETURN x; END"},
		{true, "plpgsql", `DECLARE y int = x; BEGIN FOR i IN 1..3 LOOP y = y + i; EXIT WHEN y > 9; END LOOP;
			IF y < 0 THEN RAISE 'negative: %', y; ELSIF y = 0 THEN y = 1; END IF; CASE y WHEN 1 THEN RETURN 1; ELSE RETURN 2; END CASE; END`},
		{false, "sql", "SELECT max(n) FROM a"},
		{false, "sql", "DELETE FROM a; SELECT 1"},
		{false, "sql", "SELECT nextval('s')::int"},
		{false, "sql", "SELECT length(set_config('my.x', 'y', false))"},
		{false, "sql", "SELECT length(current_setting('my.x'))"},
		{false, "sql", "SELECT abs(x::text)"},
		{false, "plpgsql", "DECLARE y int = (SELECT max(n) FROM a); BEGIN RETURN y; END"},
		{false, "plpgsql", "BEGIN RAISE NOTICE 'called'; RETURN x; END"},
		{false, "plpgsql", "BEGIN IF x = 0 THEN RETURN 0; ELSIF EXISTS (TABLE a) THEN RETURN 1; END IF; RETURN 2; END"},
		{false, "plpgsql", "BEGIN IF x = 0 THEN RETURN 0; ELSE EXECUTE 'DELETE FROM a'; END IF; RETURN 2; END"},
		{false, "plpgsql", "BEGIN RAISE 'full' USING DETAIL = (SELECT max(n) FROM a); END"},
		{false, "plpgsql", "BEGIN RETURN 1 / x; EXCEPTION WHEN OTHERS THEN RETURN (SELECT max(n) FROM a); END"},
	} {
		if got := plan("VOLATILE", c.language, c.body); slices.Equal(got, batched) != c.onlyComputes {
			t.Errorf("%s\nhas the plan %q, and a STABLE function %q", c.body, got, batched)
		}
	}
}
