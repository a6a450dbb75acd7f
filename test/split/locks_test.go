package split

import (
	"errors"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// splitUnderALocker runs a query that locks the rows 1 to 200 of a single shard, and splits that while the query waits
// for row 105, whose hash is high. It returns once the query waits at the row's new shard. The holder has that row.
func splitUnderALocker(t *testing.T, query string) (c *testcluster.Cluster, holder *testcluster.Conn, done <-chan error) {
	t.Parallel()
	c = testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, holder := c.Node(1).Connect(), c.Node(1).Connect()
	conn.Do("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, 200)")
	holder.Do("BEGIN; SELECT * FROM items WHERE id = 105 FOR UPDATE")
	locker, result := c.Node(1).Connect(), make(chan error, 1)
	locker.Do("BEGIN")
	go func() { result <- errors.Join(locker.Try(query), locker.Try("ROLLBACK")) }()
	awaitWaiters(t, conn, 1, 0)
	split(conn, 7)
	awaitWaiters(t, conn, 1, 1)
	return c, holder, result
}

func awaitWaiters(t *testing.T, conn *testcluster.Conn, waiters int64, firstShard int) {
	testcluster.Eventually(t, "waits for locks", func() error {
		if conn.Int("SELECT count(*) FROM pg_locks WHERE NOT granted AND shard >= $1", firstShard) < waiters {
			return errors.New("there are too few")
		}
		return nil
	})
}

func TestAnOrderedStatementLocksInItsOrderThroughASplit(t *testing.T) {
	c, holder, done := splitUnderALocker(t, "SELECT * FROM items ORDER BY id FOR UPDATE")
	if free := c.Node(1).Connect().Rows("SELECT id FROM items WHERE id > 105 FOR UPDATE SKIP LOCKED"); len(free) != 95 {
		t.Errorf("only %d of the 95 later rows are free", len(free))
	}
	holder.Do("ROLLBACK")
	if err := <-done; err != nil {
		t.Error(err)
	}
}

// Without ORDER BY, a statement locks shard by shard. One that begins after a split has other shards.
func TestKnownBugUnorderedStatementsDeadlockAcrossASplit(t *testing.T) {
	c, holder, done := splitUnderALocker(t, "SELECT * FROM items FOR UPDATE")
	later := c.Node(1).Connect()
	later.Do("BEGIN")
	ended := make(chan error, 1)
	go func() {
		const query = "SELECT * FROM items WHERE id > 105 OR id < 105 AND ledgerline.shard_of('items', id) = 8 FOR UPDATE"
		ended <- errors.Join(later.Try(query), later.Try("ROLLBACK"))
	}()
	awaitWaiters(t, c.Node(1).Connect(), 2, 1)
	holder.Do("ROLLBACK")
	err := errors.Join(<-done, <-ended)
	if err != nil && testcluster.Code(err) != pgerr.DeadlockDetected {
		t.Fatal(err)
	}
	knownbug.Expect(t, err)
}

// A split waits for a transaction that has more locks than it can hand on. A build must not wait behind it.
func TestABuildGoesBeforeASplitThatWaitsForATransaction(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, holder := c.Node(1).Connect(), c.Node(1).Connect()
	conn.Do("CREATE TABLE wide (id text PRIMARY KEY); CREATE TABLE items (id int PRIMARY KEY, v int); INSERT INTO items VALUES (1, 1)")
	for part := range 5 {
		conn.Do("INSERT INTO wide SELECT $1::int || repeat('x', 1000) || i FROM generate_series(1, 2000) i", part)
	}
	holder.Do("BEGIN")
	holder.Do("SELECT count(*) FROM (SELECT FROM wide FOR UPDATE) locked")
	job := beginSplit(conn, 1)
	awaitWaitingFor(t, conn, "%split_shards%", "row locks")
	conn.Do("CREATE INDEX ON items (v)")
	holder.Do("COMMIT")
	conn.Do("SELECT ledgerline.wait_job($1)", job)
	if got := conn.Int("SELECT count(*) FROM wide"); got != 10000 || shards(conn) != 2 {
		t.Errorf("%d rows on %d shards", got, shards(conn))
	}
}
