package change

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// The cases share one cluster, and each has a table t of its own.
func TestAlterTable(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 2, Faults: withoutElections})
	for name, run := range map[string]func(*fixture){
		"writes go on":                  alterUnderTraffic,
		"open transactions":             alterBesideOpenTransactions,
		"open transactions and rewrite": rewriteBesideOpenTransactions,
		"own rows and a new default":    ownRowsGetVolatileDefaults,
		"a wait for a rewritten row":    waitForARewrittenRow,
		"a wait for a moved row":        waitForARewrittenRowThatMoves,
		"a lock and a rewrite":          lockBesideARewrite,
		"a lock at a rewrite's end":     lockAtTheEndOfARewrite,
		"a wait for a widened row":      waitForAWidenedRow,
		"a snapshot before NOT NULL":    snapshotPrecedesNotNull,
		"a key that was free":           freeKeyIsTakenAfterARewrite,
		"a default for a new key":       newerKeySetsADefaultFromASequence,
		"a cursor and a rewrite":        cursorBesideARewrite,
		"a child gets a new key":        rekeyAChild,
		"rows before definitions":       rowsPrecedeDefinitions,
		"rows wait for every node":      rowsWaitForEveryNode,
		"an action meets a rewrite":     actOnARewrittenChild,
		"a node one version behind":     alterBesideAStaleNode,
		"an unfinished constraint":      unfinishedConstraintRefusesNothing,
		"several builds":                earlierBuildsRefuseNothing,
		"progress and cancel":           alterIsCancelled,
		"two migrations":                migrationsConflict,
		"many tables":                   migrationOfManyTables,
	} {
		t.Run(name, func(t *testing.T) {
			f := *f
			f.T, f.admin = t, testcluster.Connect(t, f.bystander.DSN)
			f.admin.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)")
			run(&f)
		})
	}
}

func (f *fixture) wantRows(query, want string) {
	f.Helper()
	f.want(query, strings.Join(f.admin.Rows(query), " "), want)
}

func alterUnderTraffic(f *fixture) {
	f.admin.Do(createBuyer)
	load := f.strictTraffic()
	for _, commands := range []string{
		"ADD extra int NOT NULL DEFAULT 5", "ADD n bigserial", "ADD CHECK (buyer >= 0), ALTER buyer SET NOT NULL",
		"ALTER extra TYPE text", "DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (n), ADD UNIQUE (id)", "ALTER buyer DROP NOT NULL, DROP extra",
	} {
		load.AwaitWrites(20)
		f.admin.Do("ALTER TABLE orders " + commands)
	}
	load.AwaitWrites(20)
	load.Stop(f.admin)
	traffic.CheckIndex(f, f.admin, "by_buyer", traffic.ByBuyer)
	f.wantNoLeak()
}

func alterBesideOpenTransactions(f *fixture) {
	good, bad := f.victim.Connect(), f.owner.Connect()
	good.Do("BEGIN; INSERT INTO t VALUES (4, 4)")
	bad.Do("BEGIN; UPDATE t SET a = NULL WHERE id = 1")
	f.admin.Do("ALTER TABLE t ALTER a SET NOT NULL, ADD b int DEFAULT 7")
	bad.Fails(pgerr.NotNullViolation, "COMMIT")
	f.admin.Do("ALTER TABLE t ADD c serial")
	good.Do("COMMIT")
	f.wantRows("SELECT count(DISTINCT c), sum(a), sum(b) FROM t", "4|10|28")
}

// ownRowsGetVolatileDefaults has transactions insert rows before a column is added, and do more than commit afterwards.
func ownRowsGetVolatileDefaults(f *fixture) {
	updater, undoer, early, late := f.victim.Connect(), f.victim.Connect(), f.victim.Connect(), f.victim.Connect()
	updater.Do("BEGIN; INSERT INTO t VALUES (4, 4)")
	undoer.Do("BEGIN; INSERT INTO t VALUES (5, 5); SAVEPOINT s; UPDATE t SET a = 50 WHERE id = 5")
	early.Do("BEGIN; INSERT INTO t VALUES (6, 6)")
	late.Do("BEGIN; INSERT INTO t VALUES (7, 7)")
	f.admin.Do("ALTER TABLE t ADD u uuid DEFAULT gen_random_uuid()")
	seen := updater.Text("SELECT u::text FROM t WHERE id = 4")
	updater.Do("UPDATE t SET a = 40 WHERE id = 4; COMMIT")
	f.wantRows("SELECT u::text FROM t WHERE id = 4", seen)
	undoer.Do("SELECT 1 FROM t; ROLLBACK TO s; UPDATE t SET a = 51 WHERE id = 5; COMMIT")

	point := f.holdAnywhere("change.publishing")
	altered := f.owner.Connect().Go("ALTER TABLE t ALTER u TYPE text")
	point.AwaitHeld()
	early.Do("COMMIT")
	point.Release()
	f.must(<-altered)
	late.Fails(pgerr.SerializationFailure, "COMMIT")
	f.wantRows("SELECT count(*), count(DISTINCT u) FROM t", "6|6")
}

func rewriteBesideOpenTransactions(f *fixture) {
	writer, late, locker := f.victim.Connect(), f.owner.Connect(), f.victim.Connect()
	writer.Do("BEGIN; UPDATE t SET a = 10 WHERE id = 1; SAVEPOINT s; UPDATE t SET a = 11 WHERE id = 1")
	late.Do("BEGIN; UPDATE t SET a = 20 WHERE id = 2; INSERT INTO t VALUES (4, 40)")
	locker.Do("BEGIN; SELECT * FROM t WHERE id = 3 FOR UPDATE")
	f.admin.Do("ALTER TABLE t ALTER a TYPE text USING 'v' || a")
	f.want("its own write", writer.Text("SELECT a FROM t WHERE id = 1"), "v11")
	writer.Do("ROLLBACK TO s; COMMIT")
	late.Do("COMMIT")
	f.admin.Do("UPDATE t SET a = 'other' WHERE id = 3") // the lock is on the old row
	locker.Fails(pgerr.SerializationFailure, "UPDATE t SET a = 'lost update' WHERE id = 3")
	locker.Do("ROLLBACK")
	f.wantRows("SELECT a FROM t ORDER BY id", "v10 v20 other v40")
}

// waitForARewrittenRow checks that a row which has followed a rewrite is still the row that a waiter has chosen.
func waitForARewrittenRow(f *fixture) {
	holder, waiter := testcluster.Connect(f.T, f.bystander.DSN), testcluster.Connect(f.T, f.bystander.DSN)
	holder.Do("BEGIN; UPDATE t SET a = a + 10 WHERE id = 1")
	f.admin.Do("ALTER TABLE t ALTER a TYPE numeric")
	holder.Do("SELECT 1 FROM t") // moves its lock to the new primary index
	updated := waiter.Go("UPDATE t SET a = a + 100 WHERE a < 20")
	f.awaitLockWait()
	holder.Do("COMMIT")
	if err := <-updated; err != nil {
		f.Fatal(err)
	}
	f.wantRows("SELECT a FROM t ORDER BY id", "111 102 103")
}

// waitForARewrittenRowThatMoves is waitForARewrittenRow for a row that gets another key.
func waitForARewrittenRowThatMoves(f *fixture) {
	holder, waiter := testcluster.Connect(f.T, f.bystander.DSN), testcluster.Connect(f.T, f.bystander.DSN)
	f.admin.Do("UPDATE t SET a = a + 10 WHERE id = 1") // so its version is newer than its insertion
	holder.Do("BEGIN; UPDATE t SET id = 4 WHERE id = 1")
	f.admin.Do("ALTER TABLE t ALTER a TYPE numeric")
	holder.Do("SELECT 1 FROM t")
	updated := waiter.Go("UPDATE t SET a = a + 100")
	f.awaitLockWait()
	holder.Do("COMMIT")
	f.must(<-updated)
	f.wantRows("SELECT * FROM t ORDER BY id", "2|102 3|103 4|111")
}

// lockBesideARewrite has two transactions lock a row, one before a rewrite and one after, and each book the last seat.
func lockBesideARewrite(f *fixture) {
	before, after := testcluster.Connect(f.T, f.bystander.DSN), testcluster.Connect(f.T, f.bystander.DSN)
	const book = "INSERT INTO seats SELECT 1 WHERE NOT EXISTS (SELECT FROM seats)"
	for _, lock := range []string{"SELECT * FROM t WHERE id = 1 FOR UPDATE", "UPDATE t SET a = a WHERE id = 1"} {
		f.admin.Do("CREATE TABLE seats (n int)")
		before.Do("BEGIN; " + lock + "; " + book)
		f.admin.Do("ALTER TABLE t ALTER a TYPE int USING a + 1")
		after.Do("BEGIN; SELECT * FROM t WHERE id = 1 FOR UPDATE; " + book)
		committed := after.Go("COMMIT")
		f.eventually("the commit to wait or end", func() bool {
			return f.total("ledgerline_shard_lock_waiters") > 0 || f.admin.Int("SELECT count(*) FROM seats") > 0
		})
		first, second := testcluster.Code(before.Try("COMMIT")), testcluster.Code(<-committed)
		f.want("the error of one of the two", first+second, pgerr.DeadlockDetected)
		f.wantRows("SELECT count(*) FROM seats", "1")
		f.admin.Do("DROP TABLE seats")
	}
	// A second rewrite comes while the first holder is waiting to follow.
	f.admin.Do("CREATE TABLE seats (n int)")
	before.Do("BEGIN; SELECT * FROM t WHERE id = 1 FOR UPDATE; " + book)
	f.admin.Do("ALTER TABLE t ALTER a TYPE int USING a + 1")
	after.Do("BEGIN; SELECT * FROM t WHERE id = 1 FOR UPDATE; " + book)
	committed := before.Go("COMMIT")
	f.awaitLockWait()
	f.admin.Do("ALTER TABLE t ALTER a TYPE int USING a + 1")
	after.Do("SELECT * FROM t; COMMIT")
	f.want("the error of the first", testcluster.Code(<-committed), pgerr.SerializationFailure)
	f.wantRows("SELECT count(*) FROM seats", "1")
	f.admin.Do("DROP TABLE seats")

	// With no earlier holder, nothing waits or fails.
	after.Do("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM t FOR UPDATE; INSERT INTO t VALUES (4, 4); COMMIT")
}

// lockAtTheEndOfARewrite commits a transaction that has only locked a row, while the row's table is offline.
func lockAtTheEndOfARewrite(f *fixture) {
	before, after := testcluster.Connect(f.T, f.bystander.DSN), testcluster.Connect(f.T, f.owner.DSN)
	const book = "BEGIN; SELECT * FROM t WHERE id = 1 FOR UPDATE; INSERT INTO seats SELECT 1 WHERE NOT EXISTS (SELECT FROM seats)"
	f.admin.Do("CREATE TABLE seats (n int); CREATE TABLE aside (n int)")
	before.Do(book)

	// A commit on another node keeps the table offline.
	closed := f.holdAnywhere("change.closed")
	altered := f.owner.Connect().Go("ALTER TABLE t ALTER a TYPE text")
	closed.AwaitHeld()
	f.admin.Do("SELECT count(*) FROM ledgerline.jobs") // which waits for the versions of the jobs
	built := version(f.bystander) + 1
	swapping := f.holdAnywhere("change.table")
	closed.Release()
	swapping.AwaitHeld()
	f.awaitVersion(f.victim, built)
	stale, slow := f.victim.Point("table.commit"), f.bystander.Point("table.commit")
	stale.HoldNext()
	written := f.victim.Connect().Go("INSERT INTO aside VALUES (1)")
	stale.AwaitHeld()
	swapping.Release()
	f.awaitVersion(f.bystander, built+1)

	slow.HoldNext()
	first := before.Go("COMMIT")
	time.Sleep(200 * time.Millisecond) // if it begins later, it only follows the rewrite sooner
	stale.Release()
	f.must(<-written)
	slow.AwaitHeld()
	second := after.Go(book + "; COMMIT")
	f.eventually("the second to wait", func() bool { return f.total("ledgerline_shard_lock_waiters") > 0 })
	slow.Release()
	for _, done := range []<-chan error{first, second, altered} {
		f.must(<-done)
	}
	f.wantRows("SELECT count(*) FROM seats", "1")
	f.admin.Do("DROP TABLE seats, aside")
}

// waitForAWidenedRow has a statement get a row that its own definition of the table does not allow.
func waitForAWidenedRow(f *fixture) {
	// A statement by key has its time confirmed beside its lock, and may then start again under the new definition.
	waitForWidenedRows(f, true)
	f.bystander.SetFault("table.confirm-first", true)
	defer f.bystander.SetFault("table.confirm-first", false)
	waitForWidenedRows(f, false)
}

func waitForWidenedRows(f *fixture, mayStartAgain bool) {
	holder, waiter := testcluster.Connect(f.T, f.bystander.DSN), testcluster.Connect(f.T, f.bystander.DSN)
	for _, test := range []struct {
		command, set, statement string
		code                    pgerr.Code
	}{
		{"ALTER a TYPE bigint", "a = 5000000000", "SELECT a FROM widened FOR UPDATE", pgerr.SerializationFailure},
		{"ALTER a TYPE bigint", "a = 5000000000", "UPDATE widened SET b = a WHERE id = 1", pgerr.SerializationFailure},
		{"ALTER a TYPE bigint", "a = 5000000000", "INSERT INTO widened VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET b = widened.a", pgerr.SerializationFailure},
		{"ALTER a DROP NOT NULL", "a = NULL", "SELECT a FROM widened WHERE id = 1 FOR UPDATE", pgerr.SerializationFailure},
		{"ALTER c TYPE text", "c = 'long'", "SELECT c FROM widened FOR UPDATE", pgerr.SerializationFailure},
		{"ALTER a TYPE bigint", "a = 5", "SELECT a FROM widened FOR UPDATE", ""},
	} {
		f.admin.Do("CREATE TABLE widened (id int PRIMARY KEY, a int NOT NULL, b int, c varchar(1)); INSERT INTO widened VALUES (1, 1)")
		holder.Do("BEGIN; SELECT * FROM widened FOR UPDATE")
		waiter.Do("BEGIN")
		ended := waiter.Go(test.statement)
		f.awaitLockWait()
		f.admin.Do("ALTER TABLE widened " + test.command)
		holder.Do("UPDATE widened SET " + test.set + "; COMMIT")
		got := testcluster.Code(<-ended)
		waiter.Do("ROLLBACK")
		isByKey := strings.Contains(test.statement, "id = 1") || strings.Contains(test.statement, "ON CONFLICT")
		if got != test.code && mayStartAgain && isByKey { // then it must end as it does under the new definition
			test.code = testcluster.Code(waiter.Try(test.statement))
		}
		f.want(test.set+", "+test.statement, got, test.code)
		f.admin.Do("DROP TABLE widened")
	}
}

// snapshotPrecedesNotNull reads a NULL from a column that no longer allows one.
func snapshotPrecedesNotNull(f *fixture) {
	reader := testcluster.Connect(f.T, f.bystander.DSN)
	f.admin.Do("CREATE TABLE later (a int, id int PRIMARY KEY); INSERT INTO later VALUES (NULL, 1)")
	reader.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM later")
	f.admin.Do("UPDATE later SET a = 1")
	f.admin.Do("ALTER TABLE later ALTER a SET NOT NULL")
	f.want("whole rows from an outer join", reader.Int("SELECT count(to_json(later)) FROM t LEFT JOIN later ON later.id = t.id"), int64(1))
	reader.Do("COMMIT")
	f.admin.Do("DROP TABLE later")
}

// freeKeyIsTakenAfterARewrite has a transaction take a key and give it up again. It loses its lock on the free
// key with a rewrite, as it would with a leader, and another transaction takes the key.
func freeKeyIsTakenAfterARewrite(f *fixture) {
	conn := testcluster.Connect(f.T, f.bystander.DSN)
	for _, test := range []struct{ take, rewritten, other, rest string }{
		{"INSERT INTO child VALUES (7, 2); UPDATE child SET id = 8", "child", "INSERT INTO child VALUES (7, 1)", "DELETE FROM parent WHERE id = 1"},
		{"INSERT INTO parent VALUES (3)", "parent", "INSERT INTO parent VALUES (3); INSERT INTO child VALUES (7, 3)", "DELETE FROM parent WHERE id = 3"},
		{"UPDATE parent SET a = 5 WHERE id = 1", "parent", "UPDATE parent SET a = 5 WHERE id = 2; INSERT INTO child VALUES (7, 2, 5)", "DELETE FROM parent WHERE id = 1"},
	} {
		f.admin.Do(`CREATE TABLE parent (id int PRIMARY KEY, a int, b int, UNIQUE (a) INCLUDE (b)); INSERT INTO parent VALUES (1), (2);
			CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE, a int REFERENCES parent (a) ON DELETE CASCADE, b int)`)
		conn.Do("BEGIN; " + test.take)
		f.admin.Do("ALTER TABLE " + test.rewritten + " ALTER b TYPE text")
		f.admin.Do(test.other)
		f.want(test.take, testcluster.Code(conn.Try(test.rest+"; COMMIT")), pgerr.SerializationFailure)
		conn.Do("ROLLBACK")
		f.wantRows("SELECT child.id FROM child JOIN parent ON parent.id = child.parent", "7")
		f.admin.Do("DROP TABLE child, parent")
	}
}

func newerKeySetsADefaultFromASequence(f *fixture) {
	conn := testcluster.Connect(f.T, f.bystander.DSN)
	f.admin.Do("CREATE SEQUENCE heirs START 2; CREATE TABLE child (parent int DEFAULT nextval('heirs')); INSERT INTO child VALUES (1)")
	conn.Do("BEGIN; DELETE FROM t WHERE id = 1")
	f.admin.Do("ALTER TABLE child ADD FOREIGN KEY (parent) REFERENCES t ON DELETE SET DEFAULT")
	conn.Fails(pgerr.SerializationFailure, "COMMIT")
	f.wantRows("SELECT parent FROM child", "1")
	conn.Do("DELETE FROM t WHERE id = 1")
	f.wantRows("SELECT parent FROM child", "2")
	f.admin.Do("DROP TABLE child; DROP SEQUENCE heirs")
}

func cursorBesideARewrite(f *fixture) {
	conn := testcluster.Connect(f.T, f.bystander.DSN)
	conn.Do("BEGIN; DECLARE early CURSOR FOR SELECT a FROM t WHERE id = 1; UPDATE t SET a = 10 WHERE id = 1; DECLARE late CURSOR FOR SELECT a FROM t WHERE id = 1")
	f.admin.Do("ALTER TABLE t ALTER a TYPE text")
	conn.Do("SELECT 1 FROM t") // converts its row
	f.want("the row before the update", conn.Text("FETCH early"), "1")
	conn.Fails(pgerr.SerializationFailure, "FETCH late")
}

// rekeyAChild deletes parents while the child's new primary index, which begins with the foreign key, is still empty.
func rekeyAChild(f *fixture) {
	f.admin.Do("CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t ON DELETE CASCADE); INSERT INTO child VALUES (1, 1), (2, 2)")
	unique := f.holdAnywhere("change.closed") // the first build only checks that the new keys are unique
	altered := f.owner.Connect().Go("ALTER TABLE child DROP CONSTRAINT child_pkey, ADD PRIMARY KEY (parent, id)")
	unique.AwaitHeld()
	point := f.holdAnywhere("change.settled")
	unique.Release()
	point.AwaitHeld()
	f.admin.Fails(pgerr.LockNotAvailable, "SET LOCAL lock_timeout = 100; REINDEX TABLE child")
	f.admin.Do("DELETE FROM t WHERE id = 1")
	f.wantRows("SELECT id FROM child", "2")
	point.Release()
	f.must(<-altered)
	f.wantRows("SELECT id FROM child", "2")
	f.admin.Do("DROP TABLE child")
}

// rowsPrecedeDefinitions checks that no node can back up a migration's rows without its tables, also one that was slow to learn of it.
func rowsPrecedeDefinitions(f *fixture) {
	stale, committed := f.victim.Point("table.commit"), f.owner.Point("change.committed")
	stale.HoldNext()
	committed.HoldNext()
	written := f.victim.Connect().Go("UPDATE t SET a = 0 WHERE id = 3") // it holds the old version
	stale.AwaitHeld()
	migrated := f.owner.Connect().Go("BEGIN; CREATE TABLE migrated (); INSERT INTO t VALUES (4, 4); COMMIT")
	testcluster.Eventually(f.T, "the migration to wait", func() error {
		return f.admin.Try("SELECT 1 / count(*) FROM ledgerline.jobs WHERE statement LIKE '%migrated%' AND waiting_for <> ''")
	})
	f.wantRows("SELECT count(*) FROM t", "3")
	stale.Release()
	committed.AwaitHeld()
	f.admin.Do("BEGIN")
	f.admin.Fails(pgerr.SerializationFailure, "SELECT count(*) FROM ledgerline.definitions")
	committed.Release()
	f.must(<-written)
	f.must(<-migrated)
	f.admin.Do("ROLLBACK")
	f.admin.Do("DROP TABLE migrated")
}

// actOnARewrittenChild has a child rewritten in the middle of a statement on its parent. The
// action must reach a row that is not yet committed, or else one that is.
func actOnARewrittenChild(f *fixture) {
	f.admin.Do("CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t ON DELETE SET NULL, b int); INSERT INTO child VALUES (2, 2)")
	holder, deleter := testcluster.Connect(f.T, f.bystander.DSN), testcluster.Connect(f.T, f.bystander.DSN)
	for parent, begin := range map[int]string{1: "BEGIN; INSERT INTO child VALUES (1, 1)", 2: "BEGIN"} {
		holder.Do("BEGIN; UPDATE t SET a = 0")
		deleter.Do(begin)
		deleted := deleter.Go("DELETE FROM t WHERE id = $1", parent)
		f.awaitLockWait()
		f.admin.Do("ALTER TABLE child ALTER b TYPE int USING b + 1")
		holder.Do("COMMIT")
		f.want(begin, testcluster.Code(<-deleted), pgerr.SerializationFailure)
		deleter.Do("ROLLBACK")
	}
	f.admin.Do("DROP TABLE child")
}

func (f *fixture) awaitLockWait() {
	testcluster.Eventually(f.T, "a statement to wait for a lock", func() error {
		return f.admin.Try("SELECT 1 / count(*) FROM pg_locks WHERE NOT granted")
	})
}

func alterBesideAStaleNode(f *fixture) {
	stale, fresh := f.victim.Connect(), f.owner.Connect()
	whileStale := func(statement string, meanwhile func()) {
		before := version(f.owner)
		paused := f.victim.Point("table.commit")
		paused.HoldNext()
		written := stale.Go("UPDATE t SET a = a + 10 WHERE id = 1") // it holds the old version, and runs at the shard
		paused.AwaitHeld()
		altered := f.admin.Go(statement)
		f.awaitVersion(f.owner, before+1)
		meanwhile()
		paused.Release()
		f.must(<-written)
		f.must(<-altered)
	}
	whileStale("ALTER TABLE t ADD b text DEFAULT 'old'", func() { fresh.Do("UPDATE t SET b = 'new' WHERE id = 1") })
	f.wantRows("SELECT a, b FROM t WHERE id = 1", "11|new")
	// The stale node takes the column for an integer, so nobody may store more in it yet.
	whileStale("ALTER TABLE t ALTER a TYPE bigint", func() { fresh.Fails(pgerr.NumericValueOutOfRange, "UPDATE t SET a = 5000000000 WHERE id = 2") })
	fresh.Do("UPDATE t SET a = 5000000000 WHERE id = 2")

	fresh.Do("ALTER TABLE t ADD s varchar(2), ADD n numeric(2, 1), ADD at timestamp(0)")
	whileStale("ALTER TABLE t ALTER s TYPE text, ALTER n TYPE numeric(3, 1)", func() {
		fresh.Fails(pgerr.StringDataRightTruncation, "UPDATE t SET s = 'abc' WHERE id = 2")
		fresh.Fails(pgerr.NumericValueOutOfRange, "UPDATE t SET n = 10 WHERE id = 2")
		fresh.Do("UPDATE t SET s = 'ab', n = 9.94 WHERE id = 2")
	})
	fresh.Do("UPDATE t SET s = 'abc', n = 10 WHERE id = 2")
}

// rowsWaitForEveryNode keeps a node on the version that has a block's reservation, while another has its new tables.
func rowsWaitForEveryNode(f *fixture) {
	f.admin.Do("CREATE USER demoted SUPERUSER; CREATE TABLE aside (id int PRIMARY KEY)")
	for block, read := range map[string]string{
		"ALTER USER demoted NOSUPERUSER; CREATE TABLE secrets AS SELECT 1": "SELECT * FROM secrets",
		"ALTER TABLE t ALTER a SET DEFAULT 9; UPDATE t SET a = 9":          "SELECT * FROM t",
	} {
		committed, stale := f.owner.Point("change.committed"), f.victim.Point("table.commit")
		committed.HoldNext()
		done := f.owner.Connect().Go("BEGIN; " + block + "; COMMIT")
		committed.AwaitHeld()
		reserved := version(f.owner)
		stale.HoldNext()
		written := f.victim.Connect().Go("INSERT INTO aside SELECT count(*) FROM aside")
		stale.AwaitHeld()
		committed.Release()
		f.awaitVersion(f.owner, reserved+1)
		wantWait(testcluster.Connect(f.T, f.owner.DSN), read)
		stale.Release()
		f.must(<-written)
		f.must(<-done)
	}
	f.admin.Do("DROP TABLE secrets, aside; DROP USER demoted")
}

func unfinishedConstraintRefusesNothing(f *fixture) {
	for commands, code := range map[string]pgerr.Code{
		"ADD CHECK (a IS NOT NULL)": pgerr.CheckViolation, "ALTER a SET NOT NULL": pgerr.NotNullViolation, "ALTER a TYPE int USING 1 / coalesce(a, 0)": pgerr.DivisionByZero,
	} {
		point := f.holdAnywhere("change.publishing")
		altered := f.owner.Connect().Go("ALTER TABLE t ADD b int, " + commands)
		point.AwaitHeld()
		f.victim.Connect().Do("UPDATE t SET a = NULL WHERE id = 1")
		f.admin.Fails(pgerr.LockNotAvailable, "SET LOCAL lock_timeout = 100; ALTER TABLE t ADD c int")
		point.Release()
		f.want(commands, testcluster.Code(<-altered), code)
		f.admin.Do("UPDATE t SET a = 1 WHERE id = 1")
		f.wantRows("SELECT * FROM t ORDER BY id", "1|1 2|2 3|3")
	}
	f.wantRows("SELECT name FROM ledgerline.indexes WHERE table_name = 't'", "t_pkey")
	f.wantNoLeak()
}

// earlierBuildsRefuseNothing violates a statement's first constraint while a later part of it can still fail.
func earlierBuildsRefuseNothing(f *fixture) {
	const duplicate = "INSERT INTO t VALUES (4, 1)"
	f.admin.Do("CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 9)")
	for _, test := range []struct {
		commands, point, write string
		code                   pgerr.Code
	}{
		{"ADD UNIQUE (a), ADD UNIQUE (a, id)", "pinned", duplicate, pgerr.UniqueViolation},
		{"ADD UNIQUE (a), ADD UNIQUE (a, id)", "locking-gate", duplicate, pgerr.UniqueViolation},
		{"ADD CHECK (a < 9), ADD UNIQUE (a), ADD UNIQUE (a, id)", "publishing", "INSERT INTO t VALUES (4, 9)", pgerr.CheckViolation},
		{"ADD UNIQUE (a), ADD FOREIGN KEY (a) REFERENCES parent", "keys-scanned", duplicate, pgerr.UniqueViolation},
		{"DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a)", "settled", duplicate, pgerr.UniqueViolation},
		{"DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a)", "publishing", "INSERT INTO t VALUES (4, 7), (5, 7)", pgerr.UniqueViolation},
	} {
		first := f.holdAnywhere("change.closed")
		altered := f.owner.Connect().Go("ALTER TABLE t " + test.commands)
		first.AwaitHeld()
		later := f.holdAnywhere("change." + test.point)
		first.Release()
		later.AwaitHeld()
		f.victim.Connect().Do(test.write)
		later.Release()
		f.want(test.commands, testcluster.Code(<-altered), test.code)
		f.admin.Do("DELETE FROM t WHERE id > 3")
	}

	// The last gate closes the first too.
	first := f.holdAnywhere("change.closed")
	altered := f.owner.Connect().Go("ALTER TABLE t ADD UNIQUE (a), ADD UNIQUE (a, id)")
	first.AwaitHeld()
	second := f.holdAnywhere("change.publishing")
	first.Release()
	second.AwaitHeld()
	first.Hold()
	second.Release()
	first.AwaitHeld()
	f.victim.Connect().Fails(pgerr.UniqueViolation, duplicate)
	first.Release()
	f.must(<-altered)
	f.admin.Do("DROP TABLE parent")
}

// The first index of a statement takes a write's word for a duplicate. So no write may be checked
// while a shard has yet to apply the replay that removes an old entry.
func TestAFreedValueFailsNoAlterTable(t *testing.T) {
	t.Parallel()
	f := &fixture{T: t, Cluster: testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})}
	f.owner = f.Node(1)
	f.admin = f.owner.Connect()
	f.admin.Do("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1), (2, 2)")
	built, read, apply := f.hold("change.built"), f.hold("catchup.read"), f.owner.Point("shard.apply")
	altered := f.owner.Connect().Go("ALTER TABLE t ADD UNIQUE (a), ADD UNIQUE (a, id)")
	built.AwaitHeld()
	f.admin.Do("DELETE FROM t WHERE id = 1")
	built.Release()
	read.AwaitHeld()
	apply.Hold()
	read.Release()
	f.eventually("the job to wait for the shard", func() bool {
		return f.admin.Int("SELECT count(*) FROM ledgerline.jobs WHERE waiting_for LIKE '%earlier commits%'") > 0
	})
	f.want("catch-ups that have ended before their replays apply", f.owner.Point("change.caught-up").Hits(), 0)
	inserted := f.admin.Go("INSERT INTO t VALUES (3, 1)")
	apply.Release()
	f.must(<-inserted)
	f.must(<-altered)
}

// A rewrite takes its table offline for one version, which lasts as long as any node keeps the version before.
func TestKnownBugARewriteHoldsUpWritesAtItsEnd(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 2})
	f.admin.Do("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1)")
	closed := f.holdAnywhere("change.closed")
	altered := f.owner.Connect().Go("ALTER TABLE t ALTER a TYPE text")
	closed.AwaitHeld()
	f.admin.Do("SELECT count(*) FROM ledgerline.jobs") // which waits for the versions of the jobs
	built := version(f.bystander) + 1
	swapping := f.holdAnywhere("change.table")
	closed.Release()
	swapping.AwaitHeld()
	f.awaitVersion(f.victim, built)
	slow := f.victim.Point("table.commit")
	slow.HoldNext()
	written := f.victim.Connect().Go(insert, free, free) // to another table
	slow.AwaitHeld()
	swapping.Release()
	f.awaitVersion(f.bystander, built+1)

	f.admin.Do("SET statement_timeout = 500")
	err := f.admin.Try("INSERT INTO t VALUES (4, '4')")
	slow.Release()
	f.must(<-written)
	f.must(<-altered)
	if testcluster.Code(err) != pgerr.QueryCanceled {
		f.must(err)
	}
	knownbug.Intermittent(t, err) // the old lease may have run out first
}

func alterIsCancelled(f *fixture) {
	for _, point := range []string{"filling", "pinned", "up.write-only", "publishing"} {
		held := f.holdAnywhere("change." + point)
		id := f.detach(f.victim, "ALTER TABLE t ADD n serial UNIQUE, ALTER a TYPE text")
		held.AwaitHeld()
		f.want("status", f.job(id, "status"), "running")
		f.admin.Do("SELECT ledgerline.cancel_job($1)", id)
		held.Release()
		f.awaitEnd(id, "cancelled")
		f.wantRows("SELECT t.*, a + 1 FROM t ORDER BY id", "1|1|2 2|2|3 3|3|4")
	}
	f.wantRows("SELECT name FROM ledgerline.indexes WHERE table_name = 't'", "t_pkey")
	id := f.detach(f.victim, "ALTER TABLE t ADD n int, ALTER a TYPE text")
	f.awaitEnd(id, "done")
	f.want("rows", f.job(id, "rows_done"), "3")
	f.wantRows("SELECT count(n) FROM t", "0")
	f.wantNoLeak()
}

func migrationsConflict(f *fixture) {
	first, second := f.victim.Connect(), f.owner.Connect()
	queued := f.owner.Point("tablelock.wait")
	before := queued.Hits()
	first.Do("BEGIN; ALTER TABLE t ADD b int")
	altered := second.Go("BEGIN; INSERT INTO t VALUES (9); ALTER TABLE t ADD b int")
	queued.AwaitHits(before + 1)
	first.Do("COMMIT")
	f.want("the second ALTER TABLE", testcluster.Code(<-altered), pgerr.DuplicateColumn)
	second.Do("COMMIT")
	f.wantRows("SELECT count(*) FROM t", "3")

	first.Do("BEGIN; CREATE TABLE twice (a int)")
	second.Do("BEGIN; INSERT INTO t VALUES (9); CREATE TABLE twice (a int)")
	first.Do("COMMIT")
	second.Fails(pgerr.DuplicateTable, "COMMIT")
	f.wantRows("SELECT count(*) FROM t", "3")

	// The table was empty when its constraint was added, but is not at the commit.
	first.Do("BEGIN; INSERT INTO t VALUES (9); ALTER TABLE twice ALTER a SET NOT NULL")
	second.Do("INSERT INTO twice VALUES (NULL)")
	first.Fails(pgerr.NotNullViolation, "COMMIT")
	f.wantRows("SELECT count(*) FROM t", "3")
	second.Do("INSERT INTO twice VALUES (NULL); DROP TABLE twice")
}

// They take several versions to install, and are compressed in the job's record.
func migrationOfManyTables(f *fixture) {
	var create strings.Builder
	var names []string
	for i := range 150 {
		names = append(names, fmt.Sprint("many", i))
		fmt.Fprintf(&create, "CREATE TABLE many%d (id int PRIMARY KEY, a text UNIQUE); CREATE INDEX ON many%[1]d (a, id);", i)
	}
	f.admin.Do(create.String() + "INSERT INTO many149 VALUES (1)")
	f.want("rows", f.victim.Connect().Int("SELECT count(*) FROM many0 RIGHT JOIN many149 USING (id)"), int64(1))
	f.admin.Do("DROP TABLE " + strings.Join(names, ", "))
	f.wantRows("SELECT count(*) FROM pg_tables WHERE tablename LIKE 'many%'", "0")
}

// A migration is all or nothing, whichever of its two nodes dies. An ALTER TABLE resumes.
func TestCrashesDuringMigrations(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 2, Flags: withShortLease})
	f.admin.Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	const migration = "BEGIN; TRUNCATE t; INSERT INTO t VALUES (2); CREATE TABLE u (a int); UPDATE orders SET note = 'migrated' WHERE id = 1; COMMIT"
	crash := func(point, wantStatus string) {
		held := f.owner.Point(point) // the owner is the gateway too, so that neither survives
		held.Hold()
		f.owner.Connect().Go(migration)
		held.AwaitHeld()
		id := f.admin.Int("SELECT max(id) FROM ledgerline.jobs")
		f.owner.Kill()
		f.awaitEnd(id, wantStatus)
		f.owner.Restart()
		f.awaitServing()
		f.findRoles()
	}
	const state = "SELECT t.id, note, (SELECT count(*) FROM pg_tables WHERE tablename = 'u') FROM t, orders WHERE orders.id = 1"
	crash("change.ready", "failed")
	f.wantRows(state, "1|loaded|0")
	crash("change.committed", "done")
	f.wantRows(state, "2|migrated|1")

	// The shards' leaders fill their rows, and the owner need not lead one.
	f.killOwnerAt("filling", "ALTER TABLE orders ADD n serial, ALTER code TYPE text", "done", f.bystander, f.victim)
	f.wantRows("SELECT count(DISTINCT n), max(code) FROM orders", fmt.Sprint(loadedRows, "|999"))
	f.wantNoLeak()
}
