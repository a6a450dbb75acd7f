package sql

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/testcluster"
)

const documentTable = "CREATE TABLE d (part int, id int, n bigint, tags varchar(200)[], numbers numeric[], doc jsonb, paths jsonb, body varchar(500), words tsvector, PRIMARY KEY (part, id))"

var invertedIndexes = []string{
	"(n, tags)", "(numbers) WHERE n > 0", "(doc)", "(paths jsonb_path_ops, (doc -> 'a'))", "(body gin_trgm_ops)", "(words)", "(to_tsvector('english', body))",
}

// tag makes some that differ only beyond the length of a token.
func (g generator) tag() string {
	return pick(g, "a", "b", "c", "d", "", "é", strings.Repeat("x", 150)+pick(g, "1", "2"))
}

func (g generator) tags() string {
	if g.IntN(8) == 0 {
		return "'{}'"
	}
	return "'{" + g.list(3, ",", func() string { return pick(g, `"`+g.tag()+`"`, `"`+g.tag()+`"`, "a", "b", pick(g, "NULL", "c")) }) + "}'"
}

func (g generator) numbers() string {
	return "'{" + g.list(3, ",", func() string { return pick(g, "0", "1", "1.00", "-1", "2.5", "NaN") }) + "}'"
}

func (g generator) json(depth int) string {
	switch kind := g.IntN(5); {
	case depth == 0 || kind == 0:
		return pick(g, "1", "1.0", "10", "0", "-0.0", `"1"`, `"a"`, `"`+g.tag()+`"`, `"q\"\n"`, "null", "true", "{}", "[]")
	case kind == 1:
		return "[" + g.list(depth, ",", func() string { return g.json(depth - 1) }) + "]"
	}
	return "{" + g.list(depth, ",", func() string { return `"` + pick(g, "a", "a", "b", g.tag(), `q\"\n`) + `":` + g.json(g.IntN(depth)) }) + "}"
}

func (g generator) documents(from, to int) string {
	var rows []string
	for id := from; id < to; id++ {
		values := []string{fmt.Sprint(g.IntN(4)), g.tags(), g.numbers(), quote(g.json(3)), quote(g.json(3)), quote(g.sentence()), g.vector()}
		values[g.IntN(len(values))] = "NULL"
		rows = append(rows, fmt.Sprintf("(%d, %d, %s)", id%3, id, strings.Join(values, ", ")))
	}
	return "INSERT INTO d VALUES " + strings.Join(rows, ", ")
}

func (g generator) search(depth int) string {
	pattern := func(pieces ...string) string {
		return g.list(3, "", func() string {
			return pick(g, g.word(), pick(g, "at", "atal", "unn", " ", "οδος"), pick(g, pieces...))
		})
	}
	switch g.IntN(11 + 4*min(depth, 1)) {
	case 0:
		op := pick(g, " @> ", " <@ ", " && ", " = ")
		return pick(g, "tags"+op+g.tags(), g.tags()+op+"tags", quote(g.tag())+" = ANY (tags)")
	case 1:
		return "numbers" + pick(g, " @> ", " <@ ", " && ") + g.numbers() + pick(g, "", " AND n > 0", " AND n = 2")
	case 2, 3:
		document := func() string { return quote(g.json(g.IntN(3))) }
		several := "(ARRAY[" + g.list(3, ", ", func() string { return pick(g, document(), document(), "NULL") }) + "]::jsonb[])"
		return pick(g, "doc", "paths", "doc -> 'a'") + pick(g, " @> "+document(), " @> "+document(), " @> ANY "+several, pick(g, " @> ALL ", " <@ ANY ")+several)
	case 4:
		return pick(g, "doc", "doc -> 'a'") + pick(g, " ? "+quote(g.tag()), ` ? E'q"\n'`, " ?| "+g.tags(), " ?& "+g.tags(), " ? ANY ("+g.tags()+")")
	case 5:
		like := quote(pick(g, "%", "%", "") + pattern("%", "_", `\c`, "-") + pick(g, "%", "%", ""))
		return "body" + pick(g, " LIKE "+like, " ILIKE "+like, " ILIKE ANY (ARRAY["+like+", '%dog%', NULL])", " = "+quote(g.word()))
	case 6:
		return "body" + pick(g, " ~ ", " ~* ") + quote(pick(g, "", "", "^", "(?i)")+pattern(".*", "s?", "(dog|rat)", "(fat)*", "(cat){0,2}", "[Cc]", "|", `\y`))
	case 7:
		word := quote(g.list(2, " ", g.word))
		return pick(g, "body % "+word, word+" <% body", "body <% "+word, "body %>> "+word, "similarity(body, "+word+") >= "+pick(g, "0", "0.1", "0.5", "1"))
	case 8, 9:
		return pick(g, "words @@ "+quote(g.textQuery(2)), "words @@ ANY (ARRAY["+quote(g.textQuery(2))+", "+quote(g.textQuery(1))+", NULL]::tsquery[])",
			"body ~* ANY ('{dog,NULL,f.t}')", "to_tsquery('english', "+quote(g.textQuery(2))+") @@ to_tsvector('english', body)")
	case 10:
		return pick(g, "n = 1", "n IN (0, 2, NULL)", "n = ANY ('{1,3}')", "part = 1", "part = 2 AND id > 100", "id % 2 = 0", "id = 7", "tags && NULL")
	case 11:
		return "NOT (" + g.search(depth-1) + ")"
	}
	return "(" + g.list(3, pick(g, " OR ", " OR ", " AND "), func() string { return g.search(depth - 1) }) + ")"
}

// TestSearchesEqualTableScans asks random queries with and without inverted indexes: on rows that the builds have indexed, on
// rows that writes have, and on a SERIALIZABLE transaction's own. With -postgres, the scans are PostgreSQL's.
func TestSearchesEqualTableScans(t *testing.T) {
	t.Parallel()
	const rows = 300
	g := generator{rand.New(rand.NewPCG(*seed, 0))}
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0].Connect()
	reference := conn
	if *postgres != "" {
		reference = testcluster.Connect(t, *postgres)
		defer reference.Do("ROLLBACK")
		reference.Do("BEGIN")
	}
	everywhere := func(sql string) {
		conn.Do(sql)
		if reference != conn {
			reference.Do(sql)
		}
	}
	everywhere("CREATE EXTENSION IF NOT EXISTS pg_trgm; CREATE EXTENSION IF NOT EXISTS btree_gin")
	everywhere(documentTable)
	everywhere(g.documents(0, rows))
	for i, index := range invertedIndexes {
		conn.Do(fmt.Sprintf("CREATE INDEX d%d ON d USING gin %s", i, index))
	}
	conn.Do("CREATE INDEX ON d (id)")
	conn.Do("ANALYZE d")
	for _, columns := range []string{"*", "count(*)", "sum(n)"} {
		if plan := strings.Join(conn.Rows("EXPLAIN ANALYZE SELECT "+columns+" FROM d WHERE tags @> '{absent}'"), "\n"); !strings.Contains(plan, " entries=0 ") {
			t.Errorf("a search that finds nothing has read rows:\n%s", plan)
		}
	}
	for _, condition := range []string{"tags @> '{absent}' OR id = -1", `doc @> ANY ('{"[77]", "[78]"}')`} {
		if plan := strings.Join(conn.Rows("EXPLAIN ANALYZE SELECT * FROM d WHERE "+condition), "\n"); !strings.Contains(plan, " entries=0 ") {
			t.Errorf("a search that finds nothing has read rows:\n%s", plan)
		}
	}
	conn.Do("CREATE TABLE big AS SELECT n AS id, n, ARRAY[n] AS tags FROM generate_series(1, 3000) n")
	for _, sql := range []string{"CREATE INDEX ON big (id)", "CREATE INDEX ON big (n)", "CREATE INDEX ON big USING gin (tags)", "ANALYZE big"} {
		conn.Do(sql)
	}
	if plan := strings.Join(conn.Rows("EXPLAIN SELECT id FROM big WHERE tags @> '{7}' OR n = 5 ORDER BY id"), "\n"); !strings.Contains(plan, "Append") {
		t.Errorf("an order that an index has keeps the arms of an OR from theirs:\n%s", plan)
	}
	stage, searched, found := *queries/15, 0, 0
	for i := range 4 * stage {
		switch i {
		case 2 * stage:
			conn.Do("BEGIN ISOLATION LEVEL SERIALIZABLE")
		case stage, 3 * stage:
			everywhere(g.documents(rows*(1+i), rows*(1+i)+40))
			everywhere("UPDATE d SET doc = paths, paths = doc, tags = tags[2:3], n = 3 - n, body = body || ' dog', words = ts_delete(words, 'rat') WHERE body LIKE '%cat%' OR tags @> '{b}'")
			everywhere("DELETE FROM d WHERE words @@ 'fat & dog'")
		}
		sql := fmt.Sprintf(pick(g, "SELECT id FROM d WHERE %s ORDER BY part, id", "SELECT * FROM d WHERE %s ORDER BY part DESC, id DESC LIMIT 7",
			"SELECT id FROM d WHERE %s ORDER BY "+pick(g, "n, id", "id DESC")+" LIMIT 4",
			"SELECT count(*), sum(id) FROM d WHERE %s", "SELECT n, count(*) FROM d WHERE %s GROUP BY n ORDER BY n", "SELECT id, n FROM d WHERE %s ORDER BY part, id LIMIT 3 FOR UPDATE"),
			g.list(2, " AND ", func() string { return g.search(2) }))
		want := answer(reference, "SET enable_indexscan = off", sql, true, pgx.QueryExecModeExec)
		got := answer(conn, "SET enable_indexscan = on", sql, true, pick(g, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol))
		plan := strings.Join(conn.Rows("EXPLAIN "+sql), "\n")
		if !slices.Equal(got, want) {
			t.Fatalf("%s\n%s\n got %v\nwant %v", sql, plan, got, want)
		}
		if strings.Contains(plan, "Inverted Index") {
			searched, found = searched+1, found+min(len(got)/2, 1)
		}
	}
	t.Logf("%d searches, of which %d found several rows", searched, found)
	if searched < 2*stage || found < stage {
		t.Errorf("of %d queries, only %d used an inverted index, and %d found rows by it", 4*stage, searched, found)
	}
	conn.Do("COMMIT")
	for i := range invertedIndexes {
		if got := conn.Rows(fmt.Sprintf("SELECT missing + extra FROM ledgerline.check_index('d%d')", i)); got[0] != "0" {
			t.Errorf("the index on %s differs from its table in %s entries", invertedIndexes[i], got[0])
		}
	}
}
