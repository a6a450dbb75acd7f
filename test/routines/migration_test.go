package routines

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestACallNeverMixesTheTwoSidesOfAMigration(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	migrator, holder, caller := node.Connect(), node.Connect(), node.Connect()
	migrator.Do("CREATE TABLE gate (); CREATE FUNCTION pause() RETURNS int LANGUAGE sql AS 'SELECT count(*) FROM gate'")
	books := func(value string) string {
		return "CREATE OR REPLACE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ledger VALUES (" + value + "); RETURN new; END';"
	}
	trigger := "CREATE TABLE ledger (cents bigint);" + books("new.balance * 100") + "CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION book()"
	keeps := func(statement string) string {
		return "CREATE OR REPLACE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pause(); BEGIN " + statement +
			"; EXCEPTION WHEN OTHERS THEN NULL; END; RETURN new; END';"
	}
	archives := func(statement string) string {
		return "CREATE TABLE old (LIKE t);" + keeps(statement) + "CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION keep()"
	}
	const (
		insert  = "INSERT INTO t VALUES (2, pause(), 7)"
		deposit = `CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS
			'DECLARE r t%ROWTYPE; BEGIN PERFORM pause(); SELECT * INTO r FROM t; UPDATE t SET balance = r.balance + 1; END'`
		copies = `CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS
			'DECLARE r record; BEGIN SELECT * INTO r FROM t; r.id := 2 + pause(); INSERT INTO t SELECT r.*; END'`
		guarded = `CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS
			'BEGIN PERFORM FROM t; PERFORM pause(); UPDATE t SET balance = balance + 1; EXCEPTION WHEN OTHERS THEN NULL; END'`
		rereads = `CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS
			'DECLARE was int := (SELECT balance FROM t); BEGIN PERFORM pause(); ASSERT was = (SELECT balance FROM t); RETURN was; END'`
		returns = "CREATE TABLE seen (n int); CREATE FUNCTION f() RETURNS SETOF t LANGUAGE sql AS 'SELECT pause(); SELECT * FROM t'"
	)
	for i, c := range []struct{ define, call, migration, check, want string }{
		{deposit, "SELECT f()", "ALTER TABLE t DROP legacy", "SELECT balance FROM t", "101"},
		{copies, "SELECT f()", "ALTER TABLE t DROP legacy, ADD spare int", "SELECT balance FROM t", "100 100"},
		{returns, "INSERT INTO seen SELECT balance FROM f()", "ALTER TABLE t DROP legacy, ADD spare int", "TABLE seen", "100"},
		{trigger, insert, "ALTER TABLE t ADD fee int DEFAULT 1;" + books("new.balance * 100 + new.fee"), "TABLE ledger", "701"},
		{trigger, insert, "ALTER TABLE t RENAME id TO x | ALTER TABLE t RENAME balance TO id |" + books("new.id * 100"), "TABLE ledger", "700"},
		{guarded, "SELECT f()", "ALTER TABLE t DROP legacy", "SELECT balance FROM t", "101"},
		{rereads, "SELECT f()", "ALTER TABLE t ALTER balance TYPE bigint USING balance * 100", "SELECT f()", "10000"},
		{rereads, "SELECT f()", "ALTER TABLE t RENAME balance TO x; ALTER TABLE t RENAME credit TO balance", "SELECT f()", "5000"},
		{rereads + "; CREATE TABLE u AS SELECT 1 AS balance", "SELECT f()", "ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t", "SELECT f()", "1"},
		{archives("INSERT INTO old SELECT new.*"), "INSERT INTO t VALUES (2, 0, 7)", "ALTER TABLE t DROP credit | ALTER TABLE old DROP credit", "SELECT balance FROM old", "7"},
		{archives("INSERT INTO old SELECT new.*"), "INSERT INTO t VALUES (2, 0, 7)", "ALTER TABLE old RENAME TO history;" + keeps("INSERT INTO history SELECT new.*"), "SELECT balance FROM history", "7"},
		// A block is not run again, so these show that a harmless change fails nothing.
		{trigger, "BEGIN;" + insert + "; COMMIT", "ALTER TABLE t ADD fee int; ALTER TABLE ledger ADD note text", "SELECT cents FROM ledger", "700"},
		{trigger, "BEGIN;" + insert + "; COMMIT", books("100 * new.balance"), "TABLE ledger", "700"},
	} {
		path := fmt.Sprintf("SET search_path = s%d, public", i)
		migrator.Do(fmt.Sprintf("CREATE SCHEMA s%d; %s", i, path))
		migrator.Do("CREATE TABLE t (id int PRIMARY KEY, legacy int, balance int, credit int); INSERT INTO t VALUES (1, 0, 100, 5000);" + c.define)
		caller.Do(path)
		holder.Do("BEGIN; LOCK gate")
		waits := node.Point("tablelock.wait")
		before := waits.Hits()
		done := caller.Go(c.call)
		waits.AwaitHits(before + 1)
		for transaction := range strings.SplitSeq(c.migration, "|") { // a block would wait to drop or rename what the call writes
			migrator.Do(transaction)
		}
		holder.Do("ROLLBACK")
		if err := <-done; err != nil {
			t.Errorf("%s beside %s: %v", c.call, c.migration, err)
			caller.Do("ROLLBACK")
		}
		gives(t, caller, c.check, c.want)
	}
}

func TestATriggerRunsInItsOwnDatabase(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	main := node.Connect()
	main.Do("CREATE DATABASE shop")
	main.Do("CREATE TABLE audit (a int)")
	shop := node.ConnectAs("ledgerline", "shop")
	shop.Do(`CREATE TABLE audit (a int); CREATE TABLE t (a int);
		CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (new.a); RETURN new; END';
		CREATE FUNCTION is_even(a int) RETURNS bool LANGUAGE sql AS 'SELECT a % 2 = 0';
		CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW WHEN (is_even(new.a)) EXECUTE FUNCTION f()`)
	main.Do("INSERT INTO shop.public.t VALUES (2)")
	gives(t, shop, "TABLE audit", "2")
	gives(t, main, "TABLE audit", "")
}

func TestNoRenameChangesWhatAStoredExpressionMeans(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	conn.Do(`CREATE TYPE plan AS ENUM ('basic', 'pro'); CREATE TYPE other AS ENUM ('basic'); CREATE TABLE t (id serial, p plan); CREATE SEQUENCE s;
		CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
		CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW WHEN (new.p = 'basic') EXECUTE FUNCTION f();
		CREATE FUNCTION next_id(n bigint DEFAULT nextval('t_id_seq')) RETURNS bigint LANGUAGE sql RETURN nextval('s')`)
	conn.Fails(pgerr.FeatureNotSupported, "ALTER TYPE plan RENAME VALUE 'basic' TO 'free'")
	conn.Fails(pgerr.FeatureNotSupported, "ALTER SEQUENCE s RENAME TO z")
	conn.Fails(pgerr.FeatureNotSupported, "ALTER SEQUENCE t_id_seq RENAME TO z")
	conn.Fails(pgerr.DependentObjectsStillExist, "DROP SEQUENCE s")
	conn.Do("ALTER TYPE plan RENAME VALUE 'pro' TO 'best'; ALTER TYPE other RENAME VALUE 'basic' TO 'free'; ALTER TABLE t RENAME TO u")
}

func TestSelectIntoLocksOnlyItsRow(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	first, second := node.Connect(), node.Connect()
	first.Do(`CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 50);
		CREATE FUNCTION take() RETURNS int LANGUAGE plpgsql AS 'DECLARE x int; BEGIN SELECT id INTO x FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED; RETURN x; END'`)
	first.Do("BEGIN; SELECT take()")
	gives(t, second, "SELECT count(*) FROM (SELECT FROM jobs WHERE id > 1 FOR UPDATE SKIP LOCKED) free", "49")
}

func TestAHandlerCatchesAConcurrentUpdateAtRepeatableRead(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	block, rival := node.Connect(), node.Connect()
	rival.Do(`CREATE TABLE t (n int); INSERT INTO t VALUES (0); CREATE FUNCTION bump() RETURNS text LANGUAGE plpgsql AS
		$$BEGIN UPDATE t SET n = n + 1; RETURN 'done'; EXCEPTION WHEN serialization_failure THEN RETURN 'caught'; END$$`)
	block.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
	rival.Do("UPDATE t SET n = 5")
	gives(t, block, "SELECT bump()", "caught")
}
