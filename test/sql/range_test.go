package sql

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

var shardsAsked = regexp.MustCompile(`Work: .* shards=(\d+)`)

// TestRoutingByRange follows tables whose primary keys and indexes are routed by range, on more shards than a short scan may ask.
func TestRoutingByRange(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 2, Shards: 24})
	node := cluster.Nodes[0]
	conn, other := node.Connect(), cluster.Nodes[1].Connect()
	load := func(from, to int) {
		conn.Do(fmt.Sprintf("INSERT INTO e SELECT g, timestamptz '2024-01-01' + g * interval '1 s', 3 * g FROM generate_series(%d, %d) g", from, to))
	}
	// short checks a query's answer, and how many shards it asks, on the node that has written nothing.
	short := func(t *testing.T, query string, want ...string) {
		t.Helper()
		wantRows(t, other.Rows(query), want...)
		_, plan := workOf(other, query)
		if shards, _ := strconv.Atoi(shardsAsked.FindStringSubmatch(plan)[1]); shards > 16 {
			t.Errorf("%s:\n%s", query, plan)
		}
	}
	checkIndexes := func(t *testing.T) {
		t.Helper()
		wantRows(t, conn.Rows("SELECT DISTINCT missing, extra FROM pg_indexes, ledgerline.check_index(indexname) WHERE tablename = 'e'"), "0|0")
	}
	conn.Do("CREATE TABLE e (id bigint, created timestamptz, code int, PRIMARY KEY (id) WITH (route_by = 'range(id, 50)'))")
	load(1, 3000)

	t.Run("a hashed index suggests it", func(t *testing.T) {
		const option = "WITH (route_by = 'range(created)')"
		for _, statement := range []string{"SELECT * FROM ledgerline.estimate('CREATE INDEX ON e (created)')", "CREATE INDEX hashed ON e (created)"} {
			if got := noticesOf(t, cluster.DSNs()[0], statement); len(got) != 1 || !strings.Contains(got[0], option) {
				t.Errorf("%s: %q", statement, got)
			}
		}
		if _, plan := workOf(conn, "SELECT id FROM e ORDER BY created DESC LIMIT 10"); !strings.Contains(plan, option) {
			t.Error(plan)
		}
		conn.Do("DROP INDEX hashed")
	})

	t.Run("short scans ask 16 shards as the table grows", func(t *testing.T) {
		conn.Do("CREATE INDEX by_created ON e (created DESC) WITH (route_by = 'range(created, 1 minute)')")
		conn.Do("CREATE UNIQUE INDEX by_code ON e (code) WITH (route_by = 'range(code, 150)')")
		for _, last := range []int{3000, 3001, 3200, 5000} {
			load(int(conn.Int("SELECT max(id) FROM e"))+1, last)
			for _, key := range []string{"id", "created", "code"} {
				short(t, "SELECT id FROM e ORDER BY "+key+" DESC LIMIT 2", fmt.Sprint(last), fmt.Sprint(last-1))
				short(t, "SELECT id FROM e ORDER BY "+key+" LIMIT 2", "1", "2")
			}
			short(t, "SELECT sum(id) FROM (SELECT id FROM e WHERE id > 1000 ORDER BY id LIMIT 200) s", "220100")
			short(t, "SELECT id FROM e WHERE (created, id) < ('2024-01-01 00:10:00', 600) ORDER BY created DESC LIMIT 1", "599")
			short(t, fmt.Sprint("SELECT count(*) FROM e WHERE id > ", last-100), "100")
			short(t, fmt.Sprint("SELECT id FROM e WHERE id >= ", last, " ORDER BY id LIMIT 10"), fmt.Sprint(last))
		}
		conn.Fails(pgerr.UniqueViolation, "INSERT INTO e VALUES (-1, NULL, 300)")
		checkIndexes(t)
	})

	t.Run("outliers and NULLs are found, and cost the other scans nothing", func(t *testing.T) {
		conn.Do("INSERT INTO e VALUES (9223372036854775807, 'infinity', NULL), (-9223372036854775808, NULL, -2147483648)")
		for _, then := range []string{"REINDEX TABLE e", "DELETE FROM e WHERE id NOT BETWEEN 1 AND 5000"} {
			wantRows(t, other.Rows("SELECT id FROM e ORDER BY id DESC LIMIT 2"), "9223372036854775807", "5000")
			wantRows(t, other.Rows("SELECT id FROM e ORDER BY created DESC LIMIT 3"), "-9223372036854775808", "9223372036854775807", "5000")
			short(t, "SELECT id FROM e WHERE created < '2100-01-01' ORDER BY created DESC LIMIT 1", "5000")
			short(t, "SELECT id FROM e WHERE code > -1000000 ORDER BY code LIMIT 1", "1")
			conn.Do(then)
			checkIndexes(t)
		}
	})

	t.Run("no row has a NULL for its primary key", func(t *testing.T) {
		for _, condition := range []string{"id IS NULL", "id IS NULL AND code IS NULL", "id IS NULL OR id = -5"} {
			wantRows(t, conn.Rows("SELECT count(*) FROM (SELECT * FROM e WHERE "+condition+" LIMIT 1) none"), "0")
		}
	})

	t.Run("SERIALIZABLE notices a row in a bucket that was empty", func(t *testing.T) {
		for i, query := range []string{"SELECT max(id) FROM e WHERE id < 1e9::bigint", "SELECT * FROM e WHERE id BETWEEN 150000 AND 900000"} {
			conn.Do("BEGIN ISOLATION LEVEL SERIALIZABLE; " + query)
			other.Do("INSERT INTO e (id) VALUES ($1)", 100000*(i+1))
			conn.Do("UPDATE e SET code = code WHERE id = 1")
			conn.Fails(pgerr.SerializationFailure, "COMMIT")
		}
		conn.Do("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO e (id) SELECT max(id) + 100000 FROM e; COMMIT") // but not its own
	})

	t.Run("check_index finds entries that the record lacks", func(t *testing.T) {
		conn.Do("CREATE TABLE broken (id int, PRIMARY KEY (id) WITH (route_by = 'range(id)'))")
		node.SetFault("table.skip-occupancy", true)
		conn.Do("INSERT INTO broken VALUES (1), (2)")
		node.SetFault("table.skip-occupancy", false)
		wantRows(t, conn.Rows("SELECT missing FROM ledgerline.check_index('broken_pkey')"), "2")
	})

	t.Run("buckets that are far too narrow still give right answers", func(t *testing.T) {
		conn.Do("CREATE TABLE sparse (id bigint, PRIMARY KEY (id) WITH (route_by = 'range(id, 1)'))")
		before := node.Metric("ledgerline_table_occupancy_writes_total")
		for id := range 100 {
			conn.Do("INSERT INTO sparse VALUES ($1)", 10*id)
		}
		t.Logf("%v writes of the record", node.Metric("ledgerline_table_occupancy_writes_total")-before) // more on a slow machine
		wantRows(t, other.Rows("SELECT id FROM sparse ORDER BY id DESC LIMIT 2"), "990", "980")
	})

	t.Run("a sample chooses the width, and a definition shows it", func(t *testing.T) {
		conn.Do("CREATE TABLE s (id int PRIMARY KEY, at timestamp, day date, n int, word text); INSERT INTO s SELECT id, created, created, code FROM e WHERE id <= 5000")
		for _, key := range []string{"at", "n"} {
			conn.Do(fmt.Sprintf("CREATE INDEX s_%s ON s (%[1]s) WITH (route_by = 'range(%[1]s)')", key))
		}
		width := func(index string) int64 {
			return conn.Int(`SELECT substring(indexdef, 'range\(\S+, (\d+)')::bigint FROM pg_indexes WHERE indexname = $1`, index)
		}
		if at, n := width("s_at"), width("s_n"); at < 2048 || at > 8192 || n < 3*2048 || n > 3*8192 {
			t.Errorf("widths of %d s and %d", at, n)
		}
		for _, bad := range [][2]string{{"word", "word"}, {"n", "n, 0"}, {"n", "n, 1 hour"}, {"at", "at, -1 hour"}, {"day", "day, 1, 2"}, {"n", ""}, {"n, id", "id"}} {
			conn.Fails(pgerr.InvalidParameterValue, fmt.Sprintf("CREATE INDEX ON s (%s) WITH (route_by = 'range(%s)')", bad[0], bad[1]))
		}
		conn.Fails(pgerr.InvalidParameterValue, "ALTER TABLE s ALTER n TYPE text")
	})

	t.Run("a table can change its routing, and be rewritten", func(t *testing.T) {
		conn.Do("CREATE INDEX s_local ON s (day) WITH (route_by = 'id'); UPDATE s SET n = NULL WHERE id % 100 = 0")
		for _, change := range []string{"DROP CONSTRAINT s_pkey, ADD PRIMARY KEY (id) WITH (route_by = 'range(id, 100)')", "ALTER word TYPE int USING 1"} {
			conn.Do("ALTER TABLE s " + change)
			conn.Do("UPDATE s SET day = day + 1, n = n + 1 WHERE id % 50 = 0")
			short(t, "SELECT max(id) FROM s", "5000")
			wantRows(t, conn.Rows("SELECT DISTINCT c.* FROM pg_indexes, ledgerline.check_index(indexname) c WHERE tablename = 's'"), "5000|0|0")
		}
		conn.Do("TRUNCATE s; INSERT INTO s (id) VALUES (1000000)")
		short(t, "SELECT min(id) FROM s", "1000000")
	})
}
