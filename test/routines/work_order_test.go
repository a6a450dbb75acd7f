package routines

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// orderSchema has functions that log their calls in a setting. Some write a row of a, at a distance from the given one.
const orderSchema = `
CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a SELECT i, 0 FROM generate_series(1, 70) i;
CREATE TABLE b (id int PRIMARY KEY, n int); INSERT INTO b SELECT i, 0 FROM generate_series(1, 70) i WHERE i % 5 <> 0;
CREATE FUNCTION note(what text) RETURNS text LANGUAGE sql AS
	$$SELECT set_config('my.log', concat(current_setting('my.log'), ' ', what), false)$$;
CREATE FUNCTION look(k int, ahead int) RETURNS int LANGUAGE plpgsql AS
	$$BEGIN PERFORM note(concat('look', k, '=', (SELECT sum(n) FROM a))); RETURN k; END$$;
CREATE FUNCTION bump(k int, ahead int) RETURNS int LANGUAGE plpgsql AS $$BEGIN
	PERFORM note('bump' || k); UPDATE a SET n = n + 1 WHERE id = k + ahead AND k % 3 <> 0; RETURN k; END$$;
CREATE FUNCTION erase(k int, ahead int) RETURNS int LANGUAGE plpgsql AS $$BEGIN
	PERFORM note('erase' || k); DELETE FROM a WHERE id = k + ahead AND k % 2 = 0; RETURN k; END$$;
CREATE FUNCTION undone(k int, ahead int) RETURNS int LANGUAGE plpgsql AS
	$$BEGIN PERFORM bump(k, ahead); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN k; END$$;
CREATE FUNCTION steady(k int, ahead int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN bump(k, ahead); END';
CREATE FUNCTION total(k int) RETURNS bigint LANGUAGE plpgsql AS
	$$DECLARE seen bigint = (SELECT sum(n) FROM a); BEGIN PERFORM note('total' || seen); RETURN seen; END$$;
CREATE TABLE plain (k int);
CREATE TABLE triggered (k int);
CREATE FUNCTION on_insert() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM bump(new.k, 1); RETURN new; END';
CREATE TRIGGER t BEFORE INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION on_insert();
CREATE TABLE defaulted (k int, d int DEFAULT bump(1, 3))`

// familySchema has families of one shape, so that a log without keys is the same in whichever order parents are written.
const familySchema = `
CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2), (3);
CREATE TABLE son (id int PRIMARY KEY, p int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE, n int,
	q int REFERENCES parent ON DELETE SET NULL ON UPDATE CASCADE);
CREATE TABLE daughter (p int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE, id int,
	q int REFERENCES parent ON DELETE SET NULL ON UPDATE CASCADE, PRIMARY KEY (p, id));
CREATE TABLE grandchild (s int REFERENCES son ON DELETE CASCADE);
INSERT INTO son SELECT i, 1 + i % 3, 0, 1 + i % 3 FROM generate_series(1, 6) i;
INSERT INTO daughter SELECT p, id, p FROM son; INSERT INTO grandchild SELECT id FROM son;
CREATE TABLE fired (n int);
CREATE FUNCTION family() RETURNS text STABLE LANGUAGE sql AS $$SELECT concat_ws(',',
	(SELECT count(*) || '/' || count(DISTINCT p) || '/' || coalesce(sum(n), 0) FROM son WHERE p < 9),
	(SELECT count(*) FROM son WHERE q < 9), (SELECT count(*) FROM daughter WHERE q < 9),
	(SELECT count(*) FROM grandchild), (SELECT count(*) FROM fired))$$;
CREATE FUNCTION judged(name text) RETURNS bool STABLE LANGUAGE plpgsql AS
	$$BEGIN PERFORM note(concat('when:', name, '=', family())); RETURN true; END$$;
CREATE FUNCTION on_action() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
	PERFORM note(concat(tg_name, ':', tg_op, '=', CASE tg_when WHEN 'AFTER' THEN family() END));
	INSERT INTO fired VALUES (1);
	IF tg_when = 'BEFORE' AND tg_table_name = 'daughter' AND tg_nargs > 0 THEN UPDATE son SET n = n + 1 WHERE p > 9; END IF;
	RETURN coalesce(new, old); END$$`

// An orderCase is a statement, and what comes before it in its transaction block. With no prelude it is in no block.
type orderCase struct{ prelude, statement string }

type orderGenerator struct{ *rand.Rand }

func (g orderGenerator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g orderGenerator) call(functions ...string) string {
	return fmt.Sprintf("%s(%s, %s)", g.pick(functions...), "%[1]s", g.pick("0", "1", "1", "2", "-1", "9", "10", "55"))
}

// query returns one whose only column is called k. PostgreSQL reads a in the order of its key, so its plan is known.
func (g orderGenerator) query(rows int) string {
	call := fmt.Sprintf(g.call("look", "bump", "bump", "erase", "undone", "steady"), "a.id")
	list := g.pick("a.id", "a.id", call, call, call, "(SELECT "+call+")", call+" + 100 * a.n")
	from, where := g.pick("a", "a", "a JOIN b USING (id)", "a LEFT JOIN b USING (id)"), fmt.Sprint("a.id <= ", rows)
	if from == "a" {
		where += g.pick("", "", " AND a.n = 0", " AND "+fmt.Sprintf(g.call("look", "bump"), "a.id")+" % 4 <> 0")
	}
	lock := g.pick("FOR UPDATE", "FOR UPDATE", "FOR NO KEY UPDATE", "FOR SHARE", "FOR KEY SHARE")
	switch from {
	case "a JOIN b USING (id)":
		lock += g.pick("", " OF a", " OF b")
	case "a LEFT JOIN b USING (id)":
		lock += " OF a"
	}
	limit := g.pick("", "", "", "LIMIT 1", "LIMIT 4", "LIMIT 3 OFFSET 2", "FETCH FIRST 3 ROWS WITH TIES")
	if !strings.HasSuffix(limit, "TIES") {
		lock += g.pick("", "", " NOWAIT", " SKIP LOCKED")
	}
	return fmt.Sprintf("SELECT %s AS k FROM %s WHERE %s ORDER BY a.id %s %s", list, from, where, limit, lock)
}

func (g orderGenerator) prelude() string {
	return "BEGIN ISOLATION LEVEL " + g.pick("READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE") +
		g.pick("", "", "; UPDATE a SET n = 0 WHERE id % 4 < 3 AND id < 15")
}

func (g orderGenerator) locking() orderCase {
	query, outer := g.query(3+g.IntN(8)), fmt.Sprintf(g.call("look", "bump", "erase"), "k")
	return orderCase{g.prelude(), g.pick(query, query,
		"SELECT EXISTS ("+query+")",
		"SELECT ARRAY ("+query+")::text",
		"SELECT "+outer+" FROM ("+query+") s",
		"WITH s AS ("+query+") SELECT "+outer+" FROM s",
		"INSERT INTO "+g.pick("plain", "triggered", "defaulted")+" "+query+" RETURNING k",
	)}
}

func (g orderGenerator) write() orderCase {
	return orderCase{g.prelude(), fmt.Sprintf("WITH w AS (%s WHERE id <= 8 AND total(id) < %d RETURNING 1) SELECT count(*) FROM w",
		g.pick("UPDATE a SET n = n + 1", "UPDATE a SET n = 1 + total(id)"), 1+g.IntN(5))}
}

func (g orderGenerator) loop() orderCase {
	query := g.query([]int{4, 12, 14, 70}[g.IntN(4)])
	declared, source := "", g.pick(query, query, "EXECUTE '"+query+"'", "c")
	if source == "c" {
		declared = "c CURSOR FOR " + query + ";"
	}
	body := fmt.Sprintf("DECLARE r record; %s BEGIN FOR r IN %s LOOP PERFORM %s; %s END LOOP; END", declared, source,
		fmt.Sprintf(g.call("bump", "bump", "erase"), "r.k"), g.pick("", "", "EXIT WHEN r.k > 2;", "EXIT WHEN r.k > 11;"))
	block := "DO $loop$" + body + "$loop$"
	return orderCase{g.pick("", g.prelude(), g.prelude()), g.pick(block, block, "SELECT; "+block, "DO $$BEGIN "+block+"; END$$")}
}

func (g orderGenerator) action() orderCase {
	prelude := "BEGIN"
	for i := range 1 + g.IntN(4) {
		table, timing := g.pick("parent", "son", "daughter", "daughter", "grandchild"), g.pick("BEFORE", "AFTER")
		name := fmt.Sprint([]string{"", "A_"}[i%2], table, "_", timing, i) // PostgreSQL's actions sort between these
		prelude += fmt.Sprintf("; CREATE TRIGGER %q %s DELETE OR UPDATE ON %s FOR EACH %s %s EXECUTE FUNCTION on_action(%s)",
			name, timing, table, g.pick("ROW", "ROW", "STATEMENT"), g.pick("", "WHEN (judged('"+name+"'))"), g.pick("", "'writes'"))
	}
	return orderCase{prelude, g.pick("DELETE FROM parent", "UPDATE parent SET id = id + 10") + g.pick("", " WHERE id < 3", " WHERE id = 2")}
}

// outcome returns a case's rows or its error, the calls that it has logged, and what it has left in the tables.
func (c orderCase) outcome(conn *testcluster.Conn) string {
	conn.Do("SET my.log = ''")
	if c.prelude == "" {
		defer conn.Do("DELETE FROM a; INSERT INTO a SELECT i, 0 FROM generate_series(1, 70) i")
	} else {
		conn.Do(c.prelude)
		defer conn.Do("ROLLBACK")
	}
	var rows []string
	var err error
	if strings.Contains(c.statement, "$loop$") {
		err = conn.Try(c.statement)
	} else {
		rows, err = conn.TryRows(c.statement)
	}
	if err != nil {
		return fmt.Sprint("error ", testcluster.Code(err))
	}
	return fmt.Sprint(rows, conn.Rows("SELECT current_setting('my.log'), count(*), sum(n), family() FROM a"))
}

func TestStatementsThatReachRoutinesWorkInPostgresOrder(t *testing.T) {
	t.Parallel()
	ours := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 3}).Node(1).Connect()
	var flags []string
	for _, method := range []string{"sort", "seqscan", "bitmapscan", "hashjoin", "mergejoin"} {
		flags = append(flags, "-c", "enable_"+method+"=off")
	}
	oracle := testcluster.Connect(t, testcluster.Postgres(t, append(flags, "-c", "jit=off")...))
	for _, conn := range []*testcluster.Conn{ours, oracle} {
		conn.Do(orderSchema)
		conn.Do(familySchema)
	}
	g, failures := orderGenerator{rand.New(rand.NewPCG(1, 4200))}, 0
	for _, kind := range []struct {
		generate func() orderCase
		cases    int
	}{{g.locking, 300}, {g.write, 10}, {g.loop, 80}, {g.action, 100}} {
		for range kind.cases {
			c := kind.generate()
			got, want := c.outcome(ours), c.outcome(oracle)
			if strings.HasPrefix(want, "error 42") {
				t.Fatalf("%s; %s is no valid SQL: %s", c.prelude, c.statement, want)
			} else if got != want {
				t.Errorf("%s;\n%s\n gives %s\n and not %s", c.prelude, c.statement, got, want)
				failures++
				if failures == 10 {
					t.FailNow()
				}
			}
		}
	}
}
