package wire

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/tools/testcluster"
)

// These tests check that what a client is told agrees with what was stored.

func statement(text string, maxRows uint32) []message {
	return []message{parse("", text), bind("", ""), execute("", maxRows)}
}

func copyRows(rows string) []message {
	return []message{&pgproto3.CopyData{Data: []byte(rows)}, &pgproto3.CopyDone{}}
}

// answer describes all that comes up to the end of a request.
func (c *rawClient) answer() string {
	var words []string
	for {
		word := c.receive()
		words = append(words, word)
		if strings.HasPrefix(word, "Ready") || word == "Closed" || word == "Silence" {
			return strings.Join(words, " ")
		}
	}
}

// cancelAt sends a request, cancels it if it comes to a point, and returns its answer.
func (c *rawClient) cancelAt(node *testcluster.Node, name string, request []message) (answer string, reached bool) {
	point, answered := node.Point(name), make(chan string, 1)
	point.Hold()
	c.send(request...)
	go func() { answered <- c.answer() }()
	for !reached && len(answered) == 0 {
		reached = point.Held() > 0
	}
	canceller := dial(c.t, node)
	canceller.exchange("Closed", &c.key)
	canceller.socket.Close()
	point.Release()
	return <-answered, reached
}

func TestAWriteThatIsCancelledAtAnyStepIsStoredOnlyIfItSaysSo(t *testing.T) {
	node := startNode(t)
	check := node.Connect()
	check.Do("CREATE TABLE t (k int PRIMARY KEY, v int)")
	check.Do("CREATE TABLE other (k int)")
	check.Do("CREATE FUNCTION locking() RETURNS int LANGUAGE plpgsql AS 'BEGIN LOCK other IN ROW SHARE MODE; RETURN 1; END'")
	check.Do("INSERT INTO t SELECT -n, 0 FROM generate_series(1, 500) n")
	writes := []string{
		"INSERT INTO t VALUES (KEY, 1) RETURNING k",
		"INSERT INTO t VALUES (KEY, locking())",
		"INSERT INTO t VALUES (-KEY, 0) ON CONFLICT (k) DO UPDATE SET v = 1",
		"UPDATE t SET v = 1 WHERE k = -KEY RETURNING v",
		"WITH w AS (INSERT INTO t VALUES (KEY, 1) RETURNING k) SELECT ARRAY[k] FROM w",
		"COPY (INSERT INTO t VALUES (KEY, 1) RETURNING k) TO STDOUT",
		"COPY t FROM STDIN",
		"DO 'BEGIN INSERT INTO t VALUES (KEY, 1); END'",
	}
	key := 0
	for _, point := range []string{"pgwire.request", "sql.start", "table.statement", "table.commit", "shard.before-prepare", "txn.after-prepare"} {
		everReached := false
		for _, write := range writes {
			for form := range 5 {
				key++
				text, data := strings.ReplaceAll(write, "KEY", fmt.Sprint(key)), []message(nil)
				if strings.HasSuffix(text, "STDIN") {
					data = copyRows(fmt.Sprint(key, "\t1\n"))
				}
				request := [][]message{
					slices.Concat([]message{query(text)}, data),
					slices.Concat([]message{query("LOCK other IN ROW SHARE MODE; " + text)}, data),
					slices.Concat([]message{query("BEGIN; " + text + "; COMMIT")}, data),
					slices.Concat(statement(text, 0), data, []message{sync}),
					slices.Concat(statement(text, 1), data, []message{sync}),
				}[form]
				c := connect(t, node)
				answer, reached := c.cancelAt(node, point, request)
				c.socket.Close()
				everReached = everReached || reached
				if !strings.Contains(answer, "Ready") {
					t.Fatalf("%s, form %d, at %s: %s", text, form, point, answer)
				}
				stored := check.Int("SELECT count(*) FROM t WHERE k IN ($1::int, -$1::int) AND v = 1", key) == 1
				if stored == strings.Contains(answer, "ERROR") && !strings.Contains(answer, "ERROR(40003)") {
					t.Errorf("%s, form %d, at %s: stored is %t after %s", text, form, point, stored, answer)
				}
			}
		}
		if !everReached {
			t.Errorf("no request came to %s", point)
		}
	}
}

func TestAWriteWithARowLimitNeedsNoMemoryAfterItsCommit(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--memory", "512MB"}}).Nodes[0]
	hoarder, c := node.Connect(), connect(t, node)
	hoarder.Do("CREATE TABLE t (k int PRIMARY KEY)")
	hoarder.Do("BEGIN; SAVEPOINT s")
	var err error
	for i := 0; err == nil; i++ {
		err = hoarder.Try(fmt.Sprintf("RELEASE s; SAVEPOINT s; DECLARE c%d CURSOR FOR TABLE t", i))
	}
	if testcluster.Code(err) != "53200" {
		t.Fatal(err)
	}
	c.exchange(`ParseComplete BindComplete Row["1"] PortalSuspended Ready(I)`, append(statement("INSERT INTO t VALUES (1), (2) RETURNING k", 1), sync)...)
	c.exchange(`RowDescription Row["2"] SELECT_1 Ready(I)`, query("SELECT count(*) FROM t"))
}

func TestWhatCanFailComesBeforeAStatementsCommit(t *testing.T) {
	c := connect(t, startNode(t))
	c.exchange(created, query("CREATE TABLE t (v text)"))
	c.exchange("CREATE_FUNCTION Ready(I)", query(`CREATE FUNCTION holding() RETURNS text LANGUAGE plpgsql AS
		$$BEGIN EXECUTE 'DECLARE c CURSOR WITH HOLD FOR SELECT 1 / n FROM generate_series(0, 1) n'; RETURN 'x'; END$$`))
	c.exchange("CopyOutResponse ERROR(22P05) Ready(I)", query("COPY (INSERT INTO t VALUES ('Ж') RETURNING v) TO STDOUT (ENCODING 'LATIN1')"))
	c.exchange("ERROR(22012) Ready(I)", query("INSERT INTO t VALUES (holding())"))
	c.exchange("RowDescription SELECT_0 Ready(I)", query("TABLE t"))
}

func TestAQueryWithoutColumnsReturnsTheRowsThatItHasWritten(t *testing.T) {
	c := connect(t, startNode(t))
	c.exchange(created, query("CREATE TABLE t (k int)"))
	const write = "WITH w AS (INSERT INTO t VALUES (1), (2) RETURNING 1) SELECT FROM w"
	c.exchange("RowDescription Row[] Row[] SELECT_2 Ready(I)", query(write))
	c.exchange("CopyOutResponse CopyData CopyData CopyDone COPY_2 Ready(I)", query("COPY ("+write+") TO STDOUT"))
}

func TestASyncDuringACopyDoesNotEndItsTransaction(t *testing.T) {
	c := connect(t, startNode(t))
	c.exchange(created, query("CREATE TABLE t (k int PRIMARY KEY)"))
	c.exchange("INSERT_0_1 Ready(I)", query("INSERT INTO t VALUES (1)"))
	const bound = "ParseComplete BindComplete "
	begin := func() { c.exchange(bound+"CopyInResponse", append(statement("COPY t FROM STDIN", 0), sync)...) }
	for _, deletes := range []bool{false, true} {
		if deletes {
			c.exchange(bound+"DELETE_1", append(statement("DELETE FROM t", 0), flush)...)
		}
		begin()
		c.exchange("COPY_1 "+bound+"ERROR(23505) Ready(I)", slices.Concat(copyRows("7\n"), statement("INSERT INTO t VALUES (7)", 0), []message{sync})...)
		c.exchange(`RowDescription Row["1"] SELECT_1 Ready(I)`, query("TABLE t"))
	}
	begin()
	c.exchange("ERROR(23505) Ready(I)", append(copyRows("1\n"), flush, sync)...)
	begin()
	c.exchange("COPY_1 "+bound+`Row["2"] SELECT_1 Ready(I)`, slices.Concat(copyRows("7\n"), statement("SELECT count(*) FROM t", 0), []message{sync})...)
	begin()
	c.exchange("COPY_1 Ready(I)", append(copyRows("8\n"), sync)...)
	c.exchange(`RowDescription Row["16"] SELECT_1 Ready(I)`, query("SELECT sum(k) FROM t"))
}

func TestTheLastStatementOfAnOpenPipelineRuns(t *testing.T) {
	node := startNode(t)
	check, c := node.Connect(), connect(t, node)
	check.Do("CREATE TABLE t (k int)")
	c.send(slices.Concat(statement("BEGIN", 0), statement("INSERT INTO t VALUES (1)", 0), statement("COMMIT", 0))...)
	awaitCount(t, check, "t", 1)
	c.send(statement("SELECT pg_advisory_lock(1)", 0)...)
	awaitCount(t, check, "pg_locks WHERE locktype = 'advisory'", 1)
	c.send(sync)
	if answer := c.answer(); !strings.HasSuffix(answer, "SELECT_1 Ready(I)") {
		t.Fatal(answer)
	}
}

func awaitCount(t *testing.T, conn *testcluster.Conn, rows string, want int64) {
	t.Helper()
	testcluster.Eventually(t, fmt.Sprint(want, " rows of ", rows), func() error {
		if got := conn.Int("SELECT count(*) FROM " + rows); got != want {
			return fmt.Errorf("there are %d", got)
		}
		return nil
	})
}

func TestABatchedCopyWhoseSessionIsEndedSaysWhatItHasCommitted(t *testing.T) {
	node := startNode(t)
	check, c := node.Connect(), connect(t, node)
	check.Do("CREATE TABLE t (k int)")
	c.exchange("SET Ready(I) CopyInResponse", query("SET ledgerline.copy_batch_rows = 2"), query("COPY t FROM STDIN"), copyRows("1\n2\n3\n")[0])
	awaitCount(t, check, "t", 2)
	check.Do("SELECT pg_terminate_backend($1)", c.key.ProcessID)
	received, err := c.frontend.Receive()
	if failure, ok := received.(*pgproto3.ErrorResponse); !ok || failure.Code != "57P01" || failure.Hint != "The first 2 rows were committed." {
		t.Fatalf("got %+v, %v", received, err)
	}
}

func TestACopyGoesOnWhenItsColumnsAreWidened(t *testing.T) {
	node := startNode(t)
	check, c := node.Connect(), connect(t, node)
	check.Do("CREATE TABLE t (k int PRIMARY KEY, v varchar(2))")
	c.exchange("SET Ready(I) CopyInResponse", query("SET ledgerline.copy_batch_rows = 2"), query("COPY t FROM STDIN"), copyRows("1\ta\n2\tb\n3\tc\n")[0])
	awaitCount(t, check, "t", 2)
	check.Do("ALTER TABLE t ALTER k TYPE bigint, ALTER v TYPE text")
	c.exchange("COPY_6 Ready(I)", copyRows("4\td\n5\te\n6\tf\n")...)
	c.exchange(`RowDescription Row["1a2b3c4d5e6f"] SELECT_1 Ready(I)`, query("SELECT string_agg(k || v, '' ORDER BY k) FROM t"))
}

func TestABatchedCopyEndsWhenItsValuesAreConverted(t *testing.T) {
	node := startNode(t)
	check := node.Connect()
	for _, to := range []string{"bigint", "int"} {
		c := connect(t, node)
		check.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, price int)")
		c.exchange("SET Ready(I) CopyInResponse", query("SET ledgerline.copy_batch_rows = 2"), query("COPY t FROM STDIN"), copyRows("1\t7\n2\t7\n3\t7\n")[0])
		awaitCount(t, check, "t", 2)
		check.Do("ALTER TABLE t ALTER price TYPE " + to + " USING price * 100")
		c.exchange("ERROR(0A000) Ready(I)", copyRows("4\t7\n5\t7\n6\t7\n")...)
		c.exchange(`RowDescription Row["700"] SELECT_1 Ready(I)`, query("SELECT DISTINCT price FROM t"))
	}
}

func TestALongNameIsTheSameInSQLAndInAMessage(t *testing.T) {
	c := connect(t, startNode(t))
	for _, name := range []string{strings.Repeat("a", 64), strings.Repeat("é", 40)} {
		for _, request := range [][]message{
			{parse(name, "SELECT 1"), bind("", name), sync},
			{query("EXECUTE " + name)},
			{&pgproto3.Close{ObjectType: 'S', Name: name}, parse(name, "SELECT 2"), sync},
			{query("DECLARE " + name + " CURSOR WITH HOLD FOR SELECT 1")},
			{&pgproto3.Describe{ObjectType: 'P', Name: name}, sync},
		} {
			c.send(request...)
			if answer := c.answer(); strings.Contains(answer, "ERROR") || !strings.HasSuffix(answer, "Ready(I)") {
				t.Fatalf("%+v: %s", request[0], answer)
			}
		}
	}
}

func TestNoCancelRequestThroughAnotherNodeIsDropped(t *testing.T) {
	t.Parallel()
	nodes := testcluster.Start(t, testcluster.Options{}).Nodes
	idle, sleepers := connect(t, nodes[0]), make([]*rawClient, 20)
	for i := range sleepers {
		sleepers[i] = connect(t, nodes[0])
		sleepers[i].exchange("NOTICE", query("DO $$BEGIN RAISE NOTICE 'asleep'; PERFORM pg_sleep(1000); END$$"))
	}
	for _, c := range append(slices.Repeat([]*rawClient{idle}, 300), sleepers...) {
		canceller := dial(t, nodes[1])
		canceller.exchange("Closed", &c.key)
		canceller.socket.Close()
	}
	for _, c := range sleepers {
		c.exchange("ERROR(57014) Ready(I)")
	}
}

func TestCreateTableAsTakesParameters(t *testing.T) {
	c := connect(t, startNode(t))
	c.exchange("ParseComplete BindComplete SELECT_3 Ready(I)",
		parse("", "CREATE TABLE t AS SELECT n FROM generate_series(1, 5) n WHERE n > $1"), bind("", "", "2"), execute("", 0), sync)
}
