package change

import (
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A job commits its block so far, so the copy and the drop are in different transactions.
func TestAMigrationAroundAJobLosesNoWrite(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const (
		column = "ALTER TABLE t ADD w bigint; UPDATE t SET w = v"
		table  = "CREATE TABLE copy AS SELECT * FROM t"
		index  = "CREATE INDEX ON t (id, v)"
		drop   = "ALTER TABLE t DROP v"
	)
	writes := []string{"INSERT INTO t (id, v) VALUES (3, 2)", "UPDATE t SET v = 1 WHERE id = 2", "DELETE FROM t WHERE id = 2"}
	connect := func(t *testing.T) (migrator, writer *testcluster.Conn) {
		migrator, writer = testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
		migrator.Do("DROP TABLE IF EXISTS t, copy, old; CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2)")
		return migrator, writer
	}
	wantRefusal := func(t *testing.T, migrator, writer *testcluster.Conn, end string) {
		t.Helper()
		if err := migrator.Try(end + "; COMMIT"); err == nil || !strings.Contains(err.Error(), "could not serialize") {
			t.Fatalf("%s after another's write: %v", end, err)
		}
		if writer.Int("SELECT count(*) FROM t WHERE v > 0") == 0 {
			t.Error("the original is gone")
		}
	}
	for i, c := range []struct{ name, copy, job, end string }{
		{"an index", column, index, drop},
		{"a check, with an insert and a delete of its own", column + "; INSERT INTO t VALUES (7, 1, 1); DELETE FROM t WHERE id = 1", "ALTER TABLE t ADD CHECK (v > 0)", drop},
		{"a foreign key", column, "ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES t NOT VALID; ALTER TABLE t VALIDATE CONSTRAINT t_v_fkey", "ALTER TABLE t DROP v CASCADE"},
		{"a rewrite", column, "ALTER TABLE t ALTER w TYPE text", drop},
		{"a new key", column, "ALTER TABLE t ALTER id TYPE numeric", drop},
		{"a volatile default", column, "ALTER TABLE t ADD r float DEFAULT random()", drop},
		{"several jobs and savepoints", "SAVEPOINT a; " + column, index + "; SAVEPOINT b; UPDATE t SET w = 0; ROLLBACK TO b; UPDATE t SET w = w WHERE id = 1; " + index, drop},
		{"a dropped table", table, index, "DROP TABLE t"},
		{"a truncation", table, index, "TRUNCATE t"},
		{"a deletion", table, index, "DELETE FROM t"},
		{"an overwrite", table, index, "UPDATE t SET v = 0"},
		{"a swap", table, index, "ALTER TABLE t RENAME TO old; ALTER TABLE copy RENAME TO t"},
		{"a job that drops", column, index, "ALTER TABLE t DROP v, ADD CHECK (w > 0)"},
		{"a job that drops the key", column, index, "ALTER TABLE t DROP id"},
	} {
		t.Run(c.name+", alone", func(t *testing.T) {
			migrator, _ := connect(t)
			migrator.Do("BEGIN; " + c.copy + "; " + c.job + "; " + c.end + "; COMMIT")
		})
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := connect(t)
			migrator.Do("BEGIN; " + c.copy + "; " + c.job)
			writer.Do(writes[i%2])
			wantRefusal(t, migrator, writer, c.end)
		})
		t.Run(c.name+", before the job", func(t *testing.T) {
			migrator, writer := connect(t)
			migrator.Do("BEGIN; " + c.copy)
			writer.Do(writes[0])
			migrator.Do(c.job)
			wantRefusal(t, migrator, writer, c.end)
		})
	}
	for _, write := range writes {
		t.Run("during a fill: "+write, func(t *testing.T) {
			migrator, writer := connect(t)
			migrator.Do("BEGIN; " + table)
			filling := n.Point("change.filling")
			filling.HoldNext()
			done := migrator.Go("ALTER TABLE t ADD r float DEFAULT random()")
			filling.AwaitHeld()
			writer.Do(write)
			filling.Release()
			if err := <-done; err != nil {
				t.Fatal(err)
			}
			wantRefusal(t, migrator, writer, "DROP TABLE t")
		})
	}
	t.Run("a row that comes and goes", func(t *testing.T) {
		migrator, writer := connect(t)
		migrator.Do("BEGIN; SELECT count(*) FROM t")
		writer.Do(writes[0])
		migrator.Do(table)
		writer.Do("DELETE FROM t WHERE id = 3")
		wantRefusal(t, migrator, writer, index+"; DROP TABLE t")
	})
	t.Run("a write that the block overwrites", func(t *testing.T) {
		migrator, writer := connect(t)
		migrator.Do("BEGIN; " + table)
		writer.Do(writes[1])
		wantRefusal(t, migrator, writer, "UPDATE t SET v = v WHERE id = 2; "+index+"; DROP TABLE t")
	})
	t.Run("a write over the block's own, between two jobs", func(t *testing.T) {
		migrator, writer := connect(t)
		migrator.Do("BEGIN; " + column + "; " + index)
		writer.Do(writes[1])
		wantRefusal(t, migrator, writer, index+"; "+drop)
	})
	t.Run("a table that the block has made", func(t *testing.T) {
		migrator, writer := connect(t)
		migrator.Do("ALTER TABLE t RENAME TO old")
		migrator.Do("BEGIN; CREATE TABLE t AS SELECT * FROM old; " + column + "; CREATE INDEX ON old (v)")
		writer.Do(writes[0])
		wantRefusal(t, migrator, writer, drop)
	})
	t.Run("a deletion without a job", func(t *testing.T) {
		migrator, writer := connect(t)
		migrator.Do("BEGIN; ALTER TABLE t ADD w int; " + table)
		writer.Do(writes[0])
		wantRefusal(t, migrator, writer, "DELETE FROM t")
	})
	t.Run("a copy of no rows", func(t *testing.T) {
		migrator, writer := connect(t)
		migrator.Do("BEGIN; " + column + " WHERE v > 5")
		writer.Do("INSERT INTO t VALUES (3, 30)")
		wantRefusal(t, migrator, writer, drop+", ADD CHECK (id > 0)")
	})
	t.Run("a copy and a deletion in one statement", func(t *testing.T) {
		migrator, writer := connect(t)
		migrator.Do("CREATE TABLE copy (LIKE t)")
		writer.Do("BEGIN; " + writes[1])
		migrator.Do("BEGIN; ALTER TABLE t ADD w int")
		done := migrator.Go("WITH copied AS (INSERT INTO copy SELECT id, v FROM t) DELETE FROM t")
		watcher := testcluster.Connect(t, n.DSN)
		testcluster.Eventually(t, "the deletion to wait", func() error { return watcher.Try("SELECT 1 / count(*) FROM pg_locks WHERE NOT granted") })
		writer.Do("COMMIT")
		if err := <-done; err != nil {
			t.Fatal(err)
		}
		wantRefusal(t, migrator, writer, "")
	})
	t.Run("a deletion by a cascade", func(t *testing.T) {
		migrator, writer := connect(t)
		migrator.Do("CREATE TABLE old (id int PRIMARY KEY); INSERT INTO old VALUES (1), (2)")
		migrator.Do("ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES old ON DELETE CASCADE")
		migrator.Do("BEGIN; ALTER TABLE t ADD w int; " + table)
		writer.Do(writes[0])
		wantRefusal(t, migrator, writer, "DELETE FROM old")
	})
	for _, end := range []string{drop, drop + ", ADD CHECK (id > 0)"} {
		t.Run("a copy by a job, and "+end, func(t *testing.T) {
			const convert = "BEGIN; ALTER TABLE t ADD w int; ALTER TABLE t ALTER w TYPE bigint USING v"
			migrator, _ := connect(t)
			migrator.Do(convert + "; " + end + "; COMMIT")
			migrator, writer := connect(t)
			migrator.Do(convert)
			writer.Do(writes[0])
			wantRefusal(t, migrator, writer, end)
		})
	}
	// A statement has the same outcome after a possible copy as it has alone.
	for _, c := range []struct{ before, job string }{
		{"", "DROP v, ADD IF NOT EXISTS v int DEFAULT 7, ADD CHECK (id > 0)"},
		{"", "DROP v, DROP IF EXISTS z, ADD z int DEFAULT 7, ADD CHECK (id > 0)"},
		{"ALTER TABLE t ADD CHECK (v <= w)", "DROP v, ADD CHECK (id <= w)"},
		{"ALTER TABLE t ADD CHECK (v <= w)", "DROP v, ALTER w TYPE bigint USING 0 * w"},
		{"UPDATE t SET v = 1; ALTER TABLE t ADD UNIQUE (v, w)", "DROP v, ALTER w TYPE bigint USING 0 * w"},
		{"ALTER TABLE t ADD former_column_2 int", "ALTER v TYPE text USING w"},
	} {
		t.Run(c.job, func(t *testing.T) {
			outcome := func(copy string) string {
				migrator, _ := connect(t)
				migrator.Do("ALTER TABLE t ADD w int; UPDATE t SET w = v; " + c.before)
				migrator.Do("BEGIN; " + copy + "; ALTER TABLE t " + c.job + "; COMMIT")
				return migrator.Text("SELECT concat(json_agg(t ORDER BY id), (SELECT array_agg(conname ORDER BY conname) FROM pg_constraint)) FROM t")
			}
			if want, got := outcome(""), outcome("UPDATE t SET w = w"); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
	t.Run("one query", func(t *testing.T) {
		migrator, _ := connect(t)
		migrator.Do("ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT * FROM old; " + column + "; CREATE INDEX ON old (v); " + drop + "; DROP TABLE old")
		migrator.Do("UPDATE t SET w = 5; ALTER TABLE t DROP w, ALTER id SET NOT NULL")
	})
	t.Run("nothing discarded", func(t *testing.T) {
		migrator, writer := connect(t)
		migrator.Do("BEGIN; " + column + "; " + index)
		writer.Do(writes[0])
		migrator.Do("UPDATE t SET w = v; ALTER TABLE t ALTER w TYPE text; COMMIT")
	})
	for _, job := range []string{"ALTER TABLE t ALTER v TYPE bigint USING w", "ALTER TABLE t ALTER v TYPE bigint USING coalesce(w, v)", "ALTER TABLE t DROP v, ADD v serial"} {
		t.Run(job, func(t *testing.T) {
			const columns = "SELECT count(*) FROM information_schema.columns WHERE table_name = 't'"
			migrator, writer := connect(t)
			migrator.Do("BEGIN; " + column + "; SAVEPOINT s")
			migrator.Fails(pgerr.CheckViolation, job+", ADD CHECK (w < 0)")
			migrator.Do("ROLLBACK TO s; " + job + "; COMMIT")
			if n := writer.Int(columns); n != 3 {
				t.Errorf("the table has %d columns", n)
			}

			migrator, writer = connect(t)
			migrator.Do("BEGIN; " + column)
			writer.Do("INSERT INTO t VALUES (3, 30)")
			migrator.Fails(pgerr.SerializationFailure, job)
			if kept := writer.Int("SELECT v FROM t WHERE id = 3"); kept != 30 {
				t.Errorf("the value that was not copied is now %d", kept)
			}
		})
	}
}

// In PostgreSQL, the lock of a block's first statement would keep each of these writes out until its end.
func TestAMigrationRemembersWhatItHasAltered(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
	const (
		reset = `DROP TABLE IF EXISTS t, copy, child; CREATE TABLE t (id int PRIMARY KEY, v int, w int); CREATE TABLE copy (id int, v int);
			INSERT INTO t VALUES (1, 1), (2, 2); INSERT INTO copy VALUES (0, 0)`
		alter, copyRows, otherJob = "ALTER TABLE t ADD x int; ", "INSERT INTO copy SELECT id, v FROM t", "CREATE INDEX ON copy (id)"
		update, remove            = "UPDATE t SET v = 7 WHERE id = 2", "DELETE FROM t WHERE id = 2"
		overwrite, empty          = "UPDATE t SET v = NULL", "DELETE FROM t"
	)
	for _, c := range []struct{ name, begin, write, end string }{
		{"an index", "CREATE INDEX ON t (v); " + copyRows, update, overwrite},
		{"a REINDEX", "REINDEX TABLE t; " + copyRows, update, empty},
		{"a check", "ALTER TABLE t ADD CHECK (id > 0); " + copyRows, update, overwrite},
		{"a change that a job has committed", alter + otherJob + "; " + copyRows, update, overwrite},
		{"a change of nothing", "ALTER TABLE t ADD IF NOT EXISTS w int; " + copyRows, update, overwrite},
		{"a reference", "CREATE TABLE child (id int REFERENCES t); " + copyRows, update, overwrite},
		{"a copy by a job", "ALTER TABLE t ALTER w TYPE bigint USING v", update, overwrite},
		{"row locks", "UPDATE t SET w = v; " + otherJob, update, overwrite},
		{"a copy in the client", alter + "SELECT * FROM t", update, "ALTER TABLE t ALTER v TYPE text USING NULL"},
		{"a function of the column", alter + "UPDATE t SET w = v % 10", "INSERT INTO t VALUES (3, 37)", "ALTER TABLE t ALTER v TYPE int USING v / 10"},
		{"a cast that cuts", alter + copyRows, update, "ALTER TABLE t ALTER v TYPE char(1) USING v::char(1)"},
		{"a cast that rounds", alter + copyRows, update, "ALTER TABLE t ALTER v TYPE numeric(9, 2) USING v::numeric(2, -1)"},
		{"a cast to boolean", alter + copyRows, update, "ALTER TABLE t ALTER v TYPE bool USING v::bool"},
		{"a cast through another type", alter + copyRows, update, "ALTER TABLE t ALTER v TYPE bigint USING v::real::bigint"},
		{"another's rewrite", "CREATE INDEX ON t (v); " + copyRows, update + "; COMMIT; ALTER TABLE t ALTER w TYPE bigint", overwrite},
		{"a deleted row, and another's rewrite", "CREATE INDEX ON t (v); " + copyRows, remove + "; COMMIT; ALTER TABLE t ALTER w TYPE bigint", empty},
		{"a deleted row, and an inserted one", alter + copyRows, remove + "; INSERT INTO t VALUES (3, 3)", empty + " WHERE id < 3"},
		{"a deletion that finds no row", alter + copyRows, remove, remove + "; INSERT INTO t SELECT * FROM copy WHERE id = 2"},
		{"a deleted row, after row locks", "UPDATE t SET w = v; " + copyRows + "; " + otherJob, remove, empty},
		{"a deleted row", alter + copyRows, remove, empty + "; INSERT INTO t SELECT * FROM copy"},
	} {
		t.Run(c.name, func(t *testing.T) {
			migrator.Do(reset)
			migrator.Do("BEGIN; " + c.begin + "; " + c.end + "; COMMIT")
			if writer.Int("SELECT count(*) FROM information_schema.columns WHERE column_name LIKE 'former%'") != 0 {
				t.Error("a column with old values is left")
			}

			migrator.Do(reset)
			migrator.Do("BEGIN; " + c.begin)
			writer.Do(c.write)
			if err := migrator.Try(c.end + "; COMMIT"); err == nil || !strings.Contains(err.Error(), "could not serialize") {
				t.Errorf("%s after another's write: %v", c.end, err)
			}
			_ = migrator.Try("ROLLBACK") // which reports what it cannot undo
		})
	}
	t.Run("a backfill of a new column, and a cast, go on beside writes", func(t *testing.T) {
		migrator.Do(reset)
		migrator.Do("BEGIN; " + alter + otherJob + "; UPDATE t SET x = v WHERE id = 1")
		writer.Do(update)
		migrator.Do("UPDATE t SET x = v WHERE id = 2; ALTER TABLE t ALTER v TYPE text USING v::text; COMMIT")
	})
	t.Run("a deletion goes on beside inserts and updates", func(t *testing.T) {
		migrator.Do(reset)
		migrator.Do("BEGIN; " + alter + copyRows + "; DELETE FROM t WHERE id = 1")
		writer.Do(update + "; INSERT INTO t VALUES (3, 3)")
		migrator.Do("COMMIT")
	})
	t.Run("a copy in the client, at one snapshot", func(t *testing.T) {
		migrator.Do(reset)
		migrator.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE INDEX ON t (v); SELECT * FROM t")
		writer.Do(update)
		migrator.Fails(pgerr.ActiveTransaction, "ALTER TABLE t DROP v, ADD CHECK (id > 0)")
	})
}

// PostgreSQL locks the table that a foreign key refers to, when the key is dropped or its columns change their type.
func TestAMigrationThatChangesAReferenceLosesNoWriteToItsParent(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
	for change, locks := range map[string]bool{
		"ALTER TABLE child DROP CONSTRAINT link": true,
		"ALTER TABLE child DROP id":              true,
		"ALTER TABLE child ALTER id TYPE bigint": true,
		"DROP TABLE child":                       true,
		"ALTER TABLE child ALTER n TYPE bigint":  false,
		"ALTER TABLE child RENAME id TO t_id":    false,
	} {
		migrator.Do(`DROP TABLE IF EXISTS child, t; CREATE TABLE t (id int PRIMARY KEY, v int, w int); CREATE TABLE child (id int CONSTRAINT link REFERENCES t, n int);
			INSERT INTO t VALUES (1, 1); INSERT INTO child VALUES (1, 1)`)
		migrator.Do("BEGIN; " + change + "; UPDATE t SET w = v")
		writer.Do("INSERT INTO t VALUES (2, 2)")
		err := migrator.Try("UPDATE t SET v = NULL; COMMIT")
		if locks != (err != nil) || locks && !strings.Contains(err.Error(), "could not serialize") {
			t.Errorf("after %s: %v", change, err)
		}
		_ = migrator.Try("ROLLBACK") // which reports what it cannot undo
	}
}

// The commit looks at the table as it was at the read, though the job has left the transaction with no DDL of its own.
func TestAMigrationKeepsWhatItReadsAfterAJob(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--retention", "1s"}}).Node(1)
	migrator := testcluster.Connect(t, n.DSN)
	migrator.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2)")
	migrator.Do("BEGIN; CREATE INDEX ON t (v); SELECT * FROM t")
	time.Sleep(8 * time.Second) // the retention, and some rounds of garbage collection
	migrator.Do("DELETE FROM t WHERE id = 1; COMMIT")
}
