package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/tools/torture/history"
)

const (
	dialTimeout = time.Second
	// shortTimeout is how long a client that may use any node waits for one of them.
	shortTimeout = 3 * time.Second
)

// A connection stays with one node, and opens itself when it has to. Unless it
// is simple, it prepares each statement once and keeps it across index changes.
type connection struct {
	node
	simple bool
	conn   *pgx.Conn
}

func (c *connection) open(ctx context.Context) error {
	if c.conn != nil && !c.conn.IsClosed() {
		return nil
	}
	config, err := pgx.ParseConfig(c.dsn)
	if err != nil {
		return err
	}
	if c.simple {
		config.DefaultQueryExecMode = pgx.QueryExecModeSimpleProtocol
	}
	// A machine that lost its power closes no connections.
	probes := net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 15}
	config.DialFunc = (&net.Dialer{KeepAliveConfig: probes}).DialContext
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	c.conn, err = pgx.ConnectConfig(ctx, config)
	return err
}

func (c *connection) close() {
	if c.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
		defer cancel()
		_ = c.conn.Close(ctx) // It is being given up either way.
		c.conn = nil
	}
}

// query opens the connection if need be, and runs a statement.
func (c *connection) query(ctx context.Context, sql string, args ...any) ([][]string, error) {
	if err := c.open(ctx); err != nil {
		return nil, err
	}
	return c.within(ctx, sql, args...)
}

// queryWithRetry is query, but retries while the node answers 57P03, as it does on a machine
// too busy for it to keep its lease. That error means that nothing was written.
func (c *connection) queryWithRetry(ctx context.Context, sql string) ([][]string, error) {
	for {
		err := c.open(ctx)
		if err == nil {
			var rows [][]string
			rows, err = c.within(ctx, sql)
			if err == nil || failure(err).Code != "57P03" {
				return rows, err
			}
		}
		if !sleep(ctx, retryGap) {
			return nil, err
		}
	}
}

// within runs a statement in the session as it is, so a broken transaction is
// never continued on a new connection. Values come as text, and NULL as "".
func (c *connection) within(ctx context.Context, sql string, args ...any) ([][]string, error) {
	rows, _ := c.conn.Query(ctx, sql, args...)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) ([]string, error) {
		values, err := row.Values()
		texts := make([]string, len(values))
		for i, value := range values {
			if value != nil {
				texts[i] = fmt.Sprint(value)
			}
		}
		return texts, err
	})
}

// run sends statements one by one, up to the first that fails.
func (c *connection) run(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		if _, err := c.conn.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

// rollBack leaves the connection outside any transaction, or else closed.
func (c *connection) rollBack(ctx context.Context) {
	if c.conn != nil && c.conn.PgConn().TxStatus() != 'I' && c.run(ctx, "ROLLBACK") != nil {
		c.close()
	}
}

// number reads an integer that within returned; NULL is zero.
func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

func failure(err error) *history.Failure {
	if err == nil {
		return nil
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return &history.Failure{Code: refusal.Code, Message: refusal.Message, Constraint: refusal.ConstraintName}
	}
	return &history.Failure{Message: err.Error()}
}

// A session has a connection to every node, and uses whichever answers.
type session struct {
	*Clients
	random      *rand.Rand
	connections []*connection
	avoidUntil  map[*connection]time.Time // so that a dead node does not take up all the session's time
}

func (c *Clients) newSession(random *rand.Rand) *session {
	s := &session{Clients: c, random: random, avoidUntil: map[*connection]time.Time{}}
	for _, n := range c.nodes {
		s.connections = append(s.connections, &connection{node: n, simple: oneIn(random, 3)})
	}
	return s
}

func (s *session) close() {
	for _, c := range s.connections {
		c.close()
	}
}

// choose returns a connection at random, avoiding one if there is a choice.
func (s *session) choose(avoid *connection) (chosen *connection) {
	for _, i := range s.random.Perm(len(s.connections)) {
		if c := s.connections[i]; c != avoid {
			chosen = c
			if time.Now().After(s.avoidUntil[c]) {
				break
			}
		}
	}
	if chosen == nil {
		return &connection{node: avoid.node}
	}
	return chosen
}

// use runs work on an open connection, for a bounded time that does not end with the run: the
// client always waits for the answer to a request that it has sent.
func (s *session) use(c *connection, limit time.Duration, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(s.requestCtx, limit)
	defer cancel()
	err := c.open(ctx)
	if err == nil {
		err = work(ctx)
		c.rollBack(ctx)
	}
	if f := failure(err); f != nil && (f.Lost() || f.Code == "57P03") {
		s.avoidUntil[c] = time.Now().Add(shortTimeout)
	}
	return err
}

// ask runs one statement on any node.
func (s *session) ask(sql string, args ...any) (rows [][]string, err error) {
	c := s.choose(nil)
	err = s.use(c, shortTimeout, func(ctx context.Context) error {
		rows, err = c.within(ctx, sql, args...)
		return err
	})
	return rows, err
}

// expect records an incident for an undocumented error, from a statement that is not recorded otherwise.
func (s *session) expect(err error, what string, alsoFine ...string) {
	if f := failure(err); f != nil && !f.Documented() && !slices.Contains(alsoFine, f.Code) {
		s.Recorder.Incident(f.Check(), "%s got the undocumented %v", what, f)
	}
}
