package sql

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestALabelThatAViewSpellsIsNotRenamed(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE TYPE e AS ENUM ('a\b', 'c"d', 'it''s', 'plain', 'a'); CREATE TABLE t (id int, v e)`)
	for _, c := range []struct{ label, condition string }{
		{`'a\b'`, `v = 'a\b'`},
		{`'a\b'`, `v = ANY ('{"a\\b"}')`},
		{`'c"d'`, `v = ANY ('{NULL,"c\"d"}')`},
		{`'it''s'`, `v IN ('it''s', 'a\b')`},
		{`'plain'`, `v = ANY ('{ pl\ain }')`},
		{`'plain'`, `v = ANY (ARRAY['plain']::e[])`},
		{`'plain'`, `EXISTS (SELECT v = 'plain')`},
	} {
		for _, kind := range []string{"VIEW", "MATERIALIZED VIEW"} {
			conn.Do("CREATE " + kind + " w AS SELECT id FROM t WHERE " + c.condition)
			conn.Fails("0A000", "ALTER TYPE e RENAME VALUE "+c.label+" TO 'other'")
			conn.Do("ALTER TYPE e RENAME VALUE 'a' TO 'b'; ALTER TYPE e RENAME VALUE 'b' TO 'a'; DROP " + kind + " w")
		}
	}
}

func TestATableFollowsTheRenameOfALabelWithEscapes(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE TYPE e AS ENUM ('a\"b', 'two')`)
	conn.Do(`CREATE TABLE t (id int, v e DEFAULT 'a\"b' CHECK (v = ANY ('{"a\\\"b"}')) CHECK (v = ANY (ARRAY['a\"b']::e[])), many e[] DEFAULT '{"a\\\"b"}')`)
	conn.Do(`CREATE UNIQUE INDEX ON t (id) WHERE v = 'a\"b'`)
	conn.Do(`ALTER TYPE e RENAME VALUE 'a\"b' TO 'old'; ALTER TYPE e RENAME VALUE 'two' TO 'a\"b'`)
	if got := conn.Text("INSERT INTO t VALUES (1) RETURNING v, many::text"); got != "old|{old}" {
		t.Errorf("the defaults are %s", got)
	}
	conn.Fails("23505", "INSERT INTO t VALUES (1)")
	conn.Fails("23514", `INSERT INTO t VALUES (2, 'a\"b')`)
	if got := conn.Text(`SELECT coalesce(min(statement), '') FROM ledgerline.definitions WHERE name <> 'e' AND strpos(statement, '\') > 0`); got != "" {
		t.Errorf("the former label is in %s", got)
	}
}

func TestAnEmptyLabelIsALabel(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("CREATE TYPE before AS ENUM ('', 'z')")
	for _, change := range []string{
		"ADD VALUE 'a' BEFORE ''", "ADD VALUE IF NOT EXISTS 'b' after $$$$", "ADD VALUE 'to' /* before */",
		"RENAME VALUE E'' TO 'none'", "ADD VALUE '' AFTER 'z'", "RENAME VALUE U&'' TO 'y'", "RENAME VALUE 'y' TO ''", "RENAME VALUE '' TO 'x'",
	} {
		conn.Do("ALTER TYPE before " + change)
	}
	for _, change := range []string{"ADD VALUE 'c' BEFORE ''", "ADD VALUE 'c' AFTER ''", "RENAME VALUE '' TO 'c'"} {
		conn.Fails("22023", "ALTER TYPE before "+change)
	}
	if got := conn.Text("SELECT enum_range(NULL::before)::text"); got != "{a,none,b,z,x,to}" {
		t.Errorf("the labels are %s", got)
	}
}
