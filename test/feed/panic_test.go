package feed

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAPanicEndsOnlyItsStream(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY)")
	c := subscribe(t, conn, "all_tables", "FOR ALL TABLES")
	conn.Do("INSERT INTO t VALUES (1)")
	point := n.Point("feed.calling")
	point.Panic()
	c.start(n)
	c.expectFailure(pgerr.InternalError)
	point.Release()
	c.start(n)
	c.expect(conn, "insert t 1")
}
