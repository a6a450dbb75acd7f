package wire

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/pgwire"
	"ledgerline/internal/tools/testcluster"
)

const created = "CREATE_TABLE Ready(I)"

func TestStartup(t *testing.T) {
	node := startNode(t)
	const welcome = "AuthenticationOk BackendKeyData Ready(I)"

	c := dial(t, node)
	for _, request := range []message{&pgproto3.GSSEncRequest{}, &pgproto3.SSLRequest{}} {
		c.send(request)
		answer := make([]byte, 1)
		if _, err := io.ReadFull(c.socket, answer); err != nil || answer[0] != 'N' {
			t.Fatalf("%T: got %q, %v", request, answer, err)
		}
	}
	c.exchange(welcome, startup(pgproto3.ProtocolVersion30))
	c.exchange("Closed", &pgproto3.Terminate{})

	dial(t, node).exchange("NegotiateProtocolVersion "+welcome, startup(pgproto3.ProtocolVersion32))
	dial(t, node).exchange("NegotiateProtocolVersion "+welcome, startup(pgproto3.ProtocolVersion30, "_pq_.future", "on"))
	dial(t, node).exchange("FATAL(0A000) Closed", startup(2<<16))
	dial(t, node).exchange("FATAL(28000) Closed", startup(pgproto3.ProtocolVersion30, "user", ""))
	dial(t, node).exchange("AuthenticationOk FATAL(3D000) Closed", startup(pgproto3.ProtocolVersion30, "database", "other"))
}

func TestSimpleQueries(t *testing.T) {
	c := connect(t, startNode(t))
	c.exchange("EmptyQueryResponse Ready(I)", query("-- ping"))
	c.exchange(created, query("CREATE TABLE t (k int PRIMARY KEY, v text)"))
	c.exchange("NOTICE DROP_TABLE Ready(I)", query("DROP TABLE IF EXISTS absent"))
	c.exchange(`INSERT_0_1 RowDescription Row["1","a"] SELECT_1 Ready(I)`, query("INSERT INTO t VALUES (1, 'a'); SELECT * FROM t"))

	// The statements of one query are one transaction.
	c.exchange("INSERT_0_1 ERROR(42703) Ready(I)", query("INSERT INTO t VALUES (2, 'b'); SELECT absent FROM t; SELECT 1"))
	c.exchange(`RowDescription Row["1"] SELECT_1 Ready(I)`, query("SELECT count(*) FROM t"))

	c.exchange("BEGIN Ready(T)", query("BEGIN"))
	c.exchange("ERROR(42601) Ready(E)", query("SELEC"))
	c.exchange("ERROR(25P02) Ready(E)", query("SELECT 1"))
	c.exchange("ROLLBACK Ready(I)", query("COMMIT"))
}

func TestExtendedQueries(t *testing.T) {
	c := connect(t, startNode(t))
	c.exchange(created, query("CREATE TABLE t (k int PRIMARY KEY, v text)"))
	describe := func(kind byte, name string) message { return &pgproto3.Describe{ObjectType: kind, Name: name} }

	c.exchange("ParseComplete Parameters[23,25] NoData", parse("put", "INSERT INTO t VALUES ($1, $2)"), describe('S', "put"), flush)
	c.exchange("BindComplete INSERT_0_1 BindComplete INSERT_0_1 BindComplete INSERT_0_1 Ready(I)",
		bind("", "put", "1", "a"), execute("", 0), bind("", "put", "2", "b"), execute("", 0), bind("", "put", "3", "c"), execute("", 0), sync)

	// An error undoes the pipeline up to it, and voids the rest up to Sync.
	c.exchange("BindComplete INSERT_0_1 ERROR(22P02) Ready(I) BindComplete INSERT_0_1 Ready(I)",
		bind("", "put", "4", "d"), execute("", 0), bind("", "put", "x", "e"), execute("", 0), query("SELECT 1"), sync,
		bind("", "put", "4", "d"), execute("", 0), sync)
	c.exchange("ERROR(26000)", bind("", "absent"), flush)
	c.exchange("Ready(I)", sync)

	mixed := bind("", "", "\x00\x00\x00\x02")
	mixed.ParameterFormatCodes, mixed.ResultFormatCodes = []int16{1}, []int16{1, 0}
	c.exchange(`ParseComplete BindComplete RowDescription Row["\x00\x00\x00\x02","2"] SELECT_1 Ready(I)`,
		parse("", "SELECT k, k FROM t WHERE k = $1"), mixed, describe('P', ""), execute("", 0), sync)

	// Two portals take turns, and outlive a Sync inside a transaction.
	c.exchange("BEGIN Ready(T)", query("BEGIN"))
	c.exchange(`ParseComplete BindComplete BindComplete Row["1"] Row["2"] Row["3"] PortalSuspended Row["1"] PortalSuspended Ready(T)`,
		parse("all", "SELECT k FROM t ORDER BY k"), bind("p", "all"), bind("q", "all"), execute("p", 3), execute("q", 1), sync)
	c.exchange(`Row["4"] SELECT_1 CloseComplete ERROR(34000) Ready(E)`,
		execute("p", 3), &pgproto3.Close{ObjectType: 'P', Name: "q"}, execute("q", 1), sync)
	c.exchange("ROLLBACK Ready(I)", query("ROLLBACK"))

	c.exchange("ParseComplete BindComplete NoData EmptyQueryResponse Ready(I)", parse("", ""), bind("", ""), describe('P', ""), execute("", 0), sync)
	c.exchange("ERROR(42P05) Ready(I)", parse("put", "SELECT 1"), sync)
	c.exchange("CloseComplete ParseComplete Ready(I)", &pgproto3.Close{ObjectType: 'S', Name: "put"}, parse("put", "SELECT 1"), sync)
}

// psycopg's named cursors, which Django iterates with, are declared with parameters and then described as portals.
func TestACursorIsAPortal(t *testing.T) {
	c := connect(t, startNode(t))
	c.exchange("ParseComplete BindComplete DECLARE_CURSOR Ready(I)",
		parse("", "DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT generate_series(1, $1::int)"), bind("", "", "3"), execute("", 0), sync)
	c.exchange("RowDescription Ready(I)", &pgproto3.Describe{ObjectType: 'P', Name: "c"}, sync)
	inBinary := bind("", "")
	inBinary.ResultFormatCodes = []int16{1}
	c.exchange(`ParseComplete BindComplete RowDescription Row["\x00\x00\x00\x01"] FETCH_1 Ready(I)`,
		parse("", "FETCH 1 FROM c"), inBinary, &pgproto3.Describe{ObjectType: 'P'}, execute("", 0), sync)
	c.exchange("ERROR(0A000) Ready(I)", execute("c", 1), sync)
	c.exchange("CloseComplete Ready(I)", &pgproto3.Close{ObjectType: 'P', Name: "c"}, sync)
	c.exchange("ERROR(34000) Ready(I)", query("FETCH c"))
}

func TestAPortalInAFailedBlockReportsTheFailure(t *testing.T) {
	c := connect(t, startNode(t))
	for _, begin := range [][2]string{{"BEGIN", "BEGIN"}, {"BEGIN; SAVEPOINT s", "BEGIN SAVEPOINT"}} {
		c.exchange(begin[1]+" Ready(T)", query(begin[0]))
		c.exchange(`ParseComplete BindComplete Row["1"] PortalSuspended Ready(T)`, parse("", "SELECT generate_series(1, 3)"), bind("p", ""), execute("p", 1), sync)
		c.exchange("ERROR(42601) Ready(E)", query("SELEC"))
		c.exchange("ERROR(25P02) Ready(E)", execute("p", 1), sync)
		c.exchange("ROLLBACK Ready(I) ERROR(34000) Ready(I)", query("ROLLBACK"), execute("p", 1), sync)
	}
}

func TestFetchFindsABoundPortal(t *testing.T) {
	c := connect(t, startNode(t))
	c.exchange("BEGIN Ready(T) ParseComplete BindComplete Ready(T)", query("BEGIN"), parse("", "SELECT 1"), bind("p", ""), sync)
	c.exchange(`RowDescription Row["1"] FETCH_1 Ready(T)`, query("FETCH p"))

	c.exchange(`ParseComplete BindComplete Row["1"] PortalSuspended Ready(T)`, parse("", "SELECT generate_series(1, 6)"), bind("q", ""), execute("q", 1), sync)
	c.exchange(`RowDescription Row["3"] FETCH_1 MOVE_1 Ready(T)`, query("FETCH ABSOLUTE 3 FROM q; MOVE q"))
	c.exchange(`Row["5"] Row["6"] SELECT_2 Ready(T)`, execute("q", 0), sync)
	c.exchange("RowDescription FETCH_0 CLOSE_CURSOR Ready(T)", query("FETCH ALL FROM q; CLOSE q"))
	c.exchange("ERROR(34000) Ready(E)", execute("q", 0), sync)
	for statement, code := range map[string]string{"FETCH r": "0A000", "CLOSE r": "24000"} {
		c.exchange("ROLLBACK BEGIN Ready(T)", query("ROLLBACK; BEGIN"))
		c.exchange("ParseComplete BindComplete ERROR("+code+") Ready(E)", parse("", statement), bind("r", ""), execute("r", 0), sync)
	}
}

func TestAPortalSeesTheRowsAsOfItsBind(t *testing.T) {
	node := startNode(t)
	c, other := connect(t, node), node.Connect()
	other.Do("CREATE TABLE t (k int PRIMARY KEY)")
	c.exchange("ParseComplete ParseComplete Ready(I)", parse("all", "SELECT k FROM t ORDER BY k"), parse("empty", "DELETE FROM t"), sync)
	fill := func() { other.Do("DELETE FROM t; INSERT INTO t VALUES (1), (2)") }
	const rows = `Row["1"] Row["2"] SELECT_2 `

	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
		for _, portal := range []string{"", "p"} {
			for answer, end := range map[string]message{"Ready(T)": sync, "": flush} {
				fill()
				c.exchange("BEGIN Ready(T) BindComplete "+answer, query("BEGIN ISOLATION LEVEL "+level), bind(portal, "all"), end)
				other.Do("DELETE FROM t")
				c.exchange(rows+"Ready(T) COMMIT Ready(I)", execute(portal, 0), sync, query("COMMIT"))
			}
		}
	}

	// The transaction's own later writes are hidden too, however they are sent.
	fill()
	c.exchange("BindComplete BindComplete DELETE_2 "+rows+"Ready(I)", bind("p", "all"), bind("", "empty"), execute("", 0), execute("p", 0), sync)
	fill()
	c.exchange("BEGIN Ready(T) BindComplete DELETE_2 Ready(T)", query("BEGIN"), bind("p", "all"), query("DELETE FROM t"))
	c.exchange(rows+"Ready(T) ROLLBACK Ready(I)", execute("p", 0), sync, query("ROLLBACK"))

	// A rollback to a savepoint closes the portals that were bound after it, and only those.
	c.exchange("BEGIN Ready(T) BindComplete SAVEPOINT DELETE_2 Ready(T)", query("BEGIN"), bind("p", "all"), query("SAVEPOINT s; DELETE FROM t"))
	c.exchange("BindComplete ERROR(26000) Ready(E) ROLLBACK Ready(T)", bind("q", "all"), bind("", "absent"), sync, query("ROLLBACK TO s"))
	c.exchange(rows+"ERROR(34000) Ready(E) ROLLBACK Ready(I)", execute("p", 0), execute("q", 0), sync, query("ROLLBACK"))

	// A write does nothing until it is executed.
	c.exchange("BEGIN Ready(T) ParseComplete BindComplete Ready(T)", query("BEGIN"), parse("", "DELETE FROM t RETURNING k"), bind("p", ""), sync)
	c.exchange("RowDescription "+rows+"COMMIT Ready(I)", query("SELECT k FROM t ORDER BY k; COMMIT"))
}

// cancelUntilAnswered repeats a cancel request, since one that arrives before
// its statement is rightly ignored.
func cancelUntilAnswered(t *testing.T, node *testcluster.Node, c *rawClient) (answer string) {
	answered := make(chan string, 1)
	key := c.key
	go func() { answered <- c.receive() }()
	testcluster.Eventually(t, "the statement to be cancelled", func() error {
		select {
		case answer = <-answered:
			return nil
		default:
			dial(t, node).exchange("Closed", &key)
			return errors.New("it goes on")
		}
	})
	return answer
}

func TestCancel(t *testing.T) {
	node := startNode(t)
	holder, waiter := connect(t, node), connect(t, node)
	holder.exchange(created, query("CREATE TABLE t (k int PRIMARY KEY, v int)"))
	holder.exchange("INSERT_0_1 Ready(I)", query("INSERT INTO t VALUES (1, 0)"))
	holder.exchange("BEGIN UPDATE_1 Ready(T)", query("BEGIN; UPDATE t SET v = 1"))

	waiter.send(query("UPDATE t SET v = 2"))
	if answer := cancelUntilAnswered(t, node, waiter); answer != "ERROR(57014)" {
		t.Fatalf("got %s", answer)
	}
	waiter.exchange("Ready(I)")

	// Neither a request to an idle connection nor one with the wrong secret does anything.
	dial(t, node).exchange("Closed", &waiter.key)
	waiter.exchange("BEGIN Ready(T)", query("BEGIN"))
	waiter.send(query("UPDATE t SET v = v + 10 RETURNING v"))
	for range 20 {
		dial(t, node).exchange("Closed", &pgproto3.CancelRequest{ProcessID: waiter.key.ProcessID, SecretKey: []byte("oops")})
	}
	holder.exchange("COMMIT Ready(I)", query("COMMIT"))
	waiter.exchange(`RowDescription Row["11"] UPDATE_1 Ready(T)`)
}

func TestAConnectionThatEndsRollsBack(t *testing.T) {
	node := startNode(t)
	check := node.Connect()
	check.Do("CREATE TABLE t (k int PRIMARY KEY, v int)")
	check.Do("INSERT INTO t VALUES (1, 0), (2, 0)")
	holder := connect(t, node)
	holder.exchange("BEGIN UPDATE_1 Ready(T)", query("BEGIN; UPDATE t SET v = 1 WHERE k = 2"))

	for name, end := range map[string]func(*rawClient){
		"dropped while idle":    func(c *rawClient) { c.socket.Close() },
		"dropped while waiting": func(c *rawClient) { c.send(query("UPDATE t SET v = 100 WHERE k = 2")); c.socket.Close() },
		"dropped with requests unread": func(c *rawClient) {
			c.send(query("UPDATE t SET v = 100 WHERE k = 2"), query("SELECT 1 -- "+strings.Repeat("x", 20000)), &pgproto3.Terminate{})
			c.socket.Close()
		},
		"dropped inside a COPY": func(c *rawClient) {
			c.exchange("CopyInResponse", query("COPY t FROM STDIN"), &pgproto3.CopyData{Data: []byte("3\t100\n")})
			c.socket.Close()
		},
		"terminated": func(c *rawClient) { c.exchange("Closed", &pgproto3.Terminate{}) },
		"idle too long": func(c *rawClient) {
			c.exchange("SET Ready(T) FATAL(25P03) Closed", query("SET idle_in_transaction_session_timeout = 50"))
		},
	} {
		c := connect(t, node)
		c.exchange("BEGIN UPDATE_1 Ready(T)", query("BEGIN; UPDATE t SET v = 100 WHERE k = 1"))
		end(c)
		check.Do("UPDATE t SET v = v WHERE k = 1") // waits for the lock
		if sum := check.Int("SELECT sum(v) FROM t"); sum != 0 {
			t.Errorf("%s: the sum is %d", name, sum)
		}
	}

	node.Stop()
	holder.exchange("FATAL(57P01) Closed")
}

func TestAClientThatHasClosedItsHalfGetsItsAnswers(t *testing.T) {
	c := connect(t, startNode(t))
	c.send(query("SELECT FROM pg_sleep(3)"), query("BEGIN -- "+strings.Repeat("x", 20000)))
	if err := c.socket.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	for answer := c.receive(); answer != "Ready(T)"; answer = c.receive() {
		if answer == "Closed" {
			t.Fatal("the node has hung up")
		}
	}
}

func TestStatementTimeoutCoversAllOfAStatement(t *testing.T) {
	node := startNode(t)
	c := connect(t, node)
	c.exchange("SET Ready(I)", query("SET statement_timeout = '4s'"))

	// The commit that a Sync makes.
	c.exchange("ParseComplete BindComplete DECLARE_CURSOR ERROR(57014) Ready(I)",
		parse("", "DECLARE c CURSOR WITH HOLD FOR SELECT pg_sleep(600)"), bind("", ""), execute("", 0), flush, sync)

	// The time that it has taken before its Execute.
	opening := node.Point("table.statement")
	opening.Hold()
	c.send(parse("", "SELECT pg_sleep(3)"), bind("", ""), flush, execute("", 0), sync)
	opening.AwaitHeld()
	time.Sleep(time.Second)
	opening.Release()
	c.exchange("ParseComplete BindComplete ERROR(57014) Ready(I)")
}

func TestConnectionsAreBounded(t *testing.T) {
	node := startNode(t)
	var last *rawClient
	for range pgwire.MaxSessions {
		last = connect(t, node)
	}
	dial(t, node).exchange("FATAL(53300) Closed", startup(pgproto3.ProtocolVersion30))
	last.exchange("Closed", &pgproto3.Terminate{})
	connect(t, node)
}

// A request may wait for seconds before its first message is handled, when it gives way to a late call to etcd.
func TestACancelBeforeTheBindStopsTheStatement(t *testing.T) {
	node := startNode(t)
	conn := node.Connect()
	conn.Do("CREATE TABLE t (k int PRIMARY KEY)")
	const insert = "INSERT INTO t VALUES ($1)"
	conn.Do(insert, 1) // which prepares it

	request := node.Point("pgwire.request")
	request.Hold()
	done := conn.Go(insert, 2)
	request.AwaitHeld()
	if err := conn.PgConn().CancelRequest(t.Context()); err != nil {
		t.Fatal(err)
	}
	request.Release()
	if err := <-done; testcluster.Code(err) != pgerr.QueryCanceled {
		t.Errorf("the statement got %v", err)
	}
	if rows := conn.Int("SELECT count(*) FROM t"); rows != 1 {
		t.Errorf("there are %d rows", rows)
	}
}

func TestTheTimeThatARequestGivesWayCountsTowardItsTimeout(t *testing.T) {
	node := startNode(t)
	conn, other := node.Connect(), node.Connect()
	other.Do("CREATE TABLE t (k int PRIMARY KEY)")
	const insert, timeout = "INSERT INTO t VALUES ($1)", 3 * time.Second
	conn.Do(insert, 1) // which prepares it
	conn.Do(fmt.Sprint("SET statement_timeout = ", timeout.Milliseconds()))

	request := node.Point("pgwire.request")
	for _, sql := range []string{"INSERT INTO t VALUES ($1 + 1)", insert} {
		args := []any{2}
		if sql != insert {
			args = []any{pgx.QueryExecModeSimpleProtocol, 2}
		}
		request.Hold()
		done := conn.Go(sql, args...)
		request.AwaitHeld()
		time.Sleep(timeout)
		request.Release()
		if err := <-done; testcluster.Code(err) != pgerr.QueryCanceled {
			t.Errorf("with %v the statement got %v", args, err)
		}
	}
	conn.Do("RESET statement_timeout")
	if rows := conn.Int("SELECT count(*) FROM t"); rows != 1 {
		t.Errorf("there are %d rows", rows)
	}
}
