package hostile

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

func TestSilentConnectionsLeaveDescriptorsForFiles(t *testing.T) {
	t.Parallel()
	const limit = 600
	cluster, _ := start(t, 1)
	node := cluster.Node(1)
	node.Stop()
	node.Argv = slices.Concat([]string{"/bin/sh", "-c", fmt.Sprint("ulimit -n ", limit, ` && exec "$0" "$@"`)}, node.Argv)
	node.Restart()
	conn := node.Connect()
	var silent []net.Conn
	for _, opening := range []string{"GE", "\x00\x00"} { // of HTTP and of SQL
		for range limit {
			socket, err := net.Dial("tcp", node.Address())
			if err != nil {
				t.Fatal(err)
			}
			defer socket.Close()
			socket.Write([]byte(opening))
			silent = append(silent, socket)
		}
	}
	conn.Do("CREATE INDEX ON t (s)")
	if log := node.Log(); strings.Contains(log, "too many open files") {
		t.Errorf("the node ran out of descriptors:\n%s", node.LogTail(5))
	}
	for _, socket := range silent {
		socket.Close()
	}
	testcluster.Eventually(t, "the node to take a client again", func() error {
		conn, err := node.Dial(t.Context())
		if err == nil {
			conn.Close(t.Context())
		}
		return err
	})
}

func TestAStalledClientGivesUpMemoryThatOthersWaitFor(t *testing.T) {
	t.Parallel()
	cluster, _ := start(t, 1)
	for name, c := range map[string]struct {
		stall []pgproto3.FrontendMessage // once the node has begun to answer these, it holds the memory
		other string
	}{
		"a Bind with no Execute": {
			[]pgproto3.FrontendMessage{
				&pgproto3.Parse{Query: "SELECT $1::text"}, &pgproto3.Bind{Parameters: [][]byte{[]byte(strings.Repeat("x", 17<<20))}},
			},
			"SELECT 1 -- " + strings.Repeat("x", 20000),
		},
		"rows that are not read": {
			[]pgproto3.FrontendMessage{&pgproto3.Query{String: "SELECT repeat('x', 100000) FROM generate_series(1, least(10000, octet_length('" + strings.Repeat("x", 12<<20) + "')))"}},
			"SELECT 1 IN (" + list("#", ",", 500) + ")",
		},
	} {
		t.Log(name)
		stalled, other := cluster.Node(1).Connect(), cluster.Node(1).Connect()
		frontend := stalled.PgConn().Frontend()
		for _, message := range c.stall {
			frontend.Send(message)
		}
		// The sockets cannot buffer a large Bind, so its memory is held when this returns.
		if err := frontend.Flush(); err != nil {
			t.Fatal(err)
		}
		if _, isQuery := c.stall[0].(*pgproto3.Query); isQuery {
			message, err := frontend.Receive()
			if _, hasRows := message.(*pgproto3.RowDescription); !hasRows {
				t.Fatalf("got %v, %v", message, err)
			}
		}
		other.Do(c.other)
		stalled.PgConn().Conn().Close()
	}
}

func TestAWriteIsRefusedBeforeItsEntriesFillTheNode(t *testing.T) {
	cluster, conn := start(t, 1)
	watchMemory(t, cluster)
	conn.Do("BEGIN; CREATE TABLE covered (id int PRIMARY KEY, kind int, body text); " + list("CREATE INDEX ON covered ((kind + #)) INCLUDE (body)", "; ", 60) + "; COMMIT")
	conn.Fails(pgerr.ProgramLimitExceeded, "INSERT INTO covered SELECT n, n, repeat('x', 2000) FROM generate_series(1, 7000) n")
	conn.Fails(pgerr.ProgramLimitExceeded, "INSERT INTO covered SELECT n, n FROM generate_series(1, 100000) n")
	conn.Do("INSERT INTO covered SELECT n, n FROM generate_series(1, 1000) n")
}

func TestAScanOfWideRowsOnManyShardsIsBounded(t *testing.T) {
	t.Parallel()
	const rows = 60
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 64, Flags: []string{"--memory", "256MiB"}}).Node(1).Connect()
	conn.Do("CREATE TABLE w (id int PRIMARY KEY, body text); INSERT INTO w SELECT n, 'x' FROM generate_series(-500, -1) n")
	for id := range rows {
		conn.Do("INSERT INTO w VALUES ($1, repeat('x', 1500000))", id)
	}
	// The volatile function keeps the shards from measuring the rows themselves.
	const lengths = "SELECT id, length(body || left(random()::text, 0)) FROM w "
	if got := len(conn.Rows(lengths)); got != 500+rows {
		t.Errorf("an unordered scan gave %d rows", got)
	}
	got := conn.Rows(lengths + "WHERE id < 10 ORDER BY id")
	for i, row := range got {
		if len(got) != 510 || !strings.HasPrefix(row, fmt.Sprint(i-500)) {
			t.Fatalf("row %d of %d is %s", i, len(got), row)
		}
	}
	conn.Fails(pgerr.ProgramLimitExceeded, lengths+"WHERE id >= 0 ORDER BY id LIMIT 1")
}

// Each cursor holds a row of every shard, and is charged 64 KB.
func TestKnownBugManyScansOfWideRowsPassTheMemory(t *testing.T) {
	testcluster.SkipUnlessMemoryIsMeasurable(t)
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 8, Flags: []string{"--memory", "256MiB"}}).Node(1)
	conn := node.Connect()
	conn.Do("CREATE TABLE w (id int PRIMARY KEY, body text)")
	for id := range 20 {
		conn.Do("INSERT INTO w VALUES ($1, repeat('x', 1500000))", id)
	}
	conn.Do("BEGIN")
	var bug error
	for n := 0; n < 60 && bug == nil; n++ {
		if conn.Try(fmt.Sprint("DECLARE c", n, " CURSOR FOR SELECT * FROM w ORDER BY id; MOVE 1 IN c", n)) != nil {
			break
		}
		if resident := node.Memory("VmRSS") >> 20; resident > 320 {
			bug = fmt.Errorf("%d cursors took a node of 256 MB to %d MB", n+1, resident)
		}
	}
	knownbug.Intermittent(t, bug) // admission control may refuse a cursor first
}

func TestASlowReaderGivesUpMemoryThatOthersWaitFor(t *testing.T) {
	t.Parallel()
	cluster, _ := start(t, 1)
	slow := cluster.Node(1).Connect().PgConn()
	frontend := slow.Frontend()
	frontend.Send(&pgproto3.Query{String: "SELECT repeat('x', 100000) FROM generate_series(1, least(10000, octet_length('" + strings.Repeat("x", 12<<20) + "')))"})
	if err := frontend.Flush(); err != nil {
		t.Fatal(err)
	}
	if message, err := frontend.Receive(); err != nil {
		t.Fatalf("got %v, %v", message, err)
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	defer slow.Conn().Close()
	reader.Go(func() {
		for range time.Tick(50 * time.Millisecond) { // no write waits for long, and all of them take minutes
			if _, err := io.CopyN(io.Discard, slow.Conn(), 100_000); err != nil {
				return
			}
		}
	})
	cluster.Node(1).Connect().Do("SELECT 1 IN (" + list("#", ",", 500) + ")")
}

func TestHeldHTTPConnectionsKeepNobodyOut(t *testing.T) {
	t.Parallel()
	const limit = 600
	cluster, _ := start(t, 1)
	node := cluster.Node(1)
	node.Stop()
	node.Argv = slices.Concat([]string{"/bin/sh", "-c", fmt.Sprint("ulimit -n ", limit, ` && exec "$0" "$@"`)}, node.Argv)
	node.Restart()
	// Each is answered. The node then waits for another request, or for the rest of a body.
	requests := []string{
		"GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n",
		"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n",
		"GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\nPOST /nowhere HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n",
	}
	answered := 0
	for i := 0; i < limit && answered < limit*5/8; i++ {
		socket, err := net.Dial("tcp", node.Address())
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		socket.Write([]byte(requests[i%len(requests)]))
		if _, err := socket.Read(make([]byte, 1)); err == nil {
			answered++
		}
	}
	if answered < limit*5/8 {
		t.Fatalf("only %d of %d were answered", answered, limit)
	}
	node.Connect().Do("SELECT 1")
}
