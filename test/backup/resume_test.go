package backup

import (
	"fmt"
	"os"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

// The first run is as if killed between a batch and its marker. A view over the marker stops the second at its very end.
func TestARestoreGoesOnAfterASecondInterruption(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE buyers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, buyer int UNIQUE); INSERT INTO orders VALUES (1, 1), (2, 2), (3, 3)")
	conn.Do("ALTER TABLE orders ADD CONSTRAINT fk FOREIGN KEY (buyer) REFERENCES buyers NOT VALID")
	marker := fmt.Sprint("ledgerline_restore_", must(backup.Backup(t.Context(), options(c, dir))).Snapshot)
	conn.Do("ALTER TABLE orders DROP CONSTRAINT fk")
	conn.Do("CREATE TABLE " + marker + " (part int, batch int, PRIMARY KEY (part, batch)); CREATE VIEW obstacle AS TABLE " + marker)

	refused(t, "other objects depend on it")(backup.Restore(t.Context(), options(c, dir)))
	conn.Do("DROP VIEW obstacle")
	if _, err := backup.Restore(t.Context(), options(c, dir)); err != nil {
		t.Fatal(err)
	}
	expect(t, conn, "SELECT count(*), (SELECT count(*) FROM pg_tables), (SELECT count(*) FROM pg_constraint) FROM orders", "3|2|4")
}

func TestARestoreChangesItsOwnUserLast(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Secure: true})
	conn, asOps := c.Node(1).Connect(), options(c, t.TempDir())
	dsn := func(user, password string) string {
		return supervisor.SecureDSN(c.Node(1).Address(), c.Certs(), user, password)
	}
	conn.Do("CREATE USER ops PASSWORD 'old'; CREATE USER shop PASSWORD 'shop'")
	marker := fmt.Sprint("ledgerline_restore_", must(backup.Backup(t.Context(), asOps)).Snapshot)
	conn.Do("DROP USER shop; ALTER USER ops SUPERUSER PASSWORD 'new'")
	conn.Do("CREATE TABLE " + marker + " (part int, batch int, PRIMARY KEY (part, batch)); CREATE VIEW obstacle AS TABLE " + marker)
	asOps.DSNs = []string{dsn("ops", "new")}

	refused(t, "other objects depend on it")(backup.Restore(t.Context(), asOps))
	conn.Do("DROP VIEW obstacle")
	if _, err := backup.Restore(t.Context(), asOps); err != nil {
		t.Fatal(err)
	}
	expect(t, testcluster.Connect(t, dsn("ops", "old")), "SELECT rolsuper FROM pg_roles WHERE rolname = user", "f")
	expect(t, testcluster.Connect(t, dsn("shop", "shop")), "SELECT count(*) FROM pg_tables", "0")
}

func TestEveryDefinitionCanBeRestoredTwice(t *testing.T) {
	t.Parallel()
	source, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	from := source.Node(1).Connect()
	from.Do(string(must(os.ReadFile("../routines/testdata/overloads.sql"))))
	from.Do("CREATE DATABASE other")
	source.Node(1).ConnectAs("ledgerline", "other").Do(string(must(os.ReadFile("../routines/testdata/definitions.sql"))))
	marker := fmt.Sprint("ledgerline_restore_", must(backup.Backup(t.Context(), options(source, dir))).Snapshot)
	source.Node(1).Kill()

	target := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	to := target.Node(1).Connect()
	to.Do("CREATE TABLE " + marker + " (part int, batch int, PRIMARY KEY (part, batch)); CREATE VIEW obstacle AS TABLE " + marker)
	refused(t, "other objects depend on it")(backup.Restore(t.Context(), options(target, dir)))
	to.Do("DROP VIEW obstacle")
	restoreWhole(t, options(target, dir))
	to.Do("CALL check_callers()")
}
