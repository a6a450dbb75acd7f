package node

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net"
	"runtime"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

// A busy node's allocations land in memory that no cache holds, and bring the
// next collection nearer. These are the counts from socket to socket, for statements
// on shards that the node leads.
func TestAStatementAllocatesLittle(t *testing.T) {
	testcluster.SkipUnlessMemoryIsMeasurable(t)
	conn := runInProcess(t)
	for _, sql := range []string{
		"CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, owner int, note text)",
		"CREATE INDEX IF NOT EXISTS t_owner ON t (owner)",
		"INSERT INTO t SELECT i, i % 5, 'note' FROM generate_series(1, 100) i ON CONFLICT DO NOTHING",
		"PREPARE by_key AS SELECT * FROM t WHERE id = $1",
		"PREPARE by_owner AS SELECT * FROM t WHERE owner = $1 LIMIT 10",
		"CREATE TABLE IF NOT EXISTS w (id bigint PRIMARY KEY DEFAULT (random() * 1e15)::bigint, owner int, kind int, note text)",
		"CREATE INDEX IF NOT EXISTS w_owner ON w (owner)",
		"CREATE INDEX IF NOT EXISTS w_kind ON w (kind)",
		"PREPARE put AS INSERT INTO w (owner, kind, note) VALUES ($1, $1, 'note')",
		"PREPARE change AS UPDATE t SET note = $2 WHERE id = $1",
	} {
		testcluster.Eventually(t, sql, func() error { return conn.Exec(t.Context(), sql).Close() })
	}
	prepared := func(name string, args ...[]byte) []pgproto3.FrontendMessage {
		return []pgproto3.FrontendMessage{
			&pgproto3.Bind{PreparedStatement: name, Parameters: args, ResultFormatCodes: []int16{1}},
			&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{},
		}
	}
	for _, statement := range []struct {
		name     string
		messages []pgproto3.FrontendMessage
		tag      string
		most     uint64
	}{
		{"by key", prepared("by_key", []byte("3")), "SELECT 1", 2},
		{"by key, unprepared", []pgproto3.FrontendMessage{&pgproto3.Query{String: "SELECT * FROM t WHERE id = 3"}}, "SELECT 1", 9},
		{"ten through an index", prepared("by_owner", []byte("3")), "SELECT 10", 26},
		{"insert", prepared("put", []byte("3")), "INSERT 0 1", 110},
		{"update", prepared("change", []byte("3"), []byte("new")), "UPDATE 1", 110},
	} {
		var request []byte
		for _, message := range statement.messages {
			request, _ = message.Encode(request)
		}
		testcluster.Eventually(t, "few allocations in a statement: "+statement.name, func() error {
			least := leastAllocations(t, conn.Conn(), request, statement.tag)
			t.Logf("%s: it allocates %d times", statement.name, least)
			if least > statement.most {
				return fmt.Errorf("%d, and %d are allowed", least, statement.most)
			}
			return nil
		})
	}
}

// leastAllocations sends a request many times. Whatever else the process does
// only adds to a count, so the least is the request's own.
func leastAllocations(t *testing.T, socket net.Conn, request []byte, tag string) uint64 {
	const tries = 100
	var (
		least         uint64 = math.MaxUint64
		before, after runtime.MemStats
		buffer        = make([]byte, 8<<10)
		ready, _      = (&pgproto3.ReadyForQuery{TxStatus: 'I'}).Encode(nil)
	)
	for range tries {
		runtime.ReadMemStats(&before)
		_, err := socket.Write(request)
		response := buffer[:0]
		for n := 0; err == nil && !bytes.HasSuffix(response, ready); response = buffer[:len(response)+n] {
			n, err = socket.Read(buffer[len(response):])
		}
		runtime.ReadMemStats(&after)
		if err != nil {
			t.Fatal(err)
		}
		if bytes.Contains(response, []byte(tag+"\x00")) { // a starved node may have refused it
			least = min(least, after.Mallocs-before.Mallocs)
		}
	}
	return least
}

// runInProcess runs a cluster of one node inside the test, and connects to it.
func runInProcess(t *testing.T) (conn *pgconn.PgConn) {
	ports, err := supervisor.ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Dir: t.TempDir(), Listen: fmt.Sprint("127.0.0.1:", ports.First), Shards: 4, FoundUnasked: true}
	ended := make(chan error)
	go func() { ended <- Run(t.Context(), config) }()
	t.Cleanup(func() {
		if err := <-ended; err != nil {
			t.Error(err)
		}
		_ = ports.Close()
	})
	testcluster.Eventually(t, "the node to serve", func() (err error) {
		conn, err = pgconn.Connect(t.Context(), "postgres://test@"+config.Listen+"/ledgerline?sslmode=disable")
		return err
	})
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}
