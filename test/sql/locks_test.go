package sql

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// PostgreSQL allows these writes, and then shows both rows of the key.
func TestAnInsertHidesNoDeletedRowFromItsSnapshot(t *testing.T) {
	a, b := twoSessions(t)
	a.Do("CREATE UNIQUE INDEX ON t (v)")
	deleteAfterSnapshot := func() {
		b.Do("INSERT INTO t VALUES (1, 10) ON CONFLICT DO NOTHING")
		a.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
		a.Do("SELECT * FROM t")
		b.Do("INSERT INTO t VALUES (3, 30)")
		b.Do("DELETE FROM t WHERE id <> 2")
	}
	for _, write := range []string{
		"INSERT INTO t VALUES (1, 11)", "UPDATE t SET id = 1 WHERE id = 2", "INSERT INTO t VALUES (1, 11) ON CONFLICT (v) DO NOTHING",
	} {
		deleteAfterSnapshot()
		a.Fails(pgerr.SerializationFailure, write)
		a.Do("ROLLBACK")
	}
	deleteAfterSnapshot()
	if _, err := a.PgConn().CopyFrom(t.Context(), strings.NewReader("1\t11\n"), "COPY t FROM STDIN"); testcluster.Code(err) != pgerr.SerializationFailure {
		t.Errorf("COPY gave %v", err)
	}
	a.Do("ROLLBACK")

	// The snapshot never had key 3, and a unique value hides nothing.
	deleteAfterSnapshot()
	a.Do("INSERT INTO t VALUES (3, 10)")
	a.Do("SET LOCAL enable_seqscan = off")
	if rows := a.Rows("SELECT id FROM t WHERE v = 10 ORDER BY id"); !slices.Equal(rows, []string{"1", "3"}) {
		t.Errorf("the transaction sees %q", rows)
	}
	a.Do("COMMIT")
}

func TestALookupJoinLocksNoRowBeyondItsLimit(t *testing.T) {
	a, b := twoSessions(t)
	a.Do("INSERT INTO t SELECT n, n * 10 FROM generate_series(3, 10) n")
	a.Do("CREATE TABLE large (id int PRIMARY KEY, v int); INSERT INTO large SELECT n, n FROM generate_series(1, 5000) n")
	a.Do("ANALYZE t, large")
	for _, query := range []string{
		"SELECT id FROM (SELECT id FROM t ORDER BY id FOR UPDATE) q JOIN large USING (id) WHERE v > 1 LIMIT 1",
		"WITH q AS (SELECT id FROM t ORDER BY id FOR UPDATE) SELECT id FROM q JOIN large USING (id) WHERE v > 1 LIMIT 1",
		"DECLARE c CURSOR FOR SELECT id FROM (SELECT id FROM t ORDER BY id FOR UPDATE) q JOIN large USING (id); FETCH 2 FROM c",
	} {
		a.Do("BEGIN")
		a.Do(query)
		if free := b.Int("SELECT count(*) FROM (SELECT id FROM t FOR UPDATE SKIP LOCKED) q"); free != 8 {
			t.Errorf("%s leaves %d rows unlocked", query, free)
		}
		a.Do("ROLLBACK")
	}
}

func TestLockTimeoutAppliesFromTheNextStatement(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	holder, waiter := node.Connect(), node.Connect()
	holder.Do("CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (p int REFERENCES p INITIALLY DEFERRED); INSERT INTO p VALUES (1)")
	holder.Do("BEGIN; SET CONSTRAINTS ALL IMMEDIATE; DELETE FROM p")
	for _, statement := range []string{"FETCH k", "SET CONSTRAINTS ALL IMMEDIATE", "COMMIT"} {
		waiter.Do("BEGIN; INSERT INTO c VALUES (1); DECLARE k CURSOR FOR SELECT * FROM p FOR UPDATE; SET LOCAL lock_timeout = 50")
		waiter.Fails(pgerr.LockNotAvailable, statement)
		waiter.Do("ROLLBACK")
	}
}

// The defaults are written to the transaction's own rows, and the cursor would skip them all as updated.
func TestAVolatileDefaultHidesNoRowFromALockingCursor(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	conn.Do("BEGIN; CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int); INSERT INTO t VALUES (1), (2), (3)")
	conn.Do("DECLARE k CURSOR FOR SELECT id FROM t FOR UPDATE; ALTER TABLE other ADD n serial; SAVEPOINT s")
	conn.Fails(pgerr.ObjectInUse, "ALTER TABLE t ADD n serial")
	conn.Do("ROLLBACK TO s")
	if rows := conn.Rows("FETCH ALL k"); len(rows) != 3 {
		t.Errorf("the cursor has the rows %v", rows)
	}
	conn.Do("CLOSE k; ALTER TABLE t ADD n serial; COMMIT")
}
