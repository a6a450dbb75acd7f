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
	conn.Do(`CREATE TABLE events (kind text, ref text); INSERT INTO events VALUES ('user', '1'), ('page', '/p');
		CREATE FUNCTION parse(ref text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'DECLARE n int = ref; BEGIN RETURN n; END'`)
	for _, c := range []struct{ query, postgres string }{
		{"SELECT CASE WHEN kind = 'user' THEN id ELSE 1 END FROM (SELECT kind, parse(ref) AS id FROM events) e", "1 1"},
		{"SELECT CASE WHEN kind = 'user' THEN id ELSE 1 END FROM (SELECT kind, (SELECT ref::int) AS id FROM events) e", "1 1"},
	} {
		rows, bug := conn.TryRows(c.query)
		if got := strings.Join(rows, " "); bug == nil && got != c.postgres {
			bug = fmt.Errorf("%s gives %s, and not %s", c.query, got, c.postgres)
		}
		knownbug.Expect(t, bug)
	}
}
