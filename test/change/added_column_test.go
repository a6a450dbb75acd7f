package change

import (
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

const (
	addIndexed   = "ALTER TABLE t ADD n int; CREATE INDEX ON t (n); "
	fillFromCopy = "UPDATE t SET n = copy.v FROM copy WHERE copy.id = t.id; "
)

// A job has committed the new column, so another client can write it before the block's backfill.
func TestABackfillKeepsWhatAnotherHasStoredInItsColumn(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const (
		both, onlyOld, insertOld = "UPDATE t SET v = 77, n = 77 WHERE id = 2", "UPDATE t SET v = 77 WHERE id = 2", "INSERT INTO t (id, v) VALUES (3, 77)"
		fill                     = "UPDATE t SET n = v; "
	)
	for _, c := range []struct {
		name, begin, write, end string
		fails                   bool
		want                    string // n in the last row
	}{
		{"a copy after the job", addIndexed + copyOfTable, both, fillFromCopy, true, "77"},
		{"a copy before the job", copyOfTable + addIndexed, both, fillFromCopy, true, "77"},
		{"a write before another job", addIndexed + copyOfTable, both, jobOnOther + fillFromCopy, true, "77"},
		{"a column that the block has filled", copyOfTable + "ALTER TABLE t ADD n int; UPDATE t SET n = 0; " + jobOnOther, both, jobOnOther + fillFromCopy, true, "77"},
		{"a column that a job has filled", copyOfTable + "ALTER TABLE t ADD n serial; ", both, fillFromCopy, true, "77"},
		{"a new row", addIndexed + copyOfTable, "INSERT INTO t VALUES (3, 77, 77)", "UPDATE t SET n = (SELECT v FROM copy WHERE copy.id = t.id); ", true, "77"},
		{"a write before the first read", addIndexed, "UPDATE t SET n = 77", fill, true, "77"},

		{"a write of an old column", copyOfTable + addIndexed, onlyOld, fillFromCopy, false, "2"},
		{"a write of the same value", copyOfTable + addIndexed, both, fill, false, "77"},
		{"the block's own value", "ALTER TABLE t ADD n int; " + fill + jobOnOther, onlyOld, fill, false, "77"},
		{"a job's value", copyOfTable + "ALTER TABLE t ADD n serial; ", onlyOld, fill, false, "77"},
		{"a converted value", copyOfTable + "ALTER TABLE t ADD n text; ALTER TABLE t ALTER n TYPE int USING v; ", onlyOld, fill, false, "77"},
		{"a new row without a value", copyOfTable + addIndexed, insertOld, fill, false, "77"},
		{"a new row with a default", copyOfTable + "ALTER TABLE t ADD n int, ALTER n SET DEFAULT 5; " + jobOnOther, insertOld, fill, false, "77"},
	} {
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			migrator.Do(freshTables + twoRows)
			migrator.Do("BEGIN; " + c.begin)
			writer.Do(c.write)
			if err := migrator.Try(c.end + "COMMIT"); (err != nil) != c.fails || c.fails && !strings.Contains(err.Error(), "could not serialize") {
				t.Errorf("%s after another's write: %v", c.end, err)
			}
			if got := writer.Text("SELECT coalesce(n, -1)::text FROM t ORDER BY id DESC LIMIT 1"); got != c.want {
				t.Errorf("n is %s, want %s", got, c.want)
			}
		})
	}
}

// The values are the same as if the writer had set only v. PostgreSQL has it wait, and ends with NULL in both columns.
func TestABackfillKeepsAWriteThatLeftItsColumnAsItWas(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	migrator.Do(freshTables + twoRows)
	migrator.Do("BEGIN; " + addIndexed + copyOfTable)
	writer.Do("UPDATE t SET v = NULL, n = NULL WHERE id = 2")
	if err := migrator.Try(fillFromCopy + "COMMIT"); err == nil && writer.Int("SELECT count(n) FROM t WHERE id = 2") != 0 {
		t.Errorf("the block has replaced an acknowledged NULL with %d", writer.Int("SELECT n FROM t WHERE id = 2"))
	}
}

// The new row's serial value looks like an update of the column. In PostgreSQL the writer waits, and both commit.
func TestKnownBugABackfillFailsBesideAKeyThatIsInsertedAgain(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	migrator.Do(freshTables + twoRows)
	migrator.Do("BEGIN; " + copyOfTable + "ALTER TABLE t ADD n serial")
	writer.Do("DELETE FROM t WHERE id = 2; INSERT INTO t (id, v) VALUES (2, 77)")
	bug := migrator.Try("UPDATE t SET n = v; COMMIT")
	if bug != nil && !strings.Contains(bug.Error(), "could not serialize") {
		t.Fatal(bug)
	}
	knownbug.Expect(t, bug)
}

// The commit needs no version that is older than the new column.
func TestABackfillGoesOnIfItsFirstReadIsOlderThanTheRetention(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--retention", "1s"}}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	migrator.Do(freshTables + twoRows)
	migrator.Do("BEGIN; SELECT * FROM t")
	time.Sleep(8 * time.Second) // the retention, and some rounds of garbage collection
	migrator.Do("ALTER TABLE t ADD n int, ALTER n SET DEFAULT 5; " + jobOnOther)
	writer.Do("INSERT INTO t (id, v) VALUES (3, 77)")
	migrator.Do("UPDATE t SET n = v; COMMIT")
}
