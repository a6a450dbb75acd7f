package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// Many clients count one indexed column up. Some of their statements are bound to fail, one at
// its commit.
func TestEachWriteToAHotIndexedRowHasItsOwnAnswerAndTime(t *testing.T) {
	t.Parallel()
	const clientsPerNode, enough = 10, 200
	cluster := testcluster.Start(t, testcluster.Options{Shards: 8})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table counters (id int primary key, n int check (n >= 0), name int unique); create index on counters (n)")
	conn.Do("insert into counters values (1, 0, 1), (2, null, 2)")

	var commits sync.Map // the time of each value
	var stop atomic.Bool
	var clients sync.WaitGroup
	for i := range clientsPerNode * len(cluster.Nodes) {
		conn := cluster.Nodes[i%len(cluster.Nodes)].Connect()
		clients.Go(func() {
			for round := i; !stop.Load(); round++ {
				if err := countUp(conn, round, &commits); err != nil {
					t.Error(err)
					stop.Store(true)
				}
			}
		})
	}
	dependents := 0
	for deadline := time.Now().Add(testcluster.WaitTimeout); dependents < enough && !stop.Load() && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		dependents = 0
		for _, node := range cluster.Nodes {
			dependents += int(node.Metric("ledgerline_shard_dependent_attempts_total"))
		}
	}
	stop.Store(true)
	clients.Wait()
	if dependents == 0 {
		t.Error("no commit has depended on another")
	}

	conn.Do("set enable_seqscan = off")
	last := conn.Int("select n from counters where id = 1")
	for n := int64(1); n <= last; n++ {
		at, ok := commits.LoadAndDelete(fmt.Sprint(n))
		if !ok {
			t.Fatalf("nobody was told %d of %d", n, last)
		}
		if n+enough > last {
			conn.Do(fmt.Sprintf("begin isolation level repeatable read; set transaction snapshot '%s'", at))
			if got := conn.Text("select n from counters where n >= 0"); got != fmt.Sprint(n) {
				t.Errorf("at the commit of %d the index has %s", n, got)
			}
			conn.Do("rollback")
		}
	}
	for n := range commits.Range {
		t.Errorf("a client was told %s, and the row ends at %d", n, last)
	}
}

func countUp(conn *testcluster.Conn, round int, commits *sync.Map) error {
	doomed := map[int]struct {
		text string
		code pgerr.Code
	}{
		0: {"update counters set n = n + 1000000, name = 2 where id = 1", pgerr.UniqueViolation},
		1: {"update counters set n = -1 - n where id = 1", pgerr.CheckViolation},
	}
	if s, ok := doomed[round%40]; ok {
		if err := conn.Try(s.text); testcluster.Code(err) != s.code {
			return fmt.Errorf("%s: got %v, want %s", s.text, err, s.code)
		}
		return nil
	}
	n, err := conn.TryRows("update counters set n = n + 1 where id = 1 returning n")
	if err != nil {
		return err
	}
	at, err := conn.TryRows("select ledgerline.last_commit()")
	if err != nil {
		return err
	}
	if _, twice := commits.LoadOrStore(n[0], at[0]); twice {
		return fmt.Errorf("two clients were told %s", n[0])
	}
	return nil
}

// A stalledCommit is a transaction that has prepared to add 100 to row hot, but whose gateway is
// held before the prepare of its other row. It also changes the row's unique name from 1 to 2, and
// inserts row fresh.
type stalledCommit struct {
	cluster    *testcluster.Cluster
	gateway    *testcluster.Node
	other      *testcluster.Node // which leads the hot row
	held       *testcluster.Point
	hot, fresh int64
	done       <-chan error
}

func stallCommit(t *testing.T) *stalledCommit {
	t.Parallel()
	c := &stalledCommit{cluster: testcluster.Start(t, testcluster.Options{Shards: 3})}
	c.gateway, c.other = c.cluster.Node(1), c.cluster.Node(2)
	conn := c.gateway.Connect()
	conn.Do("create table t (id int primary key, n int check (n >= 0), name int unique); create index on t (n)")
	idOn := func(node *testcluster.Node) (id int64) {
		testcluster.Eventually(t, "the node leads a shard", func() error {
			for id = 1; id < 50; id++ {
				if conn.Int("select leader from ledgerline.shards where id = ledgerline.shard_of('t', $1::int)", id) == int64(node.ID) {
					return nil
				}
			}
			return errors.New("it leads none")
		})
		return id
	}
	c.hot, c.fresh = idOn(c.other), idOn(c.gateway)
	conn.Do("insert into t values ($1, 1, 1)", c.hot)
	conn.Do("begin")
	conn.Do("update t set n = n + 100, name = 2 where id = $1", c.hot)
	conn.Do("insert into t values ($1, 7)", c.fresh)
	c.held = c.gateway.Point("txn.between-prepares")
	c.held.HoldNext()
	c.done = conn.Go("commit")
	c.held.AwaitHeld()
	return c
}

// follow begins a transaction that adds to the hot row, without waiting for the stalled commit.
func (c *stalledCommit) follow(add int) *testcluster.Conn {
	conn := c.other.Connect()
	conn.Do("begin; savepoint s")
	conn.Do("update t set n = n + $2 where id = $1", c.hot, add)
	return conn
}

// Having waited for the row, a PostgreSQL client could rely on the rest of its writer's commit.
func TestTrapATransactionThatTakesARowEarlySeesTheWholeCommit(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]string{
		"query":            "select 1 / count(*) from t where id = %d",
		"after a rollback": "rollback to s; select 1 / count(*) from t where id = %d",
		"update by key":    "update t set n = n + 1 where id = %d",
	} {
		t.Run(name, func(t *testing.T) {
			c := stallCommit(t)
			conn := c.follow(1)
			done := conn.Go(fmt.Sprintf(next, c.fresh))
			select {
			case err := <-done:
				t.Fatalf("the statement did not wait: %v", err)
			case <-time.After(100 * time.Millisecond):
			}
			c.held.Release()
			if err := errors.Join(<-c.done, <-done); err != nil {
				t.Fatal(err)
			}
			conn.Do("commit")
			want := map[string]string{"query": "[7 102]", "after a rollback": "[7 101]", "update by key": "[8 102]"}[name]
			if got := fmt.Sprint(conn.Rows("select n from t order by n")); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
}

func TestTrapAnUpdateOnTopOfALostCommitIsComputedAgain(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		add  int
		code pgerr.Code
		want string
	}{
		"it still applies":     {1, "", "2"},
		"it no longer applies": {-50, pgerr.SerializationFailure, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			c := stallCommit(t)
			conn := c.follow(tc.add)
			c.gateway.Kill()
			if err := conn.Try("commit"); testcluster.Code(err) != tc.code {
				t.Fatalf("the commit: %v", err)
			}
			for _, scan := range []string{"on", "off"} {
				conn.Do("set enable_seqscan = " + scan)
				if got := conn.Text("select n from t where n >= 0"); got != tc.want {
					t.Errorf("with enable_seqscan %s the row is %s, want %s", scan, got, tc.want)
				}
			}
		})
	}
}

// The trap: an INSERT compares its unique values with the transaction's own rows, one of which has
// the value of a commit that then fails.
func TestTrapAnInsertIsNotCheckedAgainstARowThatNeverWas(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		name int
		code pgerr.Code
	}{
		"the value that the row would have taken":    {2, ""},
		"the value that the row would have given up": {1, pgerr.UniqueViolation},
	} {
		t.Run(name, func(t *testing.T) {
			c := stallCommit(t)
			conn := c.follow(1)
			c.gateway.Kill()
			if err := conn.Try("insert into t values (100, 0, $1)", tc.name); testcluster.Code(err) != tc.code {
				t.Errorf("the insert gave %v, want the code %q", err, tc.code)
			}
		})
	}
}

// Each transaction counts a hot row up and logs that it has, while the nodes die in turn.
func TestBlocksOnAHotRowLoseNoUpdateThroughFaults(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 8})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table hot (id int primary key, n int, plain int); create index by_n on hot (n); create table log (id bigint primary key)")
	conn.Do("insert into hot values (1, 0, 0), (2, 0, 0)")
	ctx, stop := context.WithCancel(t.Context())
	var ids, commits atomic.Int64
	var acknowledged sync.Map
	var clients sync.WaitGroup
	for i := range 12 {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				conn, err := cluster.Nodes[i%3].Dial(ctx)
				for err == nil {
					id := ids.Add(1)
					if err = countAndLog(ctx, t, conn, id); err == nil {
						acknowledged.Store(id, true)
						commits.Add(1)
					}
				}
				if conn != nil {
					_ = conn.Close(ctx)
				}
			}
		})
	}
	progress := func() {
		goal := commits.Load() + 150
		testcluster.Eventually(t, "commits go on", func() error {
			if commits.Load() < goal {
				return errors.New("too few")
			}
			return nil
		})
	}
	for _, node := range cluster.Nodes {
		progress()
		node.Kill()
		progress()
		node.Start()
		node.AwaitReady()
		awaitFullReplication(t, node)
	}
	stop()
	clients.Wait()

	conn = cluster.Nodes[0].Connect()
	conn.Do("begin isolation level repeatable read")
	logged := conn.Rows("select id from log")
	if got, want := fmt.Sprint(conn.Rows("select n from hot")), fmt.Sprint([]int{len(logged), len(logged)}); got != want {
		t.Errorf("the counts are %s, want %s", got, want)
	}
	for id := range acknowledged.Range {
		if !slices.Contains(logged, fmt.Sprint(id)) {
			t.Errorf("transaction %d was acknowledged, and is lost", id)
		}
	}
	conn.Do("commit")
	if got := conn.Text("select missing + extra from ledgerline.check_index('by_n')"); got != "0" {
		t.Errorf("%s entries are wrong", got)
	}
}

// countAndLog is one transaction, which a pushed-down update precedes. Every third also checks
// that it sees all the transactions before it.
func countAndLog(ctx context.Context, t *testing.T, conn *pgx.Conn, id int64) error {
	for _, sql := range []string{
		"update hot set plain = plain + 1 where id = 1", "begin",
		"update hot set n = n + 1 where id = 1", "update hot set n = n + 1 where id = 2", fmt.Sprintf("insert into log values (%d)", id),
	} {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return err
		}
	}
	var logged, counted int
	if id%3 == 0 {
		err := errors.Join(conn.QueryRow(ctx, "select count(*) from log").Scan(&logged), conn.QueryRow(ctx, "select n from hot where id = 1").Scan(&counted))
		if err != nil {
			return err
		}
	}
	_, err := conn.Exec(ctx, "commit")
	if err == nil && logged != counted {
		t.Errorf("transaction %d has committed, and saw a count of %d with %d logged", id, counted, logged)
	}
	return err
}

func TestTheHotKeysAreNamed(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	holder, waiter := node.Connect(), node.Connect()
	holder.Do("create table t (id int primary key, n int); insert into t values (7, 0), (8, 0)")
	holder.Do("begin; update t set n = 1 where id in (7, 8)")
	waiter.Do("set lock_timeout = 300")
	testcluster.Eventually(t, "the metric names a key", func() error {
		waiter.Fails(pgerr.LockNotAvailable, "update t set n = 2 where id = 7")
		if node.Metric("ledgerline_shard_hot_key_waiters") == 0 {
			return errors.New("it names none")
		}
		return nil
	})
	if got := waiter.Text("select table_name || ' ' || key from ledgerline.hot_keys where waits > 0"); got != "t (id)=(7)" {
		t.Errorf("the hot key is %s", got)
	}
}
