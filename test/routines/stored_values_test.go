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

func TestAllPartsOfAStatementHaveOneTime(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("PREPARE same(timestamptz, timestamptz) AS SELECT $1 = statement_timestamp(), $2 = $1")
	gives(t, conn, "EXECUTE same(statement_timestamp(), now())", "t|t")
	conn.Do("BEGIN")
	conn.Do("CREATE TABLE t (at timestamptz)")
	gives(t, conn, "EXECUTE same(statement_timestamp(), now())", "t|f")
	conn.Do(`DO $$BEGIN
		INSERT INTO t VALUES (statement_timestamp());
		ALTER TABLE t ADD added timestamptz DEFAULT statement_timestamp();
		EXECUTE 'CREATE TABLE copied AS SELECT statement_timestamp() AS made';
	END$$`)
	gives(t, conn, "SELECT at = added, at = made, at > now(), at < statement_timestamp() FROM t, copied", "t|t|t|t")
}

func TestACheckOrAnIndexNeverHasAnOutdatedArgument(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	define := func(most string) string {
		return "CREATE OR REPLACE FUNCTION fits(x int, most int DEFAULT " + most + ") RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT x <= most';"
	}
	conn.Do(define("100") + "CREATE FUNCTION wraps(x int) RETURNS bool IMMUTABLE RETURN fits(x)")
	for _, user := range []string{"(x int CHECK (fits(x)))", "(x int CHECK (wraps(x)))", "(x int); CREATE INDEX ON t (fits(x))"} {
		conn.Do("CREATE TABLE t " + user)
		conn.Do(define("100::int"))
		conn.Fails(pgerr.DependentObjectsStillExist, define("10"))
		conn.Do("DROP TABLE t")
	}
	conn.Do(define("10") + "CREATE TABLE t (x int CHECK (wraps(x)))")
	conn.Fails(pgerr.CheckViolation, "INSERT INTO t VALUES (50)")
}

func TestATriggersConditionSeesWhatItsStatementDoes(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE log (fired text);
		CREATE FUNCTION counted() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM t';
		CREATE FUNCTION recounted() RETURNS bigint LANGUAGE sql AS 'SELECT counted()';
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (tg_name); RETURN new; END';
		INSERT INTO t VALUES (0);
		CREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW WHEN (counted() = 1) EXECUTE FUNCTION note();
		CREATE TRIGGER b AFTER INSERT ON t FOR EACH ROW WHEN (counted() = 1) EXECUTE FUNCTION note();
		CREATE TRIGGER c AFTER INSERT ON t WHEN (counted() = 1) EXECUTE FUNCTION note();
		CREATE TRIGGER d BEFORE INSERT ON t FOR EACH ROW WHEN (recounted() = 1) EXECUTE FUNCTION note()`)
	conn.Do("INSERT INTO t VALUES (1), (2)")
	gives(t, conn, "SELECT fired, count(*) FROM log GROUP BY 1 ORDER BY 1", "a|2 b|2 c|1 d|1")
}

func TestAColumnsDefaultNeverHasAnOutdatedArgument(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	define := func(rate string) string {
		return "CREATE OR REPLACE FUNCTION vat(rate int DEFAULT " + rate + ") RETURNS int LANGUAGE sql AS 'SELECT rate';"
	}
	conn.Do(define("19") + "CREATE TABLE t (vat int DEFAULT vat())")
	conn.Do(define("19"))
	conn.Do(define("'19'::int"))
	conn.Fails(pgerr.DependentObjectsStillExist, define("21"))
	conn.Do("ALTER TABLE t ALTER vat DROP DEFAULT;" + define("21") + "ALTER TABLE t ALTER vat SET DEFAULT vat()")
	gives(t, conn, "INSERT INTO t DEFAULT VALUES RETURNING vat", "21")
}

func TestTheStatementsOfOneQueryShareItsTime(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	const stamp = "SELECT pg_sleep(0.001); INSERT INTO stamps VALUES (statement_timestamp()), (now());"
	conn.Do("CREATE TABLE stamps (at timestamptz)")
	conn.Do(stamp + stamp + "BEGIN;" + stamp + "COMMIT AND CHAIN;" + stamp + "COMMIT;" + stamp)
	gives(t, conn, "SELECT count(DISTINCT at), max(at) < statement_timestamp() FROM stamps", "1|t")
}
