package change

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// These cases share a cluster. Each has a schema of its own, and a block whose work relies on a lock that its DDL has in PostgreSQL.
func TestABlockHasTheLocksThatItsWorkReliesOn(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--lease", "1m"}})
	cases := 0
	run := func(name string, test func(f *fixture, other *testcluster.Conn)) {
		cases++
		t.Run(name, func(t *testing.T) {
			n := cluster.Node(1)
			f, other := &fixture{T: t, Cluster: cluster, owner: n, admin: testcluster.Connect(t, n.DSN)}, testcluster.Connect(t, n.DSN)
			f.admin.Do(fmt.Sprintf("CREATE SCHEMA s%d; SET search_path = s%[1]d", cases))
			other.Do(fmt.Sprintf("SET search_path = s%d", cases))
			f.admin.Do(`CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (id serial PRIMARY KEY, x e); CREATE TABLE log (id bigint);
				CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM t';
				CREATE FUNCTION archive() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log SELECT count(*) FROM t; RETURN NULL; END';
				CREATE TRIGGER archive BEFORE TRUNCATE ON t EXECUTE FUNCTION archive()`)
			test(f, other)
		})
	}
	const count = "; INSERT INTO log SELECT count(*) FROM t"
	for name, block := range map[string]string{
		"a new schema":               "CREATE SCHEMA old; ALTER TABLE t SET SCHEMA old; INSERT INTO log SELECT count(*) FROM old.t",
		"a cascade from a sequence":  "DROP SEQUENCE t_id_seq CASCADE" + count,
		"a cascade from a type":      "DROP TYPE e CASCADE" + count,
		"a cascade from a function":  "DROP FUNCTION archive CASCADE" + count,
		"a cascade in a mixed block": "CREATE TABLE u AS SELECT * FROM log; DROP TYPE e CASCADE" + count,
		"a cascade after a comment":  "COMMENT ON TABLE t IS 'a'; DROP TYPE e CASCADE" + count,
		"a stable function":          "ALTER TABLE t ADD w int; INSERT INTO log VALUES (total())",
		"an assignment":              "DO 'DECLARE n int; BEGIN ALTER TABLE t ADD w int; n := total(); INSERT INTO log VALUES (n); END'",
		"a trigger of TRUNCATE":      "TRUNCATE t",
	} {
		run(name, func(f *fixture, other *testcluster.Conn) {
			f.runBehindAWriter(other, block)
			f.wantRows("SELECT id FROM log", "1")
		})
	}
	for name, read := range map[string]string{
		"nextval":             "SELECT nextval('t_id_seq')",
		"last_value":          "SELECT last_value FROM t_id_seq",
		"pg_sequences":        "SELECT last_value FROM pg_sequences",
		"an assigned nextval": "DO $$ DECLARE n int; BEGIN n := nextval('t_id_seq'); END $$",
	} {
		run(name, func(f *fixture, other *testcluster.Conn) {
			f.runBehindAWriter(other, "ALTER TABLE t ALTER id DROP DEFAULT; "+read)
		})
	}
	for _, discard := range []string{"DROP TRIGGER archive ON t; TRUNCATE t", "ALTER TABLE t DROP x", "DROP TABLE t", "DROP TYPE e CASCADE", "ALTER TABLE t RENAME TO old"} {
		run("a copy before "+discard, func(f *fixture, other *testcluster.Conn) {
			f.admin.Do("BEGIN; INSERT INTO log SELECT id FROM t; " + discard)
			other.Do("SET lock_timeout = 10")
			other.Fails(pgerr.LockNotAvailable, "INSERT INTO t (id) VALUES (1)")
			f.admin.Do("COMMIT")
		})
	}
	for _, discard := range []string{"DROP TRIGGER archive ON t; TRUNCATE t", "DROP TABLE t"} {
		run("a read before "+discard, func(f *fixture, other *testcluster.Conn) {
			f.admin.Do("BEGIN; TABLE t; " + discard)
			other.Do("SET lock_timeout = 10")
			other.Fails(pgerr.LockNotAvailable, "INSERT INTO t (id) VALUES (1)")
			f.admin.Do("COMMIT")
		})
	}
	for _, block := range []string{"ALTER SEQUENCE q RESTART; CREATE INDEX ON t (x)", "CREATE INDEX ON t (x); ALTER SEQUENCE q RESTART"} {
		run(block, func(f *fixture, other *testcluster.Conn) {
			f.admin.Do("CREATE SEQUENCE q; INSERT INTO t (id) VALUES (0)")
			f.admin.Do("BEGIN; " + block)
			other.Do("SET lock_timeout = '20s'; INSERT INTO t (id) VALUES (1)")
			f.admin.Do("COMMIT")
		})
	}
	run("a restart of an altered table's sequence", func(f *fixture, other *testcluster.Conn) {
		f.runBehindAWriter(other, "ALTER TABLE t ADD w int; ALTER SEQUENCE t_id_seq RESTART")
	})
	run("a read that has copied nothing", func(f *fixture, other *testcluster.Conn) {
		f.admin.Do("BEGIN; TABLE log; ALTER TABLE t DROP x")
		other.Do("SET lock_timeout = '1min'; INSERT INTO t (id) VALUES (1)")
	})
	run("a cascade that reaches nothing", func(f *fixture, other *testcluster.Conn) {
		f.admin.Do("BEGIN; ALTER INDEX t_pkey RENAME TO t_key; DROP VIEW IF EXISTS missing CASCADE; SELECT * FROM log")
		other.Do("SET lock_timeout = '1min'; INSERT INTO t (id) VALUES (1)")
	})
	run("a savepoint", keepTheLockOfEarlierDDL)
	for name, lock := range map[string]string{"LOCK TABLE after a snapshot": "LOCK TABLE t", "a read after a snapshot": "SELECT * FROM t"} {
		run(name, func(f *fixture, other *testcluster.Conn) {
			f.admin.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE t ADD w int; INSERT INTO log VALUES (0); SAVEPOINT s")
			other.Do("INSERT INTO t (id) VALUES (1)")
			f.admin.Fails(pgerr.SerializationFailure, lock)
			f.admin.Fails(pgerr.SerializationFailure, "ROLLBACK TO s"+count)
		})
	}
	run("a rotated table", commitIntoARotatedTable)
}

// runBehindAWriter checks that a block waits for an open insert into t.
func (f *fixture) runBehindAWriter(writer *testcluster.Conn, block string) {
	writer.Do("BEGIN; INSERT INTO t (id) VALUES (1)")
	done, watcher := f.admin.Go(block), testcluster.Connect(f.T, f.owner.DSN)
	f.eventually("a wait for a lock", func() bool {
		select {
		case err := <-done:
			f.Fatalf("the block did not wait for the writer, and ended with %v", err)
		default:
		}
		return watcher.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0
	})
	writer.Do("COMMIT")
	f.must(<-done)
}

func keepTheLockOfEarlierDDL(f *fixture, other *testcluster.Conn) {
	f.admin.Do("BEGIN; ALTER TABLE t ADD w int; SAVEPOINT s; ALTER TABLE log ADD w int; SELECT * FROM t; ROLLBACK TO s")
	other.Do("INSERT INTO log VALUES (0)")
	other.Do("SET lock_timeout = '100ms'") // however long it is, it runs out
	other.Fails(pgerr.LockNotAvailable, "INSERT INTO t (id) VALUES (1)")
	f.admin.Do("INSERT INTO t (id, w) VALUES (2, 2); COMMIT")
	other.Do("RESET lock_timeout; INSERT INTO t (id) VALUES (1)")
}

func commitIntoARotatedTable(f *fixture, other *testcluster.Conn) {
	other.Do("BEGIN; INSERT INTO log VALUES (1)")
	f.admin.Do("ALTER TABLE log RENAME TO old_log")
	f.admin.Do("CREATE TABLE log (id bigint)")
	other.Fails(pgerr.SerializationFailure, "COMMIT")

	other.Do("BEGIN; INSERT INTO log VALUES (2)")
	f.admin.Do("ALTER TABLE log RENAME TO events")
	f.admin.Do("CREATE VIEW log AS SELECT * FROM events")
	other.Fails(pgerr.SerializationFailure, "COMMIT")
	other.Do("INSERT INTO events VALUES (3)")
	f.wantRows("SELECT id FROM log UNION ALL SELECT id FROM old_log", "3")
}

func TestAChosenNameThatIsTakenMeanwhileAsksForARetry(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	block, other := n.Connect(), n.Connect()
	for _, next := range []string{"TABLE t", "COMMIT"} {
		block.Do("BEGIN; CREATE TABLE t (id int PRIMARY KEY)")
		other.Do("CREATE TABLE u (id int CONSTRAINT t_pkey PRIMARY KEY)")
		block.Fails(pgerr.SerializationFailure, next)
		block.Do("ROLLBACK")
		block.Do("CREATE TABLE t (id int PRIMARY KEY)")
		block.Do("DROP TABLE t, u")
	}
}
