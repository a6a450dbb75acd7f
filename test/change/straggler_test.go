package change

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// PostgreSQL's migration would wait for the open transaction. So that must end as if it had come first, or else get
// 40001 and leave no trace. It may fail only if a step of the migration has relied on its end.
func TestAnOpenTransactionDoesNotSlipPastAMigration(t *testing.T) {
	ours, postgres := besidePostgres(t)
	const tables = `DROP TABLE IF EXISTS t, copy, child; CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL); INSERT INTO t VALUES (1, 3), (2, 0);
		CREATE TABLE child (id int); INSERT INTO child VALUES (2); CREATE TABLE copy (id int, a int)`
	const add, rename, key = "ALTER TABLE t ADD b int NOT NULL DEFAULT 0", "ALTER TABLE t RENAME a TO b", "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES t "
	for _, migration := range []struct {
		steps   []string
		mayFail bool
	}{
		{[]string{add, "UPDATE t SET b = a * 100 WHERE id = 1 OR id = 3"}, true},
		{[]string{add, "UPDATE t SET b = a * 100 WHERE id <> 2", "ALTER TABLE t DROP a"}, true},
		{[]string{add, "UPDATE t SET b = a WHERE a > 0", "ALTER TABLE t ALTER b TYPE text"}, true},
		{[]string{add, "UPDATE t SET b = 1 WHERE id = 3"}, true},
		{[]string{add, "INSERT INTO copy SELECT id, a FROM t"}, true},
		{[]string{add, "INSERT INTO copy SELECT id, a FROM t WHERE id IS NOT NULL"}, true},
		{[]string{add, "INSERT INTO copy SELECT id, a FROM t ORDER BY id LIMIT 1000"}, true},
		{[]string{add, "DELETE FROM t WHERE a = 5"}, true},
		{[]string{add, "DELETE FROM t WHERE id = (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"}, false},
		{[]string{add, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; UPDATE t SET b = a WHERE a > 0; COMMIT"}, true},
		{[]string{rename, "UPDATE t SET b = b * 100 WHERE b > 0"}, true},
		{[]string{rename, "UPDATE t SET b = b * 100 WHERE id >= 3", "ALTER TABLE t RENAME b TO a"}, true},
		{[]string{"ALTER TABLE t ALTER a TYPE bigint", "UPDATE t SET a = a * 100 WHERE id >= 3"}, true},
		{[]string{"ALTER TABLE t ALTER a TYPE text", "UPDATE t SET a = a || '!' WHERE a <> '0'"}, true},
		{[]string{"ALTER TABLE t ALTER a DROP NOT NULL", "UPDATE t SET a = NULL WHERE a = 5"}, true},
		{[]string{key + "ON DELETE CASCADE"}, true},
		{[]string{key + "ON DELETE SET NULL NOT VALID"}, true},
		{[]string{add, "ALTER TABLE t ADD c int", "TABLE t", "INSERT INTO t VALUES (9, 9, 9)", "UPDATE t SET a = 8 WHERE id = 1"}, false},
		{[]string{rename}, false},
		{[]string{"ALTER TABLE t ALTER a TYPE bigint", "UPDATE t SET a = 8 WHERE id = 1"}, false},
		{[]string{"CREATE INDEX ON t (a)", "COMMENT ON TABLE t IS 't'", "UPDATE t SET a = 8 WHERE a + 0 = 3"}, false},
	} {
		for _, write := range []string{"INSERT INTO t VALUES (3, 5)", "UPDATE t SET a = 5 WHERE id = 2", "DELETE FROM t WHERE id = 2"} {
			migrate := func(r blockRace) error {
				for _, step := range migration.steps {
					if err := r.migrator.Try(step); err != nil {
						return err
					}
				}
				return nil
			}
			ours.migrator.Do(tables)
			ours.writer.Do("BEGIN; " + write)
			migrated := migrate(ours)
			committed := ours.writer.Try("COMMIT")

			postgres.migrator.Do(tables)
			if migration.mayFail && testcluster.Code(committed) == pgerr.SerializationFailure {
				committed = nil
			} else {
				postgres.writer.Do(write)
			}
			if got, want := ours.outcome(migrated, committed), postgres.outcome(migrate(postgres), nil); got != want {
				t.Errorf("%q, open across %q:\n got %s\nwant %s", write, migration.steps, got, want)
			}
		}
	}
}

func TestWhoGivesWayWhenAStragglerMeetsABackfill(t *testing.T) {
	f := startEmpty(t)
	writer := f.owner.Connect()
	begin := func(column string) {
		writer.Do("BEGIN; INSERT INTO t (a) VALUES (5)")
		f.admin.Do("ALTER TABLE t ADD " + column + " int")
	}
	f.admin.Do("CREATE TABLE t (id serial PRIMARY KEY, a int); INSERT INTO t (a) VALUES (3)")

	// A backfill that has read the table before the commit cannot go on to see the row.
	for column, block := range map[string]string{"b": "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", "c": "BEGIN; TABLE t"} {
		begin(column)
		f.admin.Do(block)
		writer.Do("COMMIT")
		f.admin.Fails(pgerr.SerializationFailure, "UPDATE t SET "+column+" = a WHERE id = 1")
		f.admin.Do("ROLLBACK")
	}

	// One that has only planned takes a new snapshot.
	begin("d")
	planned := f.owner.Point("table.statement")
	planned.HoldNext()
	filled := f.admin.Go("UPDATE t SET d = a")
	planned.AwaitHeld()
	writer.Do("COMMIT")
	planned.Release()
	f.must(<-filled)
	f.wantRows("SELECT count(*), count(d) FROM t", "4|4")

	// The marks of those backfills fail no later transaction, and nor does its own.
	begin("e")
	writer.Do("UPDATE t SET e = a; COMMIT")
	f.wantRows("SELECT count(*), count(e) FROM t", "5|5")

	// Long after a change no statement needs the marks' shard, and so a writer from before it fails in any case.
	begin("g")
	f.owner.SetFault("table.stragglers-expired", true)
	marks := f.owner.Point("table.sweep-marked")
	before := marks.Hits()
	f.admin.Do("UPDATE t SET g = a")
	f.want("marks", marks.Hits(), before)
	writer.Fails(pgerr.SerializationFailure, "COMMIT")
	f.owner.SetFault("table.stragglers-expired", false)

	// A job passes over the rows that are newer than itself, so it must not wait for its first batch to shut them out.
	begin("f")
	f.admin.Do("BEGIN")
	f.admin.Do("SELECT ledgerline.run_in_batches('UPDATE t SET f = a')")
	first := f.owner.Point("sql.start")
	first.HoldNext()
	f.admin.Do("COMMIT")
	first.AwaitHeld()
	writer.Fails(pgerr.SerializationFailure, "COMMIT")
	first.Release()
	f.admin.Do("SELECT ledgerline.wait_job(max(id)) FROM ledgerline.jobs WHERE statement LIKE 'UPDATE%'")
	f.wantRows("SELECT count(*), count(f) FROM t", "5|5")
}

// A query cannot be told from ordinary traffic, which must fail no writer.
func TestKnownBugAClientsLoopMissesAWriterThatCommitsBeforeItsFirstUpdate(t *testing.T) {
	f := startEmpty(t)
	writer := f.owner.Connect()
	f.admin.Do("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 3)")
	writer.Do("BEGIN; INSERT INTO t VALUES (2, 5)")
	f.admin.Do("ALTER TABLE t ADD b int")
	listed := f.admin.Rows("SELECT id FROM t")
	_ = writer.Try("COMMIT") // it may fail
	for _, id := range listed {
		f.admin.Do("UPDATE t SET b = a WHERE id = " + id)
	}
	var bug error
	if missed := f.admin.Int("SELECT count(*) FROM t WHERE b IS NULL"); missed > 0 {
		bug = fmt.Errorf("the backfill has missed %d rows", missed)
	}
	knownbug.Expect(t, bug)
}

func TestKnownBugACopyInALoopMissesAnOpenWriter(t *testing.T) {
	f := startEmpty(t)
	writer := f.owner.Connect()
	f.admin.Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE copy (id int)")
	writer.Do("BEGIN; INSERT INTO t VALUES (2)")
	f.admin.Do("ALTER TABLE t ADD b int")
	f.admin.Do("DO 'DECLARE r record; BEGIN FOR r IN TABLE t LOOP INSERT INTO copy VALUES (r.id); END LOOP; END'")
	_ = writer.Try("COMMIT") // it may fail
	var bug error
	if missed := f.admin.Int("SELECT count(*) FROM t WHERE id NOT IN (TABLE copy)"); missed > 0 {
		bug = fmt.Errorf("the copy has missed %d rows", missed)
	}
	knownbug.Expect(t, bug)
}

func TestAStatementRunsTheActionOfAKeyThatIsReplacedMeanwhile(t *testing.T) {
	f := startEmpty(t)
	holder, writer := f.owner.Connect(), f.owner.Connect()
	const key = "FOREIGN KEY (code) REFERENCES parent (code) ON DELETE CASCADE ON UPDATE CASCADE"
	for _, c := range []struct{ write, want string }{
		{"BEGIN; DELETE FROM parent WHERE name = 'ann'; INSERT INTO parent VALUES ('cy', 1); COMMIT", "bob|bob"},
		{"UPDATE parent SET code = 3 - code", "ann|ann bob|bob"},
	} {
		f.admin.Do(`DROP TABLE IF EXISTS child, parent; CREATE TABLE parent (name text PRIMARY KEY, code int UNIQUE);
			CREATE TABLE child (name text PRIMARY KEY, code int, CONSTRAINT old ` + key + `);
			INSERT INTO parent VALUES ('ann', 1), ('bob', 2); INSERT INTO child TABLE parent`)
		holder.Do("BEGIN; SELECT FROM parent WHERE name = 'ann' FOR UPDATE")
		done := writer.Go(c.write)
		f.eventually("a wait for the row", func() bool { return f.admin.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0 })
		f.admin.Do("ALTER TABLE child ADD CONSTRAINT new " + key + " NOT VALID, DROP CONSTRAINT old")
		holder.Do("COMMIT")
		f.must(<-done)
		f.wantRows("SELECT child.name, parent.name FROM child JOIN parent USING (code) ORDER BY 1", c.want)
	}
}
