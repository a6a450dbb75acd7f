package routines

import (
	"testing"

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

func TestTheActionForOneParentEndsBeforeTheNextBegins(t *testing.T) {
	t.Parallel()
	conn := startFamilies(t)
	conn.Do("CREATE TRIGGER a BEFORE DELETE ON child FOR EACH ROW WHEN (seen() IN ('06', '03')) EXECUTE FUNCTION note()")
	conn.Do("DELETE FROM parent")
	gives(t, conn, firedTriggers, "a|6")
}

func TestAnActionReachesAChildThatAnEarlierActionsTriggerAdded(t *testing.T) {
	t.Parallel()
	conn := startFamilies(t)
	conn.Do(`CREATE FUNCTION adds() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			IF NOT EXISTS (SELECT FROM log) THEN
				INSERT INTO log DEFAULT VALUES; INSERT INTO parent VALUES (3 - OLD.parent); INSERT INTO child VALUES (9, 3 - OLD.parent);
			END IF;
			RETURN coalesce(NEW, OLD); END$$;
		CREATE TRIGGER a BEFORE DELETE OR UPDATE ON child FOR EACH ROW EXECUTE FUNCTION adds()`)
	for _, write := range []string{"UPDATE parent SET id = id + 10", "DELETE FROM parent"} {
		conn.Do("BEGIN; " + write)
		gives(t, conn, "SELECT (SELECT count(*) FROM parent WHERE id < 3), count(*) FROM child WHERE parent < 3", "1|0")
		conn.Do("ROLLBACK")
	}
}

func TestARowTriggersConditionDoesNotSeeWhatItsActionsStatementTriggerWrote(t *testing.T) {
	t.Parallel()
	conn := startFamilies(t)
	conn.Do(`CREATE FUNCTION noted() RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (SELECT FROM log); END';
		CREATE TRIGGER first BEFORE DELETE ON child EXECUTE FUNCTION note();
		CREATE TRIGGER second AFTER DELETE ON child FOR EACH ROW WHEN (noted()) EXECUTE FUNCTION note()`)
	conn.Do("DELETE FROM parent WHERE id = 1")
	gives(t, conn, firedTriggers, "first|1")
}

// PostgreSQL refuses these updates, since it wants keys to be unique after each row.
func TestChildrenWithTriggersFollowParentsThatTakeEachOthersKeys(t *testing.T) {
	t.Parallel()
	conn := startFamilies(t)
	conn.Do(`ALTER TABLE child ADD other int REFERENCES parent ON UPDATE CASCADE; UPDATE child SET other = parent;
		CREATE TRIGGER a BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION note()`)
	for key, want := range map[string]string{"id + 1": "3|3 2|2", "id - 1": "1|1 0|0", "3 - id": "1|1 2|2"} {
		conn.Do("BEGIN; UPDATE parent SET id = " + key)
		gives(t, conn, "SELECT parent, other FROM child WHERE id < 3 ORDER BY id", want)
		gives(t, conn, firedTriggers, "a|12")
		conn.Do("ROLLBACK")
	}
}
