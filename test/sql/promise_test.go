package sql

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/testcluster"
)

const promiseRows = 20_000

// skewedTables has values of every awkward kind. Most orders are done, and the open ones are the newest.
// One buyer has a third of all orders, and a few have many. A city decides its country. The retired sellers
// are among the oldest orders only, and each is too rare to show in a sample.
var skewedTables = fmt.Sprintf(`
	CREATE TABLE o (id int PRIMARY KEY, status text, created timestamptz, buyer int, seller int, city int, country int, cents int, coupon int);
	CREATE TABLE b (id int PRIMARY KEY, country int, vip bool);
	INSERT INTO o SELECT g, CASE WHEN g > %[1]d * 0.99 THEN 'open' WHEN h %% 1000 = 0 THEN 'lost' ELSE 'done' END,
		timestamptz '2024-01-01' + (g + h %% 50) * interval '1 minute',
		CASE WHEN h %% 3 = 0 THEN 1 WHEN h %% 7 = 0 THEN h %% 5 + 2 ELSE h %% 2000 END, CASE WHEN g < 500 THEN 1000 + g / 5 ELSE h / 7 %% 100 END,
		h / 3 %% 200, h / 3 %% 200 / 40, h / 11 %% 10000, CASE WHEN h %% 50 = 1 THEN h %% 30 END
	FROM (SELECT g, crc32c(g::text) AS h FROM generate_series(1, %[1]d) g) s;
	INSERT INTO b SELECT g, g %% 5, g %% 100 = 1 FROM generate_series(0, 1999) g`, promiseRows)

var skewedIndexes = []string{
	"o (created)", "o (status)", "o (buyer)", "o (seller, created)", "o (seller)", "o (city)", "o (country, cents)", "o (cents)", "o (coupon)",
	"o (status, created DESC)", "o (created) WHERE status = 'open'", "o (country)", "o ((cents / 100))", "o (buyer, cents) INCLUDE (status)", "b (country)", "b (vip)",
}

func (g generator) skewedCondition() string {
	minute := func() string {
		return fmt.Sprintf("timestamptz '2024-01-01' + interval '%d min'", pick(g, 50, g.IntN(promiseRows), promiseRows-100))
	}
	city, cents := g.IntN(200), g.IntN(10000)
	return pick(g,
		"status = "+pick(g, "'done'", "'done'", "'open'", "'lost'", "'none'"), "status <> 'done'", "status IN ('open', 'done')",
		fmt.Sprint("buyer = ", pick(g, 1, 3, g.IntN(2000))), fmt.Sprint("buyer < ", pick(g, 2, 50)), fmt.Sprint("seller = ", pick(g, g.IntN(100), 1000+g.IntN(100))),
		fmt.Sprintf("city = %d AND country = %d", city, pick(g, city/40, g.IntN(5))), fmt.Sprint("country = ", g.IntN(5)), fmt.Sprint("city >= ", city),
		fmt.Sprintf("cents BETWEEN %d AND %d", cents, cents+pick(g, 3, 300, 5000)), fmt.Sprint("cents / 100 = ", cents/100),
		"created > "+minute(), "created < "+minute(), pick(g, "coupon IS NULL", "coupon IS NOT NULL", "coupon = 1"),
		fmt.Sprintf("o.id BETWEEN %d AND %d", cents, cents+pick(g, 20, 2000)))
}

func (g generator) skewedQuery() string {
	where := " WHERE " + strings.ReplaceAll(g.list(2, " AND ", g.skewedCondition), "country", "o.country")
	first := pick(g, "", " ORDER BY created", " ORDER BY created DESC", " ORDER BY cents", " ORDER BY o.id DESC") + " LIMIT " + pick(g, "1", "10", "200")
	switch g.IntN(8) {
	case 0:
		return "SELECT " + pick(g, "count(*)", "min(created)", "max(cents)", "sum(cents)") + " FROM o" + where
	case 1:
		return "SELECT count(coupon) FROM o JOIN b ON b.id = buyer" + where + pick(g, "", " AND vip", " AND b.country = 1")
	case 2:
		return "SELECT * FROM o JOIN b ON b.id = buyer" + where + pick(g, "", " AND vip") + first
	case 3:
		return "SELECT * FROM o" + where
	}
	return "SELECT * FROM o" + where + first
}

var workLine = regexp.MustCompile(`Work: cost=(\d+)`)

// workOf runs a query, and returns the cost of its rows and calls as EXPLAIN ANALYZE counts it.
func workOf(conn *testcluster.Conn, sql string) (cost int, plan string) {
	plan = strings.Join(conn.Rows("EXPLAIN ANALYZE "+sql, pgx.QueryExecModeSimpleProtocol), "\n")
	cost, _ = strconv.Atoi(workLine.FindStringSubmatch(plan)[1])
	return cost, plan
}

// TestAnIndexNeverDoublesTheWork adds indexes one at a time, in a random order. After each, no query may do more than twice
// the work that it did before, even at its first run.
func TestAnIndexNeverDoublesTheWork(t *testing.T) {
	t.Parallel()
	// slack is the cost of a few round trips. A query that cheap may well need one more through an index.
	const slack = 100
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 8}).Nodes[0].Connect()
	conn.Do(skewedTables)
	conn.Do("ANALYZE o, b") // on a busy machine, planning does not wait long enough for the first sample
	g := generator{rand.New(rand.NewPCG(*seed, 2))}
	type measured struct {
		sql, plan   string
		first, cost int
	}
	all := make([]measured, *queries/25)
	for i := range all {
		all[i].sql = g.skewedQuery()
		workOf(conn, all[i].sql)
		all[i].cost, all[i].plan = workOf(conn, all[i].sql)
		all[i].first = all[i].cost
	}
	runs, worst := 0, 0.0
	for _, i := range g.Perm(len(skewedIndexes)) {
		conn.Do("CREATE INDEX ON " + skewedIndexes[i])
		for n := range all {
			q := &all[n]
			cost, plan := workOf(conn, q.sql)
			runs, worst = runs+1, max(worst, float64(cost)/float64(q.cost+slack/2))
			if cost > 2*q.cost+slack {
				t.Errorf("%s cost %d at first, and %d without the index on %s:\n%s\nwith it:\n%s", q.sql, cost, q.cost, skewedIndexes[i], q.plan, plan)
			}
			q.cost, q.plan = cost, plan
		}
	}
	gained := 0
	for _, q := range all {
		if 5*q.cost < q.first {
			gained++
		}
	}
	t.Logf("the worst of %d first runs did %.1f times the work; %d of %d queries gained fivefold", runs, worst, gained, len(all))
	if gained < len(all)/4 { // a planner that used no index would keep the promise too
		t.Fail()
	}
}

// TestStatistics follows one table from its creation, on two nodes.
func TestStatistics(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 8})
	node := cluster.Nodes[0]
	conn, other := node.Connect(), cluster.Nodes[1].Connect()
	conn.Do(skewedTables)
	conn.Do("CREATE INDEX by_created ON o (created); CREATE INDEX by_status ON o (status); CREATE INDEX by_buyer ON o (buyer)")
	estimate := func(conn *testcluster.Conn, where string) (rows int) {
		_, after, _ := strings.Cut(conn.Rows("EXPLAIN SELECT * FROM o WHERE " + where)[0], "rows=")
		fmt.Sscan(strings.TrimSuffix(after, ")"), &rows)
		return rows
	}
	// Planning waits only so long for a first sample.
	for _, conn := range []*testcluster.Conn{conn, other} {
		testcluster.Eventually(t, "a sample that nobody has asked for", func() error {
			if rows := estimate(conn, "true"); rows < promiseRows/2 || estimate(conn, "status = 'done'") < promiseRows/4 {
				return fmt.Errorf("it has %d rows, and few are done", rows)
			}
			return nil
		})
	}
	conn.Do("ANALYZE b")

	t.Run("estimates are near the truth", func(t *testing.T) {
		for _, where := range []string{
			"true", "status = 'done'", "status = 'open'", "buyer = 1", "buyer = 77", "cents < 500", "coupon IS NULL", "id BETWEEN 5000 AND 5200",
			"city < 40 AND country = 0", "lower(status) LIKE 'd%' AND cents / 100 > 50", "created > '2024-01-14'",
		} {
			if got, want := estimate(other, where), int(conn.Int("SELECT count(*) FROM o WHERE "+where)); got > 2*want+5 || got < want/2-5 {
				t.Errorf("%s: estimated %d rows of %d", where, got, want)
			}
		}
	})

	t.Run("wide rows are sampled too", func(t *testing.T) {
		conn.Do("CREATE TABLE wide (id int PRIMARY KEY, s text); INSERT INTO wide SELECT g, repeat('x', 40000) FROM generate_series(1, 40) g")
		conn.Do("ANALYZE wide")
		if plan := conn.Rows("EXPLAIN SELECT id FROM wide")[0]; !strings.Contains(plan, "rows=40)") {
			t.Error(plan)
		}
		wantRows(t, conn.Rows("SELECT rows FROM ledgerline.estimate('CREATE INDEX ON wide (md5(s))')"), "40")
	})

	t.Run("a prepared statement has a cached plan for a common value and for a rare one", func(t *testing.T) {
		reads := func() int64 { return conn.Int("SELECT reads FROM ledgerline.indexes WHERE name = 'by_buyer'") }
		run := func(buyer int) { conn.Do("SELECT max(cents) FROM o WHERE buyer = $1", buyer) }
		testcluster.Eventually(t, "a round without a new sample", func() error {
			run(1)
			run(77)
			before, plans := reads(), node.Metric("ledgerline_sql_plans_total")
			for range 5 {
				run(1)
			}
			common := reads() - before
			for range 5 {
				run(77)
			}
			if rare, built := reads()-before-common, node.Metric("ledgerline_sql_plans_total")-plans; common > 0 || rare < 5 || built > 0 {
				return fmt.Errorf("%d reads of the index for the common value and %d for the rare one; %v plans", common, rare, built)
			}
			return nil
		})
	})

	t.Run("a bet on finding rows early is given up, and not made again", func(t *testing.T) {
		// A sample cannot tell where these rows are: the last condition is new to it with each execution.
		const query = "SELECT id FROM o WHERE id < (SELECT 9) + seller - seller OR id = 19990 ORDER BY created DESC LIMIT 3"
		first, plan := workOf(conn, query)
		if second, _ := workOf(conn, query); !strings.Contains(plan, "Fell back") || first > 2*second || second > promiseRows*11/10 {
			t.Errorf("it cost %d and then %d:\n%s", first, second, plan)
		}
		conn.Do("SET enable_indexscan = off")
		want := conn.Rows(query)
		conn.Do("RESET enable_indexscan")
		wantRows(t, conn.Rows(query), want...)
	})

	t.Run("a join that meets a common key turns to another plan, and repeats no row", func(t *testing.T) {
		conn.Do("CREATE TABLE w (id int PRIMARY KEY, buyer int); INSERT INTO w VALUES (1, 11), (2, 13), (3, 14), (4, 16), (5, 17), (6, 19), (7, 20), (8, 22), (9, 1)")
		conn.Do("ANALYZE w, o")
		fellBackLate := regexp.MustCompile(`(?s)Lookup Join .{0,60}\(actual time=\S+ rows=[1-9].*Fell back`)
		late := false
		for limit := 2; limit <= 8; limit++ {
			query := fmt.Sprint("SELECT o.id FROM w JOIN o USING (buyer) WHERE cents < 600 ORDER BY w.id LIMIT ", limit)
			cost, plan := workOf(conn, query)
			ids := conn.Rows(query)
			slices.Sort(ids)
			late = late || fellBackLate.MatchString(plan)
			if len(slices.Compact(ids)) != limit || cost > promiseRows*3/2 {
				t.Errorf("%v:\n%s", ids, plan)
			}
		}
		if !late {
			t.Error("no plan fell back after it had yielded a row")
		}
	})

	t.Run("lookups for many rows take few calls", func(t *testing.T) {
		for _, query := range []string{
			"SELECT * FROM o JOIN b ON b.id = buyer WHERE o.id BETWEEN 1 AND 200",
			"SELECT * FROM b WHERE id IN (SELECT buyer FROM o WHERE o.id BETWEEN 1 AND 200)",
			"SELECT id FROM b WHERE id BETWEEN 100 AND 200 AND NOT EXISTS (SELECT FROM o WHERE buyer = b.id)",
			"SELECT (SELECT count(*) FROM o WHERE buyer = b.id) FROM b WHERE id BETWEEN 100 AND 200 ORDER BY country",
			"SELECT (SELECT vip FROM b WHERE b.id = buyer) FROM o WHERE o.id BETWEEN 1 AND 200",
			"SELECT (SELECT max(cents) FROM o WHERE buyer = b.id AND cents > b.id) FROM b ORDER BY country DESC, id DESC LIMIT 2",
			"SELECT * FROM b, LATERAL (SELECT * FROM o WHERE buyer = b.id ORDER BY id DESC LIMIT 2) last WHERE b.id BETWEEN 100 AND 200",
			"SELECT (SELECT cents FROM o WHERE buyer = b.id ORDER BY id LIMIT 1), ARRAY(SELECT id FROM o WHERE buyer = b.id) FROM b WHERE id BETWEEN 100 AND 200",
		} {
			cost, plan := workOf(conn, query)
			if !regexp.MustCompile(`calls=\d `).MatchString(plan) || cost > promiseRows/4 {
				t.Errorf("%s:\n%s", query, plan)
			}
		}
	})

	t.Run("ANALYZE reaches the other nodes, and changes no schema version", func(t *testing.T) {
		version := conn.Int("SELECT max(schema_version) FROM ledgerline.nodes")
		conn.Do("UPDATE o SET status = 'lost' WHERE id <= 3000")
		conn.Do("ANALYZE o")
		if rows := estimate(conn, "status = 'lost'"); rows < 2000 || conn.Int("SELECT max(schema_version) FROM ledgerline.nodes") != version {
			t.Errorf("estimated %d rows", rows)
		}
		testcluster.Eventually(t, "the other node's estimate", func() error {
			if rows := estimate(other, "status = 'lost'"); rows < 2000 {
				return fmt.Errorf("%d rows", rows)
			}
			return nil
		})
	})

	t.Run("the statistics of a cached plan are refreshed in the background", func(t *testing.T) {
		third := cluster.Nodes[2]
		reader := third.Connect()
		// The interval between samples doubles until the size changes, and on a slow machine has grown to minutes.
		conn.Do("DELETE FROM o WHERE id % 2 = 0")
		reader.Do("ANALYZE o")
		run := func() { reader.Do("SELECT max(cents) FROM o WHERE created > $1", "2024-01-14") }
		run()
		taken := third.Metric("ledgerline_sql_samples_total")
		testcluster.Eventually(t, "another sample", func() error {
			run()
			if third.Metric("ledgerline_sql_samples_total") == taken {
				return fmt.Errorf("only %v", taken)
			}
			return nil
		})
	})
}
