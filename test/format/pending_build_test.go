package format

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestTheRevisionWaitsForABuildThatItWouldLeaveBehind(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Release: formatFive}).Node(1)
	conn, settled := n.Connect(), n.Point("change.settled")
	conn.Do("CREATE TABLE t (name text); INSERT INTO t VALUES ('ann')")
	settled.Hold()
	conn.Do("SET ledgerline.detach = on")
	job := conn.Text("CREATE UNIQUE INDEX by_name ON t (initcap(name))")
	settled.AwaitHeld()
	conn.Do("SELECT ledgerline.pause_job(" + job + ")")
	n.Kill()
	n.Upgrade()
	n.Restart()
	n.Point("change.awaiting-build").AwaitHits(1)

	conn = n.Connect()
	conn.Do("SELECT ledgerline.resume_job(" + job + ")")
	await(t, conn, followsUnicode, "t")
	expect(t, conn, "SELECT left(statement, 7) FROM ledgerline.jobs WHERE id > "+job+" ORDER BY id LIMIT 2", "REINDEX use the")
	await(t, conn, invalidIndexes, "")
	expectSound(t, conn, "by_name")
}
