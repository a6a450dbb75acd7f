package change

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const (
	freshTables = `DROP TABLE IF EXISTS t, copy, old, other; CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other VALUES (1), (2), (3);
		CREATE TABLE t (id int PRIMARY KEY, v int); `
	twoRows     = "INSERT INTO t VALUES (1, 1), (2, 2); "
	jobOnOther  = "CREATE INDEX ON other (id); "
	copyOfTable = "CREATE TABLE copy AS SELECT id, v FROM t; "
)

// Each of these blocks commits by itself, and fails if another has made a write that it would lose.
func TestAMigrationLosesNoWriteBetweenItsCommits(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const (
		update, insert, remove = "UPDATE t SET v = 77 WHERE id = 2", "INSERT INTO t (id, v) VALUES (3, 77)", "DELETE FROM t WHERE id = 2"
		add, rename            = "ALTER TABLE t ADD w int; ", "ALTER TABLE t RENAME v TO old; "
		backfill, overwrite    = "UPDATE t SET v = old; ", "UPDATE t SET v = NULL; "
		refill                 = "INSERT INTO t (id, v) SELECT * FROM copy ON CONFLICT (id) DO NOTHING; "
	)
	for _, c := range []struct{ name, setup, begin, write, end string }{
		{"a row that the block has updated since", twoRows, add + copyOfTable, update, "UPDATE t SET w = 0; " + jobOnOther + overwrite},
		{"a row that it has updated after a job", twoRows, add + copyOfTable, update, jobOnOther + "UPDATE t SET w = 0; " + jobOnOther + "UPDATE t SET w = 1; " + jobOnOther + overwrite},

		{"a swap of columns", twoRows, add + "UPDATE t SET w = v; ", insert, rename + "CREATE INDEX ON t (w); ALTER TABLE t RENAME w TO v; "},
		{"a swap of tables", twoRows, copyOfTable, update, "ALTER TABLE t RENAME TO old; " + jobOnOther + "ALTER TABLE copy RENAME TO t; "},

		{"a column under an old name", twoRows, rename + "ALTER TABLE t ADD v bigint; CREATE INDEX ON t (v); ", update, backfill + "ALTER TABLE t DROP old; "},
		{"one that a job adds", twoRows, rename + "ALTER TABLE t ADD v bigint UNIQUE; ", insert, backfill},
		{"one that a job fills", twoRows, rename + jobOnOther + "ALTER TABLE t ADD v serial; ", update, backfill + "ALTER TABLE t DROP old; "},
		{"one that a job converts", twoRows, rename + "ALTER TABLE t ADD v int; " + jobOnOther, update, "ALTER TABLE t ALTER v TYPE bigint USING old; "},
		{"one that is filled from a copy", twoRows, copyOfTable + "ALTER TABLE t DROP v, ADD v text; " + jobOnOther, update, "UPDATE t SET v = copy.v FROM copy WHERE copy.id = t.id; "},

		{"a conversion of an empty table", "", add + "ALTER TABLE t ALTER w TYPE bigint USING v; " + jobOnOther, insert, "ALTER TABLE t DROP v; "},
		{"a rewrite of an empty table", "", add + "UPDATE t SET w = v; ALTER TABLE t ALTER w TYPE text; " + jobOnOther, insert, "ALTER TABLE t DROP v; "},
		{"a truncation", twoRows, copyOfTable + "TRUNCATE t; INSERT INTO t VALUES (9, 9); " + jobOnOther, insert, "DROP TABLE t; "},

		{"a deleted row that comes back", twoRows, add + copyOfTable, remove, refill},
		{"one that comes back after a rewrite", twoRows, add + copyOfTable, remove, "ALTER TABLE t ALTER w TYPE text; " + refill},
		{"one that comes back with those that the block has deleted", twoRows, add + copyOfTable + "DELETE FROM t WHERE id = 1; " + jobOnOther, remove, refill},

		{"a child of a retyped column", twoRows + "ALTER TABLE t ADD FOREIGN KEY (id) REFERENCES other", "ALTER TABLE other ALTER id TYPE bigint; " + copyOfTable, update, overwrite},
	} {
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			migrator.Do(freshTables + c.setup)
			migrator.Do("BEGIN; " + c.begin + c.end + "COMMIT")

			migrator.Do(freshTables)
			migrator.Do(c.setup)
			migrator.Do("BEGIN; " + c.begin)
			writer.Do(c.write)
			if err := migrator.Try(c.end + "COMMIT"); err == nil || !strings.Contains(err.Error(), "could not serialize") {
				t.Errorf("%s after another's write: %v", c.end, err)
			}
			_ = migrator.Try("ROLLBACK") // which reports what it cannot undo
		})
	}
	t.Run("a writer that is still open at a swap", func(t *testing.T) {
		migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
		migrator.Do(freshTables + twoRows)
		writer.Do("BEGIN; " + insert)
		migrator.Do("BEGIN; " + copyOfTable + "ALTER TABLE t RENAME TO old; " + jobOnOther + "ALTER TABLE copy RENAME TO t; COMMIT")
		writer.Fails(pgerr.SerializationFailure, "COMMIT")
	})
	for _, c := range []struct{ name, begin, write, end string }{
		{"a block's own rows", add + "UPDATE t SET v = 5; " + jobOnOther + "UPDATE t SET v = 6; " + jobOnOther, insert, "UPDATE t SET v = 7 WHERE id < 3; "},
		{"an insert of a new key", add + copyOfTable + jobOnOther, remove, "INSERT INTO t VALUES (9, 9); "},
		{"a plain rename", "SELECT * FROM t; " + rename + jobOnOther, "INSERT INTO t VALUES (3, 3)", "ALTER TABLE t RENAME old TO v; "},
	} {
		t.Run(c.name+", beside a harmless write", func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			migrator.Do(freshTables + twoRows)
			migrator.Do("BEGIN; " + c.begin)
			writer.Do(c.write)
			migrator.Do(c.end + "COMMIT")
		})
	}
}

// An update by key may take its row from the job's last commit, before the shard has heard that commit's outcome.
func TestABlockDoesNotTakeItsOwnJobForAnotherWriter(t *testing.T) {
	t.Parallel()
	migrator := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	for range 10 {
		migrator.Do(freshTables + "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)")
		migrator.Do("BEGIN; SELECT * FROM t; ALTER TABLE t ADD n serial; UPDATE t SET v = 5 WHERE id = 1; COMMIT")
	}
}
