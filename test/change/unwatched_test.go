package change

import (
	"errors"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// In PostgreSQL nobody can name the column or the table before the block has ended, so the row stays.
func TestATruncationOrADropKeepsAWriteToWhatItsBlockHasAdded(t *testing.T) {
	t.Parallel()
	const newTable = "CREATE TABLE copy (id int); "
	wantRightOutcome(t, addIndexed, "INSERT INTO t VALUES (3, 3, 77)", "TRUNCATE t", "SELECT count(*) FROM t", "1")
	wantRightOutcome(t, newTable+jobOnOther, "INSERT INTO copy VALUES (1)", "DROP TABLE copy; "+newTable, "SELECT count(*) FROM copy", "1")
}

// The block is not told when the job adds the column.
func TestABackfillKeepsAWriteToTheColumnOfADetachedJob(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	migrator.Do(freshTables + twoRows)
	migrator.Do("BEGIN; SET LOCAL ledgerline.detach = on")
	migrator.Do("SELECT ledgerline.wait_job($1)", migrator.Int("ALTER TABLE t ADD n int UNIQUE"))
	writer.Do("UPDATE t SET n = 77 WHERE id = 2")
	if migrator.Try("UPDATE t SET n = v; COMMIT") == nil && writer.Int("SELECT n FROM t WHERE id = 2") != 77 {
		t.Error("the block has replaced an acknowledged value")
	}
}

// The column had no default when the row was inserted.
func TestABackfillKeepsAValueThatLaterBecameTheDefault(t *testing.T) {
	t.Parallel()
	wantRightOutcome(t, addIndexed, "INSERT INTO t VALUES (3, 3, 77)", "ALTER TABLE t ALTER n SET DEFAULT 77; "+jobOnOther+"UPDATE t SET n = v",
		"SELECT n FROM t WHERE id = 3", "77")
}

// In PostgreSQL the last row gets its value, whether its key changes before the block or after it.
func TestKnownBugAnUpdateMissesTheRowThatASettingNames(t *testing.T) {
	t.Parallel()
	expectWrongOutcome(t, "ALTER TABLE t ADD n int; CREATE TABLE copy AS SELECT set_config('app.id', max(id)::text, true) FROM t",
		"UPDATE t SET id = 4 WHERE id = 2", "UPDATE t SET n = 1 WHERE id = current_setting('app.id')::int", "SELECT count(n) FROM t", "1")
}

// The client adds a twin only if it has learned that a row has the value. In PostgreSQL the deletion takes both, or the client learns of none.
func TestKnownBugAPlainCopyOrFailedDDLBringsADeletedRowBack(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	for name, findsRow := range map[string]func(*testcluster.Conn) bool{
		"a count of conflicts": func(c *testcluster.Conn) bool {
			c.Do("CREATE TABLE copy (v int PRIMARY KEY); INSERT INTO copy VALUES (2)")
			return c.Do("INSERT INTO copy SELECT v FROM t ON CONFLICT DO NOTHING").RowsAffected() == 1
		},
		"a violated constraint": func(c *testcluster.Conn) bool {
			c.Do(jobOnOther + "SAVEPOINT s")
			err := c.Try("ALTER TABLE t ADD CHECK (v <> 2)")
			c.Do("ROLLBACK TO s")
			return err != nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			migrator.Do(freshTables + twoRows)
			migrator.Do("BEGIN; ALTER TABLE t ADD n int")
			if !findsRow(migrator) {
				t.Fatal("the client has not learned of the row")
			}
			writer.Do("DELETE FROM t WHERE v = 2")
			var bug error
			if migrator.Try("INSERT INTO t VALUES (3, 2); COMMIT") == nil {
				bug = errors.New("the deleted value is back")
			}
			knownbug.Expect(t, bug)
		})
	}
}

// The commit cannot read the versions that would show that nobody else has written the table.
func TestKnownBugASeedFailsIfItsFirstReadIsOlderThanTheRetention(t *testing.T) {
	t.Parallel()
	migrator := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--retention", "1s"}}).Node(1).Connect()
	migrator.Do(freshTables + twoRows)
	migrator.Do("BEGIN; UPDATE t SET v = 7 WHERE id = 1")
	time.Sleep(8 * time.Second) // the retention, and some rounds of garbage collection
	bug := migrator.Try("ALTER TABLE t ADD n int; INSERT INTO t VALUES (3, 3); COMMIT")
	if bug != nil && !strings.Contains(bug.Error(), "72000") {
		t.Fatal(bug)
	}
	knownbug.Intermittent(t, bug) // garbage collection may be late
}
