package sql

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

func differs(got, want string) error {
	if got == want {
		return nil
	}
	return fmt.Errorf("got %q, and PostgreSQL gives %q", got, want)
}

func TestKnownBugAMaterializedRegclassKeepsItsOldName(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("CREATE MATERIALIZED VIEW m AS SELECT 't'::regclass AS r")
	conn.Do("ALTER TABLE t RENAME TO renamed")
	knownbug.Expect(t, differs(conn.Text("SELECT r::text FROM m"), "renamed"))
}

func TestKnownBugAViewCanNameAMissingRelation(t *testing.T) {
	conn, _ := twoSessions(t)
	err := conn.Try("CREATE VIEW w AS SELECT 'nosuch'::regclass")
	if err == nil {
		conn.Fails(pgerr.UndefinedTable, "TABLE w")
	}
	knownbug.Expect(t, differs(string(testcluster.Code(err)), string(pgerr.UndefinedTable)))
}

func TestKnownBugLikeCopiesNoComments(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("COMMENT ON COLUMN t.v IS 'kept'; CREATE TABLE copied (LIKE t INCLUDING COMMENTS)")
	knownbug.Expect(t, differs(conn.Text("SELECT count(*) FROM pg_description WHERE description = 'kept'"), "2"))
}

func TestKnownBugADropThatNamesAViewTwiceFails(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("CREATE VIEW w AS SELECT 1")
	expectError(t, conn, pgerr.UndefinedTable, "DROP VIEW w, w")
}
