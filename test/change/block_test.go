package change

import (
	"context"
	"errors"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// These cases share a cluster. Each has a table t of its own, and a block whose DDL visits its rows.
func TestABlocksJobsStayHidden(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 2, Faults: withoutElections})
	for name, run := range map[string]func(*fixture, *testcluster.Conn){
		"a violating write":      violateAHiddenConstraint,
		"a write that is missed": missAWrite,
		"DDL without a lock":     waitForAStagedTable,
		"a check that has gone":  keepAProvenNotNull,
		"composed conversions":   composeConversions,
		"no action":              runNoHiddenAction,
		"a lost client":          loseTheClient,
		"a cancelled statement":  cancelAStagedStatement,
		"a cancelled job":        cancelAHeldJob,
		"an open writer":         followAStagedRewrite,
		"a dropped parent":       dropAStagedParent,
		"a detached job":         detachInABlock,
		"a large table":          loadALargeTable,
	} {
		t.Run(name, func(t *testing.T) {
			f := *f
			f.T, f.admin = t, testcluster.Connect(t, f.bystander.DSN)
			f.admin.Do(freshTables + twoRows)
			run(&f, testcluster.Connect(t, f.victim.DSN))
			awaitNoJobs(t, testcluster.Connect(t, f.victim.DSN))
			f.wantNoLeak()
		})
	}
}

// The write commits, and it is the block that fails.
func violateAHiddenConstraint(f *fixture, other *testcluster.Conn) {
	before := definitions(other)
	for _, c := range []struct {
		ddl, value string
		code       pgerr.Code
	}{
		{"CREATE UNIQUE INDEX ON t (v)", "1", pgerr.UniqueViolation},
		{"ALTER TABLE t ADD CHECK (v > 0)", "0", pgerr.CheckViolation},
		{"ALTER TABLE t ALTER v SET NOT NULL", "NULL", pgerr.NotNullViolation},
		{"ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES other", "9", pgerr.ForeignKeyViolation},
		{"ALTER TABLE t ALTER v TYPE smallint", "100000", pgerr.NumericValueOutOfRange},
	} {
		f.admin.Do("BEGIN; " + c.ddl + "; CREATE INDEX ON t (id, v); CREATE TABLE copy (id int); INSERT INTO copy VALUES (1)")
		other.Do("INSERT INTO t VALUES (3, " + c.value + ")")
		f.admin.Fails(c.code, "COMMIT")
		awaitNoJobs(f, other)
		f.want(c.ddl, definitions(other), before)
		other.Do("DELETE FROM t WHERE id = 3")

		// From the commit point on it refuses the write, though no node has its definition yet.
		committed := f.bystander.Point("change.committed")
		committed.HoldNext()
		done := f.admin.Go("BEGIN; " + c.ddl + "; COMMIT")
		committed.AwaitHeld()
		refused := other.Go("INSERT INTO t VALUES (3, " + c.value + ")")
		if c.code != pgerr.NumericValueOutOfRange { // the end of a rewrite has it wait
			f.want(c.ddl, testcluster.Code(<-refused), c.code)
		}
		committed.Release()
		f.must(<-done)
		if c.code == pgerr.NumericValueOutOfRange {
			f.want(c.ddl, testcluster.Code(<-refused), c.code)
		}
		f.admin.Do(freshTables + twoRows)
	}
}

// No statement may read a table's new copy if that lacks a committed row. The block would go on to drop the only one that has it.
func missAWrite(f *fixture, other *testcluster.Conn) {
	for _, c := range []struct {
		rows, ddl string
		code      pgerr.Code
	}{
		{twoRows, "ALTER TABLE t ALTER v TYPE smallint", pgerr.NumericValueOutOfRange},
		{"", "ALTER TABLE t ALTER v TYPE float USING v + random()", pgerr.SerializationFailure},
	} {
		f.admin.Do(freshTables + c.rows)
		f.admin.Do("BEGIN; " + c.ddl)
		other.Do("INSERT INTO t VALUES (3, 100000)")
		f.admin.Fails(c.code, "CREATE TABLE copy AS TABLE t; ALTER TABLE t ALTER v TYPE text USING 'copied'; DROP TABLE t")
		f.admin.Do("COMMIT")
		f.wantRows("SELECT v FROM t WHERE id = 3", "100000")
	}
	// A block that has written the table keeps the write out instead.
	f.admin.Do(freshTables)
	f.admin.Do("BEGIN; INSERT INTO t VALUES (1, 1); ALTER TABLE t ALTER v TYPE text")
	written := f.startWaiting(other, "INSERT INTO t VALUES (3, 100000)")
	f.admin.Do("CREATE TABLE copy AS TABLE t; ALTER TABLE t ALTER v TYPE text USING 'copied'; COMMIT")
	f.must(<-written)
	f.wantRows("SELECT v FROM t ORDER BY id", "copied 100000")
}

// These statements have no lock that keeps them off a staged table. Their wait must not hold up the block for ever.
func waitForAStagedTable(f *fixture, other *testcluster.Conn) {
	watcher := testcluster.Connect(f, f.victim.DSN)
	race := func(ddl string) (block, waiter error) {
		f.admin.Do("BEGIN; SET LOCAL statement_timeout = '30s'; CREATE INDEX ON t (v)")
		done := other.Go(ddl)
		f.eventually(ddl+" to wait", func() bool { return watcher.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0 })
		block = f.admin.Try("UPDATE t SET v = 0; COMMIT")
		waiter = <-done
		f.admin.Do("ROLLBACK")
		other.Do("ROLLBACK")
		awaitNoJobs(f, other)
		return block, waiter
	}
	f.admin.Do("CREATE TYPE mood AS ENUM ('ok'); ALTER TABLE t ADD n serial, ADD m mood")
	for _, ddl := range []string{"CREATE VIEW seen AS TABLE t", "ALTER SEQUENCE t_n_seq RESTART", "DROP TYPE mood CASCADE"} {
		block, waiter := race("BEGIN; DELETE FROM t WHERE id = 1; " + ddl)
		f.want(ddl, testcluster.Code(block)+testcluster.Code(waiter), pgerr.DeadlockDetected)
	}
	other.Do("SET ledgerline.detach = on")
	for _, ddl := range []string{"ALTER TABLE t ALTER v TYPE numeric", "REINDEX TABLE t", "CREATE INDEX ON t (id, v)"} {
		f.must(errors.Join(race(ddl)))
	}
}

func keepAProvenNotNull(f *fixture, other *testcluster.Conn) {
	f.admin.Do(`ALTER TABLE t ADD w int DEFAULT 1`)
	f.admin.Do(`BEGIN; ALTER TABLE t ADD CONSTRAINT proof CHECK (v IS NOT NULL AND w > 0); ALTER TABLE t ALTER v SET NOT NULL;
		ALTER TABLE t DROP CONSTRAINT proof; ALTER TABLE t ALTER w TYPE text`)
	other.Do("INSERT INTO t VALUES (3, NULL)")
	f.admin.Fails(pgerr.NotNullViolation, "COMMIT")
}

// The second conversion must read the column as the statement before it has left it. That also holds for an open writer's rows.
func composeConversions(f *fixture, other *testcluster.Conn) {
	f.admin.Do("CREATE TYPE level AS ENUM ('1', '2')")
	for block, want := range map[string]string{
		"ALTER TABLE t ALTER v TYPE level USING v::text::level; ALTER TYPE level RENAME VALUE '1' TO 'low'": "low",
		`SET LOCAL TimeZone = 'UTC'; ALTER TABLE t ALTER v TYPE timestamp USING date '2020-01-01' + v;
			ALTER TABLE t ALTER v TYPE timestamptz; SET LOCAL TimeZone = 'Asia/Tokyo'`: "2020-01-02 09:00:00+09",
	} {
		f.admin.Do(freshTables + twoRows)
		other.Do("BEGIN; INSERT INTO t VALUES (3, 1)")
		f.admin.Do("BEGIN; " + block + "; ALTER TABLE t ALTER v TYPE text; COMMIT")
		other.Do("COMMIT")
		f.wantRows("SELECT v FROM t WHERE id <> 2", want+" "+want)
	}
}

func runNoHiddenAction(f *fixture, other *testcluster.Conn) {
	f.admin.Do("BEGIN; ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES other ON DELETE CASCADE")
	other.Do("DELETE FROM other WHERE id = 2")
	f.admin.Fails(pgerr.ForeignKeyViolation, "COMMIT")
	f.wantRows("SELECT id FROM t ORDER BY id", "1 2")
}

func loseTheClient(f *fixture, other *testcluster.Conn) {
	const state = "SELECT string_agg(to_json(t)::text, '' ORDER BY id) FROM t"
	before := definitions(other) + other.Text(state)
	for _, block := range []string{
		"ALTER TABLE t ALTER v TYPE text USING md5(v::text)",
		"ALTER TABLE t DROP v, ADD r float DEFAULT random(), ADD CHECK (id > 0)",
		"UPDATE t SET v = 7 WHERE id = 1; ALTER TABLE t ALTER v TYPE text USING md5(v::text); CREATE UNIQUE INDEX ON t (v)",
	} {
		for _, name := range []string{"change.staged", ""} {
			migrator := f.bystander.Connect()
			socket := migrator.PgConn().Conn()
			if name == "" {
				migrator.Do("BEGIN; " + block)
				_ = socket.Close()
			} else {
				point := f.holdAnywhere(name)
				done := migrator.Go("BEGIN; " + block)
				point.AwaitHeld()
				_ = socket.Close()
				<-done
				point.Release()
			}
			awaitNoJobs(f, other)
			f.want(block, definitions(other)+other.Text(state), before)
		}
	}
}

func cancelAStagedStatement(f *fixture, other *testcluster.Conn) {
	f.admin.Do("BEGIN; CREATE INDEX kept ON t (v); SAVEPOINT s")
	built := f.holdAnywhere("change.built")
	done := f.admin.Go("CREATE INDEX cancelled ON t (id, v)")
	built.AwaitHeld()
	f.must(f.admin.PgConn().CancelRequest(context.Background()))
	f.eventually("the job to be cancelled", func() bool {
		return other.Int("SELECT count(*) FROM ledgerline.jobs WHERE finished_at IS NULL AND error IS NOT NULL") > 0
	})
	built.Release()
	f.want("the statement", testcluster.Code(<-done), pgerr.QueryCanceled)
	other.Do("INSERT INTO t VALUES (3, 3)")
	f.admin.Do("ROLLBACK TO s; COMMIT")
	f.wantNoTrace("cancelled")
	f.wantRows("SELECT * FROM ledgerline.check_index('kept')", "3|0|0")
}

func cancelAHeldJob(f *fixture, other *testcluster.Conn) {
	for _, next := range []string{"COMMIT", "SELECT * FROM t", "ALTER TABLE t ADD w int"} {
		f.admin.Do("BEGIN; ALTER TABLE t ALTER v TYPE text")
		id := other.Int("SELECT id FROM ledgerline.jobs WHERE finished_at IS NULL")
		other.Do("SELECT ledgerline.cancel_job($1)", id)
		awaitNoJobs(f, other)
		f.admin.Fails(pgerr.QueryCanceled, next)
		f.admin.Do("ROLLBACK")
		f.wantRows("SELECT sum(v) FROM t", "3")
	}
}

func followAStagedRewrite(f *fixture, other *testcluster.Conn) {
	other.Do("BEGIN; UPDATE t SET v = 5 WHERE id = 1; INSERT INTO t VALUES (3, 3)")
	f.admin.Do("BEGIN; ALTER TABLE t ALTER v TYPE int USING v * 10; ALTER TABLE t ADD w int DEFAULT 4; ALTER TABLE t ALTER w TYPE text USING w + v; COMMIT")
	other.Do("COMMIT")
	f.wantRows("SELECT * FROM t ORDER BY id", "1|50|54 2|20|24 3|30|34")
}

// Writers could not look the hidden key up without its parent.
func dropAStagedParent(f *fixture, other *testcluster.Conn) {
	f.admin.Do("BEGIN; ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES other")
	other.Do("SET lock_timeout = '200ms'")
	other.Fails(pgerr.LockNotAvailable, "DROP TABLE other CASCADE")
	other.Do("INSERT INTO t VALUES (3, 3)")
	f.admin.Do("COMMIT")
}

func detachInABlock(f *fixture, other *testcluster.Conn) {
	f.admin.Do("SET ledgerline.detach = on")
	for _, statement := range []string{"CREATE INDEX by_v ON t (v)", "REINDEX INDEX by_v", "ALTER TABLE t ALTER v TYPE text"} {
		before := definitions(other)
		f.admin.Do("BEGIN; " + statement + "; ROLLBACK")
		for _, change := range []string{"INSERT INTO other VALUES (4)", "CREATE TABLE copy (id int)"} {
			f.admin.Fails(pgerr.ActiveTransaction, "BEGIN; "+statement+"; "+change)
			f.admin.Fails(pgerr.ActiveTransaction, "ROLLBACK; BEGIN; "+change+"; "+statement)
			f.admin.Do("ROLLBACK")
		}
		f.want("after a rollback", definitions(other), before)

		f.admin.Do("BEGIN; SELECT count(*) FROM t")
		id := f.admin.Int(statement)
		other.Fails(pgerr.UndefinedObject, "SELECT ledgerline.wait_job($1)", id)
		f.admin.Do("COMMIT")
		other.Do("SELECT ledgerline.wait_job($1)", id)
	}
	f.wantRows("SELECT v || '!' FROM t WHERE v = '2'", "2!")
}

// The table is larger than a transaction may be.
func loadALargeTable(f *fixture, other *testcluster.Conn) {
	f.admin.Do("ALTER TABLE t ADD note text")
	for i := range 4 {
		f.admin.Do("INSERT INTO t SELECT i, i, repeat('x', 10000) FROM generate_series($1::int, $1 + 1799) i", 10+1800*i)
	}
	f.admin.Do("BEGIN; UPDATE t SET v = 10 WHERE id = 1; SAVEPOINT s")
	if err := f.admin.Fails(pgerr.UniqueViolation, "CREATE UNIQUE INDEX by_v ON t (v)"); !strings.Contains(err.Detail, "(10) is duplicated") {
		f.Errorf("the detail is %q", err.Detail)
	}
	f.admin.Do("ROLLBACK TO s; DELETE FROM t WHERE id = 10; CREATE UNIQUE INDEX by_v ON t (v); ALTER TABLE t ALTER v TYPE text; COMMIT")
	f.want("the index", other.Text("SELECT * FROM ledgerline.check_index('by_v')"), "7201|0|0")
}
