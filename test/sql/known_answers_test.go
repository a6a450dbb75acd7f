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
	conn.Do(`CREATE TABLE events (kind text, ref text); INSERT INTO events VALUES ('user', '1'), ('page', '/p'); SET my.kind = 'user';
		CREATE TABLE times (at timestamptz PRIMARY KEY); INSERT INTO times VALUES (now())`)
	for _, c := range []struct{ query, postgres string }{
		{"SELECT host('::1.2.3.4')", "::1.2.3.4"},
		{"SELECT masklen(cidr '224')", "4"},
		{"SELECT CASE WHEN kind = 'user' THEN id ELSE 1 END FROM (SELECT kind, ref::int AS id FROM events) e", "1 1"},
		{"SELECT count(*) FROM events WHERE ref::int > 0 AND kind = current_setting('my.kind')", "1"},
		{"SELECT count(*) FROM times WHERE at < date '300000-01-01'", "1"},
	} {
		rows, bug := conn.TryRows(c.query)
		if got := strings.Join(rows, " "); bug == nil && got != c.postgres {
			bug = fmt.Errorf("%s gives %s, and not %s", c.query, got, c.postgres)
		}
		knownbug.Expect(t, bug)
	}
}
