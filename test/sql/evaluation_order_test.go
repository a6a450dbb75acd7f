package sql

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// PostgreSQL promises no order of evaluation, and happens to answer these queries. docs/SQL.md says what we do.
func TestAViewsColumnMayBeComputedBeforeItIsUsed(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE events (kind text, ref text); INSERT INTO events VALUES ('user', '1'), ('page', '/p');
		CREATE VIEW setting AS SELECT current_setting('my.x') AS x FROM events WHERE kind = 'user'`)
	for _, c := range []struct{ query, guarded string }{
		{"SELECT kind FROM (SELECT kind, (SELECT ref::int) AS id FROM events ORDER BY ref) e WHERE CASE WHEN kind = 'user' THEN id END = 1", "user"},
		{"SELECT CASE WHEN kind = 'user' THEN id ELSE 1 END FROM (SELECT kind, (SELECT max(ref)::int FROM events WHERE kind = o.kind) AS id FROM events o) e", "1 1"},
		{"WITH e AS NOT MATERIALIZED (SELECT kind, ref::int AS id FROM events) SELECT CASE WHEN a.kind = 'user' THEN b.id ELSE 1 END FROM e a JOIN e b USING (kind)", "1 1"},
	} {
		conn.Fails(pgerr.InvalidTextRepresentation, c.query)
		guarded := strings.NewReplacer(
			"ref::int", "CASE WHEN ref ~ '^[0-9]+$' THEN ref::int END",
			"max(ref)::int", "CASE WHEN max(ref) ~ '^[0-9]+$' THEN max(ref)::int END",
		).Replace(c.query)
		if got := strings.Join(conn.Rows(guarded), " "); got != c.guarded {
			t.Errorf("%s gives %s, and not %s", guarded, got, c.guarded)
		}
	}
	conn.Do("SET my.x = 'old'")
	if got := conn.Rows("SELECT set_config('my.x', 'new', false), x FROM setting"); got[0] != "new|new" { // as in PostgreSQL
		t.Errorf("beside set_config the view gives %s", got)
	}
	if got := conn.Text("TABLE setting"); got != "new" {
		t.Errorf("in the next statement the view gives %s", got)
	}
}
