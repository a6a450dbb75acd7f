package overload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/overload"
	"ledgerline/internal/tools/testcluster"
)

const (
	rows = 20_000
	// manyClients is several times the number of statements that a node with one core admits at once.
	manyClients = 300
)

// start starts a loaded cluster whose nodes each take the machine to have one core.
func start(t *testing.T, options testcluster.Options) (*testcluster.Cluster, *overload.Table) {
	t.Setenv("GOMAXPROCS", "1")
	cluster := testcluster.Start(t, options)
	table, err := overload.Load(t.Context(), cluster.Nodes[0].Connect().Conn, rows)
	if err != nil {
		t.Fatal(err)
	}
	return cluster, table
}

// An overloadRun is a set of overload clients, with their answers and errors so far.
type overloadRun struct {
	*overload.Clients
	t        *testing.T
	answered int
	errors   map[pgerr.Code]int
}

func startOverload(t *testing.T, dsns []string, connections int, request overload.Request) *overloadRun {
	f := overload.Start(t.Context(), overload.Options{DSNs: dsns, Connections: connections, Request: request})
	return &overloadRun{Clients: f, t: t, errors: map[pgerr.Code]int{}}
}

func (s *overloadRun) count() {
	stats := s.Take()
	s.answered += stats.Answered
	for failure, count := range stats.Errors {
		s.errors[failure.Code] += count
	}
}

// await waits for so many more answers, and for each code to have been seen.
func (s *overloadRun) await(answers int, codes ...pgerr.Code) {
	s.t.Helper()
	s.count()
	answers += s.answered
	testcluster.Eventually(s.t, fmt.Sprint(answers, " answers and the errors ", codes), func() error {
		s.count()
		enough := s.answered >= answers
		for _, code := range codes {
			enough = enough && s.errors[code] > 0
		}
		if !enough {
			return fmt.Errorf("%d answers, errors %v", s.answered, s.errors)
		}
		return nil
	})
}

// end stops the clients, and fails the test for any error outside the given class.
func (s *overloadRun) end(class string) {
	s.t.Helper()
	s.Stop()
	s.count()
	s.t.Logf("%d answers, errors %v", s.answered, s.errors)
	for code, count := range s.errors {
		if class == "" || !strings.HasPrefix(string(code), class) {
			s.t.Errorf("%d requests failed with %s", count, code)
		}
	}
}

// throttled makes a light load, which would still form a long queue if the node stalled.
func throttled(request overload.Request) overload.Request {
	return func(ctx context.Context, conn *pgx.Conn) error {
		time.Sleep(rand.N(2 * time.Second))
		return request(ctx, conn)
	}
}

// checkRows checks that every insert that failed wrote nothing.
func checkRows(t *testing.T, conn *testcluster.Conn, table *overload.Table) {
	t.Helper()
	if got, want := conn.Int("SELECT count(*) FROM items"), rows+table.Inserted.Load(); got != want {
		t.Errorf("the table has %d rows, but %d were acknowledged", got, want)
	}
}

// The overload clients would keep one core busy for seconds between them.
func TestABusyNodeRefusesNewWorkAndFinishesOld(t *testing.T) {
	cluster, table := start(t, testcluster.Options{Nodes: 1})
	node := cluster.Nodes[0]
	open, operator := node.Connect(), node.Connect()
	open.Do("BEGIN; UPDATE items SET count = 1 WHERE id = 1")

	costly := func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "SELECT sum(length(replace(repeat(note, 5), 'n', 'ab'))) FROM items WHERE id = ANY ($1)", someIDs)
		if err == nil {
			err = table.Insert(ctx, conn)
		}
		return err
	}
	s := startOverload(t, cluster.DSNs(), 3*manyClients, costly)
	s.await(100, pgerr.InsufficientResources)
	for id := 2; id <= 5; id++ {
		open.Do("UPDATE items SET count = 1 WHERE id = $1", id)
		operator.Do("SELECT * FROM ledgerline.jobs")
	}
	open.Do("COMMIT")
	s.end("53")

	checkRows(t, operator, table)
	if got := operator.Int("SELECT sum(count)::bigint FROM items"); got != 5 {
		t.Errorf("the open transaction changed %d rows", got)
	}
}

// A request that is refused for want of a lease never reaches the admission queue. A flood of them
// must still leave the cores to the renewal.
func TestAFloodGivesWayToALateRenewal(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1")
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	node := cluster.Nodes[0]
	s := startOverload(t, cluster.DSNs(), manyClients, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "SELECT 1")
		return err
	})
	defer s.Stop()
	node.SetFault("cut-etcd", true)
	s.await(0, pgerr.CannotConnectNow)
	gaveWay := node.Point("admission.give-way")
	before := gaveWay.Hits()
	testcluster.Eventually(t, "requests to give way", func() error {
		if hits := gaveWay.Hits() - before; hits <= manyClients { // more than the logins
			return fmt.Errorf("%d have", hits)
		}
		return nil
	})
	node.SetFault("cut-etcd", false)
	s.await(2 * manyClients)
}

var someIDs = func() (ids []int64) {
	for id := range int64(300) {
		ids = append(ids, id)
	}
	return ids
}()

func TestSmallNodesStayInsideTheirMemory(t *testing.T) {
	testcluster.SkipUnlessMemoryIsMeasurable(t)
	const memory = 320 << 20
	cluster, table := start(t, testcluster.Options{Shards: 6, Flags: []string{"--memory", "320MiB"}})
	s := startOverload(t, cluster.DSNs(), manyClients, overload.Mix(
		overload.Share{Weight: 2, Request: table.Copy(10_000)},
		overload.Share{Weight: 2, Request: table.CopyWide(40, 100_000)},
		overload.Share{Weight: 2, Request: table.Scan},
		overload.Share{Weight: 1, Request: table.Sort},
	))
	s.await(30, pgerr.OutOfMemory)
	s.end("53")

	for _, node := range cluster.Nodes {
		peak := node.Memory("VmHWM")
		t.Logf("node %d took %d MB", node.ID, peak>>20)
		if peak > memory {
			t.Fail()
		}
		// Whatever was refused or abandoned has given its memory back.
		conn := node.Connect()
		for _, request := range []overload.Request{table.Copy(25_000), table.Sort} {
			if err := request(t.Context(), conn.Conn); err != nil {
				t.Errorf("node %d, afterwards: %v", node.ID, err)
			}
		}
	}
	checkRows(t, cluster.Nodes[0].Connect(), table)
}

func TestConnectionsFollowMemory(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--memory", "128MB"}})
	s := startOverload(t, cluster.DSNs(), 2*manyClients, func(ctx context.Context, conn *pgx.Conn) error {
		time.Sleep(100 * time.Millisecond)
		return conn.Ping(ctx)
	})
	s.await(manyClients, pgerr.TooManyConnections)
	s.end(string(pgerr.TooManyConnections))
}

func TestStatementsThatWaitForALockKeepNobodyOut(t *testing.T) {
	cluster, table := start(t, testcluster.Options{Nodes: 1})
	node := cluster.Nodes[0]
	holder := node.Connect()
	holder.Do("BEGIN; UPDATE items SET count = 1 WHERE id = 1")
	locks := node.Point("table.lock")
	before := locks.Hits()
	var waiters []<-chan error
	for i := range manyClients { // one at a time, or they would be an overload of their own
		waiters = append(waiters, node.Connect().Go("BEGIN; UPDATE items SET count = count + 1 WHERE id = 1; COMMIT"))
		for locks.Hits() <= before+i && len(waiters[i]) == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	s := startOverload(t, cluster.DSNs(), 8, table.Insert)
	s.await(500)
	s.end("")
	s = startOverload(t, cluster.DSNs(), manyClients, throttled(table.Insert))
	s.await(2 * manyClients)
	s.end("")

	holder.Do("COMMIT")
	for _, done := range waiters {
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	}
}

// Until a paused node is given up on, every statement that needs it just hangs.
func TestNothingIsRefusedWhileANodeFailsOver(t *testing.T) {
	cluster, table := start(t, testcluster.Options{Shards: 6})
	s := startOverload(t, cluster.DSNs()[:1], manyClients, func(ctx context.Context, conn *pgx.Conn) error {
		time.Sleep(time.Second) // a light load, but in bursts, which soon has every connection waiting
		return table.Insert(ctx, conn)
	})
	s.await(manyClients)
	cluster.Nodes[2].Pause()
	s.await(3 * manyClients)
	s.end("")
	checkRows(t, cluster.Nodes[0].Connect(), table)
}
