package security

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// rightsScripts each run in a database of their own. A line has a user and its statement, and perhaps "=>" with the rows or
// the code that it must give. "~>" waits for those. Each user has one session, which begins with its first line.
var rightsScripts = map[string]string{
	"a view has its present owner's rights": `
		admin: CREATE TABLE secret AS SELECT 1 AS n; GRANT SELECT ON secret TO ann; CREATE VIEW loaded AS TABLE secret; ALTER VIEW loaded OWNER TO ann
		ann: CREATE VIEW hers AS TABLE secret; CREATE VIEW replaced AS TABLE secret; CREATE MATERIALIZED VIEW kept AS TABLE hers
		admin: CREATE OR REPLACE VIEW replaced AS TABLE secret; CREATE MATERIALIZED VIEW nightly AS TABLE hers; CREATE VIEW above AS TABLE kept
		admin: CREATE FUNCTION report() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'TABLE hers'; GRANT SELECT ON above TO ann
		admin: CREATE MATERIALIZED VIEW given AS TABLE secret; ALTER TABLE given OWNER TO ann; REVOKE SELECT ON secret FROM ann
		ann: TABLE loaded => 42501
		ann: TABLE replaced => 42501
		ann: SELECT report() => 42501
		ann: TABLE above => 1
		admin: TABLE hers => 42501
		admin: CREATE TABLE copied AS TABLE hers => 42501
		admin: REFRESH MATERIALIZED VIEW nightly => 42501
		admin: REFRESH MATERIALIZED VIEW given => 42501
		admin: CREATE VIEW later AS TABLE hers; CREATE VIEW passwords AS SELECT count(rolpassword) FROM pg_authid; ALTER VIEW passwords OWNER TO ann
		ann: TABLE passwords => 42501
		admin: GRANT SELECT ON secret TO ann
		admin: TABLE later => 1
		ann: ALTER VIEW hers OWNER TO pg_dropped_role => 42501
		admin: ALTER VIEW hers OWNER TO pg_dropped_role; GRANT SELECT ON secret TO PUBLIC
		admin: TABLE later => 42501
		admin: SELECT viewowner FROM pg_views WHERE viewname = 'hers' => pg_dropped_role`,

	"an expiry lends no rights": `
		admin: CREATE TABLE calls (via text, who text); GRANT ALL ON calls TO PUBLIC; CREATE TABLE events (at timestamptz); INSERT INTO events VALUES ('2000-01-01')
		ann: CREATE FUNCTION note(via text) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES (via, current_user) RETURNING 1'
		admin: CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES (TG_NAME, current_user); RETURN NULL; END'
		ann: CREATE TABLE archive (n int, m int DEFAULT note('default')); CREATE TRIGGER deep AFTER INSERT ON archive EXECUTE FUNCTION fired()
		ann: CREATE VIEW noted AS SELECT note('view') AS n
		admin: CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO archive (n) TABLE noted; RETURN OLD; END'
		admin: CREATE TRIGGER keep BEFORE DELETE ON events FOR EACH ROW EXECUTE FUNCTION keep()
		admin: ALTER TABLE events SET (ttl_column = at, ttl = '1 day')
		admin: TABLE calls ORDER BY 1 ~> deep|ann default|ann view|ann`,

	"an expiry has each owner's search_path": `
		admin: CREATE SCHEMA app; GRANT ALL ON SCHEMA app TO PUBLIC; ALTER DATABASE $db SET search_path = app; ALTER DATABASE $db SET app.tenant = 'ours'
		bob: CREATE TABLE archive (tenant text); CREATE TABLE inbox (); GRANT INSERT ON inbox TO ann
		bob: CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO archive VALUES (current_setting('app.tenant')); RETURN NULL; END $$
		bob: CREATE TRIGGER keep AFTER INSERT ON inbox EXECUTE FUNCTION keep()
		ann: CREATE TABLE public.archive (tenant text); GRANT ALL ON public.archive TO PUBLIC; CREATE TABLE events AS SELECT timestamptz '2000-01-01' AS at
		ann: CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM events; SET search_path = public; INSERT INTO app.inbox DEFAULT VALUES; RETURN OLD; END'
		ann: CREATE TRIGGER pass BEFORE DELETE ON events FOR EACH ROW EXECUTE FUNCTION pass()
		ann: ALTER TABLE events SET (ttl_column = at, ttl = '1 day')
		bob: TABLE archive ~> ours
		ann: SELECT count(*) FROM public.archive => 0`,

	"only the session's user needs CONNECT": `
		bob: CREATE TABLE events AS SELECT timestamptz '2000-01-01' AS at; CREATE MATERIALIZED VIEW kept AS TABLE events
		bob: CREATE FUNCTION total() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM events'
		admin: REVOKE CONNECT ON DATABASE $db FROM PUBLIC; GRANT CONNECT ON DATABASE $db TO ann
		bob: TABLE events => 42501
		ann: SELECT total() => 1
		admin: REFRESH MATERIALIZED VIEW kept
		admin: CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE c CURSOR FOR SELECT 1; n int; BEGIN OPEN c; FETCH c INTO n; CLOSE c; NOTIFY gone; RETURN OLD; END'
		admin: CREATE TRIGGER tell BEFORE DELETE ON events FOR EACH ROW EXECUTE FUNCTION tell()
		admin: ALTER TABLE events SET (ttl_column = at, ttl = '1 day')
		ann: SELECT total() ~> 0`,

	"a former owner keeps nothing": `
		ann: CREATE TABLE t (id serial, n int); CREATE SEQUENCE free; CREATE SEQUENCE tied OWNED BY t.n; CREATE FUNCTION f() RETURNS int RETURN 1
		admin: CREATE SCHEMA s AUTHORIZATION ann; ALTER DATABASE $db OWNER TO ann; REVOKE ALL ON FUNCTION f FROM PUBLIC
		admin: GRANT ALL ON DATABASE $db TO ann; GRANT ALL ON SCHEMA s TO ann; GRANT ALL ON FUNCTION f TO ann; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO ann, bob
		admin: REVOKE USAGE ON SCHEMA s FROM ann => 0A000
		admin: REVOKE CONNECT ON DATABASE $db FROM ann => 0A000
		admin: REVOKE EXECUTE ON FUNCTION f FROM ann => 0A000
		admin: ALTER TABLE t OWNER TO team; ALTER SEQUENCE free OWNER TO team; ALTER SCHEMA s OWNER TO team; ALTER FUNCTION f OWNER TO team; ALTER DATABASE $db OWNER TO team
		ann: SELECT setval('t_id_seq', 1) => 42501
		ann: SELECT setval('free', 1) => 42501
		ann: SELECT setval('tied', 1) => 42501
		ann: SELECT f() => 42501
		ann: CREATE TABLE s.t () => 42501
		ann: CREATE SCHEMA more => 42501
		ann: SELECT count(*) FROM information_schema.sequences => 0
		bob: SELECT setval('t_id_seq', 1) + setval('free', 1) + setval('tied', 1) => 3
		bob: SELECT sequence_name FROM information_schema.sequences WHERE sequence_name = 'free' => free`,

	"the catalogs hide a sequence": `
		admin: CREATE SEQUENCE hidden; CREATE SEQUENCE granted; GRANT USAGE ON granted TO ann; CREATE TABLE t (n int DEFAULT nextval('hidden')); GRANT SELECT ON t TO ann
		ann: CREATE SEQUENCE own
		ann: SELECT sequencename FROM pg_sequences ORDER BY 1 => granted own
		ann: SELECT relname FROM pg_class WHERE relkind = 'S' ORDER BY 1 => granted own
		ann: SELECT column_default LIKE 'nextval(%hidden%' FROM information_schema.columns WHERE table_name = 't' => t
		ann: SELECT has_sequence_privilege('hidden', 'USAGE') => f
		admin: SELECT count(*) FROM pg_sequences => 3
		ann: SET synchronize_seqscans = off
		ann: SELECT count(*) FROM pg_class WHERE relname = 'objects hidden from this user' => 1
		admin: GRANT SELECT ON hidden TO PUBLIC
		ann: SELECT relname FROM pg_class WHERE relname LIKE '%hidden%' => hidden`,

	"a name needs USAGE of its schema": `
		admin: CREATE SCHEMA s; CREATE TABLE s.parent (id int PRIMARY KEY); GRANT ALL ON SCHEMA s TO ann; GRANT ALL ON s.parent TO ann
		ann: CREATE TABLE s.t (n int); CREATE INDEX i ON s.t (n); CREATE TYPE s.mood AS ENUM ('ok'); CREATE SEQUENCE s.q; CREATE FUNCTION s.f() RETURNS int RETURN 1
		ann: CREATE VIEW v AS SELECT 'ok'::s.mood AS m FROM (SELECT count(*) FROM s.t) AS one; CREATE MATERIALIZED VIEW kept AS SELECT 'ok'::s.mood FROM s.t
		admin: REVOKE ALL ON SCHEMA s FROM ann
		ann: ALTER TABLE s.t SET SCHEMA public => 42501
		ann: DROP TABLE s.t CASCADE => 42501
		ann: DROP INDEX s.i => 42501
		ann: GRANT SELECT ON s.t TO bob => 42501
		ann: GRANT ALL ON s.q TO bob => 42501
		ann: DROP FUNCTION s.f => 42501
		ann: ALTER TYPE s.mood ADD VALUE 'sad' => 42501
		ann: CREATE TABLE child (id int REFERENCES s.parent) => 42501
		ann: CREATE TABLE moods (m s.mood[]) => 42501
		ann: SELECT 'ok'::s.mood => 42501
		ann: TABLE v => ok
		ann: REFRESH MATERIALIZED VIEW kept`,

	"a stored text needs no USAGE of its types": `
		admin: CREATE SCHEMA s; CREATE TYPE s.mood AS ENUM ('ok'); CREATE TABLE t (m s.mood); GRANT INSERT ON t TO ann
		admin: CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
		admin: CREATE TRIGGER noted BEFORE INSERT ON t FOR EACH ROW WHEN (NEW.m = 'ok'::s.mood) EXECUTE FUNCTION noted()
		admin: CREATE FUNCTION is_ok(m s.mood) RETURNS bool RETURN m = 'ok'::s.mood
		ann: INSERT INTO t VALUES ('ok')
		ann: SELECT is_ok('ok') => t
		ann: SELECT 'ok'::s.mood => 42501`,

	"WITH reads no target": `
		admin: CREATE TABLE t (n int); CREATE TABLE source AS SELECT 1 AS n; GRANT INSERT, DELETE ON t TO ann; GRANT SELECT ON source TO ann
		ann: WITH w AS (SELECT n FROM source) INSERT INTO t SELECT n FROM w
		ann: WITH w AS (SELECT n FROM t) INSERT INTO t SELECT n FROM w => 42501
		ann: WITH w AS (SELECT n FROM source) INSERT INTO t SELECT n FROM w RETURNING n => 42501
		ann: WITH w AS (SELECT n FROM source) DELETE FROM t WHERE n = 1 => 42501`,

	"a block commits no DDL by a right that it has lost": `
		ann: CREATE TABLE t (); CREATE TABLE u ()
		ann: BEGIN; GRANT ALL ON t TO ann
		admin: ALTER TABLE t OWNER TO team
		ann: COMMIT => 42501
		admin: BEGIN; ALTER TABLE u OWNER TO team
		ann: GRANT ALL ON u TO ann
		admin: COMMIT => 40001
		admin: GRANT team TO bob
		bob: BEGIN; GRANT ALL ON t TO bob
		admin: REVOKE team FROM bob
		bob: COMMIT => 42501
		bob: BEGIN; CREATE TABLE late ()
		admin: REVOKE CREATE ON SCHEMA public FROM PUBLIC
		bob: COMMIT => 42501
		ann: BEGIN; GRANT SELECT ON u TO bob
		admin: CREATE INDEX ON u ((1))
		ann: COMMIT
		bob: TABLE u`,

	"a cursor stops at a REVOKE": `
		admin: CREATE TABLE t AS SELECT generate_series(1, 3) AS n; CREATE VIEW v AS TABLE t; ALTER VIEW v OWNER TO bob; GRANT SELECT ON t, v TO ann, bob
		ann: BEGIN; DECLARE c CURSOR FOR TABLE t ORDER BY n; DECLARE d CURSOR FOR TABLE v ORDER BY n; SET search_path = ''; SAVEPOINT s
		admin: GRANT INSERT ON t TO ann
		ann: FETCH c => 1
		admin: REVOKE SELECT ON t FROM ann
		ann: FETCH c => 42501
		ann: ROLLBACK TO s
		ann: FETCH d => 1
		admin: REVOKE SELECT ON t FROM bob
		ann: MOVE d => 42501
		ann: ROLLBACK
		admin: GRANT SELECT ON t TO ann
		ann: BEGIN; DECLARE c CURSOR WITH HOLD FOR TABLE t
		admin: REVOKE SELECT ON t FROM ann
		ann: COMMIT => 42501`,

	"an old snapshot needs every right of its time": `
		admin: CREATE SCHEMA s; CREATE TABLE s.t (); CREATE TABLE s.moved (); CREATE TABLE t (); CREATE TABLE open (); CREATE VIEW v AS TABLE t; ALTER VIEW v OWNER TO bob
		admin: GRANT SELECT ON s.t, s.moved, open, v TO PUBLIC
		ann: SELECT
		admin: SELECT ledgerline.snapshot() => $snapshot
		admin: GRANT SELECT ON t TO bob; ALTER TABLE s.moved SET SCHEMA public
		admin: GRANT USAGE ON SCHEMA s TO ann
		ann: TABLE s.t; TABLE moved; TABLE v
		ann: $then; TABLE open; ROLLBACK
		ann: $then; TABLE s.t => 72000
		ann: ROLLBACK; $then; TABLE moved => 72000
		ann: ROLLBACK; $then; TABLE v => 72000
		admin: REVOKE CONNECT ON DATABASE $db FROM PUBLIC
		admin: SELECT ledgerline.snapshot() => $snapshot
		admin: GRANT CONNECT ON DATABASE $db TO ann
		ann: ROLLBACK; $then; TABLE open => 72000`,

	"a fill locks only what its user may": `
		admin: CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (0); CREATE TABLE child (p int REFERENCES parent); GRANT INSERT ON child TO ann, bob
		admin: GRANT UPDATE ON parent TO bob; SET lock_timeout = '1ms'
		bob: BEGIN; INSERT INTO child SELECT 0 FROM generate_series(1, 1000)
		admin: INSERT INTO parent VALUES (1) => 55P03
		bob: ROLLBACK
		ann: BEGIN; INSERT INTO child SELECT 0 FROM generate_series(1, 1000)
		admin: SET lock_timeout = '20s'; INSERT INTO parent VALUES (1)
		ann: COMMIT`,

	"a superuser's settings": `
		admin: CREATE USER boss SUPERUSER; ALTER ROLE ann IN DATABASE $db SET log_min_duration_statement = '1h'; ALTER DATABASE $db OWNER TO ann
		ann: ALTER ROLE ann SET log_min_duration_statement = -1 => 42501
		ann: ALTER DATABASE $db SET log_min_duration_statement = -1 => 42501
		ann: ALTER ROLE ann IN DATABASE $db RESET log_min_duration_statement => 42501
		ann: ALTER ROLE ann IN DATABASE $db SET lock_timeout = 1
		ann: ALTER ROLE ann IN DATABASE $db RESET ALL
		admin: SELECT unnest(setconfig) FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase WHERE datname = '$db' => log_min_duration_statement=1h
		ann: CREATE FUNCTION leave() RETURNS text RETURN set_config('ledgerline.database', 'ledgerline', true); CREATE MATERIALIZED VIEW m AS SELECT leave() WITH NO DATA
		boss: REFRESH MATERIALIZED VIEW m => 42501
		boss: SET log_min_duration_statement = '1h'
		admin: ALTER USER boss NOSUPERUSER
		boss: SET log_min_duration_statement = -1 => 42501
		boss: SET ledgerline.database = ledgerline => 42501`,
}

func TestNobodyGetsAnothersRights(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}}).Node(1)
	admin := n.Connect()
	admin.Do("CREATE USER ann; CREATE USER bob; CREATE ROLE team")
	for name, script := range rightsScripts {
		database := strings.NewReplacer(" ", "_", "'", "").Replace(strings.ToLower(name))
		admin.Do("CREATE DATABASE " + database)
		n.ConnectAs(administrator, database).Do("GRANT CREATE ON SCHEMA public TO PUBLIC")
		n.SetFault("table.spill-early", strings.HasPrefix(name, "a fill"))
		t.Run(name, func(t *testing.T) { runRightsScript(t, n, database, strings.ReplaceAll(script, "$db", database)) })
	}
	t.Run("a suspended portal stops at a REVOKE", func(t *testing.T) { stopSuspendedPortal(t, n) })
	t.Run("a GRANT that waits behind OWNER TO", func(t *testing.T) { grantBehindTransfer(t, n) })
}

func runRightsScript(t *testing.T, n *testcluster.Node, database, script string) {
	conns, then := sessions{}, ""
	for line := range strings.Lines(strings.TrimSpace(script)) {
		user, rest, _ := strings.Cut(strings.TrimSpace(line), ": ")
		if conns[user] == nil {
			conns[user] = testcluster.Connect(t, n.DSNFor(strings.Replace(user, "admin", administrator, 1), database))
		}
		statement, want, _ := strings.Cut(strings.NewReplacer("$then", then, " ~> ", " => ").Replace(rest), " => ")
		check := func() error {
			results, err := conns[user].PgConn().Exec(t.Context(), statement).ReadAll()
			got := string(testcluster.Code(err))
			if err == nil && want != "" {
				var rows []string
				for _, row := range results[len(results)-1].Rows {
					rows = append(rows, string(bytes.Join(row, []byte("|"))))
				}
				got = strings.Join(rows, " ")
			}
			if want == "$snapshot" && err == nil {
				then = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '" + got + "'"
			} else if got != want || want == "" && err != nil {
				return fmt.Errorf("%s: %s: got %q (%v), want %q", user, statement, got, err, want)
			}
			return nil
		}
		if strings.Contains(rest, " ~> ") {
			testcluster.Eventually(t, statement, check)
		} else if err := check(); err != nil {
			t.Error(err)
		}
	}
}

func stopSuspendedPortal(t *testing.T, n *testcluster.Node) {
	admin, ann := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSNFor("ann", "ledgerline"))
	admin.Do("CREATE TABLE long AS SELECT generate_series(1, 3); GRANT SELECT ON long TO ann")
	ann.Do("BEGIN")
	frontend := ann.PgConn().Frontend()
	fetch := func() (code pgerr.Code) {
		frontend.Send(&pgproto3.Execute{Portal: "p", MaxRows: 1})
		frontend.Send(&pgproto3.Sync{})
		for err := frontend.Flush(); ; {
			var reply pgproto3.BackendMessage
			if err == nil {
				reply, err = frontend.Receive()
			}
			switch reply := reply.(type) {
			case nil:
				t.Fatal(err)
			case *pgproto3.ErrorResponse:
				code = pgerr.Code(reply.Code)
			case *pgproto3.ReadyForQuery:
				return code
			}
		}
	}
	frontend.Send(&pgproto3.Parse{Query: "TABLE long"})
	frontend.Send(&pgproto3.Bind{DestinationPortal: "p"})
	before := fetch()
	admin.Do("REVOKE SELECT ON long FROM ann")
	if after := fetch(); before != "" || after != pgerr.InsufficientPrivilege {
		t.Errorf("the portal gives %q before the REVOKE, and %q after it", before, after)
	}
}

// grantBehindTransfer has a GRANT pass all of its gateway's checks, and only then lets the table change hands.
func grantBehindTransfer(t *testing.T, n *testcluster.Node) {
	admin, ann := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSNFor("ann", "ledgerline"))
	admin.Do("CREATE TABLE lost ()")
	for point, grant := range map[string]string{"sql.committing-ddl": "BEGIN; GRANT ALL ON lost TO ann; COMMIT", "sql.changing-role": "GRANT ALL ON lost TO ann"} {
		admin.Do("ALTER TABLE lost OWNER TO ann")
		held := n.Point(point)
		held.HoldNext()
		granted := ann.Go(grant)
		held.AwaitHeld()
		admin.Do("ALTER TABLE lost OWNER TO team")
		held.Release()
		if err := <-granted; testcluster.Code(err) != pgerr.InsufficientPrivilege {
			t.Errorf("%s gives %v", grant, err)
		}
		ann.Fails(pgerr.InsufficientPrivilege, "TABLE lost")
	}
}
