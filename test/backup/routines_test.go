package backup

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

func TestRoutinesComeBackAndTheirTriggersDoNotFireAgain(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do(string(must(os.ReadFile("../routines/testdata/definitions.sql"))))
	conn.Do("CREATE USER app; GRANT EXECUTE ON FUNCTION whole TO app; ALTER FUNCTION half OWNER TO app")
	conn.Fails(pgerr.FeatureNotSupported, "ALTER TABLE sized ADD later int") // which a view's star would gain
	describe := func() (all []string) {
		for _, query := range []string{
			"BEGIN", "CALL put(2)", "SELECT * FROM called, called_again", "ROLLBACK", "SELECT description FROM pg_description", "SELECT indexdef FROM pg_indexes",
			"SELECT pg_get_functiondef(oid), proacl, proowner::regrole FROM pg_proc WHERE prolang <> 12", "SELECT pg_get_triggerdef(oid), tgenabled FROM pg_trigger",
		} {
			all = append(all, slices.Sorted(slices.Values(conn.Rows(query)))...)
		}
		return all
	}
	want := describe()
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE sized CASCADE; DROP TYPE pair, size CASCADE; DROP ROUTINE half, rows_of, put, bump")
	conn.Do("DROP USER app")
	must(backup.Restore(t.Context(), options(c, dir)))
	if got := describe(); !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestARestoredCallKeepsItsOverload(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do(string(must(os.ReadFile("../routines/testdata/overloads.sql"))))
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t CASCADE; DROP TYPE size CASCADE; DROP ROUTINE f(int), f(numeric), lower(varchar), fire, check_callers CASCADE")
	must(backup.Restore(t.Context(), options(c, dir)))
	conn.Do("CALL check_callers()")
}

func TestARoutineComesBackWhateverItsDefaultsNeed(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do(`CREATE SCHEMA a; SET search_path = a; CREATE SEQUENCE ids; CREATE TABLE numbered (id serial);
		CREATE FUNCTION drawn(id bigint DEFAULT nextval('ids')) RETURNS bigint LANGUAGE sql AS 'SELECT id';
		CREATE FUNCTION of_column(id bigint DEFAULT nextval('numbered_id_seq')) RETURNS bigint LANGUAGE sql AS 'SELECT id';
		CREATE FUNCTION bound() RETURNS bigint RETURN nextval('ids') + drawn(0);
		CREATE FUNCTION own(n int) RETURNS int IMMUTABLE RETURN n + 1;
		CREATE FUNCTION caller(n int DEFAULT own(10)) RETURNS int RETURN n;
		SET check_function_bodies = off; -- only an earlier release, or its backup, makes such a default
		CREATE OR REPLACE FUNCTION own(n int DEFAULT own(1)) RETURNS int IMMUTABLE RETURN n + 1;
		CREATE TABLE t (a bigint DEFAULT drawn(), b bigint DEFAULT of_column(), c bigint DEFAULT bound(), d int DEFAULT own());
		CREATE VIEW v AS SELECT own(), caller()`)
	const routines = "SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = 'a'::regnamespace ORDER BY proname"
	want := conn.Rows(routines)
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP SCHEMA a CASCADE")
	restoreWhole(t, options(c, dir))
	if got := conn.Rows(routines); !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
	expect(t, conn, "INSERT INTO t DEFAULT VALUES RETURNING *", "1|1|2|3")
	expect(t, conn, "TABLE v", "3|11")
}

// pg_dump goes by pg_depend.
func TestADumpHasTheSerialInADefaultBeforeItsRoutine(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("CREATE SEQUENCE s; CREATE TABLE t (id serial); CREATE FUNCTION f(a bigint DEFAULT nextval('s'), b bigint DEFAULT nextval('t_id_seq')) RETURNS bigint RETURN a + b")
	expect(t, conn, fmt.Sprintf(neededByF, "s"), "1")
	expect(t, conn, fmt.Sprintf(neededByF, "t_id_seq"), "1")
}

const neededByF = "SELECT count(*) FROM pg_depend WHERE objid = (SELECT oid FROM pg_proc WHERE proname = 'f') AND refobjid = '%s'::regclass"

func TestKnownBugADumpHasARoutineBeforeTheSerialOfATableThatCallsIt(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("CREATE TABLE t (id serial, n bigint); CREATE FUNCTION f(a bigint DEFAULT nextval('t_id_seq')) RETURNS bigint RETURN a")
	conn.Do("ALTER TABLE t ALTER n SET DEFAULT f(1)")
	var bug error
	if conn.Int(fmt.Sprintf(neededByF, "t_id_seq")) == 0 {
		bug = errors.New("the function does not depend on the column's sequence")
	}
	knownbug.Expect(t, bug)
}
