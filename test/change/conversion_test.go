package change

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// PostgreSQL converts the other's row too. Here the block cannot tell that it has made no copy which lacks that row.
func TestKnownBugAConversionInABlockFailsBesideAnyWrite(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
	migrator.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
	migrator.Do("BEGIN; UPDATE t SET v = v + 1")
	writer.Do("INSERT INTO t VALUES (2, 3)")
	err := migrator.Try("ALTER TABLE t ALTER v TYPE bigint USING v * 100; COMMIT")
	if err != nil && !strings.Contains(err.Error(), "could not serialize") {
		t.Fatal(err)
	}
	want := int64(500)
	if err != nil {
		want = 4 // nothing is committed
	}
	if got := writer.Int("SELECT sum(v)::bigint FROM t"); got != want {
		t.Errorf("the values add up to %d", got)
	}
	knownbug.Expect(t, err)
}
