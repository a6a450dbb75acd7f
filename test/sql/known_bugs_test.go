package sql

import (
	"errors"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// twoSessions starts one node, whose table t (id, v) holds (1, 10) and (2, 20).
func twoSessions(t *testing.T) (a, b *testcluster.Conn) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	a, b = n.Connect(), n.Connect()
	a.Do("CREATE TABLE t (id int PRIMARY KEY, v int)")
	a.Do("INSERT INTO t VALUES (1, 10), (2, 20)")
	return a, b
}

func TestKnownBugADeadlockOfAnAdvisoryLockAndARowLockIsNotDetected(t *testing.T) {
	a, b := twoSessions(t)
	a.Do("SELECT pg_advisory_lock(7)")
	b.Do("BEGIN")
	b.Do("SELECT * FROM t WHERE id = 1 FOR UPDATE")
	for _, conn := range []*testcluster.Conn{a, b} {
		conn.Do("SET statement_timeout = '3s'") // PostgreSQL looks for a deadlock after one
	}
	bug := errors.New("the sessions waited until one timed out")
	for _, done := range []<-chan error{a.Go("UPDATE t SET v = 0 WHERE id = 1"), b.Go("SELECT pg_advisory_lock(7)")} {
		switch err := <-done; {
		case testcluster.Code(err) == pgerr.DeadlockDetected:
			bug = nil
		case err != nil && testcluster.Code(err) != pgerr.QueryCanceled:
			t.Error(err)
		}
	}
	knownbug.Expect(t, bug)
}
