package sql

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// The times in these tables cross both of New York's changes of the clock in 2024.
const shapedTables = `
	CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int, flag bool, at timestamp, day date, s text);
	INSERT INTO t SELECT n, nullif(n * 7 % 1500, 3), nullif(n * 11 % 2000, 4), nullif(n * 13 % 997, 5),
		CASE n % 400 WHEN 0 THEN true WHEN 1 THEN NULL ELSE false END,
		CASE n % 2 WHEN 0 THEN timestamp '2024-03-01' ELSE '2024-10-25' END + n * interval '5 min', date '2020-01-01' + n / 3, md5(n::text)
		FROM generate_series(1, 6000) n;
	CREATE TABLE u (id int PRIMARY KEY, a int, b int);
	INSERT INTO u SELECT n, nullif(n * 3 % 700, 6), nullif(n * 5 % 900, 10) FROM generate_series(1, 3000) n`

func startWithShapedTables(t *testing.T) *testcluster.Conn {
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0].Connect()
	setup := shapedTables
	for _, index := range []string{"t (a)", "t (b DESC)", "t (flag)", "t (at)", "t (day)", "u (a)"} {
		setup += "; CREATE INDEX ON " + index
	}
	conn.Do(setup)
	conn.Do("ANALYZE t, u") // without names, it would not wait for the samples
	return conn
}

// shapedQuery returns a query with one possible answer, of a kind that has a plan of its own.
// An OR in a join is put between « and ».
func shapedQuery(g generator) string {
	direction := func() string { return pick(g, "", " DESC", " NULLS FIRST", " DESC NULLS LAST") }
	limit := func() string { return fmt.Sprintf(" LIMIT %d OFFSET %d", g.IntN(30), g.IntN(2)*g.IntN(20)) }
	arm := func() string {
		instant := fmt.Sprintf("timestamptz '%s %02d:%02d+00'", pick(g, "2024-03-10", "2024-11-03"), 3+g.IntN(6), 5*g.IntN(12))
		return pick(g,
			fmt.Sprint(pick(g, "a", "b", "id"), pick(g, " = ", " < ", " IS NOT DISTINCT FROM "), g.IntN(12)),
			fmt.Sprintf("a = %d AND c > 300", g.IntN(12)),
			pick(g, "a IS NULL", "b IS NOT DISTINCT FROM NULL", "a IS NOT DISTINCT FROM (SELECT max(a) FROM u WHERE id < 0)", "(a = 7) IS TRUE"),
			pick(g, "flag IS TRUE", "flag IS NOT FALSE", "flag IS UNKNOWN", "flag IS NOT TRUE AND id < 9"),
			fmt.Sprintf("%[1]s >= %[2]s AND %[1]s <= %[2]s + interval '%[3]s'", pick(g, "at", "day"), instant, pick(g, "0", "1 hour", "1 day")))
	}
	where := "(" + g.list(3, ") OR (", arm) + ")"
	rarely := pick(g, "true", "true", "c > 200", where)
	switch g.IntN(8) {
	case 7: // which of the rows that tie has which number is open, so only the key is shown
		key, bound := pick(g, "a", "day", "c % 7", "flag"), fmt.Sprint(g.IntN(40)-3)
		calls := pick(g, "row_number", "rank", "dense_rank") + "() OVER w AS n, " + pick(g, "rank() OVER w", "dense_rank() OVER w", "count(*) OVER w", "count(*) OVER ()")
		return fmt.Sprint("SELECT * FROM (SELECT ", key, ", ", calls, " FROM t WHERE ", rarely, " WINDOW w AS (ORDER BY ", key, direction(), ")) r WHERE ",
			pick(g, "n <= "+bound, "n < "+bound, "n = "+bound, bound+" >= n", "n BETWEEN 3 AND "+bound, "n <= NULL::int"), pick(g, "", " AND n % 2 = 0"), " ORDER BY 1, 2, 3")
	case 0:
		return "SELECT id, s FROM t WHERE " + where + " ORDER BY s"
	case 1:
		return fmt.Sprint("SELECT id, c + 1 FROM t WHERE ", rarely, " ORDER BY ", pick(g, "a", "b", "day", "c", "c % 7"), direction(), ", c", direction(), ", s", limit())
	case 2:
		return "SELECT " + g.list(4, ", ", func() string { return pick(g, "min", "max") + pick(g, "(a)", "(b)", "(id)", "(at)::text") }) + " FROM t WHERE " + rarely
	case 3:
		return fmt.Sprint("SELECT t.", pick(g, "id", "a", "b"), ", count(u.id), sum(DISTINCT u.b) FROM t ", pick(g, "", "LEFT"), " JOIN u ON u.a = t.id GROUP BY 1 ORDER BY 1", direction(), limit())
	case 4:
		return fmt.Sprint("SELECT a, max(s) FROM t WHERE ", rarely, " GROUP BY a HAVING sum(c) > ", 500*g.IntN(4), " ORDER BY a", direction(), limit())
	case 5:
		return fmt.Sprint("SELECT DISTINCT ON (c, flag) id FROM t WHERE ", where, " ORDER BY flag, c", direction(), ", s")
	}
	on := "«" + g.list(3, " OR ", func() string {
		return pick(g, "t.a", "t.b", "t.id") + " = " + pick(g, "u.a", "u.b", "u.id") + pick(g, "", " AND u.id % 2 = 0")
	}) + "»"
	few := "(SELECT * FROM u WHERE id < 150) u"
	return pick(g,
		"SELECT t.id, u.id FROM t "+pick(g, "", "LEFT")+" JOIN "+few+" ON "+on+" WHERE t.id < 150 ORDER BY 1, 2",
		"SELECT id FROM t WHERE id < 150 AND "+pick(g, "", "NOT")+" EXISTS (SELECT FROM "+few+" WHERE "+on+") ORDER BY 1")
}

// The reference reads copies of the tables, which have no indexes and no shards, and cannot see into the ORs of its joins or the bounds of its ranks.
func TestEverydayShapesOfQueries(t *testing.T) {
	t.Parallel()
	conn, g := startWithShapedTables(t), generator{rand.New(rand.NewPCG(*seed, 2))}
	reference := conn
	if *postgres != "" {
		reference = testcluster.Connect(t, *postgres)
		reference.Do(strings.ReplaceAll(shapedTables, "CREATE TABLE", "CREATE TEMPORARY TABLE"))
	}
	unseen := []string{"Append", "Incremental Sort", "GroupAggregate", "Or: "}
	for range *queries / 10 {
		zone, query := "SET TIME ZONE '"+pick(g, "UTC", "America/New_York", "America/New_York", "Asia/Kathmandu")+"'", shapedQuery(g)
		conn.Do(zone)
		reference.Do(zone)
		sql := strings.NewReplacer("«", "(", "»", ")").Replace(query)
		want := reference.Rows("WITH t AS MATERIALIZED (TABLE t), u AS MATERIALIZED (TABLE u) " + strings.NewReplacer("«", "coalesce(", "»", ", false)", "WHERE n ", "WHERE n + 0 ", ">= n", ">= n + 0").Replace(query))
		plan := strings.Join(conn.Rows("EXPLAIN "+sql), "\n")
		if got := conn.Rows(sql); !slices.Equal(got, want) {
			t.Fatalf("%s; %s\n%s\n got %v\nwant %v", zone, sql, plan, got, want)
		}
		unseen = slices.DeleteFunc(unseen, func(method string) bool { return strings.Contains(plan, method) })
	}
	if len(unseen) > 0 {
		t.Errorf("no plan had %q", unseen)
	}

	conn.Do("SET TIME ZONE 'America/New_York'")
	conn.Do("PREPARE optional (int, int) AS SELECT s FROM t WHERE ($1 IS NULL OR a = $1) AND b = coalesce($2, b)")
	for _, sql := range []string{
		"SELECT s FROM t WHERE a = 5 OR b = 7 OR id = 9 ORDER BY s",
		"SELECT min(a), max(a), max(at) FROM t",
		"SELECT id FROM t ORDER BY a DESC, s LIMIT 5",
		"SELECT count(*) FROM t WHERE flag IS TRUE",
		"SELECT s FROM t WHERE flag IS NOT FALSE",
		"SELECT s FROM t WHERE a IS NOT DISTINCT FROM NULL",
		"SELECT s FROM t WHERE at > timestamptz '2024-11-14 20:00+00'",
		"SELECT t.id, t.s, count(u.id) FROM t LEFT JOIN u ON u.a = t.id GROUP BY 1 ORDER BY 1 LIMIT 20",
		"SELECT t.id, count(u.id) FROM t LEFT JOIN u ON u.a = t.id GROUP BY 1 ORDER BY at DESC, id LIMIT 20",
		"SELECT id FROM (SELECT id, row_number() OVER (ORDER BY at) AS n FROM t) r WHERE n BETWEEN 11 AND 20",
		"SELECT id FROM (SELECT id, rank() OVER (ORDER BY day DESC) AS n FROM t) r WHERE n = 1",
		"EXECUTE optional (5, NULL)",
		"EXECUTE optional (NULL, 5)",
	} {
		plan := strings.Join(conn.Rows("EXPLAIN ANALYZE "+sql), "\n")
		if entries, _ := strconv.Atoi(regexp.MustCompile(`entries=(\d+)`).FindStringSubmatch(plan)[1]); entries > 600 {
			t.Errorf("%s has read over a tenth of the table:\n%s", sql, plan)
		}
	}
	plan := strings.Join(conn.Rows("EXPLAIN ANALYZE SELECT id, upper(s) FROM t ORDER BY c + 1 DESC, s LIMIT 3"), "\n")
	if sent, _ := strconv.Atoi(regexp.MustCompile(`Scan.*actual time=\S+ rows=(\d+)`).FindStringSubmatch(plan)[1]); sent > 600 {
		t.Errorf("the shards have sent rows that cannot be among the first:\n%s", plan)
	}
}

// Each query keeps about twice the 6 MB that this node has for its statements.
func TestLargeQueriesSpill(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "128MB"}}).Nodes[0].Connect()
	const wide = "WITH w AS NOT MATERIALIZED (SELECT n, lpad((n % 5000)::text, 2000) pad FROM generate_series(1, 6000) n) "
	for _, c := range []struct{ query, want string }{
		{"SELECT concat_ws(' ', count(DISTINCT pad), count(*), sum(DISTINCT n % 5000), count(DISTINCT n) FILTER (WHERE n > 10), array_agg(DISTINCT n % 3)) FROM w", "5000 6000 12497500 5990 {0,1,2}"},
		{"SELECT count(*)::text FROM (SELECT min(n) n, array_agg(n) up, array_agg(n ORDER BY n DESC) down FROM w GROUP BY pad) g WHERE up = ARRAY[n, n + 5000] AND down = ARRAY[n + 5000, n]", "1000"},
		{"SELECT concat_ws(' ', count(*), min(n)) FROM (SELECT DISTINCT ON (pad) n FROM w ORDER BY pad, n DESC) d", "5000 1001"},
		{"SELECT count(*)::text FROM (SELECT n, row_number() OVER () FROM (SELECT DISTINCT ON (pad) n FROM w) d) r WHERE n = row_number", "5000"},
		{"SELECT concat_ws(' ', count(*), sum(abs(a.n - b.n))) FROM w a JOIN w b USING (pad)", "8000 10000000"},
		{"SELECT concat_ws(' ', count(*), count(a.n), count(b.n)) FROM w a FULL JOIN w b ON a.pad = b.pad AND a.n < b.n", "11000 6000 6000"},
	} {
		if got := conn.Text(wide + c.query); got != c.want {
			t.Errorf("%s gives %s, want %s", c.query, got, c.want)
		}
	}
}
