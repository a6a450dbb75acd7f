package insight

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// A place is a schema of a database, with a session that finds its tables by search_path.
type place struct {
	database, schema string
	conn             *testcluster.Conn
}

func (p place) name(local string) string { return p.database + "." + p.schema + "." + local }

// Every schema has a table and an index of the same names. What is said of one must never be said of, or done to, another.
func TestAdviceStatisticsAndLocksTellNamesakesApart(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	admin, random := node.Connect(), rand.New(rand.NewPCG(1, 6700))
	admin.Do("CREATE DATABASE shop")
	var places []place
	for _, database := range []string{"ledgerline", "shop"} {
		for _, schema := range []string{"public", "tenant"} {
			p := place{database, schema, node.ConnectAs("ledgerline", database)}
			p.conn.Do("SET search_path = " + schema)
			p.conn.Do("CREATE SCHEMA IF NOT EXISTS " + schema + `; CREATE TABLE sales (id int PRIMARY KEY, a int, b int, c int);
				INSERT INTO sales SELECT n, n, n, n FROM generate_series(1, 3000) n; CREATE INDEX by_c ON sales (c)`)
			places = append(places, p)
		}
	}
	random.Shuffle(len(places), func(i, j int) { places[i], places[j] = places[j], places[i] })
	holders := func(index string) (found []string) {
		for _, p := range places {
			if p.conn.Int("SELECT count(*) FROM pg_indexes WHERE indexname = $1 AND schemaname = $2", index, p.schema) > 0 {
				found = append(found, p.name("sales"))
			}
		}
		return found
	}

	// An index that came with its table has its grace.
	gives(t, admin, "SELECT statement FROM ledgerline.advice")
	admin.Do("BEGIN; CREATE TABLE fresh (a int); CREATE INDEX ON fresh (a)")
	gives(t, admin, "SELECT name FROM ledgerline.indexes WHERE unused")
	admin.Do("ROLLBACK")

	// The same text runs in three places, and on a temporary table in the fourth.
	const query = "SELECT b FROM sales WHERE a = "
	places[3].conn.Do("CREATE TEMP TABLE sales AS TABLE sales")
	calls := map[string]int{}
	for _, p := range places {
		for range 3 + random.IntN(5) {
			p.conn.Do(fmt.Sprint(query, random.IntN(3000)))
			calls[p.database]++
		}
	}
	places[3].conn.Do("DROP TABLE pg_temp.sales")
	counts := func(view string) string {
		return "SELECT datname, calls FROM " + view + " JOIN pg_database ON oid = dbid WHERE query = '" + query + "$1' ORDER BY 1"
	}
	for _, view := range []string{"pg_stat_statements", "ledgerline.statements"} {
		gives(t, admin, counts(view), fmt.Sprint("ledgerline|", calls["ledgerline"]), fmt.Sprint("shop|", calls["shop"]))
	}
	for _, advice := range admin.Rows("SELECT statement FROM ledgerline.advice") {
		admin.Do(advice)
	}
	if got, want := holders("sales_a_idx"), []string{places[0].name("sales"), places[1].name("sales"), places[2].name("sales")}; !slices.Equal(got, want) {
		t.Errorf("the advice has indexed %v, and the query has read %v", got, want)
	}
	admin.Do("SELECT pg_stat_statements_reset(0, oid, 0) FROM pg_database WHERE datname = 'shop'")
	gives(t, admin, counts("pg_stat_statements"), fmt.Sprint("ledgerline|", calls["ledgerline"]))

	// Whoever has read the advice, and wherever psql sends its statements one by one, it drops only its own index.
	for _, p := range places {
		p.conn.Do("CREATE INDEX wider ON sales (c, b)")
		var texts []string
		for _, reader := range places {
			texts = append(texts, reader.conn.Text("SELECT statement FROM ledgerline.advice WHERE action = 'drop'"))
		}
		slices.Sort(texts)
		for _, text := range slices.Compact(texts) {
			for _, session := range places {
				for statement := range strings.SplitSeq(text, ";") {
					_ = session.conn.Try(statement) // it may be refused in another database
				}
				if left := holders("by_c"); len(left) < len(places)-1 || len(left) < len(places) && slices.Contains(left, p.name("sales")) {
					t.Fatalf("%s, about %s, has run in %s and left by_c on %v", text, p.name("by_c"), session.name(""), left)
				}
			}
			p.conn.Do("CREATE INDEX by_c ON sales (c)") // which fails unless the advice has worked somewhere
		}
		p.conn.Do("DROP INDEX wider")
	}

	for _, p := range places {
		p.conn.Do("BEGIN; SELECT FROM sales WHERE id = 1 FOR UPDATE")
		gives(t, p.conn, `SELECT DISTINCT locktype, datname FROM pg_locks LEFT JOIN pg_database ON oid = database
			WHERE relation = 'sales'::regclass ORDER BY 1`, "relation|"+p.database, "tuple|"+p.database)
		p.conn.Do("COMMIT")
		gives(t, p.conn, "SELECT schemaname FROM pg_stat_user_tables WHERE relid = 'sales'::regclass AND n_live_tup > 0", p.schema)
		gives(t, p.conn, "SELECT relid::regclass FROM pg_stat_all_tables WHERE relname = 'sales' AND schemaname = current_schema", "sales")
	}
}

func TestOneTablesStatisticsSampleOnlyThatTable(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn, sampled := node.Connect(), node.Point("system.sample-table")
	conn.Do("CREATE TABLE asked (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)")
	for condition, want := range map[string]int{"relname = 'asked'": 1, "relid = 'asked'::regclass": 1, "true": 2} {
		before := sampled.Hits()
		rows := conn.Rows("SELECT n_live_tup FROM pg_stat_user_tables WHERE " + condition)
		if got := sampled.Hits() - before; got != want || len(rows) != want {
			t.Errorf("for %s, %d tables were sampled for %d rows", condition, got, len(rows))
		}
	}
}
