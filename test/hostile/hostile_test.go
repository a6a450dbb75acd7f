package hostile

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/overload"
	"ledgerline/internal/tools/testcluster"
)

const memory = 512 << 20

// start starts nodes of 512 MiB that have the tables which the statements use.
func start(t *testing.T, nodes int, flags ...string) (*testcluster.Cluster, *testcluster.Conn) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: nodes, Shards: 8, Flags: append(flags, "--memory", "512MiB")})
	conn := cluster.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, s text); CREATE TABLE other (id int PRIMARY KEY, a int)")
	conn.Do("INSERT INTO t SELECT n, 'é' FROM generate_series(1, 50) n")
	return cluster, conn
}

func createHostileTables(conn *testcluster.Conn) {
	conn.Do("CREATE TABLE wide (" + list("c# text", ", ", 1000) + "); CREATE TABLE arrays (id int NOT NULL, a numeric[]); CREATE INDEX ON arrays (a)")
	conn.Do("INSERT INTO wide (c999) VALUES (repeat('x', 5000000))")
}

// watchMemory fails the test if a node passes its --memory. It stops one that
// goes far beyond, to spare the machine.
func watchMemory(t *testing.T, cluster *testcluster.Cluster) {
	testcluster.SkipUnlessMemoryIsMeasurable(t)
	ctx, stop := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	for _, node := range cluster.Nodes {
		watcher.Go(func() {
			peak := 0
			for ; ctx.Err() == nil && peak < 3*memory; time.Sleep(20 * time.Millisecond) {
				peak = node.Memory("VmHWM")
			}
			t.Logf("node %d took %d MB", node.ID, peak>>20)
			if peak > memory {
				t.Errorf("node %d passed its %d MB", node.ID, memory>>20)
			}
			if peak >= 3*memory {
				node.Signal(syscall.SIGKILL)
			}
		})
	}
	t.Cleanup(func() {
		stop()
		watcher.Wait()
	})
}

// isRefusal reports whether a code is one that a statement may end in for what it asks.
func isRefusal(code pgerr.Code) bool {
	return code == pgerr.QueryCanceled || slices.Contains([]string{"22", "23", "53", "54"}, string(code)[:min(2, len(code))])
}

// awaitFreeMemory waits until no node has anything left of earlier statements.
// Its statement needs nine tenths of a node's pool.
func awaitFreeMemory(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	for _, node := range cluster.Nodes {
		conn := node.Connect()
		testcluster.Eventually(t, "the node's memory to be free", func() error { return conn.Try("SELECT length(repeat('x', 34000000))") })
	}
}

func TestEachStatementEndsWithinTheLimits(t *testing.T) {
	cluster, conn := start(t, 1)
	watchMemory(t, cluster)
	createHostileTables(conn)
	conn.Do("SET statement_timeout = '500ms'")
	for _, name := range slices.Sorted(maps.Keys(statements)) {
		began := time.Now()
		err := conn.Try(statements[name])
		t.Logf("%-24s %4.1f s %4d MB  %.80v", name, time.Since(began).Seconds(), cluster.Node(1).Memory("VmHWM")>>20, err)
		if err != nil && !isRefusal(testcluster.Code(err)) {
			t.Fatalf("%s: %.200v", name, err)
		}
	}
	awaitFreeMemory(t, cluster)
}

func TestManyHostileClientsCostNoNodeItsMemoryOrLease(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	cluster, conn := start(t, 3)
	watchMemory(t, cluster)
	createHostileTables(conn)
	texts := slices.Collect(maps.Values(statements))
	texts = append(texts, slices.Repeat([]string{"SELECT count(*) FROM t WHERE repeat(s, 10000) ~ (repeat('é?', 200) || 'y')"}, len(texts)/2)...)
	checkOverload(t, cluster, 150, 1000, func() string { return texts[rand.N(len(texts))] })
}

// Each of these statements spends all its time on one small value.
func TestManySlowExpressionsCostNoLease(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1")
	cluster, _ := start(t, 1)
	checkOverload(t, cluster, 400, 2000, func() string { return "SELECT repeat('x', 100000) LIKE '%' || repeat('x', 2000) || 'y'" })
}

// checkOverload runs statements on many connections until so many have ended. A
// node that loses its lease meanwhile answers them with 57P03.
func checkOverload(t *testing.T, cluster *testcluster.Cluster, connections, count int, statement func() string) {
	f := overload.Start(t.Context(), overload.Options{DSNs: cluster.DSNs(), Connections: connections, Request: func(ctx context.Context, conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, "SET statement_timeout = '2s'; DEALLOCATE ALL"); err != nil {
			return err
		}
		_, err := conn.Exec(ctx, statement())
		return err
	}})
	stop := sync.OnceFunc(f.Stop)
	defer stop()
	ended, codes := 0, map[pgerr.Code]int{}
	testcluster.Eventually(t, "the statements to end", func() error {
		stats := f.Take()
		ended += stats.Answered
		for failure, n := range stats.Errors {
			ended, codes[failure.Code] = ended+n, codes[failure.Code]+n
		}
		if ended < count {
			return fmt.Errorf("%d have", ended)
		}
		return nil
	})
	stop()
	t.Logf("%d statements, errors %v", ended, codes)
	for code, n := range codes {
		if !isRefusal(code) {
			t.Errorf("%d statements failed with %q", n, code)
		}
	}
	awaitFreeMemory(t, cluster)
}

func cancel(t *testing.T, conn *testcluster.Conn, running <-chan error) {
	t.Helper()
	testcluster.Eventually(t, "the statement to be cancelled", func() error {
		if len(running) > 0 {
			return nil
		}
		return fmt.Errorf("it is running (%v)", conn.PgConn().CancelRequest(t.Context()))
	})
	if err := <-running; testcluster.Code(err) != pgerr.QueryCanceled {
		t.Fatalf("the slow statement gave %v", err)
	}
}

// awaitSlowExpression returns once some node has spent a while on one value.
func awaitSlowExpression(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	testcluster.Eventually(t, "a slow expression", func() error {
		for _, node := range cluster.Nodes {
			if node.Point("expr.yield").Hits() > 100 {
				return nil
			}
		}
		return fmt.Errorf("none has yielded")
	})
}

func TestASlowExpressionHoldsUpNothingElse(t *testing.T) {
	for name, c := range map[string]struct{ setup, slow string }{
		"in a filter at the shards": {"", "SELECT count(*) FROM t WHERE " + endless + " > 0"},
		"in an update of one row":   {"", "UPDATE t SET s = " + endless + " WHERE id = 1"},
		"in a backfill":             {"", "CREATE INDEX slow ON t ((" + endless + ")) WHERE id <> 2"},
		"in index maintenance":      {"CREATE INDEX slow ON t ((" + endless + ")) WHERE id > 100", "INSERT INTO t VALUES (101, 'é')"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("GOMAXPROCS", "1") // so that a node has few slots for builds
			// A statement that held this lease would keep a build waiting for longer than the test does.
			cluster, conn := start(t, 3, "--lease", "5m")
			conn.Do(c.setup)
			running := conn.Go(c.slow)
			awaitSlowExpression(t, cluster)
			for _, node := range cluster.Nodes {
				bystander := node.Connect()
				bystander.Do("SELECT * FROM t; UPDATE t SET s = s WHERE id = 2")
				bystander.Do("INSERT INTO other VALUES ($1, 0)", node.ID)
			}
			cluster.Node(2).Connect().Do("CREATE INDEX ON other (a)")
			cancel(t, conn, running)
			conn.Do("UPDATE t SET s = 'e' WHERE id = 1")
			awaitFreeMemory(t, cluster)
		})
	}
}

func TestASlowIndexThatIsBeingBuiltGivesWayToAWrite(t *testing.T) {
	cluster, conn := start(t, 1)
	cluster.Node(1).SetFault("change.no-side-log", true) // so that writes maintain the index during its backfill
	build := conn.Go("CREATE INDEX slow ON t ((" + endless + "))")
	awaitSlowExpression(t, cluster)
	cluster.Node(1).Connect().Do("INSERT INTO t VALUES (101, 'é')")
	if err := <-build; testcluster.Code(err) != pgerr.ProgramLimitExceeded {
		t.Errorf("the build gave %v", err)
	}
}

func TestASlowExpressionDoesNotKeepABuildFromBecomingAJob(t *testing.T) {
	_, conn := start(t, 1)
	conn.Do("SET ledgerline.detach = on")
	testcluster.Eventually(t, "a sample that finds rows", func() error {
		conn.Do("CREATE INDEX ON t ((" + endless + "))")
		conn.Do("SELECT ledgerline.cancel_job(max(id)) FROM ledgerline.jobs")
		if conn.Int("SELECT rows_total FROM ledgerline.jobs ORDER BY id DESC LIMIT 1") == 0 {
			return fmt.Errorf("the rows are not stored yet")
		}
		return nil
	})
}

// With a side log, writes first evaluate the index after its backfill.
func TestASlowIndexThatIsCatchingUpGivesWayToAWrite(t *testing.T) {
	cluster, conn := start(t, 1)
	fenced := cluster.Node(1).Point("change.fenced")
	fenced.Hold()
	build := conn.Go("CREATE INDEX slow ON t ((" + endless + ")) WHERE id > 100")
	fenced.AwaitHeld()
	cluster.Node(1).Connect().Do("INSERT INTO t VALUES (101, 'é')")
	fenced.Release()
	if err := <-build; testcluster.Code(err) != pgerr.ProgramLimitExceeded {
		t.Errorf("the build gave %v", err)
	}
}

// With the switch expr.panic, every call of reverse panics.
func TestAPanicFailsOnlyItsStatementOrJob(t *testing.T) {
	cluster, conn := start(t, 3)
	conn.Do("CREATE INDEX reversed ON t (reverse(s)) WHERE id > 40")
	setPanic := func(on bool) {
		for _, node := range cluster.Nodes {
			node.SetFault("expr.panic", on)
		}
	}
	setPanic(true)
	for _, sql := range []string{
		"SELECT reverse('a')",
		"SELECT id FROM t WHERE reverse(s) > 'a'",
		"SELECT max(reverse(s)) FROM t",
		"UPDATE other SET a = 1; INSERT INTO other VALUES (1, length(reverse('a')))",
		"UPDATE t SET s = reverse(s) WHERE id = 1",
		"CREATE INDEX broken ON t (reverse(s))",
		"INSERT INTO t VALUES (100, 'a')",
		"DELETE FROM t WHERE id = 45", // it must not take the row for one that has no entry
	} {
		conn.Fails(pgerr.InternalError, sql)
	}
	setPanic(false)
	if indexed, stored := conn.Int("SELECT count(*) FROM t WHERE reverse(s) = 'é' AND id > 40"), conn.Int("SELECT count(*) FROM t"); indexed != 10 || stored != 50 {
		t.Errorf("the index has %d entries, and the table %d rows", indexed, stored)
	}
}

// The entries of a slow commit are derived with no hold on the lease, so the table may get an index meanwhile.
func TestASlowCommitMaintainsAnIndexThatWasBuiltMeanwhile(t *testing.T) {
	cluster, conn := start(t, 1)
	conn.Do("CREATE INDEX slow ON t (length(btrim(repeat(s, 60000), repeat('ü', 200000) || s))) WHERE id > 100")
	running := conn.Go("INSERT INTO t VALUES (101, 'é')")
	awaitSlowExpression(t, cluster)
	yields := cluster.Node(1).Point("expr.yield")
	yields.AwaitHits(200) // each follows a millisecond of work, so the hold has been released
	yields.HoldNext()
	yields.AwaitHeld()
	cluster.Node(1).Connect().Do("CREATE INDEX by_s ON t (s)")
	yields.Release()
	if err := <-running; err != nil {
		t.Fatal(err)
	}
	conn.Do("SET enable_seqscan = off")
	if n := conn.Int("SELECT count(*) FROM t WHERE s = 'é'"); n != 51 {
		t.Errorf("the new index has %d of 51 rows", n)
	}
}

func TestWhatSessionsKeepIsCharged(t *testing.T) {
	small := "SELECT " + list("id + #", ", ", 90) + " FROM t WHERE s <> '" + strings.Repeat("x", 1000) + "' AND id <> "
	for name, keep := range map[string]func(conn *testcluster.Conn, n int) error{
		"small prepared statements": func(conn *testcluster.Conn, n int) error {
			_, err := conn.PgConn().Prepare(t.Context(), fmt.Sprint("p", n), fmt.Sprint(small, n), nil)
			return err
		},
		"PREPARE": func(conn *testcluster.Conn, n int) error {
			return conn.Try(fmt.Sprint("PREPARE p", n, " AS SELECT id FROM t WHERE id IN (", list("#", ",", 5000), ")"))
		},
		"savepoints": func(conn *testcluster.Conn, n int) error {
			if n == 0 {
				conn.Do("BEGIN; " + list("SET my.s# = 1", "; ", 500))
			}
			return conn.Try("SET my.s0 = 2; SAVEPOINT s")
		},
		"savepoints after DDL": func(conn *testcluster.Conn, n int) error {
			if n == 0 {
				conn.Do("BEGIN; " + list("CREATE TABLE kept# (id int PRIMARY KEY)", "; ", 300))
			}
			return conn.Try("CREATE TABLE one (id int PRIMARY KEY); DROP TABLE one; SAVEPOINT s")
		},
		"portals": func(conn *testcluster.Conn, n int) error {
			if n == 0 {
				conn.Do("BEGIN")
			}
			return exchange(t, conn, &pgproto3.Parse{Query: "SELECT $1::text"},
				&pgproto3.Bind{DestinationPortal: fmt.Sprint("p", n), Parameters: [][]byte{[]byte(strings.Repeat("x", 1<<20))}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, bystander := start(t, 1)
			watchMemory(t, cluster)
			var conns []*testcluster.Conn
			for refused := false; !refused; {
				conn := cluster.Node(1).Connect()
				conns = append(conns, conn)
				for n := 0; n < 900 && !refused; n++ {
					err := keep(conn, n)
					refused = testcluster.Code(err) == pgerr.OutOfMemory
					if err != nil && !refused {
						t.Fatal(err)
					}
				}
			}
			bystander.Do("PREPARE mine AS SELECT s FROM t WHERE id = $1; EXECUTE mine(1)")
			if name != "portals" && !strings.HasPrefix(name, "savepoints") {
				conns[0].Do("EXECUTE p899")
			}
			for _, conn := range conns {
				conn.Close(t.Context())
			}
			testcluster.Eventually(t, "the memory to be free", func() error {
				conn := cluster.Node(1).Connect()
				defer conn.Close(t.Context())
				return keep(conn, 0)
			})
		})
	}
}

// exchange sends messages and a Sync, and returns the error that they meet.
func exchange(t *testing.T, conn *testcluster.Conn, messages ...pgproto3.FrontendMessage) (failure error) {
	frontend := conn.PgConn().Frontend()
	for _, message := range append(messages, &pgproto3.Sync{}) {
		frontend.Send(message)
	}
	if err := frontend.Flush(); err != nil {
		return err
	}
	for {
		message, err := conn.PgConn().ReceiveMessage(t.Context())
		switch message := message.(type) {
		case nil:
			return err
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return failure
		}
	}
}

func TestAWriteWhoseResultCannotBePrintedIsNotWritten(t *testing.T) {
	_, conn := start(t, 1)
	conn.Do("CREATE TABLE arrays (id int PRIMARY KEY, n int, a numeric[]); INSERT INTO arrays VALUES (1, 0, " + tinyArray + ")")
	conn.Fails(pgerr.OutOfMemory, "UPDATE arrays SET n = 1 WHERE id = 1 RETURNING a")
	if conn.Int("SELECT n FROM arrays") != 0 {
		t.Error("the statement failed, and was written")
	}
}

// Each evaluation here fits in its allowance, but all of them together do not fit in the node.
func TestEvaluationsThatWaitAreChargedInFull(t *testing.T) {
	cluster, _ := start(t, 1)
	watchMemory(t, cluster)
	var conns []*testcluster.Conn
	for range 1990 {
		conn := cluster.Node(1).Connect()
		conn.Do("SET statement_timeout = '10s'")
		conns = append(conns, conn)
	}
	for _, sql := range []string{
		"SELECT repeat('x', 240000) LIKE '%' || repeat('x', 9000) || 'y'",
		"SELECT count(*) FROM t WHERE repeat(s, 10000) ~ '(é?){100}y'",
	} {
		var running []<-chan error
		for _, conn := range conns {
			running = append(running, conn.Go(sql))
		}
		for _, done := range running {
			if err := <-done; err != nil && !isRefusal(testcluster.Code(err)) {
				t.Fatal(err)
			}
		}
	}
	conns[0].Close(t.Context())
	awaitFreeMemory(t, cluster)
}

// The table changes during every derivation of a slow commit, which must end all the same.
func TestConstantChangesDoNotStarveASlowCommit(t *testing.T) {
	cluster, conn := start(t, 1)
	conn.Do("CREATE INDEX slow ON t (length(btrim(repeat(s, 20000), repeat('ü', 200000) || s))) WHERE id > 100")
	conn.Do("SET statement_timeout = '60s'")
	running, changer := conn.Go("INSERT INTO t VALUES (101, 'é')"), cluster.Node(1).Connect()
	for len(running) == 0 {
		changer.Do("CREATE INDEX by_s ON t (s)")
		changer.Do("DROP INDEX by_s")
	}
	if err := <-running; err != nil {
		t.Fatal(err)
	}
}
