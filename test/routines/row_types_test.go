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
}
