package replication

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/testcluster"
)

// A gateway whose clock is behind gets a lock from a leader that has been replaced and does not know it. The round beside
// that call succeeds, and the schema lease holds. So only the end of the leader's read lease shows that the row is old.
func TestALockFromAFrozenLeaderShowsNoOldRow(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1, Flags: []string{"--lease", "120s", "--etcd", "http://" + controltest.Start(t).Address}})
	first := c.Node(1).Connect()
	first.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
	// play reports what the update has returned, and whether the gateway has asked for its lock again.
	play := func(trusting bool) (got string, askedAgain bool) {
		var leader int
		var replicas []int
		testcluster.Eventually(t, "the shard to have a leader", func() error {
			return first.QueryRow(t.Context(), "SELECT leader, replicas FROM ledgerline.shards WHERE leader > 0 AND cardinality(replicas) = 3").Scan(&leader, &replicas)
		})
		gateway := c.Nodes[slices.IndexFunc(c.Nodes, func(n *testcluster.Node) bool { return !slices.Contains(replicas, n.ID) })]
		followers := slices.DeleteFunc(replicas, func(id int) bool { return id == leader })
		locker, writer := gateway.Connect(), c.Node(followers[0]).Connect()
		locker.Do("PREPARE locking AS UPDATE t SET v = v + 10 WHERE id = 1 RETURNING v")
		locker.Do("UPDATE t SET v = 0 WHERE id = 1")
		gateway.SetFault("txn.trust-early-lock", trusting)
		gateway.SetFault("clock.stand-still", true)
		locker.Do("SELECT 1")                          // which stops the gateway's clock,
		c.Node(leader).Connect().Do("SELECT * FROM t") // and the leader's lease ends later than that
		freeze := func(on bool) {
			c.Node(leader).SetFault("replica.frozen", on)
			cutOff(c, []int{leader}, []int{leader, gateway.ID}, on)
		}
		freeze(true)
		testcluster.Eventually(t, "an update without the frozen leader", func() error { return writer.Try("UPDATE t SET v = 1 WHERE id = 1") })

		locked, shown := gateway.Point("txn.locked-unconfirmed"), make(chan string, 1)
		again := gateway.Point("txn.locking-again")
		before := again.Hits()
		locked.HoldNext()
		locker.Do("BEGIN")
		go func() { shown <- fmt.Sprint(locker.TryRows("EXECUTE locking")) }()
		locked.AwaitHeld()
		gateway.SetFault("clock.stand-still", false)
		freeze(false)
		locked.Release()
		got = <-shown
		locker.Do("ROLLBACK")
		return got, again.Hits() > before
	}
	// The leadership may move just before the freeze, and the gateway then goes straight to a sound leader.
	testcluster.Eventually(t, "a frozen leader's answer to be refused", func() error {
		got, askedAgain := play(false)
		if got != "[11] <nil>" {
			t.Fatalf("an update that began after the row was set to 1 adds 10, and returns %s", got)
		} else if !askedAgain {
			return errors.New("the gateway has not asked it")
		}
		return nil
	})
	testcluster.Eventually(t, "the old row to show without that rule", func() error {
		if got, _ := play(true); got != "[10] <nil>" {
			return fmt.Errorf("the update returns %s", got)
		}
		return nil
	})
}

// A sequence's server judges its own lease by the caller's time. So one that was frozen would give a value from its old block.
func TestAnInsertDrawsOnlyOnceItsTimeIsConfirmed(t *testing.T) {
	s := startSleeper(t)
	s.other.Do("CREATE TABLE u (id serial PRIMARY KEY)")
	const insert = "INSERT INTO u DEFAULT VALUES"
	s.other.Do(insert)
	s.conn.Do(insert)
	round := s.Point("clock.round")
	round.Hold()
	result := s.conn.Go(insert)
	round.AwaitHeld()
	if drawn := s.other.Int("SELECT nextval('u_id_seq')"); drawn != 3 {
		t.Errorf("the next value is %d, while the third insert waits for its round", drawn)
	}
	round.Release()
	if err := <-result; err != nil {
		t.Error(err)
	}
}

// The statement has buffered its row when it finds that its snapshot is behind, and that its schema has been replaced.
func TestAWriteThatRunsAgainAfterItsRoundWritesOnce(t *testing.T) {
	s := startSleeper(t)
	s.other.Do("CREATE TABLE u (v int)")
	for i, before := range []string{"SELECT 1", "BEGIN", "BEGIN; INSERT INTO t VALUES (1)"} {
		s.conn.Do(before)
		begun, stale := s.Point("table.statement"), s.Point("txn.stale-snapshot")
		reruns := stale.Hits()
		begun.HoldNext()
		result := s.conn.Go(fmt.Sprintf("INSERT INTO u (v) VALUES (%d)", i))
		begun.AwaitHeld()
		s.other.Do(fmt.Sprintf("ALTER TABLE u ADD c%d int", i))
		for _, other := range s.c.Nodes { // each raises its own register above a commit
			other.Connect().Do("INSERT INTO t VALUES (100 + 10 * $1::int + $2::int)", i, other.ID)
		}
		begun.Release()
		if err := <-result; err != nil || stale.Hits() == reruns {
			t.Errorf("after %s: the insert ends with %v, and has run again: %v", before, err, stale.Hits() > reruns)
		}
		s.conn.Do("COMMIT")
	}
	if got := fmt.Sprint(s.other.Rows("SELECT v FROM u ORDER BY v"), s.other.Rows("SELECT id FROM t WHERE id < 100")); got != "[0 1 2] [1]" {
		t.Errorf("the tables have %s", got)
	}
}
