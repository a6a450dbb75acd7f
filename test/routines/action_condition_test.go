package routines

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// startFamilies gives two parents three children each. seen() returns two digits: how many parents and children are as they were.
func startFamilies(t *testing.T) *testcluster.Conn {
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE log (fired text);
		CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
		INSERT INTO parent VALUES (1), (2); INSERT INTO child SELECT i, 1 + i % 2 FROM generate_series(1, 6) i;
		CREATE FUNCTION seen() RETURNS text LANGUAGE sql STABLE AS
			'SELECT concat((SELECT count(*) FROM parent WHERE id < 3), count(*)) FROM child WHERE parent < 3';
		CREATE FUNCTION seen_anew() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN seen(); END';
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (tg_name); RETURN coalesce(new, old); END'`)
	return conn
}

const firedTriggers = "SELECT fired, count(*) FROM log GROUP BY 1 ORDER BY 1"

func TestATriggersConditionSeesTheParentsChangeButNotItsAction(t *testing.T) {
	t.Parallel()
	conn := startFamilies(t)
	conn.Do(`CREATE TRIGGER a BEFORE DELETE OR UPDATE ON child FOR EACH ROW WHEN (seen() = '16') EXECUTE FUNCTION note();
		CREATE TRIGGER b AFTER DELETE OR UPDATE ON child FOR EACH ROW WHEN (seen() = '16') EXECUTE FUNCTION note();
		CREATE TRIGGER c AFTER DELETE OR UPDATE ON child WHEN (seen() = '16') EXECUTE FUNCTION note();
		CREATE TRIGGER d BEFORE DELETE OR UPDATE ON child FOR EACH ROW WHEN (seen_anew() = '16') EXECUTE FUNCTION note()`)
	for _, level := range []string{"READ COMMITTED", "SERIALIZABLE"} {
		for _, write := range []string{"DELETE FROM parent WHERE id = 1", "UPDATE parent SET id = 3 WHERE id = 1"} {
			conn.Do("BEGIN ISOLATION LEVEL " + level + "; " + write)
			gives(t, conn, firedTriggers, "a|3 b|3 c|1 d|1")
			conn.Do("ROLLBACK")
		}
	}
}

// PostgreSQL ends the action for one parent before it begins the next.
func TestKnownBugATriggersConditionSeesAPartOfAnotherParentsAction(t *testing.T) {
	t.Parallel()
	conn := startFamilies(t)
	conn.Do("CREATE TRIGGER a BEFORE DELETE ON child FOR EACH ROW WHEN (seen() IN ('06', '03')) EXECUTE FUNCTION note()")
	conn.Do("DELETE FROM parent")
	var bug error
	if got := strings.Join(conn.Rows(firedTriggers), " "); got != "a|6" {
		bug = fmt.Errorf("the trigger has fired %q, and not for all six", got)
	}
	knownbug.Expect(t, bug)
}
