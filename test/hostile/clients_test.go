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
	conn.Do("INSERT INTO covered VALUES (0)") // an empty table has no limit
	conn.Fails(pgerr.ProgramLimitExceeded, "INSERT INTO covered SELECT n, n, repeat('x', 2000) FROM generate_series(1, 7000) n")
	conn.Fails(pgerr.ProgramLimitExceeded, "INSERT INTO covered SELECT n, n FROM generate_series(1, 100000) n")
	conn.Do("INSERT INTO covered SELECT n, n FROM generate_series(1, 1000) n")
}

func TestAFillWithMoreEntriesThanMemoryIsBounded(t *testing.T) {
	conn := startSmall(t).Connect()
	conn.Do("BEGIN; CREATE TABLE covered (id int PRIMARY KEY, body text); " + list("CREATE INDEX ON covered ((id + #)) INCLUDE (body)", "; ", 20) + "; COMMIT")
	conn.Do("INSERT INTO covered SELECT n, repeat('x', 2000) FROM generate_series(1, 7000) n") // 290 MB
	if got := conn.Text("SELECT sum(length(body)) FROM covered WHERE id + 7 > 6007"); got != "2000000" {
		t.Errorf("the last thousand rows have %s bytes", got)
	}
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

// startSmall returns a node of 256 MB with 8 shards. It fails the test if the node goes far past that.
func startSmall(t *testing.T) *testcluster.Node {
	testcluster.SkipUnlessMemoryIsMeasurable(t)
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 8, Flags: []string{"--memory", "256MiB"}}).Node(1)
	t.Cleanup(func() {
		peak := node.Memory("VmHWM") >> 20
		t.Logf("a node of 256 MB took %d MB", peak)
		if peak > 320 {
			t.Fail()
		}
	})
	return node
}

// startWide returns a node of startSmall with 45 MB of wide rows.
func startWide(t *testing.T) *testcluster.Node {
	node := startSmall(t)
	conn := node.Connect()
	conn.Do("CREATE TABLE w (id int PRIMARY KEY, kind int, body text); CREATE INDEX ON w (kind)")
	for id := range 30 {
		conn.Do("INSERT INTO w VALUES ($1, $1, repeat('x', 1500000))", id)
	}
	return node
}

var wideScans = []string{
	"FROM w ORDER BY id", "FROM w", "FROM w WHERE id IN (0, " + list("#", ",", 30) + ")", "FROM w WHERE kind >= 0 ORDER BY kind",
}

func TestCursorsOnWideRowsAreCharged(t *testing.T) {
	conn := startWide(t).Connect()
	for _, scan := range wideScans {
		conn.Do("SET enable_seqscan = " + fmt.Sprint(!strings.Contains(scan, "WHERE")) + "; BEGIN; DECLARE stays CURSOR FOR SELECT id FROM w")
		for range 30 { // one that is closed gives its memory back
			conn.Do("DECLARE c CURSOR FOR SELECT * " + scan + "; MOVE 1 IN c; CLOSE c")
		}
		var err error
		for n := 0; n < 30 && err == nil; n++ {
			err = conn.Try(fmt.Sprint("DECLARE c", n, " CURSOR FOR SELECT * ", scan, "; MOVE 1 IN c", n))
		}
		if testcluster.Code(err) != pgerr.OutOfMemory {
			t.Errorf("30 cursors %s got %v", scan, err)
		}
		conn.Do("ROLLBACK")
	}
}

func TestManyScansOfWideRowsTakeTurns(t *testing.T) {
	node := startWide(t)
	var clients sync.WaitGroup
	for n := range 12 {
		conn := node.Connect()
		clients.Go(func() {
			// The volatile function keeps the shards from measuring the rows themselves.
			query, rows, bytes := "SELECT count(*), sum(n) FROM (SELECT octet_length(CASE WHEN random() < 2 THEN body END) n "+wideScans[n%len(wideScans)]+" LIMIT 99) q", 0, 0
			if err := conn.QueryRow(t.Context(), query).Scan(&rows, &bytes); err != nil || rows != 30 || bytes != 30*1500000 {
				t.Errorf("%s gave %d rows of %d bytes, and %v", query, rows, bytes, err)
			}
		})
	}
	clients.Wait()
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

func TestLocksOnManyWideRowsAreBounded(t *testing.T) {
	conn := startWide(t).Connect()
	for id := 30; id < 200; id++ {
		conn.Do("INSERT INTO w VALUES ($1, $1, repeat('x', 1500000))", id)
	}
	const again = "INSERT INTO w SELECT n, 0, '' FROM generate_series(0, 199) n "
	conn.Do(again + "ON CONFLICT DO NOTHING")
	if got := conn.Rows(again + "ON CONFLICT (id) DO UPDATE SET kind = octet_length(w.body) WHERE w.id IN (0, 199) RETURNING kind"); !slices.Equal(got, []string{"1500000", "1500000"}) {
		t.Errorf("an upsert gave %v", got)
	}
	conn.Fails(pgerr.UniqueViolation, "BEGIN; "+again)
	conn.Do("ROLLBACK; CREATE TABLE child (w int REFERENCES w)")
	conn.Do("BEGIN; INSERT INTO child SELECT generate_series(0, 199); COMMIT")
	conn.Do("SET enable_seqscan = off")
	conn.Fails(pgerr.ProgramLimitExceeded, "UPDATE w SET kind = 0 WHERE kind >= 0")
}

func TestCursorsOnATransactionsOwnRowsAreCharged(t *testing.T) {
	t.Parallel()
	_, conn := start(t, 1)
	conn.Do("BEGIN; INSERT INTO other SELECT generate_series(1, 40000); DECLARE stays CURSOR FOR SELECT * FROM other")
	for range 30 { // one that is closed, or has ended, no longer counts
		conn.Do("DECLARE c CURSOR FOR SELECT * FROM other; MOVE 1 IN c; CLOSE c; SELECT FROM other LIMIT 1")
	}
	conn.Fails(pgerr.ProgramLimitExceeded, list("DECLARE c# CURSOR FOR SELECT * FROM other; MOVE 1 IN c#", "; ", 30))
}

func TestLongRowsOfACopyAreCharged(t *testing.T) {
	t.Parallel()
	cluster, _ := start(t, 1)
	watchMemory(t, cluster)
	endless, wide := strings.Repeat("x\n", 33<<20), strings.Repeat("x", 1500000)
	var clients sync.WaitGroup
	copyIn := func(format string, want []pgerr.Code, parts ...string) {
		conn := cluster.Node(1).Connect()
		var readers []io.Reader
		for _, part := range parts {
			readers = append(readers, strings.NewReader(part))
		}
		clients.Go(func() {
			_, err := conn.PgConn().CopyFrom(t.Context(), io.MultiReader(readers...), "COPY t FROM STDIN "+format)
			if err == nil && want != nil || err != nil && !slices.Contains(want, testcluster.Code(err)) {
				t.Errorf("COPY %s gave %.200v", format, err)
			}
		})
	}
	refused := []pgerr.Code{pgerr.ProgramLimitExceeded, pgerr.OutOfMemory}
	for range 3 {
		copyIn("CSV", refused, `0,"`, endless)
		copyIn("BINARY", refused, "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x03\xff\x00\x00", endless)
	}
	clients.Wait()
	for id := 100; id < 106; id++ { // these take turns
		copyIn("", nil, fmt.Sprint(id, "\t"), wide, "\n")
	}
	clients.Wait()
}

func TestLocksOnKeysThatAreNotWrittenAreCharged(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--memory", "256MiB"}}).Node(1).Connect()
	conn.Do("CREATE TABLE n (id text PRIMARY KEY, u int UNIQUE)")
	const upsert = "INSERT INTO n SELECT repeat('x', 1000) || %s, %s FROM generate_series(1, 40000) g ON CONFLICT DO NOTHING"
	// Each row locks a free primary key, and is then dropped for the first one's unique value.
	conn.Fails(pgerr.ProgramLimitExceeded, fmt.Sprintf(upsert, "g", "0"))
	// Duplicates need no more locks, whether they are adjacent or far apart.
	conn.Do("BEGIN; " + fmt.Sprintf(upsert, "g / 100", "NULL") + "; ROLLBACK")
	conn.Do(fmt.Sprintf(upsert, "g % 2000", "g % 2000"))
	if rows := conn.Int("SELECT count(*) FROM n"); rows != 2000 {
		t.Errorf("there are %d rows", rows)
	}
}

// startVeryWide starts a node of 256 MB with 32 rows of 6 MB. The test fails if the node passes that.
func startVeryWide(t *testing.T) *testcluster.Node {
	testcluster.SkipUnlessMemoryIsMeasurable(t)
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 8, Flags: []string{"--memory", "256MiB"}}).Node(1)
	conn := node.Connect()
	conn.Do("CREATE TABLE w (id int PRIMARY KEY, kind int, body text); CREATE INDEX ON w (kind)")
	for id := range 32 {
		testcluster.Eventually(t, "room for a row", func() error {
			return conn.Try("INSERT INTO w VALUES ($1, $1, repeat('x', 6000000)) ON CONFLICT DO NOTHING", id)
		})
	}
	t.Cleanup(func() {
		peak := node.Memory("VmHWM") >> 20
		t.Logf("a node of 256 MB took %d MB", peak)
		if peak > 256 {
			t.Fail()
		}
	})
	return node
}

func TestLocksOnVeryWideRowsStayWithinTheMemory(t *testing.T) {
	node := startVeryWide(t)
	var clients sync.WaitGroup
	for first := 0; first < 32; first += 8 {
		conn := node.Connect()
		conn.Do("SET enable_seqscan = off")
		clients.Go(func() {
			for range 3 { // it is refused, but only after it has fetched many rows
				_ = conn.Try("UPDATE w SET kind = -1 WHERE kind BETWEEN $1 AND $1 + 7", first)
			}
		})
	}
	clients.Wait()
}

func TestManyClientsTakeTurnsWithAVeryWideRowEach(t *testing.T) {
	node := startVeryWide(t)
	var clients sync.WaitGroup
	for id := range 32 {
		conn := node.Connect()
		clients.Go(func() {
			for _, statement := range []string{
				"SELECT FROM w WHERE id = $1",
				"SELECT FROM w WHERE id = $1 FOR UPDATE",
				"INSERT INTO w VALUES ($1, 0, '') ON CONFLICT DO NOTHING",
			} {
				if err := conn.Try(statement, id); err != nil && testcluster.Code(err) != pgerr.OutOfMemory {
					t.Errorf("%s: %v", statement, err)
				}
			}
		})
	}
	clients.Wait()
}

// The waiters have read the row, and hold all the memory for wide rows until they get its lock.
func TestTheHolderOfAWideRowDoesNotWaitForItsWaitersMemory(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--memory", "256MiB"}}).Node(1)
	holder := node.Connect()
	holder.Do("CREATE TABLE w (id int PRIMARY KEY, kind int, body text); INSERT INTO w SELECT n, 0, '' FROM generate_series(1, 10) n")
	holder.Do("INSERT INTO w VALUES (0, 0, repeat('x', 5000000))")
	holder.Do("BEGIN; SELECT FROM w WHERE id = 0 FOR UPDATE")
	var waiters sync.WaitGroup
	for id := 1; id <= 10; id++ {
		conn := node.Connect()
		conn.Do(fmt.Sprintf("BEGIN; SELECT FROM w WHERE id = %d FOR UPDATE", id))
		waiters.Go(func() {
			_ = conn.Try("SELECT FROM w WHERE id = 0 AND kind = 0 FOR UPDATE") // it may wait too long for memory
			_ = conn.Try("ROLLBACK")
		})
	}
	for range 10 {
		time.Sleep(200 * time.Millisecond)
		if err := holder.Try("SELECT FROM w WHERE id = 0 FOR UPDATE"); err != nil {
			t.Error(err)
			break
		}
	}
	holder.Do("ROLLBACK")
	waiters.Wait()
}

// The newest versions of a batch's rows do not fit in one call for locks. Some rows have moved, or are gone, or are the reader's own.
func TestABatchOfLocksGetsRowsThatHaveGrownWide(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 4, Flags: []string{"--memory", "1GiB"}}).Node(1)
	writer, reader := node.Connect(), node.Connect()
	writer.Do("CREATE TABLE w (id int PRIMARY KEY, kind int, body text); CREATE INDEX ON w (kind)")
	reader.Do("SET enable_seqscan = off; SET enable_sort = off")
	for _, scan := range []string{"WHERE kind >= 0 ORDER BY kind", "ORDER BY id"} {
		for _, width := range []int{1, 450_000} {
			writer.Do("DELETE FROM w")
			writer.Do("INSERT INTO w SELECT n, n, repeat('x', $1) FROM generate_series(1, 40) n WHERE n % 10 <> 5", width)
			reader.Do("BEGIN; INSERT INTO w SELECT n, n, 'own' FROM generate_series(5, 40, 10) n")
			reader.Do("DECLARE c CURSOR FOR SELECT format('%s %s %s', kind, id, length(body)) FROM (SELECT * FROM w " + scan + " FOR UPDATE) q")
			writer.Do("BEGIN; DELETE FROM w WHERE id % 7 = 0")
			writer.Do("UPDATE w SET body = repeat('y', 500000), id = CASE WHEN id % 4 > 0 THEN id + 100 ELSE id END WHERE id % 11 > 0; COMMIT")
			var want []string
			for n := 1; n <= 40; n++ {
				switch {
				case n%10 == 5:
					want = append(want, fmt.Sprint(n, n, 3))
				case n%7 == 0:
				case n%11 == 0:
					want = append(want, fmt.Sprint(n, n, width))
				default:
					want = append(want, fmt.Sprint(n, n+100*min(n%4, 1), 500000))
				}
			}
			if got := reader.Rows("FETCH ALL c"); !slices.Equal(got, want) {
				t.Errorf("%s, from %d bytes: got %q, want %q", scan, width, got, want)
			}
			reader.Do("ROLLBACK")
		}
	}
}

func TestRowsThatCursorsAndWindowsKeepAreCharged(t *testing.T) {
	conn := startWide(t).Connect()
	for n := range 150 {
		conn.Do(fmt.Sprint("DECLARE c", n, " CURSOR WITH HOLD FOR SELECT body FROM w WHERE id = 1"))
		conn.Do(fmt.Sprint("FETCH c", n))
	}
	conn.Do("CLOSE ALL")
	conn.Fails(pgerr.OutOfMemory, "SELECT "+list("lead(body, 1 + # % 9) OVER () IS NULL", ", ", 300)+" FROM w")
}

func TestAnErrorThatQuotesAWideValueDoesNotFillTheLog(t *testing.T) {
	t.Parallel()
	cluster, conn := start(t, 1)
	conn.Do("INSERT INTO t VALUES (0, repeat('x', 2000000))")
	conn.Fails(pgerr.InvalidTextRepresentation, "CREATE INDEX ON t ((s::int)) WHERE id = 0")
	if log := cluster.Node(1).Log(); len(log) > 1000000 || !strings.Contains(log, "WARN backfill: a task failed") {
		t.Errorf("the log has %d bytes, and begins %.2000s", len(log), log)
	}
}

func TestALongAlterTableEndsSoon(t *testing.T) {
	t.Parallel()
	_, conn := start(t, 1)
	conn.Fails(pgerr.ProgramLimitExceeded, "ALTER TABLE t "+list("ADD CHECK (id > -#)", ", ", 20000))
	conn.Do("SET statement_timeout = '20s'")
	conn.Fails(pgerr.TooManyColumns, "CREATE TABLE wide ("+list("c# int", ", ", 80000)+")")
	// The columns are counted before the last name is compared with the others.
	conn.Fails(pgerr.TooManyColumns, "CREATE TABLE wide ("+list("c# int", ", ", 1700)+", c1 int)")
}

func TestActionsThatSwapKeysForEverEnd(t *testing.T) {
	t.Parallel()
	_, conn := start(t, 1)
	conn.Do("CREATE TABLE s (a int PRIMARY KEY, b int UNIQUE)")
	conn.Do("ALTER TABLE s ADD FOREIGN KEY (a) REFERENCES s (b) ON UPDATE CASCADE, ADD FOREIGN KEY (b) REFERENCES s (a) ON UPDATE CASCADE")
	conn.Do("INSERT INTO s VALUES (1, 2), (2, 1)")
	conn.Fails(pgerr.StatementTooComplex, "UPDATE s SET a = 3 - a")
}
