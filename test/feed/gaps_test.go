package feed

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func startOne(t *testing.T) (*testcluster.Node, *testcluster.Conn) {
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--retention", "1h"}}).Node(1)
	return n, n.Connect()
}

func TestALateConsumerGetsATableThatWasLoggedForAWhile(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE UNLOGGED TABLE t (id int PRIMARY KEY)")
	late := subscribe(t, conn, "late", "FOR ALL TABLES")
	for _, statement := range []string{"ALTER TABLE t SET LOGGED", "INSERT INTO t VALUES (3)", "ALTER TABLE t SET UNLOGGED"} {
		conn.Do(statement)
	}
	late.start(n)
	late.expect(conn, "truncate t, insert t 3")
}

func TestTheDefaultsThatARewriteGivesArrive(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE keyless (v int); INSERT INTO t VALUES (7); INSERT INTO keyless VALUES (8)")
	c := subscribe(t, conn, "p", "FOR ALL TABLES WITH (publish = 'insert, update, delete')")
	c.start(n)
	conn.Do("BEGIN; SAVEPOINT s; ALTER TABLE t ADD n serial; COMMIT")
	c.expect(conn, "delete t 7, insert t 7|1")
	conn.Do("ALTER TABLE keyless ADD id serial PRIMARY KEY")
	c.expect(conn, "delete keyless 8, insert keyless 8|1")
}

func TestAFailedBlockLeavesThePublications(t *testing.T) {
	t.Parallel()
	_, conn := startOne(t)
	conn.Do("CREATE PUBLICATION p")
	conn.Fails(pgerr.UndefinedTable, "DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE missing")
	conn.Fails(pgerr.DuplicateObject, "DROP PUBLICATION p; CREATE PUBLICATION q; CREATE PUBLICATION q")
	conn.Do("BEGIN; SAVEPOINT s; DROP PUBLICATION p; ROLLBACK TO s; ALTER PUBLICATION p SET (publish = 'insert'); COMMIT")
	conn.Do("DROP PUBLICATION IF EXISTS p, q; CREATE PUBLICATION p FOR ALL TABLES")
	if got := fmt.Sprint(conn.Rows("SELECT pubname FROM pg_publication WHERE puballtables OR pubname <> 'p'")); got != "[p]" {
		t.Errorf("the publications are %s", got)
	}
}

func TestAListedTableCannotBecomeUnlogged(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE raced (id int PRIMARY KEY)")
	other := n.Connect()
	other.Do("BEGIN; ALTER TABLE raced SET UNLOGGED")
	c := subscribe(t, conn, "p", "FOR TABLE t, raced")
	other.Do("COMMIT")
	conn.Fails(pgerr.NotInPrerequisiteState, "ALTER TABLE t SET UNLOGGED")
	conn.Fails(pgerr.NotInPrerequisiteState, "ALTER TABLE t RENAME TO u; ALTER TABLE u ALTER id TYPE text, SET UNLOGGED")
	c.start(n)
	conn.Do("INSERT INTO raced VALUES (1)")
	c.expect(conn, "insert raced 1")
	conn.Do("ALTER PUBLICATION p DROP TABLE t")
	conn.Do("ALTER TABLE t SET UNLOGGED")
}

func TestAUniqueValueIsGivenUpBeforeItIsTaken(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, v int UNIQUE); INSERT INTO t SELECT n, n, n FROM generate_series(1, 4) n")
	conn.Do("CREATE TABLE lax (id int PRIMARY KEY, u int UNIQUE DEFERRABLE); INSERT INTO lax VALUES (1, 1), (2, 2)")
	conn.Do("CREATE TABLE once (id int PRIMARY KEY, u int); CREATE UNIQUE INDEX by_u ON once (u); INSERT INTO once VALUES (1, 1), (2, 2)")

	c := subscribe(t, conn, "p", "FOR TABLE t, lax WITH (publish = 'insert, update')")
	c.start(n)
	conn.Do("UPDATE t SET u = 5 WHERE id = 3; UPDATE t SET u = 3 WHERE id = 4; UPDATE t SET u = 4, v = 5 WHERE id = 2; UPDATE t SET v = 2 WHERE id = 1")
	conn.Do("UPDATE t SET v = 6 WHERE id = 2; UPDATE t SET v = 5 WHERE id = 1; INSERT INTO t VALUES (0, 0, 2)")
	c.expect(conn, "update t 3|5|3, update t 4|3|4, update t 2|4|5, update t 1|1|2, update t 2|4|6, update t 1|1|5, insert t 0|0|2")
	conn.Do("UPDATE lax SET u = 3 - u")
	c.expect(conn, "update lax 1|2, update lax 2|1")

	whole := subscribe(t, conn, "whole", "FOR TABLE t WITH (publish = 'insert, update, delete')")
	conn.Do("UPDATE t SET v = 7 - v WHERE id > 2")
	c.expect(conn, "update t 3|5|4, update t 4|3|3")
	whole.start(n)
	whole.expect(conn, "delete t 3|NULL|NULL, delete t 4|NULL|NULL, insert t 3|5|4, insert t 4|3|3")
	conn.Do("UPDATE t SET u = CASE id WHEN 4 THEN 9 ELSE 3 END, v = 7 - v WHERE id > 2")
	c.expect(conn, "update t 4|9|4, update t 3|3|3") // a circle in v leaves the order of u

	late := subscribe(t, conn, "late", "FOR TABLE once")
	conn.Do("UPDATE once SET u = 3 WHERE id = 2; UPDATE once SET u = 2 WHERE id = 1")
	conn.Do("DROP INDEX by_u")
	late.start(n)
	late.expect(conn, "delete once 2|NULL, update once 1|2, insert once 2|3")

	behind := subscribe(t, conn, "behind", "FOR TABLE once WITH (publish = 'update')")
	conn.Do("UPDATE once SET u = 5 - u")
	conn.Do("CREATE UNIQUE INDEX ON once (u)")
	behind.start(n)
	behind.expect(conn, "update once 1|3, update once 2|2")
}

func TestOverlappingCommitsWithDDLDoNotStopTheFeed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--lease", "5m"}})
	n := cluster.Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY)")
	c := subscribe(t, conn, "p", "FOR TABLE t")
	conn.Do("INSERT INTO t VALUES (1)")
	goal := conn.Text("SELECT pg_current_wal_lsn()")
	stall := func(name string) (finish func()) {
		point := n.Point(name)
		point.HoldNext()
		done := n.Connect().Go("CREATE TEMP TABLE scratch AS SELECT 1")
		point.AwaitHeld()
		return func() {
			point.Release()
			must(0, <-done)
		}
	}
	finishFirst := stall("change.ready")
	c.start(n)
	n.Point("feed.awaits-ddl").AwaitHits(1)
	finishSecond := stall("change.committed")
	finishFirst()
	var got []change
	c.readUpTo(goal, func(changes []change) { got = append(got, changes...) })
	if fmt.Sprint(got) != "[{insert t  1}]" {
		t.Errorf("got %v", got)
	}
	finishSecond()
}

func TestWritesArriveWhoseTransactionThenTakesTheirTableAway(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	c := subscribe(t, conn, "p", "FOR ALL TABLES WITH (publish = 'insert, update, delete')")
	c.start(n)
	for last, more := range map[string]string{"TRUNCATE t": "", "TRUNCATE t; INSERT INTO t VALUES (4, 0)": ", insert t 4|0", "DROP TABLE t": ""} {
		conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int)")
		conn.Do("INSERT INTO t VALUES (1, 0)")
		c.expect(conn, "insert t 1|0")
		conn.Do("INSERT INTO t VALUES (2, 0)")
		c.expect(conn, "insert t 2|0")
		conn.Do("BEGIN; UPDATE t SET v = 1 WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (3, 0); " + last + "; COMMIT")
		c.expect(conn, "update t 1|1, delete t 2|NULL, insert t 3|0"+more)
		conn.Do("DROP TABLE IF EXISTS t")
	}
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)")
	conn.Do("BEGIN; UPDATE t SET v = 1 WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (3, 0); ALTER TABLE t SET UNLOGGED; COMMIT")
	c.expect(conn, "insert t 1|0, insert t 2|0, delete t 2|NULL, update t 1|1, insert t 3|0")
}

func TestWritesBetweenAnAlterAndATruncateArriveWithTheirColumns(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	c := subscribe(t, conn, "p", "FOR ALL TABLES WITH (publish = 'insert, update, delete')")
	c.start(n)
	for block, want := range map[string]string{
		"ALTER TABLE t ADD w int DEFAULT 7; UPDATE t SET v = 1; INSERT INTO t VALUES (2, 2, 2); TRUNCATE t":                         "update t 1|1|7, insert t 2|2|2",
		"INSERT INTO t VALUES (2, 2); ALTER TABLE t ADD w int; INSERT INTO t VALUES (3, 3, 3); DROP TABLE t":                        "insert t 2|2, insert t 3|3|3",
		"ALTER TABLE t DROP v; UPDATE t SET id = 2; TRUNCATE t; INSERT INTO t VALUES (3)":                                           "delete t 1, insert t 2, insert t 3",
		"UPDATE t SET v = 1; ALTER TABLE t DROP v; SAVEPOINT s; DELETE FROM t; COMMENT ON TABLE t IS ''; ROLLBACK TO s; TRUNCATE t": "update t 1|1",
		"CREATE TYPE e AS ENUM ('x'); ALTER TABLE t ADD w e; UPDATE t SET w = 'x'; DROP TABLE t; DROP TYPE e":                       "update t 1|0|x",
	} {
		conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int UNIQUE)")
		conn.Do("INSERT INTO t VALUES (1, 0)")
		c.expect(conn, "insert t 1|0")
		conn.Do("BEGIN; " + block + "; COMMIT")
		c.expect(conn, want)
		conn.Do("DROP TABLE IF EXISTS t")
	}
}

func TestAWriteArrivesWithAColumnThatItsBlockThenDrops(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	c := subscribe(t, conn, "p", "FOR ALL TABLES WITH (publish = 'insert, update, delete')")
	c.start(n)
	const first = "INSERT INTO t VALUES (2, 42); ALTER TABLE t DROP v; "
	for block, want := range map[string]string{
		first: "insert t 2|42",
		first + "INSERT INTO t VALUES (3); TRUNCATE t":                   "insert t 2|42, insert t 3",
		first + "INSERT INTO t VALUES (3)":                               "insert t 2|42, insert t 3",
		first + "ALTER TABLE t ADD w int; INSERT INTO t VALUES (3, 4)":   "insert t 2|42, insert t 3|4",
		"UPDATE t SET v = NULL; ALTER TABLE t DROP v":                    "update t 1|NULL",
		"ALTER TABLE t DROP v; INSERT INTO t VALUES (3)":                 "insert t 3",
		"SAVEPOINT s; " + first + "ROLLBACK TO s; UPDATE t SET v = NULL": "update t 1|NULL",
	} {
		conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int UNIQUE DEFAULT 7)")
		conn.Do("INSERT INTO t VALUES (1, 0)")
		c.expect(conn, "insert t 1|0")
		conn.Do("BEGIN; " + block + "; COMMIT")
		c.expect(conn, want)
		conn.Do("ALTER TABLE t DROP IF EXISTS v, DROP IF EXISTS w")
		conn.Do("INSERT INTO t VALUES (9)")
		c.expect(conn, "insert t 9")
		conn.Do("DROP TABLE t")
	}
}

func TestAnOldRowWithoutAKeyHasTheColumnThatItsBlockDrops(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	c := subscribe(t, conn, "p", "FOR ALL TABLES")
	c.start(n)
	const drop = "INSERT INTO t VALUES (2, 2, 2); ALTER TABLE t DROP v; "
	for _, test := range []struct{ columns, block, want string }{
		{"id int, v int", "UPDATE t SET n = v, v = NULL; ALTER TABLE t DROP v; INSERT INTO t VALUES (2, 2)", "[{update t 1|42|0 1|NULL|42} {insert t  2|2}]"},
		// A write after the drop must give a subscriber no NULL.
		{"id int, v int", drop + "UPDATE t SET id = 1, n = 5 WHERE id = 1", "[{insert t  2|2|2} {update t 1|0 1|5}]"},
		{"id int PRIMARY KEY, v int", drop + "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 5)", "[{insert t  2|2|2} {delete t 1|NULL } {insert t  1|5}]"},
	} {
		conn.Do("CREATE TABLE t (" + test.columns + ", n int)")
		conn.Do("INSERT INTO t VALUES (1, 42, 0)")
		c.expect(conn, "insert t 1|42|0")
		conn.Do("BEGIN; " + test.block + "; COMMIT")
		var got []change
		c.catchUp(conn, func(changes []change) { got = append(got, changes...) })
		if fmt.Sprint(got) != test.want {
			t.Errorf("%s: %s: got %v, want %s", test.columns, test.block, got, test.want)
		}
		conn.Do("DROP TABLE t")
	}
}
