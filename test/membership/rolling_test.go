package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// With this switch no shard holds an election for half a minute. So requests fail if a node
// stops without transferring its leadership, but not because the machine is slow.
var onlyTransfers = []string{"replica.long-election-timeout"}

const accounts = 12

func openAccounts(c *testcluster.Conn) {
	c.Do("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
	for id := range accounts {
		c.Do("INSERT INTO accounts VALUES ($1, 0)", id)
	}
}

// restart does what an operator would, who trusts /ready.
func restart(t *testing.T, n *testcluster.Node) {
	t.Helper()
	began := time.Now()
	n.Stop()
	stopped := time.Now()
	n.Start()
	n.AwaitReady()
	t.Logf("node %d stopped in %v, and was ready %v later", n.ID, stopped.Sub(began), time.Since(stopped))
}

// keepDoing runs a step over and over on a node, until stop is called. Any error
// fails the test.
func keepDoing(t *testing.T, n *testcluster.Node, name string, step func(*testcluster.Conn) error) (stop func()) {
	c := n.Connect()
	stop = async.Spawn(func(ctx context.Context) {
		var slowest time.Duration
		for ctx.Err() == nil {
			began := time.Now()
			if err := step(c); err != nil {
				t.Errorf("%s on node %d: %v", name, n.ID, err)
				return
			}
			slowest = max(slowest, time.Since(began))
		}
		t.Logf("the slowest %s took %v", name, slowest)
	})
	t.Cleanup(stop)
	return stop
}

func tryAll(c *testcluster.Conn, statements ...string) error {
	for _, sql := range statements {
		if err := c.Try(sql); err != nil {
			return fmt.Errorf("%s: %w", sql, err)
		}
	}
	return nil
}

func TestARollingRestartFailsNothingOnTheOtherNodes(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			const rows = 3000
			c := testcluster.Start(t, testcluster.Options{Nodes: nodes, Shards: 2 * nodes, Faults: onlyTransfers})
			setup := c.Node(1).Connect()
			traffic.Load(setup, rows)
			openAccounts(setup)
			load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes})

			var deposits, indexes atomic.Int64
			deposit := func(c *testcluster.Conn) error { // in order, so that none deadlocks
				first := rand.N(accounts - 1)
				defer deposits.Add(2)
				return tryAll(c, "BEGIN",
					fmt.Sprint("UPDATE accounts SET balance = balance + 1 WHERE id = ", first),
					fmt.Sprint("UPDATE accounts SET balance = balance + 1 WHERE id = ", first+1), "COMMIT")
			}
			rebuild := func(c *testcluster.Conn) error {
				n := indexes.Add(1)
				return tryAll(c, fmt.Sprintf("CREATE INDEX by_buyer%d ON orders (buyer)", n), fmt.Sprint("DROP INDEX IF EXISTS by_buyer", n-1))
			}
			for _, n := range c.Nodes {
				a, b := after(c, n), after(c, after(c, n))
				stops := []func(){
					keepDoing(t, a, "deposit", deposit), keepDoing(t, a, "deposit", deposit),
					keepDoing(t, b, "deposit", deposit), keepDoing(t, b, "index", rebuild),
				}
				load.Excuse(n, func() { restart(t, n) })
				var stopping sync.WaitGroup
				for _, stop := range stops {
					stopping.Go(stop)
				}
				stopping.Wait()
			}

			audit := c.Node(1).Connect()
			load.Stop(audit)
			traffic.CheckIndex(t, audit, fmt.Sprint("by_buyer", indexes.Load()), traffic.ByBuyer)
			if got := audit.Int("SELECT sum(balance) FROM accounts"); got != deposits.Load() {
				t.Errorf("the accounts hold %d, after %d deposits", got, deposits.Load())
			}
			t.Logf("%d deposits, %d indexes; the slowest statement took %v", deposits.Load(), indexes.Load(), load.Slowest())
		})
	}
}

func TestRowLocksOutlastTheirLeaders(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 6, Faults: onlyTransfers})
	holder, rival := c.Node(1).Connect(), c.Node(1).Connect()
	openAccounts(holder)
	holder.Do("BEGIN")
	holder.Do("UPDATE accounts SET balance = 1")
	waiting := c.Node(1).Connect().Go("UPDATE accounts SET balance = balance * 10")
	restart(t, c.Node(2))
	restart(t, c.Node(3))
	if free := rival.Rows("SELECT id FROM accounts FOR UPDATE SKIP LOCKED"); len(free) > 0 {
		t.Errorf("rows %v have lost their locks", free)
	}
	holder.Do("COMMIT")
	if err := <-waiting; err != nil {
		t.Fatal(err)
	}
	if got := rival.Int("SELECT sum(balance) FROM accounts"); got != 10*accounts {
		t.Errorf("the accounts hold %d", got)
	}
}

func TestAStoppingNodeLetsTransactionsFinish(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Faults: []string{"pgwire.no-drain-timeout"}})
	n := c.Node(1)
	busy, idle := n.Connect(), n.Connect()
	openAccounts(busy)
	busy.Do("BEGIN")
	busy.Do("UPDATE accounts SET balance = 1")

	n.Signal(syscall.SIGTERM)
	testcluster.Eventually(t, "the idle connection to end", func() error {
		if idle.Try("SELECT 1") == nil {
			return errors.New("it still works")
		}
		return nil
	})
	if _, err := n.Dial(t.Context()); n.Ready() || testcluster.Code(err) != pgerr.CannotConnectNow {
		t.Errorf("ready: %v; connecting: %v", n.Ready(), err)
	}
	busy.Do("UPDATE accounts SET balance = balance + 1")
	busy.Do("COMMIT")
	n.AwaitExit()
	if got := c.Node(2).Connect().Int("SELECT sum(balance) FROM accounts"); got != 2*accounts {
		t.Errorf("the accounts hold %d", got)
	}
}

// Nobody has cancelled such a login, so 57014 would mislead its client.
func TestALoginThatAStopInterruptsIsToldOfTheShutdown(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Shards: 1, Secure: true, Faults: []string{"pgwire.no-drain-timeout"}}).Node(1)
	idle, login := n.Connect(), n.Point("pgwire.login")
	login.Hold()
	dialed := make(chan error, 1)
	go func() {
		_, err := n.Dial(t.Context())
		dialed <- err
	}()
	login.AwaitHeld()
	n.Signal(syscall.SIGTERM)
	testcluster.Eventually(t, "the idle connection to end", func() error {
		if idle.Try("SELECT 1") == nil {
			return errors.New("it still works")
		}
		return nil
	})
	login.Release()
	if err := <-dialed; testcluster.Code(err) != pgerr.AdminShutdown {
		t.Errorf("the login got %v", err)
	}
	n.AwaitExit()
}

// On a starved machine the peers of a stopping node are often unable to lead, for a while or for longer than it can wait.
func TestAStoppingNodeKeepsLocksThoughNoPeerCanLead(t *testing.T) {
	t.Parallel()
	for name, recovers := range map[string]bool{"for a while": true, "at all": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Shards: 3, Faults: onlyTransfers})
			holder, rival, stopping := c.Node(1).Connect(), c.Node(1).Connect(), c.Node(3)
			openAccounts(holder)
			setPeersUnable := func(on bool) {
				c.Node(1).SetFault("node.cannot-lead", on)
				c.Node(2).SetFault("node.cannot-lead", on)
			}
			setPeersUnable(true)
			testcluster.Eventually(t, "node 3 to lead every shard", func() error {
				if leaders := rival.Rows("SELECT DISTINCT leader FROM ledgerline.shards"); !slices.Equal(leaders, []string{"3"}) {
					return fmt.Errorf("the leaders are %v", leaders)
				}
				return nil
			})
			holder.Do("BEGIN")
			holder.Do("UPDATE accounts SET balance = 1")

			stopping.Signal(syscall.SIGTERM)
			if recovers {
				time.Sleep(2 * time.Second)
				setPeersUnable(false)
			}
			stopping.AwaitExit()
			if free := rival.Rows("SELECT id FROM accounts FOR UPDATE SKIP LOCKED"); len(free) > 0 {
				t.Errorf("rows %v have lost their locks", free)
			}
			holder.Do("COMMIT")
		})
	}
}

// The pause stands for a node that gets no core for over a second. Its peers cannot tell it from a dead one.
func TestKnownBugAStarvedNodeFailsATransactionInARollingRestart(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 3})
	starved := c.Node(1)
	holder, rival := starved.Connect(), c.Node(2).Connect()
	openAccounts(holder)
	holder.Do("BEGIN")
	holder.Do("UPDATE accounts SET balance = 1")
	restart(t, c.Node(3))
	starved.Pause()
	testcluster.Eventually(t, "the locks to be broken", func() error { return rival.Try("UPDATE accounts SET balance = 2") })
	starved.Resume()
	knownbug.Expect(t, holder.Try("COMMIT"))
}
