package routines

import (
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

var (
	postgres = flag.String("postgres", "", "DSN of an empty PostgreSQL 15 database")
	seed     = flag.Uint64("seed", 1, "with -postgres")
	cases    = flag.Int("cases", 40, "with -postgres")
	rewrite  = flag.Bool("rewrite", false, "with -postgres: record its answers")
)

// grammar has the choices for each <symbol>. The first of each leads to no other of its kind.
// No statement's outcome depends on the order in which a table is read.
var grammar = map[string][]string{
	"n":    {"0", "1", "2", "3", "5"},
	"key":  {"1", "2", "3"},
	"var":  {"a", "b", "r.v", "top.a"},
	"leaf": {"<n>", "<var>"},
	"int": {"<leaf>", "<leaf>", "<var>", "(<int> + <int>)", "(<int> - <int>)", "(<var> / <var>)", "nullif(<int>, 2)", "coalesce(<int>, 7)", "list[<key>]",
		"(SELECT v FROM t WHERE id = <key>)", "(SELECT count(*)::int FROM t)", "peek(<key>)", "found::int"},
	"cond":  {"<int> < <int>", "<int> = <int>", "<var> IS NULL", "NOT found", "r IS NULL", "EXISTS (SELECT FROM t WHERE v > <var>)"},
	"stmts": {"<simple>", "<stmt> <stmt>", "<stmt> <stmt> <stmt>"},
	"simple": {"trace := concat(trace, ' ', <int>);", "trace := concat(trace, ' ', found, r);", "<var> := <int>;", "list[<key>] := <int>;",
		"INSERT INTO t VALUES (<n>, <int>);", "UPDATE t SET v = <var> WHERE id = <key> RETURNING * INTO r;", "DELETE FROM t WHERE id = <n>; GET DIAGNOSTICS b = ROW_COUNT;",
		"SELECT v, id INTO a, b FROM t WHERE id >= <n> ORDER BY id;", "SELECT * INTO STRICT r FROM t WHERE id = <key>;", "PERFORM FROM t WHERE v = <var>;",
		"EXECUTE 'SELECT v + $2 FROM t WHERE id = $1' INTO b USING <key>, <int>;", "IF <cond> THEN RAISE 'at %', <int>; END IF;", "EXIT top WHEN <cond>;"},
	"stmt": {"<simple>", "<simple>", "<simple>", "<guarded>", "<guarded>",
		"IF <cond> THEN <stmts> ELSIF <cond> THEN <stmts> ELSE <stmts> END IF;",
		"CASE <int> WHEN 0, 1 THEN <stmts> WHEN <n> THEN <stmts> ELSE END CASE;",
		"FOR i IN <n>..3 LOOP b := i; <stmt> CONTINUE WHEN <cond>; <simple> END LOOP;",
		"FOR r IN SELECT * FROM t ORDER BY id LOOP <stmt> EXIT WHEN <cond>; END LOOP;",
		"FOREACH b IN ARRAY list LOOP <simple> END LOOP;",
		"DECLARE a int := <n>; BEGIN <stmts> END;"},
	"guarded":   {"BEGIN <stmts> EXCEPTION WHEN <condition> THEN trace := trace || ' ' || SQLSTATE; <simple> END;"},
	"condition": {"others", "others", "unique_violation OR no_data_found", "data_exception", "raise_exception"},

	"table": {"t", "c"},
	"time":  {"BEFORE", "AFTER"},
	"event": {"INSERT", "UPDATE", "DELETE", "UPDATE OF v", "INSERT OR UPDATE OR DELETE"},
	"trigger": {"<time> <event> ON <table> FOR EACH ROW EXECUTE FUNCTION fired('<deed>')", "<time> <event> ON <table> FOR EACH ROW EXECUTE FUNCTION fired('<deed>')",
		"<time> <event> ON <table> EXECUTE FUNCTION fired()", "BEFORE <event> ON t FOR EACH ROW EXECUTE FUNCTION fired('skip')",
		"<time> UPDATE ON <table> FOR EACH ROW WHEN (NEW.v > OLD.v) EXECUTE FUNCTION fired('<deed>')"},
	"deed": {"note", "add", "add", "fail", "count"},
	"write": {"INSERT INTO t VALUES (<n>, <n>), (<n> + 4, <n>)", "INSERT INTO c VALUES (<n>, <n>)", "UPDATE <table> SET v = v + <n> WHERE id = <key>",
		"UPDATE t SET id = <n> WHERE id = <key>", "DELETE FROM <table> WHERE id = <n>", "INSERT INTO <table> VALUES (<key>, <n>) ON CONFLICT DO NOTHING",
		"INSERT INTO t VALUES (<n>, <n>) ON CONFLICT (id) DO UPDATE SET v = t.v + excluded.v WHERE t.v < 4"},
}

var symbol = regexp.MustCompile(`<[a-z]+>`)

func expand(random *rand.Rand, text string, depth int) string {
	return symbol.ReplaceAllStringFunc(text, func(name string) string {
		choices := grammar[strings.Trim(name, "<>")]
		if isRecursive := name == "<int>" || strings.HasPrefix(name, "<stmt"); isRecursive && depth > 6 {
			choices = choices[:1]
		}
		return expand(random, choices[random.IntN(len(choices))], depth+1)
	})
}

const generatedSchema = `BEGIN;
	CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE c (id int PRIMARY KEY REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE, v int);
	CREATE TABLE log (line text); INSERT INTO t VALUES (1, 1), (2, 0), (3, NULL); INSERT INTO c VALUES (1, 1), (2, 2);
	CREATE FUNCTION peek(k int) RETURNS int LANGUAGE sql STABLE AS 'SELECT v FROM t WHERE id = k';
	CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO log VALUES (concat(TG_NAME, TG_OP, OLD, NEW, CASE WHEN TG_ARGV[0] = 'count' THEN (SELECT count(*) FROM t) END));
		IF TG_ARGV[0] = 'add' AND TG_OP <> 'DELETE' THEN NEW.v := NEW.v * 2 + 1;
		ELSIF TG_ARGV[0] = 'fail' AND NEW.v = 3 THEN RAISE 'three';
		ELSIF TG_ARGV[0] = 'skip' AND coalesce(NEW.v, OLD.v) = 1 THEN RETURN NULL; END IF;
		RETURN coalesce(NEW, OLD); END $$`

// generate returns the statements of one case. Their last defines a function.
func generate(random *rand.Rand, withTriggers bool) (statements string) {
	body := expand(random, "<guarded> <guarded> <stmts>", 0)
	if withTriggers {
		for i := range 5 {
			statements += fmt.Sprintf("CREATE TRIGGER g%d %s;\n", i, expand(random, "<trigger>", 0))
		}
		body = expand(random, strings.Repeat("BEGIN <write>; trace := trace || found; EXCEPTION WHEN others THEN trace := trace || SQLSTATE; END;\n", 5), 0)
	}
	return statements + `CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ DECLARE trace text := ''; BEGIN
		<<top>> DECLARE a int := 1; b int := 2; r t; list int[] := '{4}'; BEGIN ` + body + ` trace := concat(trace, ' ', a, b, r, list); END;
		RETURN concat(trace, ARRAY(SELECT (id, v)::text FROM t ORDER BY id), ARRAY(SELECT (id, v)::text FROM c ORDER BY id), ARRAY(SELECT line FROM log ORDER BY 1)); END $$`
}

func TestGeneratedCases(t *testing.T) {
	t.Parallel()
	const file = "testdata/answers"
	answer := func(conn *testcluster.Conn, statements string) string {
		conn.Do("SAVEPOINT s; " + statements)
		defer conn.Do("ROLLBACK TO s")
		rows, err := conn.TryRows("SELECT f()")
		return fmt.Sprint(rows, testcluster.Code(err))
	}
	digest := func(answer string) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(answer))) }
	ours, random := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect(), rand.New(rand.NewPCG(*seed, 0))
	ours.Do(generatedSchema + "; COMMIT; BEGIN")
	var theirs *testcluster.Conn
	if *postgres != "" {
		theirs = testcluster.Connect(t, *postgres)
		theirs.Do(generatedSchema)
	}
	recorded, _ := os.ReadFile(file)
	var digests []string
	for i := range *cases {
		statements := generate(random, i%2 == 1)
		if got := answer(ours, statements); theirs != nil {
			want := answer(theirs, statements)
			digests = append(digests, digest(want))
			if got != want {
				t.Errorf("%s\ngot  %s\nwant %s", statements, got, want)
			}
		} else if digest(got) != strings.Fields(string(recorded))[i] {
			t.Errorf("%s\ngot %s, and PostgreSQL something else", statements, got)
		}
	}
	if *rewrite {
		if err := os.WriteFile(file, []byte(strings.Join(digests, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
