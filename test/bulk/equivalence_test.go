package bulk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func rowTrigger(name, when, body string) string {
	return fmt.Sprintf(`CREATE FUNCTION %[1]s() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE v int; BEGIN %[3]s; RETURN coalesce(NEW, OLD); END$$;
		CREATE TRIGGER %[1]s %[2]s FOR EACH ROW EXECUTE FUNCTION %[1]s()`, name, when, body)
}

// A part is a statement, or a feature of the schema. If all parts of a case are harmless, its job must succeed.
type part struct {
	isHarmless bool
	sql        string
}

const (
	equivalenceTables = `CREATE TABLE t (id int PRIMARY KEY, parent int, n int); CREATE TABLE child (id int PRIMARY KEY, owner int, referrer int);
		CREATE TABLE chosen (id int UNIQUE); CREATE TABLE counter (n int); CREATE TABLE log (n int);
		CREATE FUNCTION children() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM child); END';
		CREATE FUNCTION refers(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (SELECT FROM child WHERE referrer = $1); END';
		CREATE FUNCTION next() RETURNS int LANGUAGE plpgsql AS 'DECLARE v int := (SELECT n FROM counter); BEGIN UPDATE counter SET n = v + 1; RETURN 7; END'`
	equivalenceRows = `INSERT INTO t SELECT g, CASE WHEN g > 12 THEN g - 12 END, g FROM generate_series(1, 24) g; INSERT INTO counter VALUES (0);
		INSERT INTO child SELECT g, g, g + 12 FROM generate_series(1, 12) g; INSERT INTO chosen SELECT 2 * g FROM generate_series(1, 12) g`
	equivalenceState = `SELECT (SELECT array_agg(concat(id, '/', parent, '/', n) ORDER BY id) FROM t), (SELECT array_agg(id ORDER BY id) FROM child),
		(SELECT array_agg(id ORDER BY id) FROM chosen), (SELECT n FROM counter), (SELECT array_agg(n ORDER BY n) FROM log)`
)

var features = []part{
	{false, "ALTER TABLE t ADD FOREIGN KEY (parent) REFERENCES t ON DELETE SET NULL"},
	{false, "ALTER TABLE child ADD FOREIGN KEY (owner) REFERENCES t ON DELETE CASCADE"},
	{false, rowTrigger("unchoose", "AFTER UPDATE OR DELETE ON t", "DELETE FROM chosen WHERE id = 26 - OLD.id OR id = OLD.id + 2")},
	{false, rowTrigger("orphan", "AFTER UPDATE ON t", "DELETE FROM child WHERE owner = OLD.id")},
	{false, rowTrigger("census", "AFTER UPDATE OR DELETE ON t", "INSERT INTO log SELECT sum(n) FROM t")},
	{false, rowTrigger("inherit", "AFTER UPDATE OR DELETE ON t", "UPDATE t SET n = n + 100 WHERE parent = OLD.id AND pg_trigger_depth() = 1")},
	{false, rowTrigger("spare", "BEFORE DELETE ON t", "IF EXISTS (SELECT FROM child WHERE referrer = OLD.id) THEN RETURN NULL; END IF") +
		"; ALTER TABLE child ADD FOREIGN KEY (owner) REFERENCES t ON DELETE CASCADE"},
	{false, `CREATE FUNCTION once() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (-1); RETURN NULL; END';
		CREATE TRIGGER once AFTER UPDATE OF n ON t EXECUTE FUNCTION once();
		ALTER TABLE child ADD FOREIGN KEY (owner) REFERENCES t ON DELETE CASCADE; CREATE TRIGGER once AFTER DELETE ON child EXECUTE FUNCTION once()`},
	{true, rowTrigger("tally", "BEFORE UPDATE OR DELETE ON t", "v := (SELECT n FROM counter); UPDATE counter SET n = v + 1")},
	{true, rowTrigger("audit", "AFTER UPDATE OR DELETE ON t", "INSERT INTO log VALUES (OLD.id)")},
	{true, "ALTER TABLE t ADD FOREIGN KEY (parent) REFERENCES t ON DELETE CASCADE"},
}

var statements = []string{
	"DELETE FROM t WHERE parent IS NULL",
	"DELETE FROM t WHERE n < 20",
	"DELETE FROM t WHERE id IN (SELECT owner FROM child ORDER BY id LIMIT 6)",
	"DELETE FROM t WHERE NOT EXISTS (SELECT FROM child WHERE referrer = t.id)",
	"DELETE FROM t WHERE id IN (SELECT id FROM chosen)",
	"DELETE FROM t WHERE children() > 10",
	"UPDATE t SET n = refers(id + 1)::int",
	"UPDATE t SET n = n * 2 WHERE parent NOT IN (SELECT id FROM chosen)",
	"UPDATE t SET n = next()",
}

// Each feature comes once alone, and then some come in drawn pairs. Each meets every statement.
func TestABulkJobHasItsStatementsResultOrFails(t *testing.T) {
	t.Parallel()
	conn := startBatching(t, 1).Node(1).Connect()
	random := rand.New(rand.NewPCG(6100, 0))
	var schemas [][]part
	for _, feature := range features {
		schemas = append(schemas, []part{feature})
	}
	for range 3 {
		order := random.Perm(len(features))
		schemas = append(schemas, []part{features[order[0]], features[order[1]]})
	}
	for i, schema := range schemas {
		ddl := fmt.Sprintf("CREATE SCHEMA s%d; SET search_path = s%[1]d; %s", i, equivalenceTables)
		for _, feature := range schema {
			ddl += "; " + feature.sql
		}
		conn.Do(ddl)
		conn.Do(equivalenceRows)
		for _, statement := range statements {
			before := conn.Text(equivalenceState)
			conn.Do("BEGIN")
			plainErr := conn.Try(statement)
			want, _ := conn.TryRows(equivalenceState)
			conn.Do("ROLLBACK")
			err := conn.Try(run, statement)
			switch got := conn.Text(equivalenceState); {
			case err == nil && (plainErr != nil || got != want[0]):
				t.Errorf("%v\n%s\nthe job left  %s\nthe statement %s, %v", schema, statement, got, want, plainErr)
			case err != nil && got != before && testcluster.Code(err) != pgerr.PartlyDone:
				t.Errorf("%v\n%s\nthe job has written, and says: %v", schema, statement, err)
			case err != nil && !slices.ContainsFunc(schema, func(p part) bool { return !p.isHarmless }):
				t.Errorf("%v\n%s\nthe job has failed needlessly: %v", schema, statement, err)
			case got == before:
				continue
			}
			conn.Do("DELETE FROM child; DELETE FROM t; DELETE FROM chosen; DELETE FROM counter; DELETE FROM log; " + equivalenceRows)
		}
	}
	conn.Fails(pgerr.FeatureNotSupported, begin, "UPDATE t SET n = (SELECT 1000 * random())")
	conn.Fails(pgerr.FeatureNotSupported, begin, "DELETE FROM t WHERE id IN (SELECT id FROM chosen LIMIT 3)")
}

// No one batch both reads and writes the table, and the two rows may be in different tasks.
func TestBatchesThatClashOnlyTogetherFailTheJob(t *testing.T) {
	t.Parallel()
	conn := startBatching(t, 1).Node(1).Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE log (n int); INSERT INTO t SELECT g` + series(1, 40) + `;
		CREATE FUNCTION logged() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM log); END';` +
		rowTrigger("first", "AFTER UPDATE ON t", "IF OLD.id = 1 THEN INSERT INTO log VALUES (1); END IF"))
	failure := conn.Fails(pgerr.PartlyDone, run, "UPDATE t SET n = CASE WHEN id = 40 THEN logged() ELSE 0 END")
	if want := fmt.Sprintf("has changed %d rows", conn.Int("SELECT count(n) FROM t")); !strings.Contains(failure.Message, want) {
		t.Errorf("%q does not say %q", failure.Message, want)
	}
	expect(t, conn, "SELECT count(*) FROM t WHERE n > 0", "0")
}

// Each job is to set n to 1 in the even rows. Its first batches are held at their commit while the schema changes.
func TestABulkJobKeepsItsMeaningOrFails(t *testing.T) {
	t.Parallel()
	n := startBatching(t, 1).Node(1)
	conn, point := n.Connect(), n.Point("bulk.committing")
	const swap = "ALTER TABLE even RENAME TO old; CREATE TABLE even AS SELECT g AS id FROM generate_series(1, 24) g"
	for i, c := range []struct {
		condition, change string
		isHarmless        bool
	}{
		{"id IN (SELECT id FROM even)", swap, false},
		{"id IN (SELECT id FROM even)", "CREATE TABLE front#.even AS SELECT 23 AS id", false},
		{"EXISTS (SELECT FROM even WHERE even.id = k)", "ALTER TABLE even ADD k int DEFAULT 2", false},
		{"k % 2 = 0", "ALTER TABLE t RENAME k TO old; ALTER TABLE t RENAME odd TO k", false},
		{"state = 'even'", "ALTER TYPE state RENAME VALUE 'even' TO 'old'; ALTER TYPE state RENAME VALUE 'odd' TO 'even'", false},
		{"id IN (SELECT id FROM v)", "CREATE OR REPLACE VIEW v AS SELECT id - 1 AS id FROM even", false},
		{"is_even(id)", "CREATE FUNCTION is_even(int) RETURNS bool LANGUAGE sql AS 'SELECT true'", false},
		{"is_even(id)", swap, false},
		{"calls(id)", "CREATE OR REPLACE FUNCTION is_even(bigint) RETURNS bool STABLE LANGUAGE sql AS 'SELECT true'", false},
		{"calls(id)", "CREATE INDEX ON even (id); CREATE UNIQUE INDEX ON t (twice(k)); COMMENT ON TABLE t IS 'x'; CREATE TABLE other (id int)", true},
		{"id IN (SELECT id FROM even)", "CREATE UNIQUE INDEX ON even (id); DROP INDEX by_k; CREATE TABLE elsewhere#.even (id int)", true},
	} {
		numbered := strings.NewReplacer("#", fmt.Sprint(i))
		conn.Do(numbered.Replace(`CREATE SCHEMA front#; CREATE SCHEMA elsewhere#; CREATE SCHEMA s#; SET search_path = s#; CREATE TYPE state AS ENUM ('even', 'odd');
			CREATE TABLE t (id int PRIMARY KEY, k int, odd int, state state, n int DEFAULT 0); CREATE INDEX by_k ON t (k);
			INSERT INTO t SELECT g, g, g + 1, CASE g % 2 WHEN 0 THEN 'even' ELSE 'odd' END::state FROM generate_series(1, 24) g;
			CREATE TABLE even AS SELECT 2 * g AS id FROM generate_series(1, 12) g; CREATE VIEW v AS SELECT id FROM even;
			CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
			CREATE FUNCTION is_even(bigint) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 IN (SELECT id FROM even)';
			CREATE FUNCTION calls(int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN is_even($1); END'; SET search_path = front#, s#`))
		point.Hold()
		job := conn.Int(begin, "UPDATE t SET n = 1 WHERE "+c.condition)
		point.AwaitHeld()
		conn.Do(numbered.Replace("SET search_path = s#"))
		for change := range strings.SplitSeq(numbered.Replace(c.change), "; ") {
			conn.Do(change)
		}
		point.Release()
		err := conn.Try(wait, job)
		changed := conn.Int("SELECT sum(n) FROM t")
		if wrong := conn.Int("SELECT count(*) FROM t WHERE n = 1 AND id % 2 = 1"); wrong > 0 || err == nil && changed != 12 || err != nil && c.isHarmless {
			t.Errorf("%+v: the job has changed %d rows, %d of them wrongly: %v", c, changed, wrong, err)
		}
		expect(t, conn, fmt.Sprintf("SELECT rows_changed, error IS NULL OR error LIKE '%%has changed %d rows%%' FROM ledgerline.jobs WHERE id = %d", changed, job), fmt.Sprint(changed, "|t"))
	}
}

func TestABulkJobLooksItsRowsUpInALongList(t *testing.T) {
	t.Parallel()
	conn := startBatching(t, 1).Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, k int, n int DEFAULT 0); CREATE TABLE list (k int UNIQUE)")
	conn.Do("INSERT INTO t SELECT g, nullif(g, 1)" + series(1, 40) + "; INSERT INTO list SELECT 2 * g" + series(1, 20000))
	conn.Do("ANALYZE")
	for _, change := range []string{"SELECT", "INSERT INTO list VALUES (NULL)"} {
		conn.Do(change)
		for _, condition := range []string{"k IN (SELECT k FROM list)", "k NOT IN (SELECT k FROM list)", "id = 3 OR k = ANY (SELECT k FROM list)"} {
			conn.Do("UPDATE t SET n = ((" + condition + ") IS TRUE)::int")
			conn.Do(run, "UPDATE t SET n = n + 10 WHERE "+condition)
			expect(t, conn, "SELECT count(*) FROM t WHERE n NOT IN (0, 11)", "0")
		}
	}
	// This fails for each row of the list that the job has no need to read.
	conn.Do(run, "UPDATE t SET n = 0 WHERE k IN (SELECT k FROM list WHERE 1 / (k - 30000) < 1)")
}
