package change

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

const fillByJoin = "UPDATE t SET n = copy.v FROM copy WHERE copy.id = t.id"

// Each row that the writer leaves lacks the new column, though it is not the one that the block has copied under its key.
func TestATaintedBackfillGivesNoRowAnothersValue(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const (
		add     = "ALTER TABLE t ADD n int; "
		replace = "DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2, 77)"
		move    = "DELETE FROM t WHERE id = 2; UPDATE t SET id = 2 WHERE id = 1"
	)
	for _, c := range []struct{ name, begin, write, end string }{
		{"an insert", add + copyOfTable, replace, fillByJoin},
		{"one that is updated", add + copyOfTable, replace + "; COMMIT; UPDATE t SET v = 78 WHERE id = 2", fillByJoin},
		{"one before a job", add + copyOfTable, replace, jobOnOther + fillByJoin},
		{"a new key", add + copyOfTable, move, fillByJoin},
		{"a new key after a job", addIndexed + copyOfTable, move, fillByJoin},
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

// The job gives every row a new version, which is newer than the block's snapshot.
func TestATaintedInsertAtOneSnapshotTellsItsJobFromAnother(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const begin, insert = "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; ", "INSERT INTO t (id, v) VALUES (3, 2)"
	for _, job := range []string{"ALTER TABLE t ADD n serial", "ALTER TABLE t ALTER v TYPE numeric"} {
		t.Run(job, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			migrator.Do(freshTables + twoRows)
			migrator.Do(begin + job + "; " + insert + "; COMMIT")

			migrator.Do(freshTables + twoRows)
			migrator.Do(begin)
			writer.Do("DELETE FROM t WHERE id = 2")
			wantMissedWrite(t, migrator, job+"; "+insert)

			migrator.Do(freshTables + twoRows)
			migrator.Do(begin + job)
			writer.Do("DELETE FROM t WHERE id = 2")
			wantMissedWrite(t, migrator, insert)
		})
	}
}

// wrongOutcome runs a block with another's write in its middle. It returns an error if that commits, and a query does not give what it would in PostgreSQL.
func wrongOutcome(t *testing.T, begin, write, end, query, want string) error {
	t.Helper()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	migrator.Do(freshTables + twoRows)
	migrator.Do("BEGIN; " + begin)
	writer.Do(write)
	if migrator.Try(end+"; COMMIT") == nil {
		if got := writer.Text(query); got != want {
			return fmt.Errorf("%s gives %s, want %s", query, got, want)
		}
	}
	return nil
}

func expectWrongOutcome(t *testing.T, begin, write, end, query, want string) {
	t.Helper()
	knownbug.Expect(t, wrongOutcome(t, begin, write, end, query, want))
}

func wantRightOutcome(t *testing.T, begin, write, end, query, want string) {
	t.Helper()
	if err := wrongOutcome(t, begin, write, end, query, want); err != nil {
		t.Error(err)
	}
}

// In PostgreSQL nobody can write the column before the block has ended.
func TestABackfillFromItsOwnRowKeepsAnEarlierWrite(t *testing.T) {
	t.Parallel()
	wantRightOutcome(t, addIndexed, "UPDATE t SET n = 77 WHERE id = 2", "UPDATE t SET n = v", "SELECT n FROM t WHERE id = 2", "77")
}

// The row is the same as that of an INSERT which does not name the column.
func TestKnownBugABackfillOverwritesAValueThatTheRowWouldHaveHadAnyway(t *testing.T) {
	t.Parallel()
	expectWrongOutcome(t, addIndexed, "INSERT INTO t VALUES (3, 3, NULL)", "UPDATE t SET n = v", "SELECT count(n) FROM t WHERE id = 3", "0")
}

// This backfill is a job, and no commit of the block.
func TestAConversionKeepsAWriteToANewColumn(t *testing.T) {
	t.Parallel()
	wantRightOutcome(t, addIndexed, "UPDATE t SET n = 77 WHERE id = 2", "ALTER TABLE t ALTER n TYPE bigint USING v", "SELECT n FROM t WHERE id = 2", "77")
}

// In PostgreSQL the row gets its value, whether its key changes before the block or after it.
func TestABackfillMissesNoRowThatNoLongerMatchesItsCopy(t *testing.T) {
	t.Parallel()
	wantRightOutcome(t, "ALTER TABLE t ADD n int; "+copyOfTable, "UPDATE t SET id = 4 WHERE id = 2", fillByJoin, "SELECT count(n) FROM t", "2")
}

// In PostgreSQL the row is either deleted after the block, with its twin, or is never read.
func TestASettingBringsNoDeletedRowBack(t *testing.T) {
	t.Parallel()
	wantRightOutcome(t, "ALTER TABLE t ADD n int; CREATE TABLE copy AS SELECT set_config('app.v', max(v)::text, true) FROM t",
		"DELETE FROM t WHERE v = 2", "INSERT INTO t VALUES (3, current_setting('app.v')::int)", "SELECT count(*) FROM t WHERE v = 2", "0")
}

// The client is sent no row, and still learns that one has the value.
func TestNoHintLetsAClientBringADeletedRowBack(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const insert = "INSERT INTO t VALUES (3, 2)"
	for _, c := range []struct{ name, read, fails string }{
		{"a setting", "CREATE TABLE copy AS SELECT set_config('app.v', v::text, true) FROM t", ""},
		{"a sequence", "CREATE TABLE old (id serial); CREATE TABLE copy AS SELECT setval('old_id_seq', v) FROM t", ""},
		{"a count", "CREATE TABLE copy AS SELECT id FROM t WHERE v = 2", ""},
		{"a count in a copy", copyOfTable + "DELETE FROM copy WHERE v = 2", ""},
		{"a count before a job", "UPDATE other SET id = id WHERE id IN (SELECT v FROM t); " + jobOnOther, ""},
		{"an error", "SAVEPOINT s", "CREATE TABLE copy AS SELECT 1 / (v - 2) FROM t"},
	} {
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			begin := func() {
				migrator.Do(freshTables + twoRows)
				migrator.Do("BEGIN; ALTER TABLE t ADD n int; " + c.read)
				if c.fails != "" {
					migrator.Fails(pgerr.DivisionByZero, c.fails)
					migrator.Do("ROLLBACK TO s")
				}
			}
			begin()
			migrator.Do(insert + "; COMMIT")

			begin()
			writer.Do("DELETE FROM t WHERE v = 2")
			wantMissedWrite(t, migrator, insert)
		})
	}
}
