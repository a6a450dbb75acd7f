package insight

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// gives waits for a query's rows, since a view leaves out a node that is slow to answer.
func gives(t *testing.T, conn *testcluster.Conn, query string, want ...string) {
	t.Helper()
	testcluster.Eventually(t, query, func() error {
		if got := conn.Rows(query); strings.Join(got, "\n") != strings.Join(want, "\n") {
			return fmt.Errorf("got %q, want %q", got, want)
		}
		return nil
	})
}

func TestStatistics(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Secure: true, Flags: []string{"--log-min-duration-statement", "1h"}})
	admin := c.Node(1).Connect()
	admin.Do("CREATE EXTENSION pg_stat_statements")
	admin.Do("CREATE TABLE t (id int PRIMARY KEY, v text); CREATE TABLE counted (id int PRIMARY KEY, v int UNIQUE, w int)")
	admin.Do("INSERT INTO t SELECT n, 'x' FROM generate_series(1, 10) AS n")
	admin.Do("CREATE USER ann PASSWORD 'first'; GRANT SELECT ON t TO ann")
	dsn, err := url.Parse(c.Node(2).DSN)
	if err != nil {
		t.Fatal(err)
	}
	dsn.User = url.UserPassword("ann", "first")
	ann := testcluster.Connect(t, dsn.String())

	t.Run("a statement is summed over nodes, protocols and values", func(t *testing.T) {
		for i, n := range c.Nodes {
			conn := n.Connect()
			conn.Do(fmt.Sprint("SELECT v FROM t WHERE id <= ", i+1), pgx.QueryExecModeSimpleProtocol)
			conn.Rows("SELECT v FROM t WHERE id <= $1", 2)
			conn.Rows("SELECT v FROM t WHERE id <= $1", 0)
			conn.Fails(pgerr.DivisionByZero, "SELECT id / 0 FROM t")
			conn.Do("SELECT pg_sleep($1)", 0.01*float64(i+1))
		}
		gives(t, admin, "SELECT query, calls, rows FROM pg_stat_statements WHERE query ~ '^SELECT (v|id) '", "SELECT v FROM t WHERE id <= $1|9|12")
		gives(t, admin, `SELECT rolname, datname, min_exec_time >= 10, max_exec_time >= 30, total_exec_time >= 60, mean_exec_time BETWEEN min_exec_time AND max_exec_time
			FROM pg_stat_statements JOIN pg_roles r ON r.oid = userid JOIN pg_database d ON d.oid = dbid WHERE query LIKE 'SELECT pg_sleep%'`, "ledgerline|ledgerline|t|t|t|t")
	})

	t.Run("a portal that is read in pieces is one call", func(t *testing.T) {
		frontend := c.Node(3).Connect().PgConn().Frontend()
		frontend.Send(&pgproto3.Parse{Query: "TABLE t"})
		frontend.Send(&pgproto3.Bind{})
		frontend.Send(&pgproto3.Execute{MaxRows: 3})
		frontend.Send(&pgproto3.Execute{MaxRows: 4})
		frontend.Send(&pgproto3.Sync{})
		if err := frontend.Flush(); err != nil {
			t.Fatal(err)
		}
		gives(t, admin, "SELECT calls, rows FROM pg_stat_statements WHERE query = 'TABLE t'", "1|7")
	})

	t.Run("a user sees only its own", func(t *testing.T) {
		const query = "SELECT calls FROM pg_stat_statements WHERE query LIKE 'SELECT max%' ORDER BY 1"
		ann.Do("SELECT max(v) FROM t")
		admin.Do("SELECT max(v) FROM t; SELECT max(v) FROM t")
		gives(t, admin, query, "1", "2")
		gives(t, ann, "SELECT query, calls FROM pg_stat_statements WHERE query NOT LIKE '%pg_stat%'", "SELECT max(v) FROM t|1")
		gives(t, ann, "SELECT relname FROM pg_stat_user_tables", "t")
		ann.Fails(pgerr.InsufficientPrivilege, "SELECT pg_stat_statements_reset()")
		ann.Fails(pgerr.InsufficientPrivilege, "SET log_min_duration_statement = -1")
		admin.Do("SELECT pg_stat_statements_reset(oid) FROM pg_roles WHERE rolname = 'ann'")
		gives(t, admin, query, "2")
	})

	t.Run("a prepared statement counts again after a reset", func(t *testing.T) {
		const query = "SELECT calls FROM pg_stat_statements WHERE query LIKE 'SELECT min%'"
		ann.Rows("SELECT min(v) FROM t")
		admin.Do("SELECT pg_stat_statements_reset()")
		gives(t, admin, query)
		ann.Rows("SELECT min(v) FROM t")
		gives(t, admin, query, "1")
		gives(t, admin, "SELECT dealloc, stats_reset < clock_timestamp() FROM pg_stat_statements_info", "0|t")
	})

	t.Run("tables", func(t *testing.T) {
		for i, statement := range []string{
			"INSERT INTO counted SELECT n, n, 0 FROM generate_series(1, 100) AS n",
			"SELECT sum(w) FROM counted",
			"SELECT * FROM counted WHERE w = 1",
			"SELECT * FROM counted WHERE id = 1",
			"SELECT (SELECT w FROM counted WHERE v = 2)",
			"UPDATE counted SET w = 1 WHERE id = 3",
			"UPDATE counted SET v = -4 WHERE id = 4",
			"INSERT INTO counted VALUES (5, 0), (101, 101) ON CONFLICT (id) DO UPDATE SET w = 2",
			"DELETE FROM counted WHERE id IN (6, 7, 8)",
		} {
			c.Nodes[i%3].Connect().Rows(statement)
		}
		if _, err := admin.PgConn().CopyFrom(t.Context(), strings.NewReader("102\t102\t0\n"), "COPY counted FROM STDIN"); err != nil {
			t.Fatal(err)
		}
		gives(t, admin, `SELECT seq_scan, seq_tup_read, idx_scan, idx_tup_fetch, n_tup_ins, n_tup_upd, n_tup_del, n_live_tup
			FROM pg_stat_user_tables WHERE relname = 'counted'`, "2|200|5|7|102|3|3|99")
	})

	t.Run("a node advises on what another has just loaded and run", func(t *testing.T) {
		admin.Do("CREATE TABLE loaded (id int PRIMARY KEY, v int)")
		admin.Do("ANALYZE loaded")
		c.Node(2).Connect().Do("INSERT INTO loaded SELECT n, n FROM generate_series(1, 1500) AS n; SELECT * FROM loaded WHERE v = 7")
		gives(t, admin, "SELECT statement FROM ledgerline.advice", "CREATE INDEX loaded_v_idx ON loaded (v)")
		ann.Fails(pgerr.InsufficientPrivilege, "SELECT * FROM ledgerline.advice")
	})

	t.Run("the log", func(t *testing.T) {
		gives(t, admin, "SHOW log_min_duration_statement", "1h")
		admin.Do("SELECT 'quick'")
		admin.Do("SET log_min_duration_statement = '5ms'")
		admin.Do("SELECT pg_sleep(0.005), 'literal'")
		admin.Do("SELECT pg_sleep(0.005), $1::text", "bound")
		admin.Do("SET log_min_duration_statement = 0")
		admin.Do("ALTER USER ann PASSWORD 'secret'")
		for _, refused := range []string{
			"CREATE USER MAPPING FOR ann SERVER s OPTIONS (password 'secret')",
			"CREATE SERVER s FOREIGN DATA WRAPPER w OPTIONS (key 'secret')",
			"CREATE SUBSCRIPTION s CONNECTION 'password=secret' PUBLICATION p",
		} {
			admin.Fails(pgerr.FeatureNotSupported, refused)
			gives(t, c.Node(1).Connect(), "SELECT count(*) FROM pg_stat_activity WHERE query ~ 'secre[t]'", "0")
		}
		admin.Do("RESET log_min_duration_statement")
		for phrase, want := range map[string]bool{"'quick'": false, "pg_sleep(0.005), 'literal'": true, "$1 = 'bound'": true, "ann PASSWORD $1": true, "secret": false} {
			if strings.Contains(c.Node(1).Log(), phrase) != want {
				t.Errorf("whether the log has %s should be %v", phrase, want)
			}
		}
		gives(t, admin, "SELECT query FROM pg_stat_statements WHERE query LIKE 'ALTER USER%'", "ALTER USER ann PASSWORD $1")
	})

	t.Run("a dropped user sees nothing", func(t *testing.T) {
		admin.Do("DROP USER ann")
		ann.Fails(pgerr.InsufficientPrivilege, "SELECT query FROM pg_stat_statements")
	})

	t.Run("a dead node hides only its own", func(t *testing.T) {
		c.Node(3).Kill()
		testcluster.Eventually(t, "the other nodes' statements", func() error {
			if rows, err := admin.TryRows("SELECT calls FROM pg_stat_statements WHERE query LIKE 'SELECT min%'"); len(rows) != 1 {
				return fmt.Errorf("got %v, %v", rows, err)
			}
			return nil
		})
	})
}
