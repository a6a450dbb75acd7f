package sql

import (
	"errors"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// twoSessions starts one node, whose table t (id, v) holds (1, 10) and (2, 20).
func twoSessions(t *testing.T) (a, b *testcluster.Conn) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	a, b = n.Connect(), n.Connect()
	a.Do("CREATE TABLE t (id int PRIMARY KEY, v int)")
	a.Do("INSERT INTO t VALUES (1, 10), (2, 20)")
	return a, b
}

func TestKnownBugARowOfNullsFromBeforeNotNullSeemsAbsent(t *testing.T) {
	a, b := twoSessions(t)
	b.Do("CREATE TABLE keyless (v int); INSERT INTO keyless VALUES (NULL)")
	a.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM keyless")
	b.Do("UPDATE keyless SET v = 1")
	b.Do("ALTER TABLE keyless ALTER v SET NOT NULL")
	var bug error
	if a.Int("SELECT count(to_json(keyless)) FROM t LEFT JOIN keyless ON true") == 0 {
		bug = errors.New("the whole row is NULL")
	}
	knownbug.Expect(t, bug)
}

// A worker of pg_dump --jobs imports the snapshot of the session that has read the catalogs.
func TestKnownBugAParallelDumpMissesASwapOfLabels(t *testing.T) {
	leader, worker := twoSessions(t)
	worker.Do("CREATE TYPE side AS ENUM ('l', 'r'); CREATE TABLE sides AS SELECT 'l'::side AS s")
	leader.Do("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
	snapshot := leader.Text("SELECT pg_export_snapshot()")
	leader.Do("SELECT enumlabel FROM pg_enum")
	worker.Do("ALTER TYPE side RENAME VALUE 'l' TO 'x'; ALTER TYPE side RENAME VALUE 'r' TO 'l'; ALTER TYPE side RENAME VALUE 'x' TO 'r'")
	worker.Do("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION SNAPSHOT '" + snapshot + "'")
	var bug error
	if worker.Try("SELECT s FROM sides") == nil && worker.Text("SELECT s::text FROM sides") != "l" {
		bug = errors.New("the row is dumped with a label that means another value in the dump's CREATE TYPE")
	}
	knownbug.Expect(t, bug)
}
