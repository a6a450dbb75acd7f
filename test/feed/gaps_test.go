package feed

import (
	"errors"
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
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

func TestKnownBugAListedTableCanBecomeUnlogged(t *testing.T) {
	t.Parallel()
	_, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY)")
	conn.Do("CREATE PUBLICATION p FOR TABLE t")
	var bug error
	if conn.Try("ALTER TABLE t SET UNLOGGED") == nil {
		bug = errors.New("the table's changes stop without a word")
	}
	knownbug.Expect(t, bug)
}

func TestKnownBugAUniqueValueIsTakenBeforeItIsGivenUp(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE); INSERT INTO t VALUES (1, 1), (2, 2)")
	c := subscribe(t, conn, "p", "FOR TABLE t WITH (publish = 'insert, update')")
	c.start(n)
	conn.Do("UPDATE t SET u = 3 WHERE id = 2; UPDATE t SET u = 2 WHERE id = 1")
	var bug error
	c.catchUp(conn, func(changes []change) {
		if changes[0].after == "1|2" {
			bug = fmt.Errorf("a subscriber cannot apply %v", changes)
		}
	})
	knownbug.Expect(t, bug)
}
