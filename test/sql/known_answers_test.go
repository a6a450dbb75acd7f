package sql

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

func TestKnownBugSomeAnswersDifferFromPostgres(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE events (kind text, ref text); INSERT INTO events VALUES ('user', '1'), ('page', '/p')`)
	for _, c := range []struct{ query, postgres string }{
		{"SELECT kind FROM (SELECT kind, (SELECT ref::int) AS id FROM events ORDER BY ref) e WHERE CASE WHEN kind = 'user' THEN id END = 1", "user"},
		{"SELECT CASE WHEN kind = 'user' THEN id ELSE 1 END FROM (SELECT kind, (SELECT max(ref)::int FROM events WHERE kind = o.kind) AS id FROM events o) e", "1 1"},
		{"WITH e AS NOT MATERIALIZED (SELECT kind, ref::int AS id FROM events) SELECT CASE WHEN a.kind = 'user' THEN b.id ELSE 1 END FROM e a JOIN e b USING (kind)", "1 1"},
	} {
		rows, bug := conn.TryRows(c.query)
		if got := strings.Join(rows, " "); bug == nil && got != c.postgres {
			bug = fmt.Errorf("%s gives %s, and not %s", c.query, got, c.postgres)
		}
		knownbug.Expect(t, bug)
	}
}
