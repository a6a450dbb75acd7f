package backup

import (
	"context"
	"testing"

	"ledgerline/internal/tools/backup"
)

const closedObjects = `CREATE USER reports; CREATE USER cdc REPLICATION; REVOKE USAGE ON SCHEMA public FROM PUBLIC;
	CREATE TABLE cards (id serial PRIMARY KEY); CREATE VIEW numbers AS TABLE cards; CREATE SEQUENCE tickets; INSERT INTO cards DEFAULT VALUES`

func TestARestoreGivesOnlyTheBackupsPrivileges(t *testing.T) {
	t.Parallel()
	node, conn, chain := startChain(t, closedObjects)
	conn.Do(`DROP TABLE cards CASCADE; DROP SEQUENCE tickets; ALTER USER cdc SUPERUSER; CREATE USER local; GRANT USAGE ON SCHEMA public TO reports, local;
		ALTER DEFAULT PRIVILEGES FOR ROLE ledgerline, cdc GRANT SELECT ON TABLES TO reports;
		ALTER DEFAULT PRIVILEGES FOR ROLE ledgerline, cdc GRANT USAGE ON SEQUENCES TO reports`)
	one := chain
	chain.DSNs = []string{node.DSNFor("cdc", "ledgerline")}
	restoreWhole(t, chain)
	one.Table, one.As = "cards", "cards_then"
	restoreWhole(t, one)
	conn.Do("SELECT ledgerline.copy_as_of('cards', now(), 'cards_undone')")
	expect(t, conn, "SELECT count(*), count(relacl) FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind <> 'i'", "7|0")
	expect(t, conn, "SELECT has_schema_privilege('reports', 'public', 'USAGE'), has_schema_privilege('local', 'public', 'USAGE')", "f|t")
	expect(t, conn, "SELECT rolreplication, rolsuper FROM pg_roles WHERE rolname = 'cdc'", "t|f")
	conn.Do("CREATE TABLE later ()")
	expect(t, conn, "SELECT has_table_privilege('reports', 'later', 'SELECT')", "t")
}

func TestARestoreFailsIfTheClusterDoesNotReadBackLikeTheBackup(t *testing.T) {
	t.Parallel()
	node, conn, chain := startChain(t, "CREATE USER reports; CREATE TABLE cards (n int); CREATE TABLE other (); CREATE INDEX ON cards (n); INSERT INTO cards VALUES (1)")
	conn.Do("DROP TABLE cards, other")
	readable := node.Point("change.up.readable")
	readable.Hold()
	err := interrupted(t, func(ctx context.Context) error {
		_, err := backup.Restore(ctx, chain)
		return err
	}, func() bool { return readable.Held() > 0 }, func(func()) {
		conn.Do("DROP TABLE other")
		conn.Do("GRANT SELECT ON cards TO reports")
		readable.Release()
	})
	refused(t, `lacks the table "other"`)(backup.Summary{}, err)
	refused(t, "REVOKE SELECT ON public.cards FROM reports")(backup.Summary{}, err)
}
