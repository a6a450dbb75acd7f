package split

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

const rows = 1500

func shards(conn *testcluster.Conn) int64 { return conn.Int("SELECT count(*) FROM ledgerline.shards") }

func beginSplit(conn *testcluster.Conn, more int64) (job int64) {
	return conn.Int("SELECT ledgerline.split_shards($1)", shards(conn)+more)
}

func split(conn *testcluster.Conn, more int64) {
	conn.Do("SELECT ledgerline.wait_job($1)", beginSplit(conn, more))
}

// holdAt stops every node at a point. It returns a function that waits for one to get there, and one that lets all go.
func holdAt(t *testing.T, c *testcluster.Cluster, point string) (await func() *testcluster.Node, release func()) {
	for _, node := range c.Nodes {
		node.Point(point).Hold()
	}
	await = func() (held *testcluster.Node) {
		testcluster.Eventually(t, "a node at "+point, func() error {
			i := slices.IndexFunc(c.Nodes, func(node *testcluster.Node) bool { return node.Point(point).Held() > 0 })
			if i < 0 {
				return fmt.Errorf("none has reached it")
			}
			held = c.Nodes[i]
			return nil
		})
		return held
	}
	return await, func() {
		for _, node := range c.Nodes {
			node.Point(point).Release()
		}
	}
}

func awaitWaitingFor(t *testing.T, conn *testcluster.Conn, statement, want string) {
	testcluster.Eventually(t, "a job that waits for "+want, func() error {
		got := conn.Rows("SELECT waiting_for FROM ledgerline.jobs WHERE status = 'running' AND statement LIKE $1", statement)
		if len(got) != 1 || !strings.Contains(got[0], want) {
			return fmt.Errorf("it waits for %q", got)
		}
		return nil
	})
}

// The cases share one cluster, and each leaves it with more shards.
func TestSplits(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2})
	traffic.Load(c.Node(1).Connect(), rows)
	for _, test := range []struct {
		name string
		run  func(*testing.T, *testcluster.Cluster)
	}{
		{"no request fails", noRequestFails},
		{"open transactions go on", openTransactionsGoOn},
		{"a build and a split wait for each other", buildsAndSplitsTakeTurns},
		{"a paused split gives way to a build", pausedSplitGivesWay},
		{"a new shard waits for all its founders", allFoundersAreAwaited},
		{"a sealed shard can be rolled back", cancelWhileSealed},
		{"a new leader goes on", crashBeforeTheSwitch},
	} {
		if !t.Run(test.name, func(t *testing.T) { test.run(t, c) }) {
			return
		}
	}
}

func noRequestFails(t *testing.T, c *testcluster.Cluster) {
	conn := testcluster.Connect(t, c.Node(1).DSN)
	conn.Do("CREATE INDEX by_buyer ON orders (buyer)")
	conn.Do("CREATE UNIQUE INDEX by_code ON orders (code)")
	conn.Do("CREATE INDEX by_note ON orders (note) WITH (route_by = 'id')")
	load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: slices.Concat(c.Nodes, c.Nodes)})
	load.AwaitWrites(50)
	output, err := exec.CommandContext(t.Context(), testcluster.Binary(t), "shards", "split", "--dsn", c.Node(2).DSN, "--to", "5").CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte("The cluster has 5 shards.")) {
		t.Fatalf("%v: %s", err, output)
	}
	load.AwaitWrites(50)
	load.Stop(conn)
	conn.Fails(pgerr.InvalidParameterValue, "SELECT ledgerline.split_shards(4)")
	for _, index := range []string{"by_buyer", "by_code", "by_note"} {
		if got := conn.Int("SELECT missing + extra FROM ledgerline.check_index($1)", index); got != 0 {
			t.Errorf("%s has %d wrong entries", index, got)
		}
	}

	// A backup's parts have each row once, although they are no longer the shards' ranges.
	var parts bytes.Buffer
	raw, err := c.Node(3).Dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close(t.Context())
	for part := range 5 {
		if _, err := raw.PgConn().CopyTo(t.Context(), &parts, fmt.Sprintf("SET ledgerline.copy_shard = '%d/5'; COPY orders (id) TO STDOUT", part)); err != nil {
			t.Fatal(err)
		}
	}
	got, want := strings.Fields(parts.String()), conn.Rows("SELECT id FROM orders")
	slices.Sort(got)
	slices.Sort(want)
	if !slices.Equal(got, want) {
		t.Errorf("the parts have %d rows, and the table %d", len(got), len(want))
	}
}

// openPortal begins a query. fetch returns the first column of so many more rows, or with 0 of the rest.
func openPortal(t *testing.T, node *testcluster.Node, query string) (fetch func(rows uint32) []string) {
	conn, err := node.Dial(t.Context())
	if err == nil {
		_, err = conn.Exec(t.Context(), "BEGIN")
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.PgConn().Conn().Close() })
	frontend := conn.PgConn().Frontend()
	frontend.Send(&pgproto3.Parse{Query: query})
	frontend.Send(&pgproto3.Bind{DestinationPortal: "open"})
	return func(rows uint32) (first []string) {
		frontend.Send(&pgproto3.Execute{Portal: "open", MaxRows: rows})
		frontend.Send(&pgproto3.Sync{})
		for err := frontend.Flush(); ; {
			var message pgproto3.BackendMessage
			if err == nil {
				message, err = frontend.Receive()
			}
			switch m := message.(type) {
			case nil, *pgproto3.ErrorResponse:
				t.Fatalf("the portal has failed: %v %v", m, err)
			case *pgproto3.DataRow:
				first = append(first, string(m.Values[0]))
			case *pgproto3.ReadyForQuery:
				return first
			}
		}
	}
}

func openTransactionsGoOn(t *testing.T, c *testcluster.Cluster) {
	connect := func(node int) *testcluster.Conn { return testcluster.Connect(t, c.Node(node).DSN) }
	conn, old, locker, serial, waiter := connect(1), connect(2), connect(3), connect(1), connect(2)
	conn.Do("CREATE TABLE items (id int PRIMARY KEY, n int, pad text); CREATE INDEX by_n ON items (n) INCLUDE (pad)")
	conn.Do("INSERT INTO items SELECT i, i, repeat('x', 500) FROM generate_series(1, 2000) i")
	old.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM items LIMIT 1")

	// This scan has only its first pages when its index is dropped, and then every shard is split.
	const inOrder = "SELECT n, pad FROM items ORDER BY n"
	if plan := strings.Join(conn.Rows("EXPLAIN "+inOrder), "\n"); !strings.Contains(plan, "by_n") {
		t.Fatalf("the plan is %s", plan)
	}
	fetch := openPortal(t, c.Node(3), inOrder)
	scanned := fetch(10)
	conn.Do("DROP INDEX by_n")
	conn.Do("DELETE FROM items WHERE id % 2 = 0")
	conn.Do("UPDATE items SET n = 0")

	locker.Do("BEGIN; UPDATE items SET n = n + 1 WHERE id = 1")
	waited := waiter.Go("UPDATE items SET n = n * 10 WHERE id = 1")
	serial.Do("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM items WHERE id = 3; INSERT INTO items VALUES (-1, 0)")
	conn.Do("DELETE FROM items WHERE id = 3")

	split(conn, shards(conn)+1)

	scanned = append(scanned, fetch(0)...)
	if want := conn.Rows("SELECT generate_series(1, 2000)"); !slices.Equal(scanned, want) {
		t.Errorf("the scan has returned %d rows: %v", len(scanned), scanned)
	}
	if got := old.Int("SELECT sum(n) FROM items"); got != 2000*2001/2 {
		t.Errorf("the old snapshot has the sum %d", got)
	}
	conn.Fails(pgerr.LockNotAvailable, "SELECT * FROM items WHERE id = 1 FOR UPDATE NOWAIT")
	locker.Do("COMMIT")
	if err := <-waited; err != nil || conn.Int("SELECT n FROM items WHERE id = 1") != 10 {
		t.Errorf("the update that waited for the lock: %v", err)
	}
	serial.Fails(pgerr.SerializationFailure, "COMMIT")
}

func buildsAndSplitsTakeTurns(t *testing.T, c *testcluster.Cluster) {
	conn, builder := testcluster.Connect(t, c.Node(1).DSN), testcluster.Connect(t, c.Node(2).DSN)
	awaitBuild, releaseBuild := holdAt(t, c, "change.built")
	built := builder.Go("CREATE INDEX first ON orders (code, buyer)")
	awaitBuild()
	awaitCopy, releaseCopy := holdAt(t, c, "split.copied")
	job := beginSplit(conn, 1)
	awaitWaitingFor(t, conn, "%split_shards%", "index first")
	releaseBuild()
	if err := <-built; err != nil {
		t.Fatal(err)
	}
	awaitCopy()
	built = builder.Go("CREATE UNIQUE INDEX second ON orders (id, buyer)")
	awaitWaitingFor(t, conn, "CREATE UNIQUE%", fmt.Sprintf("job %d is splitting it", job))
	conn.Do("CREATE TABLE meanwhile (id int PRIMARY KEY); INSERT INTO meanwhile SELECT generate_series(1, 200)")
	// This transaction's rows commit, but its table is not in the catalog until the shard has been split.
	awaitCommit, releaseCommit := holdAt(t, c, "change.committed")
	committed := testcluster.Connect(t, c.Node(3).DSN).Go("BEGIN; CREATE TABLE pending (id int PRIMARY KEY); INSERT INTO pending SELECT generate_series(1, 200); COMMIT")
	awaitCommit()
	releaseCopy()
	conn.Do("SELECT ledgerline.wait_job($1)", job)
	releaseCommit()
	if err := <-committed; err != nil || conn.Int("SELECT count(*) FROM pending") != 200 {
		t.Errorf("the transaction with DDL: %v", err)
	}
	if err := <-built; err != nil {
		t.Fatal(err)
	}
	if wrong, rows := conn.Int("SELECT missing + extra FROM ledgerline.check_index('second')"), conn.Int("SELECT count(*) FROM meanwhile"); wrong != 0 || rows != 200 {
		t.Errorf("the index has %d wrong entries, and the new table %d rows", wrong, rows)
	}
}

func pausedSplitGivesWay(t *testing.T, c *testcluster.Cluster) {
	conn := testcluster.Connect(t, c.Node(1).DSN)
	before := shards(conn)
	await, release := holdAt(t, c, "split.copied")
	job := beginSplit(conn, 1)
	await()
	conn.Do("SELECT ledgerline.pause_job($1)", job)
	built := testcluster.Connect(t, c.Node(2).DSN).Go("CREATE UNIQUE INDEX third ON orders (buyer, id)")
	testcluster.Eventually(t, "the build", func() error {
		if len(built) == 0 {
			return fmt.Errorf("it has not ended")
		}
		return nil
	})
	release()
	if err := <-built; err != nil {
		t.Fatal(err)
	}
	conn.Do("SELECT ledgerline.resume_job($1)", job)
	conn.Do("SELECT ledgerline.wait_job($1)", job)
	if wrong := conn.Int("SELECT missing + extra FROM ledgerline.check_index('third')"); wrong != 0 || shards(conn) != before+1 {
		t.Errorf("the index has %d wrong entries, on %d shards", wrong, shards(conn))
	}
	conn.Do("DROP INDEX third")
}

func cancelWhileSealed(t *testing.T, c *testcluster.Cluster) {
	conn := testcluster.Connect(t, c.Node(1).DSN)
	before := shards(conn)
	await, release := holdAt(t, c, "split.activated")
	job := beginSplit(conn, 1)
	await()
	conn.Do("SELECT ledgerline.cancel_job($1)", job)
	conn.Fails(pgerr.QueryCanceled, "SELECT ledgerline.wait_job($1)", job)
	release()
	if updated := conn.Do("UPDATE meanwhile SET id = -id").RowsAffected(); updated != 200 || shards(conn) != before {
		t.Errorf("%d rows were updated, on %d shards", updated, shards(conn))
	}
}

func crashBeforeTheSwitch(t *testing.T, c *testcluster.Cluster) {
	conn := testcluster.Connect(t, c.Node(1).DSN)
	before := shards(conn)
	await, release := holdAt(t, c, "split.sealed")
	job := beginSplit(conn, 1)
	victim := await()
	victim.Kill()
	victim.Start()
	victim.AwaitServing()
	release()
	conn = testcluster.Connect(t, victim.DSN)
	conn.Do("SELECT ledgerline.wait_job($1)", job)
	if sum := conn.Int("SELECT sum(id) FROM meanwhile"); sum != -200*201/2 || shards(conn) != before+1 {
		t.Errorf("the sum is %d, on %d shards", sum, shards(conn))
	}
}

func TestALargeShardSplitsByItself(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--max-shard-size", "1MB"}}).Node(1)
	conn := node.Connect()
	conn.Do("CREATE TABLE items (id int PRIMARY KEY, pad text)")
	conn.Do("INSERT INTO items SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(1, 22000) i")
	node.Restart() // only files count toward a shard's size
	node.AwaitServing()
	conn = node.Connect()
	testcluster.Eventually(t, "a split", func() error {
		if n := shards(conn); n < 2 {
			return fmt.Errorf("there are %d shards", n)
		}
		return nil
	})
	node.Kill()
	node.Start()
	node.AwaitServing()
	if got := node.Connect().Int("SELECT count(*) FROM items"); got != 22000 {
		t.Errorf("there are %d rows", got)
	}
}

// With only two copies, one old disk would stop the new shard for good.
func allFoundersAreAwaited(t *testing.T, c *testcluster.Cluster) {
	conn, founding := c.Node(1).Connect(), c.Node(3).Point("replica.founding")
	before := shards(conn)
	founding.Hold()
	job := beginSplit(conn, 1)
	founding.AwaitHeld()
	time.Sleep(2 * time.Second) // ample for a split that does not wait
	if now := shards(conn); now != before {
		t.Errorf("there are %d shards, after %d, though a founder has no replica of the new ones", now, before)
	}
	founding.Release()
	conn.Do("SELECT ledgerline.wait_job($1)", job)
}
