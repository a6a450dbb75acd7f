package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
)

const (
	// retryTimeout is how long something is tried again, from its first failure.
	retryTimeout = 2 * time.Minute
	// The pauses in between double within these bounds, and are drawn at random
	// below that, so that those who failed together do not come back together.
	minRetryPause, maxRetryPause = 100 * time.Millisecond, 2 * time.Second
)

// A session is a connection for work that may be done twice. It outlasts failed
// nodes, overload and commits of unknown outcome, by trying again.
type session struct {
	dsns   []string
	next   int         // the node to try first
	failed func(error) // is called for the first failure of each piece of work
	conn   *pgx.Conn
}

func (s *session) open(ctx context.Context) (err error) {
	if s.conn == nil || s.conn.IsClosed() {
		s.conn, err = connect(ctx, s.dsns, s.next)
		s.next++
	}
	return err
}

func (s *session) close(ctx context.Context) {
	if s.conn != nil {
		s.conn.Close(ctx)
	}
}

// do calls work until it succeeds, or fails with an error that is not transient.
func (s *session) do(ctx context.Context, work func(*pgx.Conn) error) error {
	var firstFailure time.Time
	for pause := minRetryPause; ; pause = min(2*pause, maxRetryPause) {
		err := s.open(ctx)
		if err == nil {
			err = work(s.conn)
		}
		if err == nil || ctx.Err() != nil || !s.isTransient(err) {
			return err
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
			s.failed(err)
		}
		if time.Since(firstFailure) > retryTimeout || sleep(ctx, rand.N(pause)) != nil {
			return err
		}
		if sqlState(err) == pgerr.CannotConnectNow && len(s.dsns) > 1 {
			s.close(ctx)
		}
	}
}

func (s *session) isTransient(err error) bool {
	switch sqlState(err) {
	case pgerr.SerializationFailure, pgerr.DeadlockDetected, pgerr.CompletionUnknown, pgerr.CannotConnectNow, pgerr.AdminShutdown,
		pgerr.InsufficientResources, pgerr.OutOfMemory, pgerr.TooManyConnections:
		return true
	case "":
		return s.conn == nil || s.conn.IsClosed()
	}
	return false
}

// execute runs statements in turn.
func (s *session) execute(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		err := s.do(ctx, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, statement)
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

// scan reads one value. It leaves into alone if there is no such row or table.
func (s *session) scan(ctx context.Context, query string, into any) error {
	err := s.do(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(into) })
	if errors.Is(err, pgx.ErrNoRows) || sqlState(err) == pgerr.UndefinedTable {
		return nil
	}
	return err
}
