package routines

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAHandlerCatchesNoFault(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	admin := node.Connect()
	admin.Do("CREATE USER app")
	admin.Do(`CREATE FUNCTION total() RETURNS int SECURITY DEFINER RETURN 7;
		CREATE FUNCTION guarded() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN total(); EXCEPTION WHEN OTHERS THEN RETURN 0; END';
		CREATE FUNCTION raises() RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE SQLSTATE '57P03'; EXCEPTION WHEN OTHERS THEN RETURN 0; END$$`)
	app := node.ConnectAs("app", "ledgerline")
	gives(t, app, "SELECT guarded(), raises()", "7|0")
	admin.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
	app.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '" + admin.Rows("SELECT pg_export_snapshot()")[0] + "'")
	app.Fails(pgerr.SnapshotTooOld, "SELECT guarded()")
}
