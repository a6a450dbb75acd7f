package routines

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestARoutineHasItsClientsStatementTime(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE t (at timestamptz); CREATE TABLE audit (LIKE t);
		CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (statement_timestamp()); RETURN NULL; END';
		CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()`)
	conn.Do("BEGIN")
	for range 2 {
		conn.Do("INSERT INTO t SELECT statement_timestamp() FROM generate_series(1, 3)")
	}
	gives(t, conn, "SELECT count(*) FROM audit WHERE at IN (TABLE t) GROUP BY at", "3 3")
}

func TestAColumnsDefaultNeverHasAnOutdatedArgument(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	define := func(rate string) string {
		return "CREATE OR REPLACE FUNCTION vat(rate int DEFAULT " + rate + ") RETURNS int LANGUAGE sql AS 'SELECT rate';"
	}
	conn.Do(define("19") + "CREATE TABLE t (vat int DEFAULT vat())")
	conn.Do(define("19"))
	conn.Fails(pgerr.DependentObjectsStillExist, define("21"))
	conn.Do("ALTER TABLE t ALTER vat DROP DEFAULT;" + define("21") + "ALTER TABLE t ALTER vat SET DEFAULT vat()")
	gives(t, conn, "INSERT INTO t DEFAULT VALUES RETURNING vat", "21")
}
