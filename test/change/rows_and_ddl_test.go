package change

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// besidePostgres starts a node and a PostgreSQL, and returns the clients of each.
func besidePostgres(t *testing.T) (ours, postgres blockRace) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Faults: withoutElections}).Node(1)
	dsn := testcluster.Postgres(t)
	return blockRace{t, n.Connect(), n.Connect(), n.Connect()},
		blockRace{t, testcluster.Connect(t, dsn), testcluster.Connect(t, dsn), testcluster.Connect(t, dsn)}
}

// A block writes or locks rows, and has DDL before or after that. A write that waits for it must meet all of it.
func TestAWaitingWriterMeetsABlocksRowsAndItsDDL(t *testing.T) {
	ours, postgres := besidePostgres(t)
	function := func(name, body string) string {
		return fmt.Sprintf("CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NEW; END';", name, body)
	}
	const (
		tables = `DROP TABLE IF EXISTS t, child, log; CREATE TABLE t (id int PRIMARY KEY, v int DEFAULT 5, w int); INSERT INTO t VALUES (1, 1), (2, 2);`
		before = "CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION derive();"
		after  = "CREATE TABLE log (v int, n int DEFAULT 1); CREATE TRIGGER g AFTER UPDATE OF v ON t FOR EACH ROW EXECUTE FUNCTION note();"
		child  = "CREATE TABLE child (id int CONSTRAINT k REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE); INSERT INTO child VALUES (1);"
		update = "UPDATE t SET v = 50 WHERE id = 1"
	)
	derive, note := function("derive", "NEW.w := 2 * NEW.v"), function("note", "INSERT INTO log (v) VALUES (NEW.v)")
	for _, c := range []struct{ setup, ddl, write string }{
		{derive, before, update},
		{derive + before + "ALTER TABLE t DISABLE TRIGGER g", "ALTER TABLE t ENABLE TRIGGER g", update},
		{derive + before, "ALTER TABLE t DISABLE TRIGGER g", update},
		{derive + before, "DROP TRIGGER g ON t", update},
		{derive + before, function("derive", "NEW.w := 3 * NEW.v"), update},
		{note + after, function("note", "INSERT INTO log (v) VALUES (-NEW.v)"), update},
		{note + after, "ALTER TABLE log ALTER n SET DEFAULT 2", update},
		{derive + "CREATE TABLE log (v int, w int); CREATE TRIGGER g BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION derive()", "DROP TRIGGER g ON log",
			"WITH u AS (" + update + " RETURNING v) INSERT INTO log TABLE u"},
		{child, "ALTER TABLE child DROP CONSTRAINT k", "UPDATE t SET id = 9 WHERE id = 1"},
		{child, "ALTER TABLE child DROP CONSTRAINT k", "DELETE FROM t WHERE id = 1"},
		{"", "ALTER TABLE t ALTER v SET DEFAULT 6", "UPDATE t SET v = DEFAULT WHERE id = 1"},
		{"ALTER TABLE t ADD CONSTRAINT small CHECK (v < 10)", "ALTER TABLE t DROP CONSTRAINT small", update},
		{"", "ALTER TABLE t ADD x int DEFAULT 7", "UPDATE t SET w = length(to_json(t)::text) WHERE id = 1"},
	} {
		for _, rows := range []string{"UPDATE t SET w = 0", "SELECT FROM t FOR UPDATE"} {
			for _, block := range []string{rows + ";" + c.ddl, c.ddl + ";" + rows} {
				race := func(r blockRace) string {
					r.migrator.Do(tables + c.setup)
					r.migrator.Do("BEGIN; " + block)
					written := r.startWrite(c.write)
					return r.outcome(r.migrator.Try("COMMIT"), <-written)
				}
				if got, want := race(ours), race(postgres); got != want {
					t.Errorf("%q beside %q:\n got %s\nwant %s", c.write, block, got, want)
				}
			}
		}
	}
}

func TestHarmlessDDLAfterWorkOnRowsKeepsNoWriterOut(t *testing.T) {
	f := startEmpty(t)
	writer := f.owner.Connect()
	writer.Do("SET lock_timeout = '10s'")
	f.admin.Do("CREATE TABLE t (id int PRIMARY KEY, v int); CREATE INDEX old ON t (v); CREATE TABLE other (id int); INSERT INTO t VALUES (1, 1), (2, 2)")
	for _, block := range []string{
		"UPDATE t SET v = 3 WHERE id = 1; COMMENT ON COLUMN t.v IS 'v'; CREATE TABLE made (id int REFERENCES t)",
		"UPDATE t SET v = 4 WHERE id = 1; ALTER TABLE other ADD n int",
		"TABLE t; CREATE INDEX ON t (v, id)",
		"TABLE t; DROP INDEX old",
	} {
		f.admin.Do("BEGIN; " + block)
		writer.Do("UPDATE t SET v = v + 1 WHERE id = 2")
		f.admin.Do("COMMIT")
	}
}

// The commit is held between its rows and its definitions.
func TestABlocksRowsAreNotSeenBeforeItsDDL(t *testing.T) {
	f := startEmpty(t)
	reader, waiting := f.owner.Connect(), f.owner.Point("sql.awaiting-change")
	f.admin.Do("CREATE TABLE log (n int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY, at timestamptz)")
	for n, ddl := range []string{
		"ALTER TABLE t ADD v int",
		"ALTER TABLE t ADD CHECK (id > 0) NOT VALID",
		"ALTER TABLE t SET (ttl_column = 'at', ttl = '1 day')",
		"ALTER TABLE t REPLICA IDENTITY FULL",
	} {
		committed, waits := f.hold("change.committed"), waiting.Hits()
		done := f.admin.Go(fmt.Sprintf("BEGIN; INSERT INTO log VALUES (%d); %s; COMMIT", n, ddl))
		committed.AwaitHeld()
		read := reader.Go("TABLE log")
		f.eventually("the read to wait or end", func() bool { return len(read) > 0 || waiting.Hits() > waits })
		if len(read) > 0 {
			t.Errorf("the block's row was read before %q was installed", ddl)
		}
		committed.Release()
		f.must(<-done)
		f.must(<-read)
	}
}

func TestABlockWaitsForADeferredParentBeforeItsTablesGoOffline(t *testing.T) {
	f := startEmpty(t)
	holder := f.owner.Connect()
	f.admin.Do(`CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1); CREATE TABLE other (id int);
		CREATE TABLE child (id int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)`)
	holder.Do("SET lock_timeout = '5s'")
	holder.Do("BEGIN; SELECT FROM parent FOR UPDATE")
	committed := f.startWaiting(f.admin, "BEGIN; INSERT INTO child VALUES (1); ALTER TABLE other ADD n int; COMMIT")
	holder.Do("INSERT INTO child VALUES (1); COMMIT")
	f.must(<-committed)
	f.wantRows("SELECT count(*) FROM child", "2")
}
