package change

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// An acrossCase is a block that is open across another's migration, whose transactions are separated by "|".
type acrossCase struct {
	before, migration, after string
	code                     pgerr.Code
}

func runAcross(t *testing.T, setup string, cases []acrossCase) {
	f := startEmpty(t)
	block := f.owner.Connect()
	for i, c := range cases {
		path := fmt.Sprint("SET search_path = s", i)
		f.admin.Do(fmt.Sprintf("CREATE SCHEMA s%d; %s; %s", i, path, setup))
		block.Do(path)
		block.Do(c.before)
		for step := range strings.SplitSeq(c.migration, "|") {
			f.admin.Do(step)
		}
		if err := block.Try(c.after); testcluster.Code(err) != c.code {
			t.Errorf("%q, then another's %q: %q gave %v, want the code %q", c.before, c.migration, c.after, err, c.code)
		}
		block.Do("ROLLBACK")
	}
}

func TestATransactionCarriesNothingAcrossAChangeOfMeaning(t *testing.T) {
	const (
		setup = `CREATE TABLE item (id int PRIMARY KEY, price int, cents int, at timestamp); INSERT INTO item VALUES (1, 10, 1000, '2020-01-01');
			CREATE TABLE copy (id int, price int); CREATE TABLE log (n int); CREATE VIEW prices AS SELECT price FROM item;
			CREATE FUNCTION price_of(k int) RETURNS int LANGUAGE sql STABLE AS 'SELECT price FROM item WHERE id <= k'`
		read, insert = "SELECT price FROM item", "BEGIN; INSERT INTO item VALUES (2, 20)"
		repeatable   = "BEGIN ISOLATION LEVEL REPEATABLE READ; "
		serializable = "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO log VALUES (1); "
		cursor       = "BEGIN; DECLARE c CURSOR FOR SELECT price_of(i) FROM generate_series(1, 3) i; FETCH c"
		swapColumns  = "ALTER TABLE item RENAME price TO old; ALTER TABLE item RENAME cents TO price"
		swapInSteps  = "ALTER TABLE item RENAME price TO old | ALTER TABLE item RENAME cents TO price" // a block would wait for a writer
		swapTables   = "ALTER TABLE item RENAME TO old; ALTER TABLE copy RENAME TO item"
		sameView     = "CREATE OR REPLACE VIEW prices AS SELECT price FROM item"
		harmless     = "ALTER TABLE item ADD note text, DROP cents; ALTER TABLE item RENAME at TO made | CREATE INDEX ON item (price) |" + sameView
		retry        = pgerr.SerializationFailure
	)
	runAcross(t, setup, []acrossCase{
		{repeatable + read, swapColumns, read, retry},
		{repeatable + "TABLE prices", "CREATE OR REPLACE VIEW prices AS SELECT cents AS price FROM item", "TABLE prices", retry},
		{repeatable + "TABLE prices", swapColumns + "|" + sameView, "TABLE prices", retry},
		{repeatable + "SELECT at::text FROM item", "SET LOCAL timezone = 'UTC'; ALTER TABLE item ALTER at TYPE timestamptz", "SELECT at::text FROM item", retry},
		{cursor, swapColumns, "FETCH c", retry},
		{"BEGIN; " + read + " FOR UPDATE", swapColumns, "UPDATE item SET price = 11", retry},
		{"BEGIN; " + read, swapColumns, "INSERT INTO log VALUES (10)", retry},
		{"BEGIN; TABLE prices", swapColumns + "|" + sameView, "UPDATE item SET price = 11", retry},
		{insert, swapInSteps, read, retry},
		{insert, swapInSteps, "COMMIT", retry},
		{insert, "ALTER TABLE item RENAME TO old | CREATE VIEW item AS TABLE copy", "COMMIT", retry},
		{serializable + read, swapTables, "COMMIT", retry},
		{serializable + "TABLE prices", "CREATE OR REPLACE VIEW prices AS SELECT price FROM copy", "COMMIT", retry},
		{"BEGIN; INSERT INTO log VALUES (1)", "BEGIN; ALTER TABLE log ALTER n TYPE numeric; COMMIT", "TABLE log", retry},
		{"BEGIN; INSERT INTO log VALUES (1)", "TRUNCATE log", "TABLE log", retry},

		{serializable + "TABLE prices; " + read, harmless, "TABLE prices; UPDATE item SET price = 11; COMMIT", ""},
		{"BEGIN; TABLE prices; CREATE OR REPLACE VIEW prices AS SELECT price FROM copy", "COMMENT ON TABLE log IS 'a'", "UPDATE item SET price = 11; COMMIT", ""},
		{cursor, harmless, "FETCH c", ""},
		{repeatable + "TABLE prices", swapColumns, "TABLE prices; INSERT INTO log VALUES (10); COMMIT", ""},
		{repeatable + "TABLE prices", "DROP VIEW prices; " + sameView, "TABLE prices", ""},
		{"BEGIN; " + read, swapTables, read + "; COMMIT", ""},
		{serializable + read + "; " + swapColumns, "SELECT 1", "UPDATE item SET price = 1100; COMMIT", ""},
	})
}

func TestViewsThatAreMadeAgainKeepTheirMeaning(t *testing.T) {
	const read, top = "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE top", "; CREATE VIEW top AS SELECT id FROM w"
	const views, retry = "CREATE VIEW w AS SELECT id FROM t" + top, pgerr.SerializationFailure
	runAcross(t, "CREATE TABLE t (id int, v int); CREATE TABLE log (id int); "+views, []acrossCase{
		{read, "DROP VIEW top, w; " + views, "TABLE top; INSERT INTO log VALUES (1); COMMIT", ""},
		{read, "DROP VIEW top, w; CREATE VIEW w AS SELECT v AS id FROM t" + top, "TABLE top", retry},
		{read, "DROP VIEW top, w; ALTER TABLE t RENAME TO old; ALTER TABLE log RENAME TO t; " + views, "TABLE top", retry},
	})
}

func TestAnOpenInsertMissesNoDefault(t *testing.T) {
	const insert, retry = "BEGIN; INSERT INTO t (id) VALUES (2)", pgerr.SerializationFailure
	const volatile = "ALTER TABLE t ADD w float DEFAULT random() "
	runAcross(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1)", []acrossCase{
		{insert, volatile + "| ALTER TABLE t ALTER w DROP DEFAULT", "COMMIT", retry},
		{insert, volatile + "; ALTER TABLE t ALTER w SET DEFAULT 2", "TABLE t", retry},
		{insert, volatile + "| ALTER TABLE t ALTER w DROP DEFAULT, ALTER v TYPE numeric", "COMMIT", retry},
		{insert, volatile + "| ALTER TABLE t ALTER w DROP DEFAULT | ALTER TABLE t ALTER w TYPE text", "COMMIT", retry},
		{insert, "ALTER TABLE t ADD w int | ALTER TABLE t ALTER w SET DEFAULT 1", "COMMIT", retry},
		{insert, "ALTER TABLE t ALTER v SET DEFAULT 1", "COMMIT", retry},

		{"BEGIN; INSERT INTO t VALUES (2, 2); UPDATE t SET v = NULL WHERE id = 1", "ALTER TABLE t ALTER v SET DEFAULT 1", "COMMIT", ""},
		{insert, "ALTER TABLE t ADD w int DEFAULT 1, ADD x int | ALTER TABLE t ALTER w DROP DEFAULT", "COMMIT", ""},
	})
}

func TestAnOpenInsertDoesNotCommitAReplacedDefault(t *testing.T) {
	const insert, retry = "BEGIN; INSERT INTO t DEFAULT VALUES", pgerr.SerializationFailure
	const setup = `CREATE TYPE e AS ENUM ('a'); CREATE SEQUENCE q;
		CREATE TABLE t (id serial PRIMARY KEY, v int DEFAULT 1, at timestamp DEFAULT now(), x e DEFAULT 'a', n int DEFAULT nextval('q')); INSERT INTO t DEFAULT VALUES`
	runAcross(t, setup, []acrossCase{
		{insert, "ALTER TABLE t ALTER v SET DEFAULT 2 | UPDATE t SET v = 2", "COMMIT", retry},
		{insert, "ALTER TABLE t ALTER v TYPE text | ALTER TABLE t ALTER v SET DEFAULT 'two'", "TABLE t; COMMIT", retry},
		{insert, "ALTER TABLE t ALTER at SET DEFAULT now() + '1 day'", "COMMIT", retry},
		{insert, "ALTER TABLE t ADD w int DEFAULT 1 | ALTER TABLE t ALTER w SET DEFAULT 2", "COMMIT", retry},

		{"BEGIN; INSERT INTO t (v) VALUES (5); UPDATE t SET n = 0", "ALTER TABLE t ALTER v SET DEFAULT 2", "INSERT INTO t DEFAULT VALUES; COMMIT", ""},
		{insert, "ALTER TABLE t ADD a timestamp DEFAULT now(), ADD b timestamptz DEFAULT date '2020-01-01', ADD c char(3) DEFAULT 'a', ADD d serial", "COMMIT", ""},
		{"BEGIN; TABLE t", "ALTER TABLE t ALTER at SET DEFAULT now() + '1 day'", "INSERT INTO t DEFAULT VALUES; COMMIT", ""},
		{insert, "ALTER TABLE t ALTER v SET DEFAULT 1, ALTER at SET DEFAULT now(); ALTER SEQUENCE q RENAME TO r; ALTER TYPE e ADD VALUE 'b'", "COMMIT", ""},
		{insert, "ALTER TABLE t ALTER v TYPE numeric, ALTER at TYPE date, ALTER n TYPE bigint", "COMMIT", ""},
	})
}

func TestAnOpenInsertNoticesWhatHasComeAndGone(t *testing.T) {
	const (
		setup = `CREATE TABLE t (id int PRIMARY KEY, v int, d int DEFAULT 1, slug text); INSERT INTO t VALUES (1);
			CREATE FUNCTION sync() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.v = new.id; RETURN new; END'`
		insert, retry = "BEGIN; INSERT INTO t (id, slug) VALUES (2, 'two')", pgerr.SerializationFailure
		trigger       = "CREATE TRIGGER s BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION sync()"
		convert       = "| ALTER TABLE t ALTER slug TYPE text USING (id + n)::text | ALTER TABLE t DROP n"
	)
	runAcross(t, setup, []acrossCase{
		{insert, trigger + "| DROP TRIGGER s ON t", "COMMIT", retry},
		{insert, trigger + "| ALTER TABLE t DISABLE TRIGGER s | ALTER TABLE t ALTER v TYPE numeric", "TABLE t; COMMIT", retry},
		{insert, "ALTER TABLE t ALTER v SET DEFAULT 2 | ALTER TABLE t ALTER v DROP DEFAULT", "COMMIT", retry},
		{insert, "ALTER TABLE t ADD w int; ALTER TABLE t ALTER w SET DEFAULT 2 | ALTER TABLE t ALTER w DROP DEFAULT", "COMMIT", retry},
		{insert, "ALTER TABLE t ALTER d SET DEFAULT 2 | ALTER TABLE t ALTER d SET DEFAULT 1", "COMMIT", retry},
		{insert, "ALTER TABLE t ADD n serial" + convert, "COMMIT", retry},
		{insert, "ALTER TABLE t ADD name text | UPDATE t SET name = slug | ALTER TABLE t DROP slug", "COMMIT", retry},

		{insert, "ALTER TABLE t DROP slug | ALTER TABLE t DROP d", "COMMIT", ""},
		{insert, "ALTER TABLE t ADD name text, DROP slug", "COMMIT", ""},
		{insert, "ALTER TABLE t ADD name text | ALTER TABLE t DROP v", "COMMIT", ""},
		{insert, "ALTER TABLE t ADD n int DEFAULT 1" + convert, "COMMIT", ""},
		{insert, "ALTER TABLE t ALTER slug SET DEFAULT 'a' | ALTER TABLE t ALTER slug DROP DEFAULT", "COMMIT", ""},
		{"BEGIN; " + trigger + "; COMMIT; " + insert, "ALTER TABLE t DISABLE TRIGGER s | ALTER TABLE t ENABLE TRIGGER s", "COMMIT", ""},
		{"BEGIN; " + trigger + "; ALTER TABLE t ALTER d SET DEFAULT 2; COMMIT; " + insert, "DROP TRIGGER s ON t", "COMMIT", ""},
	})
}

// Whoever finds a table under its new name may archive it, although the rename has not returned.
func TestNoCommitUnderAnOldNameFollowsAReadUnderTheNew(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--lease", "1m"}}).Node(1)
	writer, renamer, archiver := n.Connect(), n.Connect(), n.Connect()
	for _, c := range []struct{ from, rename, to string }{
		{"a", "ALTER TABLE a.t RENAME TO old", "a.old"}, {"b", "ALTER TABLE b.t SET SCHEMA public", "public.t"}, {"c", "ALTER SCHEMA c RENAME TO d", "d.t"},
	} {
		writer.Do(fmt.Sprintf("CREATE SCHEMA %s; CREATE TABLE %[1]s.t (id int)", c.from))
		writer.Do("BEGIN; INSERT INTO " + c.from + ".t VALUES (1)")
		committing, before := n.Point("table.commit"), version(n)
		committing.HoldNext()
		committed := writer.Go("COMMIT")
		committing.AwaitHeld()
		renamed := renamer.Go(c.rename)
		(&fixture{T: t}).awaitVersion(n, before+1)
		archiver.Fails(pgerr.UndefinedTable, "TABLE "+c.to)
		committing.Release()
		if err := errors.Join(<-committed, <-renamed); err != nil || archiver.Int("SELECT count(*) FROM "+c.to) != 1 {
			t.Errorf("%q has not kept the row: %v", c.rename, err)
		}
	}
}

// In PostgreSQL the other session waits for each of these blocks.
func TestKnownBugABlockIsOvertakenByWhatWouldWaitForIt(t *testing.T) {
	const (
		setup = `CREATE TABLE t (id int PRIMARY KEY, v int DEFAULT 1); INSERT INTO t VALUES (1); CREATE TABLE log (id int);
			CREATE VIEW tagged AS SELECT 'log'::regclass; CREATE VIEW w AS SELECT id FROM t`
		repeatable = "BEGIN ISOLATION LEVEL REPEATABLE READ; "
	)
	f := startEmpty(t)
	block := f.owner.Connect()
	for i, c := range []struct{ before, other, after string }{
		{repeatable + "TABLE tagged", "ALTER TABLE log RENAME TO events", "TABLE tagged"},
		{repeatable + "TABLE w", "CREATE OR REPLACE VIEW w AS SELECT id, v FROM t", "SELECT id FROM w"},
	} {
		path := fmt.Sprint("SET search_path = s", i)
		f.admin.Do(fmt.Sprintf("SET lock_timeout = '1min'; CREATE SCHEMA s%d; %s; %s", i, path, setup))
		block.Do(path)
		block.Do(c.before)
		for step := range strings.SplitSeq(c.other, "|") {
			f.admin.Do(step)
		}
		var bug error
		err := block.Try(c.after)
		if testcluster.Code(err) == pgerr.SerializationFailure {
			bug = fmt.Errorf("%q was overtaken by %q", c.before, c.other)
		} else {
			f.must(err)
		}
		knownbug.Expect(t, bug)
		block.Do("ROLLBACK")
	}
}
