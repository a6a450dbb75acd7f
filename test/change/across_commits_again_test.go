package change

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestABlockSwapsAViewsColumnsBeforeAJob(t *testing.T) {
	t.Parallel()
	migrator := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	migrator.Do(freshTables + twoRows + "CREATE VIEW shown AS TABLE t")
	migrator.Do("BEGIN; ALTER VIEW shown RENAME v TO old; CREATE OR REPLACE VIEW shown AS SELECT id, v AS old, -v AS v FROM t; " + jobOnOther + "COMMIT")
	if got := migrator.Text("SELECT old, v FROM shown WHERE id = 2"); got != "2|-2" {
		t.Errorf("the view has %s", got)
	}
}

// The original's name is one that the block itself has given it, before an earlier job.
func TestASwapOfANewlyNamedColumnLosesNoWrite(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const (
		copyColumn = jobOnOther + "ALTER TABLE t ADD w int; UPDATE t SET w = u; " + jobOnOther
		swap       = "ALTER TABLE t RENAME u TO old; " + jobOnOther + "ALTER TABLE t RENAME w TO u; COMMIT"
	)
	migrator, writer := n.Connect(), n.Connect()
	for _, name := range []string{"ALTER TABLE t RENAME v TO u; ", "ALTER TABLE t ADD u int; ", "SELECT * FROM t; ALTER TABLE t RENAME v TO u; "} {
		migrator.Do(freshTables + twoRows)
		migrator.Do("BEGIN; " + name + copyColumn + swap)

		migrator.Do(freshTables + twoRows)
		migrator.Do("BEGIN; " + name + copyColumn)
		writer.Do("UPDATE t SET u = 77 WHERE id = 2")
		if err := migrator.Try(swap); err == nil || !strings.Contains(err.Error(), "could not serialize") {
			t.Errorf("the swap after %s and another's write: %v", name, err)
		}
		_ = migrator.Try("ROLLBACK") // which reports what it cannot undo
	}
}

// otherKeys has the ways in which a row of t that is inserted again gets another primary key.
var otherKeys = []struct{ name, columns, change string }{
	{"no key", "id int UNIQUE, v int", ""},
	{"a generated key", "id int UNIQUE, v int, k serial PRIMARY KEY", ""},
	{"a converted key", "id int PRIMARY KEY, v int", "ALTER TABLE t ALTER id TYPE numeric; "},
}

func TestARefillBringsNoDeletedRowBackUnderAnotherKey(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const refill = "INSERT INTO t (id, v) SELECT * FROM copy ON CONFLICT (id) DO NOTHING"
	for _, c := range otherKeys {
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			begin := func() {
				migrator.Do("DROP TABLE IF EXISTS t, copy CASCADE; CREATE TABLE t (" + c.columns + "); " + twoRows)
				migrator.Do("BEGIN; ALTER TABLE t ADD w int; " + copyOfTable)
			}
			begin()
			migrator.Do(c.change + refill + "; COMMIT")

			for _, insert := range []string{
				refill,
				refill + "; CREATE INDEX ON t (v)",
				"INSERT INTO t (id, v) SELECT * FROM copy WHERE id = 2",
				"INSERT INTO t (id, v) VALUES (2, (SELECT v FROM copy WHERE id = 2))",
				"CREATE VIEW shown AS TABLE copy; INSERT INTO t (id, v) SELECT * FROM shown WHERE id = 2",
				"WITH moved AS (DELETE FROM copy WHERE id = 2 RETURNING *) INSERT INTO t (id, v) TABLE moved",
				`CREATE UNIQUE INDEX ON copy (id);
					WITH found AS (INSERT INTO copy VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET v = copy.v RETURNING *) INSERT INTO t (id, v) TABLE found`,
			} {
				begin()
				writer.Do("DELETE FROM t WHERE id = 2")
				if err := migrator.Try(c.change + insert + "; COMMIT"); err == nil || !strings.Contains(err.Error(), "could not serialize") {
					t.Errorf("%s, after another's deletion: %v", insert, err)
				}
				_ = migrator.Try("ROLLBACK") // which reports what it cannot undo
				if writer.Int("SELECT count(*) FROM t WHERE id = 2") > 0 {
					t.Errorf("the deleted row is back after %s", insert)
				}
			}
		})
	}
}

func TestAMigrationSeedsATableBesideADeletion(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	for _, c := range otherKeys {
		migrator.Do("DROP TABLE IF EXISTS t, copy; CREATE TABLE t (" + c.columns + "); " + twoRows)
		migrator.Do("BEGIN; ALTER TABLE t ADD w int; " + copyOfTable)
		writer.Do("DELETE FROM t WHERE id = 2")
		migrator.Do(c.change + `INSERT INTO t (id, v) VALUES (3, 3) ON CONFLICT (id) DO NOTHING;
			INSERT INTO t (id, v) SELECT i, i FROM generate_series(4, 5) i; COMMIT`)
		if got := writer.Int("SELECT sum(v) FROM t"); got != 1+3+4+5 {
			t.Errorf("with %s, the values add up to %d", c.name, got)
		}
	}
}

// Nothing in the row that the client sends back shows that it is the deleted one.
func TestAClientBringsNoDeletedRowBackUnderAnotherKey(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	for _, c := range otherKeys {
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			migrator.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (" + c.columns + "); " + twoRows)
			migrator.Do("BEGIN; ALTER TABLE t ADD w int")
			rows := migrator.Text("SELECT string_agg('(' || id || ', ' || v || ')', ', ') FROM t")
			writer.Do("DELETE FROM t WHERE id = 2")
			_ = migrator.Try(c.change + "INSERT INTO t (id, v) VALUES " + rows + " ON CONFLICT (id) DO NOTHING; COMMIT") // it ought to fail
			if writer.Int("SELECT count(*) FROM t WHERE id = 2") > 0 {
				t.Error("the deleted row is back")
			}
		})
	}
}
