package change

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAWriteComesAfterABlockThatWouldDiscardIt(t *testing.T) {
	t.Parallel()
	const repeatable, serializable = "BEGIN ISOLATION LEVEL REPEATABLE READ; ", "BEGIN ISOLATION LEVEL SERIALIZABLE; "
	const insert = "INSERT INTO t (id) VALUES (2)"
	const setV = `CREATE FUNCTION set_v() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.v := 7; RETURN new; END';
		CREATE TRIGGER set_v BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION set_v(); COMMIT; BEGIN; `
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--lease", "1m"}})
	cases := 0
	run := func(block string, test func(f *fixture, other *testcluster.Conn)) {
		cases++
		t.Run(block, func(t *testing.T) {
			n := cluster.Node(1)
			f, other := &fixture{T: t, Cluster: cluster, owner: n, admin: testcluster.Connect(t, n.DSN)}, testcluster.Connect(t, n.DSN)
			f.admin.Do(fmt.Sprintf(`CREATE SCHEMA s%d; SET search_path = s%[1]d; CREATE TABLE t (id int PRIMARY KEY, v int); CREATE INDEX by_v ON t (v);
				CREATE TABLE log (id int); INSERT INTO t VALUES (1, 1); INSERT INTO log VALUES (1)`, cases))
			other.Do(fmt.Sprintf("SET search_path = s%d; SET lock_timeout = '1min'", cases))
			f.admin.Do(strings.ReplaceAll(block, "@", fmt.Sprint("s", cases)))
			test(f, other)
		})
	}
	for _, block := range []string{
		"BEGIN; TRUNCATE t", repeatable + "TABLE t; TRUNCATE t", serializable + "TRUNCATE t", "BEGIN; DROP TABLE t; CREATE TABLE t (id int)",
		"BEGIN; TRUNCATE t; SAVEPOINT s; TABLE t; ROLLBACK TO s", "DROP TABLE t; CREATE TABLE t (id int); BEGIN",
		"BEGIN; DROP SCHEMA @ CASCADE; CREATE SCHEMA @; CREATE TABLE t (id int)",
	} {
		run(block, func(f *fixture, other *testcluster.Conn) {
			other.Fails(pgerr.LockNotAvailable, "SET LOCAL lock_timeout = 10; "+insert)
			written := f.startWaiting(other, insert)
			f.admin.Do("INSERT INTO t VALUES (3); COMMIT")
			f.must(<-written)
			f.wantRows("SELECT id FROM t ORDER BY id", "2 3")
		})
	}
	for _, block := range []string{
		"BEGIN; SELECT sum(v) FROM t; ALTER TABLE t DROP v", "BEGIN; SELECT v FROM t WHERE id = 1; ALTER TABLE t RENAME v TO old",
		"BEGIN; TABLE t; ALTER TABLE t RENAME TO old", repeatable + "TABLE t; DROP TABLE t", "BEGIN; SAVEPOINT s; TABLE t; ROLLBACK TO s; DROP TABLE t",
		serializable + "INSERT INTO log SELECT v FROM t; ALTER TABLE t DROP v",
		"BEGIN; CREATE TABLE u (id int); DROP TABLE t; CREATE VIEW t AS SELECT id FROM u",
	} {
		run(block, func(f *fixture, other *testcluster.Conn) {
			other.Fails(pgerr.LockNotAvailable, "SET LOCAL lock_timeout = 10; "+insert)
			f.admin.Do("INSERT INTO log VALUES (1); COMMIT")
		})
	}
	run("TABLE t", func(f *fixture, other *testcluster.Conn) { // a query that cannot lock leaves no block open
		other.Do("BEGIN; " + insert)
		f.admin.Fails(pgerr.LockNotAvailable, "SET LOCAL lock_timeout = 10; DROP TABLE t; CREATE TABLE t (id int); BEGIN")
		other.Do("COMMIT")
		f.wantRows("SELECT id FROM t ORDER BY id", "1 2")
	})
	for _, block := range []string{ // these keep no writer of t out
		"BEGIN; CREATE INDEX ON t (v, id); TRUNCATE log", "BEGIN; TABLE log; DROP TABLE log; CREATE INDEX ON t (v, id)",
		"BEGIN; TABLE t; DROP INDEX by_v CASCADE; ALTER TABLE t ADD w int", "BEGIN; ALTER TABLE t ADD w int; SAVEPOINT s; TRUNCATE t; ROLLBACK TO s",
		"ALTER TABLE t ALTER v SET DEFAULT 7; COMMIT; BEGIN; ALTER TABLE t DROP v; CREATE INDEX ON t (id)",
	} {
		run(block, func(f *fixture, other *testcluster.Conn) {
			other.Do(insert)
			f.admin.Do("COMMIT")
		})
	}
	for _, c := range []struct{ block, write, rest, want string }{ // the write goes to whatever has the name afterwards
		{"DROP TABLE t", insert, "CREATE TABLE t (id int, v int)", "2|0"},
		{"ALTER TABLE t DROP v", "UPDATE t SET v = 2", "ALTER TABLE t ADD v int", "1|2"},
		{setV + "ALTER TABLE t RENAME v TO old", insert, "ALTER TABLE t ADD v int", "1|0 2|7"},
		{"ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES log (id) ON UPDATE CASCADE; COMMIT; BEGIN; ALTER TABLE t RENAME v TO old",
			"UPDATE log SET id = 2", "ALTER TABLE t RENAME old TO v", "1|2"},
	} {
		run("CREATE UNIQUE INDEX ON log (id); COMMIT; BEGIN; "+c.block, func(f *fixture, other *testcluster.Conn) {
			other.Do("TABLE t")
			written := f.startWaiting(other, c.write)
			f.admin.Do(c.rest + "; COMMIT")
			f.must(<-written)
			f.wantRows("SELECT id, coalesce(v, 0) FROM t ORDER BY id", c.want)
		})
	}
	const archive, recopy, retry = "INSERT INTO log SELECT v FROM t", "INSERT INTO log SELECT id + v FROM t", pgerr.SerializationFailure
	copyAndDiscard := func(before, write, rest string, want pgerr.Code) {
		run("CREATE TABLE child (id int REFERENCES t); COMMIT; "+before, func(f *fixture, other *testcluster.Conn) {
			other.Do(write)
			f.want(write+", and then "+rest, testcluster.Code(f.admin.Try(strings.ReplaceAll(rest, "@", fmt.Sprint("s", cases))+"; COMMIT")), want)
		})
	}
	for _, c := range []struct { // no read from before the lock is harmless, and nothing makes up for one
		before, rest string
		want         pgerr.Code
	}{
		{"CREATE TABLE copy AS TABLE t", "DROP TABLE t CASCADE", retry},
		{archive, "DROP TABLE child; DROP TABLE t", retry},
		{archive, "LOCK t; TRUNCATE t CASCADE", retry},
		{archive, "ALTER TABLE t RENAME TO old; CREATE TABLE t (id int)", retry},
		{archive, "ALTER TABLE t RENAME v TO old; ALTER TABLE t ADD v text", retry},
		{archive, "ALTER TABLE t ADD w int; UPDATE t SET w = 0; ALTER TABLE t DROP v", retry},
		{archive, "ALTER TABLE t ADD w float DEFAULT random(); ALTER TABLE t DROP v", retry},
		{archive, "LOCK t; " + recopy + "; DROP TABLE t CASCADE", retry},
		{archive, "LOCK t; DELETE FROM t RETURNING id; DROP TABLE t CASCADE", retry},
		{archive, "LOCK t; TABLE t; DROP TABLE t CASCADE", retry},
		{archive, "LOCK t; INSERT INTO log SELECT count(*) FROM t; DROP TABLE t CASCADE", retry},
		{archive, "LOCK t; " + recopy + " WHERE id = 1; DROP TABLE t CASCADE", retry},
		{archive, "LOCK t; SAVEPOINT s; " + recopy + "; ROLLBACK TO s; DROP TABLE t CASCADE", retry},
		{archive, "LOCK t; TABLE t LIMIT 0; INSERT INTO log VALUES (1); DROP TABLE t CASCADE", retry},
		{archive, "LOCK t; EXPLAIN TABLE t; INSERT INTO log VALUES (1); DROP TABLE t CASCADE", retry},
		{"TABLE t", "DROP TABLE child; INSERT INTO log VALUES (1); DROP TABLE t", retry},
		{archive, "LOCK t; " + archive + " WHERE NOT EXISTS (SELECT FROM log l WHERE l.id = t.id); TRUNCATE t CASCADE", retry},
		{archive, "LOCK t; SELECT sum(v) FROM t; INSERT INTO log VALUES (0); TRUNCATE t CASCADE", retry},
		{"INSERT INTO log SELECT count(*) FROM t", "LOCK t; TRUNCATE t CASCADE", retry},
		{"SELECT v FROM t", "TRUNCATE t CASCADE; INSERT INTO log VALUES (1)", retry},
		{"SELECT v FROM t", "LOCK t; SELECT v FROM t WHERE id = 9; INSERT INTO log VALUES (1); TRUNCATE t CASCADE", retry},
		{"UPDATE t SET id = 7 WHERE v > 0", "LOCK t; ALTER TABLE t DROP v", retry},
		{"DELETE FROM t WHERE v > 0 RETURNING id", "LOCK t; ALTER TABLE t DROP v", retry},
		{"INSERT INTO log SELECT sum(v) FROM t", "LOCK t; ALTER TABLE t DROP v", retry},
		{"DROP INDEX by_v; CREATE INDEX ON t (id) WHERE v > 0; COMMIT; BEGIN; INSERT INTO log SELECT id FROM t WHERE v > 0", "LOCK t; ALTER TABLE t DROP v", retry},
		{"SAVEPOINT s; LOCK t; TABLE t; ROLLBACK TO s; INSERT INTO log VALUES (1)", "LOCK t; DROP TABLE t CASCADE", retry},
		{archive, "ALTER SCHEMA @ RENAME TO old_@", retry},
		{"DECLARE c CURSOR FOR TABLE t", "ALTER TABLE t DROP v; FETCH ALL c", retry},
		{"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE log", "LOCK t; ALTER TABLE t RENAME TO old; CREATE TABLE t AS TABLE old", retry},

		// These read no row before the lock, or discard nothing.
		{"TABLE log", "LOCK t; " + archive + "; DROP TABLE t CASCADE", ""},
		{"TABLE log", "ALTER TABLE t ADD w int; UPDATE t SET w = v; ALTER TABLE t DROP v", ""},
		{"SELECT * FROM t WHERE 1 = 0", "ALTER TABLE t ADD w int; UPDATE t SET w = 1; ALTER TABLE t DROP v", ""},
		{"TABLE t LIMIT 0", "ALTER TABLE t ADD w int; UPDATE t SET w = 1; ALTER TABLE t DROP v", ""},
		{"EXPLAIN TABLE t; INSERT INTO log VALUES (1)", "ALTER TABLE t DROP v", ""},
		{"INSERT INTO t VALUES (3, 3)", "ALTER TABLE t DROP v", ""},
		{archive, "ALTER TABLE t ADD w int; UPDATE t SET w = v; DROP INDEX by_v", ""},
	} {
		copyAndDiscard("BEGIN; "+c.before, insert, c.rest, c.want)
	}
	for _, rest := range []string{
		"DROP TABLE child; DROP TABLE t", "LOCK t; " + recopy + "; TRUNCATE t CASCADE", "ALTER TABLE t DROP v",
		"ALTER TABLE t ADD w float DEFAULT random(); ALTER TABLE t DROP v",
	} {
		for _, begin := range []string{"BEGIN; ", repeatable, serializable} {
			copyAndDiscard(begin+archive, "TABLE t", rest, "")
		}
		copyAndDiscard("BEGIN; "+archive, "UPDATE t SET v = 2", rest, retry)
		copyAndDiscard("BEGIN; "+archive, "DELETE FROM t", rest, retry)
		copyAndDiscard(repeatable+archive, insert, rest, retry)
		copyAndDiscard(serializable+archive, insert, rest, retry)
	}
	copyAndDiscard("BEGIN; UPDATE t SET v = 2", "TABLE t", "ALTER TABLE t DROP v, ALTER id TYPE bigint USING id + 0", "")
	copyAndDiscard(serializable+archive, insert, "LOCK t; DROP TABLE t CASCADE", retry)
	for _, step := range []string{"CREATE INDEX ON t (v, id)", "ALTER TABLE t ADD w int", "LOCK t", "TRUNCATE t"} {
		run("BEGIN; TABLE t", func(f *fixture, other *testcluster.Conn) { // a TRUNCATE that waits for the block is not in its way
			truncated := f.startWaiting(other, "BEGIN; TRUNCATE t; COMMIT")
			f.admin.Do(step + "; COMMIT")
			f.must(<-truncated)
			f.wantRows("SELECT count(*) FROM t", "0")
		})
	}
}
