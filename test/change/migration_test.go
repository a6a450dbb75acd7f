package change

import (
	"net/url"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// These cases share a cluster. Each has a table t of its own, and a block with DDL beside another client.
func TestBlocksWithDDL(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--lease", "1m"}}) // the owner waits that long for a held commit
	run := func(name string, test func(f *fixture, other *testcluster.Conn)) {
		t.Run(name, func(t *testing.T) {
			n := cluster.Node(1)
			f := &fixture{T: t, Cluster: cluster, owner: n, admin: testcluster.Connect(t, n.DSN)}
			f.admin.Do("DROP TABLE IF EXISTS t, old CASCADE; CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 10)")
			test(f, testcluster.Connect(t, n.DSN))
		})
	}
	const copyTable = "ALTER TABLE t RENAME TO old; CREATE TABLE t (id int PRIMARY KEY, v bigint); INSERT INTO t SELECT * FROM old"
	for name, migration := range map[string]string{
		"a new table":  copyTable + "; DROP TABLE old",
		"a kept table": copyTable,
		"a new column": "ALTER TABLE t ADD w bigint; UPDATE t SET w = v; ALTER TABLE t DROP v; ALTER TABLE t RENAME w TO v",
		"a truncation": "CREATE TABLE old AS SELECT * FROM t; TRUNCATE t; INSERT INTO t SELECT * FROM old",
	} {
		run(name+", after a write", func(f *fixture, other *testcluster.Conn) { migrateAfterAWrite(f, other, migration) })
		if name == "a truncation" { // its copy waits for no writer, in PostgreSQL either
			migration = "LOCK t; " + migration
		}
		run(name+", before an update commits", func(f *fixture, other *testcluster.Conn) {
			migrateBeforeACommit(f, other, migration, "UPDATE t SET v = 20", "1|20")
		})
		run(name+", before an insert commits", func(f *fixture, other *testcluster.Conn) { // which holds no row lock
			migrateBeforeACommit(f, other, migration, "INSERT INTO t (id, v) VALUES (2, 20)", "1|10 2|20")
		})
	}
	run("a write before the install", writeBeforeTheInstall)
	for name, copyRow := range map[string]string{
		"an update by key": "UPDATE t SET w = v WHERE id = 1",
		"an upsert":        "INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET w = t.v",
	} {
		run(name, func(f *fixture, other *testcluster.Conn) {
			migrateBeforeACommit(f, other, "ALTER TABLE t ADD w bigint; "+copyRow+"; ALTER TABLE t DROP v; ALTER TABLE t RENAME w TO v", "UPDATE t SET v = 20", "1|20")
		})
	}
	run("a replaced table", dropAReplacedTable)
	run("no rows", validateWithoutRows)
	run("nothing copied", discardWithoutCopying)
	run("access", withdrawAccess)
	run("a new meaning", redefineAColumn)
	run("a dump", dumpBesideACommit)
}

// startWaiting starts a statement, and returns once it waits for a lock.
func (f *fixture) startWaiting(conn *testcluster.Conn, statement string) <-chan error {
	done, watcher := conn.Go(statement), testcluster.Connect(f.T, f.owner.DSN)
	f.eventually("a wait for a lock", func() bool { return watcher.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0 })
	return done
}

func migrateAfterAWrite(f *fixture, other *testcluster.Conn, migration string) {
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
		f.admin.Do("DROP TABLE IF EXISTS t, old; CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 10)")
		f.admin.Do("BEGIN ISOLATION LEVEL " + level + "; " + migration)
		written := f.startWaiting(other, "INSERT INTO t (id, v) VALUES (2, 20)")
		f.admin.Do("COMMIT")
		f.must(<-written)
		f.wantRows("SELECT id, v FROM t ORDER BY id", "1|10 2|20")
	}
}

func migrateBeforeACommit(f *fixture, other *testcluster.Conn, migration, write, want string) {
	other.Do("BEGIN; " + write)
	migrated := f.startWaiting(f.admin, migration)
	other.Do("COMMIT")
	f.must(<-migrated)
	f.wantRows("SELECT id, v FROM t ORDER BY id", want)
}

// holdInstall commits a block's rows, and keeps its definitions back until finish is called.
func (f *fixture) holdInstall(block string) (finish func()) {
	committed := f.owner.Point("change.committed")
	committed.HoldNext()
	done := f.admin.Go(block)
	committed.AwaitHeld()
	return func() {
		committed.Release()
		f.must(<-done)
	}
}

// wantWait checks that a statement waits for a block's install. The timeout can only make it pass.
func wantWait(conn *testcluster.Conn, statement string) {
	conn.Do("SET statement_timeout = '300ms'")
	conn.Fails(pgerr.QueryCanceled, statement)
}

func writeBeforeTheInstall(f *fixture, other *testcluster.Conn) {
	defer f.holdInstall("BEGIN; ALTER TABLE t ADD w bigint; UPDATE t SET w = v; ALTER TABLE t DROP v; COMMIT")()
	wantWait(other, "INSERT INTO t VALUES (2, 20)")
}

func dropAReplacedTable(f *fixture, other *testcluster.Conn) {
	f.admin.Do("BEGIN; CREATE TABLE old AS SELECT * FROM t")
	other.Do("DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (2, 20)")
	f.admin.Fails(pgerr.SerializationFailure, "DROP TABLE t")
	f.admin.Do("ROLLBACK")
	f.wantRows("SELECT id, v FROM t", "2|20")
}

func validateWithoutRows(f *fixture, other *testcluster.Conn) {
	f.admin.Do("CREATE TABLE old (id int PRIMARY KEY)")
	f.admin.Do("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM old; DROP TABLE t")
	other.Do("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO old SELECT id FROM t; COMMIT")
	f.admin.Fails(pgerr.SerializationFailure, "COMMIT")

	f.admin.Do("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM t")
	other.Do("DELETE FROM t")
	f.admin.Fails(pgerr.SerializationFailure, "DROP TABLE t")
	f.admin.Do("ROLLBACK")
	f.admin.Do("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM t, old; DROP TABLE t; COMMIT")
}

func discardWithoutCopying(f *fixture, other *testcluster.Conn) {
	for _, block := range []string{"ALTER TABLE t ADD w int", "ALTER TABLE t DROP v"} {
		f.admin.Do("BEGIN; " + block)
		other.Do("INSERT INTO t (id) SELECT max(id) + 1 FROM t")
		f.admin.Do("COMMIT")
	}
}

// withdrawAccess has a block take a user's access away, and write what that user must not see.
func withdrawAccess(f *fixture, _ *testcluster.Conn) {
	f.admin.Do("CREATE USER intern; CREATE VIEW shown AS SELECT * FROM t; GRANT SELECT ON shown TO intern")
	for _, c := range []struct{ give, take, from string }{
		{"GRANT SELECT ON t TO intern", "REVOKE SELECT ON t FROM intern", "t"},
		{"ALTER USER intern SUPERUSER", "ALTER USER intern NOSUPERUSER", "t"},
		{"ALTER TABLE t OWNER TO intern", "ALTER TABLE t OWNER TO CURRENT_USER", "t"},
		{"", "CREATE OR REPLACE VIEW shown AS SELECT * FROM t WHERE id > 1", "shown"},
	} {
		f.admin.Do(c.give)
		intern := f.connectAs("intern")
		intern.Do("SELECT v FROM " + c.from)
		finish := f.holdInstall("BEGIN; " + c.take + "; UPDATE t SET v = v + 1; COMMIT")
		wantWait(intern, "SELECT v FROM "+c.from)
		finish()
	}
}

// redefineAColumn has a block write rows that the old definition would misread.
func redefineAColumn(f *fixture, other *testcluster.Conn) {
	for _, change := range []string{"ALTER v SET DEFAULT 100", "RENAME v TO cents"} {
		finish := f.holdInstall("BEGIN; UPDATE t SET v = v * 100; ALTER TABLE t " + change + "; COMMIT")
		wantWait(other, "SELECT * FROM t")
		finish()
	}
}

// dumpBesideACommit checks that the catalogs of a dump are those of its rows.
func dumpBesideACommit(f *fixture, dump *testcluster.Conn) {
	const begin, state = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY", "SELECT count(*), (SELECT count(*) FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'w') FROM t"
	dump.Do(begin + "; SELECT 1")
	finish := f.holdInstall("BEGIN; ALTER TABLE t ADD w int; INSERT INTO t VALUES (2); COMMIT")
	late := testcluster.Connect(f.T, f.owner.DSN)
	late.Do(begin)
	wantWait(late, "SELECT count(*) FROM pg_class")
	finish()
	if got := dump.Text(state); got != "1|0" {
		f.Errorf("the rows and the new columns of a snapshot from before the block are %s", got)
	}
}

func (f *fixture) connectAs(user string) *testcluster.Conn {
	dsn, err := url.Parse(f.owner.DSN)
	f.must(err)
	dsn.User = url.User(user)
	return testcluster.Connect(f.T, dsn.String())
}
