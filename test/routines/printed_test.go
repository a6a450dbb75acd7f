package routines

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// A dump has what the catalogs print. These tests make an earlier release's definitions as a restore does.

func TestAPrintedBodyNamesItsSequencesSchema(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("CREATE SEQUENCE s START 100; CREATE SCHEMA app; SET search_path = app; SET check_function_bodies = off")
	conn.Do("CREATE FUNCTION draw() RETURNS bigint RETURN nextval('s')")
	conn.Do("CREATE SEQUENCE app.s")
	stored := conn.Int("SELECT draw()")
	conn.Do(conn.Text("SELECT format('CREATE FUNCTION loaded() RETURNS bigint LANGUAGE sql AS %L', prosrc) FROM pg_proc WHERE proname = 'draw'"))
	if loaded := conn.Int("SELECT loaded()"); stored != 100 || loaded != 101 {
		t.Errorf("the function has drawn %d, and its printed body %d", stored, loaded)
	}
}

func TestKnownBugAPrintedViewCallsAnotherFunction(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	for view, definitions := range map[string][]string{
		"of_row": {
			"CREATE TABLE a (n int); CREATE FUNCTION f(a) RETURNS text RETURN 'row'",
			"CREATE VIEW of_row AS SELECT f(NULL)",
			"CREATE FUNCTION f(text) RETURNS text RETURN 'text'",
		},
		"of_twin": {
			"CREATE VIEW of_twin AS SELECT similarity('a', 'a')",
			"CREATE FUNCTION similarity(text, text) RETURNS real RETURN -1",
		},
	} {
		restorer := node.Connect()
		restorer.Do("SET check_function_bodies = off; SET ledgerline.implied_extensions = on")
		for _, definition := range definitions {
			restorer.Do(definition)
		}
		conn := node.Connect()
		var bug error
		if stored, printed := conn.Text("TABLE "+view), conn.Text(conn.Text("SELECT pg_get_viewdef($1::text)", view)); printed != stored {
			bug = fmt.Errorf("%s gives %s, and its printed query %s", view, stored, printed)
		}
		knownbug.Expect(t, bug)
	}
}
