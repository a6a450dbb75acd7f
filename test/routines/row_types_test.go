package routines

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAFunctionOfOneTablesRowsTakesNoOthers(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE a (id int PRIMARY KEY, v int); CREATE TABLE b (id int PRIMARY KEY, w int); CREATE TABLE twin (LIKE a);
		INSERT INTO a VALUES (1, 1); INSERT INTO b VALUES (2, 3); INSERT INTO twin VALUES (4, 5); CREATE VIEW seen AS TABLE a;
		CREATE FUNCTION to_json(r a) RETURNS json LANGUAGE sql RETURN json '0';
		CREATE FUNCTION whose(r a) RETURNS text LANGUAGE sql RETURN 'a';
		CREATE FUNCTION whose(r b) RETURNS text LANGUAGE sql RETURN 'b';
		CREATE FUNCTION whose(r seen) RETURNS text LANGUAGE sql RETURN 'seen';
		CREATE FUNCTION shown(r b) RETURNS json LANGUAGE plpgsql AS 'BEGIN RETURN to_json(r); END'`)
	for query, want := range map[string]string{
		"SELECT to_json(a) FROM a":                                      "0",
		"SELECT to_json(b) FROM b":                                      `{"id":2,"w":3}`,
		"SELECT to_json(twin) FROM twin":                                `{"id":4,"v":5}`,
		"SELECT shown(b) FROM b":                                        `{"id":2,"w":3}`,
		"SELECT to_json(v::text) FROM a":                                `"1"`,
		"SELECT whose(x), whose(r => b), whose(seen) FROM a x, b, seen": "a|b|seen",
	} {
		gives(t, conn, query, want)
	}
	conn.Fails(pgerr.UndefinedFunction, "SELECT whose(twin) FROM twin")
	conn.Do("CREATE FUNCTION all_b() RETURNS SETOF b LANGUAGE sql AS 'TABLE b'")
	gives(t, conn, "SELECT to_json(x), p FROM all_b() x (p, q)", `{"id":2,"w":3}|2`) // an alias does not rename a type's fields
}

const usersAndOrders = `CREATE TABLE users (id int PRIMARY KEY, name text, secret text); INSERT INTO users VALUES (1, 'ann', 'pw');
	CREATE TABLE orders (id int PRIMARY KEY, buyer int); INSERT INTO orders VALUES (1, 1), (2, 9);
	CREATE FUNCTION name_of(r users) RETURNS text LANGUAGE plpgsql STRICT AS 'BEGIN RETURN coalesce(r.name, ''nameless''); END';`

func TestAFunctionGetsTheRowOfAnOuterJoin(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(usersAndOrders + "CREATE FUNCTION to_json(r users) RETURNS json LANGUAGE sql RETURN json_build_array(r.name)")
	const joined = " FROM orders o LEFT JOIN users u ON u.id = o.buyer"
	gives(t, conn, "SELECT string_agg(to_json(u)::text, ' ' ORDER BY o.id)"+joined, `["ann"] [null]`)
	gives(t, conn, "SELECT string_agg(coalesce(name_of(u), 'nobody'), ' ' ORDER BY o.id)"+joined, "ann nobody")
	gives(t, conn, "SELECT to_json(o) FROM users u LEFT JOIN orders o ON u.id = o.buyer", `{"id":1,"buyer":1}`)
}

func TestAViewPassesARowWithItsPresentColumns(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(usersAndOrders + `CREATE VIEW names AS SELECT name_of(users) FROM users; CREATE MATERIALIZED VIEW kept AS SELECT name_of(u) FROM users u;
		CREATE VIEW beneath AS SELECT name FROM users;
		CREATE FUNCTION first_of(r beneath) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN r.name; END';
		CREATE VIEW above AS SELECT first_of(beneath) FROM beneath`)
	for _, change := range []string{"ALTER TABLE users ADD email text", "ALTER TABLE users RENAME secret TO hidden", "CREATE OR REPLACE VIEW beneath AS SELECT name, id FROM users"} {
		conn.Do(change)
		conn.Do("REFRESH MATERIALIZED VIEW kept")
		gives(t, conn, "SELECT * FROM names, kept, above", "ann|ann|ann")
	}
}

func TestAViewPassesASubquerysRowWithNullForANewColumn(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(usersAndOrders + `CREATE FUNCTION to_json(r users) RETURNS json LANGUAGE plpgsql AS 'BEGIN RETURN to_json(r::text); END';
		CREATE VIEW a AS WITH s AS (SELECT * FROM users) SELECT public.to_json(s)::text AS whole FROM s;
		CREATE VIEW b AS SELECT name_of(r => j) FROM (users JOIN (SELECT id FROM orders) o USING (id)) j;
		CREATE MATERIALIZED VIEW kept AS SELECT name_of(s) FROM (SELECT * FROM users) s`)
	conn.Do("ALTER TABLE users ADD age int DEFAULT 3")
	conn.Do("ALTER TABLE users RENAME secret TO hidden")
	conn.Do("REFRESH MATERIALIZED VIEW kept")
	gives(t, conn, "SELECT * FROM a, b, kept", `"(1,ann,pw,)"|ann|ann`)
	conn.Fails(pgerr.CannotCoerce, "SELECT name_of(s) FROM (SELECT id, name FROM users) s")
}

func TestAPartOfAFunctionsRowCanBeGroupedBy(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(usersAndOrders + `CREATE FUNCTION same(r users) RETURNS users LANGUAGE plpgsql STRICT AS 'BEGIN RETURN r; END';
		CREATE FUNCTION pair(OUT n int, OUT name text) LANGUAGE sql AS $$SELECT 1, 'second'$$;
		CREATE FUNCTION swapped(OUT name text, OUT n int) LANGUAGE sql AS $$SELECT 'first', 2$$`)
	const joined = " FROM orders o LEFT JOIN users u ON u.id = o.buyer WHERE o.id = 1"
	gives(t, conn, "SELECT (same(u)).name, count(*)"+joined+" GROUP BY (same(u)).name", "ann|1")
	gives(t, conn, "SELECT to_json(same(u))::text"+joined+" GROUP BY to_json(same(u))::text", `{"id":1,"name":"ann","secret":"pw"}`)
	gives(t, conn, "SELECT same(u) IS NULL, same(u) IS NOT NULL"+joined+" GROUP BY same(u) IS NULL, same(u) IS NOT NULL", "f|t")
	gives(t, conn, "SELECT (same(u)).name, max((pair()).name)"+joined+" GROUP BY (same(u)).name", "ann|second")
	conn.Fails(pgerr.GroupingError, "SELECT (same(u)).secret"+joined+" GROUP BY (same(u)).name")
	gives(t, conn, "SELECT (pair()).name, (swapped()).name, to_json(pair()), to_json(swapped()), pair() IS NULL, pair() IS NOT NULL",
		`second|first|{"n":1,"name":"second"}|{"name":"first","n":2}|f|t`)
}
