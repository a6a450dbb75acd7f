package security

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

var historySeed = flag.Uint64("history-seed", 1, "of TestRandomHistoriesGiveTheRightsThatPostgresGives")

const administrator = "ledgerline"

var (
	historyUsers = []string{administrator, "ann", "bob", "cy"}
	historyRoles = []string{"ann", "bob", "cy", "team"}
	// A view reads one of the relations before it.
	historyRelations = []string{"public.t0", "s.t1", "public.v0", "s.v1", "public.m", "public.v2"}
	historyRoutines  = []string{"public.f0", "public.f1", "s.f2", "public.on_t0", "public.on_t1"}
)

const (
	historyRoleSetUp = "CREATE USER ann; CREATE USER bob; CREATE USER cy; CREATE ROLE team"
	historySetUp     = `CREATE SCHEMA s; GRANT ALL ON SCHEMA s, public TO ann, bob; CREATE TYPE s.mood AS ENUM ('ok'); CREATE SEQUENCE s.q;
		CREATE TABLE t0 (id serial); CREATE TABLE s.t1 (id int); CREATE VIEW v0 AS TABLE t0; CREATE VIEW s.v1 AS TABLE v0;
		CREATE MATERIALIZED VIEW m AS TABLE s.v1; CREATE VIEW v2 AS TABLE m; GRANT SELECT ON v0, s.v1, v2 TO PUBLIC`
	historyTriggers = `CREATE TRIGGER g BEFORE INSERT ON t0 EXECUTE FUNCTION on_t0(); CREATE TRIGGER g AFTER INSERT ON s.t1 EXECUTE FUNCTION on_t1()`
)

// defineRoutine has the body look its relation up at each call, which PostgreSQL's cache of plans would prevent.
func defineRoutine(name, security, relation string) string {
	result := map[bool]string{true: "trigger", false: "int"}[strings.Contains(name, "on_")]
	return fmt.Sprintf("CREATE OR REPLACE FUNCTION %s() RETURNS %s LANGUAGE plpgsql SECURITY %s AS $$ BEGIN EXECUTE 'SELECT count(*) FROM %s'; RETURN NULL; END $$",
		name, result, security, relation)
}

// randomStep returns a change, and the user that tries it.
func randomStep(random *rand.Rand) (user, statement string) {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	objects := [][2]string{
		{"TABLE " + pick(historyRelations...), pick("SELECT", "ALL")}, {"TABLE " + pick(historyRelations[:2]...), pick("SELECT", "INSERT", "ALL")},
		{"FUNCTION " + pick(historyRoutines...) + "()", "EXECUTE"}, {"SCHEMA s", pick("USAGE", "ALL")}, {"SEQUENCE s.q", "ALL"}, {"SEQUENCE public.t0_id_seq", "UPDATE"},
	}
	object := objects[random.IntN(len(objects))]
	switch random.IntN(12) {
	case 0, 1, 2:
		object = objects[random.IntN(len(objects)-1)] // the last has its table's owner
		return administrator, "ALTER " + object[0] + " OWNER TO " + pick(append(historyRoles, administrator)...)
	case 3, 4, 5:
		return administrator, fmt.Sprintf("GRANT %s ON %s TO %s", object[1], object[0], pick(append(historyRoles, "PUBLIC")...))
	case 6, 7:
		return administrator, fmt.Sprintf("REVOKE %s ON %s FROM PUBLIC, %s", object[1], object[0], pick(historyRoles...))
	case 8:
		member := pick(historyUsers[1:]...)
		return administrator, pick("GRANT team TO "+member, "REVOKE team FROM "+member, "ALTER USER cy "+pick("SUPERUSER", "NOSUPERUSER", "NOSUPERUSER"))
	case 9:
		view := []int{2, 3, 5}[random.IntN(3)]
		return pick(historyUsers...), fmt.Sprintf("CREATE OR REPLACE VIEW %s AS TABLE %s", historyRelations[view], pick(historyRelations[:view]...))
	case 10:
		return pick(historyUsers...), "REFRESH MATERIALIZED VIEW public.m"
	}
	return pick(historyUsers...), defineRoutine(pick(historyRoutines...), pick("DEFINER", "DEFINER", "INVOKER"), pick(historyRelations...))
}

// A probe is a statement that a user tries, and rolls back.
type probe struct{ user, statement string }

func historyProbes() (probes []probe) {
	statements := []string{
		"SELECT public.f0()", "SELECT public.f1()", "SELECT s.f2()", "SELECT 'ok'::s.mood", "SELECT setval('s.q', 1)", "SELECT setval('public.t0_id_seq', 1)",
		"INSERT INTO public.t0 VALUES (1)", "WITH one AS (SELECT n FROM generate_series(1, 1) AS n) INSERT INTO s.t1 SELECT n FROM one",
		"COMMENT ON TABLE s.t1 IS ''", "COMMENT ON FUNCTION s.f2() IS ''", "CREATE TYPE s.more AS ENUM ()",
	}
	for _, relation := range historyRelations {
		statements = append(statements, "TABLE "+relation)
	}
	for _, user := range historyUsers {
		for _, statement := range statements {
			probes = append(probes, probe{user, statement})
		}
	}
	return probes
}

// sessions has a connection for each user, to one database of one server.
type sessions map[string]*testcluster.Conn

func connectAll(t *testing.T, dsn string) sessions {
	all := sessions{}
	for _, user := range historyUsers {
		all[user] = testcluster.Connect(t, dsn+"&user="+user)
	}
	return all
}

func (s sessions) try(begin string, p probe) pgerr.Code {
	defer s[p.user].Do("ROLLBACK")
	return testcluster.Code(s[p.user].Try(begin + "; " + p.statement))
}

func (s sessions) outcomes() map[probe]pgerr.Code {
	codes := map[probe]pgerr.Code{}
	for _, p := range historyProbes() {
		codes[p] = s.try("BEGIN", p)
	}
	return codes
}

// wantStillRefused compares a copy with the outcomes in its original. With exact set, the copy must also allow what that did.
func wantStillRefused(t *testing.T, name string, original map[probe]pgerr.Code, copied sessions, exact bool) {
	t.Helper()
	for p, code := range copied.outcomes() {
		isUnfilled := code == pgerr.NotInPrerequisiteState // the materialized view, if its owner may not refresh it
		if original[p] != "" && code == "" && (exact || p.user != administrator) || exact && original[p] == "" && code != "" && !isUnfilled {
			t.Errorf("%v gives %q in the original, and %q after %s", p, original[p], code, name)
		}
	}
}

func TestRandomHistoriesGiveTheRightsThatPostgresGives(t *testing.T) {
	t.Parallel()
	const rounds, stepsInRound = 24, 5
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}}).Node(1)
	postgresDSN := testcluster.Postgres(t)
	setUp := historyRoleSetUp + "; " + historySetUp
	for _, name := range historyRoutines {
		setUp += "; " + defineRoutine(name, "INVOKER", "public.v0")
	}
	for _, dsn := range []string{node.DSN, postgresDSN} {
		testcluster.Connect(t, dsn).Do(setUp + "; " + historyTriggers)
	}
	ours, postgres := connectAll(t, node.DSN), connectAll(t, postgresDSN)
	random, past, counts := rand.New(rand.NewPCG(*historySeed, 0)), map[int64]map[probe]pgerr.Code{}, map[pgerr.Code]int{}
	for range rounds {
		for range stepsInRound {
			user, statement := randomStep(random)
			// A REVOKE from an owner is refused here, and so is a new view of what its maker may not read.
			err := ours[user].Try(statement)
			if code := testcluster.Code(err); code == pgerr.FeatureNotSupported || code == pgerr.InsufficientPrivilege && strings.Contains(statement, "REPLACE VIEW") {
				continue
			}
			t.Logf("%s: %s", user, statement)
			if want := postgres[user].Try(statement); testcluster.Code(err) != testcluster.Code(want) {
				t.Fatalf("that gives %v, and in PostgreSQL %v", err, want)
			}
		}
		got := ours.outcomes()
		for p, want := range postgres.outcomes() {
			counts[want]++
			if got[p] != want {
				t.Fatalf("%v gives %q, and in PostgreSQL %q", p, got[p], want)
			}
		}
		past[ours[administrator].Int("SELECT ledgerline.snapshot()")] = got
	}
	if all := rounds * len(historyProbes()); min(counts[""], counts[pgerr.InsufficientPrivilege]) < all/5 {
		t.Errorf("the probes are too one-sided: %v", counts)
	}

	for _, server := range []sessions{ours, postgres} {
		server[administrator].Do("ALTER USER cy NOSUPERUSER")
	}
	target := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	copyByBackupAndDump(t, node, target, ours)

	target.Connect().Do("CREATE DATABASE imported")
	imported := target.DSNFor(administrator, "imported")
	importFrom(t, postgresDSN, imported)
	wantStillRefused(t, "an import", postgres.outcomes(), connectAll(t, imported), false)

	// A right that comes later opens no earlier snapshot. One at a time is granted, so that no other refusal hides a gap.
	for _, grant := range []string{"USAGE ON SCHEMA s", "SELECT ON public.t0, s.t1", "SELECT ON ALL TABLES IN SCHEMA public, s"} {
		ours[administrator].Do("GRANT " + grant + " TO PUBLIC")
		for snapshot, codes := range past {
			for p, code := range codes {
				begin := fmt.Sprintf("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%d'", snapshot)
				if code != "" && p.user != administrator && strings.HasPrefix(p.statement, "TABLE") && ours.try(begin, p) == "" {
					t.Fatalf("after GRANT %s, %v succeeds at a snapshot at which it gave %s", grant, p, code)
				}
			}
		}
	}
}

// copyByBackupAndDump first drops an owner, which PostgreSQL cannot do.
func copyByBackupAndDump(t *testing.T, node, target *testcluster.Node, ours sessions) {
	ours[administrator].Do(`CREATE USER gone; GRANT SELECT ON ALL TABLES IN SCHEMA public, s TO gone;
		ALTER VIEW public.v2 OWNER TO gone; ALTER TABLE public.t0 OWNER TO gone; GRANT SELECT ON public.v2 TO PUBLIC`)
	ours[administrator].Do("DROP USER gone")
	defer ours[administrator].Do("ALTER VIEW public.v2 OWNER TO " + administrator)
	original := ours.outcomes()
	if code := original[probe{administrator, "TABLE public.v2"}]; code != pgerr.InsufficientPrivilege {
		t.Errorf("the view of a dropped role gives %q", code)
	}

	if err := backUpAndRestore(t, node, target); err != nil && !strings.Contains(err.Error(), "REFRESH") {
		t.Fatal(err)
	}
	wantStillRefused(t, "a restore", original, connectAll(t, target.DSN), true)

	dump, err := exec.CommandContext(t.Context(), testcluster.PostgresBin+"pg_dump", node.DSN).Output()
	if err != nil {
		t.Fatal(err)
	}
	target.Connect().Do("CREATE DATABASE loaded")
	loaded := target.DSNFor(administrator, "loaded")
	psql := exec.CommandContext(t.Context(), testcluster.PostgresBin+"psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-v", "ECHO=errors", loaded)
	psql.Stdin = strings.NewReader(string(dump))
	if output, err := psql.CombinedOutput(); err != nil && !strings.Contains(string(output), "REFRESH") { // which comes last
		t.Fatalf("%v\n%s", err, output)
	}
	wantStillRefused(t, "a dump", original, connectAll(t, loaded), true)
}
