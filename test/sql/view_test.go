package sql

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// In PostgreSQL a whole row has the columns that its table has now.
func TestKnownBugAViewsWholeRowKeepsItsOldColumns(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("CREATE TABLE t (a int); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT to_json(t)::text FROM t")
	conn.Do("ALTER TABLE t RENAME a TO b; ALTER TABLE t ADD c int")
	var bug error
	if got := conn.Text("SELECT * FROM v"); got != `{"b":1,"c":null}` {
		bug = fmt.Errorf("the view gives %s", got)
	}
	knownbug.Expect(t, bug)
}
