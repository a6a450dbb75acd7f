package sql

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestARowOfNullsFromBeforeNotNullIsPresent(t *testing.T) {
	a, b := twoSessions(t)
	b.Do("CREATE TABLE keyless (v int); INSERT INTO keyless VALUES (NULL)")
	a.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM keyless")
	b.Do("UPDATE keyless SET v = 1")
	b.Do("ALTER TABLE keyless ALTER v SET NOT NULL")
	const query = "SELECT count(to_json(keyless)) FROM t LEFT JOIN keyless ON id = 1"
	if n := a.Int(query); n != 1 {
		t.Errorf("%d whole rows at the old snapshot", n)
	}
	a.Do("COMMIT")

	b.Do("CREATE VIEW counted AS " + query)
	b.Do("ALTER TABLE keyless ADD PRIMARY KEY (v)") // which drops the row id
	if n := a.Int("SELECT * FROM counted"); n != 1 {
		t.Errorf("%d whole rows in the view", n)
	}
}

// A worker of pg_dump --jobs imports the snapshot of the session that has read the catalogs.
func TestAParallelDumpNoticesNewLabels(t *testing.T) {
	leader, worker := twoSessions(t)
	const begin = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"
	join := func(snapshot string) { worker.Do(begin + "; SET TRANSACTION SNAPSHOT '" + snapshot + "'") }
	worker.Do("CREATE TYPE side AS ENUM ('l', 'r'); CREATE TABLE d AS SELECT 'l'::side AS s, 1 AS a, 2 AS b, localtimestamp AS at")
	for _, c := range []struct {
		steps    []string
		harmless bool
	}{
		{steps: []string{"ALTER TYPE side RENAME VALUE 'l' TO 'x'; ALTER TYPE side RENAME VALUE 'r' TO 'l'; ALTER TYPE side RENAME VALUE 'x' TO 'r'"}},
		{steps: []string{"ALTER TABLE d RENAME a TO x", "ALTER TABLE d RENAME b TO a", "ALTER TABLE d RENAME x TO b"}},
		{steps: []string{"ALTER TABLE d RENAME TO e; ALTER TABLE e RENAME a TO x; ALTER TABLE e RENAME b TO a; ALTER TABLE e RENAME x TO b", "ALTER TABLE e RENAME TO d"}},
		{steps: []string{"ALTER TABLE d DROP a", "ALTER TABLE d ADD a int"}},
		{steps: []string{"ALTER TABLE d ALTER at TYPE timestamptz"}},
		{steps: []string{"ALTER TABLE d ADD c int", "ALTER TYPE side ADD VALUE 'm'", "CREATE INDEX ON d (a)"}, harmless: true},
	} {
		leader.Do(begin)
		snapshot := leader.Text("SELECT pg_export_snapshot()")
		for _, step := range c.steps {
			worker.Do(step)
		}
		join(snapshot)
		worker.Do("SELECT * FROM t")
		if c.harmless {
			worker.Do("SELECT s, a, b, at FROM d")
		} else {
			worker.Fails(pgerr.SnapshotTooOld, "SELECT s, a, b, at FROM d")
		}
		worker.Do("ROLLBACK")

		leader.Do("ROLLBACK; " + begin)
		join(leader.Text("SELECT pg_export_snapshot()"))
		worker.Do("SELECT s, a, b, at FROM d; COMMIT")
		leader.Do("ROLLBACK")
	}
}

func twoSessions(t *testing.T) (a, b *testcluster.Conn) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	a, b = n.Connect(), n.Connect()
	a.Do("CREATE TABLE t (id int PRIMARY KEY, v int)")
	a.Do("INSERT INTO t VALUES (1, 10), (2, 20)")
	return a, b
}
