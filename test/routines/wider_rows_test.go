package routines

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The worker pauses while both tables are widened, and a row gets a value that only the new definition can hold.
func TestACopiedRowKeepsANewOrWiderColumn(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	migrator, holder, worker := node.Connect(), node.Connect(), node.Connect()
	migrator.Do("CREATE TABLE gate (); CREATE FUNCTION pause() RETURNS bool LANGUAGE sql AS 'SELECT count(*) = 0 FROM gate'")
	trigger := func(values string) string {
		return "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO u VALUES (" + values + "); RETURN NEW; END';" +
			"CREATE TRIGGER g AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f()"
	}
	add := []string{"ALTER TABLE t ADD note text; ALTER TABLE u ADD note text", "UPDATE t SET note = 'paid'"}
	widen := []string{"ALTER TABLE t ALTER at TYPE timestamp; ALTER TABLE u ALTER at TYPE timestamp", "UPDATE t SET at = at + '0.7 s'"}
	const (
		update  = "UPDATE t SET n = n WHERE pause()"
		byRow   = "DO 'DECLARE r t%ROWTYPE; BEGIN SELECT * INTO r FROM t; PERFORM pause(); DELETE FROM t RETURNING * INTO r; INSERT INTO u VALUES (r.*); END'"
		byValue = "DO 'DECLARE x t.at%TYPE; BEGIN PERFORM pause(); SELECT at + ''0.1 s'' INTO x FROM t; INSERT INTO u VALUES (1, 1, x); END'"
		whole   = "1,paid"
		retry   = pgerr.SerializationFailure
	)
	for i, c := range []struct {
		define, work string
		migration    []string
		code         pgerr.Code
		want         string
	}{
		{"", byRow, add, "", whole},
		{"", byRow, widen, retry, ""},
		{"", byValue, widen, retry, ""},
		{"CREATE FUNCTION f(OUT r t) LANGUAGE plpgsql AS 'BEGIN PERFORM pause(); DELETE FROM t RETURNING * INTO r; END'", "INSERT INTO u SELECT * FROM f()", add, "", whole},
		{"", "INSERT INTO u SELECT * FROM t WHERE pause() FOR SHARE", add, "", whole},
		{"", "WITH m AS (" + update + " RETURNING *) INSERT INTO u TABLE m", add, "", whole},
		{"", "DO 'DECLARE r record; BEGIN " + update + " RETURNING * INTO r; INSERT INTO u VALUES (r.*); END'", add, retry, ""},
		{trigger("NEW.*"), update, add, "", whole},
		{trigger("NEW.*"), "INSERT INTO t SELECT 1 WHERE pause() ON CONFLICT (id) DO UPDATE SET n = 1", add, "", whole},
		{"", "WITH m AS (INSERT INTO t SELECT 1 WHERE pause() ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING *) INSERT INTO u TABLE m", add, "", whole},
		{"", "BEGIN;" + update + " RETURNING *; COMMIT", add, retry, ""},
		{"", "BEGIN; INSERT INTO t SELECT 1 WHERE pause() ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING *; COMMIT", add, retry, ""},
		// These copy no whole row. They cannot be run again, and must not fail.
		{"", byValue, add, "", "1"},
		{trigger("NEW.id, OLD.n"), "BEGIN;" + update + "; COMMIT", add, "", "1"},
	} {
		path := fmt.Sprintf("SET search_path = s%d, public", i)
		migrator.Do(fmt.Sprintf("CREATE SCHEMA s%d; %s", i, path))
		migrator.Do("CREATE TABLE t (id int PRIMARY KEY, n int, at timestamp(0)); CREATE TABLE u (LIKE t); INSERT INTO t VALUES (1, 1, '2020-01-01');" + c.define)
		worker.Do(path)
		holder.Do("BEGIN; LOCK gate")
		waits := node.Point("tablelock.wait")
		before := waits.Hits()
		done := worker.Go(c.work)
		waits.AwaitHits(before + 1)
		for _, statement := range c.migration {
			migrator.Do(statement)
		}
		holder.Do("ROLLBACK")
		err := <-done
		worker.Do("ROLLBACK")
		if got := worker.Text("SELECT coalesce(min(concat_ws(',', n, to_jsonb(u)->>'note')), '') FROM u"); testcluster.Code(err) != c.code || got != c.want {
			t.Errorf("%s beside %s gave %v, and copied %q", c.work, c.migration[0], err, got)
		}
	}
}

// A client that moved such a row would lose the value, even in a later transaction.
func TestAClientIsSentNoRowWithoutItsNewColumn(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	migrator, holder, client := node.Connect(), node.Connect(), node.Connect()
	migrator.Do("CREATE TABLE gate (); CREATE FUNCTION pause() RETURNS bool LANGUAGE sql AS 'SELECT count(*) = 0 FROM gate'")
	const (
		share   = "SELECT * FROM t WHERE pause() FOR SHARE"
		update  = "UPDATE t SET n = n WHERE pause() RETURNING *"
		upsert  = "INSERT INTO t SELECT 1 WHERE pause() ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING *"
		sawNote = "SELECT 1 / strpos(current_setting('app.row'), 'paid')"
		moves   = "INSERT INTO u VALUES (2, 1); UPDATE u SET n = 2; DELETE FROM t; COMMIT"
		refused = ""
	)
	for i, c := range []struct{ read, then string }{
		{"BEGIN; " + share, refused},
		{"BEGIN; SELECT t.* FROM t, u WHERE pause() FOR NO KEY UPDATE OF t", refused},
		{"BEGIN; " + update, refused},
		{"BEGIN; UPDATE t SET n = n WHERE pause() RETURNING to_json(t)", refused},
		{"BEGIN; COPY (" + update + ") TO STDOUT", refused},
		{"BEGIN; " + upsert, refused},

		{"BEGIN; SELECT id FROM t WHERE pause() FOR SHARE", moves},
		{"BEGIN; UPDATE t SET n = n WHERE pause() AND EXISTS (SELECT * FROM u)", moves},
		{"BEGIN; UPDATE t SET n = n WHERE pause() RETURNING n", moves},
		{"BEGIN; UPDATE t SET n = n WHERE pause() RETURNING id, n", moves},
		{"BEGIN; SELECT id, n FROM t WHERE pause() FOR NO KEY UPDATE", moves},
		{"BEGIN; SELECT id, n FROM t WHERE pause() FOR SHARE", moves},
		{"BEGIN; " + strings.Replace(upsert, "*", "id, n", 1), moves},
		{"BEGIN; INSERT INTO t SELECT * FROM u WHERE pause() ON CONFLICT (id) DO UPDATE SET n = 1", moves},
		// By themselves these are run again.
		{"SELECT set_config('app.row', to_json(t)::text, false) FROM (" + share + ") t", sawNote},
		{update + ", set_config('app.row', to_json(t)::text, false)", sawNote},
	} {
		path := fmt.Sprintf("SET search_path = s%d, public; SET app.row = ''", i)
		migrator.Do(fmt.Sprintf("CREATE SCHEMA s%d; %s", i, path))
		migrator.Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1); CREATE TABLE u AS TABLE t")
		client.Do(path)
		holder.Do("BEGIN; LOCK gate")
		waits := node.Point("tablelock.wait")
		before := waits.Hits()
		done := client.Go(c.read)
		waits.AwaitHits(before + 1)
		migrator.Do("ALTER TABLE t ADD note text")
		migrator.Do("UPDATE t SET note = 'paid'")
		holder.Do("ROLLBACK")
		if err := <-done; c.then == refused && testcluster.Code(err) != pgerr.SerializationFailure || c.then != refused && err != nil {
			t.Errorf("%s gave %v", c.read, err)
		} else if err == nil {
			client.Do(c.then)
		}
		client.Do("ROLLBACK")
	}
}
