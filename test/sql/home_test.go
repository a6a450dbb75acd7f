package sql

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestASessionEndsIfItsDatabasesNameHasPassedOn(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	admin := c.Node(1).Connect()
	admin.Do("CREATE DATABASE live")
	admin.Do("CREATE DATABASE next")
	admin.Do("SET LOCAL ledgerline.database = next; CREATE TABLE t AS SELECT 1 AS n")
	conn := c.Node(3).ConnectAs("ledgerline", "live")
	conn.Do("CREATE TABLE t (n int)")

	c.Node(3).Pause()
	testcluster.Eventually(t, "the swap", func() error {
		return admin.Try("ALTER DATABASE live RENAME TO former; ALTER DATABASE next RENAME TO live")
	})
	c.Node(3).Resume()
	c.Node(3).AwaitServing()
	witness := c.Node(3).Connect()
	testcluster.Eventually(t, "the node to catch up", func() error { return witness.Try("TABLE former.public.t") })
	conn.Fails(pgerr.AdminShutdown, "DELETE FROM t")
	if left := admin.Int("SELECT count(*) FROM live.public.t"); left != 1 {
		t.Errorf("the other database has %d rows", left)
	}
}

// A pooler sends DISCARD ALL between two clients, and ignores an error.
func TestDiscardAllResetsASessionOrEndsIt(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn := n.Connect()
	const leave = "SET app.tenant = 'acme'; CREATE TEMP TABLE report (secret text)"
	for _, discard := range []string{"BEGIN; DISCARD TEMP; COMMIT; RESET ALL", "DISCARD ALL"} {
		conn.Do(leave)
		conn.Do("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY")
		conn.Do(discard)
		if got := conn.Text("SELECT to_regclass('report') IS NULL, current_setting('app.tenant') = '' -- " + discard); got != "t|t" {
			t.Errorf("after %s in a read-only session: %s", discard, got)
		}
	}

	conn.Do(leave)
	conn.Fails(pgerr.DivisionByZero, "DISCARD ALL; SELECT 1 / 0")
	if got := conn.Text("SELECT to_regclass('report') IS NULL, current_setting('app.tenant') = ''"); got != "t|t" {
		t.Errorf("after an error that follows DISCARD ALL: %s", got)
	}
	conn.Fails(pgerr.DivisionByZero, "SELECT; DISCARD ALL; SELECT 1 / 0")

	conn.Do(leave)
	n.Point("sql.committing-ddl").Hold()
	discarded := conn.Go("DISCARD ALL")
	n.Point("sql.committing-ddl").AwaitHeld()
	n.Connect().Do("SELECT pg_cancel_backend($1)", conn.PgConn().PID())
	n.Point("sql.committing-ddl").Release()
	if err := <-discarded; err == nil || conn.Try("SELECT 1") == nil {
		t.Errorf("a cancelled DISCARD ALL gave %v, and its session goes on", err)
	}
}

func TestASessionEndsIfItsTemporaryTablesWereTaken(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1})
	admin, conn := c.Node(1).Connect(), c.Node(4).Connect()
	admin.Do("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
	const shadow = "CREATE TEMP TABLE orders (id int PRIMARY KEY)"
	for _, own := range []string{"BEGIN; " + shadow + "; ROLLBACK", shadow, "DISCARD TEMP", shadow, "BEGIN; DISCARD TEMP; COMMIT", shadow} {
		conn.Do(own)
	}

	testcluster.Eventually(t, "the drain", func() error { return admin.Try("SELECT ledgerline.drain_node($1)", c.Node(4).ID) })
	testcluster.Eventually(t, "the removal", func() error { return admin.Try("SELECT ledgerline.remove_node($1)", c.Node(4).ID) })
	witness := c.Node(4).Connect()
	testcluster.Eventually(t, "the temporary table to go", func() error { return witness.Try("SELECT 1 / (count(*) = 1)::int FROM ledgerline.indexes") })
	conn.Fails(pgerr.AdminShutdown, "DELETE FROM orders")
	if left := admin.Int("SELECT count(*) FROM orders"); left != 1 {
		t.Errorf("the permanent table has %d rows", left)
	}
}
