package security

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/tier"
)

func connectAs(t *testing.T, dsn, user string) *testcluster.Conn {
	return testcluster.Connect(t, strings.Replace(dsn, "//ledgerline@", "//"+user+"@", 1))
}

func TestPrivilegesOnSequencesArePostgreSQLs(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	users, sequences := []string{"ann", "bob"}, []string{"free", "t_id_seq", "t_n_seq", "other.s"}
	random := rand.New(rand.NewPCG(1, 0))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	change := func(objects string) string {
		return fmt.Sprintf(pick("GRANT %s ON %s TO %s", "REVOKE %s ON %s FROM %s"),
			pick("USAGE", "SELECT", "UPDATE", "USAGE, UPDATE", "ALL"), objects, pick("ann", "bob", "staff", "PUBLIC", "ann, bob"))
	}
	var steps []string
	for range 20 {
		steps = append(steps, change(pick("SEQUENCE "+pick(sequences...), pick(sequences...), "SEQUENCE free, other.s", "ALL SEQUENCES IN SCHEMA public")),
			pick(
				"ALTER DEFAULT PRIVILEGES "+pick("", "IN SCHEMA public ")+change("SEQUENCES"),
				"BEGIN; "+change("SEQUENCE free")+"; "+pick("COMMIT", "ROLLBACK"),
				pick("GRANT staff TO bob", "REVOKE staff FROM bob", "TRUNCATE t RESTART IDENTITY", "ALTER SEQUENCE t_id_seq OWNED BY t.n"),
				pick("DROP SEQUENCE free; CREATE SEQUENCE free", "DROP SEQUENCE other.s; CREATE SEQUENCE other.s",
					"DROP TABLE t; CREATE TABLE t (id serial); ALTER TABLE t ADD n int GENERATED ALWAYS AS IDENTITY"),
			))
	}
	steps = append(steps, "GRANT INSERT ON SEQUENCE free TO ann", "GRANT USAGE ON SEQUENCE t TO ann", "GRANT USAGE ON SEQUENCE missing TO ann",
		"GRANT USAGE ON SEQUENCE free TO missing", "GRANT SELECT ON TABLE t, free TO bob", "SELECT has_sequence_privilege('t', 'USAGE')",
		"SELECT has_sequence_privilege('free', 'INSERT')")

	answers := func(dsn string) (all []string) {
		admin := testcluster.Connect(t, dsn)
		admin.Do(`CREATE USER ann; CREATE USER bob; CREATE ROLE staff; CREATE SCHEMA other; GRANT USAGE ON SCHEMA other TO PUBLIC;
			CREATE SEQUENCE free; CREATE SEQUENCE other.s; CREATE TABLE t (id serial, n int GENERATED ALWAYS AS IDENTITY)`)
		conns := []*testcluster.Conn{connectAs(t, dsn, users[0]), connectAs(t, dsn, users[1])}
		for _, step := range steps {
			all = append(all, fmt.Sprint(step, ": ", testcluster.Code(admin.Try(step)), admin.Rows(`
				SELECT relname::text, grantee = 0, privilege_type FROM pg_class, aclexplode(relacl) WHERE relkind = 'S' AND grantee <> relowner
				UNION ALL SELECT defaclobjtype::text, defaclnamespace = 0, privilege_type FROM pg_default_acl, aclexplode(defaclacl) ORDER BY 1, 2, 3`)))
			for i, conn := range conns {
				for _, name := range sequences {
					answer := fmt.Sprint(users[i], " ", name, conn.Rows(fmt.Sprintf(
						"SELECT has_sequence_privilege('%s', p) FROM unnest(ARRAY['usage', 'select', 'update']) p", name)))
					for _, use := range []string{"SELECT nextval('%s')", "SELECT currval('%s')", "SELECT setval('%s', 5)", "SELECT last_value FROM %s"} {
						answer += fmt.Sprint(" ", testcluster.Code(conn.Try(fmt.Sprintf(use, name))) == pgerr.InsufficientPrivilege)
					}
					all = append(all, answer)
				}
			}
		}
		return all
	}
	want := answers(testcluster.Postgres(t))
	got := answers(testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).DSNs()[0])
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("after %q:\ngot  %s\nwant %s", steps[:i/(1+len(users)*len(sequences))+1], got[i], want[i])
		}
	}
	if !slices.ContainsFunc(want, func(answer string) bool { return strings.HasSuffix(answer, "false false false false") }) {
		t.Error("no user ever had every privilege")
	}
}

func TestSequencesOfFormatSixKeepTheirUsers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: "e213b35d", Nodes: 1, Shards: 1})
	c.Node(1).Connect().Do(`CREATE USER app; CREATE SEQUENCE old; CREATE TABLE mine (id serial); CREATE TABLE theirs (id serial); GRANT INSERT ON mine TO app;
		CREATE SCHEMA tenant; GRANT USAGE ON SCHEMA tenant TO app; SET search_path = tenant;
		CREATE FUNCTION stored() RETURNS bigint RETURN nextval('old'); CREATE TABLE t (n bigint DEFAULT nextval('old')); GRANT INSERT ON t TO app`)
	c.Node(1).Stop()
	c.Node(1).Upgrade()
	c.Node(1).Restart()
	c.AwaitNewest()
	admin, app := c.Node(1).Connect(), connectAs(t, c.DSNs()[0], "app")
	admin.Do("CREATE SEQUENCE new; CREATE TABLE newer (id serial); GRANT INSERT ON newer TO app")
	app.Do("INSERT INTO mine DEFAULT VALUES; INSERT INTO newer DEFAULT VALUES")
	app.Do("SELECT nextval('old'), currval('mine_id_seq'), nextval('newer_id_seq'), last_value FROM old")
	for _, refused := range []string{"SELECT nextval('new')", "SELECT nextval('theirs_id_seq')", "SELECT setval('old', 1)", "GRANT UPDATE ON old TO app"} {
		app.Fails(pgerr.InsufficientPrivilege, refused)
	}
	app.Do("SET search_path = tenant; SELECT stored(); INSERT INTO t DEFAULT VALUES")
	admin.Do("REVOKE ALL ON SEQUENCE old FROM PUBLIC; SET search_path = tenant")
	app.Fails(pgerr.InsufficientPrivilege, "INSERT INTO t DEFAULT VALUES")
	for _, offThePath := range []string{
		"SELECT nextval('old')", "SELECT setval('old', 1)", "CREATE TABLE u (n bigint DEFAULT nextval('old'))",
		"CREATE VIEW v AS SELECT nextval('old')", "CREATE FUNCTION f() RETURNS bigint RETURN nextval('old')",
	} {
		admin.Fails(pgerr.UndefinedTable, offThePath)
	}

	// A backup has the body as format 6 stored it, and a restore loads it with these settings.
	admin.Do("DROP FUNCTION stored; SET check_function_bodies = off; SET search_path = pg_catalog")
	admin.Do("CREATE FUNCTION tenant.stored() RETURNS bigint RETURN pg_catalog.nextval('old')")
	if drawn, last := admin.Int("SELECT tenant.stored()"), admin.Int("SELECT currval('public.old')"); drawn != last {
		t.Errorf("the loaded function gave %d, and the sequence of public is at %d", drawn, last)
	}
}
