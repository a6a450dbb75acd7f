package txn

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestAnAdvisoryLockEndsOnlyWithItsSession(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	holder, waiter := c.Node(1).Connect(), c.Node(2).Connect()
	holder.Do("CREATE TABLE migrations (version int PRIMARY KEY, by text)")

	// A closed connection hands its lock on.
	leaver, operator := c.Node(3).Connect(), c.Node(3).Connect()
	leaver.Do("SELECT pg_advisory_lock(7)")
	done := holder.Go("SELECT pg_advisory_lock(7)")
	testcluster.Eventually(t, "the wait to show", func() error {
		got := operator.Text("SELECT max(pg_blocking_pids(pid)::text) FROM pg_stat_activity WHERE wait_event = 'advisory'")
		if want := fmt.Sprintf("{%d}", leaver.PgConn().PID()); got != want {
			return fmt.Errorf("got %s, want %s", got, want)
		}
		return nil
	})
	leaver.PgConn().Conn().Close()
	if err := <-done; err != nil {
		t.Fatal(err)
	}

	// The lock outlasts a member of etcd.
	c.Node(3).Restart()
	if waiter.Text("SELECT pg_try_advisory_lock(7)") != "f" {
		t.Fatal("a restart of another node has freed the lock")
	}

	// The holder's node is paused in a commit, until another session has the lock.
	c.Node(1).Point("table.commit").PauseNode()
	done = holder.Go("INSERT INTO migrations VALUES (1, 'old')")
	c.Node(1).AwaitPaused()
	waiter.Do("SELECT pg_advisory_lock(7)")
	c.Node(1).Resume()
	if err := <-done; err == nil || holder.Try("SELECT 1") == nil {
		t.Errorf("the old holder's commit gave %v, or its session is still there", err)
	}
	if rows := waiter.Rows("SELECT * FROM migrations"); len(rows) != 0 {
		t.Errorf("the old holder has written %q", rows)
	}
}
