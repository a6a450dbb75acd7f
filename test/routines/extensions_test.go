package routines

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAnExtensionThatNobodyMadeWinsNoCall(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("CREATE FUNCTION similarity(varchar, varchar) RETURNS int RETURN 7")
	gives(t, conn, "SELECT similarity('a', 'b')", "7")
	gives(t, conn, "SELECT count(*) FROM pg_extension", "0")
	if hint := conn.Fails(pgerr.UndefinedFunction, "SELECT uuid_generate_v4()").Hint; !strings.Contains(hint, `CREATE EXTENSION "uuid-ossp"`) {
		t.Errorf("the hint is %q", hint)
	}
	conn.Fails(pgerr.UndefinedFunction, "PREPARE p AS SELECT $1::uuid; EXECUTE p(uuid_nil())")
	conn.Do("SELECT pg_stat_statements_reset(); SELECT FROM pg_stat_statements")

	// No cast can hold a stored call to a polymorphic routine, so the extension must not come beside that.
	conn.Do("CREATE FUNCTION digest(anyelement, text) RETURNS int LANGUAGE sql AS 'SELECT 7'; CREATE VIEW v AS SELECT digest('a'::text, 'md5')")
	conn.Fails(pgerr.FeatureNotSupported, "CREATE EXTENSION pgcrypto")
}

func TestADumpHasTheExtensionThatARoutineNeeds(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	const wrapper = "CREATE FUNCTION similarity(a int, b int) RETURNS real RETURN similarity(a::text, b::text)"
	conn.Fails(pgerr.UndefinedFunction, wrapper)
	conn.Do("CREATE FUNCTION f(a text) RETURNS bool LANGUAGE sql AS $$SELECT a % 'cat'$$")
	conn.Fails(pgerr.UndefinedFunction, "SELECT f('cat')")
	conn.Do("CREATE EXTENSION pg_trgm; " + wrapper)
	gives(t, conn, "SELECT f('cat'), similarity(1, 1), extname FROM pg_extension", "t|1|pg_trgm")
}

func TestAnExtensionAndItsTwinCannotBothCommit(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	first, second := node.Connect(), node.Connect()
	const extension, twin = "CREATE EXTENSION pg_trgm", "CREATE FUNCTION show_limit() RETURNS int RETURN 7"
	for _, order := range [][2]string{{extension, twin}, {twin, extension}} {
		first.Do("BEGIN; " + order[0])
		second.Do(order[1])
		first.Fails(pgerr.SerializationFailure, "COMMIT")
		first.Fails(pgerr.DuplicateFunction, order[0])
		first.Do("DROP EXTENSION IF EXISTS pg_trgm; DROP FUNCTION IF EXISTS show_limit")
	}
}

func TestAnExtensionTakesAPrivilegeAndHasAnOwner(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	admin := node.Connect()
	admin.Do("CREATE USER app")
	admin.Do("CREATE EXTENSION pgcrypto")
	app := node.ConnectAs("app", "ledgerline")
	app.Do("CREATE EXTENSION IF NOT EXISTS pgcrypto")
	app.Fails(pgerr.InsufficientPrivilege, "CREATE EXTENSION pg_trgm")
	admin.Do("GRANT CREATE ON DATABASE ledgerline TO app")
	app.Fails(pgerr.InsufficientPrivilege, "DROP EXTENSION pgcrypto")
	app.Do("CREATE EXTENSION pg_trgm")
	app.Do("DROP EXTENSION pg_trgm")
}

// extensionSteps are statements in groups, of which the last has the queries.
var extensionSteps = [][]string{
	{"CREATE EXTENSION pg_trgm", "CREATE EXTENSION IF NOT EXISTS pg_trgm", "CREATE EXTENSION btree_gin", "CREATE EXTENSION pgcrypto"},
	{"DROP EXTENSION pg_trgm", "DROP EXTENSION IF EXISTS pg_trgm, pgcrypto", "DROP EXTENSION btree_gin", "COMMENT ON EXTENSION pg_trgm IS 'a'"},
	{
		"CREATE FUNCTION similarity(text, text) RETURNS real IMMUTABLE RETURN 7",
		"CREATE FUNCTION similarity(int, int) RETURNS real IMMUTABLE RETURN 8",
		"CREATE FUNCTION app.similarity(text, text) RETURNS real IMMUTABLE RETURN 9",
		"CREATE FUNCTION armor(bytea) RETURNS int RETURN 1",
		"ALTER FUNCTION app.similarity(text, text) SET SCHEMA public",
		"ALTER FUNCTION app.similarity(text, text) RENAME TO word_similarity",
		"CREATE FUNCTION other(text, text) RETURNS real RETURN 6; ALTER FUNCTION other RENAME TO word_similarity",
	},
	{
		"CREATE VIEW v AS SELECT similarity(s, s) FROM t",
		"CREATE VIEW v AS SELECT s % 'a', n % 2 FROM t",
		"CREATE FUNCTION f(near bool DEFAULT 'a'::text <% 'a') RETURNS bool RETURN near",
		"CREATE FUNCTION f() RETURNS real RETURN similarity('a'::text, 'a')",
		"CREATE FUNCTION f() RETURNS real LANGUAGE plpgsql AS $$BEGIN RETURN similarity('a'::text, 'a'); END$$",
		"ALTER TABLE t ADD CONSTRAINT c CHECK (s <-> 'b' > 0 AND similarity(s, s) > 0)",
		"ALTER TABLE t ALTER s SET DEFAULT digest('a', 'md5')::text",
		"CREATE INDEX i ON t USING gin (s gin_trgm_ops)",
		"CREATE INDEX i ON t USING gin (n)",
		"CREATE TRIGGER w BEFORE UPDATE ON t FOR EACH ROW WHEN (old.s % new.s) EXECUTE FUNCTION suppress_redundant_updates_trigger()",
	},
	{
		"DROP VIEW IF EXISTS v; DROP FUNCTION IF EXISTS f; DROP TABLE t; " + extensionTable,
		"DROP SCHEMA public CASCADE; CREATE SCHEMA public; " + extensionTable,
	},
	{
		"SELECT similarity('a'::text, 'a')", "SELECT word_similarity('a', 'a')", "SELECT 'a'::text % 'a'", "SELECT 'a'::text <-> 'b'",
		"SELECT public.similarity(s, s) FROM t", "SELECT f()", "TABLE v", "SELECT show_limit()", "SELECT length(gen_random_bytes(2))",
		"SET LOCAL search_path = app, public; SELECT similarity('a'::text, 'a')",
		"SET LOCAL search_path = public, app; SELECT similarity('a'::text, 'a')",
		"SELECT count(*) FROM pg_proc WHERE proname = 'show_trgm'", "SELECT count(*) FROM pg_opclass WHERE opcname = 'gin_trgm_ops'",
	},
}

const extensionTable = "CREATE TABLE t (s text, n int); INSERT INTO t VALUES ('a', 1)"

func TestExtensionsComeAndGoAsInPostgres(t *testing.T) {
	t.Parallel()
	dsns := []string{testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).DSN, testcluster.Postgres(t)}
	ours, theirs := testcluster.Connect(t, dsns[0]), testcluster.Connect(t, dsns[1])
	answer := func(conn *testcluster.Conn, statement string) string {
		const listed = "; SELECT extname FROM pg_extension WHERE extname <> 'plpgsql' ORDER BY 1"
		results, err := conn.PgConn().Exec(t.Context(), statement+listed).ReadAll()
		if failure, isSQL := err.(*pgconn.PgError); isSQL {
			return failure.Code
		} else if err != nil {
			t.Fatal(err)
		}
		return fmt.Sprintf("%s %s", results[len(results)-2].Rows, results[len(results)-1].Rows)
	}
	history, random := []string{"CREATE SCHEMA app; " + extensionTable}, rand.New(rand.NewPCG(1, 2))
	for range 400 {
		statement := history[len(history)-1]
		if got, want := answer(ours, statement), answer(theirs, statement); got != want {
			t.Fatalf("the last of these gives %s, and in PostgreSQL %s:\n%s", got, want, strings.Join(history, "\n"))
		}
		group := extensionSteps[min(random.IntN(len(extensionSteps)+2), len(extensionSteps)-1)] // queries come thrice as often
		history = append(history, group[random.IntN(len(group))])
	}
}
