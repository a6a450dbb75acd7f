package sql

import (
	"errors"
	"fmt"
	"slices"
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

func TestKnownBugARowOfNullsFromBeforeNotNullSeemsAbsent(t *testing.T) {
	a, b := twoSessions(t)
	b.Do("CREATE TABLE keyless (v int); INSERT INTO keyless VALUES (NULL)")
	a.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM keyless")
	b.Do("UPDATE keyless SET v = 1")
	b.Do("ALTER TABLE keyless ALTER v SET NOT NULL")
	var bug error
	if a.Int("SELECT count(to_json(keyless)) FROM t LEFT JOIN keyless ON true") == 0 {
		bug = errors.New("the whole row is NULL")
	}
	knownbug.Expect(t, bug)
}

// PostgreSQL applies the outer condition before it locks.
func TestKnownBugASubqueryLocksRowsThatTheOuterQueryRejects(t *testing.T) {
	a, b := twoSessions(t)
	a.Do("BEGIN")
	a.Do("SELECT * FROM (SELECT * FROM t FOR UPDATE) locked WHERE id = 1")
	var bug error
	if rows := b.Rows("SELECT id FROM t WHERE id = 2 FOR UPDATE SKIP LOCKED"); len(rows) == 0 {
		bug = errors.New("row 2 is locked")
	}
	knownbug.Expect(t, bug)
}

// PostgreSQL allows the insert too, but then shows both rows of that key.
func TestKnownBugAnInsertHidesADeletedRowFromItsSnapshot(t *testing.T) {
	a, b := twoSessions(t)
	a.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
	a.Do("SELECT * FROM t")
	b.Do("DELETE FROM t WHERE id = 1")
	a.Do("INSERT INTO t VALUES (1, 11)")
	var bug error
	if rows := a.Rows("SELECT v FROM t ORDER BY v"); !slices.Equal(rows, []string{"10", "11", "20"}) {
		bug = fmt.Errorf("the transaction sees %q", rows)
	}
	knownbug.Expect(t, bug)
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

// PostgreSQL does not check a reference that an update leaves as it is.
func TestKnownBugAnOldOrphanCannotChangeItsPrimaryKey(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("CREATE TABLE child (id int PRIMARY KEY, parent int); INSERT INTO child VALUES (1, 5)")
	conn.Do("ALTER TABLE child ADD FOREIGN KEY (parent) REFERENCES t NOT VALID")
	knownbug.Expect(t, conn.Try("UPDATE child SET id = 2"))
}
