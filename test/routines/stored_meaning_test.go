package routines

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

var pairs = flag.Int("pairs", 6, "how many pairs of changes each stored text meets, of 441")

// a_slip makes its row in a way that survives every change.
const slips = `CREATE TYPE mood AS ENUM ('fine', 'sad', 'unused'); CREATE TYPE tag AS ENUM ('x');
	CREATE TABLE slip (note tag, payee varchar(9), city text, feels mood, spare int);
	INSERT INTO slip VALUES ('x', 'bank', 'Rome', 'fine', 1);
	CREATE TABLE archive (a tag, b varchar(9), c text, d mood, e int); INSERT INTO archive TABLE slip;
	CREATE TABLE counted (id serial); CREATE SEQUENCE numbers MINVALUE 7;
	CREATE TABLE fired (id int, answer text);
	CREATE FUNCTION a_slip() RETURNS slip LANGUAGE plpgsql AS 'DECLARE r slip; BEGIN SELECT * INTO r FROM slip; RETURN r; END';
	CREATE FUNCTION all_slips() RETURNS SETOF slip LANGUAGE sql AS 'SELECT * FROM slip';
	CREATE FUNCTION shown(r slip) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN to_jsonb(r); END';
	CREATE FUNCTION noted(answer text) RETURNS bool LANGUAGE sql AS $$SELECT set_config('my.answer', answer, true) = ''$$;
	CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`

// A holder stores the expression %s, and has a query that computes it.
var holders = []struct {
	define, query       string
	hasQueries, hasFrom bool // the expression may have a subquery, and one that reads a table
	hasCasts            bool // it may name a type of row
	row                 string
}{
	{define: "CREATE VIEW held AS SELECT %s AS answer", query: "TABLE held", hasQueries: true, hasFrom: true},
	{define: "CREATE MATERIALIZED VIEW held AS SELECT %s AS answer", query: "REFRESH MATERIALIZED VIEW held; TABLE held", hasQueries: true, hasFrom: true},
	{define: "CREATE FUNCTION held() RETURNS text RETURN %s", query: "SELECT held()", hasQueries: true, hasCasts: true},
	{define: "CREATE FUNCTION held(r slip) RETURNS text RETURN %s", query: "SELECT held(a_slip())", hasQueries: true, hasCasts: true, row: "r"},
	{define: "CREATE FUNCTION held(s text DEFAULT %s) RETURNS text LANGUAGE sql AS 'SELECT s'", query: "SELECT held()", hasCasts: true},
	{define: "CREATE TRIGGER held BEFORE INSERT ON fired FOR EACH ROW WHEN (noted(%s)) EXECUTE FUNCTION nothing()",
		query: "INSERT INTO fired VALUES (1); SELECT current_setting('my.answer')", hasCasts: true},
	{define: "CREATE TRIGGER held BEFORE INSERT ON slip FOR EACH ROW WHEN (noted(%s)) EXECUTE FUNCTION nothing()",
		query: "INSERT INTO slip SELECT * FROM slip; SELECT current_setting('my.answer')", hasCasts: true, row: "NEW"},
}

// A use is an expression. @ stands for a row that its holder has. One that fixesAll depends on all the table's columns.
var uses = []struct {
	text     string
	fixesAll bool
}{
	{"shown(a_slip())", false},
	{"to_jsonb(a_slip())::text", false},
	{"(a_slip()).city", false},
	{"(a_slip()).payee || (a_slip()).city", false},
	{"((a_slip()).feels = 'fine')::text", false},
	{"((a_slip()).feels = ANY ('{sad,fine}'))::text", false},
	{"(coalesce(NULL, a_slip())).city", false},
	{"shown(ROW('x', 'bank', 'Rome', 'fine', 1))", true},
	{"shown(r => ROW(NULL, 'bank', 'Rome', NULL, NULL))", true},
	{"shown('(x,bank,Rome,fine,1)')", true},
	{"shown(ROW('x', 'bank', 'Rome', 'fine', 1)::slip)", true},
	{"('(x,bank,Rome,fine,1)'::slip).city", true},
	{"shown(NULL::slip)", false},
	{"(SELECT city FROM all_slips())", false},
	{"(SELECT q FROM all_slips() f (o, p, q))", false},
	{"(SELECT to_jsonb(s)::text FROM (SELECT * FROM all_slips()) s)", true},
	{"(SELECT (SELECT extra FROM all_slips()) FROM (SELECT 'outer' AS extra) o)", true},
	{"(SELECT shown(f) FROM all_slips() f)", true},
	{"(SELECT (r).city FROM (SELECT a_slip() AS r) s)", false},
	{"(SELECT shown(slip) FROM slip)", true},
	{"(SELECT shown(s) FROM (SELECT * FROM archive) s)", true},
	{"(SELECT shown(ROW(a, b, c, d, e)) FROM archive)", true},
	{"(SELECT city FROM slip WHERE feels = 'fine')", false},
	{"(nextval('numbers') >= 7)::text", false},
	{"(nextval('counted_id_seq') > 0)::text", false},
	{"('counted'::regclass::oid > 0)::text", false},
	{"shown(@)", false},
	{"@.city", false},
	{"(@).city", false},
	{"shown(ROW(@.*))", true},
	{"to_jsonb(ROW(@.*))::text", true},
}

// Each change that isHarmless must be allowed, unless a use fixesAll.
var changes = []struct {
	text       string
	isHarmless bool
}{
	{"ALTER TABLE slip ADD extra text DEFAULT 'new'", true},
	{"ALTER TABLE slip DROP spare", true},
	{"ALTER TABLE slip RENAME spare TO reserve", true},
	{"ALTER TABLE slip ALTER spare TYPE bigint", true},
	{"ALTER TYPE mood RENAME VALUE 'unused' TO 'idle'", true},
	{"ALTER TYPE mood ADD VALUE 'first' BEFORE 'fine'", true},
	{"ALTER TABLE slip ADD city text DEFAULT 'Oslo'", false},
	{"ALTER TABLE slip DROP note", false},
	{"ALTER TABLE slip DROP city CASCADE", false},
	{"ALTER TABLE slip DROP note, ADD extra text", false},
	{"ALTER TABLE slip DROP city, ADD city text DEFAULT 'Oslo'", false},
	{"ALTER TABLE slip RENAME city TO town", false},
	{"ALTER TABLE slip RENAME payee TO city", false},
	{"ALTER TABLE slip ALTER city DROP DEFAULT, ALTER city TYPE int USING 7", false},
	{"DROP TYPE tag CASCADE", false},
	{"ALTER TYPE mood RENAME VALUE 'fine' TO 'good'", false},
	{"ALTER TYPE mood RENAME VALUE 'sad' TO 'fine'", false},
	{"ALTER SEQUENCE numbers RENAME TO former; CREATE SEQUENCE numbers", false},
	{"ALTER SEQUENCE counted_id_seq RENAME TO other", false},
	{"ALTER TABLE counted RENAME TO renamed", false},
	{"ALTER TABLE counted DROP id", false},
}

// Later releases of PostgreSQL 15 refuse many changes to a table just because a stored text uses its row type. Earlier
// ones allow them, as we do. Without that one dependency all of them show what the text means after the change.
const forgetRowType = `DELETE FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = 'slip'::regtype
	AND classid IN ('pg_rewrite'::regclass, 'pg_proc'::regclass, 'pg_trigger'::regclass)`

// Each holder of a text meets each use of a row, and then pairs of changes. After each change that we allow, the text
// must give PostgreSQL's answer. All of a holder's cases share a transaction, in which DDL needs no new version.
func TestNoChangeAltersWhatAStoredTextMeans(t *testing.T) {
	t.Parallel()
	both, random := startTwoServers(t), rand.New(rand.NewPCG(*seed, 0))
	firsts := make([][]int, len(uses)) // the holders of a use take turns, so that it meets each change first
	for _, holder := range holders {
		both.do("BEGIN; " + slips)
		for u, use := range uses {
			has := func(part string) bool { return strings.Contains(use.text, part) }
			if has("@") && holder.row == "" || has("SELECT") && !holder.hasQueries || has("::slip") && !holder.hasCasts ||
				(has("FROM slip") || has("archive")) && !holder.hasFrom {
				continue
			}
			text := heldText{fmt.Sprintf(holder.define, strings.ReplaceAll(use.text, "@", holder.row)), holder.query, use.fixesAll}
			both.do("SAVEPOINT use; " + text.define)
			both.postgres.Do(forgetRowType)
			seconds := random.Perm(len(changes))
			for i := range *pairs {
				if len(firsts[u]) == 0 {
					firsts[u] = random.Perm(len(changes))
				}
				first := firsts[u][0]
				firsts[u] = firsts[u][1:]
				text.meet(t, both, first, seconds[(first+i/len(changes))%len(changes)])
			}
			both.do("ROLLBACK TO use; RELEASE use")
		}
		both.do("ROLLBACK")
	}
}

type heldText struct {
	define, query string
	fixesAll      bool
}

// meet makes some changes in turn on both servers, until one refuses, and undoes them.
func (h heldText) meet(t *testing.T, both twoServers, sequence ...int) {
	both.do("SAVEPOINT changes")
	defer both.do("ROLLBACK TO changes; RELEASE changes")
	history, before := h.define, answer(both.postgres, h.query)
	if !strings.HasPrefix(before, "[") {
		t.Fatalf("%s gives %s in PostgreSQL", history, before)
	}
	for i, at := range sequence {
		change := changes[at]
		history += ";\n" + change.text
		if err := both.ours.Try(change.text); err != nil {
			if i == 0 && change.isHarmless && !h.fixesAll || !isRefusal(testcluster.Code(err)) {
				t.Errorf("%s\ngave %v", history, err)
			}
			return
		}
		// The answer from before is the one to keep if PostgreSQL refuses the change. So it is after a change of type
		// under a row that is spelled out: PostgreSQL then fails, or reads the old bytes as the new type.
		want, isFollowed := before, both.postgres.Try(change.text) == nil && !(h.fixesAll && strings.Contains(change.text, "spare TYPE"))
		if isFollowed {
			want = answer(both.postgres, h.query)
		}
		got := answer(both.ours, h.query)
		// Our view depends on each column of a whole row that it reads, and so goes with any of them.
		isDropped := got == string(pgerr.UndefinedTable) && h.fixesAll && strings.Contains(change.text, "CASCADE")
		if got != want && !isDropped {
			t.Errorf("%s\ngives %s, and not %s", history, got, want)
		}
		before = want
		if got != want || !isFollowed {
			return
		}
	}
}

// isRefusal includes the errors of a second change that does not fit the first.
func isRefusal(code pgerr.Code) bool {
	switch code {
	case pgerr.FeatureNotSupported, pgerr.DependentObjectsStillExist, pgerr.UndefinedColumn, pgerr.DuplicateColumn,
		pgerr.UndefinedObject, pgerr.DuplicateObject, pgerr.UndefinedTable, pgerr.DuplicateTable, pgerr.InvalidParameterValue:
		return true
	}
	return false
}

type twoServers struct{ ours, postgres *testcluster.Conn }

func startTwoServers(t *testing.T) twoServers {
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	return twoServers{node.Connect(), testcluster.Connect(t, testcluster.Postgres(t))}
}

func (s twoServers) do(statements string) {
	s.ours.Do(statements)
	s.postgres.Do(statements)
}

// answer runs some statements in a block and undoes them. It returns the rows of the last, or the code of an error.
func answer(conn *testcluster.Conn, statements string) string {
	defer conn.Do("ROLLBACK TO answer; RELEASE answer")
	results, err := conn.PgConn().Exec(context.Background(), "SAVEPOINT answer; "+statements).ReadAll()
	if err != nil {
		return string(testcluster.Code(err))
	}
	return fmt.Sprintf("%q", results[len(results)-1].Rows)
}
