package change

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// wantMissedWrite ends a block, which must fail because of another's write.
func wantMissedWrite(t *testing.T, migrator *testcluster.Conn, end string) {
	t.Helper()
	if err := migrator.Try(end + "; COMMIT"); err == nil || !strings.Contains(err.Error(), "could not serialize") {
		t.Errorf("%s, after another's write: %v", end, err)
	}
	_ = migrator.Try("ROLLBACK") // which reports what it cannot undo
}

// No value shows that the writer has assigned the new column.
func TestATaintedBackfillIsJudgedByVersions(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const (
		read, fill, fillByClient = "SELECT * FROM t; ", "UPDATE t SET n = (SELECT v FROM copy WHERE copy.id = t.id)", "UPDATE t SET n = 2 WHERE id = 2"
		erase, both              = "UPDATE t SET v = NULL, n = NULL WHERE id = 2", "UPDATE t SET v = 77, n = 77 WHERE id = 2"
	)
	for _, c := range []struct{ name, begin, write, end string }{
		{"a copy before the job", copyOfTable + addIndexed, erase, fill},
		{"a write in a block", addIndexed + copyOfTable, "BEGIN; " + erase + "; UPDATE t SET v = 1 WHERE id = 2; COMMIT", fill},
		{"a write by a scan", addIndexed + copyOfTable, "UPDATE t SET n = NULL", fill},
		{"an upsert", addIndexed + copyOfTable, "INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET n = NULL", fill},
		{"a return to the first value", addIndexed + copyOfTable, both + "; COMMIT; " + erase, fill},
		{"a column without an index", "ALTER TABLE t ADD n int; " + jobOnOther + copyOfTable, erase, fill},
		{"an insert beside a default", "ALTER TABLE t ADD n int DEFAULT 5; " + jobOnOther + copyOfTable, "INSERT INTO t VALUES (3, 77, 77)", fill},
		{"a later commit", addIndexed + copyOfTable, both, "UPDATE t SET n = n; " + jobOnOther + fill},
		{"a later rewrite", addIndexed + copyOfTable, both, "ALTER TABLE t ALTER v TYPE numeric; " + fill},
		{"a copy in the client", addIndexed + read, erase, fillByClient},
		{"one that comes back as a list", addIndexed + read, erase, "UPDATE t SET n = c.v FROM (VALUES (2, 2)) c (id, v) WHERE c.id = t.id"},
		{"one of a copy", addIndexed + copyOfTable + "TABLE copy; ", erase, fillByClient},
		{"an upsert by the client", addIndexed + read, erase, "INSERT INTO t VALUES (2, 2, 2) ON CONFLICT (id) DO UPDATE SET n = excluded.n"},
		{"a copy in the row", addIndexed + "ALTER TABLE t ADD w int; UPDATE t SET w = v; " + jobOnOther, erase, "UPDATE t SET n = w"},
		{"one that a subquery reads", addIndexed + "ALTER TABLE t ADD w int; UPDATE t SET w = v; " + jobOnOther, erase, "UPDATE t SET n = (SELECT w)"},
		{"one that a job has made", addIndexed + "ALTER TABLE t ADD w text; ALTER TABLE t ALTER w TYPE int USING v; ", erase, "UPDATE t SET n = w"},
	} {
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			migrator.Do(freshTables + twoRows)
			migrator.Do("BEGIN; " + c.begin + c.end + "; COMMIT")

			migrator.Do(freshTables + twoRows)
			migrator.Do("BEGIN; " + c.begin)
			writer.Do(c.write)
			wantMissedWrite(t, migrator, c.end)
		})
	}
}

// An application that does not know the new column goes on updating, by each path that an UPDATE can take.
func TestATaintedBackfillGoesOnBesideUpdatesOfOldColumns(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	migrator.Do(freshTables + twoRows)
	migrator.Do("BEGIN; ALTER TABLE t ADD n int DEFAULT 5, ADD w text DEFAULT 'w'; CREATE INDEX ON t (n); SELECT * FROM t")
	for _, update := range []string{
		"UPDATE t SET v = v + 1 WHERE id = 2",
		"BEGIN; UPDATE t SET v = v + 1 WHERE id = 2; UPDATE t SET v = v + 1 WHERE id = 2; COMMIT",
		"UPDATE t SET v = v + 1 WHERE v > 1",
		"INSERT INTO t (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET v = t.v + 1",
	} {
		writer.Do(update)
		if got := writer.Text("SELECT count(*), min(w) FROM t WHERE n = 5"); got != "2|w" {
			t.Errorf("after %s, the rows with the defaults are %s", update, got)
		}
	}
	migrator.Do("UPDATE t SET n = 2 WHERE id = 2; COMMIT")
	if got := writer.Text("SELECT v, n, w FROM t WHERE n = 2"); got != "7|2|w" {
		t.Errorf("the row is %s", got)
	}
}

func TestNoReadLetsAClientBringADeletedRowBack(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const add, insert = "ALTER TABLE t ADD w int; ", "INSERT INTO t (id, v) VALUES (2, 2)"
	for _, c := range []struct{ name, begin, end string }{
		{"an aggregate", "BEGIN; " + add + "SELECT max(v) FROM t", insert},
		{"a cursor", "BEGIN; " + add + "DECLARE c CURSOR FOR TABLE t; FETCH ALL c; CLOSE c", insert},
		{"COPY", "BEGIN; " + add + "COPY t TO STDOUT", insert},
		{"a copy", "BEGIN; " + add + copyOfTable + "TABLE copy", insert},
		{"RETURNING", "BEGIN; " + add + copyOfTable + "DELETE FROM copy RETURNING *", insert},
		{"a job after the read", "BEGIN; " + add + "TABLE t; " + jobOnOther, insert},
		{"a job after the insert", "BEGIN; " + add + "TABLE t", insert + "; " + jobOnOther},
		{"a savepoint", "BEGIN; " + add + "SAVEPOINT s; TABLE t; ROLLBACK TO s", insert},
		{"one snapshot", "BEGIN ISOLATION LEVEL REPEATABLE READ; " + add + "TABLE t", insert},
		{"one snapshot, and a copy", "BEGIN ISOLATION LEVEL REPEATABLE READ; " + add + copyOfTable, "INSERT INTO t (id, v) TABLE copy"},
	} {
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			const keyless = freshTables + "DROP TABLE t; CREATE TABLE t (id int, v int); " + twoRows
			migrator.Do(keyless)
			migrator.Do(c.begin + "; " + c.end + "; COMMIT")

			migrator.Do(keyless)
			migrator.Do(c.begin)
			writer.Do("DELETE FROM t WHERE id = 2")
			wantMissedWrite(t, migrator, c.end)
		})
	}
}

// The row keeps its primary key, and gives up the value by which the block knows it.
func TestARefillDoesNotDuplicateARenamedRow(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	migrator.Do("CREATE TABLE t (id int UNIQUE, v int); " + twoRows)
	migrator.Do("BEGIN; ALTER TABLE t ADD w int; " + copyOfTable)
	writer.Do("UPDATE t SET id = 4 WHERE id = 2")
	wantMissedWrite(t, migrator, "INSERT INTO t (id, v) TABLE copy ON CONFLICT (id) DO NOTHING")
}

// The job has given every row a new version, and others can see its column before the block goes on.
func TestATaintedBackfillKeepsAWriteFromTheEndOfAFill(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	migrator.Do(freshTables + twoRows)
	migrator.Do("BEGIN; " + copyOfTable)
	ended := n.Point("sql.job-ended")
	ended.HoldNext()
	done := migrator.Go("ALTER TABLE t ADD n serial")
	ended.AwaitHeld()
	writer.Do("UPDATE t SET n = 77 WHERE id = 2")
	ended.Release()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	wantMissedWrite(t, migrator, "UPDATE t SET n = -copy.v FROM copy WHERE copy.id = t.id")
}
