package hostile

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func startWithLittleMemory(t *testing.T) (*testcluster.Node, *testcluster.Conn) {
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--memory", "256MiB"}}).Node(1)
	return node, node.Connect()
}

// reachableMB returns how much of a node's heap survives two collections. The second one empties the pools.
func reachableMB(t *testing.T, node *testcluster.Node) int {
	t.Helper()
	var bytes int
	for range 2 {
		profile, err := node.Request(http.MethodGet, "/debug/pprof/heap?gc=1&debug=1", testcluster.WaitTimeout)
		_, rest, _ := strings.Cut(string(profile), "# HeapAlloc = ")
		if _, unread := fmt.Sscan(rest, &bytes); err != nil || unread != nil {
			t.Fatal(err, unread)
		}
	}
	return bytes >> 20
}

// expectReachable waits, since the log and the jobs keep some memory for a while.
func expectReachable(t *testing.T, node *testcluster.Node, mostMB int) {
	t.Helper()
	testcluster.Eventually(t, "idle sessions to keep little", func() error {
		if now := reachableMB(t, node); now > mostMB {
			return fmt.Errorf("%d MB are reachable, and %d may be", now, mostMB)
		}
		return nil
	})
}

// numbered joins copies of a text, in which # stands for the number of each.
func numbered(first, count int, text, separator string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = strings.ReplaceAll(text, "#", fmt.Sprint(first+i))
	}
	return strings.Join(items, separator)
}

func TestIdleSessionsKeepNoRow(t *testing.T) {
	t.Parallel()
	node, admin := startWithLittleMemory(t)
	admin.Do("CREATE TABLE w (id serial PRIMARY KEY, body text)")
	// The wide value is never stored, since under the race detector the store may keep its memory in the heap.
	for _, end := range []string{"ROLLBACK", "SELECT 1 / 0", "ROLLBACK AND CHAIN", "UPDATE w SET body = ''; COMMIT"} {
		const sessions = 16
		before := reachableMB(t, node)
		for range sessions {
			conn := node.Connect()
			conn.Do("BEGIN; INSERT INTO w (body) VALUES (repeat('x', 2000000))")
			if err := conn.Try(end); err != nil && testcluster.Code(err) != pgerr.DivisionByZero {
				t.Fatal(err)
			}
		}
		expectReachable(t, node, before+sessions*3/2)
	}
}

func TestAPreparedStatementKeepsOnlyTheStartOfItsName(t *testing.T) {
	t.Parallel()
	node, conn := startWithLittleMemory(t)
	before := reachableMB(t, node)
	const statements = 40
	for i := range statements { // The driver's own call would add a Describe, which may not be so long.
		conn.PgConn().Frontend().SendParse(&pgproto3.Parse{Name: fmt.Sprint(i, strings.Repeat("x", 1<<20)), Query: "SELECT 1"})
		conn.Do("SELECT 2")
	}
	if prepared := conn.Int("SELECT count(*) FROM pg_prepared_statements WHERE name LIKE '%xxx'"); prepared != statements {
		t.Fatalf("%d statements are prepared", prepared)
	}
	expectReachable(t, node, before+20)
}

func TestSessionsKeepOnlyTheCatalogsThatTheyAreChargedFor(t *testing.T) {
	t.Parallel()
	node, admin := startWithLittleMemory(t)
	admin.Do("CREATE USER app; CREATE TABLE t (id int PRIMARY KEY); GRANT SELECT ON t TO app")
	for first := 0; first < 100; first += 10 { // The maps of a version then take about 0.8 MB.
		admin.Do(numbered(first, 10, "CREATE TABLE t# ("+numbered(0, 50, "c# int UNIQUE, d# int UNIQUE", ", ")+")", ";"))
	}
	sessions := make([]*testcluster.Conn, 70)
	for i := range sessions {
		sessions[i] = node.ConnectAs("app", "ledgerline")
	}
	// each runs a text in one session after another, and returns how many came before the first that was refused.
	each := func(text string, newVersions bool) int {
		for i, conn := range sessions {
			if err := conn.Try(text); testcluster.Code(err) == pgerr.OutOfMemory {
				return i
			} else if err != nil {
				t.Fatal(err)
			}
			if newVersions {
				admin.Do(fmt.Sprintf("COMMENT ON TABLE t IS '%d'", i))
			}
		}
		return len(sessions)
	}
	before := reachableMB(t, node)
	if served := each("SELECT count(*) FROM t", true); served < len(sessions) {
		t.Fatalf("only %d sessions could read", served)
	}
	expectReachable(t, node, before+16)

	for _, c := range []struct {
		text                 string
		newVersions, refused bool
	}{
		{"BEGIN; ALTER USER app SET work_mem = '8MB'", false, true},
		{"BEGIN; SELECT count(*) FROM t", true, true},
		{"BEGIN; SELECT count(*) FROM t", false, false},
	} {
		if served := each(c.text, c.newVersions); served < 20 || c.refused != (served < len(sessions)) {
			t.Errorf("%+v: %d of %d blocks were served", c, served, len(sessions))
		}
		admin.Do("SELECT count(*) FROM t")
		if !c.newVersions {
			admin.Do("COMMENT ON TABLE t IS 'beside them'")
			admin.Do("COMMENT ON TABLE t IS 'one'; COMMENT ON TABLE t IS 'message'")
		}
		each("ROLLBACK", false)
	}

	// A statement that waits keeps its version too.
	admin.Do("SELECT pg_advisory_lock(1)")
	var results []<-chan error
	for _, conn := range sessions {
		result := conn.Go("SELECT pg_advisory_xact_lock_shared(1)")
		results = append(results, result)
		testcluster.Eventually(t, "the statement to wait or to fail", func() error {
			if len(result) == 0 && admin.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") < int64(len(results)) {
				return errors.New("it has not")
			}
			return nil
		})
		if len(result) > 0 {
			break
		}
		admin.Do(fmt.Sprintf("COMMENT ON TABLE t IS 'with %d waiting'", len(results)))
	}
	admin.Do("SELECT pg_advisory_unlock(1)")
	var last error
	for _, result := range results {
		last = <-result
	}
	if len(results) < 20 || testcluster.Code(last) != pgerr.OutOfMemory {
		t.Errorf("the last of %d statements, each under its own version: %v", len(results), last)
	}
}

func TestATableIsDescribedAmongMoreColumnsThanFitInMemory(t *testing.T) {
	t.Parallel()
	_, conn := startWithLittleMemory(t)
	const tables, columns = 32, 1000
	for i := range tables {
		conn.Do(fmt.Sprintf("CREATE TABLE t%d (%s)", i, numbered(0, columns, "c# int", ", ")))
	}
	for query, want := range map[string]int64{
		"SELECT count(*) FROM pg_attribute WHERE attrelid = 't7'::regclass AND attnum > 0":                                                                     columns,
		"SELECT count(*) FROM pg_attribute WHERE attrelid = to_regclass('missing')":                                                                            0,
		"SELECT count(*) FROM information_schema.columns WHERE table_name = 't7'":                                                                              columns,
		"SELECT count(*) FROM pg_attribute WHERE attname = 'c7'":                                                                                               tables,
		"SELECT count(*) FROM (SELECT FROM pg_attribute LIMIT 3) few":                                                                                          3,
		"SELECT sum((SELECT count(*) FROM (SELECT FROM pg_attribute WHERE attrelid = c.oid LIMIT 5) few))::bigint FROM pg_class c WHERE relname ~ '^t[0-9]+$'": 5 * tables,
	} {
		if got := conn.Int(query); got != want {
			t.Errorf("%s: got %d, want %d", query, got, want)
		}
	}
}

func TestAHolderOfLocksGetsMemoryThatItsWaitersHaveUsedUp(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Flags: []string{"--memory", "256MiB"}})
	admin, holder, waiter, remote := cluster.Node(1).Connect(), cluster.Node(1).Connect(), cluster.Node(1).Connect(), cluster.Node(2).Connect()
	admin.Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (0, 0), (1, 0)")
	awaitWaiters := func(count int64) {
		testcluster.Eventually(t, "waits for locks", func() error {
			if admin.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") < count {
				return errors.New("there are too few")
			}
			return nil
		})
	}
	// A byte of text counts six times, so one of these takes over half of the memory for statements.
	const update = "UPDATE t SET n = n + 1 WHERE id = 1"
	statement := "UPDATE /*" + strings.Repeat("x", 6<<20) + "*/ t SET n = n + 1 WHERE id = 1"
	for _, c := range []struct {
		lock, large string
		args        []any
	}{
		{update, statement, nil},
		{"LOCK TABLE t", statement, nil},
		{update, update + " AND $1::bytea IS NOT NULL", []any{make([]byte, 7600<<10)}}, // and this of that for messages
	} {
		holder.Do("BEGIN; " + c.lock)
		waiter.Do("BEGIN")
		waited := waiter.Go(c.large, c.args...)
		awaitWaiters(1)
		if err := errors.Join(holder.Try(c.large, c.args...), holder.Try("COMMIT"), <-waited, waiter.Try("COMMIT")); err != nil {
			t.Fatalf("after %s, with %d parameters: %v", c.lock, len(c.args), err)
		}
	}

	// The wait leads through a transaction of another node.
	holder.Do("BEGIN; SELECT FROM t WHERE id = 0 FOR UPDATE")
	remote.Do("BEGIN; " + update)
	between := remote.Go("SELECT FROM t WHERE id = 0 FOR UPDATE; COMMIT")
	waiter.Do("BEGIN")
	waited := waiter.Go(statement)
	awaitWaiters(2)
	if err := errors.Join(holder.Try(statement+" - 1"), holder.Try("COMMIT"), <-between, <-waited, waiter.Try("COMMIT")); err != nil {
		t.Fatal(err)
	}
	if n := admin.Int("SELECT sum(n) FROM t"); n != 11 {
		t.Errorf("%d of 11 updates have counted", n)
	}
}
