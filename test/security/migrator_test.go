package security

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// These cases share a node. It asks for no password, but holds each role to its privileges.
func TestUsersWhoAreNoSuperusers(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	n.Connect().Do(`CREATE USER shop; CREATE USER guest; CREATE SCHEMA AUTHORIZATION shop; CREATE SCHEMA vault; CREATE TYPE mood AS ENUM ('ok');
		CREATE TABLE secret (id serial PRIMARY KEY); INSERT INTO secret DEFAULT VALUES; CREATE INDEX by_id ON secret (id);
		CREATE VIEW shown AS TABLE secret; CREATE MATERIALIZED VIEW kept AS TABLE secret; CREATE SEQUENCE free; CREATE SEQUENCE vault.s`)
	t.Run("a migration", func(t *testing.T) { migrateAsOwner(t, n) })
	t.Run("what others own", func(*testing.T) { touchNothingElse(n) })
	t.Run("a view", func(*testing.T) { readWithTheOwnersRights(n) })
	t.Run("a team", func(t *testing.T) { workAsATeam(t, n) })
	t.Run("a database", func(t *testing.T) { ownADatabase(t, n) })
}

func wantText(t *testing.T, conn *testcluster.Conn, query, want string) {
	t.Helper()
	if got := strings.Join(conn.Rows(query), " "); got != want {
		t.Errorf("%s: got %s, want %s", query, got, want)
	}
}

func migrateAsOwner(t *testing.T, n *testcluster.Node) {
	shop, guest := n.ConnectAs("shop", "ledgerline"), n.ConnectAs("guest", "ledgerline")
	for _, statement := range []string{
		"CREATE TYPE state AS ENUM ('new'); CREATE TABLE orders (id serial PRIMARY KEY, state state, parent int REFERENCES orders); INSERT INTO orders DEFAULT VALUES",
		"CREATE INDEX by_state ON orders (state)", "REINDEX INDEX by_state", "DROP INDEX by_state", "ALTER TYPE state ADD VALUE 'paid'",
		"CREATE SEQUENCE numbers", "ALTER TABLE orders ADD n int DEFAULT nextval('numbers')", "SELECT setval('numbers', 10)", "ANALYZE orders",
		"COMMENT ON COLUMN orders.n IS 'n'", "TRUNCATE orders RESTART IDENTITY CASCADE", "INSERT INTO orders DEFAULT VALUES", "SELECT * INTO copy FROM orders",
		"GRANT SELECT ON ALL TABLES IN SCHEMA shop TO guest",
	} {
		shop.Do(statement)
	}
	wantText(t, shop, "SELECT schemaname, tablename, tableowner FROM pg_tables ORDER BY 2", "shop|copy|shop shop|orders|shop")
	const read = "SELECT id, n FROM orders"
	wantText(t, shop, read, "1|11")
	guest.Fails(pgerr.UndefinedTable, read)
	guest.Do("SET search_path = shop")
	guest.Fails(pgerr.UndefinedTable, read)
	guest.Fails(pgerr.InsufficientPrivilege, "TABLE shop.orders")
	shop.Do("GRANT USAGE ON SCHEMA shop TO guest")
	wantText(t, guest, read, "1|11")
	wantText(t, guest, "SELECT has_schema_privilege('shop', 'USAGE')::int, has_schema_privilege('shop', 'CREATE')::int", "1|0")

	admin := n.Connect() // whose search_path has the same text as shop's
	admin.Do("CREATE TABLE orders (id int, n int); INSERT INTO orders VALUES (7, 7)")
	wantText(t, admin, read, "7|7")
	wantText(t, shop, read, "1|11")
}

func touchNothingElse(n *testcluster.Node) {
	admin, shop := n.Connect(), n.ConnectAs("shop", "ledgerline")
	shop.Do("CREATE TABLE own (id int PRIMARY KEY); CREATE SEQUENCE mine")
	admin.Do("CREATE TABLE vault.child (id int REFERENCES shop.own)")
	admin.Do("BEGIN; LOCK secret, shown, vault.child") // a refusal must come before any wait for a lock
	defer admin.Do("ROLLBACK")
	for _, statement := range []string{
		"CREATE TABLE public.t ()", "CREATE TABLE pg_catalog.t ()", "CREATE SEQUENCE vault.t", "CREATE TYPE vault.t AS ENUM ()", "SELECT 1 INTO public.t",
		"CREATE SCHEMA more", "CREATE DATABASE more", "DROP SCHEMA vault CASCADE", "ALTER SCHEMA vault RENAME TO v", "ALTER SCHEMA vault OWNER TO shop",
		"ALTER DATABASE ledgerline OWNER TO shop", "COMMENT ON DATABASE ledgerline IS ''", "GRANT ALL ON SCHEMA vault TO shop", "GRANT ALL ON DATABASE ledgerline TO shop",
		"GRANT SELECT ON secret TO shop", "GRANT SELECT ON ALL TABLES IN SCHEMA public TO shop", "ALTER USER shop CREATEDB",
		"CREATE TABLE t AS TABLE secret", "SELECT * INTO t FROM secret", "CREATE TABLE t (LIKE secret)", "CREATE TABLE t (id int REFERENCES secret)",
		"CREATE VIEW v AS TABLE secret", "CREATE VIEW v AS TABLE pg_authid", "CREATE VIEW v AS SELECT ledgerline.cancel_job(1)", "CREATE OR REPLACE VIEW public.shown AS SELECT 1 AS id",
		"CREATE MATERIALIZED VIEW v AS TABLE secret WITH NO DATA", "REFRESH MATERIALIZED VIEW kept",
		"ALTER TABLE own ADD FOREIGN KEY (id) REFERENCES secret", "ALTER TABLE own ADD n int DEFAULT nextval('secret_id_seq')", "SELECT nextval('vault.s')",
		"ALTER TABLE own OWNER TO ledgerline", "ALTER TABLE own OWNER TO guest", "ALTER TABLE own SET SCHEMA public", "ALTER SEQUENCE mine OWNED BY secret.id",
		"ALTER TABLE secret SET SCHEMA shop", "ALTER TABLE secret RENAME id TO n", "ALTER TABLE secret ADD n int", "DROP TABLE secret", "DROP VIEW shown",
		"CREATE INDEX ON secret (id)", "DROP INDEX by_id", "REINDEX INDEX by_id", "ALTER INDEX by_id SET (visible = false)", "COMMENT ON COLUMN secret.id IS ''",
		"ALTER SEQUENCE free RESTART", "DROP SEQUENCE free", "SELECT setval('free', 5)", "ANALYZE secret", "VACUUM FULL",
		"ALTER TYPE mood ADD VALUE 'sad'", "ALTER TYPE mood RENAME TO m", "ALTER TYPE mood SET SCHEMA shop", "ALTER TYPE mood OWNER TO shop", "DROP TYPE mood",
		"TRUNCATE own CASCADE", "CREATE TEMP TABLE t ()", "GRANT guest TO shop", "ALTER ROLE guest SET lock_timeout = 1", "ALTER ROLE ALL SET lock_timeout = 1",
		"ALTER DATABASE ledgerline SET lock_timeout = 1", "ALTER DEFAULT PRIVILEGES FOR ROLE ledgerline GRANT SELECT ON TABLES TO shop",
	} {
		shop.Fails(pgerr.InsufficientPrivilege, statement)
	}
}

func readWithTheOwnersRights(n *testcluster.Node) {
	admin, shop, guest := n.Connect(), n.ConnectAs("shop", "ledgerline"), n.ConnectAs("guest", "ledgerline")
	admin.Do("GRANT SELECT ON secret TO shop")
	shop.Do("CREATE VIEW peek AS TABLE secret; GRANT SELECT ON peek TO guest; GRANT USAGE ON SCHEMA shop TO guest")
	guest.Do("TABLE shop.peek")
	shop.Fails(pgerr.InsufficientPrivilege, "SELECT; LOCK peek")
	admin.Do("REVOKE SELECT ON secret FROM shop")
	shop.Fails(pgerr.InsufficientPrivilege, "TABLE peek")
	guest.Fails(pgerr.InsufficientPrivilege, "TABLE shop.peek")
}

func ownADatabase(t *testing.T, n *testcluster.Node) {
	n.Connect().Do("ALTER USER shop CREATEDB")
	outside := n.ConnectAs("shop", "postgres")
	outside.Do("CREATE DATABASE test_shop")
	inside, guest := n.ConnectAs("shop", "test_shop"), n.ConnectAs("guest", "test_shop")
	inside.Do("CREATE TABLE secret (id int); INSERT INTO secret VALUES (5); GRANT SELECT ON secret TO PUBLIC")
	wantText(t, guest, "SELECT current_database(), id FROM secret", "test_shop|5")
	guest.Fails(pgerr.UndefinedTable, "TABLE ledgerline.public.secret")
	outside.Fails(pgerr.UndefinedTable, "TABLE test_shop.public.secret")
	inside.Do("REVOKE CONNECT ON DATABASE test_shop FROM PUBLIC")
	guest.Fails(pgerr.InsufficientPrivilege, "TABLE secret")
	if _, err := pgx.Connect(t.Context(), n.DSNFor("guest", "test_shop")); testcluster.Code(err) != pgerr.InsufficientPrivilege {
		t.Errorf("a connection without CONNECT: %v", err)
	}
	n.ConnectAs("guest", "ledgerline").Fails(pgerr.InsufficientPrivilege, "DROP DATABASE test_shop WITH (FORCE)")
	outside.Fails(pgerr.InsufficientPrivilege, "DROP DATABASE test_shop WITH (FORCE)") // it cannot end another user's session
}

func workAsATeam(t *testing.T, n *testcluster.Node) {
	admin := n.Connect()
	admin.Do("CREATE ROLE team; CREATE ROLE readers; CREATE ROLE staff IN ROLE readers; CREATE USER bob IN ROLE staff")
	admin.Do("CREATE USER ann IN ROLE team")
	admin.Do("CREATE DATABASE work OWNER team")
	admin.Fails(pgerr.InvalidGrantOperation, "GRANT bob TO readers")
	admin.Fails(pgerr.InvalidParameterValue, "ALTER ROLE bob SET lock_timeout = 'soon'")
	admin.Do("ALTER ROLE bob SET app.a = 'role'; ALTER ROLE bob SET app.b = 'role'; ALTER ROLE bob IN DATABASE work SET app.a = 'both'")
	ann := n.ConnectAs("ann", "work")
	ann.Do("ALTER DATABASE work SET search_path = app, public")
	ann.Do(`ALTER DATABASE work SET app.b = 'database'; CREATE SCHEMA app AUTHORIZATION team; GRANT USAGE ON SCHEMA app TO readers; CREATE TABLE app.early ();
		ALTER DEFAULT PRIVILEGES IN SCHEMA app GRANT SELECT ON TABLES TO readers; CREATE TABLE app.t AS SELECT 1 AS n; CREATE TABLE outside ();
		ALTER TABLE app.t OWNER TO team; CREATE TEMP TABLE scratch (id serial); INSERT INTO scratch DEFAULT VALUES`)
	ann.Do("DISCARD ALL")
	bob := n.ConnectAs("bob", "work")
	wantText(t, bob, "SELECT n, current_setting('app.a'), current_setting('app.b'), pg_has_role('readers', 'MEMBER')::int FROM t", "1|both|role|1")
	for _, statement := range []string{"TABLE early", "TABLE outside", "DELETE FROM t"} {
		bob.Fails(pgerr.InsufficientPrivilege, statement)
	}
	admin.Do("REVOKE readers FROM staff; REVOKE team FROM ann")
	bob.Fails(pgerr.InsufficientPrivilege, "TABLE app.t")
	ann.Fails(pgerr.InsufficientPrivilege, "DROP TABLE app.t")

	between := admin.Int("SELECT ledgerline.snapshot()")
	admin.Do("GRANT readers TO staff")
	const readAt = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%d'; TABLE t; COMMIT"
	bob.Do(fmt.Sprintf(readAt, admin.Int("SELECT ledgerline.snapshot()")))
	bob.Fails(pgerr.SnapshotTooOld, fmt.Sprintf(readAt, between))
	bob.Do("ROLLBACK")

	admin.Do("DROP ROLE staff; CREATE ROLE staff IN ROLE readers; ALTER DATABASE work RESET ALL")
	bob.Fails(pgerr.InsufficientPrivilege, "TABLE app.t")
	wantText(t, n.ConnectAs("bob", "work"), "SHOW search_path", `"$user", public`)
}
