package change

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// None of these blocks has read the table when the other writes. Each commits alone, and beside a client that does not know its column.
func TestABlockKeepsWhatAnotherHasWrittenToItsNewColumn(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const (
		fill, assign, insert = "UPDATE t SET n = v + 10", "UPDATE t SET n = 77 WHERE id = 2", "INSERT INTO t VALUES (3, 3, 77)"
		erase, withDefault   = "UPDATE t SET n = NULL WHERE id = 2", "ALTER TABLE t ADD n bigint DEFAULT 5; " + jobOnOther
		oldUpdate            = "UPDATE t SET v = 7 WHERE id = 2"
		traffic              = oldUpdate + "; INSERT INTO t (id, v) VALUES (4, 4); DELETE FROM t WHERE id = 1"
	)
	for _, c := range []struct{ name, begin, write, end, harmless string }{
		{"an update", addIndexed, assign, fill, traffic},
		{"an update to NULL", addIndexed, erase, fill, traffic},
		{"an insert", addIndexed, insert, fill, traffic},
		{"a new key", addIndexed, "UPDATE t SET id = 3, n = 77 WHERE id = 2", fill, "UPDATE t SET id = 3 WHERE id = 2"},
		{"an upsert by the block", addIndexed, assign, "INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET n = 0", traffic},
		{"a deletion by the block", addIndexed, insert, "DELETE FROM t", traffic},
		{"an insert beside a default", withDefault, insert, fill, traffic},
		{"a NULL beside a default", withDefault, "INSERT INTO t VALUES (3, 3, NULL)", fill, traffic},
		{"an update to the default", withDefault, "UPDATE t SET n = 5", fill, traffic},
		{"a column that a job adds", "ALTER TABLE t ADD n int UNIQUE; ", assign, fill, traffic},
		{"one that a job fills", "ALTER TABLE t ADD n serial; ", assign, fill, oldUpdate},
		{"an insert beside a sequence", "ALTER TABLE t ADD n serial; ", insert, fill, oldUpdate},
		{"one that a rewrite adds", "ALTER TABLE t ADD n int, ALTER id TYPE numeric; ", assign, fill, traffic},
		{"one that the block has filled", "ALTER TABLE t ADD n int; UPDATE t SET n = v; " + jobOnOther, erase, fill, traffic},
		{"one that it has filled after a job", addIndexed + "UPDATE t SET n = v; " + jobOnOther, assign, fill, traffic},
		{"a backfill before a job", addIndexed, assign, fill + "; " + jobOnOther, traffic},
		{"a later commit", addIndexed, assign, "ALTER TABLE t ADD w int; UPDATE t SET w = 0; " + jobOnOther + fill, traffic},
		{"a later rewrite", addIndexed, assign, "ALTER TABLE t ALTER id TYPE numeric; " + fill, traffic},
		{"a later fill", addIndexed, assign, "ALTER TABLE t ADD w serial; " + fill, traffic},
		{"a backfill between a rewrite and a job", addIndexed, assign, "ALTER TABLE t ALTER id TYPE numeric; " + fill + "; " + jobOnOther, traffic},
		{"one between a fill and a job", addIndexed, assign, "ALTER TABLE t ADD w serial; " + fill + "; " + jobOnOther, traffic},
		{"a truncation", addIndexed + "TRUNCATE t; " + twoRows + "UPDATE t SET n = v; " + jobOnOther, assign, fill, traffic},
		{"a new table", "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, v int, n int); " + twoRows + jobOnOther, assign, fill, traffic},
		{"a later snapshot", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; ALTER TABLE t ADD n int UNIQUE; ", assign, fill, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			migrator.Do(freshTables + twoRows)
			migrator.Do("BEGIN; " + c.begin)
			writer.Do(c.harmless)
			migrator.Do(c.end + "; COMMIT")

			migrator.Do(freshTables + twoRows)
			migrator.Do("BEGIN; " + c.begin)
			writer.Do(c.write)
			wantMissedWrite(t, migrator, c.end)
		})
	}
}

func TestABlockReplacesItsOwnValuesAcrossJobs(t *testing.T) {
	t.Parallel()
	migrator := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	const raise = "UPDATE t SET n = n + 1; "
	migrator.Do(freshTables + twoRows)
	migrator.Do("BEGIN; " + addIndexed + "UPDATE t SET n = 0; INSERT INTO t VALUES (3, 3, 0); " + jobOnOther + raise +
		"UPDATE t SET id = 4 WHERE id = 1; ALTER TABLE t ADD w serial; " + raise + "DELETE FROM t WHERE id = 2; ALTER TABLE t ALTER id TYPE numeric; " + raise +
		"ALTER TABLE t ALTER n TYPE numeric; " + raise + "UPDATE t SET w = 0; COMMIT")
	if got := migrator.Text("SELECT count(*), min(n), max(n) FROM t"); got != "2|4|4" {
		t.Errorf("got %s", got)
	}
}

// The statement does not write the row that it misses.
func TestATaintedStatementMissesNoRow(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const (
		add, byValue   = "ALTER TABLE t ADD n int; ", "UPDATE t SET n = copy.id FROM copy WHERE copy.v = t.v"
		rekey, change  = "UPDATE t SET id = 4 WHERE id = 2", "UPDATE t SET v = 7 WHERE id = 2"
		insert, remove = "INSERT INTO t (id, v) VALUES (3, 3)", "DELETE FROM t WHERE id = 2"
	)
	for _, c := range []struct{ name, begin, write, end, harmless string }{
		{"a key", add + copyOfTable, rekey, fillByJoin, change + "; " + insert},
		{"one that changes twice", add + copyOfTable, rekey + "; COMMIT; UPDATE t SET id = 5 WHERE id = 4", fillByJoin, remove},
		{"another column", add + copyOfTable, change, byValue, insert},
		{"both", add + copyOfTable, "UPDATE t SET id = 4, v = 7 WHERE id = 2", byValue, remove},
		{"a subquery", add + copyOfTable, rekey, "UPDATE t SET n = (SELECT v FROM copy WHERE copy.id = t.id)", change},
		{"a copy in the client", add + "TABLE t", rekey, "UPDATE t SET n = 2 WHERE id = 2", change},
		{"a later job", add + copyOfTable, rekey, jobOnOther + fillByJoin, insert},
		{"a later commit", add + copyOfTable, change, "ALTER TABLE t ADD w int; UPDATE t SET w = 0 WHERE id = 1; " + jobOnOther + byValue + " AND t.id > 1", ""},
		{"a later fill", add + copyOfTable, rekey, "ALTER TABLE t ADD w serial; " + fillByJoin, ""},
		{"a later rewrite", add + copyOfTable, rekey, "ALTER TABLE t ALTER id TYPE numeric; " + fillByJoin, ""},
		{"a key that the block has changed", add + copyOfTable + "UPDATE t SET id = 9 WHERE id = 1; " + jobOnOther, rekey, fillByJoin, change},
	} {
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			migrator.Do(freshTables + twoRows)
			migrator.Do("BEGIN; " + c.begin)
			writer.Do(c.harmless)
			migrator.Do(c.end + "; COMMIT")

			migrator.Do(freshTables + twoRows)
			migrator.Do("BEGIN; " + c.begin)
			writer.Do(c.write)
			wantMissedWrite(t, migrator, c.end)
		})
	}
}
