package security

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/pgimport"
	"ledgerline/internal/tools/testcluster"
)

// backUpAndRestore returns the restore's error.
func backUpAndRestore(t *testing.T, from, to *testcluster.Node) error {
	t.Helper()
	options := backup.Options{DSNs: []string{from.DSN}, Dir: t.TempDir(), Streams: 1, ResumeFor: time.Hour, RetryTimeout: time.Minute, Progress: io.Discard}
	if _, err := backup.Backup(t.Context(), options); err != nil {
		t.Fatal(err)
	}
	options.DSNs = []string{to.DSN}
	_, err := backup.Restore(t.Context(), options)
	return err
}

// importFrom returns what the import has printed.
func importFrom(t *testing.T, postgres, to string) string {
	t.Helper()
	var printed strings.Builder
	if _, err := pgimport.Import(t.Context(), pgimport.Options{
		From: postgres, DSNs: []string{to}, PgDump: testcluster.PostgresBin + "pg_dump", Streams: 1, RetryTimeout: time.Minute, Progress: &printed,
	}); err != nil {
		t.Fatal(err)
	}
	return printed.String()
}

func TestARestoreRunsNoUsersCodeAsASuperuser(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{Nodes: 1, Shards: 1}
	source, target := testcluster.Start(t, options).Node(1), testcluster.Start(t, options).Node(1)
	admin := source.Connect()
	admin.Do(`CREATE USER ann; CREATE USER gone; GRANT CREATE ON SCHEMA public TO PUBLIC;
		CREATE TABLE secret AS SELECT 1 AS n; CREATE TABLE calls (who text); GRANT ALL ON secret, calls TO ann, gone`)
	source.ConnectAs("ann", "ledgerline").Do("CREATE MATERIALIZED VIEW hers AS TABLE secret")
	source.ConnectAs("gone", "ledgerline").Do(`CREATE FUNCTION note() RETURNS text LANGUAGE sql AS 'INSERT INTO calls VALUES (current_user) RETURNING who';
		CREATE MATERIALIZED VIEW totals AS SELECT note(); CREATE VIEW report AS TABLE secret; CREATE TABLE plain (); CREATE TABLE events ();
		CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; CREATE TRIGGER g AFTER DELETE ON events EXECUTE FUNCTION fired()`)
	admin.Do("REVOKE ALL ON secret FROM ann; DROP USER gone")

	err := backUpAndRestore(t, source, target)
	for _, view := range []string{"hers", "totals"} {
		if err == nil || !strings.Contains(err.Error(), "REFRESH MATERIALIZED VIEW public."+view) {
			t.Errorf("the restore does not say that it has left %s empty: %v", view, err)
		}
	}
	restored := target.Connect()
	wantText(t, restored, "TABLE calls", "gone")
	wantText(t, restored, "SELECT tablename, tableowner FROM pg_tables WHERE tablename IN ('events', 'plain') ORDER BY 1", "events|pg_dropped_role plain|ledgerline")
	wantText(t, restored, "SELECT rolname FROM pg_proc JOIN pg_roles r ON r.oid = proowner WHERE proname = 'note'", "pg_dropped_role")
	for _, statement := range []string{"TABLE report", "REFRESH MATERIALIZED VIEW hers", "REFRESH MATERIALIZED VIEW totals"} {
		restored.Fails(pgerr.InsufficientPrivilege, statement)
	}
}

func TestAnImportOpensNoRoutine(t *testing.T) {
	t.Parallel()
	n, postgres := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1), testcluster.Postgres(t)
	testcluster.Connect(t, postgres).Do(`CREATE ROLE clerk;
		CREATE FUNCTION f(int) RETURNS int RETURN 1; CREATE FUNCTION f(text, OUT n int) RETURN 2; REVOKE ALL ON FUNCTION f(text) FROM PUBLIC;
		CREATE FUNCTION offered() RETURNS int SECURITY DEFINER RETURN 3; CREATE FUNCTION modest() RETURNS int SECURITY DEFINER RETURN 4;
		ALTER FUNCTION modest OWNER TO clerk; CREATE PROCEDURE p(INOUT n int) LANGUAGE sql AS 'SELECT 5'; REVOKE ALL ON PROCEDURE p FROM PUBLIC`)
	if printed := importFrom(t, postgres, n.DSN); !strings.Contains(printed, "public.modest() is SECURITY DEFINER") {
		t.Errorf("the import does not warn of the new owner:\n%s", printed)
	}
	n.Connect().Do("CREATE USER guest")
	guest := n.ConnectAs("guest", "ledgerline")
	wantText(t, guest, "SELECT f(1), offered()", "1|3")
	for _, call := range []string{"SELECT f(text 'x')", "SELECT modest()", "CALL p(1)"} {
		guest.Fails(pgerr.InsufficientPrivilege, call)
	}
}

func TestKnownBugAnImportFillsAUsersViewAsASuperuser(t *testing.T) {
	t.Parallel()
	n, postgres := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1), testcluster.Postgres(t)
	testcluster.Connect(t, postgres).Do(`CREATE ROLE clerk; CREATE FUNCTION who() RETURNS text LANGUAGE sql AS 'SELECT current_user::text';
		CREATE MATERIALIZED VIEW filled AS SELECT who(); ALTER FUNCTION who OWNER TO clerk; ALTER TABLE filled OWNER TO clerk; REFRESH MATERIALIZED VIEW filled`)
	importFrom(t, postgres, n.DSN)
	var bug error
	if rows, _ := n.Connect().TryRows("TABLE filled"); slices.Contains(rows, administrator) {
		bug = errors.New("the clerk's function has run as the administrator")
	}
	knownbug.Expect(t, bug)
}

func TestKnownBugARefreshMissesARegclassThatItsOwnerCannotSee(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("CREATE USER ann; CREATE TABLE other (); CREATE MATERIALIZED VIEW names AS SELECT 'other'::regclass::text; ALTER TABLE names OWNER TO ann")
	knownbug.Expect(t, conn.Try("REFRESH MATERIALIZED VIEW names"))
}

// Format 7 held only some views to their owners' privileges, and its backups marked those with an option.
func TestTheViewsOfFormat7GetTheirOwnersRights(t *testing.T) {
	t.Parallel()
	old := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Release: "6a23687c"}).Node(1)
	target := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	old.Connect().Do(`CREATE USER ann; GRANT CREATE ON SCHEMA public TO ann; CREATE TABLE secret (); GRANT SELECT ON secret TO ann;
		CREATE VIEW loaded AS TABLE secret; ALTER VIEW loaded OWNER TO ann`)
	old.ConnectAs("ann", "ledgerline").Do("CREATE VIEW made AS TABLE secret")
	old.Connect().Do("REVOKE SELECT ON secret FROM ann")
	old.ConnectAs("ann", "ledgerline").Do("TABLE loaded")
	if err := backUpAndRestore(t, old, target); err != nil {
		t.Fatal(err)
	}
	old.Upgrade()
	old.Restart()
	for _, n := range []*testcluster.Node{old, target} {
		for _, view := range []string{"loaded", "made"} {
			n.ConnectAs("ann", "ledgerline").Fails(pgerr.InsufficientPrivilege, "TABLE "+view)
		}
	}
}
