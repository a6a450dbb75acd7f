//go:build clients

package clients

import (
	"context"
	"time"

	"ledgerline/internal/base/async"
)

// withoutLocking runs a migration beside an open transaction that has written a table. The test fails if the
// migration waits for that, as it would if one of the tool's own statements made it take its table locks.
func (s server) withoutLocking(table string, migrate func()) {
	s.t.Helper()
	writer, watcher := s.connect(), s.connect()
	writer.Do("BEGIN; DELETE FROM " + table + " WHERE false")
	stop := async.Spawn(func(ctx context.Context) {
		for async.Sleep(ctx, 100*time.Millisecond) {
			if queries, _ := watcher.TryRows("SELECT query FROM pg_stat_activity WHERE $1 = ANY (pg_blocking_pids(pid))", writer.PgConn().PID()); len(queries) > 0 {
				s.t.Errorf("a migration locks %s, at %q", table, queries)
				_ = writer.Try("ROLLBACK") // so that it ends
			}
		}
	})
	defer writer.Do("ROLLBACK")
	defer stop()
	migrate()
}
