package sql

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

func TestKnownBugAnOldViewsNameWithoutACastFollowsTheReadersPath(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Faults: []string{"ddl.no-name-casts"}}).Node(1).Connect()
	conn.Do("CREATE TABLE t (); CREATE VIEW v AS SELECT ARRAY['t'::regclass] && '{t}' AS same")
	conn.Do("CREATE SCHEMA a; SET search_path = a, public; CREATE TABLE t ()")
	var bug error
	if got := conn.Text("TABLE v"); got != "t" {
		bug = fmt.Errorf("the view gives %s", got)
	}
	knownbug.Expect(t, bug)
}
