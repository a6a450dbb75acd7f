package security

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const denied = pgerr.InsufficientPrivilege

func (f fixture) privileges(t *testing.T) {
	f.admin.Do(`
		CREATE TABLE own (id serial PRIMARY KEY, n int); CREATE TABLE readable (id int PRIMARY KEY);
		CREATE TABLE writable (id int PRIMARY KEY, hidden text, n int CHECK (n > 0), UNIQUE (hidden, n));
		CREATE TABLE secret (id int PRIMARY KEY, card text); CREATE INDEX by_card ON secret (card) WHERE card <> 'classified'`)
	f.admin.Do("INSERT INTO secret VALUES (1, 'classified'); INSERT INTO writable VALUES (1, 'classified', 1), (2, 'classified', 2)")
	f.admin.Do(`GRANT SELECT, INSERT, UPDATE, DELETE ON own TO app; GRANT SELECT ON readable TO PUBLIC; GRANT INSERT, UPDATE, DELETE ON writable TO app;
		GRANT USAGE ON SCHEMA public TO app`)
	f.admin.Do("SELECT * FROM secret") // so that the plan is cached
	app := testcluster.Connect(t, strings.Replace(f.dsn("app", appPassword), f.Node(2).Address(), f.Node(1).Address(), 1))
	for _, allowed := range []string{
		"INSERT INTO own (n) VALUES (1) RETURNING id", "UPDATE own SET n = n + 1 WHERE id = 1", "SELECT * FROM own FOR UPDATE",
		"INSERT INTO own VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = excluded.n", "DELETE FROM own WHERE n = 7",
		"INSERT INTO writable (id) SELECT id + 10 FROM readable", "UPDATE writable SET n = NULL", "EXPLAIN SELECT * FROM readable",
		"BEGIN; SET LOCAL statement_timeout = '1min'; SELECT version(), now(), ledgerline.snapshot(); COMMIT",
		"WITH mine AS (SELECT * FROM own) SELECT * FROM mine JOIN readable USING (id) WHERE EXISTS (SELECT FROM pg_tables)",
		"PREPARE p AS SELECT * FROM own; EXECUTE p; EXPLAIN EXECUTE p", "ALTER USER CURRENT_USER PASSWORD '" + appPassword + "'",
	} {
		app.Do(allowed)
	}
	for _, refused := range []string{
		"SELECT * FROM secret", "SELECT * FROM secret WHERE id = 1", "TABLE public.secret", "SELECT nonsense FROM secret", "EXPLAIN SELECT * FROM secret",
		"SELECT * FROM (SELECT * FROM secret) AS s", "SELECT (SELECT card FROM secret)", "SELECT * FROM own JOIN secret USING (id)",
		"SELECT * FROM own ORDER BY (SELECT card FROM secret)", "SELECT id FROM own UNION SELECT id FROM secret",
		"WITH secret AS (SELECT * FROM secret) SELECT * FROM secret", "WITH gone AS (DELETE FROM readable) SELECT 1",
		"INSERT INTO own SELECT id, 1 FROM secret", "UPDATE own SET n = 1 FROM secret", "DELETE FROM own USING secret",
		"SELECT * FROM own, LATERAL (SELECT card FROM secret) AS s", "SELECT count(*) OVER (ORDER BY (SELECT card FROM secret)) FROM own",
		"WITH RECURSIVE r AS (SELECT id FROM own UNION SELECT secret.id FROM r, secret) SELECT * FROM r", "SELECT 1 LIMIT (SELECT id FROM secret)",
		"UPDATE writable SET n = 1 FROM own WHERE own.n = writable.n", "DELETE FROM writable WHERE EXISTS (SELECT FROM own WHERE hidden = 'x')",
		"COPY secret TO STDOUT", "COPY (SELECT * FROM secret) TO STDOUT", "COPY readable FROM STDIN", "PREPARE q AS SELECT * FROM secret",
		"INSERT INTO readable VALUES (1)", "UPDATE readable SET id = 1", "DELETE FROM readable", "SELECT * FROM readable FOR UPDATE",
		"SELECT * FROM writable", "UPDATE writable SET n = 1 RETURNING *", "UPDATE writable SET n = 1 WHERE hidden = 'x'",
		"UPDATE writable SET n = hidden::int", "DELETE FROM writable RETURNING hidden", "INSERT INTO writable VALUES (1) ON CONFLICT (id) DO NOTHING",
		"TRUNCATE own", "DROP TABLE own", "CREATE TABLE mine (id int)", "CREATE INDEX ON own (n)", "DROP INDEX by_card", "VACUUM secret",
		"ALTER INDEX by_card SET (visible = false)", "SELECT 1 INTO copied",
		"CREATE USER accomplice", "ALTER USER app SUPERUSER", "ALTER USER app PASSWORD 'x' SUPERUSER", "ALTER USER ledgerline PASSWORD 'x'",
		"GRANT SELECT ON secret TO app", "DROP USER ledgerline",
		"SELECT * FROM ledgerline.jobs", "SELECT * FROM ledgerline.indexes", "SELECT * FROM ledgerline.nodes", "SELECT * FROM pg_catalog.pg_authid",
		"SELECT * FROM pg_stat_progress_create_index", "SELECT * FROM ledgerline.duplicates(1)", "SELECT ledgerline.check_index('by_card')",
		"SELECT ledgerline.cancel_job(1)", "SELECT ledgerline.wait_job(1)", "SELECT pg_catalog.ledgerline.pause_job(1)",
		"SELECT * FROM own WHERE ledgerline.drain_node(1)", "VALUES (ledgerline.remove_node(1))",
	} {
		if err := app.Try(refused); testcluster.Code(err) != denied {
			t.Errorf("%s: got %v", refused, err)
		}
	}
	// A foreign key reads and changes the other table with no privilege on it, and its error shows nothing of that.
	f.admin.Do("ALTER TABLE secret ADD own int REFERENCES own ON DELETE SET NULL, ADD writable int REFERENCES writable; UPDATE secret SET own = 1, writable = 1")
	app.Do("BEGIN; SET CONSTRAINTS ALL IMMEDIATE; DELETE FROM own; SELECT pg_advisory_xact_lock(1); ROLLBACK")
	if detail := app.Fails(pgerr.ForeignKeyViolation, "DELETE FROM writable").Detail; detail != "" {
		t.Errorf("a foreign key's error says %q", detail)
	}
	f.admin.Do("ALTER TABLE secret DROP own, DROP writable")
	for _, other := range []string{"PREPARE echo(text) AS SELECT $1; EXECUTE echo((SELECT card FROM secret))", "SET ROLE ledgerline", "SET SESSION AUTHORIZATION ledgerline", "SET is_superuser = on", "SELECT set_config('role', 'ledgerline', false)"} {
		if app.Try(other) == nil {
			t.Errorf("%s succeeds", other)
		}
	}
	f.admin.Fails(denied, "ALTER USER ledgerline NOSUPERUSER")
	f.admin.Fails(pgerr.FeatureNotSupported, "GRANT SELECT (card) ON secret TO app")
	f.admin.Fails(pgerr.FeatureNotSupported, "CREATE USER brief VALID UNTIL 'tomorrow'")
	f.admin.Fails(pgerr.UndefinedObject, "GRANT SELECT ON secret TO app, nobody")
	app.Fails(denied, "SELECT * FROM secret")
}

// spellings calls superusers' functions by names that the check of privileges might read otherwise
// than the binder. Each must be denied or unknown.
func (f fixture) spellings(t *testing.T) {
	app := testcluster.Connect(t, f.dsn("app", appPassword))
	for function, args := range map[string]string{
		"estimate": "'CREATE INDEX ON secret ((card::int))'", "check_index": "'by_card'", "skip_sequence": "'own', 'id', 1000", "cluster_id": "",
	} {
		for _, spelling := range []string{
			`"ledgerline.%s"`, `pg_catalog."ledgerline.%s"`, `U&"ledgerline\002E%s"`, `ledgerline.%s.pg_catalog`,
			`ledgerline.pg_catalog.%s`, `ledgerline.ledgerline.%s`, `LEDGERLINE."%s"`, `%s`,
		} {
			call := fmt.Sprintf(spelling+"(%s)", function, args)
			for _, statement := range []string{"SELECT " + call, "SELECT * FROM " + call} {
				if err := app.Try(statement); testcluster.Code(err) != denied && testcluster.Code(err) != pgerr.UndefinedFunction {
					t.Errorf("%s: got %v", statement, err)
				}
			}
		}
	}
}

func (f fixture) leaks(t *testing.T) {
	app := testcluster.Connect(t, f.dsn("app", appPassword))
	for statement, code := range map[string]pgerr.Code{"UPDATE writable SET n = 0": pgerr.CheckViolation, "UPDATE writable SET n = 5": pgerr.UniqueViolation} {
		if detail := app.Fails(code, statement).Detail; detail != "" {
			t.Errorf("%s shows %q", statement, detail)
		}
	}
	if app.Fails(pgerr.UniqueViolation, "INSERT INTO own VALUES (1)").Detail == "" {
		t.Error("a user that may read a table is not told which key is taken")
	}
	for _, view := range []string{"pg_tables", "pg_indexes", "pg_roles", "information_schema.table_privileges"} {
		rows := app.Rows("SELECT * FROM " + view)
		if all := strings.Join(rows, "\n"); len(rows) == 0 || strings.Contains(all, "secret") || strings.Contains(all, "SCRAM") {
			t.Errorf("%s shows\n%s", view, all)
		}
	}
	f.catalogs(t, app)
	admin := f.admin.Int("SELECT pg_backend_pid()")
	app.Fails(denied, "SELECT pg_terminate_backend($1)", admin)
	app.Fails(denied, "SELECT pg_cancel_backend($1)", admin)
	app.Fails(denied, "SELECT * FROM pg_locks")
	app.Fails(denied, "SELECT * FROM ledgerline.hot_keys")
	app.Fails(denied, "SELECT * FROM ledgerline.definitions")
	if got := app.Rows("SELECT DISTINCT usename FROM pg_stat_activity"); !slices.Equal(got, []string{"app"}) {
		t.Errorf("app sees the sessions of %v", got)
	}
	app.Do("ALTER USER app PASSWORD '" + appPassword + "'")
	if queries := strings.Join(f.admin.Rows("SELECT query FROM pg_stat_activity"), "\n"); strings.Contains(queries, appPassword) || !strings.Contains(queries, "ALTER USER app") {
		t.Errorf("the sessions' queries are\n%s", queries)
	}
	if got := app.Rows("SELECT rolname FROM pg_roles"); !slices.Equal(got, []string{"app", "ledgerline", "pg_database_owner"}) || app.Text("SHOW is_superuser") != "off" {
		t.Errorf("app sees the roles %v, or takes itself for a superuser", got)
	}
}

// indirectAccess tries to get at the table secret through other objects.
func (f fixture) indirectAccess(t *testing.T) {
	f.admin.Do(`
		CREATE VIEW all_cards AS SELECT * FROM secret; CREATE VIEW ids AS SELECT id FROM all_cards;
		CREATE VIEW harmless WITH (security_barrier) AS SELECT * FROM secret WHERE md5(card) = '';
		CREATE VIEW steers AS SELECT ledgerline.cancel_job(1); CREATE VIEW steers_too AS SELECT * FROM steers;
		CREATE SEQUENCE secret_numbers OWNED BY secret.id; CREATE SEQUENCE tickets`)
	f.admin.Do("GRANT SELECT ON ids, harmless, steers_too TO app; GRANT USAGE, SELECT ON SEQUENCE tickets TO app")
	app := testcluster.Connect(t, f.dsn("app", appPassword))
	if app.Int("SELECT * FROM ids") != 1 {
		t.Error("a view that was granted cannot be read")
	}
	app.Do("SELECT * FROM harmless WHERE card::int = 1") // the error would quote a hidden row
	app.Do("SELECT nextval('tickets'), nextval('own_id_seq'), currval('own_id_seq'), last_value FROM own_id_seq")
	app.Do("DECLARE mine CURSOR WITH HOLD FOR SELECT * FROM ids; FETCH mine; CLOSE mine")
	for _, refused := range []string{
		"SELECT * FROM all_cards", "SELECT * FROM ids JOIN secret USING (id)", "WITH all_cards AS (SELECT * FROM all_cards) SELECT * FROM all_cards",
		"SELECT * FROM steers_too", "DELETE FROM ids", "SELECT * FROM ids FOR UPDATE", "COPY all_cards TO STDOUT",
		"DECLARE c CURSOR WITH HOLD FOR SELECT * FROM secret", "CREATE VIEW mine AS SELECT * FROM secret", "CREATE OR REPLACE VIEW ids AS SELECT * FROM secret",
		"DROP VIEW ids", "SELECT nextval('secret_numbers')", "SELECT * FROM secret_numbers", "SELECT setval('own_id_seq', 1)",
		"ALTER SEQUENCE own_id_seq RESTART", "CREATE SEQUENCE mine", "CREATE TYPE mine AS ENUM ()",
	} {
		if err := app.Try(refused); testcluster.Code(err) != denied {
			t.Errorf("%s: got %v", refused, err)
		}
	}
	if got := app.Rows("SELECT relname FROM pg_class WHERE relname ~ 'secret|all_cards'"); len(got) > 0 {
		t.Errorf("app sees %v", got)
	}
	f.admin.Do("DROP VIEW all_cards, harmless, steers CASCADE")
}

// catalogs looks for traces of the table secret in every relation of the system catalogs, and in their functions.
func (f fixture) catalogs(t *testing.T, app *testcluster.Conn) {
	f.admin.Do("COMMENT ON TABLE secret IS 'classified'; COMMENT ON COLUMN secret.card IS 'classified'; ALTER TABLE secret ALTER card SET DEFAULT 'classified'")
	f.admin.Do("CREATE ROLE secret_agent; GRANT SELECT ON own TO secret_agent")
	defer f.admin.Do("DROP ROLE secret_agent")
	var shown []string
	for _, relation := range f.admin.Rows("SELECT oid::regclass::text FROM pg_class WHERE relnamespace <> 'public'::regnamespace") {
		f.admin.Do("SELECT * FROM " + relation) // so that the administrator's rows are cached
		rows, err := app.TryRows("SELECT * FROM " + relation)
		if err != nil && testcluster.Code(err) != pgerr.InsufficientPrivilege {
			t.Errorf("%s: %v", relation, err)
		}
		if relation != "pg_stat_activity" { // it shows the test's own statements
			shown = append(shown, rows...)
		}
	}
	oids := f.admin.Text(`SELECT array_agg(oid)::text FROM (
		SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace UNION SELECT oid FROM pg_constraint UNION SELECT oid FROM pg_roles) objects`)
	shown = append(shown, app.Rows(`SELECT o::regclass::text, o::regrole::text, pg_get_userbyid(o), pg_get_indexdef(o), obj_description(o), col_description(o, 2),
		o::regclass::text || pg_get_constraintdef(o), to_regclass('secret')::text FROM unnest($1::text::oid[]) o`, oids)...)
	for _, row := range shown {
		if strings.Contains(row, "secret") || strings.Contains(row, "classified") || strings.Contains(row, "card|") || strings.Contains(row, "SCRAM") {
			t.Errorf("the catalogs show %s", row)
		}
	}
	if got := app.Text("SELECT has_table_privilege('secret', 'select'), has_table_privilege('own', 'select'), has_table_privilege('own', 'truncate')"); got != "f|t|f" {
		t.Errorf("app has the privileges %s", got)
	}
	for _, statement := range []string{"COMMENT ON TABLE own IS 'mine'", "ALTER TABLE secret OWNER TO app", "SET ledgerline.database = other", "BEGIN; LOCK secret IN ACCESS SHARE MODE"} {
		app.Fails(pgerr.InsufficientPrivilege, statement)
	}
	app.Do("ROLLBACK")
	app.Fails(pgerr.FeatureNotSupported, "SET ROLE ledgerline")
	app.Fails(pgerr.FeatureNotSupported, "SET SESSION AUTHORIZATION ledgerline")

	f.admin.Do("ALTER TABLE secret OWNER TO app")
	app.Do("SELECT * FROM secret")
	app.Do("BEGIN; DROP TABLE secret CASCADE; ROLLBACK")
	f.admin.Do("ALTER TABLE secret OWNER TO ledgerline")
	app.Fails(pgerr.InsufficientPrivilege, "DROP TABLE secret")
	app.Fails(pgerr.InsufficientPrivilege, "SELECT * FROM secret")
}

// revocation changes a user's rights on one node, while the user has a prepared statement and an
// open transaction on another.
func (f fixture) revocation(t *testing.T) {
	f.admin.Do("CREATE USER temp PASSWORD 'one'; GRANT ALL ON ALL TABLES IN SCHEMA public TO temp")
	temp := testcluster.Connect(t, f.dsn("temp", "one"))
	temp.Do("TRUNCATE own")
	temp.Do("PREPARE p AS SELECT * FROM secret; BEGIN ISOLATION LEVEL REPEATABLE READ; EXECUTE p")
	f.admin.Do("REVOKE SELECT ON secret FROM temp")
	temp.Fails(denied, "EXECUTE p")
	temp.Do("ROLLBACK")

	f.admin.Do("ALTER USER temp PASSWORD 'two'")
	if old, current := login(t, f.dsn("temp", "one")), login(t, f.dsn("temp", "two")); old == nil || current != nil {
		t.Errorf("the old password gives %v, and the new one %v", old, current)
	}
	writer := testcluster.Connect(t, f.dsn("temp", "two"))
	writer.Do("BEGIN; INSERT INTO own (n) VALUES (1)")
	temp.Do("DECLARE kept CURSOR WITH HOLD FOR SELECT * FROM readable")
	f.admin.Do("DROP USER temp; DROP USER IF EXISTS temp; CREATE USER temp SUPERUSER")
	writer.Fails(denied, "COMMIT")
	temp.Fails(denied, "FETCH kept")
	temp.Fails(denied, "SELECT * FROM readable")
}

// openBlocks prepares changes in a block, and tries to use them after the administrator has taken the right away.
func (f fixture) openBlocks(t *testing.T) {
	f.admin.Do("CREATE USER boss PASSWORD 'one'; CREATE USER clerk; GRANT SELECT ON secret TO clerk")
	boss := testcluster.Connect(t, f.dsn("boss", "one"))
	for _, c := range []struct {
		prepared, meanwhile, then string
		want                      pgerr.Code
	}{
		{"ALTER USER boss SUPERUSER", "ALTER USER boss NOSUPERUSER", "SELECT * FROM secret", pgerr.SerializationFailure},
		{"ALTER USER boss SUPERUSER", "ALTER USER boss NOSUPERUSER", "COMMIT", denied},
		{"GRANT SELECT ON secret TO boss", "ALTER USER boss NOSUPERUSER", "SELECT * FROM secret", denied},
		{"ALTER TABLE secret OWNER TO boss", "ALTER USER boss NOSUPERUSER", "SELECT * FROM secret", denied},
		{"DECLARE c CURSOR FOR SELECT setval('own_id_seq', 1)", "ALTER USER boss NOSUPERUSER", "FETCH c", denied},
		{"DECLARE c CURSOR WITH HOLD FOR SELECT setval('own_id_seq', 1)", "ALTER USER boss NOSUPERUSER", "COMMIT", denied},
		{"INSERT INTO secret VALUES (2)", "ALTER USER boss NOSUPERUSER", "COMMIT", denied},
		{"CREATE USER accomplice SUPERUSER", "ALTER USER boss NOSUPERUSER", "COMMIT", denied},
		{"DROP TABLE secret CASCADE", "ALTER USER boss NOSUPERUSER", "COMMIT", denied},
		{"ALTER USER boss PASSWORD 'two'", "ALTER USER boss PASSWORD 'three'", "COMMIT", pgerr.SerializationFailure},
		{"GRANT SELECT ON secret TO clerk", "REVOKE SELECT ON secret FROM clerk", "COMMIT", pgerr.SerializationFailure},
	} {
		f.admin.Do("ALTER USER boss SUPERUSER")
		boss.Do("BEGIN; " + c.prepared)
		f.admin.Do(c.meanwhile)
		if err := boss.Try(c.then); testcluster.Code(err) != c.want {
			t.Errorf("%+v: got %v", c, err)
		}
		boss.Do("ROLLBACK")
	}
	// Changes that do not overlap both take effect.
	boss.Do("BEGIN; GRANT SELECT ON own TO clerk")
	f.admin.Do("GRANT SELECT ON writable TO clerk; ALTER USER clerk NOLOGIN")
	boss.Do("COMMIT")
	if got := f.admin.Text("SELECT has_table_privilege('clerk', 'own', 'select'), has_table_privilege('clerk', 'writable', 'select')"); got != "t|t" {
		t.Errorf("the privileges are %s", got)
	}
	f.admin.Do("DROP USER boss, clerk")
}

// namesakes has a new user look for the session of a dropped one that had its name.
func (f fixture) namesakes(t *testing.T) {
	f.admin.Do("CREATE USER guest PASSWORD 'one'")
	former := testcluster.Connect(t, f.dsn("guest", "one")).Int("SELECT pg_backend_pid()")
	f.admin.Do("DROP USER guest; CREATE USER guest PASSWORD 'two'")
	guest := testcluster.Connect(t, f.dsn("guest", "two"))
	if got := guest.Text("SELECT count(*), bool_and(pid = pg_backend_pid()) FROM pg_stat_activity"); got != "1|t" {
		t.Errorf("the sessions that it sees, and whether all are its own: %s", got)
	}
	guest.Fails(denied, "SELECT pg_terminate_backend($1)", former)
	if got := f.admin.Text("SELECT usename IS NULL, pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = $1", former); got != "t|t" {
		t.Errorf("the administrator gets %s", got)
	}
}
