package routines

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

func TestKnownBugSomeCornersDifferFromPostgres(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
		CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n + 1 RETURNING n';
		CREATE FUNCTION try(value text) RETURNS text LANGUAGE plpgsql AS
			$$BEGIN EXECUTE 'SELECT ' || value; RETURN 'ok'; EXCEPTION WHEN OTHERS THEN RETURN 'caught'; END$$;
		CREATE TABLE pair (id int PRIMARY KEY, n int); INSERT INTO pair VALUES (1, 0), (2, 0);
		CREATE FUNCTION touch() RETURNS int LANGUAGE sql AS 'UPDATE pair SET n = n + 1 WHERE id = 2 RETURNING 0';
		CREATE FUNCTION visits() RETURNS int LANGUAGE plpgsql AS $$DECLARE r record; count int = 0;
			BEGIN FOR r IN SELECT id FROM pair ORDER BY id FOR UPDATE LOOP count = count + 1 + touch(); END LOOP; RETURN count; END$$;
		CREATE FUNCTION wrapped() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN touch(); END';
		CREATE VIEW setting AS SELECT current_setting('my.x') AS x FROM t`)
	conn.Do(`CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE); CREATE TABLE log (what text);
		INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1);
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (TG_LEVEL); RETURN OLD; END';
		CREATE FUNCTION noted() RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (SELECT FROM log); END';
		CREATE TRIGGER first BEFORE DELETE ON child EXECUTE FUNCTION note();
		CREATE TRIGGER second AFTER DELETE ON child FOR EACH ROW WHEN (noted()) EXECUTE FUNCTION note()`)
	conn.Do("DELETE FROM parent")
	conn.Do("SET my.x = 'old'")
	conn.Do("CREATE TABLE stamps AS SELECT statement_timestamp(); SELECT pg_sleep(0.001); INSERT INTO stamps SELECT statement_timestamp()")
	for _, c := range []struct{ query, postgres string }{
		{"SELECT count(*) WHERE EXISTS (SELECT bump() FROM t FOR UPDATE)", "0"},
		{"SELECT try($$'{{1},{2,3}}'::int[]$$)", "caught"},
		{"SELECT try($$extract(julian FROM now())$$)", "ok"},
		{"SELECT try($$'a'::text ~<~ 'b'$$)", "ok"},
		{"SELECT what FROM log", "STATEMENT"},
		{"SELECT visits()", "2"},
		{"SELECT id, wrapped() FROM pair ORDER BY id FOR UPDATE", "1|0"},
		{"SELECT count(DISTINCT statement_timestamp) FROM stamps", "1"},
		{"SELECT set_config('my.x', 'new', true), x FROM setting", "new|new"},
	} {
		rows, bug := conn.TryRows(c.query)
		if got := strings.Join(rows, " "); bug == nil && got != c.postgres {
			bug = fmt.Errorf("%s gives %q, and not %q", c.query, got, c.postgres)
		}
		knownbug.Expect(t, bug)
	}
}
