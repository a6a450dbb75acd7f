package txn

import (
	"errors"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestNoSessionPassesForTheDeadHolderOfAnAdvisoryLock(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	var holder *testcluster.Conn
	for range 10 { // so that no probe of the restarted node takes its number
		holder = node.Connect()
	}
	holder.Do("select pg_advisory_lock(1)")
	dead := holder.Int("select pg_backend_pid()")
	node.Kill()
	node.Start()
	node.AwaitReady()
	var conn *testcluster.Conn
	for range 20 {
		conn = node.Connect()
		if conn.Int("select pg_backend_pid()") == dead {
			t.Errorf("a new session has the pid %d of the dead holder", dead)
		}
	}
	testcluster.Eventually(t, "the lock to leave pg_locks", func() error {
		if conn.Int("select count(*) from pg_locks where locktype = 'advisory'") > 0 {
			return errors.New("it is still there")
		}
		return nil
	})
}
