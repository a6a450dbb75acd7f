package routines

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestActionsAndConversionsGiveARoutineNoOtherRights(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	admin := node.Connect()
	admin.Do("CREATE USER app")
	admin.Do(`CREATE SCHEMA app AUTHORIZATION app; CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1); GRANT ALL ON parent TO app;
		CREATE FUNCTION token(x text) RETURNS text LANGUAGE sql IMMUTABLE RETURN md5(x); REVOKE EXECUTE ON FUNCTION token FROM PUBLIC`)
	app := node.ConnectAs("app", "ledgerline")
	app.Do(`CREATE TABLE child (p int REFERENCES parent ON DELETE CASCADE); CREATE TABLE seen (fired text, who text);
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO app.seen VALUES (tg_name, current_user); RETURN old; END';
		CREATE TRIGGER a BEFORE DELETE ON child EXECUTE FUNCTION note();
		CREATE TRIGGER b BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION note();
		CREATE TRIGGER c AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION note();
		INSERT INTO child VALUES (1)`)
	admin.Do("DELETE FROM parent")
	gives(t, app, "TABLE seen ORDER BY 1", "a|app b|app c|ledgerline")
	app.Fails(pgerr.InsufficientPrivilege, "ALTER TABLE seen ALTER who TYPE text USING token(who)")

	admin.Do("INSERT INTO parent VALUES (2); INSERT INTO app.child VALUES (2)")
	admin.Do("DROP USER app")
	admin.Do("DELETE FROM parent")
	gives(t, admin, "TABLE app.child", "")
}
