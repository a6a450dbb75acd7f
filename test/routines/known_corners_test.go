package routines

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

func TestKnownBugSomeCornersDifferFromPostgres(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE FUNCTION try(value text) RETURNS text LANGUAGE plpgsql AS
			$$BEGIN EXECUTE 'SELECT ' || value; RETURN 'ok'; EXCEPTION WHEN OTHERS THEN RETURN 'caught'; END$$`)
	for _, c := range []struct{ query, postgres string }{
		{"SELECT try($$'{{1},{2,3}}'::int[]$$)", "caught"},
	} {
		rows, bug := conn.TryRows(c.query)
		if got := strings.Join(rows, " "); bug == nil && got != c.postgres {
			bug = fmt.Errorf("%s gives %q, and not %q", c.query, got, c.postgres)
		}
		knownbug.Expect(t, bug)
	}
}
