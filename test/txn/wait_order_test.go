package txn

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A wait is a lock that a block holds, and a lone statement that cannot commit until the block has ended. In both, %[1]d
// is a key that plain, indexed and parents have, and that no other case uses. Its negative is free.
type wait struct {
	name, hold, write string
	sendsAtOnce       bool // its first message to the lock's shard has its timestamp
}

var waits = []wait{
	{"a pushed update", "SELECT FROM plain WHERE id = %[1]d FOR UPDATE", "UPDATE plain SET n = 1 WHERE id = %[1]d", true},
	{"a pushed deletion", "SELECT FROM plain WHERE id = %[1]d FOR NO KEY UPDATE", "DELETE FROM plain WHERE id = %[1]d", true},
	{"an update of a shared row", "SELECT FROM plain WHERE id = %[1]d FOR SHARE", "UPDATE plain SET n = 1 WHERE id = %[1]d", true},
	{"an update that is rolled back", "UPDATE plain SET n = 2 WHERE id = %[1]d", "UPDATE plain SET n = 1 WHERE id = %[1]d", true},
	{"an indexed update", "SELECT FROM indexed WHERE id = %[1]d FOR UPDATE", "UPDATE indexed SET n = 1 WHERE id = %[1]d", false},
	{"an upsert", "SELECT FROM plain WHERE id = %[1]d FOR UPDATE",
		"INSERT INTO plain VALUES (%[1]d, 0) ON CONFLICT (id) DO UPDATE SET n = 1", false},
	{"a free key", "INSERT INTO plain VALUES (-%[1]d, 0); DELETE FROM plain WHERE id = -%[1]d",
		"INSERT INTO plain VALUES (-%[1]d, 1)", true},
	{"a unique value", "INSERT INTO indexed VALUES (-%[1]d, 0, -%[1]d); DELETE FROM indexed WHERE id = -%[1]d",
		"INSERT INTO indexed VALUES (1000 + %[1]d, 0, -%[1]d)", true},
	{"a parent", "SELECT FROM parents WHERE id = %[1]d FOR UPDATE", "INSERT INTO children VALUES (%[1]d)", true},
	{"a row as a mutex", "SELECT FROM parents WHERE id = %[1]d FOR UPDATE",
		"INSERT INTO plain SELECT -id FROM (SELECT id FROM parents WHERE id = %[1]d FOR UPDATE) mutex", false},
	{"a table", "LOCK plain; SELECT %[1]d", "INSERT INTO plain VALUES (-%[1]d, 1)", false},
	{"a sequence", "ALTER SEQUENCE ids RESTART %[1]d", "INSERT INTO plain VALUES (-%[1]d, nextval('ids'))", false},
	{"an advisory lock", "SELECT pg_advisory_xact_lock(%[1]d)", "INSERT INTO plain SELECT -%[1]d FROM pg_advisory_xact_lock(%[1]d)", false},
	{"an advisory lock in a function", "SELECT pg_advisory_xact_lock(%[1]d)", "INSERT INTO plain VALUES (-locked(%[1]d), 1)", false},
}

var endings = []struct {
	name string
	end  func(t *testing.T, holder *testcluster.Conn)
}{
	{"a commit", func(_ *testing.T, holder *testcluster.Conn) { holder.Do("COMMIT") }},
	{"a rollback", func(_ *testing.T, holder *testcluster.Conn) { holder.Do("ROLLBACK") }},
	{"a commit of nothing", func(_ *testing.T, holder *testcluster.Conn) { holder.Do("ROLLBACK TO first; COMMIT") }},
	{"an error", func(_ *testing.T, holder *testcluster.Conn) {
		holder.Fails(pgerr.DivisionByZero, "RELEASE first; SELECT 1 / 0")
	}},
	{"a disconnection", func(t *testing.T, holder *testcluster.Conn) { _ = holder.Close(t.Context()) }},
}

// Whatever a statement waits for, and however that ends, its commit lies above a snapshot that was taken during the
// wait. Its node's clock is behind, and the snapshot reads no shard, so nothing else raises the timestamp.
func TestACommitFollowsAllThatPassedWhileItWaited(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 4)
	observer, far := c.Node(2).Connect(), c.Node(3)
	observer.Do(`CREATE TABLE plain (id int PRIMARY KEY, n int);
		CREATE TABLE indexed (id int PRIMARY KEY, n int, u int UNIQUE); CREATE INDEX ON indexed (n);
		CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (id int PRIMARY KEY REFERENCES parents);
		CREATE SEQUENCE ids;
		CREATE FUNCTION locked(k int) RETURNS int LANGUAGE sql AS 'SELECT k FROM pg_advisory_xact_lock(k)'`)
	observer.Do(`INSERT INTO parents SELECT generate_series(1, 200);
		INSERT INTO plain SELECT id, 0 FROM parents; INSERT INTO indexed SELECT id, 0, id FROM parents`)
	far.SetFault("clock.far", true)
	waiter := far.Connect()
	// overtake takes a snapshot while the waiter cannot commit, and then lets it.
	overtake := func(what string, written <-chan error, proceed func()) {
		observer.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
		snapshot := observer.Int("SELECT ledgerline.snapshot()")
		observer.Do("COMMIT")
		if len(written) > 0 {
			t.Fatalf("%s: the statement has not waited: %v", what, <-written)
		}
		proceed()
		if err := <-written; err != nil {
			t.Fatalf("%s: %v", what, err)
		}
		if committed := waiter.Int("SELECT ledgerline.last_commit()"); committed <= snapshot {
			t.Errorf("%s: the commit is %d ns before a snapshot that was taken during its wait", what, snapshot-committed)
		}
	}
	queued := func() (sum int) {
		for _, n := range c.Nodes {
			sum += n.Point("shard.lock-wait").Hits() + n.Point("tablelock.wait").Hits()
		}
		return sum
	}
	key := 0
	hold := func(w wait) *testcluster.Conn {
		key++
		holder := c.Node(1).Connect()
		holder.Do("BEGIN; SAVEPOINT first; " + fmt.Sprintf(w.hold, key))
		return holder
	}
	for _, w := range waits {
		for _, ending := range endings {
			what, holder, before := w.name+", until "+ending.name, hold(w), queued()
			written := waiter.Go(fmt.Sprintf(w.write, key))
			testcluster.Eventually(t, what, func() error {
				if queued() > before || observer.Int("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted") > 0 {
					return nil
				}
				return errors.New("the statement has not queued")
			})
			overtake(what, written, func() { ending.end(t, holder) })
			_ = holder.Close(t.Context())
			if !w.sendsAtOnce {
				continue
			}
			holder, sending := hold(w), far.Point("txn.before-prepare")
			sending.HoldNext()
			written = waiter.Go(fmt.Sprintf(w.write, key))
			sending.AwaitHeld()
			overtake(what+", on its way", written, func() { ending.end(t, holder); sending.Release() })
			_ = holder.Close(t.Context())
		}
	}

	rows, client := io.Pipe()
	copied, begun := make(chan error, 1), far.Point("table.statement")
	before := begun.Hits()
	go func() {
		_, err := waiter.PgConn().CopyFrom(t.Context(), rows, "COPY plain FROM STDIN")
		copied <- err
	}()
	begun.AwaitHits(before + 1)
	overtake("a COPY", copied, func() { _, _ = io.WriteString(client, "0\t0\n"); _ = client.Close() })
}

// The leaders' clocks may be behind, so it is the round of a rollback that puts the waiters above what has passed.
func TestARollbackConfirmsTheTimeBeforeItReleasesLocks(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 1)
	conn, round := c.Node(1).Connect(), c.Node(1).Point("clock.round")
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	conn.Do("BEGIN; SELECT FROM t FOR UPDATE")
	before := round.Hits()
	conn.Do("ROLLBACK")
	if round.Hits() == before {
		t.Error("the locks were released without a round")
	}
}
