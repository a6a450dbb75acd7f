// Package workload is the Tallow benchmark: it loads a table of orders, and
// adds an index to it and drops one under traffic. It is an ordinary client of
// the PostgreSQL protocol, and runs against PostgreSQL too.
//
// One coordinator steps through the phases and changes the indexes. Any number
// of clients, each a process with a share of the orders, send the traffic. They
// may outlive the coordinator, so that a run can be made one step at a time.
//
// Invariants:
//
//   - Requests fall due at a set rate whatever the server does, and each is
//     timed from when it was due. A stall cannot hide by slowing the client.
//   - Every answer is checked (see package orders), and no request is retried.
//   - A client that does not answer in time is left out, and named in the result.
//
// bench/README.md defines the run.
package workload

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
)

// connectTimeout bounds the wait for a node that is paused.
const connectTimeout = 5 * time.Second

// connect connects to the first node that answers, starting at the given one.
func connect(ctx context.Context, dsns []string, first int) (conn *pgx.Conn, err error) {
	for i := range dsns {
		attempt, cancel := context.WithTimeout(ctx, connectTimeout)
		conn, err = pgx.Connect(attempt, dsns[(first+i)%len(dsns)])
		cancel()
		if err == nil {
			break
		}
	}
	return conn, err
}

// execute runs statements in turn on a connection of their own.
func execute(ctx context.Context, dsns []string, statements ...string) error {
	conn, err := connect(ctx, dsns, 0)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

// sqlState returns the code of an error that the server sent, or else "".
func sqlState(err error) pgerr.Code {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return pgerr.Code(failure.Code)
	}
	return ""
}

// A server is the database under test.
type server struct {
	name  string
	nodes []string // Ledgerline's addresses; nil for PostgreSQL
}

func identify(ctx context.Context, conn *pgx.Conn) (server, error) {
	rows, _ := conn.Query(ctx, "SELECT address FROM ledgerline.nodes WHERE live ORDER BY id")
	nodes, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if sqlState(err) == pgerr.UndefinedTable {
		version, _, _ := strings.Cut(conn.PgConn().ParameterStatus("server_version"), " ")
		return server{name: "PostgreSQL " + version}, nil
	}
	return server{name: fmt.Sprintf("Ledgerline on %d nodes", len(nodes)), nodes: nodes}, err
}

// sleep waits, and returns an error only if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
