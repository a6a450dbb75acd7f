package testcluster

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
)

// A Conn is a client's connection, with shorthands that fail the test.
type Conn struct {
	*pgx.Conn
	t testing.TB
}

// Dial makes one attempt to connect, from any goroutine.
func (n *Node) Dial(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, n.DSN) }

// Connect returns a connection that is closed when the test ends.
func (n *Node) Connect() *Conn {
	n.t.Helper()
	return Connect(n.t, n.DSN)
}

// Connect is Node.Connect for any server, such as a PostgreSQL to compare with.
func Connect(t testing.TB, dsn string) *Conn {
	t.Helper()
	c := &Conn{t: t}
	Eventually(t, "a connection to "+dsn, func() (err error) {
		ctx, cancel := c.context()
		defer cancel()
		c.Conn, err = pgx.Connect(ctx, dsn)
		return err
	})
	// Closing the socket is safe even while a statement from Go is running.
	socket := c.PgConn().Conn()
	t.Cleanup(func() { _ = socket.Close() })
	return c
}

func (c *Conn) context() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), WaitTimeout)
}

func (c *Conn) exec(sql string, args []any) (pgconn.CommandTag, error) {
	ctx, cancel := c.context()
	defer cancel()
	return c.Exec(ctx, sql, args...)
}

// Try runs a statement, from any goroutine.
func (c *Conn) Try(sql string, args ...any) error {
	_, err := c.exec(sql, args)
	return err
}

// Go runs a statement in the background.
func (c *Conn) Go(sql string, args ...any) <-chan error {
	done := make(chan error, 1)
	go func() { done <- c.Try(sql, args...) }()
	return done
}

// Do runs a statement that must succeed.
func (c *Conn) Do(sql string, args ...any) pgconn.CommandTag {
	c.t.Helper()
	tag, err := c.exec(sql, args)
	if err != nil {
		c.t.Fatalf("%s: %v", sql, err)
	}
	return tag
}

// Fails runs a statement that must fail with the given SQLSTATE.
func (c *Conn) Fails(code pgerr.Code, sql string, args ...any) *pgconn.PgError {
	c.t.Helper()
	err := c.Try(sql, args...)
	if Code(err) != code {
		c.t.Fatalf("%s: got %v, want SQLSTATE %s", sql, err, code)
	}
	failure, _ := errors.AsType[*pgconn.PgError](err)
	return failure
}

// Rows returns a query's rows as text, with "|" between columns.
func (c *Conn) Rows(sql string, args ...any) []string {
	c.t.Helper()
	lines, err := c.TryRows(sql, args...)
	if err != nil {
		c.t.Fatalf("%s: %v", sql, err)
	}
	return lines
}

// TryRows is Rows for a query that may fail.
func (c *Conn) TryRows(sql string, args ...any) ([]string, error) {
	ctx, cancel := c.context()
	defer cancel()
	rows, _ := c.Query(ctx, sql, append([]any{pgx.QueryResultFormats{pgx.TextFormatCode}}, args...)...)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
		var values []string
		for _, value := range row.RawValues() {
			if value == nil {
				value = []byte("NULL")
			}
			values = append(values, string(value))
		}
		return strings.Join(values, "|"), nil
	})
}

// Text returns a query's only row, as Rows would.
func (c *Conn) Text(sql string, args ...any) string {
	c.t.Helper()
	rows := c.Rows(sql, args...)
	if len(rows) != 1 {
		c.t.Fatalf("%s: got %d rows, want one", sql, len(rows))
	}
	return rows[0]
}

// Int returns a query's only value, which is an integer.
func (c *Conn) Int(sql string, args ...any) int64 {
	c.t.Helper()
	value, err := strconv.ParseInt(c.Text(sql, args...), 10, 64)
	if err != nil {
		c.t.Fatalf("%s: %v", sql, err)
	}
	return value
}

// Code returns the SQLSTATE of an error from pgx, or "" if it has none.
func Code(err error) pgerr.Code {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return pgerr.Code(failure.Code)
	}
	return ""
}
